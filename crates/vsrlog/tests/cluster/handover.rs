//! Planned changes of the primary.

use std::time::Instant;

use vsrlog::operator::OperatorError;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{Client, ClientError, Connector, ReplicaId};

use crate::fixture::{RequestCounter, assert_count, commit_requests, create_client_options};

/// Repeats the handover while a delayed heartbeat or an unplanned view change interferes with it.
async fn hand_over_to(operator: &Client, successor: ReplicaId) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        match operator.hand_over_primary(Some(successor)).await {
            Ok(primary) => return assert_eq!(primary, successor),
            Err(error) => assert!(Instant::now() < deadline, "{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn operator_moves_the_primary_under_load_and_a_client_may_not() {
    let cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let connector =
        Connector::new(&cluster.get_config().to_operator_config(), create_client_options());
    let operator = connector.unwrap().connect().await.unwrap();
    commit_requests(&client, 0, 1).await;

    for (index, successor) in (0..).zip([0, 1, 2, 2, 0].map(ReplicaId)) {
        let requests = commit_requests(&client, 1 + index * 1_000, 1_000);
        tokio::join!(requests, hand_over_to(&operator, successor));
    }

    assert_count(&cluster, &client, 5_001).await;
    let error = client.hand_over_primary(None).await.unwrap_err();
    assert!(matches!(error, ClientError::Operator(OperatorError::NotPermitted)), "{error}");
}
