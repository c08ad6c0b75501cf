//! Replicas on redb files: restarts, state transfers, damage, divergence and backups.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use vsrlog::backup::{
    BackupOptions, Repository, Survivors, create_backup, create_backup_with_store, restore_backup,
};
use vsrlog::store::{KeyValueStore, RedbStore, Stored};
use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{
    Config, OpNumber, Replica, ReplicaId, ReplicaLocation, ReplicaOptions, StateMachine,
    TypedClient, Wait, read_log,
};

use crate::job_queue::{JobQueue, Reply, Request};
use crate::map::{Change, Map};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);
const KEY_COUNT: u32 = 200;
const TEXT: &str = "content of a value ";
const REPEAT_COUNT: u32 = 300;

#[track_caller]
pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn check_values(
    client: &TypedClient<Stored<Map>>,
    replica: u8,
    min_op: OpNumber,
    round_count: usize,
) {
    let answer = client.read_at(Some(ReplicaId(replica)), min_op, &(0, KEY_COUNT)).wait().unwrap();
    let size = round_count * TEXT.len() * REPEAT_COUNT as usize;
    assert_eq!(answer.value, Vec::from_iter((0..KEY_COUNT).map(|key| (key, size))));
}

struct Fixture {
    cluster: TestCluster<Stored<Map>>,
    client: TypedClient<Stored<Map>>,
    last_op: OpNumber,
    round_count: usize,
}

impl Fixture {
    /// After its three rounds, most of the state is in the stores alone.
    fn start(replica_count: u8) -> Self {
        let mut cluster = TestCluster::create(replica_count, Stored::<Map>::default).unwrap();
        cluster.get_config_mut().storage.log_retention_mib = 0;
        cluster.start_stopped_replicas().unwrap();
        let client =
            TypedClient::new(cluster.connect_client().wait().unwrap()).with_timeout(TIMEOUT);
        let mut fixture = Self { cluster, client, last_op: OpNumber(0), round_count: 0 };
        (0..3).for_each(|_| fixture.run_round());
        fixture
    }

    /// Extends each value once, so that a lost or repeated request changes its size.
    fn extend_values(&mut self) {
        let create_change = |first_key| Change {
            first_key,
            key_count: 1,
            suffix: Some((TEXT.to_owned(), REPEAT_COUNT)),
        };
        let calls =
            Vec::from_iter((0..KEY_COUNT).map(|key| self.client.submit(&create_change(key))));
        calls.into_iter().for_each(|call| self.last_op = call.wait().unwrap().op);
        self.round_count += 1;
    }

    fn run_round(&mut self) {
        self.extend_values();
        self.wait_for_checkpoint();
    }

    fn wait_for_checkpoint(&self) {
        self.cluster.connect_operator().wait().unwrap().request_checkpoint().wait().unwrap();
        wait_until("each replica has a checkpoint", || {
            self.cluster
                .iter_replicas()
                .all(|(_, replica)| replica.get_status().checkpoint.head.op > self.last_op)
        });
    }

    fn check_replica(&self, replica: u8) {
        check_values(&self.client, replica, self.last_op, self.round_count);
    }

    fn get_store_path(&self, replica: u8) -> PathBuf {
        self.cluster.get_data_directory(ReplicaId(replica)).join("store/state.redb")
    }

    /// Creates a cluster of one replica with `create_cluster`, and checks its state.
    fn check_new_cluster(
        &self,
        create_cluster: impl FnOnce(PathBuf, &[ReplicaLocation]) -> Config,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let config = create_cluster(
            directory.path().join("new"),
            &[ReplicaLocation::new(find_free_address().unwrap(), 0)],
        );
        for _ in 0..2 {
            let replica = Replica::start(
                &config,
                ReplicaId(0),
                ReplicaOptions::default(),
                Stored::<Map>::default(),
            )
            .unwrap();
            let client = TypedClient::connect(&config).wait().unwrap().with_timeout(TIMEOUT);
            check_values(&client, 0, client.read(&(0, 0)).wait().unwrap().op, self.round_count);
            replica.shutdown().unwrap();
        }
    }
}

