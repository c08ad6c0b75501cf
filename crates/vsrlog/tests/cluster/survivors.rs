//! New clusters from directories that lag, diverge or are damaged, and the log that they retain.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use vsrlog::backup::{
    BackupError, BackupOptions, Repository, Survivors, create_backup, prune_backups_for,
    restore_backup,
};
use vsrlog::testing::TestCluster;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, OpNumber, Replica, ReplicaId, Snapshot,
    StateMachine, read_log,
};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange};
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::View;
use vsrlog_storage::{CHUNK_FILE_NAME, FileDisk, LogIterator, Storage};

use crate::fixture::{
    RequestCounter, create_directory, get_count, start_without_idle_checkpoints, wait_until,
};
use crate::positions::{
    append_unconfirmed_session, connect_client, create_locations, get_restored_op, list_logged_ops,
    read_requests, start_replica,
};

type Cluster = TestCluster<RequestCounter>;

/// A `RequestCounter` that gets no checkpoint at a shutdown or when it is idle.
#[derive(Default)]
pub(crate) struct FixedCounter(RequestCounter);

impl vsrlog::StateMachine for FixedCounter {
    fn get_name() -> &'static str {
        RequestCounter::get_name()
    }

    fn has_fixed_logic() -> bool {
        true
    }

    fn apply(&mut self, context: &vsrlog::ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn vsrlog::Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &vsrlog::Checkpoint) -> Result<(), vsrlog::CheckpointError> {
        self.0.restore(checkpoint)
    }
}

/// Starts a cluster whose chunk files hold only the checkpoints that the test requests.
fn start_with_requested_checkpoints() -> Cluster {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.start_stopped_replicas_with(|_| FixedCounter::default()).unwrap();
    cluster
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.sync_all().unwrap();
}

pub(crate) fn damage_entry(directory: &Path, op: OpNumber) {
    let log = LogIterator::open(Arc::new(FileDisk::open_read_only(directory).unwrap())).unwrap();
    let location = log.create_reader().locate_entry(op).unwrap().unwrap();
    flip_bit(&directory.join(location.file_name), location.byte_range.end as u64 - 1);
}

/// Returns options for a source that may have stopped before it stored the confirmation of its checkpoint.
pub(crate) fn create_lenient_options() -> BackupOptions {
    let mut options = BackupOptions::default();
    options.allows_unconfirmed_checkpoint = true;
    options
}

fn read_source_directories(cluster: &Cluster, ids: [u8; 2]) -> Survivors {
    let paths = ids.map(|id| cluster.get_data_directory(ReplicaId(id)).to_owned());
    Survivors::read_directories(cluster.get_config(), &paths)
        .unwrap()
        .with_unconfirmed_checkpoint_allowed()
}

/// Lets a replica start again on a `directory` from which a cluster was forced.
pub(crate) fn remove_retirement_markers(directory: &Path) {
    for entry in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("retired-") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
}

/// Commits three requests, and waits until every running replica has synced them and knows that they are committed.
pub(crate) async fn submit_requests(cluster: &Cluster, client: &Client) -> Vec<(OpNumber, String)> {
    let mut requests = Vec::new();
    for request in ["a", "b", "c"] {
        requests.push((client.submit(request).await.unwrap().op, request.to_owned()));
    }
    wait_until("the requests are synced and committed", || {
        let mut statuses = cluster.iter_replicas().map(|(_, replica)| replica.get_status());
        statuses.all(|status| status.synced_op.min(status.commit) >= requests[2].0)
    })
    .await;
    requests
}

