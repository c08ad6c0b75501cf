//! Reads and subscriptions over slow links, and from replicas that are isolated or untrusted.

use std::time::Duration;

use tokio::time::timeout;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    CallError, Client, ClientError, Config, Connector, OpNumber, RejectionReason, ReplicaId,
};
use vsrlog_harness::emulator::{BandwidthLimit, Emulator, EmulatorConfig, Node, Rules};

use crate::fixture::{RequestCounter, create_client_options};
use crate::watches::{Emitter, emit_event};

const CLIENT_NODE: Node = Node::Clients(0);

/// Starts three replicas and a client that reach each other through an emulator.
async fn start_cluster() -> (TestCluster<RequestCounter>, Emulator, Client) {
    start_cluster_of().await
}

async fn start_cluster_of<S: vsrlog::StateMachine + Default + Send + 'static>()
-> (TestCluster<S>, Emulator, Client) {
    let mut cluster = TestCluster::create(3, S::default).unwrap();
    let replicas = &mut cluster.get_config_mut().replicas;
    replicas.iter_mut().for_each(|config| config.listen_address = Some(config.address.clone()));
    let addresses = replicas.iter().map(|config| config.address.parse().unwrap()).collect();
    let config = EmulatorConfig { thread_count: 1, ..EmulatorConfig::new(addresses, 1, 1) };
    let emulator = Emulator::start_threads(config, &Rules::default()).unwrap();
    let set_addresses = |config: &mut Config, node| {
        for (replica, address) in config.replicas.iter_mut().zip(emulator.get_addresses(node)) {
            replica.address = address.to_string();
        }
    };
    for id in 0..3 {
        set_addresses(cluster.get_config_mut(), Node::Replica(id));
        cluster.start_replica(ReplicaId(id as u8)).unwrap();
    }
    set_addresses(cluster.get_config_mut(), CLIENT_NODE);
    let client = cluster.connect_client().await.unwrap();
    (cluster, emulator, client)
}

#[tokio::test]
async fn subscription_receives_a_batch_that_takes_longer_than_its_timeout() {
    const ANSWER_BYTES: usize = 500_000;
    let (_cluster, mut emulator, client) = start_cluster().await;
    let (replica, body) = (ReplicaId(1), vec![7; ANSWER_BYTES]);
    let op = client.submit(body.clone()).await.unwrap().op;
    let mut rules = Rules::default();
    let limit = BandwidthLimit { bytes_per_second: 200_000, queue_bytes: 1 << 20 };
    rules.set_ingress_limit(CLIENT_NODE, Some(limit));
    emulator.set_rules(&rules).unwrap();

    let short_client = client.with_timeout(Duration::from_secs(1));
    let mut subscription = short_client.subscribe(op).with_replica(replica);
    let receive_record = async { while subscription.next_record().await.is_err() {} };
    timeout(TEST_TIMEOUT, receive_record).await.expect("the record arrives");
}

#[tokio::test]
async fn watch_receives_an_event_that_takes_longer_than_its_timeout() {
    let (_cluster, mut emulator, client) = start_cluster_of::<Emitter>().await;
    let client = vsrlog::TypedClient::<Emitter>::new(client);
    let op = emit_event(&client, &"a".repeat(250_000)).await;
    let mut rules = Rules::default();
    let limit = BandwidthLimit { bytes_per_second: 200_000, queue_bytes: 1 << 20 };
    rules.set_ingress_limit(CLIENT_NODE, Some(limit));
    emulator.set_rules(&rules).unwrap();

    let mut watch = client.with_timeout(Duration::from_secs(1)).watch_events("", op);
    let receive_event = async { while watch.next_event().await.is_err() {} };
    timeout(TEST_TIMEOUT, receive_event).await.expect("the event arrives");
}

#[tokio::test]
async fn read_of_an_unreached_op_does_not_report_the_answers_of_other_reads() {
    let (_cluster, mut emulator, client) = start_cluster().await;
    let (replica, op) = (ReplicaId(1), client.submit("").await.unwrap().op);
    // Each answer stays unacknowledged for long enough to be reported.
    let mut rules = Rules::default();
    rules.get_link_mut(CLIENT_NODE, Node::Replica(1)).delay = Duration::from_millis(170);
    emulator.set_rules(&rules).unwrap();
    let read_continuously = async {
        loop {
            client.read_at(Some(replica), op, vec![7; 2000]).await.unwrap();
        }
    };

    let short_client = client.with_timeout(Duration::from_secs(2));
    let receive_rejection = async {
        let mut consecutive_count = 0;
        while consecutive_count < 3 {
            let error = short_client.read_at(Some(replica), op + 1_000_000, "").await.unwrap_err();
            consecutive_count = match error {
                ClientError::Call(CallError::Timeout {
                    last_rejection: Some(RejectionReason::OpNotReached),
                    ..
                }) => consecutive_count + 1,
                _ => 0,
            };
        }
    };
    tokio::select! {
        () = read_continuously => {}
        result = timeout(TEST_TIMEOUT, receive_rejection) => result.expect("the error is OpNotReached"),
    }
}

