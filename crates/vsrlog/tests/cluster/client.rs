//! The client's limits, errors and sessions.

use std::collections::BTreeSet;
use std::time::Duration;

use vsrlog::testing::TestCluster;
use vsrlog::{
    CallError, ClientError, ClientOptions, Config, Connector, EntryKind, Execution,
    RejectionReason, ReplicaId,
};

use crate::fixture::{
    RequestCounter, assert_count, commit_requests, create_client_options, get_count, wait_until,
};

#[tokio::test]
async fn oversized_request_and_unknown_replica_are_refused_locally() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let connector = Connector::new(cluster.get_config(), create_client_options()).unwrap();
    let client = connector.connect_in_background().unwrap();
    let limit = client.get_max_request_bytes();
    let error = client.submit(vec![0; limit + 1]).await.unwrap_err();
    let expected = CallError::RequestTooLarge { size: limit + 1, limit };
    assert!(matches!(&error, ClientError::Call(error) if *error == expected), "{error}");
    let error = client.get_status(ReplicaId(1)).await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::UnknownReplica { .. })), "{error}");

    cluster.start_stopped_replicas().unwrap();
    commit_requests(&client, 0, 1).await;
}

#[tokio::test]
async fn wrong_cluster_id_or_certificate_is_named() {
    let (cluster, other) = (
        TestCluster::start(3, RequestCounter::default).unwrap(),
        TestCluster::create(1, RequestCounter::default).unwrap(),
    );
    let expect_error = async |change: &dyn Fn(&mut Config), expected: &str| {
        let mut config = cluster.get_config().clone();
        change(&mut config);
        let connect = async { Connector::new(&config, create_client_options())?.connect().await };
        let error = connect.await.unwrap_err();
        assert!(matches!(error, ClientError::Incompatible { .. } | ClientError::Certificate(_)));
        assert!(error.to_string().contains(expected), "{error}");
    };
    let use_foreign_certificate = |config: &mut Config| {
        config.client_certificate = other.get_config().client_certificate.clone();
        config.client_key = other.get_config().client_key.clone();
    };
    let use_foreign_authority = |config: &mut Config| {
        use_foreign_certificate(config);
        config.authority_certificate = other.get_config().authority_certificate.clone();
    };
    expect_error(&|config| config.cluster_id = other.get_config().cluster_id, "cluster").await;
    expect_error(&use_foreign_certificate, "certificate").await;
    expect_error(&use_foreign_authority, "certificate").await;
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 1).await;
}

#[tokio::test]
async fn stopped_cluster_is_unreachable() {
    let cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let timeout = Duration::from_millis(100);
    let options = ClientOptions { timeout, connect_timeout: timeout, ..Default::default() };
    let connector = Connector::new(cluster.get_config(), options).unwrap();
    let message = connector.connect().await.unwrap_err().to_string();
    assert!(message.contains(&cluster.get_config().replicas[0].address), "{message}");
    let error = connector.connect_in_background().unwrap().submit("").await.unwrap_err();
    assert_eq!(error.get_execution(), Execution::NotExecuted);
}

#[tokio::test]
async fn timeouts_and_cancellations_leave_the_session_usable() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 1).await;
    cluster.stop_all_replicas().unwrap();
    let error = client.with_timeout(Duration::from_millis(100)).submit("").await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Timeout { .. })), "{error}");
    cluster.start_stopped_replicas().unwrap();
    let count = if error.get_execution() == Execution::Unknown { 2 } else { 1 };
    commit_requests(&client, count, 1).await;

    drop((0..1000).map(|_| client.submit("")).collect::<Vec<_>>());
    let count = get_count(&client.submit("").await.unwrap());
    commit_requests(&client, count, 300).await;
    assert_count(&cluster, &client, count + 300).await;
}

