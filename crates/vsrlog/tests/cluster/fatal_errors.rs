//! Disk failures and panics while a replica runs.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io};

use vsrlog::storage::{Block, CHUNK_FILE_NAME, Disk, FileDisk};
use vsrlog::testing::{TEST_TIMEOUT, TestCluster};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Execution, ReplicaId, ReplicaOptions, Snapshot,
    StateMachine,
};
use vsrlog_storage::SUPERBLOCK_FILE_NAMES;

use crate::fixture::{
    RequestCounter, assert_count, commit_requests, get_count, wait_for_error, wait_until,
};

/// Only a request of this size causes a checkpoint.
const CHECKPOINT_INTERVAL_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub(crate) enum Fault {
    Error(io::ErrorKind),
    Panic,
    /// Writes block until the fault ends.
    Hang,
    /// Only the next write of a chunk fails, and the fault then ends.
    ChunkError(io::ErrorKind),
    /// Writes of chunks subtract their blocks from this count, and block while it is 0.
    ChunkBlockLimit(usize),
    /// The next write of this many bytes or more to a file with this prefix reports success and is lost.
    LostWrite(&'static str, usize),
}

pub(crate) type FaultSwitch = Arc<Mutex<Option<Fault>>>;

/// A real directory whose writes fail while the switch is set.
struct FaultyDisk {
    inner: FileDisk,
    fault: FaultSwitch,
}

impl FaultyDisk {
    fn acquire_chunk_blocks(&self, block_count: usize) {
        // A failed test drops its switch, and must be able to stop the replica.
        while Arc::strong_count(&self.fault) > 1 {
            match &mut *self.fault.lock().unwrap() {
                Some(Fault::ChunkBlockLimit(0)) => {}
                Some(Fault::ChunkBlockLimit(limit)) => {
                    return *limit = limit.saturating_sub(block_count);
                }
                _ => return,
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

/// Returns options with a disk in `data_directory` that has the faults of `fault`.
pub(crate) fn create_faulty_options(data_directory: &Path, fault: &FaultSwitch) -> ReplicaOptions {
    let inner = FileDisk::open(data_directory).unwrap();
    let disk = Arc::new(FaultyDisk { inner, fault: Arc::clone(fault) });
    ReplicaOptions { disk: Some(disk), ..Default::default() }
}

impl Disk for FaultyDisk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.inner.sync_all_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.inner.get_block_count(name)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.inner.allocate_file(name, block_count)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.inner.read_blocks(name, first_block, blocks)
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        let fault = *self.fault.lock().unwrap();
        match fault {
            Some(Fault::ChunkError(kind)) if name == CHUNK_FILE_NAME => {
                *self.fault.lock().unwrap() = None;
                Err(io::Error::new(kind, "injected error"))
            }
            Some(Fault::LostWrite(prefix, size))
                if name.starts_with(prefix) && size_of_val(blocks) >= size =>
            {
                *self.fault.lock().unwrap() = None;
                Ok(())
            }
            None | Some(Fault::ChunkError(_) | Fault::LostWrite(..)) => {
                self.inner.write_blocks(name, first_block, blocks)
            }
            Some(Fault::Error(kind)) => Err(io::Error::new(kind, "injected error")),
            Some(Fault::Hang) => {
                while self.fault.lock().unwrap().is_some() {
                    std::thread::sleep(Duration::from_millis(5));
                }
                self.inner.write_blocks(name, first_block, blocks)
            }
            Some(Fault::ChunkBlockLimit(_)) => {
                if name == CHUNK_FILE_NAME {
                    self.acquire_chunk_blocks(blocks.len());
                }
                self.inner.write_blocks(name, first_block, blocks)
            }
            Some(Fault::Panic) => panic!("injected panic"),
        }
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.inner.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(name, new_name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.inner.delete_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.inner.sync_file(name)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }
}

/// Starts a cluster whose replica 0 has a faulty disk.
fn start_with_faulty_disk(replica_count: u8) -> (TestCluster<RequestCounter>, FaultSwitch) {
    let mut cluster = TestCluster::create(replica_count, RequestCounter::default).unwrap();
    cluster.get_config_mut().protocol.checkpoint_interval_bytes = CHECKPOINT_INTERVAL_BYTES;
    let fault = FaultSwitch::default();
    let options = create_faulty_options(cluster.get_data_directory(ReplicaId(0)), &fault);
    cluster.start_replica_with(ReplicaId(0), options, RequestCounter::default()).unwrap();
    cluster.start_stopped_replicas().unwrap();
    (cluster, fault)
}

#[tokio::test]
async fn failed_write_or_thread_panic_stops_only_that_replica() {
    for (injected, expected) in [
        (Fault::Error(io::ErrorKind::Other), "injected error"),
        // A checkpoint may write first, and the message then names its method and op before the colon.
        (Fault::Panic, ": injected panic"),
    ] {
        let (mut cluster, fault) = start_with_faulty_disk(3);
        let client = cluster.connect_client().await.unwrap();
        commit_requests(&client, 0, 10).await;
        assert_count(&cluster, &client, 10).await;
        *fault.lock().unwrap() = Some(injected);
        commit_requests(&client, 10, 10).await;

        // The stopped replica is still alive as a value, and has released its port and directory.
        let stop =
            tokio::time::timeout(TEST_TIMEOUT, cluster.get_replica(ReplicaId(0)).wait_async());
        let message = stop.await.unwrap().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
        cluster.start_replica(ReplicaId(0)).unwrap();
        assert_count(&cluster, &client, 20).await;
    }
}

#[tokio::test]
async fn idle_replica_is_not_ready_while_its_disk_hangs() {
    let (cluster, fault) = start_with_faulty_disk(3);
    cluster.wait_until_ready().unwrap();
    *fault.lock().unwrap() = Some(Fault::Hang);

    let get_reason = || cluster.get_replica(ReplicaId(0)).get_status().wait_reason;
    wait_until("the disk is reported", || {
        get_reason() == Some(vsrlog::status::WaitReason::DiskStalled)
    })
    .await;

    *fault.lock().unwrap() = None;
    cluster.wait_until_ready().unwrap();
}

#[tokio::test]
async fn full_disk_withholds_replies_until_space_returns() {
    let (mut cluster, fault) = start_with_faulty_disk(1);
    let client = cluster.connect_client().await.unwrap();
    commit_requests(&client, 0, 10).await;
    *fault.lock().unwrap() = Some(Fault::Error(io::ErrorKind::StorageFull));
    let error = client.with_timeout(Duration::from_secs(1)).submit("").await.unwrap_err();
    let count = if error.get_execution() == Execution::Unknown { 11 } else { 10 };
    *fault.lock().unwrap() = None;
    commit_requests(&client, count, 10).await;

    *fault.lock().unwrap() = Some(Fault::Error(io::ErrorKind::StorageFull));
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();
    assert_count(&cluster, &client, count + 10).await;
}

/// The write fails in the background, after the snapshot's call has returned.
#[tokio::test]
async fn failed_chunk_write_repeats_the_checkpoint_or_stops_the_replica() {
    let (mut cluster, fault) = start_with_faulty_disk(1);
    let client = cluster.connect_client().await.unwrap();
    *fault.lock().unwrap() = Some(Fault::ChunkError(io::ErrorKind::StorageFull));
    client.submit(vec![0; CHECKPOINT_INTERVAL_BYTES]).await.unwrap();
    let replica = cluster.get_replica(ReplicaId(0));
    wait_until("a checkpoint is saved", || replica.get_status().checkpoint_count == 1).await;
    assert!(fault.lock().unwrap().is_none());

    *fault.lock().unwrap() = Some(Fault::ChunkError(io::ErrorKind::Other));
    // The replica may stop before its reply is sent.
    let _call = client.submit(vec![0; CHECKPOINT_INTERVAL_BYTES]);
    let message = wait_for_error(&mut cluster, ReplicaId(0)).await.to_string();
    assert!(message.contains("injected error"), "{message}");

    // The restore needs the chunk whose first write failed.
    cluster.start_stopped_replicas().unwrap();
    assert_count(&cluster, &client, 2).await;
}

#[tokio::test]
async fn damaged_superblock_is_rewritten_while_the_replica_runs() {
    let cluster = TestCluster::start(1, RequestCounter::default).unwrap();
    commit_requests(&cluster.connect_client().await.unwrap(), 0, 10).await;
    let paths =
        SUPERBLOCK_FILE_NAMES.map(|name| cluster.get_data_directory(ReplicaId(0)).join(name));
    let are_copies_equal = || fs::read(&paths[0]).unwrap() == fs::read(&paths[1]).unwrap();
    // Twice, because the write that follows the last request may overwrite the first damage.
    for _ in 0..2 {
        let file = fs::OpenOptions::new().write(true).open(&paths[0]).unwrap();
        file.write_all_at(&[0xff; 4096], 0).unwrap();
        file.sync_all().unwrap();
        wait_until("the superblock is rewritten", are_copies_equal).await;
    }
}

#[derive(Default)]
struct PanickingMachine(RequestCounter);

impl StateMachine for PanickingMachine {
    fn get_name() -> &'static str {
        "test"
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        assert!(request.is_empty(), "unexpected request");
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        assert!(query.is_empty(), "unexpected query");
        self.0.read(query)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }
}

#[tokio::test]
async fn panic_in_apply_names_the_op_and_a_fixed_machine_resumes() {
    let mut cluster = TestCluster::start(1, PanickingMachine::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    client.submit("").await.unwrap();
    let call = client.submit("request");
    let error = wait_for_error(&mut cluster, ReplicaId(0)).await;

    cluster.start_stopped_replicas_with(|_| RequestCounter::default()).unwrap();
    let reply = call.await.unwrap();
    assert_eq!(get_count(&reply), 2);
    let expected = format!("StateMachine::apply panicked at op {}: unexpected request", reply.op);
    assert_eq!(error.to_string(), expected);
}

#[tokio::test]
async fn panic_in_read_names_the_method() {
    let mut cluster = TestCluster::start(1, PanickingMachine::default).unwrap();
    let client = cluster.connect_client().await.unwrap();
    // The reply follows the entry with its digest.
    let op = client.submit("").await.unwrap().op + 1;
    let call = client.read("query");
    let message = wait_for_error(&mut cluster, ReplicaId(0)).await.to_string();
    assert_eq!(message, format!("StateMachine::read panicked at op {op}: unexpected query"));

    cluster.start_stopped_replicas_with(|_| RequestCounter::default()).unwrap();
    assert_eq!(get_count(&call.await.unwrap()), 1);
}
