//! Appends and subscriptions of the plain log.

use std::ffi::OsString;
use std::fs::DirEntry;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use vsrlog::testing::TestCluster;
use vsrlog::{
    CallError, ClientError, Execution, LogClient, OpNumber, PlainLog, Position, ReplicaId,
    Retention, Subscription, Wait,
};
use vsrlog_storage::format_history_file_name;

use crate::fixture::{RequestCounter, wait_until};

/// Starts a cluster that checkpoints and trims its write-ahead log every 256 KiB.
pub(crate) async fn start_log() -> (TestCluster<PlainLog>, LogClient) {
    let mut cluster = TestCluster::create(3, PlainLog::default).unwrap();
    let config = cluster.get_config_mut();
    config.protocol.checkpoint_interval_bytes = 256 << 10;
    (config.storage.log_retention_mib, config.storage.segment_size_mib) = (0, 1);
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    (cluster, log)
}

fn create_record(number: usize) -> Vec<u8> {
    number.to_string().repeat(number % 300).into_bytes()
}

async fn append_records(log: &LogClient, numbers: Range<usize>) -> Vec<Position> {
    let appends: Vec<_> = numbers.map(|number| log.append(create_record(number))).collect();
    let mut positions = Vec::new();
    for append in appends {
        positions.push(append.await.unwrap());
    }
    assert!(positions.is_sorted_by(|earlier, later| earlier < later));
    positions
}

async fn receive_records(subscription: &mut Subscription, numbers: Range<usize>) -> Vec<Position> {
    let mut positions = Vec::new();
    for number in numbers {
        let record = subscription.next_record().await.unwrap();
        assert_eq!(record.body, create_record(number), "record {number}");
        positions.push(record.position);
    }
    positions
}