#[tokio::test]
async fn full_queue_refuses_submit_and_delays_enqueue() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    let mut options = create_client_options();
    options.limits.max_pending_bytes = 25_000;
    let client =
        Connector::new(cluster.get_config(), options).unwrap().connect_in_background().unwrap();
    let request = vec![0; 10_000];
    let mut calls = vec![client.submit(request.clone()), client.submit(request.clone())];
    let error = client.submit(request.clone()).await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::QueueFull { .. })), "{error}");

    cluster.start_stopped_replicas().unwrap();
    for _ in 0..100 {
        calls.push(client.enqueue(request.clone()).await);
    }
    for (expected, call) in (1..).zip(calls) {
        assert_eq!(get_count(&call.await.unwrap()), expected);
    }
}

#[tokio::test]
async fn closing_or_dropping_a_client_frees_its_session() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.max_sessions = 1;
    cluster.start_stopped_replicas().unwrap();
    let (first, second) =
        (cluster.connect_client().await.unwrap(), cluster.connect_client().await.unwrap());
    commit_requests(&first, 0, 1).await;
    let error = loop {
        match second.with_timeout(Duration::from_millis(200)).submit("").await.unwrap_err() {
            ClientError::Call(CallError::Timeout { last_rejection: None, .. }) => {}
            ClientError::Call(error) => break error,
            error => panic!("unexpected {error}"),
        }
    };
    let last_rejection = Some(RejectionReason::TooManySessions);
    assert_eq!(error, CallError::Timeout { execution: Execution::NotExecuted, last_rejection });

    first.close().await;
    let error = first.submit("").await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Closed { .. })), "{error}");
    let call = second.submit("");
    drop(second);
    assert_eq!(get_count(&call.await.unwrap()), 2);
    commit_requests(&cluster.connect_client().await.unwrap(), 2, 1).await;
}

#[tokio::test]
async fn expired_idle_session_is_renewed() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.session_timeout_ms = 3000;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    // A stall of this process can expire a session before its first request.
    let mut expiry_count = 0;
    let op = loop {
        match client.submit("").await {
            Err(ClientError::Call(CallError::SessionExpired)) => expiry_count += 1,
            result => break result.unwrap().op,
        }
    };
    let replica = cluster.get_replica(ReplicaId(0));
    // The other entries are the checkpoint of the idle cluster, and two digests.
    wait_until("the session expires", || replica.get_status().commit > op + 3).await;
    let second_op = client.submit("").await.unwrap().op;
    cluster.stop_all_replicas().unwrap();
    let entries = vsrlog::read_log(cluster.get_data_directory(ReplicaId(0))).unwrap();
    let headers = entries.map(|entry| *entry.unwrap().get_header());
    let registrations: Vec<_> =
        headers.filter(|header| header.kind == EntryKind::Register).collect();
    assert_eq!(registrations.len(), 2 + expiry_count);
    assert!((op..second_op).contains(&registrations[1 + expiry_count].op));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn many_clients_share_one_socket() {
    let cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let options = ClientOptions { socket_count: 1, ..create_client_options() };
    let connector = Connector::new(cluster.get_config(), options).unwrap();
    let mut calls = Vec::new();
    for index in 0..200_u8 {
        let client = connector.connect().await.unwrap();
        calls.extend((0..5).map(|_| (index, client.submit(vec![index]))));
    }
    let mut counts = BTreeSet::new();
    for (index, call) in calls {
        let reply = call.await.unwrap();
        assert_eq!(reply.body[8..], [index]);
        counts.insert(get_count(&reply));
    }
    assert_eq!(counts, BTreeSet::from_iter(1..=1000));
}

#[test]
fn calls_work_outside_the_runtime_and_fail_when_it_ends() {
    let mut cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let other_runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let client = runtime.block_on(cluster.connect_client()).unwrap();
    let call = client.submit("");
    assert_eq!(get_count(&other_runtime.block_on(call).unwrap()), 1);

    cluster.stop_all_replicas().unwrap();
    let call = client.submit("");
    drop(runtime);
    let error = other_runtime.block_on(call).unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::Closed { .. })), "{error}");
}
