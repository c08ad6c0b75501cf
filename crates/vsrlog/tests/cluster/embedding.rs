//! What an application has in the process of a replica: a local client, and role notifications.

use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{ReplicaId, Role, Wait};

use crate::fixture::{
    RequestCounter, assert_count, commit_requests, create_client_options, get_count,
};

#[test]
fn local_client_needs_no_route_to_its_replica() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    // Nothing listens on the address that clients dial.
    let listen_address = find_free_address().unwrap().to_string();
    cluster.get_config_mut().replicas[0].listen_address = Some(listen_address);
    cluster.start_stopped_replicas().unwrap();
    let replica = cluster.get_replica(ReplicaId(0));
    let client = replica.connect_client(create_client_options()).unwrap();

    commit_requests(&client, 0, 999).wait();
    let op = client.submit("1000").wait().unwrap().op;
    let reply = client.read("").wait().unwrap();
    assert_eq!(get_count(&reply), 1000);
    assert_eq!(client.subscribe(op).next_record().wait().unwrap().body, "1000");
    assert_eq!(client.get_status(ReplicaId(0)).wait().unwrap().role, Role::Primary);
    client.close().wait();
}

#[tokio::test]
async fn local_client_keeps_its_session_when_its_replica_stops_and_restarts() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let primary = cluster.wait_until_ready().unwrap();
    let client = cluster.get_replica(primary).connect_client(create_client_options()).unwrap();
    commit_requests(&client, 0, 10).await;

    let calls: Vec<_> = (0..2000).map(|_| client.submit("")).collect();
    cluster.stop_replica(primary).unwrap();
    for (expected, call) in (11..).zip(calls) {
        assert_eq!(get_count(&call.await.unwrap()), expected);
    }
    cluster.start_replica(primary).unwrap();
    assert_count(&cluster, &client, 2010).await;
}

#[tokio::test]
async fn watchers_follow_a_shutdown_of_the_primary() {
    let cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let primary = cluster.wait_until_ready().unwrap();
    let [old, backup] =
        [0, 1].map(|offset| cluster.get_replica(ReplicaId((primary.0 + offset) % 3)));
    let (mut old_watcher, mut watcher) = (old.watch_role(), backup.watch_role());
    let mut state = watcher.next_state().await.unwrap();

    old.shutdown_async().await.unwrap();
    assert_eq!(old_watcher.next_state().await, None);
    while state.primary == primary || !matches!(state.role, Role::Primary | Role::Backup) {
        let previous_view = state.view;
        state = watcher.next_state().await.unwrap();
        assert!(state.view >= previous_view);
    }
    assert_eq!(state.role == Role::Primary, state.primary == backup.get_status().id);
    assert_eq!(
        backup.watch_role().next_state().await.map(|next_state| next_state.view >= state.view),
        Some(true)
    );
}
