//! A lagging replica with the only copy of ops that the state machine requires.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::backup::{
    BackupError, Repository, Survivors, create_backup, prune_backups_for, restore_backup,
};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, CallError, Checkpoint, CheckpointError, Client, ClientError, Config, OpNumber,
    Replica, ReplicaId, Snapshot, StateMachine,
};
use vsrlog_format::entry::{Entry, EntryRange};
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_storage::{DirectoryMetadata, FileDisk, LogIterator, Storage};

use crate::fixture::{
    RequestCounter, create_without_idle_checkpoints, start_without_idle_checkpoints, wait_until,
};
use crate::positions::append_unconfirmed_session;
use crate::survivors::{
    FixedCounter, create_lenient_options, damage_entry, submit_requests, take_checkpoint,
};

/// Its checkpoints require the ops up to `LAST_OP`.
struct LogImporter<const LAST_OP: u64 = { u64::MAX }> {
    counter: RequestCounter,
    last_required_op: Arc<AtomicU64>,
}

impl<const LAST_OP: u64> StateMachine for LogImporter<LAST_OP> {
    fn get_name() -> &'static str {
        RequestCounter::get_name()
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.counter.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.counter.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.counter.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.counter.restore(checkpoint)
    }

    fn get_last_required_op(&self) -> OpNumber {
        OpNumber(self.last_required_op.load(Ordering::SeqCst))
    }

    fn read_last_required_op(_: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        Ok(OpNumber(LAST_OP))
    }
}

const LAGGING: ReplicaId = ReplicaId(2);
const ALL_OPS: RangeInclusive<OpNumber> = OpNumber(1)..=OpNumber(u64::MAX);

