//! Ops, subscriptions and reads of a cluster that was restored.

mod histories;
mod rollbacks;

use std::path::Path;
use std::sync::Arc;

use vsrlog::backup::{BackupOptions, Repository, Survivors, create_backup, restore_backup};
use vsrlog::testing::{TestCluster, find_free_address};
use vsrlog::{
    CallError, Client, ClientError, Config, Connector, LogClient, OpNumber, PlainLog, Position,
    Replica, ReplicaId, ReplicaLocation,
};
use vsrlog_checkpoint::checkpoint::{ChunkStore, Manifest};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange};
use vsrlog_format::session::Registration;
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::{RequestNumber, SessionId};
use vsrlog_storage::{DirectoryMetadata, FileDisk, Storage};

use crate::data_directories::copy_directory;
use crate::fixture::{
    RequestCounter, create_client_options, create_directory, get_count, wait_until,
};

pub(crate) fn create_locations(count: u8) -> Vec<ReplicaLocation> {
    (0..count).map(|zone| ReplicaLocation::new(find_free_address().unwrap(), zone)).collect()
}

pub(crate) fn start_replica(config: &Config, id: ReplicaId) -> Replica {
    Replica::start(config, id, Default::default(), RequestCounter::default()).unwrap()
}

pub(crate) async fn connect_client(config: &Config) -> Client {
    Connector::new(config, create_client_options()).unwrap().connect().await.unwrap()
}

pub(crate) async fn read_requests(
    client: &Client,
    from: Position,
    count: usize,
) -> Vec<(OpNumber, String)> {
    let (mut subscription, mut requests) = (client.subscribe(from), Vec::new());
    for _ in 0..count {
        let record = subscription.next_record().await.unwrap();
        requests.push((record.position.op, String::from_utf8(record.body.to_vec()).unwrap()));
    }
    requests
}

#[track_caller]
pub(crate) fn get_restored_op<T: std::fmt::Debug>(result: Result<T, ClientError>) -> OpNumber {
    match result {
        Err(ClientError::Call(CallError::LostHistory { restored_op, .. })) => restored_op,
        other => panic!("expected LostHistory, got {other:?}"),
    }
}

