//! Restarts from checkpoints, state transfer, repair of chunks, and bounded disk use.

use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use vsrlog::storage::{BLOCK_SIZE, CHUNK_FILE_NAME};
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{OpNumber, ReplicaId, ReplicaStatus, Standing};

use crate::blob_store::{BLOB_SIZE, BlobClient, BlobStore, CallCounts};
use crate::fatal_errors::{Fault, FaultSwitch, create_faulty_options};
use crate::fixture::wait_until;

/// Tests rewrite this key to advance the log without changing the other blobs.
const FILLER_KEY: u8 = 255;

struct BlobCluster {
    cluster: TestCluster<BlobStore>,
    client: BlobClient,
}

impl BlobCluster {
    async fn start(replica_count: u8) -> Self {
        Self::start_from(Self::create_cluster(replica_count)).await
    }

    fn create_cluster(replica_count: u8) -> TestCluster<BlobStore> {
        let mut cluster = TestCluster::create(replica_count, BlobStore::default).unwrap();
        cluster.get_config_mut().storage.checkpoint_interval_mib = Some(1);
        cluster.get_config_mut().storage.log_retention_mib = 1;
        cluster
    }

    async fn start_from(mut cluster: TestCluster<BlobStore>) -> Self {
        cluster.start_stopped_replicas().unwrap();
        Self { client: BlobClient::new(cluster.connect_client().await.unwrap()), cluster }
    }

    /// Returns the calls to the new state machines.
    fn start_stopped_replicas(&mut self) -> Arc<CallCounts> {
        let call_counts = Arc::default();
        self.cluster.start_stopped_replicas_with(|_| BlobStore::new(&call_counts)).unwrap();
        call_counts
    }

    fn get_status(&self, id: ReplicaId) -> ReplicaStatus {
        self.cluster.get_replica(id).get_status()
    }

    fn iter_statuses(&self) -> impl Iterator<Item = ReplicaStatus> {
        self.cluster.iter_replicas().map(|(_, replica)| replica.get_status())
    }

    /// Submits requests until no running replica has any earlier request in its log.
    async fn trim_logs(&mut self) {
        self.client.put_blobs([FILLER_KEY]).await;
        let op = self.client.last_op;
        let deadline = Instant::now() + TEST_TIMEOUT;
        while self.iter_statuses().any(|status| status.trimmed_op < op) {
            assert!(Instant::now() < deadline, "op {op} is not trimmed: {:?}", self.cluster);
            self.client.put_blobs([FILLER_KEY]).await;
        }
    }

    async fn put_blob_on_all_replicas(&mut self, key: u8) {
        self.client.put_blobs([key]).await;
        wait_until("every replica has synced the request", || {
            self.iter_statuses().all(|status| status.synced_op >= self.client.last_op)
        })
        .await;
    }

    /// Submits requests, which every running replica must sync, until `is_done`.
    async fn put_blobs_until(&mut self, description: &str, is_done: impl Fn(&Self) -> bool) {
        let deadline = Instant::now() + TEST_TIMEOUT;
        while !is_done(self) {
            assert!(Instant::now() < deadline, "timeout until {description}: {:?}", self.cluster);
            self.put_blob_on_all_replicas(FILLER_KEY).await;
        }
    }

    /// Returns once every running replica has a checkpoint, the rest of the log, and at least one entry.
    /// A replica that lagged may have fewer: a state transfer empties its log before the checkpoint is saved.
    async fn finish_transfers(&mut self) {
        loop {
            let op = self.client.last_op;
            let is_complete = |status: ReplicaStatus| {
                status.synced_op >= op && status.trimmed_op <= status.checkpoint.head.op
            };
            wait_until("no state transfer is pending", || self.iter_statuses().all(is_complete))
                .await;
            if self.iter_statuses().all(|status| status.trimmed_op < op) {
                return;
            }
            self.client.put_blobs([FILLER_KEY]).await;
        }
    }

    async fn assert_blobs(&self) {
        for (id, _) in self.cluster.iter_replicas() {
            self.client.assert_blobs(id).await;
        }
        assert!(self.iter_statuses().all(|status| status.divergence.is_none()));
    }

    /// Returns the offsets in the chunk file of replica `id` of the blocks of the blob of `key`.
    fn find_blob_blocks(&self, id: ReplicaId, key: u8) -> Vec<u64> {
        let file = fs::read(self.cluster.get_data_directory(id).join(CHUNK_FILE_NAME)).unwrap();
        let pattern = &self.client.blobs[&key][..32];
        let blocks = (0..).step_by(BLOCK_SIZE).zip(file.chunks(BLOCK_SIZE));
        let contains_pattern =
            |block: &[u8]| block[..256].windows(32).any(|bytes| bytes == pattern);
        blocks.filter(|(_, block)| contains_pattern(block)).map(|(offset, _)| offset).collect()
    }