/// Returns a stopped cluster in which only `LAGGING` and `retaining` have the first op, that op, and an op that
/// `LAGGING` has missed.
async fn create_lagging_cluster(
    retaining: Option<ReplicaId>,
) -> (TestCluster<RequestCounter>, OpNumber, OpNumber) {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    if let Some(id) = retaining {
        // The other two replicas must restart without it.
        cluster.get_config_mut().protocol.rollback_tolerance = 0;
        cluster.start_replica_with(id, Default::default(), FixedCounter::default()).unwrap();
    }
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas_with(|_| FixedCounter::default()).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let first_op = submit_requests(&cluster, &client).await[0].0;
    cluster.stop_replica(LAGGING).unwrap();
    let missed_op = submit_requests(&cluster, &client).await[2].0;
    while (cluster.iter_replicas())
        .any(|(id, replica)| Some(id) != retaining && replica.get_status().trimmed_op < missed_op)
    {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();
    (cluster, first_op, missed_op)
}

fn start_importer(config: &Config, id: ReplicaId, last_required_op: &Arc<AtomicU64>) -> Replica {
    let importer: LogImporter = LogImporter {
        counter: RequestCounter::default(),
        last_required_op: Arc::clone(last_required_op),
    };
    Replica::start(config, id, Default::default(), importer).unwrap()
}

/// Commits a request, and waits until each of `replicas` is verified and has a checkpoint with it.
async fn commit_checkpoint(client: &Client, replicas: &[Replica]) {
    let op = client.submit(vec![0; 256 << 10]).await.unwrap().op;
    client.request_checkpoint().await.unwrap();
    wait_until("all replicas have the checkpoint", || {
        replicas.iter().map(|replica| replica.get_status()).all(|status| {
            status.applied_op.min(status.checkpoint.head.op) >= op
                && status.standing == vsrlog::Standing::Verified
        })
    })
    .await;
}

async fn check_first_record(client: &Client, replica: ReplicaId, first_op: OpNumber) {
    let record = client.subscribe(first_op).with_replica(replica).next_record().await.unwrap();
    assert_eq!((record.position.op, &record.body[..]), (first_op, &b"a"[..]));
}

/// Returns a stopped cluster whose first op is only in the preserved log of `LAGGING`, and that op.
async fn create_preserved_log() -> (TestCluster<RequestCounter>, OpNumber, Arc<AtomicU64>) {
    let (cluster, first_op, missed_op) = create_lagging_cluster(None).await;
    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let replicas =
        [0, 1, 2].map(|id| start_importer(cluster.get_config(), ReplicaId(id), &last_required_op));
    commit_checkpoint(&cluster.connect_operator().await.unwrap(), &replicas).await;
    (cluster, first_op, last_required_op)
}

fn force_new_cluster(
    cluster: &TestCluster<RequestCounter>,
    ids: &[u8],
    allows_history_loss: bool,
) -> Result<Config, BackupError> {
    let paths =
        Vec::from_iter(ids.iter().map(|&id| cluster.get_data_directory(ReplicaId(id)).into()));
    let mut source_directories = Survivors::read_directories(cluster.get_config(), &paths)?
        .with_unconfirmed_checkpoint_allowed()
        .with_state_machine::<LogImporter>();
    if allows_history_loss {
        source_directories =
            source_directories.with_history_loss_allowed().with_skipped_ops(vec![ALL_OPS]);
    }
    let locations = source_directories.list_locations();
    source_directories
        .create_cluster(cluster.get_directory().join(format!("forced-{ids:?}")), &locations)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn preserved_log_is_kept_although_a_peer_reports_the_same_ops() {
    let (cluster, first_op, missed_op) = create_lagging_cluster(Some(ReplicaId(1))).await;
    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let start_replica = |id| start_importer(cluster.get_config(), ReplicaId(id), &last_required_op);
    let mut replicas = Vec::from([0, 2].map(start_replica));
    let client = cluster.connect_operator().await.unwrap();
    commit_checkpoint(&client, &replicas).await;
    check_first_record(&client, LAGGING, first_op).await;

    replicas.push(start_replica(1));
    for _ in 0..3 {
        commit_checkpoint(&client, &replicas).await;
        check_first_record(&client, LAGGING, first_op).await;
    }
}

/// Extends the log of the stopped replica `LAGGING` up to `last_op` from that of `source`, and records `commit`.
fn extend_lagging_log(
    cluster: &TestCluster<RequestCounter>,
    source: ReplicaId,
    last_op: OpNumber,
    commit: OpNumber,
) {
    let ops =
        vsrlog::read_log(cluster.get_data_directory(LAGGING)).unwrap().get_head().op + 1..=last_op;
    let log =
        LogIterator::open(Arc::new(FileDisk::open(cluster.get_data_directory(source)).unwrap()));
    let entries =
        log.unwrap().map(Result::unwrap).filter(|entry| ops.contains(&entry.get_header().op));
    let entries = EntryRange::new(Vec::<Entry>::from_iter(entries)).unwrap();
    let disk = FileDisk::open(cluster.get_data_directory(LAGGING)).unwrap();
    let disk = Arc::new(disk);
    let identity = DirectoryMetadata::read_from(disk.clone()).unwrap().identity.unwrap();
    let mut storage = Storage::open(disk, &identity, &Default::default()).unwrap();
    let operation = WriteOperation::Append { entries, commit };
    storage.writer.write_batch(&mut [WriteCommand { id: 1, operation }].into()).unwrap();
    while storage.writer.run_idle_step().unwrap() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn preserved_log_has_the_entries_that_were_not_recorded_as_committed() {
    check_unrecorded_commits(0).await;
}

/// Nothing shows whether a view change discarded those entries.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_unrecorded_commits_of_a_view_that_the_primary_has_forgotten() {
    check_unrecorded_commits(600).await;
}

#[track_caller]
fn get_unconfirmed_ops<T>(result: Result<T, BackupError>) -> RangeInclusive<OpNumber> {
    match result.map(drop) {
        Err(BackupError::UnconfirmedOpsOmitted { first_op, last_op }) => first_op..=last_op,
        result => panic!("the result is {result:?}, expected UnconfirmedOpsOmitted"),
    }
}

async fn check_unrecorded_commits(min_view: u32) {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.rollback_tolerance = 0;
    cluster.get_config_mut().storage.log_retention_mib = 0;
    // An idle checkpoint would trim the entries that `extend_lagging_log` copies.
    for id in (0..3).map(ReplicaId) {
        cluster.start_replica_with(id, Default::default(), FixedCounter::default()).unwrap();
    }
    submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await;
    cluster.stop_replica(LAGGING).unwrap();
    let last_op = submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await[2].0;
    cluster.stop_all_replicas().unwrap();
    extend_lagging_log(&cluster, ReplicaId(0), last_op, OpNumber(0));
    cluster.start_replica(ReplicaId(0)).unwrap();
    cluster.start_replica(ReplicaId(1)).unwrap();
    let client = cluster.connect_client().await.unwrap();
    let missed_op = client.submit("missed").await.unwrap().op;
    let operator = cluster.connect_operator().await.unwrap();
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().view.0 < min_view) {
        // A failed handover is repeated.
        let _ = operator.hand_over_primary(None).await;
        client.submit("view").await.unwrap();
    }
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op < missed_op) {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();

    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let replicas =
        [0, 1, 2].map(|id| start_importer(cluster.get_config(), ReplicaId(id), &last_required_op));
    let client = cluster.connect_operator().await.unwrap();
    commit_checkpoint(&client, &replicas).await;
    let result = client.subscribe(last_op).with_replica(LAGGING).next_record().await;
    let is_trimmed = matches!(result, Err(ClientError::Call(CallError::Trimmed { .. })));
    let unconfirmed_ops = client.get_status(LAGGING).await.unwrap().unconfirmed_ops;
    if min_view > 0 {
        assert!(is_trimmed, "{result:?}");
        assert!(
            matches!(&unconfirmed_ops[..], [ops] if *ops.end() == last_op),
            "{unconfirmed_ops:?}"
        );
        drop(replicas);
        let result = force_new_cluster(&cluster, &[0, 1, 2], false);
        assert_eq!(unconfirmed_ops, [get_unconfirmed_ops(result)]);
        let restarted = start_importer(cluster.get_config(), LAGGING, &last_required_op);
        return assert_eq!(restarted.get_status().unconfirmed_ops, unconfirmed_ops);
    }
    assert_eq!(unconfirmed_ops, []);
    assert!(!is_trimmed, "the preserved log lacks the committed op {last_op}");
    let record = result.unwrap();
    assert_eq!((record.position.op, &record.body[..]), (last_op, &b"c"[..]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn verification_reports_the_damage_of_a_preserved_log() {
    let (cluster, first_op, _) = create_preserved_log().await;
    let directory = cluster.get_data_directory(LAGGING);
    let list_damaged_ops =
        || vsrlog::read_log(directory).unwrap().verify_data().unwrap().damaged_ops;
    assert_eq!(list_damaged_ops(), []);
    let path = directory.join("wal-0000000001");
    std::fs::write(&path, vec![1; path.metadata().unwrap().len() as usize]).unwrap();
    assert!(list_damaged_ops().iter().any(|ops| ops.contains(&first_op)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_reports_the_damage_that_a_read_finds_in_a_preserved_log() {
    let (cluster, first_op, last_required_op) = create_preserved_log().await;
    let path = cluster.get_data_directory(LAGGING).join("wal-0000000001");
    std::fs::write(&path, vec![1; path.metadata().unwrap().len() as usize]).unwrap();
    let replicas =
        [0, 1, 2].map(|id| start_importer(cluster.get_config(), ReplicaId(id), &last_required_op));
    let client = cluster.connect_operator().await.unwrap();
    commit_checkpoint(&client, &replicas).await;
    let get_damaged_op = || replicas[2].get_status().damaged_preserved_op;
    let mut subscription = client.subscribe(first_op).with_replica(LAGGING);
    tokio::select! {
        record = subscription.next_record() => panic!("the damaged op was answered: {record:?}"),
        _ = wait_until("the status has the damaged op", || get_damaged_op().is_some_and(|op| op <= first_op)) => {}
    }

    last_required_op.store(0, Ordering::SeqCst);
    commit_checkpoint(&client, &replicas).await;
    wait_until("the status has no damaged op", || get_damaged_op().is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offline_backup_of_a_lagging_replica_adds_its_required_log_or_fails() {
    let (cluster, first_op, _) = create_lagging_cluster(Some(ReplicaId(1))).await;
    let (config, backup) = (cluster.get_config(), cluster.get_directory().join("backup"));
    let options = create_lenient_options().with_state_machine::<LogImporter>();
    let find_required_replica =
        |id| match create_backup(config, cluster.get_data_directory(id), &backup, &options) {
            Err(BackupError::RequiredLogMissing { replica, .. }) => Some(replica),
            result => result.map(|_| None).unwrap(),
        };
    let log = LogIterator::open(Arc::new(
        FileDisk::open(cluster.get_data_directory(ReplicaId(0))).unwrap(),
    ))
    .unwrap();
    let trimmed_op = log.get_stored_state().trimmed_op;
    drop(log);
    assert!(find_required_replica(ReplicaId(0)).is_some());
    extend_lagging_log(&cluster, ReplicaId(1), trimmed_op - 1, trimmed_op - 1);
    assert!(find_required_replica(LAGGING).is_some());
    let repository = prune_backups_for::<LogImporter>(&backup, 1.try_into().unwrap()).unwrap();
    let (directory, locations) = (backup.with_extension("gap"), repository.list_locations());
    let (restored, _) = restore_backup(&repository, None, directory, &locations.unwrap()).unwrap();
    let last_required_op = Arc::new(AtomicU64::new(u64::MAX));
    let replicas = [0, 1, 2].map(|id| start_importer(&restored, ReplicaId(id), &last_required_op));
    let client = Client::connect(&restored.to_operator_config()).await.unwrap();
    commit_checkpoint(&client, &replicas).await;
    for id in restored.iter_replica_ids() {
        check_first_record(&client, id, first_op).await;
    }
    drop((client, replicas));
    extend_lagging_log(&cluster, ReplicaId(1), trimmed_op, trimmed_op);
    assert_eq!(find_required_replica(LAGGING), None);

    let repository = Repository::open(&backup).unwrap().with_state_machine::<LogImporter>();
    let (directory, locations) = (backup.with_extension("restored"), repository.list_locations());
    let (restored, _) = restore_backup(&repository, None, directory, &locations.unwrap()).unwrap();
    let mut log = vsrlog::read_log(&restored.replicas[0].data_directory).unwrap();
    assert!(log.any(|entry| entry.unwrap().get_header().op == first_op));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offline_backups_keep_the_unrecorded_commits_of_a_lagging_replica_in_either_order() {
    let (cluster, _, missed_op) = create_lagging_cluster(Some(ReplicaId(1))).await;
    let read_log = |id| vsrlog::read_log(cluster.get_data_directory(ReplicaId(id))).unwrap();
    let last_op = missed_op - 1;
    extend_lagging_log(&cluster, ReplicaId(1), last_op, OpNumber(0));
    let mut options = create_lenient_options().with_state_machine::<LogImporter>();
    // A view change since `last_op` leaves no proof that it is committed.
    let has_one_view = read_log(2).get_head().view == read_log(0).get_head().view;
    options.skipped_ops.extend((!has_one_view).then_some(ALL_OPS));
    for ids in [[2, 0], [0, 2]] {
        let backup = cluster.get_directory().join(format!("backup-{ids:?}"));
        for id in ids {
            let directory = cluster.get_data_directory(ReplicaId(id));
            match create_backup(cluster.get_config(), directory, &backup, &options) {
                Err(BackupError::RequiredLogMissing { .. }) => {}
                result => drop(result.unwrap()),
            }
        }

        let repository = Repository::open(&backup).unwrap().with_state_machine::<LogImporter>();
        let (directory, locations) =
            (backup.with_extension("restored"), repository.list_locations());
        let (restored, _) =
            restore_backup(&repository, None, directory, &locations.unwrap()).unwrap();

        let ranges = list_log_ranges(&restored);
        assert!(
            *ranges[0].end() == last_op || !has_one_view,
            "{ids:?}: {ranges:?} lacks op {last_op}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backups_drop_an_unconfirmed_suffix_of_an_earlier_view_before_a_gap() {
    let mut cluster = create_without_idle_checkpoints(1, RequestCounter::default);
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    submit_requests(&cluster, &client).await;
    cluster.stop_all_replicas().unwrap();
    // A `CloseSession` entry that races with the stop could be stored without its commit.
    drop(client);
    let directory = cluster.get_data_directory(ReplicaId(0)).to_owned();
    let divergent_directory = directory.with_extension("divergent");
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-R").args([&directory, &divergent_directory]).status().unwrap().success());
    let last_op = vsrlog::read_log(&directory).unwrap().get_head().op;
    append_unconfirmed_session(&divergent_directory, 2);
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op < last_op + 10)
    {
        take_checkpoint(&cluster, client.submit("later").await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();
    let options = create_lenient_options().with_state_machine::<LogImporter>();
    for (name, sources) in [
        ("first", [&divergent_directory, &directory]),
        ("last", [&directory, &divergent_directory]),
    ] {
        let backup = cluster.get_directory().join(name);
        let mut options = options.clone();
        for source in sources {
            if source == sources[1] {
                let attempt_backup =
                    || create_backup(cluster.get_config(), source, &backup, &options);
                let ops = get_unconfirmed_ops(attempt_backup());
                assert_eq!(ops, last_op + 1..=last_op + 3, "{name}");
                assert_eq!(get_unconfirmed_ops(attempt_backup()), ops, "{name}");
                options.skipped_ops.push(ops);
            }
            match create_backup(cluster.get_config(), source, &backup, &options) {
                Err(BackupError::RequiredLogMissing { .. }) => {}
                result => drop(result.unwrap()),
            }
        }

        let repository = Repository::open(&backup).unwrap().with_state_machine::<LogImporter>();
        let (directory, locations) =
            (backup.with_extension("restored"), repository.list_locations());
        let (restored, _) =
            restore_backup(&repository, None, directory, &locations.unwrap()).unwrap();

        assert_eq!(list_log_ranges(&restored)[0], OpNumber(1)..=last_op, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_omits_unconfirmed_ops_only_if_they_are_named() {
    let mut cluster = create_without_idle_checkpoints(3, RequestCounter::default);
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_operator().await.unwrap();
    submit_requests(&cluster, &client).await;
    cluster.stop_replica(LAGGING).unwrap();
    let last_op = append_unconfirmed_session(cluster.get_data_directory(LAGGING), 2) + 3;
    let view = vsrlog::read_log(cluster.get_data_directory(LAGGING)).unwrap().get_head().view;
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().head.view <= view) {
        // A failed handover is repeated.
        let _ = client.hand_over_primary(None).await;
    }
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op < last_op + 10)
    {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();
    let create_cluster = |skipped_ops| {
        let paths = [0, 1, 2].map(|id| cluster.get_data_directory(ReplicaId(id)).into());
        let source_directories = Survivors::read_directories(cluster.get_config(), &paths)
            .unwrap()
            .with_unconfirmed_checkpoint_allowed();
        let (directory, locations) =
            (cluster.get_directory().join("forced"), source_directories.list_locations());
        let source_directories =
            source_directories.with_state_machine::<LogImporter>().with_history_loss_allowed();
        source_directories.with_skipped_ops(skipped_ops).create_cluster(directory, &locations)
    };

    let ops = get_unconfirmed_ops(create_cluster(Vec::new()));

    assert_eq!(
        get_unconfirmed_ops(create_cluster(vec![*ops.start()..=last_op - 1])),
        last_op..=last_op
    );
    let config = create_cluster(vec![ops.clone()]).unwrap();
    assert_eq!(list_log_ranges(&config)[0], OpNumber(1)..=*ops.start() - 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_serves_its_required_log_while_its_state_transfer_lacks_space() {
    let (cluster, first_op, missed_op) = create_lagging_cluster(None).await;
    let disk = vsrlog_harness::SmallFileSystem::mount(256).unwrap();
    let (mut config, directory) = (cluster.get_config().clone(), disk.get_path().join("data"));
    std::fs::create_dir(&directory).unwrap();
    for entry in cluster.get_data_directory(LAGGING).read_dir().unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("superblock") || name == "wal-0000000001" {
            std::fs::copy(entry.path(), directory.join(name)).unwrap();
        }
    }
    disk.fill().unwrap();
    config.replicas[LAGGING.to_index()].data_directory = directory;
    config.protocol.rollback_tolerance = 0;
    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let replicas = [0, 1, 2].map(|id| start_importer(&config, ReplicaId(id), &last_required_op));
    let client = cluster.connect_operator().await.unwrap();

    let read_log = async {
        check_first_record(&client, LAGGING, first_op).await;
        client.subscribe(missed_op).with_replica(LAGGING).next_record().await
    };
    let result = tokio::time::timeout(std::time::Duration::from_secs(30), read_log).await.unwrap();
    assert!(matches!(result, Err(ClientError::Call(CallError::Trimmed { .. }))), "{result:?}");
    assert!(replicas[2].get_status().checkpoint.head.op < missed_op);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_with_a_damaged_preserved_log_file_starts_and_keeps_that_log() {
    let (cluster, first_op, last_required_op) = create_preserved_log().await;
    let path = cluster.get_data_directory(LAGGING).join("preserved-log");
    let content = std::fs::read(&path).unwrap();
    let start_replicas = || {
        [0, 1, 2].map(|id| start_importer(cluster.get_config(), ReplicaId(id), &last_required_op))
    };
    for size in [content.len(), 0] {
        std::fs::write(&path, vec![1; size]).unwrap();
        let replicas = start_replicas();
        let client = cluster.connect_operator().await.unwrap();
        for _ in 0..8 {
            commit_checkpoint(&client, &replicas).await;
        }
        assert!(replicas[2].get_status().trimmed_op < first_op);
        let mut subscription = client.subscribe(first_op).with_replica(LAGGING);
        let timeout = std::time::Duration::from_millis(300);
        let result = tokio::time::timeout(timeout, subscription.next_record()).await;
        assert!(!matches!(result, Ok(Err(ClientError::Call(CallError::Trimmed { .. })))));
        std::fs::write(&path, &content).unwrap();
        check_first_record(&client, LAGGING, first_op).await;
    }

    std::fs::write(&path, vec![1; content.len()]).unwrap();
    let result = force_new_cluster(&cluster, &[0, 1, 2], false);
    assert!(matches!(result, Err(BackupError::RequiredOpOmitted { .. })), "{result:?}");
    force_new_cluster(&cluster, &[0, 1, 2], true).unwrap();
    for id in cluster.get_config().iter_replica_ids() {
        crate::survivors::remove_retirement_markers(cluster.get_data_directory(id));
    }

    last_required_op.store(0, Ordering::SeqCst);
    let replicas = start_replicas();
    let client = cluster.connect_operator().await.unwrap();
    wait_until("the preserved log is freed", || !path.exists()).await;
    for _ in 0..8 {
        commit_checkpoint(&client, &replicas).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_is_refused_if_an_absent_member_may_have_required_ops() {
    let (cluster, ..) = create_lagging_cluster(Some(ReplicaId(1))).await;
    let error = force_new_cluster(&cluster, &[0], false).unwrap_err().to_string();
    assert!(error.contains("replica 1 may have"), "{error}");
    force_new_cluster(&cluster, &[0], true).unwrap();
    force_new_cluster(&cluster, &[1], false).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_gets_the_required_log_before_a_gap() {
    let (preserving_cluster, preserved_op, _) = create_preserved_log().await;
    let last_required_op = Arc::new(AtomicU64::new(u64::MAX));
    let (lagging_cluster, lagging_op, _) = create_lagging_cluster(None).await;
    // The last entries of a lagging replica may not be recorded as committed.
    for (cluster, first_op, allows_history_loss) in
        [(preserving_cluster, preserved_op, false), (lagging_cluster, lagging_op, true)]
    {
        let config = force_new_cluster(&cluster, &[0, 1, 2], allows_history_loss).unwrap();
        for _ in 0..2 {
            let replicas =
                [0, 1, 2].map(|id| start_importer(&config, ReplicaId(id), &last_required_op));
            let client = Client::connect(&config.to_operator_config()).await.unwrap();
            commit_checkpoint(&client, &replicas).await;
            for id in config.iter_replica_ids() {
                check_first_record(&client, id, first_op).await;
            }
        }
    }
}

/// Returns the ops of the preserved logs and of the current log of the first replica of `config`.
fn list_log_ranges(config: &Config) -> Vec<RangeInclusive<OpNumber>> {
    let directory = &config.replicas[0].data_directory;
    let log = LogIterator::open(Arc::new(FileDisk::open_read_only(directory).unwrap())).unwrap();
    assert_eq!(log.list_damaged_preserved_ops().unwrap(), []);
    let state = log.get_stored_state();
    let ranges =
        log.read_preserved_ops().unwrap().into_iter().chain([state.trimmed_op + 1..=state.head.op]);
    // Each tested cluster keeps op 1, and stores all ops with one offset.
    let (mut ranges, mut offset) = (Vec::from_iter(ranges), None);
    for ops in &mut ranges {
        let offset = *offset.get_or_insert(ops.start().0 - 1);
        *ops = *ops.start() - offset..=*ops.end() - offset;
    }
    ranges
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_gets_each_required_op_that_is_intact_in_any_directory() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let (client, mut ops) = (cluster.connect_client().await.unwrap(), Vec::new());
    for _ in 0..3 {
        ops.extend(submit_requests(&cluster, &client).await.into_iter().map(|(op, _)| op));
    }
    take_checkpoint(&cluster, ops[8]).await;
    cluster.stop_all_replicas().unwrap();
    for id in [0, 1] {
        for index in [usize::from(id), 3, 6] {
            damage_entry(cluster.get_data_directory(ReplicaId(id)), ops[index]);
        }
    }

    let result = force_new_cluster(&cluster, &[0, 1], false).map(drop);
    let ranges = list_log_ranges(&force_new_cluster(&cluster, &[0, 1], true).unwrap());

    assert!(
        matches!(result, Err(BackupError::RequiredOpOmitted { op, .. }) if op == ops[3]),
        "{result:?}"
    );
    assert_eq!(ranges[..2], [OpNumber(1)..=ops[3] - 1, ops[3] + 1..=ops[6] - 1]);
    assert_eq!(*ranges[2].start(), ops[6] + 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_omits_only_the_damaged_log_ranges_of_a_required_log() {
    let mut cluster = start_without_idle_checkpoints(1, RequestCounter::default);
    let backup = cluster.get_directory().join("backup");
    let options = create_lenient_options().with_state_machine::<LogImporter>();
    let mut head_ops = Vec::new();
    for index in 0..5 {
        // A checkpoint has the last reply of each session, which repeats its request.
        let client = cluster.connect_client().await.unwrap();
        client.submit(format!("request of piece {index}")).await.unwrap();
        take_checkpoint(&cluster, client.submit("acknowledgement").await.unwrap().op).await;
        cluster.stop_all_replicas().unwrap();
        let directory = cluster.get_data_directory(ReplicaId(0));
        head_ops.push(
            create_backup(cluster.get_config(), directory, &backup, &options).unwrap().head.op,
        );
        cluster.start_stopped_replicas().unwrap();
    }
    for marker in ["request of piece 1", "request of piece 3"] {
        assert_eq!(damage_files(&backup, marker.as_bytes()), 1);
    }
    let repository = Repository::open(&backup).unwrap().with_state_machine::<LogImporter>();
    let (directory, locations) =
        (backup.with_extension("restored"), repository.list_locations().unwrap());

    let result = restore_backup(&repository, None, &directory, &locations).map(drop);
    let repository = repository.with_history_loss_allowed();
    let ranges =
        list_log_ranges(&restore_backup(&repository, None, &directory, &locations).unwrap().0);

    assert!(
        matches!(result, Err(BackupError::RequiredLogDamaged { last_op }) if last_op == head_ops[3]),
        "{result:?}"
    );
    assert_eq!(ranges[..2], [OpNumber(1)..=head_ops[0], head_ops[1] + 1..=head_ops[2]]);
    assert_eq!(*ranges[2].start(), head_ops[3] + 1);
}

/// Damages each file below `path` that contains `marker`, and returns their number.
fn damage_files(path: &std::path::Path, marker: &[u8]) -> usize {
    if path.is_dir() {
        return path
            .read_dir()
            .unwrap()
            .map(|result| damage_files(&result.unwrap().path(), marker))
            .sum();
    }
    let mut bytes = std::fs::read(path).unwrap();
    let Some(offset) = bytes.windows(marker.len()).position(|window| window == marker) else {
        return 0;
    };
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
    1
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_on_a_small_disk_omits_the_optional_log_before_a_required_one() {
    let mut cluster = TestCluster::create(1, RequestCounter::default).unwrap();
    cluster.get_config_mut().storage.segment_size_mib = 1;
    cluster.get_config_mut().storage.log_retention_mib = 256;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    let damaged_op = submit_requests(&cluster, &client).await[2].0;
    let mut op = damaged_op;
    for _ in 0..192 {
        op = client.submit(vec![0; 256 << 10]).await.unwrap().op;
    }
    take_checkpoint(&cluster, op).await;
    cluster.stop_all_replicas().unwrap();
    let paths = [cluster.get_data_directory(ReplicaId(0)).to_owned()];
    damage_entry(&paths[0], damaged_op);
    let disk = vsrlog_harness::SmallFileSystem::mount(32).unwrap();

    for allows_history_loss in [false, true] {
        let source_directories = Survivors::read_directories(cluster.get_config(), &paths)
            .unwrap()
            .with_unconfirmed_checkpoint_allowed();
        let mut source_directories = source_directories.with_state_machine::<LogImporter<2>>();
        if allows_history_loss {
            source_directories = source_directories.with_history_loss_allowed();
        }
        let (directory, locations) =
            (disk.get_path().join("forced"), source_directories.list_locations());
        let ranges =
            list_log_ranges(&source_directories.create_cluster(&directory, &locations).unwrap());
        assert_eq!(ranges[0], OpNumber(1)..=damaged_op - 1);
        assert!(*ranges[1].start() > op, "{ranges:?}");
        std::fs::remove_dir_all(directory).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_gets_the_unrecorded_commits_of_a_lagging_replica() {
    let mut cluster = create_without_idle_checkpoints(3, RequestCounter::default);
    cluster.start_replica(ReplicaId(1)).unwrap();
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    submit_requests(&cluster, &client).await;
    cluster.stop_replica(LAGGING).unwrap();
    let last_op = submit_requests(&cluster, &client).await[2].0;
    let missed_op = client.submit("missed").await.unwrap().op;
    while cluster.iter_replicas().all(|(_, replica)| replica.get_status().trimmed_op < missed_op) {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();
    extend_lagging_log(&cluster, ReplicaId(1), last_op, OpNumber(0));
    // A view change since `last_op` leaves no proof that it is committed.
    let read_log = |id| vsrlog::read_log(cluster.get_data_directory(id)).unwrap();
    let has_one_view = read_log(LAGGING).get_head().view == read_log(ReplicaId(0)).get_head().view;

    let result = force_new_cluster(&cluster, &[0, 2], false);

    // The second check of the command fails, because replica 1 is not passed.
    let is_log_kept = matches!(result, Err(BackupError::RequiredLogUnknown { .. }));
    assert!(is_log_kept || !has_one_view, "{result:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replica_with_a_preserved_log_keeps_its_current_log_through_a_state_transfer() {
    let (cluster, first_op, _) = create_preserved_log().await;
    let config = force_new_cluster(&cluster, &[0, 1, 2], false).unwrap();
    let last_required_op = Arc::new(AtomicU64::new(u64::MAX));
    let start_replicas =
        || Vec::from([0, 1, 2].map(|id| start_importer(&config, ReplicaId(id), &last_required_op)));
    let mut replicas = start_replicas();
    let client = Client::connect(&config.to_operator_config()).await.unwrap();
    let op = client.submit("a").await.unwrap().op;
    commit_checkpoint(&client, &replicas).await;
    replicas.pop();
    // The peers lose their logs, as they do with new disks.
    last_required_op.store(0, Ordering::SeqCst);
    let missed_op = client.submit("missed").await.unwrap().op;
    while replicas.iter().any(|replica| replica.get_status().trimmed_op < missed_op) {
        commit_checkpoint(&client, &replicas).await;
    }
    drop(replicas);

    last_required_op.store(u64::MAX, Ordering::SeqCst);
    let replicas = start_replicas();
    commit_checkpoint(&client, &replicas).await;

    let result = client.subscribe(op).with_replica(LAGGING).next_record().await;
    let is_trimmed = matches!(result, Err(ClientError::Call(CallError::Trimmed { .. })));
    assert!(!is_trimmed, "the transfer has discarded the required op {op}");
    assert_eq!(result.unwrap().body, "a");
    check_first_record(&client, LAGGING, first_op).await;

    last_required_op.store(0, Ordering::SeqCst);
    commit_checkpoint(&client, &replicas).await;
    wait_until("both preserved logs are freed", || {
        replicas[2].get_status().trimmed_op >= missed_op
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offline_backup_fails_if_a_member_may_have_earlier_required_ops() {
    for retaining in [None, Some(ReplicaId(1))] {
        let (mut cluster, ..) = create_lagging_cluster(retaining).await;
        if retaining.is_none() {
            // `RequestCounter` requires no op, so the state transfer discards the only longer log.
            cluster.start_stopped_replicas().unwrap();
            submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await;
            cluster.stop_all_replicas().unwrap();
        }
        let options = create_lenient_options().with_state_machine::<LogImporter>();
        let is_complete = |config: &Config, id, name| {
            let directory = cluster.get_data_directory(ReplicaId(id));
            match create_backup(config, directory, cluster.get_directory().join(name), &options) {
                Err(BackupError::RequiredLogMissing { .. }) => false,
                result => result.map(|_| true).unwrap(),
            }
        };
        assert_eq!(is_complete(cluster.get_config(), 0, "local"), retaining.is_none());

        let mut config = cluster.get_config().clone();
        config
            .replicas
            .iter_mut()
            .for_each(|config| config.data_directory.push("on-another-machine"));
        assert!(!is_complete(&config, 0, "remote"));
        assert_eq!(is_complete(&config, 1, "remote"), retaining.is_some());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_replica_commits_and_serves_the_only_required_log_after_its_state_transfer() {
    let (cluster, first_op, missed_op) = create_lagging_cluster(None).await;
    let last_required_op = Arc::new(AtomicU64::new(missed_op.0));
    let config = cluster.get_config();
    let start_replica = |id| start_importer(config, id, &last_required_op);
    let mut replicas = Vec::from([0, 1, 2].map(ReplicaId).map(start_replica));
    let client = cluster.connect_operator().await.unwrap();
    // Each restart needs both other replicas.
    for id in [0, 1, 2, 0].map(ReplicaId) {
        let op = client.submit(vec![0; 256 << 10]).await.unwrap().op;
        client.request_checkpoint().await.unwrap();
        wait_until("all replicas have recovered", || {
            let mut statuses = replicas.iter().map(|replica| replica.get_status());
            statuses.all(|status| {
                status.applied_op >= op && status.standing == vsrlog::Standing::Verified
            })
        })
        .await;
        let record = client.subscribe(first_op).with_replica(LAGGING).next_record().await.unwrap();
        assert_eq!(record.body, "a");
        let result = client.subscribe(missed_op).with_replica(LAGGING).next_record().await;
        assert!(matches!(result, Err(ClientError::Call(CallError::Trimmed { .. }))), "{result:?}");
        drop(replicas.remove(id.to_index()));
        replicas.insert(id.to_index(), start_replica(id));
    }

    let (directory, backup) = (cluster.get_data_directory(LAGGING), tempfile::tempdir().unwrap());
    let options = create_lenient_options().with_state_machine::<LogImporter>();
    let result = create_backup(config, directory, backup.path(), &options);
    assert!(matches!(result, Err(BackupError::RequiredLogMissing { .. })), "{result:?}");

    replicas.pop();
    let result = force_new_cluster(&cluster, &[2], false);
    assert!(matches!(result, Err(BackupError::RequiredLogUnknown { .. })), "{result:?}");
    replicas.push(start_replica(LAGGING));

    last_required_op.store(0, Ordering::SeqCst);
    let op = client.submit("import").await.unwrap().op;
    client.request_checkpoint().await.unwrap();
    wait_until("the replica has caught up", || replicas[2].get_status().applied_op >= op).await;
    wait_until("the preserved log is freed", || {
        replicas[2].get_status().trimmed_op >= missed_op
            && !directory.join("preserved-log").exists()
    })
    .await;
}
