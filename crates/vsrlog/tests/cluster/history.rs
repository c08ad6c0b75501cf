//! The history on real disks: restarts, replaced replicas, damage and deletion.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Instant;

use vsrlog::status::HistoryStatus;
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, Client, History};
use vsrlog::{CallError, ClientError, ReadJob, ReplicaId, Snapshot, StateMachine};
use vsrlog_storage::format_history_file_name;

use crate::fixture::wait_until;

const RECORD_SIZE: usize = 300_000;
/// A request of this size is the index before which the records are deleted.
const DELETION_SIZE: usize = 8;

fn create_record(index: u64) -> Vec<u8> {
    let words = (0..RECORD_SIZE as u64 / 8).map(|word| index << 32 | word);
    words.flat_map(u64::to_le_bytes).collect()
}

/// Appends each request to the history. A reply is the end of the record at half the index, which makes
/// `apply` depend on old segments. A query is an index.
#[derive(Default)]
struct Journal {
    record_count: u64,
    deleted_count: u64,
    /// The records that the checkpoint does not have yet, and how many of them are captured.
    tail: Vec<Arc<[u8]>>,
    captured_count: usize,
    prefetched: Vec<u8>,
}

fn read_record(history: &History, index: u64) -> Result<Vec<u8>, CheckpointError> {
    let chunk = history.find_chunk(index.into())?;
    chunk.map_or(Ok(Vec::new()), |chunk| Ok(history.read_chunk(&chunk)?.to_vec()))
}

impl Journal {
    fn find_in_tail(&self, index: u64) -> Option<Vec<u8>> {
        let tail_index = index.checked_sub(self.record_count - self.tail.len() as u64)?;
        self.tail.get(tail_index as usize).map(|record| record.to_vec())
    }
}

impl StateMachine for Journal {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
        if let Ok(index) = <[u8; DELETION_SIZE]>::try_from(request) {
            self.deleted_count = u64::from_le_bytes(index);
        } else {
            self.tail.push(request.into());
            self.record_count += 1;
        }
        self.prefetched.last_chunk::<8>().map_or(Vec::new(), |end| end.to_vec())
    }

    fn read(&self, _: &[u8]) -> Vec<u8> {
        unreachable!("every read is deferred")
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.captured_count = self.tail.len();
        let (tail, counts) = (self.tail.clone(), (self.record_count, self.deleted_count));
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            for (index, record) in (counts.0 - tail.len() as u64..).zip(&tail) {
                writer.write_history_chunk(index.into(), index, record)?;
            }
            writer.delete_history_before(counts.1);
            writer.write_value_with_comparison(&counts, vsrlog::StateComparison::Exact)
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let (record_count, deleted_count) = checkpoint.read_value()?;
        *self = Self { record_count, deleted_count, ..Self::default() };
        Ok(())
    }

    fn finish_checkpoint(&mut self) {
        self.tail.drain(..std::mem::take(&mut self.captured_count));
    }

    fn prefetch_request(
        &mut self,
        _: &ApplyContext,
        _: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let index = (self.record_count / 2).max(self.deleted_count);
        let read_stored = || read_record(&checkpoint.get_resident_history(), index);
        self.prefetched = self.find_in_tail(index).map_or_else(read_stored, Ok)?;
        Ok(())
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let index = u64::from_le_bytes(query.try_into().unwrap());
        let (record, history) = (self.find_in_tail(index), checkpoint.get_history());
        Ok(Some(Box::new(move || record.map_or_else(|| read_record(&history, index), Ok))))
    }
}

struct JournalCluster {
    cluster: TestCluster<Journal>,
    client: Client,
    record_count: u64,
    deleted_count: u64,
}

impl JournalCluster {
    /// Returns a cluster whose logs no longer have the first 10 records.
    async fn start(replica_count: u8) -> Self {
        let mut cluster = TestCluster::create(replica_count, Journal::default).unwrap();
        cluster.get_config_mut().storage.checkpoint_interval_mib = Some(1);
        cluster.get_config_mut().storage.log_retention_mib = 1;
        cluster.start_stopped_replicas().unwrap();
        let client = cluster.connect_client().await.unwrap();
        let mut journal = Self { cluster, client, record_count: 0, deleted_count: 0 };
        for _ in 0..10 {
            journal.append_record().await;
        }
        journal.trim_logs().await;
        journal
    }

    async fn append_record(&mut self) -> vsrlog::OpNumber {
        let reply = self.client.submit(create_record(self.record_count)).await.unwrap();
        let expected = create_record((self.record_count / 2).max(self.deleted_count));
        assert!(self.record_count == 0 || expected.ends_with(&reply.body) && reply.body.len() == 8);
        self.record_count += 1;
        reply.op
    }

    async fn trim_logs(&mut self) {
        let (op, deadline) = (self.append_record().await, Instant::now() + TEST_TIMEOUT);
        while self.cluster.iter_replicas().any(|(_, replica)| replica.get_status().trimmed_op < op)
        {
            assert!(Instant::now() < deadline, "op {op} is not trimmed: {:?}", self.cluster);
            self.append_record().await;
        }
    }