    fn damage_blob(&self, id: ReplicaId, key: u8) {
        let path = self.cluster.get_data_directory(id).join(CHUNK_FILE_NAME);
        let file = fs::OpenOptions::new().write(true).open(path).unwrap();
        let offsets = self.find_blob_blocks(id, key);
        assert!(!offsets.is_empty(), "replica {id} has no chunk for key {key}");
        for offset in offsets {
            file.write_all_at(&[0xff; BLOCK_SIZE], offset).unwrap();
        }
        file.sync_all().unwrap();
    }

    fn find_backup(&self) -> ReplicaId {
        let primary = self.cluster.wait_until_ready().unwrap();
        self.cluster.iter_replicas().map(|(id, _)| id).find(|&id| id != primary).unwrap()
    }
}

#[tokio::test]
async fn cluster_restarts_from_checkpoints_and_applies_only_the_log_after_them() {
    for replica_count in [1, 3] {
        let mut test = BlobCluster::start(replica_count).await;
        test.client.put_blobs(0..50).await;
        test.trim_logs().await;
        test.finish_transfers().await;
        let trimmed_request_count = 50;
        test.cluster.stop_all_replicas().unwrap();

        let mut log = vsrlog::read_log(test.cluster.get_data_directory(ReplicaId(0))).unwrap();
        assert!((OpNumber(50)..=log.get_checkpoint().head.op).contains(&log.get_trimmed_op()));
        assert_eq!(log.next().unwrap().unwrap().get_header().op, log.get_trimmed_op() + 1);
        drop(log);

        let calls = test.start_stopped_replicas();
        test.assert_blobs().await;
        let max_apply_count = test.client.request_count - trimmed_request_count;
        assert!(
            calls.apply_count.load(Ordering::Relaxed) <= max_apply_count * u64::from(replica_count)
        );
        assert!(calls.restore_count.load(Ordering::Relaxed) >= replica_count.into());
        test.client.put_blobs(25..75).await;
        test.assert_blobs().await;
    }
}

#[tokio::test]
async fn lagging_and_erased_replicas_fetch_a_checkpoint_under_load() {
    let mut test = BlobCluster::start(3).await;
    test.client.put_blobs(0..100).await;
    for (id, is_erased) in [(0, false), (1, true), (2, false), (0, true)] {
        let id = ReplicaId(id);
        test.cluster.stop_replica(id).unwrap();
        if is_erased {
            test.cluster.erase_replica(id).unwrap();
        }
        test.client.put_blobs(50..100).await;
        test.trim_logs().await;
        test.start_stopped_replicas();
        test.client.put_blobs(75..125).await;
        test.assert_blobs().await;
        wait_until("the replica is verified after a transfer", || {
            let status = test.get_status(id);
            status.transfer_count > 0 && status.standing == Standing::Verified
        })
        .await;
    }
}