#[test]
fn only_the_owner_can_enter_a_new_or_existing_store_directory() {
    let mut fixture = Fixture::start(1);
    let directory = fixture.get_store_path(0).with_file_name("");
    let read_mode = || directory.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(read_mode(), 0o700);
    fixture.cluster.stop_all_replicas().unwrap();
    for name in ["state.redb", "state.header"] {
        assert_eq!(directory.join(name).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    fixture.cluster.start_stopped_replicas().unwrap();
    fixture.check_replica(0);
    assert_eq!(read_mode(), 0o700);
}

#[test]
fn requests_execute_once_across_crashes_of_all_replicas() {
    let mut fixture = Fixture::start(3);
    for _ in 0..2 {
        fixture.extend_values();
        fixture.cluster.stop_all_replicas().unwrap();
        let verification = read_log(fixture.cluster.get_data_directory(ReplicaId(0)))
            .unwrap()
            .verify_data()
            .unwrap();
        assert!(
            verification.damaged_chunks.is_empty() && verification.external_chunk_count > 10,
            "{verification:?}"
        );
        fixture.cluster.start_stopped_replicas().unwrap();
        (0..3).for_each(|replica| fixture.check_replica(replica));
        fixture.run_round();
    }
    assert!(
        fixture
            .cluster
            .iter_replicas()
            .all(|(_, replica)| replica.get_status().transfer_count == 0)
    );
}

#[test]
fn erased_replica_and_deleted_store_get_the_state_from_peers() {
    let mut fixture = Fixture::start(3);
    fixture.cluster.erase_replica(ReplicaId(2)).unwrap();
    // The log no longer reaches back to op 1.
    for _ in 0..12 {
        fixture
            .client
            .submit(&Change { first_key: 0, key_count: 0, suffix: Some(("a".repeat(1 << 19), 0)) })
            .wait()
            .unwrap();
    }
    (0..2).for_each(|_| fixture.run_round());
    fixture.cluster.start_stopped_replicas().unwrap();
    fixture.check_replica(2);
    assert!(fixture.cluster.get_replica(ReplicaId(2)).get_status().transfer_count > 0);
    fixture.run_round();

    fixture.cluster.stop_replica(ReplicaId(1)).unwrap();
    fs::remove_file(fixture.get_store_path(1)).unwrap();
    fixture.cluster.start_stopped_replicas().unwrap();
    fixture.check_replica(1);
}

#[test]
fn deleted_or_replaced_store_stops_its_replica_at_the_next_checkpoint() {
    let mut fixture = Fixture::start(3);
    for change in ["deleted", "replaced"] {
        let path = fixture.get_store_path(2);
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        if change == "replaced" {
            fs::write(&path, bytes).unwrap();
        }

        fixture.extend_values();
        fixture.cluster.connect_operator().wait().unwrap().request_checkpoint().wait().unwrap();

        let replica = fixture.cluster.get_replica(ReplicaId(2));
        let mut watcher = replica.watch_role();
        wait_until("the replica stops", || {
            assert!(replica.get_status().checkpoint.head.op < fixture.last_op, "{change}");
            matches!(watcher.next_state().now_or_never(), Some(None))
        });
        let error = fixture.cluster.stop_replica(ReplicaId(2)).unwrap_err().to_string();
        assert!(error.contains(&format!("state.redb was {change}")), "{error}");
        fixture.cluster.start_replica(ReplicaId(2)).unwrap();
        fixture.run_round();
        fixture.check_replica(2);
    }
}

/// Afterwards, the values are no longer among the changes of the checkpoint.
fn flush_values(fixture: &mut Fixture) {
    for _ in 0..2 {
        fixture.last_op = fixture
            .client
            .submit(&Change { first_key: 0, key_count: 0, suffix: None })
            .wait()
            .unwrap()
            .op;
        fixture.wait_for_checkpoint();
    }
}

/// Stops replica 2, and calls `damage_bytes` with its store file and some offsets of values in it.
fn damage_store(fixture: &mut Fixture, damage_bytes: fn(&mut [u8], usize)) {
    flush_values(fixture);
    fixture.cluster.stop_replica(ReplicaId(2)).unwrap();
    let mut bytes = fs::read(fixture.get_store_path(2)).unwrap();
    let offsets = Vec::from_iter(
        (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(TEXT.as_bytes())),
    );
    offsets.into_iter().step_by(1000).for_each(|offset| damage_bytes(&mut bytes, offset));
    fs::write(fixture.get_store_path(2), bytes).unwrap();
}

#[test]
fn replicas_with_damage_in_different_pages_repair_each_other() {
    let mut fixture = Fixture::start(3);
    flush_values(&mut fixture);
    fixture.cluster.stop_all_replicas().unwrap();
    for replica in 0..3 {
        // As after the detection of damage, the marker is absent.
        let key = [0, 0, 0, 0, 20 + 70 * replica];
        let store = RedbStore::open(fixture.get_store_path(replica).parent().unwrap()).unwrap();
        assert!(store.open_snapshot().unwrap().find_value(&key).unwrap().is_some());
        let changes = [(&key[..], Some(&b"damaged"[..])), (&[u8::MAX], None)];
        store.write_batch(&mut changes.into_iter()).unwrap();
    }

    fixture.cluster.start_stopped_replicas().unwrap();

    (0..3).for_each(|replica| fixture.check_replica(replica));
    fixture.run_round();
    fixture.cluster.stop_all_replicas().unwrap();
    fixture.cluster.start_stopped_replicas().unwrap();
    (0..3).for_each(|replica| fixture.check_replica(replica));
}

#[test]
fn forced_cluster_reads_damaged_pages_from_another_directory() {
    let change_value: fn(&mut [u8], usize) = |bytes, offset| bytes[offset] = b'X';
    let zero_block = |bytes: &mut [u8], offset: usize| bytes[offset & !4095..][..4096].fill(0);
    for damage_bytes in [change_value, zero_block] {
        let mut fixture = Fixture::start(3);
        damage_store(&mut fixture, damage_bytes);
        fixture.cluster.stop_all_replicas().unwrap();
        let directories =
            [2, 0].map(|id| fixture.cluster.get_data_directory(ReplicaId(id)).to_owned());
        let (config, mut state_machine) = (fixture.cluster.get_config(), Stored::<Map>::default());

        let survivors =
            Survivors::read_directories_with_stores(config, &directories, |checkpoint| {
                state_machine.restore(checkpoint)
            })
            .unwrap()
            .with_unconfirmed_checkpoint_allowed();

        let is_intact =
            survivors.get_survivors().iter().map(|survivor| survivor.restorable_head.is_some());
        assert_eq!(Vec::from_iter(is_intact), [false, true]);
        fixture.check_new_cluster(|path, locations| {
            survivors.create_cluster(path, locations).unwrap()
        });
    }
}

#[test]
fn damaged_value_stops_its_replica_and_the_next_start_repairs_it() {
    let mut fixture = Fixture::start(3);
    damage_store(&mut fixture, |bytes, offset| bytes[offset] = b'X');

    fixture.cluster.start_replica(ReplicaId(2)).unwrap();
    let _read = fixture.client.read_at(Some(ReplicaId(2)), fixture.last_op, &(0, KEY_COUNT));
    let error = fixture.cluster.get_replica(ReplicaId(2)).wait().unwrap_err().to_string();
    assert!(error.contains("is damaged at or after key"), "{error}");
    fixture.cluster.stop_replica(ReplicaId(2)).unwrap_err();
    fixture.cluster.start_replica(ReplicaId(2)).unwrap();
    fixture.check_replica(2);
}

#[test]
fn damage_that_a_backup_reads_stops_the_replica() {
    let mut fixture = Fixture::start(3);
    damage_store(&mut fixture, |bytes, offset| bytes[offset] = b'X');
    let cluster = &mut fixture.cluster;
    cluster.start_replica(ReplicaId(2)).unwrap();
    // An empty range reads no page.
    let query = (1, 0);
    fixture.client.read_at(Some(ReplicaId(2)), fixture.last_op, &query).wait().unwrap();

    let (directory, location) =
        (cluster.get_data_directory(ReplicaId(2)), cluster.get_directory().join("backup"));
    create_backup(cluster.get_config(), directory, location, &BackupOptions::default())
        .unwrap_err();

    let error = cluster.stop_replica(ReplicaId(2)).unwrap_err().to_string();
    assert!(error.contains("is damaged at or after key"), "{error}");
    cluster.start_replica(ReplicaId(2)).unwrap();
    fixture.check_replica(2);
}

#[test]
fn replica_with_another_state_and_the_same_replies_is_outvoted() {
    let mut cluster = TestCluster::create(3, Stored::<Map>::default).unwrap();
    cluster
        .start_replica_with(ReplicaId(2), ReplicaOptions::default(), Stored::<Map<7>>::default())
        .unwrap();
    cluster.start_stopped_replicas().unwrap();
    let client = TypedClient::<Stored<Map>>::new(cluster.connect_client().wait().unwrap())
        .with_timeout(TIMEOUT);
    client.submit(&Change { first_key: 0, key_count: 1, suffix: None }).wait().unwrap();
    let error = cluster.get_replica(ReplicaId(2)).wait().unwrap_err().to_string();
    assert!(error.contains("disagrees with a majority"), "{error}");
    cluster.stop_replica(ReplicaId(2)).unwrap_err();
}

#[test]
fn backups_and_a_forced_cluster_have_the_whole_state() {
    let mut fixture = Fixture::start(3);
    let (config, directory) =
        (fixture.cluster.get_config().clone(), fixture.cluster.get_directory().to_owned());
    let data_directories =
        [0, 1].map(|id| fixture.cluster.get_data_directory(ReplicaId(id)).to_owned());
    let check_backup = |fixture: &Fixture, name| {
        let repository = Repository::open(directory.join(name)).unwrap();
        fixture.check_new_cluster(|path, locations| {
            restore_backup(&repository, None, path, locations).unwrap().0
        });
    };
    create_backup(
        &config,
        &data_directories[0],
        directory.join("running"),
        &BackupOptions::default(),
    )
    .unwrap();
    check_backup(&fixture, "running");

    fixture.run_round();
    fixture.cluster.stop_all_replicas().unwrap();
    let mut state_machine = Stored::<Map>::default();
    let (location, mut options) = (directory.join("stopped"), BackupOptions::default());
    // The replicas may have stopped before they stored the confirmation.
    options.allows_unconfirmed_checkpoint = true;
    create_backup_with_store(&config, &data_directories[0], location, &options, |checkpoint| {
        Stored::<Map>::default().restore(checkpoint)
    })
    .unwrap();
    check_backup(&fixture, "stopped");

    let source_directories =
        Survivors::read_directories_with_stores(&config, &data_directories, |checkpoint| {
            state_machine.restore(checkpoint)
        })
        .unwrap()
        .with_unconfirmed_checkpoint_allowed();
    assert!(
        source_directories.get_survivors().iter().all(|source| source.restorable_head.is_some())
    );
    fixture.check_new_cluster(|path, locations| {
        source_directories.create_cluster(path, locations).unwrap()
    });
}

#[test]
fn online_backup_does_not_lock_a_stopped_replica() {
    let mut fixture = Fixture::start(1);
    let status = fixture.cluster.iter_replicas().next().unwrap().1.get_status();
    fixture.cluster.stop_all_replicas().unwrap();
    let (cluster, mut options) = (&fixture.cluster, BackupOptions::default());
    options.commit = Some((status.view, status.commit));
    let mut has_opened_store = false;
    let result = create_backup_with_store(
        cluster.get_config(),
        cluster.get_data_directory(ReplicaId(0)),
        cluster.get_directory().join("backup"),
        &options,
        |checkpoint| {
            has_opened_store = true;
            Stored::<Map>::default().restore(checkpoint)
        },
    );
    assert!(!has_opened_store, "the backup has locked the directory");
    let error = result.unwrap_err().to_string();
    assert!(error.contains("only an offline backup"), "{error}");
}

#[test]
fn forced_cluster_names_the_error_of_a_store_that_it_cannot_open() {
    let mut fixture = Fixture::start(1);
    fixture.cluster.stop_all_replicas().unwrap();
    let paths = [fixture.cluster.get_data_directory(ReplicaId(0)).to_owned()];
    // The log must not be able to recompute the state.
    let disk = vsrlog_storage::FileDisk::open_read_only(&paths[0]).unwrap();
    let log = vsrlog_storage::LogIterator::open(std::sync::Arc::new(disk)).unwrap();
    if let Some(location) = log.create_reader().locate_entry(OpNumber(1)).unwrap() {
        let path = paths[0].join(location.file_name);
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(b"damage", location.byte_range.start as u64).unwrap();
    }
    drop(log);
    let result =
        Survivors::read_directories_with_stores(fixture.cluster.get_config(), &paths, |_| {
            Err(vsrlog::CheckpointError::from_cause("Read-only file system"))
        });
    let error = result.map(drop).unwrap_err().to_string();
    assert!(error.contains("Read-only") && !error.contains("restore"), "{error}");
}

#[test]
fn lease_expires_after_a_restart() {
    let mut cluster = TestCluster::start(3, Stored::<JobQueue>::default).unwrap();
    let queue = TypedClient::<Stored<JobQueue>>::new(cluster.connect_client().wait().unwrap())
        .with_timeout(TIMEOUT);
    let submit_request = |request| queue.submit(&request).wait().unwrap().value;
    submit_request(Request::Add("job".to_owned()));
    let Reply::Claimed(first_lease, _) = submit_request(Request::Claim(Duration::from_secs(2)))
    else {
        panic!()
    };
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    let mut watch = queue.watch_events("ready", OpNumber(0));
    let [added, expired] = [(); 2].map(|()| watch.next_event().wait().unwrap());
    assert!(added.position.op == first_lease.1 && expired.value == added.value);
    let Reply::Claimed(lease, _) = submit_request(Request::Claim(TIMEOUT)) else { panic!() };
    assert_eq!(submit_request(Request::Complete(lease)), Reply::Completed);
    assert_eq!(submit_request(Request::Complete(first_lease)), Reply::LeaseEnded);
    assert_eq!(queue.read(&()).wait().unwrap().value, 0);
}
