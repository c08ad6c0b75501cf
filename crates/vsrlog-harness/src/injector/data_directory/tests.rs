//! Copies and damages the directory of a real replica that recycles its space continuously.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use vsrlog::chunks::{ChunkStore, Manifest};
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Client, ClientOptions, Config, Connector, Replica,
    ReplicaId, ReplicaLocation, Snapshot, StateMachine,
};
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::Epoch;
use vsrlog_storage::{ReplicaIdentity, Storage, StorageOptions};

use super::*;

const REQUEST_SIZE: usize = 64 << 10;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Its whole state changes with each request, so no checkpoint shares a chunk with another.
#[derive(Default)]
struct LastRequest(Vec<u8>);

impl StateMachine for LastRequest {
    fn get_name() -> &'static str {
        "last-request"
    }

    fn apply(&mut self, _context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0 = request.to_vec();
        Vec::new()
    }

    fn read(&self, _query: &[u8]) -> Vec<u8> {
        Vec::new()
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        vsrlog::capture_value_with_comparison(self.0.clone(), vsrlog::StateComparison::Exact)
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        checkpoint.read_value().map(|request| self.0 = request)
    }
}

/// Starts a cluster of one replica, and returns once that has recycled segments and chunks.
async fn start_replica(parent: &Path) -> (Config, Replica, Client) {
    let location = ReplicaLocation::new(vsrlog::testing::find_free_address().unwrap(), 0);
    let mut config = vsrlog::create_cluster(parent, &[location]).unwrap();
    (config.storage.segment_size_mib, config.storage.log_retention_mib) = (1, 1);
    config.storage.checkpoint_interval_mib = Some(1);
    let replica = Replica::start(&config, ReplicaId(0), Default::default(), LastRequest::default());
    let replica = replica.unwrap();
    let options =
        ClientOptions { timeout: TIMEOUT, connect_timeout: TIMEOUT, ..Default::default() };
    let client = Connector::new(&config, options).unwrap().connect().await.unwrap();
    let (start, mut request_count) = (Instant::now(), 0);
    while request_count < 100 || replica.get_status().trimmed_op.0 == 0 {
        assert!(start.elapsed() < TIMEOUT, "the log is not trimmed: {replica:?}");
        submit_request(&client).await;
        request_count += 1;
    }
    (config, replica, client)
}

async fn submit_request(client: &Client) -> u64 {
    let mut request = vec![0; REQUEST_SIZE];
    rand::fill(&mut request[..]);
    client.submit(request).await.unwrap().op.0
}

fn open_storage(config: &Config, directory: &Path) -> Storage {
    let membership = Membership::new(Epoch(0), vec![0]).unwrap();
    let identity =
        ReplicaIdentity { cluster: config.cluster_id, replica: ReplicaId(0), membership };
    let disk = Arc::new(FileDisk::open(directory).unwrap());
    Storage::open(disk, &identity, &StorageOptions::default()).unwrap()
}

#[tokio::test]
async fn copy_of_a_running_replica_is_intact_and_has_all_that_was_acknowledged() {
    let parent = tempfile::tempdir().unwrap();
    let (config, _replica, client) = start_replica(parent.path()).await;
    for _ in 0..10 {
        let acknowledged_op = submit_request(&client).await;
        let directory = config.replicas[0].data_directory.clone();
        let task = tokio::task::spawn_blocking(move || copy_directory(&directory));
        // The load is finite, so that the copy ends on any machine.
        for _ in 0..40 {
            submit_request(&client).await;
        }
        let Storage { stored_state, chunks, .. } =
            open_storage(&config, &task.await.unwrap().unwrap());
        assert!(!stored_state.durable_state.is_empty && !stored_state.has_discarded_tail);
        assert_eq!(stored_state.damaged_ranges, []);
        assert!(stored_state.head.op.0 >= acknowledged_op && stored_state.trimmed_op.0 > 0);
        let manifest = Manifest::load_from(&*chunks, stored_state.checkpoint.manifest).unwrap();
        assert!(manifest.iter_chunks().all(|id| chunks.read_chunk(id).is_ok()));
    }
}

#[tokio::test]
async fn corruption_changes_only_used_blocks_of_the_log_and_the_chunks() {
    let parent = tempfile::tempdir().unwrap();
    let (config, replica, _client) = start_replica(parent.path()).await;
    replica.shutdown().unwrap();
    let directory = &config.replicas[0].data_directory;
    let used = list_used_blocks(&FileDisk::open(directory).unwrap()).unwrap();
    let read_files = || -> HashMap<_, _> {
        let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
        let files = entries.filter(|entry| entry.path().is_file());
        files.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect()
    };
    let original = read_files();
    let count = used.iter().flat_map(|used| used.blocks.clone()).count() * 3 / 4;
    corrupt_blocks(directory, count, &mut SmallRng::seed_from_u64(1)).unwrap();

    let mut contents = Vec::new();
    for (name, damaged) in read_files() {
        let pairs = (0..).zip(original[&name].chunks(BLOCK_SIZE).zip(damaged.chunks(BLOCK_SIZE)));
        for (block, _) in pairs.filter(|(_, (before, after))| before != after) {
            let range =
                used.iter().find(|used| name == *used.file_name && used.blocks.contains(&block));
            contents.push(range.expect("the block is used").content);
        }
    }
    assert_eq!(contents.len(), count);
    assert!(contents.contains(&BlockContent::Log));
    assert!(contents.iter().any(|content| matches!(content, BlockContent::Chunk(_))));
}

#[tokio::test]
async fn corruption_of_all_used_blocks_leaves_one_copy_of_the_superblock() {
    let parent = tempfile::tempdir().unwrap();
    let (config, replica, _client) = start_replica(parent.path()).await;
    replica.shutdown().unwrap();
    let directory = &config.replicas[0].data_directory;
    let read_superblocks =
        || SUPERBLOCK_FILE_NAMES.map(|name| fs::read(directory.join(name)).unwrap()).concat();
    let original = read_superblocks();
    corrupt_blocks(directory, 1 << 30, &mut SmallRng::seed_from_u64(1)).unwrap();

    let damaged = read_superblocks();
    let pairs = original.chunks(BLOCK_SIZE).zip(damaged.chunks(BLOCK_SIZE));
    assert_eq!(pairs.filter(|(before, after)| before == after).count(), 1);
}

#[test]
fn directory_can_be_erased_and_replaced() {
    let parent = tempfile::tempdir().unwrap();
    let [directory, copy] = ["data", "copy"].map(|name| {
        fs::create_dir(parent.path().join(name)).unwrap();
        fs::write(parent.path().join(name).join("file"), name).unwrap();
        parent.path().join(name)
    });
    replace_directory(&directory, None).unwrap();
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    replace_directory(&directory, Some(&copy)).unwrap();
    assert_eq!(fs::read(directory.join("file")).unwrap(), b"copy");
}

#[test]
fn files_in_subdirectories_are_copied_and_damaged() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("data");
    let path = create_parents(directory.join("history/segment")).unwrap();
    fs::write(&path, [7; BLOCK_SIZE]).unwrap();
    let copy = copy_files(&directory).unwrap();
    corrupt_files(&directory, 1, 1).unwrap();
    assert_ne!(fs::read(&path).unwrap(), [7; BLOCK_SIZE]);
    replace_directory(&directory, Some(&copy)).unwrap();
    assert_eq!(fs::read(&path).unwrap(), [7; BLOCK_SIZE]);
}