async fn expect_trimmed(mut subscription: Subscription) -> OpNumber {
    match subscription.next_record().await {
        Err(ClientError::Call(CallError::Trimmed { first_op })) => first_op,
        result => panic!("expected Trimmed, got {result:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn subscription_has_no_gap_or_duplicate_while_every_disk_is_replaced() {
    let (mut cluster, log) = start_log().await;
    let mut subscription = log.subscribe(OpNumber(1));
    let consumer = tokio::spawn(async move { receive_records(&mut subscription, 0..12_000).await });
    let mut positions = append_records(&log, 0..3000).await;
    for id in 0..3 {
        cluster.wait_until_ready().unwrap();
        let (producer, first) = (log.clone(), positions.len());
        let appends =
            tokio::spawn(async move { append_records(&producer, first..first + 3000).await });
        cluster.erase_replica(ReplicaId(id)).unwrap();
        positions.extend(appends.await.unwrap());
        cluster.start_replica(ReplicaId(id)).unwrap();
    }
    assert_eq!(consumer.await.unwrap(), positions);

    for (id, replica) in cluster.iter_replicas() {
        wait_until("the write-ahead log lacks the first record", || {
            replica.get_status().trimmed_op >= positions[0].op
        })
        .await;
        let mut subscription = log.subscribe(OpNumber(0)).with_replica(id);
        assert_eq!(receive_records(&mut subscription, 0..12_000).await, positions);
    }
}

#[tokio::test]
async fn subscription_resumes_within_an_op_and_survives_cancellation() {
    let (_cluster, log) = start_log().await;
    let first = log.append_batch((1..6).map(create_record)).await.unwrap();
    let mut subscription = log.subscribe(first);
    let positions = receive_records(&mut subscription, 1..3).await;
    assert_eq!(positions, [first, first.to_next()]);
    assert_eq!(subscription.get_position(), positions[1].to_next());

    let mut subscription = log.subscribe(subscription.get_position());
    receive_records(&mut subscription, 3..6).await;
    for _ in 0..3 {
        let wait = tokio::time::timeout(Duration::from_millis(150), subscription.next_batch());
        assert!(wait.await.is_err(), "the log has no further record");
    }
    log.append_batch([""; 0]).await.unwrap();
    let position = log.append("").await.unwrap();
    let records = subscription.next_batch().await.unwrap();
    assert_eq!((records.len(), records[0].position, records[0].body.len()), (1, position, 0));
}

#[tokio::test]
async fn trimmed_position_reports_the_first_available_op() {
    let (mut cluster, _) = start_log().await;
    let log = LogClient::new(cluster.connect_operator().await.unwrap());
    let old = append_records(&log, 0..2000).await;
    let kept = append_records(&log, 2000..2010).await;
    log.trim(kept[0].op).await.unwrap();
    log.trim(OpNumber(1)).await.unwrap();
    append_records(&log, 2010..4000).await;
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();

    assert_eq!(expect_trimmed(log.subscribe(old[1999])).await, kept[0].op);
    assert_eq!(log.get_bounds().await.unwrap().first_op, kept[0].op);
    receive_records(&mut log.subscribe(kept[0].op), 2000..4000).await;

    // An op beyond the end removes no future record.
    log.trim(OpNumber(u64::MAX)).await.unwrap();
    let bounds = log.get_bounds().await.unwrap();
    assert_eq!((bounds.first_op, bounds.size_bytes), (bounds.last_op + 1, 0));
    append_records(&log, 1..2).await;
    receive_records(&mut log.subscribe(bounds.first_op), 1..2).await;
}

#[tokio::test]
async fn retention_keeps_at_least_its_limit() {
    let (cluster, _) = start_log().await;
    let log = LogClient::new(cluster.connect_operator().await.unwrap());
    let retention = Retention { max_bytes: Some(1 << 20), max_age: None };
    log.set_retention(retention).await.unwrap();
    let positions = append_records(&log, 0..6000).await;
    let bounds = log.get_bounds().await.unwrap();
    assert_eq!((bounds.retention, bounds.last_op), (retention, positions[5999].op));
    assert!((1 << 20..3 << 19).contains(&bounds.size_bytes), "{bounds:?}");

    let first_number = positions.partition_point(|position| position.op < bounds.first_op);
    receive_records(&mut log.subscribe(bounds.first_op), first_number..6000).await;
}

#[tokio::test]
async fn largest_record_is_stored_and_a_larger_one_affects_no_other() {
    let (cluster, log) = start_log().await;
    let record: Vec<u8> =
        (0..log.get_max_record_bytes()).map(|index| (index % 251) as u8).collect();
    let appends = [log.append("a"), log.append([&record[..], b"x"].concat()), log.append(&record)];
    let [first, refused, largest] = appends;
    let error = refused.await.unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::RequestTooLarge { .. })), "{error}");
    let (first, largest) = (first.await.unwrap(), largest.await.unwrap());

    let replica = cluster.get_replica(ReplicaId(1));
    wait_until("a checkpoint holds the record", || {
        replica.get_status().checkpoint.head.op > largest.op
    })
    .await;
    let mut subscription = log.subscribe(first).with_replica(ReplicaId(1));
    assert_eq!(subscription.next_record().await.unwrap().body, "a");
    assert_eq!(subscription.next_record().await.unwrap().body, record);
}

#[test]
fn another_state_machine_is_reported() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    let log = LogClient::connect(cluster.get_config()).wait().unwrap();
    let error = log.append("record").wait().unwrap_err();
    assert!(error.to_string().contains("runs the state machine \"test\""), "{error}");
    assert_eq!(error.get_execution(), Execution::NotExecuted);
}

#[tokio::test]
async fn appends_are_merged_within_a_limit_that_is_lower_than_the_configured_one() {
    let mut cluster = TestCluster::create(1, PlainLog::default).unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = 64 << 10;
    cluster.start_stopped_replicas().unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = 1 << 20;
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    log.append("first").await.unwrap();
    for append in Vec::from_iter((0..500).map(|_| log.append([0; 10_000]))) {
        append.await.unwrap();
    }
}

