//! State machines that give different results on different replicas.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::RwLock;
use vsrlog::backup::{BackupError, BackupOptions, Repository, Survivors, create_backup};
use vsrlog::status::Divergence;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Client, FatalError, Replica,
    ReplicaError, ReplicaId, Snapshot, StateComparison, StateMachine,
};

use crate::fixture::{
    RequestCounter, assert_count, get_count, wait_for_distinct_checkpoints, wait_for_error,
    wait_until,
};
use crate::positions::{connect_client, create_locations};

/// Counts each distinct request, and answers with the number of all requests. Its snapshot has the
/// iteration order of the map.
#[derive(Default)]
struct HashedCounts {
    counts: HashMap<Vec<u8>, u64>,
    /// Appended to the reply to the request "diverge".
    local_value: u8,
    /// `None` selects `UnorderedValue`.
    comparison: Option<StateComparison>,
    /// A snapshot waits while a test holds it for writing.
    snapshot_lock: Arc<RwLock<()>>,
}

impl StateMachine for HashedCounts {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        *self.counts.entry(request.to_vec()).or_default() += 1;
        let mut reply = self.read(&[]);
        reply.extend((request == b"diverge").then_some(self.local_value));
        reply
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        self.counts.values().sum::<u64>().to_le_bytes().to_vec()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let (counts, comparison) = (Vec::from_iter(self.counts.clone()), self.comparison);
        let snapshot_lock = Arc::clone(&self.snapshot_lock);
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            drop(snapshot_lock.blocking_read());
            writer.write_value_with_comparison(
                &counts,
                comparison.unwrap_or(StateComparison::UnorderedValue),
            )
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value::<Vec<_>>().map(|counts| self.counts = HashMap::from_iter(counts))
    }
}

/// Submits requests until `is_satisfied`, and advances `count` by their number.
async fn submit_until(client: &Client, count: &mut u64, is_satisfied: impl Fn() -> bool) {
    let deadline = Instant::now() + TEST_TIMEOUT;
    while !is_satisfied() {
        assert!(Instant::now() < deadline, "timed out after {count} requests");
        *count += 1;
        let reply = client.submit(vec![*count as u8 % 64; 16 << 10]).await.unwrap();
        assert_eq!(get_count(&reply), *count);
    }
}

#[tokio::test]
async fn hash_map_that_is_serialized_as_a_list_is_no_divergence() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().storage.checkpoint_interval_mib = Some(1);
    cluster.get_config_mut().storage.log_retention_mib = 0;
    // With 64 keys, no two maps have the same order.
    let create_machine = |_| HashedCounts {
        counts: (0..64).map(|key| (vec![key], 0)).collect(),
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let (client, mut count) = (cluster.connect_client().await.unwrap(), 0);
    submit_until(&client, &mut count, || {
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| status.trimmed_op.0 > 0)
    })
    .await;
    wait_for_distinct_checkpoints(&cluster).await;

    // Only one peer has the chunks of any checkpoint.
    cluster.erase_replica(ReplicaId(2)).unwrap();
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    assert_count(&cluster, &client, count).await;
    let checkpoint_count = || cluster.get_replica(ReplicaId(2)).get_status().checkpoint_count;
    submit_until(&client, &mut count, || checkpoint_count() >= 2).await;
    assert_count(&cluster, &client, count).await;
    assert!(cluster.iter_replicas().all(|(_, replica)| replica.get_status().divergence.is_none()));
}

#[tokio::test]
async fn exact_comparison_detects_another_order() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine = |_| HashedCounts {
        counts: (0..64).map(|key| (vec![key], 0)).collect(),
        comparison: Some(StateComparison::Exact),
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();

    cluster.connect_operator().await.unwrap().request_checkpoint().await.unwrap();

    for (_, replica) in cluster.iter_replicas() {
        wait_until("the state is refused", || replica.get_status().is_state_refused).await;
    }
}

#[tokio::test]
async fn untyped_states_without_a_majority_stop_all_answers_until_one_is_kept() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine = |id: ReplicaId| HashedCounts {
        counts: HashMap::from([(vec![], id.0.into())]),
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    operator.request_checkpoint().await.unwrap();
    for (_, replica) in cluster.iter_replicas() {
        wait_until("the state is refused", || replica.get_status().is_state_refused).await;
    }
    let client = cluster.connect_client().await.unwrap().with_timeout(Duration::from_secs(2));
    for error in [client.submit("").await, client.read("").await] {
        let error = error.unwrap_err().to_string();
        assert!(error.contains("keep-state"), "{error}");
    }

    operator.keep_state(ReplicaId(2)).await.unwrap();

    assert_count(&cluster, &operator, 2).await;
}