/// Waits until a subscription from `op` at `replica` times out with `reason`.
async fn wait_for_subscription_timeout(
    client: &Client,
    replica: ReplicaId,
    op: OpNumber,
    reason: RejectionReason,
) {
    let short_client = client.with_timeout(Duration::from_secs(1));
    let mut subscription = short_client.subscribe(op).with_replica(replica);
    let receive_rejection = async {
        while !matches!(
            subscription.next_record().await.unwrap_err(),
            ClientError::Call(CallError::Timeout { last_rejection, .. })
                if last_rejection == Some(reason)
        ) {}
    };
    timeout(TEST_TIMEOUT, receive_rejection).await.expect("the subscription fails");
}

#[tokio::test]
async fn subscription_times_out_at_a_replica_that_lacks_a_committed_op() {
    let (cluster, mut emulator, client) = start_cluster().await;
    let backup = ReplicaId((cluster.wait_until_ready().unwrap().0 + 1) % 3);
    client.read_from(backup, "").await.unwrap();
    // The backup receives heartbeats, but needs minutes for the entries, which enter at another replica.
    let (mut rules, node) = (Rules::default(), Node::Replica(backup.to_index()));
    let limit = BandwidthLimit { bytes_per_second: 300_000, queue_bytes: 15_000 };
    rules.set_ingress_limit(node, Some(limit));
    rules.get_link_mut(CLIENT_NODE, node).is_cut = true;
    emulator.set_rules(&rules).unwrap();
    for _ in 0..50 {
        client.submit(vec![7; 1_000_000]).await.unwrap();
    }
    let op = client.submit("").await.unwrap().op;
    rules.get_link_mut(CLIENT_NODE, node).is_cut = false;
    emulator.set_rules(&rules).unwrap();

    wait_for_subscription_timeout(&client, backup, op, RejectionReason::ReadUnavailable).await;
}

#[tokio::test]
async fn isolated_replica_does_not_report_an_idle_log() {
    let (cluster, mut emulator, client) = start_cluster().await;
    let primary = cluster.wait_until_ready().unwrap();
    let op = client.submit("").await.unwrap().op + 1_000_000;
    let mut rules = Rules::default();
    for (sender, receiver) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        rules.get_link_mut(Node::Replica(sender), Node::Replica(receiver)).is_cut = true;
    }
    emulator.set_rules(&rules).unwrap();

    for replica in [primary, ReplicaId((primary.0 + 1) % 3)] {
        wait_for_subscription_timeout(&client, replica, op, RejectionReason::ReadUnavailable).await;
    }
}

#[tokio::test]
async fn idle_subscription_skips_a_replica_of_another_cluster() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    let other_cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut config = cluster.get_config().clone();
    config.replicas[2].address = other_cluster.get_config().replicas[0].address.clone();
    // The first client measures all replicas. The second dials only those that it needs.
    let connector = Connector::new(&config, create_client_options()).unwrap();
    let writer = connector.connect().await.unwrap();
    writer.read("").await.unwrap();
    let mut subscription = connector.connect().await.unwrap().subscribe(OpNumber(1));

    let result = timeout(Duration::from_secs(6), subscription.next_record()).await;
    assert!(result.is_err(), "{result:?}");
    writer.submit("1").await.unwrap();
    assert_eq!(subscription.next_record().await.unwrap().body, "1");
}

/// Heartbeats ignore the congestion window, so they fill the queue of a link that cannot carry them all.
#[tokio::test]
#[should_panic(expected = "the request times out behind the queued heartbeats")]
async fn idle_cluster_commits_over_slow_links_with_deep_queues() {
    let (_cluster, mut emulator, client) = start_cluster().await;
    client.submit("").await.unwrap();
    let mut rules = Rules::default();
    let limit = BandwidthLimit { bytes_per_second: 50_000, queue_bytes: 1_500_000 };
    (0..3).for_each(|id| rules.set_egress_limit(Node::Replica(id), Some(limit)));
    emulator.set_rules(&rules).unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;

    let result = client.with_timeout(Duration::from_secs(10)).submit("").await;

    assert!(result.is_ok(), "the request times out behind the queued heartbeats");
}

#[tokio::test]
async fn idle_subscriptions_wait_in_the_queue_of_their_client_without_a_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(8);
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let mut options = create_client_options();
    options.limits.max_reads_in_flight = 1;
    let client = Connector::new(cluster.get_config(), options).unwrap().connect().await.unwrap();
    let op = client.submit("").await.unwrap().op;
    // A replica holds each poll for 200 ms, so the last of these waits for twice the timeout.
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..80 {
        let mut subscription = client.with_timeout(TIMEOUT).subscribe(op + 1_000_000);
        tasks.spawn(async move { subscription.next_record().await.map(drop) });
    }

    let result = timeout(TIMEOUT + TIMEOUT / 4, tasks.join_next()).await;

    assert!(result.is_err(), "a subscription ended with {result:?}");
}