    async fn assert_records(&self, id: ReplicaId) {
        for index in 0..self.record_count {
            let reply = self.client.read_from(id, index.to_le_bytes().to_vec()).await.unwrap();
            let expected =
                if index < self.deleted_count { Vec::new() } else { create_record(index) };
            assert!(reply.body == expected, "replica {id} has a wrong record {index}");
        }
    }

    fn get_history(&self, id: ReplicaId) -> HistoryStatus {
        self.cluster.get_replica(id).get_status().history.unwrap_or_default()
    }

    async fn wait_for_copies(&self, id: ReplicaId, copy_count: usize) {
        let has_copies = || self.get_history(id).copy_count == copy_count;
        wait_until(&format!("replica {id} sees {copy_count} copies"), has_copies).await;
    }

    fn get_segment_path(&self, id: ReplicaId, number: u64) -> std::path::PathBuf {
        self.cluster.get_data_directory(id).join(format_history_file_name(number))
    }
}

#[tokio::test]
async fn history_survives_the_replacement_of_every_replica_and_a_restart() {
    let mut journal = JournalCluster::start(3).await;
    for id in (0..3).map(ReplicaId) {
        journal.cluster.erase_replica(id).unwrap();
        journal.cluster.start_replica(id).unwrap();
        journal.cluster.wait_until_ready().unwrap();
        journal.append_record().await;
        journal.assert_records(id).await;
        journal.wait_for_copies(id, 3).await;
    }
    journal.cluster.stop_all_replicas().unwrap();
    let directory = journal.cluster.get_data_directory(ReplicaId(0));
    let verification = vsrlog::read_log(directory).unwrap().verify_data().unwrap().history;
    assert!(verification.segment_count > 2, "{verification:?}");
    assert_eq!((verification.damaged_segments, verification.uncopied_segment_count), (vec![], 0));

    journal.cluster.start_stopped_replicas().unwrap();
    journal.append_record().await;
    journal.assert_records(ReplicaId(0)).await;
}

#[tokio::test]
async fn damaged_and_missing_segments_are_reported_and_repaired() {
    let (mut journal, id) = (JournalCluster::start(3).await, ReplicaId(1));
    journal.wait_for_copies(id, 3).await;
    journal.cluster.stop_replica(id).unwrap();
    let paths = [0, 1].map(|number| journal.get_segment_path(id, number));
    let contents = paths.each_ref().map(|path| fs::read(path).unwrap());
    fs::File::options().write(true).open(&paths[0]).unwrap().write_all_at(b"xy", 9_000).unwrap();
    fs::remove_file(&paths[1]).unwrap();

    let directory = journal.cluster.get_data_directory(id);
    let verification = vsrlog::read_log(directory).unwrap().verify_data().unwrap();
    assert_eq!(verification.history.damaged_segments, [0..=1]);
    journal.cluster.start_replica(id).unwrap();
    journal.assert_records(id).await;

    for (path, content) in paths.iter().zip(&contents) {
        let is_repaired = || fs::read(path).is_ok_and(|actual| actual == *content);
        wait_until("the file is repaired", is_repaired).await;
    }
    journal.wait_for_copies(id, 3).await;
}

#[tokio::test]
async fn lost_segment_fails_only_its_own_reads() {
    let mut journal = JournalCluster::start(3).await;
    let ids = [0, 1, 2].map(ReplicaId);
    journal.wait_for_copies(ids[0], 3).await;
    for id in ids {
        let file = fs::File::options().write(true).open(journal.get_segment_path(id, 0)).unwrap();
        file.write_all_at(b"xy", 99).unwrap();
    }
    for id in ids {
        journal.cluster.erase_replica(id).unwrap();
        journal.cluster.start_replica(id).unwrap();
        journal.cluster.wait_until_ready().unwrap();
        journal.append_record().await;

        let result = journal.client.read_from(id, 0u64.to_le_bytes().to_vec()).await;
        assert!(matches!(result, Err(ClientError::Call(CallError::DataDamaged))), "{result:?}");
        let reply = journal.client.read_from(id, 1u64.to_le_bytes().to_vec()).await.unwrap();
        assert!(reply.body == create_record(1));
        wait_until("the loss is reported", || journal.get_history(id).lost_segment_count == 1)
            .await;
    }
}

#[tokio::test]
async fn deletion_frees_the_files_of_old_segments() {
    let (mut journal, id) = (JournalCluster::start(1).await, ReplicaId(0));
    assert!(journal.get_segment_path(id, 0).exists());
    journal.deleted_count = 9;
    journal.client.submit(journal.deleted_count.to_le_bytes().to_vec()).await.unwrap();
    journal.trim_logs().await;

    wait_until("segment 0 is freed", || !journal.get_segment_path(id, 0).exists()).await;
    journal.assert_records(id).await;
    let history = journal.get_history(id);
    assert_eq!(history.local_bytes, history.total_bytes);
}