#[tokio::test]
async fn replica_with_other_replies_than_the_majority_stops_and_names_the_ops() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine =
        |id: ReplicaId| HashedCounts { local_value: id.0 / 2, ..Default::default() };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let client = cluster.connect_client().await.unwrap();
    client.submit("").await.unwrap();
    assert_count(&cluster, &client, 1).await;
    let op = client.submit("diverge").await.unwrap().op;

    let error = wait_for_error(&mut cluster, ReplicaId(2)).await;
    let ReplicaError::Fatal(FatalError::Diverged(Divergence::Replies { first_op, last_op })) =
        error
    else {
        panic!("unexpected error: {error}");
    };
    assert!((first_op..=last_op).contains(&op), "{error}");
    assert!(error.to_string().contains("StateMachine::apply"), "{error}");
    client.submit("").await.unwrap();
    assert_count(&cluster, &client, 3).await;
}

#[tokio::test]
async fn metrics_of_the_majority_report_an_outvoted_member_until_it_is_replaced() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine =
        |id: ReplicaId| HashedCounts { local_value: id.0 / 2, ..Default::default() };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    cluster.wait_until_ready().unwrap();
    let count_reports = |cluster: &_| crate::metrics::sum_gauge(cluster, "vsrlog_outvoted_peers");
    assert_eq!(count_reports(&cluster), 0.0);
    cluster.connect_client().await.unwrap().submit("diverge").await.unwrap();
    wait_for_error(&mut cluster, ReplicaId(2)).await;

    wait_until("a peer reports the replica", || count_reports(&cluster) > 0.0).await;
    assert_eq!(crate::metrics::sum_gauge(&cluster, "vsrlog_members"), 6.0);
    cluster.erase_replica(ReplicaId(2)).unwrap();
    let state_machine = HashedCounts::default();
    cluster.start_replica_with(ReplicaId(2), Default::default(), state_machine).unwrap();
    wait_until("no peer reports the replica", || count_reports(&cluster) == 0.0).await;
}

#[tokio::test]
async fn replies_without_a_majority_stop_all_answers_until_one_state_is_kept() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine = |id: ReplicaId| HashedCounts { local_value: id.0, ..Default::default() };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let client = cluster.connect_client().await.unwrap();
    // No quorum has the same reply, so no client gets one.
    let first_client = cluster.connect_client().await.unwrap();
    first_client.with_timeout(Duration::from_secs(2)).submit("diverge").await.unwrap_err();
    for (_, replica) in cluster.iter_replicas() {
        wait_until("the divergence is reported", || {
            matches!(replica.get_status().divergence, Some(Divergence::Replies { .. }))
        })
        .await;
    }
    let short_timeout_client =
        cluster.connect_client().await.unwrap().with_timeout(Duration::from_secs(2));
    for error in [short_timeout_client.submit("").await, short_timeout_client.read("").await] {
        let error = error.unwrap_err().to_string();
        assert!(error.contains("keep-state"), "{error}");
    }
    client.keep_state(ReplicaId(1)).await.unwrap_err();

    let operator = cluster.connect_operator().await.unwrap();
    let kept_op = operator.keep_state(ReplicaId(1)).await.unwrap();

    assert_count(&cluster, &client, 1).await;
    client.submit("").await.unwrap();
    for (_, replica) in cluster.iter_replicas() {
        wait_until("the replica is ready with the kept state", || {
            let status = replica.get_status();
            status.kept_op == kept_op && status.is_ready() && status.divergence.is_none()
        })
        .await;
    }
}

#[tokio::test]
async fn outvoted_checkpoint_enters_no_directory_and_no_backup() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine = |id: ReplicaId| HashedCounts {
        counts: HashMap::from([(vec![], u64::from(id.0 / 2))]),
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    cluster.wait_until_ready().unwrap();
    let previous = cluster.get_replica(ReplicaId(2)).get_status().checkpoint;
    operator.request_checkpoint().await.unwrap();
    let error = wait_for_error(&mut cluster, ReplicaId(2)).await;
    assert!(matches!(error, ReplicaError::Fatal(FatalError::Diverged(_))), "{error}");
    cluster.stop_all_replicas().unwrap();

    let (source, location) =
        (cluster.get_data_directory(ReplicaId(2)), cluster.get_directory().join("backup"));
    create_backup(cluster.get_config(), source, &location, &BackupOptions::default()).unwrap();
    let ranges = Repository::open(&location).unwrap().list_ranges();
    assert_eq!(ranges.last().unwrap().checkpoint.head.op, previous.head.op);
    cluster.start_stopped_replicas_with(|_| HashedCounts::default()).unwrap();
    assert_count(&cluster, &operator, 0).await;
}