#[tokio::test]
async fn trim_and_retention_execute_in_call_order_without_being_polled() {
    let (cluster, _) = start_log().await;
    let log = LogClient::new(cluster.connect_operator().await.unwrap());
    log.append("old").await.unwrap();
    let trim = log.trim(OpNumber(u64::MAX));
    let position = log.append("new").await.unwrap();
    trim.await.unwrap();
    assert_eq!(log.subscribe(position).next_record().await.unwrap().body, "new");

    let (max_bytes, max_age) = (Some(1 << 20), Some(Duration::from_secs(3600)));
    let replacement = log.set_retention(Retention { max_bytes, max_age: None });
    let update = log.update_retention(Retention { max_bytes: None, max_age });
    log.append("last").await.unwrap();
    assert_eq!(log.get_bounds().await.unwrap().retention, Retention { max_bytes, max_age });
    update.await.and(replacement.await).unwrap();
}

/// The runtime has one thread, so the coalescer's task cannot run between the calls.
#[tokio::test]
async fn valid_appends_are_not_merged_above_the_limit_of_the_log() {
    let mut cluster = TestCluster::create(1, PlainLog::default).unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = 8 << 20;
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    let record = vec![0; log.get_max_record_bytes()];
    for append in [log.append("a"), log.append("b"), log.append(record)] {
        append.await.unwrap();
    }
}

#[tokio::test]
async fn empty_batch_does_not_return_the_position_of_another_call() {
    let (_cluster, log) = start_log().await;
    let mut positions = Vec::new();
    for append in [1, 0, 1, 0, 0, 1].map(|record_count| log.append_batch(vec!["a"; record_count])) {
        positions.push(append.await.unwrap());
    }
    assert!(positions.is_sorted_by(|earlier, later| earlier < later), "{positions:?}");
}

#[tokio::test]
async fn large_op_arrives_in_parts_and_only_a_partial_batch_ends_within_it() {
    const RECORD_COUNT: usize = 2_000;
    let (mut cluster, log) = start_log().await;
    let first = log.append_batch((0..RECORD_COUNT).map(create_record)).await.unwrap();

    assert_eq!(log.subscribe(first).next_batch().await.unwrap().len(), RECORD_COUNT);

    let mut subscription = log.subscribe(first);
    let records = subscription.next_partial_batch().await.unwrap();
    let last = records.last().unwrap();
    assert!(records.len() < RECORD_COUNT);
    assert_eq!(subscription.get_position(), last.position.to_next());
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    let resumed = log.subscribe(last.position.to_next());
    for mut subscription in [log.subscribe(subscription.get_position()), resumed, subscription] {
        let positions = receive_records(&mut subscription, records.len()..RECORD_COUNT).await;
        assert_eq!(positions.last(), Some(&Position { index: RECORD_COUNT as u32 - 1, ..first }));
        assert_eq!(subscription.get_position(), (first.op + 1).into());
    }
}

/// Each record has its number in each of its words.
fn create_large_record(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(128)
}

async fn append_large_records(log: &LogClient, numbers: Range<u64>) -> Position {
    let batches = numbers.step_by(200).map(|first| (first..first + 200).map(create_large_record));
    let mut position = Position::default();
    for batch in batches {
        position = log.append_batch(batch).await.unwrap();
    }
    position
}