pub(crate) async fn take_checkpoint<S>(cluster: &TestCluster<S>, op: OpNumber) {
    cluster.connect_operator().await.unwrap().request_checkpoint().await.unwrap();
    let is_saved = |(_, replica): (_, &Replica)| replica.get_status().checkpoint.head.op >= op;
    wait_until("the checkpoint is saved", || cluster.iter_replicas().all(is_saved)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_clusters_retain_the_log_before_the_checkpoint() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let (client, directory) = (cluster.connect_client().await.unwrap(), create_directory());
    let (backup, options) = (directory.path().join("backup"), create_lenient_options());
    let source = cluster.get_data_directory(ReplicaId(0)).to_owned();
    create_backup(cluster.get_config(), &source, &backup, &options).unwrap();
    let mut expected = submit_requests(&cluster, &client).await;
    take_checkpoint(&cluster, expected[2].0).await;
    expected.extend(submit_requests(&cluster, &client).await);
    cluster.stop_all_replicas().unwrap();
    create_backup(cluster.get_config(), &source, &backup, &options).unwrap();

    let join_path = |name| directory.path().join(name);
    let repository = Repository::open(backup).unwrap();
    let restored = restore_backup(&repository, None, join_path("restored"), &create_locations(3));
    let source_directories = read_source_directories(&cluster, [0, 1]);
    let forced =
        source_directories.create_cluster(join_path("forced"), &create_locations(1)).unwrap();
    let paths = [forced.replicas[0].data_directory.clone()];
    let source_directories = Survivors::read_directories(&forced, &paths).unwrap();
    let forced_twice =
        source_directories.create_cluster(join_path("twice"), &create_locations(3)).unwrap();
    remove_retirement_markers(&paths[0]);
    for config in [restored.unwrap().0, forced, forced_twice] {
        let _replicas =
            Vec::from_iter(config.iter_replica_ids().map(|id| start_replica(&config, id)));
        let (client, mut expected) = (connect_client(&config).await, expected.clone());
        expected.push((client.submit("new").await.unwrap().op, "new".to_owned()));
        assert_eq!(read_requests(&client, OpNumber(1).into(), 7).await, expected);
        assert_eq!(get_count(&client.read("").await.unwrap()), 7);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_entry_and_chunk_comes_from_any_directory_with_an_intact_copy() {
    let mut cluster = start_with_requested_checkpoints();
    let client = cluster.connect_client().await.unwrap();
    let mut expected = submit_requests(&cluster, &client).await;
    take_checkpoint(&cluster, expected[2].0).await;
    expected.extend(submit_requests(&cluster, &client).await);
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(1)).unwrap();
    expected.extend(submit_requests(&cluster, &client).await);
    cluster.stop_all_replicas().unwrap();
    for id in [0, 1] {
        let directory = cluster.get_data_directory(ReplicaId(id));
        flip_bit(&directory.join(CHUNK_FILE_NAME), u64::from(id) * 4096 + 40);
        assert_eq!(read_log(directory).unwrap().verify_data().unwrap().damaged_chunks.len(), 1);
        for index in [id, id + 3] {
            damage_entry(directory, expected[usize::from(index)].0);
        }
    }
    for ids in [[0, 1], [1, 0]] {
        let (source_directories, directory) =
            (read_source_directories(&cluster, ids), create_directory());
        assert!(!source_directories.may_lose_requests());
        let config =
            source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
        let _replica = start_replica(&config, ReplicaId(0));
        let client = connect_client(&config).await;
        assert_eq!(get_count(&client.read("").await.unwrap()), 9);
        assert_eq!(read_requests(&client, OpNumber(1).into(), 9).await, expected);
    }
}

/// Appends `entry_count` committed entries of a later view, and returns the op of the first.
fn append_later_view(directory: &Path, entry_count: usize) -> OpNumber {
    let identity = read_log(directory).unwrap().get_identity().unwrap().clone();
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    let Storage { mut writer, stored_state, .. } =
        Storage::open(disk, &identity, &Default::default()).unwrap();
    let (mut head, view) = (stored_state.head, View(stored_state.durable_state.view.0 + 100));
    let mut perform_write =
        |operation| writer.write_batch(&mut [WriteCommand { id: 1, operation }].into()).unwrap();
    perform_write(WriteOperation::SaveState(DurableState { view, ..stored_state.durable_state }));
    for _ in 0..entry_count {
        let content = EntryContent::new(EntryKind::Request, Body::new("acknowledged"));
        let entries =
            EntryRange::from(Entry::new(&head, head.epoch, view, head.timestamp, content));
        head = entries.get_head();
        perform_write(WriteOperation::Append { entries, commit: head.op });
    }
    stored_state.head.op + 1
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commit_of_a_divergent_log_does_not_confirm_the_selected_suffix() {
    let mut cluster = start_without_idle_checkpoints(3, RequestCounter::default);
    let kept_op = submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await[2].0;
    cluster.stop_all_replicas().unwrap();
    let [deposed, current] = [0, 1].map(|id| cluster.get_data_directory(ReplicaId(id)));
    let head_op = append_unconfirmed_session(deposed, 20);
    damage_entry(current, append_later_view(current, 20));

    let (source_directories, directory) =
        (read_source_directories(&cluster, [0, 1]), create_directory());
    assert!(source_directories.may_lose_requests());
    let config = source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
    let _replica = start_replica(&config, ReplicaId(0));
    let client = connect_client(&config).await;
    assert!(get_restored_op(client.subscribe(head_op + 10).next_record().await) >= kept_op);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_reader_fails_if_the_original_ops_are_unknown() {
    let mut cluster = start_with_requested_checkpoints();
    let op = submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await[2].0;
    cluster.stop_all_replicas().unwrap();
    let (source_directories, directory) =
        (read_source_directories(&cluster, [0, 1]), create_directory());
    let config = source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
    let data_directory = &config.replicas[0].data_directory;
    assert!(list_logged_ops(data_directory).contains(&op));
    flip_bit(&data_directory.join(CHUNK_FILE_NAME), 40);
    let mut reader = read_log(data_directory).unwrap();
    assert!(reader.next().unwrap().is_err() && reader.next().is_none());
    let verification = reader.verify_data().unwrap();
    assert!(verification.entry_count >= op.0 && verification.damaged_chunks.len() == 1);
}

/// Requires the first ops of the log, and every op until it has restored a checkpoint.
struct LogUser(OpNumber);

impl StateMachine for LogUser {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _: &ApplyContext, _: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value(0_u64)
    }

    fn restore(&mut self, _: &Checkpoint) -> Result<(), CheckpointError> {
        self.0 = OpNumber(2);
        Ok(())
    }

    fn get_last_required_op(&self) -> OpNumber {
        self.0
    }

    fn read_last_required_op(_: &Checkpoint) -> Result<OpNumber, CheckpointError> {
        Ok(OpNumber(2))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_is_refused_if_a_gap_follows_the_required_log_of_a_lagging_replica() {
    let mut cluster = TestCluster::create(3, RequestCounter::default).unwrap();
    cluster.get_config_mut().storage.log_retention_mib = 0;
    cluster.start_stopped_replicas().unwrap();
    let client = cluster.connect_client().await.unwrap();
    submit_requests(&cluster, &client).await;
    cluster.stop_replica(ReplicaId(2)).unwrap();
    let missed_op = submit_requests(&cluster, &client).await[2].0;
    while cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op < missed_op) {
        take_checkpoint(&cluster, client.submit(vec![0; 256 << 10]).await.unwrap().op).await;
    }
    cluster.stop_all_replicas().unwrap();
    let (directory, locations) = (create_directory(), create_locations(1));
    let path = directory.path().join("forced");
    let read_directories =
        || read_source_directories(&cluster, [0, 2]).with_state_machine::<LogUser>();

    let result = read_directories().create_cluster(&path, &locations);

    let Err(BackupError::RequiredLogUnknown { replica, last_op }) = result else {
        panic!("expected RequiredLogUnknown, got {result:?}");
    };
    assert_eq!(replica, ReplicaId(1));
    assert!(last_op >= missed_op);
    read_directories().with_history_loss_allowed().create_cluster(&path, &locations).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_without_log_retention_keeps_the_ops_that_its_state_machine_requires() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let expected = submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await;
    take_checkpoint(&cluster, expected[2].0).await;
    cluster.stop_all_replicas().unwrap();
    cluster.get_config_mut().storage.log_retention_mib = 0;
    let (source_directories, directory) =
        (read_source_directories(&cluster, [0, 1]), create_directory());
    let config = source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
    let state_machine = LogUser(OpNumber(u64::MAX));
    let replica = Replica::start(&config, ReplicaId(0), Default::default(), state_machine).unwrap();
    let client = connect_client(&config.to_operator_config()).await;
    let op = client.submit("new").await.unwrap().op;
    client.request_checkpoint().await.unwrap();
    wait_until("the checkpoint is saved", || replica.get_status().checkpoint.head.op >= op).await;
    assert_eq!(read_requests(&client, OpNumber(1).into(), 3).await, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_prune_and_restore_keep_the_ops_that_the_state_machine_requires() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let expected = submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await;
    take_checkpoint(&cluster, expected[2].0).await;
    cluster.stop_all_replicas().unwrap();
    cluster.get_config_mut().storage.log_retention_mib = 0;
    let (mut config, directory) = (cluster.get_config().clone(), create_directory());
    let options = create_lenient_options().with_state_machine::<LogUser>();
    // The second generation has an op gap.
    for generation in 0..2 {
        let join_path = |name| directory.path().join(format!("{name}-{generation}"));
        let backup = join_path("backup");
        create_backup(&config, &config.replicas[0].data_directory, &backup, &options).unwrap();
        let repository = prune_backups_for::<LogUser>(backup, 1.try_into().unwrap()).unwrap();
        (config, _) =
            restore_backup(&repository, None, join_path("restored"), &create_locations(1)).unwrap();
        let ops = list_logged_ops(&config.replicas[0].data_directory);
        assert!(expected.iter().all(|(op, _)| ops.contains(op)), "{ops:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_log_does_not_continue_the_initial_checkpoint_of_an_empty_directory() {
    let mut cluster = start_without_idle_checkpoints(3, RequestCounter::default);
    submit_requests(&cluster, &cluster.connect_client().await.unwrap()).await;
    cluster.stop_all_replicas().unwrap();
    let (source_directories, directory) =
        (read_source_directories(&cluster, [0, 1]), create_directory());
    let config = source_directories.create_cluster(directory.path(), &create_locations(3)).unwrap();
    let paths = [0, 1].map(|index| config.replicas[index].data_directory.clone());
    flip_bit(&paths[0].join(CHUNK_FILE_NAME), 40);
    let identity = read_log(&paths[1]).unwrap().get_identity().unwrap().clone();
    std::fs::remove_dir_all(&paths[1]).unwrap();
    std::fs::create_dir(&paths[1]).unwrap();
    let disk = Arc::new(FileDisk::open(&paths[1]).unwrap());
    drop(Storage::open(disk, &identity, &Default::default()).unwrap());

    let source_directories = Survivors::read_directories(&config, &paths).unwrap();
    assert_eq!(source_directories.get_selected().1.op, OpNumber(0));
    assert!(
        source_directories
            .get_survivors()
            .iter()
            .all(|source_directory| !source_directory.is_complete)
    );
}
