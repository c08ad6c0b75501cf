//! The plain log as a write-ahead log or an event store.

use std::time::Duration;

use vsrlog::testing::Rng;
use vsrlog::{CallError, ClientError, LogClient, OffsetError, OpNumber, Position};

use crate::plain_log::start_log;

async fn read_bodies(log: &LogClient) -> Vec<vsrlog::Bytes> {
    let records = log.read_records(OpNumber(0), usize::MAX).await.unwrap();
    records.into_iter().map(|record| record.body).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_fences_earlier_ones_across_a_restart() {
    let (mut cluster, log) = start_log().await;
    let first = log.acquire_writer().await.unwrap();
    let position = first.append(vec![1; first.get_max_record_bytes()]).await.unwrap();
    let second = log.acquire_writer().await.unwrap();
    assert_eq!(
        [&first, &second].map(|writer| writer.get_previous_position()),
        [None, Some(position)]
    );
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    first.release_log().await.unwrap();
    assert!(matches!(log.append("plain").await, Err(ClientError::Fenced)));
    assert!(matches!(log.append_after(Some(position), ["late"]).await, Err(ClientError::Fenced)));
    second.append_batch([""; 0]).await.unwrap();
    second.append("second").await.unwrap();
    second.release_log().await.unwrap();
    assert!(matches!(first.append("late").await, Err(ClientError::Fenced)));
    log.append("released").await.unwrap();
    assert_eq!(read_bodies(&log).await[1..], ["second", "released"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_has_no_capacity_while_its_first_conditional_append_waits_for_a_read() {
    let (mut cluster, log) = start_log().await;
    cluster.stop_all_replicas().unwrap();
    let append = log.append_after(None, ["first"]);
    assert!(futures_util::FutureExt::now_or_never(log.wait_for_capacity()).is_none());
    cluster.start_stopped_replicas().unwrap();
    log.wait_for_capacity().await;
    append.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writer_stops_at_a_failure_that_nobody_awaits() {
    let (_cluster, log) = start_log().await;
    let writer = log.acquire_writer().await.unwrap();
    drop(writer.append("first"));
    drop(writer.append(vec![0; writer.get_max_record_bytes() + 1]));
    assert!(matches!(writer.append("third").await, Err(ClientError::WriterStopped)));
    assert_eq!(read_bodies(&log).await, ["first"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outage_longer_than_the_timeout_leaves_a_prefix() {
    let (mut cluster, log) = start_log().await;
    let short_timeout_log = log.with_timeout(Duration::from_secs(2));
    log.get_bounds().await.unwrap();
    let writer = short_timeout_log.acquire_writer().await.unwrap();
    let create_record = |number: u32| number.to_le_bytes().repeat(1000);
    (0..1000).for_each(|number| drop(writer.append(create_record(number))));
    cluster.stop_all_replicas().unwrap();
    (1000..4000).for_each(|number| drop(writer.append(create_record(number))));
    short_timeout_log.delete_offset("times out after the appends").await.unwrap_err();
    cluster.start_stopped_replicas().unwrap();
    cluster.wait_until_ready().unwrap();
    writer.append(create_record(4000)).await.unwrap_err();
    log.acquire_writer().await.unwrap();
    assert!(
        read_bodies(&log)
            .await
            .iter()
            .zip(0..)
            .all(|(bytes, number)| *bytes == create_record(number))
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_of_several_appends_after_a_position_succeeds() {
    let (_cluster, log) = start_log().await;
    for _ in 0..20 {
        let expected_last = log.find_last_position().await.unwrap();
        // With a request in flight, the coalescer merges equal calls.
        drop(log.delete_offset("absent"));
        let mut appends =
            Vec::from_iter((0..5).map(|_| log.append_after(expected_last, ["a", "b"])));
        let new_last = Some(appends.remove(0).await.unwrap().to_next());
        for append in appends {
            let result = append.await;
            assert!(
                matches!(result, Err(ClientError::PositionMismatch { last }) if last == new_last)
            );
        }
    }
    assert_eq!(read_bodies(&log).await.len(), 40);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounded_reads_match_a_model_in_memory_on_disk_and_after_a_trim() {
    let (cluster, log) = start_log().await;
    let operator = LogClient::new(cluster.connect_operator().await.unwrap());
    let (mut rng, mut model, mut trimmed_count) = (Rng::with_seed(1), Vec::new(), 0);
    for round in 0..150 {
        let shapes = [(1, 100), (300, 0), (2000, 64), (20, 9000), (1, 900_000)];
        let (max_count, max_size) = rng.choice(shapes).unwrap();
        let indexes = 0..rng.u32(1..=max_count);
        let batch =
            Vec::from_iter(indexes.clone().map(|index| vec![index as u8; rng.usize(..=max_size)]));
        let op = log.append_batch(&batch).await.unwrap().op;
        model.extend(indexes.map(|index| Position::new(op, index)).zip(batch));
        if round % 50 == 49 {
            let first_op = model[model.len() / 2].0.op;
            operator.trim(first_op).await.unwrap();
            trimmed_count = model.partition_point(|(position, _)| position.op < first_op);
        }
        for _ in 0..20 {
            let position = model[rng.usize(..model.len())].0;
            let (other_op, index) = (OpNumber(rng.u64(..op.0 + 3)), u32::MAX);
            let starts =
                [position, position.to_next(), other_op.into(), Position { index, ..position }];
            let (from, count) =
                (rng.choice(starts).unwrap(), rng.choice([1, 1, 2, 70, 900]).unwrap());
            let first_index = model.partition_point(|(position, _)| *position < from);
            match log.read_records(from, count).await {
                Err(ClientError::Call(CallError::Trimmed { .. }))
                    if first_index < trimmed_count => {}
                result => {
                    let actual = result
                        .unwrap()
                        .into_iter()
                        .map(|record| (record.position, record.body.to_vec()));
                    let expected = model[first_index..].iter().take(count).cloned();
                    assert!(
                        first_index >= trimmed_count && actual.eq(expected),
                        "{count} from {from}"
                    );
                }
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn offsets_have_limits_and_survive_a_restart() {
    let (mut cluster, log) = start_log().await;
    let position = log.append("record").await.unwrap();
    let expect_refusal = async |consumer: &str, position, expected| {
        let result = log.store_offset(consumer, position).await;
        assert!(
            matches!(result, Err(ClientError::Offset(error)) if error == expected),
            "{result:?}"
        );
    };
    for size in [0, 256] {
        expect_refusal(&"x".repeat(size), position, OffsetError::NameSize { size }).await;
    }
    let future = Position::from(position.op + 1000);
    expect_refusal("early", future, OffsetError::AfterLog { position: future }).await;
    let create_name = |number: usize| format!("{number:0255}");
    for call in
        Vec::from_iter((0..10_000).map(|index| log.store_offset(&create_name(index), position)))
    {
        call.await.unwrap();
    }
    expect_refusal("extra", position, OffsetError::TooManyConsumers).await;
    log.store_offset(&create_name(1), position.to_next()).await.unwrap();
    log.delete_offset(&create_name(0)).await.unwrap();
    log.store_offset("extra", position).await.unwrap();
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_eq!(log.find_offset(&create_name(0)).await.unwrap(), None);
    assert_eq!(log.find_offset(&create_name(1)).await.unwrap(), Some(position.to_next()));
    assert_eq!(log.list_offsets().await.unwrap().len(), 10_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn call_after_the_first_conditional_append_has_its_own_timeout() {
    let (mut cluster, log) = start_log().await;
    cluster.stop_all_replicas().unwrap();
    let first = log.with_timeout(Duration::from_secs(600)).append_after(None, ["first"]);
    let error = log.with_timeout(Duration::from_millis(50)).append("late").await.unwrap_err();
    assert_eq!(error.get_execution(), vsrlog::Execution::NotExecuted);
    cluster.start_stopped_replicas().unwrap();
    first.await.unwrap();
    assert_eq!(read_bodies(&log).await, ["first"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn read_returns_a_batch_whose_reply_exceeds_the_size_limit() {
    let mut cluster = vsrlog::testing::TestCluster::create(1, vsrlog::PlainLog::default).unwrap();
    cluster.get_config_mut().protocol.max_request_bytes = vsrlog_format::entry::MAX_PAYLOAD_SIZE;
    cluster.start_stopped_replicas().unwrap();
    let log = LogClient::new(cluster.connect_client().await.unwrap());
    // A reply adds 16 bytes to each record, and the largest request may have none to spare.
    let max_bytes = log.get_max_record_bytes();
    let mut expected = vec![vec![1; 96]; max_bytes / 100];
    log.append_batch(&expected).await.unwrap();
    for record in [vec![2; max_bytes], vec![3]] {
        log.append(&record).await.unwrap();
        expected.push(record);
    }
    assert!(read_bodies(&log).await == expected);
}