#[tokio::test]
async fn backup_waits_until_the_peers_have_compared_its_checkpoint() {
    for is_diverged in [false, true] {
        let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
        // Replica 0 saves its checkpoint without a digest after this time.
        cluster.get_config_mut().protocol.checkpoint_lease_ms = 200;
        let snapshot_lock = Arc::new(RwLock::new(()));
        let create_machine = |id: ReplicaId| HashedCounts {
            counts: HashMap::from([(vec![u8::from(is_diverged && id.0 == 0)], 0)]),
            snapshot_lock: if id.0 == 0 { Arc::default() } else { Arc::clone(&snapshot_lock) },
            ..Default::default()
        };
        cluster.start_stopped_replicas_with(create_machine).unwrap();
        let operator = cluster.connect_operator().await.unwrap();
        assert_count(&cluster, &operator, 0).await;
        let get_status = || cluster.get_replica(ReplicaId(0)).get_status();
        let previous = get_status().checkpoint;
        let peer_guard = snapshot_lock.write().await;
        operator.request_checkpoint().await.unwrap();
        wait_until("replica 0 has saved a checkpoint", || get_status().checkpoint != previous)
            .await;

        let mut options = BackupOptions::default();
        options.commit = Some((get_status().view, get_status().checkpoint.head.op));
        let (config, location) =
            (cluster.get_config().clone(), cluster.get_directory().join("backup"));
        let backup = std::thread::spawn(move || {
            create_backup(&config, &config.replicas[0].data_directory, location, &options)
        });
        // A backup that does not wait ends within this time.
        tokio::time::sleep(Duration::from_secs(2)).await;
        drop(peer_guard);

        match backup.join().unwrap() {
            Err(BackupError::UnconfirmedCheckpoint { .. }) => assert!(is_diverged),
            result => assert!(result.is_ok() && !is_diverged, "{result:?}"),
        }
    }
}

#[tokio::test]
async fn library_refuses_an_unconfirmed_checkpoint_by_default() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_lease_ms = 200;
    let snapshot_lock = Arc::new(RwLock::new(()));
    let create_machine = |id: ReplicaId| HashedCounts {
        counts: HashMap::from([(vec![], u64::from(id.0 == 0))]),
        snapshot_lock: if id.0 == 0 { Arc::default() } else { Arc::clone(&snapshot_lock) },
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    wait_until("every replica is ready", || {
        cluster.iter_replicas().all(|(_, replica)| replica.get_status().is_ready())
    })
    .await;
    let get_checkpoint = || cluster.get_replica(ReplicaId(0)).get_status().checkpoint;
    let previous = get_checkpoint();
    let peer_guard = snapshot_lock.write().await;
    operator.request_checkpoint().await.unwrap();
    wait_until("replica 0 has saved a checkpoint", || get_checkpoint() != previous).await;
    cluster.stop_replica(ReplicaId(0)).unwrap();
    drop(peer_guard);

    let (config, source) = (cluster.get_config(), cluster.get_data_directory(ReplicaId(0)));
    let (location, mut options) =
        (cluster.get_directory().join("backup"), BackupOptions::default());
    let result = create_backup(config, source, &location, &options);
    assert!(matches!(result, Err(BackupError::UnconfirmedCheckpoint { .. })), "{result:?}");
    options.allows_unconfirmed_checkpoint = true;
    create_backup(config, source, &location, &options).unwrap();

    // Only the checkpoint has the wrong count, which no request has caused.
    for (is_allowed, name) in [(false, "replayed"), (true, "unconfirmed")] {
        let mut survivors = Survivors::read_directories(config, &[source.to_owned()]).unwrap();
        if is_allowed {
            survivors = survivors.with_unconfirmed_checkpoint_allowed();
        }
        let directory = cluster.get_directory().join(name);
        let created = survivors.create_cluster(directory, &create_locations(1)).unwrap();
        let _replica =
            Replica::start(&created, ReplicaId(0), Default::default(), HashedCounts::default());
        let count = get_count(&connect_client(&created).await.read("").await.unwrap());
        assert_eq!(count, u64::from(is_allowed));
    }
}

#[tokio::test]
async fn backup_replaces_another_checkpoint_at_the_same_op() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    let create_machine = |id: ReplicaId| HashedCounts {
        counts: HashMap::from([(vec![id.0], 0)]),
        comparison: Some(StateComparison::Digest(1)),
        ..Default::default()
    };
    cluster.start_stopped_replicas_with(create_machine).unwrap();
    cluster.connect_operator().await.unwrap().request_checkpoint().await.unwrap();
    wait_for_distinct_checkpoints(&cluster).await;
    let location = cluster.get_directory().join("backup");

    for (id, replica) in cluster.iter_replicas() {
        let directory = cluster.get_data_directory(id);
        create_backup(cluster.get_config(), directory, &location, &BackupOptions::default())
            .unwrap();

        let ranges = Repository::open(&location).unwrap().list_ranges();
        assert_eq!(ranges.last().unwrap().checkpoint, replica.get_status().checkpoint);
    }
}