async fn receive_large_records(subscription: &mut Subscription, numbers: Range<u64>) {
    for number in numbers {
        let record = subscription.next_record().await.unwrap();
        assert!(record.body == create_large_record(number), "record {number} is wrong");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_appends_share_the_files_of_the_log_and_survive_its_trimming() {
    let mut cluster = TestCluster::create(3, PlainLog::default).unwrap();
    let storage = &mut cluster.get_config_mut().storage;
    (storage.log_retention_mib, storage.segment_size_mib) = (0, 4);
    (storage.checkpoint_interval_mib, storage.checkpoint_rate_mib_s) = (Some(8), 1_024);
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    let position = append_large_records(&log, 0..12_000).await;
    append_large_records(&log, 12_000..32_000).await;
    for (id, replica) in cluster.iter_replicas() {
        wait_until("the log is trimmed", || replica.get_status().trimmed_op >= position.op).await;
        let path = cluster.get_data_directory(id).join(format_history_file_name(0));
        assert!(path.with_extension("log-0").exists() && !path.exists(), "replica {id} has a copy");
    }

    // A new replica copies the segments from linked ones.
    cluster.stop_all_replicas().unwrap();
    let reader = vsrlog::read_log(cluster.get_data_directory(ReplicaId(0)));
    assert_eq!(reader.unwrap().verify_data().unwrap().history.damaged_segments, []);
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.erase_replica(ReplicaId(2)).unwrap();
    cluster.start_replica(ReplicaId(2)).unwrap();
    cluster.wait_until_ready().unwrap();
    for (id, _) in cluster.iter_replicas() {
        receive_large_records(&mut log.subscribe(OpNumber(1)).with_replica(id), 0..32_000).await;
    }

    // Each stop interrupts the fetches that are ahead of the consumer, if that replica has them.
    let mut subscription = log.subscribe(OpNumber(1));
    receive_large_records(&mut subscription, 0..8_000).await;
    for (id, first) in [(0, 8_000), (1, 16_000), (2, 24_000)] {
        cluster.stop_replica(ReplicaId(id)).unwrap();
        receive_large_records(&mut subscription, first..first + 8_000).await;
        cluster.start_replica(ReplicaId(id)).unwrap();
        cluster.wait_until_ready().unwrap();
    }
}

/// Returns the names of the history's files in `directory` that have the large record `number`.
fn find_record_files(directory: &Path, number: u64) -> Vec<OsString> {
    let pattern = &create_large_record(number)[..64];
    // A concurrent deletion can remove a listed file.
    let has_record = |entry: &DirEntry| {
        let bytes = std::fs::read(entry.path()).unwrap_or_default();
        bytes.chunks(256).any(|chunk| chunk.windows(64).take(8).any(|window| window == pattern))
    };
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.filter(has_record).map(|entry| entry.file_name()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn trim_removes_records_from_the_log_files_that_later_segments_link() {
    let mut cluster = TestCluster::create(1, PlainLog::default).unwrap();
    let storage = &mut cluster.get_config_mut().storage;
    (storage.log_retention_mib, storage.segment_size_mib) = (0, 24);
    (storage.checkpoint_interval_mib, storage.checkpoint_rate_mib_s) = (Some(1_024), 1_024);
    cluster.start_stopped_replicas().unwrap();
    let operator = cluster.connect_operator().await.unwrap();
    let (log, replica) = (LogClient::new(operator.clone()), cluster.get_replica(ReplicaId(0)));
    let first_op = append_large_records(&log, 0..20_000).await.op + 1;
    let op = append_large_records(&log, 20_000..48_000).await.op;
    operator.request_checkpoint().await.unwrap();
    wait_until("a checkpoint is saved", || replica.get_status().checkpoint.head.op >= op).await;
    let path = cluster.get_data_directory(ReplicaId(0)).join(format_history_file_name(0));
    let directory = path.parent().unwrap();
    // A segment has about 15,600 records, and a file of the log 23,000.
    let names = find_record_files(directory, 14_000);
    assert_eq!(names.len(), 2, "segments 0 and 1 must link the record's file: {names:?}");

    log.trim(first_op).await.unwrap();
    operator.request_checkpoint().await.unwrap();

    receive_large_records(&mut log.subscribe(first_op), 20_000..48_000).await;
    wait_until("no file has the record", || find_record_files(directory, 14_000).is_empty()).await;
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    receive_large_records(&mut log.subscribe(first_op), 20_000..48_000).await;
    let path = path.with_file_name("000000000002");
    assert!(path.with_extension("map").exists(), "segment 2 has no trimmed record, and is copied");
}
