//! Stage timestamps of a running cluster.

use std::time::Instant;

use vsrlog::operator::OperatorError;
use vsrlog::stages::{Segment, StageReport, StageSampler};
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{Client, ClientError, ReplicaId};

use crate::fixture::RequestCounter;

const REQUEST_COUNT: usize = 50;

/// Repeats the sampling until it covers most requests, because the first ones can precede the first query.
async fn sample_requests(operator: &Client, client: &Client, body_bytes: usize) -> StageReport {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        let sampler = StageSampler::start(operator, (0..3).map(ReplicaId), 0.0);
        for _ in 0..REQUEST_COUNT {
            client.submit(vec![1; body_bytes]).await.unwrap();
        }
        let report = sampler.finish_sampling().await.create_report(None);
        if report.request_count == REQUEST_COUNT {
            return report;
        }
        assert!(Instant::now() < deadline, "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn small_and_large_requests_have_complete_paths_also_with_a_stopped_replica() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    for body_bytes in [10, 200_000] {
        let report = sample_requests(&operator, &client, body_bytes).await;
        assert_eq!(report.by_request.typical_bytes, body_bytes as f64);
        let write = report.by_request.segments.iter().find(|row| row.segment == Segment::Write);
        assert!(write.unwrap().typical_ms > 0.0, "{report}");
        assert!(report.replicas.iter().all(|row| row.busy_cores > Some(0.0)), "{report}");
        assert_eq!((report.replicas.len(), report.clock_error_ms), (3, 0.0));
    }

    let stopped_replica = cluster.stop_primary().unwrap();
    let report = sample_requests(&operator, &client, 10).await;
    assert!(
        report.errors.contains_key(&stopped_replica.0) && report.replicas.len() == 2,
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_without_the_operator_role_gets_no_timestamps() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        let samples = StageSampler::start(&client, [ReplicaId(0)], 0.0).finish_sampling().await;
        match samples.find_total_failure().expect("the replica must refuse") {
            ClientError::Operator(OperatorError::NotPermitted) => return,
            error => assert!(Instant::now() < deadline, "{error}"),
        }
    }
}