pub(crate) fn list_logged_ops(directory: &Path) -> Vec<OpNumber> {
    vsrlog::read_log(directory).unwrap().map(|entry| entry.unwrap().get_header().op).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_keeps_original_ops_and_refuses_lost_ones_also_on_a_replaced_replica() {
    let (cluster, directory) = (
        TestCluster::start(1, crate::survivors::FixedCounter::default).unwrap(),
        create_directory(),
    );
    let client = cluster.connect_client().await.unwrap();
    let mut expected = Vec::new();
    for request in ["a", "b", "lost"] {
        expected.push((client.submit(request).await.unwrap().op, request.to_owned()));
    }
    let (lost_op, kept_op) = (expected.pop().unwrap().0, expected[1].0);
    let (backup, mut options) = (directory.path().join("backup"), BackupOptions::default());
    options.commit = Some((cluster.get_replica(ReplicaId(0)).get_status().view, kept_op));
    let data_directory = cluster.get_data_directory(ReplicaId(0));
    create_backup(cluster.get_config(), data_directory, &backup, &options).unwrap();
    let (repository, target) = (Repository::open(backup).unwrap(), directory.path().join("new"));
    let (config, head) =
        restore_backup(&repository, Some(kept_op), target, &create_locations(3)).unwrap();
    assert_eq!(head.op, kept_op);
    let data_directory = &config.replicas[2].data_directory;
    assert_eq!(list_logged_ops(data_directory), Vec::from_iter((1..=kept_op.0).map(OpNumber)));

    let mut replicas =
        Vec::from_iter(config.iter_replica_ids().map(|id| start_replica(&config, id)));
    let client = connect_client(&config).await;
    expected.push((client.submit("c").await.unwrap().op, "c".to_owned()));
    wait_until("all are ready", || {
        replicas.iter().all(|replica| replica.get_status().wait_reason.is_none())
    })
    .await;
    replicas.pop().unwrap().shutdown().unwrap();
    std::fs::remove_dir_all(data_directory).unwrap();
    replicas.push(start_replica(&config, ReplicaId(2)));

    assert_eq!(read_requests(&client, OpNumber(1).into(), 3).await, expected);
    assert_eq!(read_requests(&client, lost_op.into(), 1).await, expected[2..]);
    for replica in config.iter_replica_ids() {
        let reply = client.read_at(Some(replica), expected[2].0, "").await.unwrap();
        assert_eq!(get_count(&reply), 3);
        assert!(client.read_at(Some(replica), kept_op, "").await.unwrap().op >= expected[2].0);
        assert_eq!(get_restored_op(client.read_at(Some(replica), lost_op, "").await), kept_op);
        let mut subscription =
            client.subscribe(Position::from(lost_op).to_next()).with_replica(replica);
        assert_eq!(get_restored_op(subscription.next_record().await), kept_op);
    }
}

/// Appends what a primary that was cut off would have, and returns the op before it.
pub(crate) fn append_unconfirmed_session(directory: &Path, request_count: u64) -> OpNumber {
    let identity = vsrlog::read_log(directory).unwrap().get_identity().unwrap().clone();
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    let mut storage = Storage::open(disk, &identity, &Default::default()).unwrap();
    let (mut head, commit) = (storage.stored_state.head, storage.stored_state.commit);
    let previous_op = head.op;
    let registration = Body::new(vec![0; size_of::<Registration>()]);
    let requests = (1..=request_count).map(|number| EntryContent {
        session: SessionId(previous_op.0 + 1),
        request_number: RequestNumber(number),
        unacknowledged_count: 1,
        ..EntryContent::new(EntryKind::Request, Body::new("unconfirmed"))
    });
    for content in
        [EntryContent::new(EntryKind::Register, registration)].into_iter().chain(requests)
    {
        let entry = Entry::new(&head, head.epoch, head.view, head.timestamp, content);
        let entries = EntryRange::new(vec![entry]).unwrap();
        head = entries.get_head();
        let operation = WriteOperation::Append { entries, commit };
        storage.writer.write_batch(&mut [WriteCommand { id: 1, operation }].into()).unwrap();
    }
    previous_op
}

/// A later view may have committed other entries at the ops of the survivor's last ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unconfirmed_entries_of_a_lone_survivor_get_new_ops() {
    let mut cluster = TestCluster::start(3, RequestCounter::default).unwrap();
    let (source_directory, client) =
        (cluster.wait_until_ready().unwrap(), cluster.connect_client().await.unwrap());
    let kept_op = client.submit("a").await.unwrap().op;
    let has_commit = |(_, replica): (_, &Replica)| {
        replica.get_status().commit.min(replica.get_status().synced_op) >= kept_op
    };
    wait_until("the request is committed", || cluster.iter_replicas().all(has_commit)).await;
    cluster.stop_all_replicas().unwrap();
    let kept_head_op = append_unconfirmed_session(cluster.get_data_directory(source_directory), 20);

    let (directory, paths) =
        (create_directory(), [cluster.get_data_directory(source_directory).into()]);
    let source_directories = Survivors::read_directories(cluster.get_config(), &paths)
        .unwrap()
        .with_unconfirmed_checkpoint_allowed();
    let config = source_directories.create_cluster(directory.path(), &create_locations(1)).unwrap();
    let _replica = start_replica(&config, ReplicaId(0));
    let client = connect_client(&config).await;
    let mut subscription = client.subscribe(kept_head_op + 5);
    assert!((kept_op..=kept_head_op).contains(&get_restored_op(subscription.next_record().await)));
    let requests = read_requests(&client, kept_op.into(), 21).await;
    assert!(requests[0].0 == kept_op && requests[1].0 > kept_op + (1 << 40), "{requests:?}");
    assert_eq!(get_count(&client.read("").await.unwrap()), 21);
}