/// The test paces the transfer by the peers' checkpoints, so those fall into it on a machine of any speed.
#[tokio::test]
async fn one_transfer_suffices_while_checkpoints_replace_every_chunk() {
    const KEY_COUNT: u8 = 32;
    const ROUND_COUNT: u64 = 4;
    let mut cluster = BlobCluster::create_cluster(3);
    let protocol = &mut cluster.get_config_mut().protocol;
    // Most chunks are then requested after the peers' latest checkpoints have stopped using them.
    protocol.transfer_window_bytes = BLOB_SIZE;
    // A transfer selects another checkpoint after 128 of these timeouts without a stored chunk.
    protocol.suspicion_timeout_ms = 1_000;
    let mut test = BlobCluster::start_from(cluster).await;
    let id = test.find_backup();
    let peers = [1, 2].map(|offset| ReplicaId((id.0 + offset) % 3));
    test.cluster.stop_replica(id).unwrap();
    test.client.put_blobs(0..KEY_COUNT).await;
    test.trim_logs().await;
    let operator = test.cluster.connect_operator().await.unwrap();
    operator.request_checkpoint().await.unwrap();
    wait_until("the peers have saved the last checkpoint", || {
        test.iter_statuses().all(|status| status.checkpoint.head.op >= test.client.last_op)
    })
    .await;

    let fault = FaultSwitch::new(Some(Fault::ChunkBlockLimit(0)).into());
    let options = create_faulty_options(test.cluster.get_data_directory(id), &fault);
    test.cluster.start_replica_with(id, options, BlobStore::default()).unwrap();
    wait_until("the transfer has begun", || test.get_status(id).transfer.is_some()).await;
    let pinned_op = test.get_status(id).transfer.unwrap().op;
    let initial_counts = peers.map(|peer| test.get_status(peer).checkpoint_count);
    // The replica stores the live log once an entry has committed after the pin. No blob has this key.
    let deadline = Instant::now() + TEST_TIMEOUT;
    while test.get_status(id).synced_op <= pinned_op {
        assert!(Instant::now() < deadline, "replica {id} stores no live log: {:?}", test.cluster);
        operator.submit(vec![KEY_COUNT, 0]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    for _ in 0..ROUND_COUNT {
        *fault.lock().unwrap() = Some(Fault::ChunkBlockLimit(2 * BLOB_SIZE / BLOCK_SIZE));
        wait_until("the replica has stored further chunks", || {
            matches!(*fault.lock().unwrap(), Some(Fault::ChunkBlockLimit(0)))
        })
        .await;
        for key in 0..KEY_COUNT {
            test.put_blob_on_all_replicas(key).await;
        }
        let op = test.client.last_op;
        test.put_blobs_until("the peers have trimmed the log of this round", |test| {
            peers.iter().all(|&peer| test.get_status(peer).trimmed_op >= op)
        })
        .await;
    }
    for (peer, initial_count) in peers.into_iter().zip(initial_counts) {
        let count = test.get_status(peer).checkpoint_count - initial_count;
        assert!(count >= ROUND_COUNT, "replica {peer} saved {count} checkpoints in the transfer");
    }
    assert_eq!(test.get_status(id).transfer.map(|progress| progress.op), Some(pinned_op));

    *fault.lock().unwrap() = None;
    let op = test.client.last_op;
    test.put_blobs_until("the replica has caught up", |test| {
        let status = test.get_status(id);
        status.standing == Standing::Verified && status.applied_op >= op
    })
    .await;
    test.assert_blobs().await;
    assert_eq!(test.get_status(id).transfer_count, 1);
}

#[tokio::test]
async fn three_of_six_replicas_fetch_a_checkpoint_at_once() {
    let mut test = BlobCluster::start(6).await;
    test.client.put_blobs(0..10).await;
    test.assert_blobs().await;
    // Three of six replicas commit, but cannot change the view. So the setup is repeated if a view
    // change began while the others stopped.
    let mut attempt_count = 0;
    let stopped_ids = loop {
        attempt_count += 1;
        assert!(attempt_count <= 10, "three of six replicas answered no read in 10 attempts");
        let primary = test.cluster.wait_until_ready().unwrap();
        let ids = [1, 2, 3].map(|offset| ReplicaId((primary.0 + offset) % 6));
        ids.into_iter().for_each(|id| test.cluster.stop_replica(id).unwrap());
        let client = test.cluster.connect_client().await.unwrap();
        if client.with_timeout(Duration::from_secs(5)).read(vec![0]).await.is_ok() {
            break ids;
        }
        test.start_stopped_replicas();
    };
    test.client.put_blobs(0..100).await;
    test.trim_logs().await;
    test.start_stopped_replicas();
    test.assert_blobs().await;
    let has_transferred = |&id: &ReplicaId| test.get_status(id).transfer_count > 0;
    wait_until("the transfers are reported", || stopped_ids.iter().all(has_transferred)).await;
}

#[tokio::test]
async fn interrupted_transfer_resumes_after_a_restart() {
    let mut cluster = BlobCluster::create_cluster(3);
    cluster.get_config_mut().storage.transfer_rate_mib_s = 16;
    let mut test = BlobCluster::start_from(cluster).await;
    test.client.put_blobs(0..10).await;
    test.assert_blobs().await;
    let id = test.find_backup();
    test.cluster.stop_replica(id).unwrap();
    test.client.put_blobs(0..250).await;
    test.trim_logs().await;
    test.start_stopped_replicas();
    wait_until("the transfer reports progress or has ended", || {
        let status = test.get_status(id);
        let Some(progress) = status.transfer else {
            return status.applied_op >= test.client.last_op;
        };
        assert!(progress.total_bytes == 0 || progress.total_bytes > 250 * BLOB_SIZE as u64);
        progress.total_bytes > 0 && progress.remaining_ms.is_some()
    })
    .await;
    test.cluster.stop_replica(id).unwrap();
    test.start_stopped_replicas();
    test.assert_blobs().await;
}

#[tokio::test]
async fn different_damaged_chunks_on_every_replica_are_repaired_on_demand() {
    let mut cluster = BlobCluster::create_cluster(3);
    cluster.get_config_mut().protocol.scrub_bytes_per_s = 1;
    let mut test = BlobCluster::start_from(cluster).await;
    test.client.put_blobs(0..30).await;
    test.trim_logs().await;
    for key in 0..30 {
        test.damage_blob(ReplicaId(key % 3), key);
    }
    // Requests need half of the damaged chunks, and queries need the others.
    test.client.put_blobs(0..15).await;
    test.assert_blobs().await;
    for key in 15..30 {
        assert!(!test.find_blob_blocks(ReplicaId(key % 3), key).is_empty(), "key {key}");
    }
}

#[tokio::test]
async fn scrubber_repairs_a_chunk_that_nobody_reads() {
    let mut cluster = BlobCluster::create_cluster(3);
    cluster.get_config_mut().protocol.scrub_interval_ms = 10;
    let mut test = BlobCluster::start_from(cluster).await;
    test.client.put_blobs(0..5).await;
    test.trim_logs().await;
    test.damage_blob(ReplicaId(1), 3);
    let is_repaired = || !test.find_blob_blocks(ReplicaId(1), 3).is_empty();
    wait_until("the chunk is repaired", is_repaired).await;
}

#[tokio::test]
async fn chunk_that_is_damaged_on_every_replica_is_rewritten_from_memory() {
    for replica_count in [1, 3] {
        let mut cluster = BlobCluster::create_cluster(replica_count);
        cluster.get_config_mut().protocol.scrub_interval_ms = 10;
        let mut test = BlobCluster::start_from(cluster).await;
        test.client.put_blobs(0..5).await;
        test.trim_logs().await;
        test.finish_transfers().await;
        let replicas = (0..replica_count).map(ReplicaId);

        replicas.clone().for_each(|id| test.damage_blob(id, 3));

        let is_repaired = || replicas.clone().all(|id| !test.find_blob_blocks(id, 3).is_empty());
        wait_until("the chunk is repaired", is_repaired).await;
        test.cluster.stop_all_replicas().unwrap();
        test.start_stopped_replicas();
        test.assert_blobs().await;
    }
}

#[tokio::test]
async fn restore_waits_for_damaged_chunks_instead_of_starting_over() {
    let mut test = BlobCluster::start(3).await;
    test.client.put_blobs(0..40).await;
    test.trim_logs().await;
    let id = test.find_backup();
    test.cluster.stop_replica(id).unwrap();
    (0..40).for_each(|key| test.damage_blob(id, key));
    let calls = test.start_stopped_replicas();
    test.assert_blobs().await;
    // Without the wait, each damaged chunk would cost one attempt. With it, only a timeout does.
    let restore_count = calls.restore_count.load(Ordering::Relaxed);
    assert!((1..20).contains(&restore_count), "{restore_count} attempts");
}

#[tokio::test]
async fn disk_use_is_bounded_and_a_full_log_forces_a_checkpoint() {
    let mut cluster = TestCluster::create(3, BlobStore::default).unwrap();
    cluster.get_config_mut().storage.max_log_size_mib = 8;
    let mut test = BlobCluster::start_from(cluster).await;
    let request_count = (128 << 20) / BLOB_SIZE;
    test.client.put_blobs((0..32).cycle().take(request_count)).await;
    test.assert_blobs().await;
    for id in test.cluster.get_config().iter_replica_ids() {
        test.cluster.stop_replica(id).unwrap();
        let files = fs::read_dir(test.cluster.get_data_directory(id)).unwrap();
        let size: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
        assert!(size < 48 << 20, "replica {id} uses {size} bytes");
    }
}

#[tokio::test]
async fn checkpoint_thread_has_the_usual_share_of_a_contended_core() {
    let mut cluster = BlobCluster::start(1).await;
    cluster.trim_logs().await;

    let read_nice_value =
        |stat: &str| Some(stat.rsplit_once(") ")?.1.split(' ').nth(16)?.to_owned());
    let nice_values = Vec::from_iter(
        (fs::read_dir("/proc/self/task").unwrap())
            .filter_map(|task| fs::read_to_string(task.ok()?.path().join("stat")).ok())
            .filter(|stat| stat.contains("(vsr0-checkpoint)"))
            .map(|stat| read_nice_value(&stat)),
    );

    let expected = read_nice_value(&fs::read_to_string("/proc/self/stat").unwrap());
    assert!(!nice_values.is_empty() && expected.is_some());
    assert!(
        nice_values.iter().all(|value| *value == expected),
        "{nice_values:?} differ from {expected:?}"
    );
}