/// The bound of the trim is beyond the log, or the trim and its bound are not recorded as committed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_keeps_a_trim_whose_bound_is_in_its_gap() {
    for is_commit_recorded in [true, false] {
        let mut cluster = TestCluster::start(1, PlainLog::default).unwrap();
        LogClient::new(cluster.connect_client().await.unwrap()).append("a").await.unwrap();
        cluster.stop_all_replicas().unwrap();
        let mut directory = cluster.get_data_directory(ReplicaId(0)).to_owned();
        let old_directory = directory.with_extension("old");
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-R").args([&directory, &old_directory]).status().unwrap().success());
        cluster.start_stopped_replicas().unwrap();
        let log = LogClient::new(cluster.connect_operator().await.unwrap());
        let trimmed_op = log.append("b").await.unwrap().op;
        log.append("c").await.unwrap();
        log.trim(trimmed_op + if is_commit_recorded { 1_000 } else { 1 }).await.unwrap();
        log.append("d").await.unwrap();
        cluster.stop_all_replicas().unwrap();
        if !is_commit_recorded {
            append_unconfirmed_entries(&directory, &old_directory);
            directory = old_directory;
        }

        let [backup, target] = ["backup", "new"].map(|name| cluster.get_directory().join(name));
        create_backup(cluster.get_config(), directory, &backup, &Default::default()).unwrap();
        let repository = Repository::open(backup).unwrap();
        let (config, _) = restore_backup(&repository, None, target, &create_locations(1)).unwrap();
        let _replica =
            Replica::start(&config, ReplicaId(0), Default::default(), PlainLog::default()).unwrap();

        let log = LogClient::new(connect_client(&config).await);
        let first_op = log.get_bounds().await.unwrap().first_op;
        let record = log.subscribe(first_op).next_record().await.unwrap();
        assert_eq!(record.body, if is_commit_recorded { "d" } else { "c" });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn renumbered_conditional_appends_keep_their_results_through_two_restores() {
    let mut cluster = TestCluster::start(1, PlainLog::default).unwrap();
    let first = LogClient::new(cluster.connect_client().await.unwrap()).append("a").await.unwrap();
    cluster.stop_all_replicas().unwrap();
    let directory = cluster.get_data_directory(ReplicaId(0)).to_owned();
    let old_directory = directory.with_extension("old");
    copy_directory(&directory, &old_directory);
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    let second = log.append_after(Some(first), ["b"]).await.unwrap();
    log.append_after(Some(second), ["c"]).await.unwrap();
    log.append_after(Some(second), ["refused"]).await.unwrap_err();
    cluster.stop_all_replicas().unwrap();
    append_unconfirmed_entries(&directory, &old_directory);

    let restore_directory = |config: &Config, source: &Path, name: &str| {
        let backup = cluster.get_directory().join(format!("{name}-backup"));
        create_backup(config, source, &backup, &Default::default()).unwrap();
        let (repository, target) =
            (Repository::open(backup).unwrap(), cluster.get_directory().join(name));
        restore_backup(&repository, None, target, &create_locations(3)).unwrap().0
    };
    let restored = restore_directory(cluster.get_config(), &old_directory, "restored");
    let source = [restored.replicas[0].data_directory.with_extension("lagging")];
    copy_without_commit(&restored.replicas[0].data_directory, &source[0]);
    let restored_twice = restore_directory(&restored, &source[0], "restored-twice");
    let forced = (Survivors::read_directories(&restored, &source).unwrap())
        .create_cluster(cluster.get_directory().join("forced"), &create_locations(1))
        .unwrap();
    let mut expected_positions = None;
    for config in [restored, restored_twice, forced] {
        let start_log = |id| Replica::start(&config, id, Default::default(), PlainLog::default());
        let _replicas = Vec::from_iter(config.iter_replica_ids().map(|id| start_log(id).unwrap()));
        let log = LogClient::new(connect_client(&config).await);
        let records = log.read_records(first, 9).await.unwrap();
        assert_eq!(Vec::from_iter(records.iter().map(|record| &record.body)), ["a", "b", "c"]);
        let positions = Vec::from_iter(records.iter().map(|record| record.position));
        assert_eq!(*expected_positions.get_or_insert(positions.clone()), positions);
    }
}

/// Gives `target` the checkpoint and the log of `source`, like a replacement that has recorded no later commit.
fn copy_without_commit(source: &Path, target: &Path) {
    let disk = Arc::new(FileDisk::open_read_only(source).unwrap());
    let DirectoryMetadata { identity, checkpoint, chunks, .. } =
        DirectoryMetadata::read_from(disk.clone()).unwrap();
    let log = vsrlog_storage::LogIterator::open(disk).unwrap();
    let (identity, state) = (identity.unwrap(), log.get_stored_state().durable_state);
    let disk = FileDisk::open(target).unwrap();
    vsrlog_storage::format_directory(&disk, &identity, state).unwrap();
    let mut storage = Storage::open(Arc::new(disk), &identity, &Default::default()).unwrap();
    for id in Manifest::load_from(&*chunks, checkpoint.manifest).unwrap().iter_chunks() {
        storage.chunks.write_chunk(id, &chunks.read_chunk(id).unwrap()).unwrap();
    }
    storage.chunks.sync_chunks().unwrap();
    let entries =
        log.map(Result::unwrap).filter(|entry| entry.get_header().op > checkpoint.head.op);
    let entries = EntryRange::new(Vec::from_iter(entries)).unwrap();
    for operation in [
        WriteOperation::ResetLog(checkpoint),
        WriteOperation::SaveCheckpoint(checkpoint),
        WriteOperation::Append { entries, commit: checkpoint.head.op },
    ] {
        let mut queue = [WriteCommand { id: 1, operation }].into();
        while storage.writer.write_batch(&mut queue).unwrap().is_none() {}
    }
}

/// Extends the log in `target` with the later entries of `source`, and records none as committed.
fn append_unconfirmed_entries(source: &Path, target: &Path) {
    let identity = vsrlog::read_log(target).unwrap().get_identity().unwrap().clone();
    let open_disk = |path| Arc::new(FileDisk::open(path).unwrap());
    let mut storage = Storage::open(open_disk(target), &identity, &Default::default()).unwrap();
    let mut log = vsrlog_storage::LogIterator::open(open_disk(source)).unwrap();
    log.seek_to_op(storage.stored_state.head.op + 1);
    let entries = EntryRange::new(Vec::<Entry>::from_iter(log.map(Result::unwrap))).unwrap();
    let operation = WriteOperation::Append { entries, commit: storage.stored_state.commit };
    storage.writer.write_batch(&mut [WriteCommand { id: 1, operation }].into()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn consumed_record_from_before_a_rollback_of_all_disks_is_an_error() {
    let (mut cluster, snapshots) =
        (TestCluster::start(3, PlainLog::default).unwrap(), create_directory());
    let directories: Vec<_> = (cluster.get_config().iter_replica_ids())
        .map(|id| {
            (cluster.get_data_directory(id).to_owned(), snapshots.path().join(id.to_string()))
        })
        .collect();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    log.append_batch(["first", "second"]).await.unwrap();
    cluster.stop_all_replicas().unwrap();
    directories.iter().for_each(|(directory, snapshot)| copy_directory(directory, snapshot));
    cluster.start_stopped_replicas().unwrap();
    let follower = LogClient::new(cluster.connect_client().await.unwrap());
    let mut open_subscription = follower.subscribe(log.append("lost").await.unwrap());
    let lost = open_subscription.next_record().await.unwrap();
    let kept = log.subscribe(OpNumber(1)).next_record().await.unwrap();
    log.get_client().close().await;
    cluster.stop_all_replicas().unwrap();
    for (directory, snapshot) in &directories {
        std::fs::remove_dir_all(directory).unwrap();
        copy_directory(snapshot, directory);
    }
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_operator().await.unwrap());
    while log.append("new").await.unwrap() <= lost.position {}
    let resume = |record: &vsrlog::Record| log.subscribe(record.position.to_next());

    for mut subscription in [resume(&lost), open_subscription] {
        for _ in 0..2 {
            let result = subscription.next_record().await;
            assert!(matches!(result, Err(ClientError::RolledBack { .. })), "{result:?}");
        }
    }
    assert_eq!(resume(&kept).next_record().await.unwrap().body, "second");

    let trimmed = log.subscribe(log.append("trimmed").await.unwrap()).next_record().await.unwrap();
    log.trim(log.append("last").await.unwrap().op).await.unwrap();
    let primary = cluster.wait_until_ready().unwrap();
    assert_eq!(resume(&trimmed).with_replica(primary).next_record().await.unwrap().body, "last");
}
