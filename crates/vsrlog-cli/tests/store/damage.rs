//! Damages redb's file at many offsets. A read must be right or stop the replica, and the next start must repair the store.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use vsrlog::chunks::{ChunkId, ChunkStore};
use vsrlog::store::{
    Entries, KeyValueStore, MemoryStore, RedbStore, StoreSnapshot, Stored, StoredStateMachine,
    Table, Transaction,
};
use vsrlog::testing::Rng;
use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter, OpNumber, StateMachine,
    Timestamp, decode_output, encode_input,
};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};

const BALANCES: Table<String, String> = Table::new(0);
/// The accounts with an even number exist.
const ACCOUNT_COUNT: u32 = 7000;
const FILE_NAME: &str = "state.redb";
const HEADER_NAME: &str = "state.header";

fn format_key(account: u32) -> String {
    format!("account/{account:04}")
}

fn format_value(round: u64) -> String {
    format!("{round:>60}")
}

struct Accounts;

impl StoredStateMachine for Accounts {
    const NAME: &'static str = "accounts";
    /// Sets every balance.
    type Request = ();
    type Reply = ();
    /// One account, or `None` for a scan of all.
    type Query = Option<u32>;
    type Answer = Vec<String>;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        context: &ApplyContext,
        (): (),
    ) -> io::Result<()> {
        (0..ACCOUNT_COUNT).step_by(2).try_for_each(|account| {
            BALANCES.set_value(transaction, &format_key(account), &format_value(context.op.0))
        })
    }

    fn answer_query(transaction: &Transaction, account: Option<u32>) -> io::Result<Vec<String>> {
        match account {
            Some(account) => {
                BALANCES.find_value(transaction, &format_key(account)).map(Vec::from_iter)
            }
            None => BALANCES.iter_entries(transaction, ..).map(|entry| Ok(entry?.1)).collect(),
        }
    }
}

/// Returns whether every read was answered. A wrong answer fails the test.
fn check_reads(accounts: &Stored<Accounts>) -> bool {
    for query in (0..ACCOUNT_COUNT).map(Some).chain([None]) {
        let read = catch_unwind(AssertUnwindSafe(|| accounts.read(&encode_input(&query).unwrap())));
        let Ok(answer) = read else { return false };
        let values: Vec<String> = decode_output(&answer).unwrap();
        let expected_count = query.map_or(ACCOUNT_COUNT / 2, |account| 1 - account % 2);
        assert_eq!(values.len(), expected_count as usize, "query {query:?}");
        assert!(values.iter().all(|value| *value == format_value(2)), "query {query:?}");
    }
    true
}

/// The last of three checkpoints, after which the values of op 2 are in the store alone.
struct Peer {
    root: ChunkId,
    chunks: BTreeMap<ChunkId, Bytes>,
    stored_ids: Vec<ChunkId>,
}

impl Peer {
    fn write_checkpoints(chunks: Arc<ExternalChunkStore>) -> (Self, Stored<Accounts>) {
        let mut accounts = Stored::<Accounts>::default();
        let (mut checkpoint, mut root) = (Checkpoint::new(chunks.clone()), None);
        for op in 1..=3 {
            if op < 3 {
                let context = ApplyContext::new(OpNumber(op), Timestamp(op));
                accounts.apply(&context, &encode_input(&()).unwrap());
            }
            let mut writer = CheckpointWriter::new(&checkpoint);
            accounts.capture().write_to(&mut writer).unwrap();
            let result = writer.finish_checkpoint().unwrap();
            (checkpoint, root) = (result.0, Some(result.1));
            accounts.finish_checkpoint();
        }
        let manifest = checkpoint.get_manifest();
        let peer = Self {
            root: root.unwrap(),
            chunks: manifest.iter_chunks().map(|id| (id, chunks.read_chunk(id).unwrap())).collect(),
            stored_ids: manifest.iter_stored_chunks().collect(),
        };
        (peer, accounts)
    }

    fn create_file() -> (Self, Vec<u8>) {
        let directory = tempfile::tempdir().unwrap();
        let peer = Self::write_checkpoints(create_chunks(directory.path())).0;
        (peer, fs::read(directory.path().join(FILE_NAME)).unwrap())
    }

    /// Starts a replica on the store in `directory`. Returns it with the number of pages that it has fetched.
    fn start_replica(
        &self,
        directory: &Path,
    ) -> Result<(Stored<Accounts>, usize), CheckpointError> {
        let chunks = create_chunks(directory);
        self.stored_ids.iter().try_for_each(|id| chunks.write_chunk(*id, &self.chunks[id]))?;
        let checkpoint = Checkpoint::open(chunks.clone(), self.root)?;
        let mut accounts = Stored::<Accounts>::default();
        for fetch_count in 0..self.chunks.len() {
            match accounts.restore(&checkpoint) {
                Err(CheckpointError::Unavailable(id)) => {
                    chunks.write_chunk(id, &self.chunks[&id])?
                }
                result => return result.map(|()| (accounts, fetch_count)),
            }
        }
        panic!("the restore requests a chunk repeatedly");
    }

    /// Returns the number of pages that the repair of `file` has fetched.
    fn check_damaged_file(&self, file: &[u8]) -> usize {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FILE_NAME), file).unwrap();
        match self.start_replica(directory.path()) {
            Ok((accounts, fetch_count)) if check_reads(&accounts) => return fetch_count,
            Ok(_) => {}
            Err(error) => {
                assert!(error.to_string().contains("cannot open"), "{error}");
                return 0;
            }
        }
        let (accounts, fetch_count) = self.start_replica(directory.path()).unwrap();
        assert!(check_reads(&accounts), "the second start has not repaired the store");
        fetch_count
    }
}

fn create_chunks(directory: &Path) -> Arc<ExternalChunkStore> {
    let directory = directory.to_owned();
    Arc::new(ExternalChunkStore::new(
        Arc::new(MemoryChunkStore::default()),
        move |open_store, _| {
            open_store(&directory)
                .map_err(|error| io::Error::other(format!("cannot open: {error}")))
        },
    ))
}

fn find_offsets(file: &[u8], text: &str) -> Vec<usize> {
    (0..file.len()).filter(|&offset| file[offset..].starts_with(text.as_bytes())).collect()
}

#[test]
fn damaged_key_is_not_absent_and_only_its_page_is_fetched() {
    let (peer, file) = Peer::create_file();
    let mut rng = Rng::with_seed(1);
    for _ in 0..60 {
        let (key, mut file) = (format_key(rng.u32(..ACCOUNT_COUNT) & !1), file.clone());
        let (index, mask) = (rng.usize(..key.len()), 1 << rng.u8(..8));
        find_offsets(&file, &key).into_iter().for_each(|offset| file[offset + index] ^= mask);
        // A key that is out of order can also misdirect a search for the adjacent page.
        let fetch_count = peer.check_damaged_file(&file);
        assert!((1..=2).contains(&fetch_count), "{key}, byte {index}: {fetch_count} pages");
    }
}

#[test]
fn damaged_header_is_restored_from_its_copy() {
    let directory = tempfile::tempdir().unwrap();
    let peer = Peer::write_checkpoints(create_chunks(directory.path())).0;
    let (path, mut rng) = (directory.path().join(FILE_NAME), Rng::with_seed(1));
    // The whole sector, the magic number, and the commit slots.
    for range in [0..512, 0..9, 64..320, 0..4096] {
        let mut file = fs::read(&path).unwrap();
        rng.fill(&mut file[range]);
        fs::write(&path, file).unwrap();
        let (accounts, fetch_count) = peer.start_replica(directory.path()).unwrap();
        assert!(check_reads(&accounts) && fetch_count == 0);
    }
}

#[test]
fn header_copy_follows_each_commit_and_a_replaced_file() {
    let [directory, crashed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let store = RedbStore::open(directory.path()).unwrap();
    for value in 0..4 {
        let (key, value) = (Bytes::from("key"), Bytes::from(vec![value; 100_000]));
        match value[0] {
            2 => store.replace_entries(Box::new([Ok((key.clone(), value.clone()))].into_iter())),
            _ => store.write_batch(&mut [(&key[..], Some(&value[..]))].into_iter()),
        }
        .unwrap();
        let mut file = fs::read(directory.path().join(FILE_NAME)).unwrap();
        file[..512].fill(0xaa);
        fs::write(crashed.path().join(FILE_NAME), file).unwrap();
        fs::copy(directory.path().join(HEADER_NAME), crashed.path().join(HEADER_NAME)).unwrap();
        let snapshot = RedbStore::open(crashed.path()).unwrap().open_snapshot().unwrap();
        assert!(snapshot.find_value(&key).unwrap() == Some(value));
    }
}

/// The kernel reads a block to write a part of it, and a power loss can have left that block unreadable.
#[test]
fn copy_of_the_header_consists_of_whole_blocks() {
    let directory = tempfile::tempdir().unwrap();
    drop(RedbStore::open(directory.path()).unwrap());
    assert_eq!(fs::metadata(directory.path().join(HEADER_NAME)).unwrap().len(), 2 * 4096);
}

/// Release 0.2.0 writes the file without its copy, and a power loss can damage the copy.
#[test]
fn intact_header_outranks_an_outdated_or_damaged_copy() {
    let directory = tempfile::tempdir().unwrap();
    drop(RedbStore::open(directory.path()).unwrap());
    let outdated_copy = fs::read(directory.path().join(HEADER_NAME)).unwrap();
    let peer = Peer::write_checkpoints(create_chunks(directory.path())).0;
    for copy in [outdated_copy, vec![0xaa; 4200], Vec::new()] {
        fs::write(directory.path().join(HEADER_NAME), copy).unwrap();
        let (accounts, fetch_count) = peer.start_replica(directory.path()).unwrap();
        assert!(check_reads(&accounts) && fetch_count == 0);
    }
}

#[test]
fn damaged_or_misdirected_node_gives_no_wrong_answer() {
    let (peer, file) = Peer::create_file();
    let mut nodes =
        Vec::from_iter(find_offsets(&file, "account/").iter().map(|offset| offset & !4095));
    nodes.dedup();
    let (mut rng, mut repair_count) = (Rng::with_seed(1), 0);
    for round in 0..150 {
        let [node, other_node] = [(); 2].map(|()| nodes[rng.usize(..nodes.len())]);
        let mut file = file.clone();
        match round % 3 {
            // The header and the offsets.
            0 => file[node + rng.usize(..1 << (round % 10))] ^= 1 << rng.u8(..8),
            1 => file[node + 512 * rng.usize(..8)..][..512].fill(0),
            // It may be a freed one, with the values of op 1.
            _ => file.copy_within(other_node..other_node + 4096, node),
        }
        repair_count += peer.check_damaged_file(&file).min(1);
    }
    assert!(repair_count > 20, "{repair_count}");
}

#[test]
fn change_after_the_verification_of_its_page_is_detected() {
    for kind in ["removed", "stale", "added"] {
        let store = Arc::new(MemoryStore::default());
        let provided_store = store.clone();
        let chunks = ExternalChunkStore::new(Arc::new(MemoryChunkStore::default()), move |_, _| {
            Ok(Arc::new(LiveStore(provided_store.clone())))
        });
        let (_, accounts) = Peer::write_checkpoints(Arc::new(chunks));
        assert!(check_reads(&accounts));

        let snapshot = store.open_snapshot().unwrap();
        let (key, value) = snapshot.iter_entries(&[0], &[1]).unwrap().nth(500).unwrap().unwrap();
        let replace_text = |bytes: &[u8], old: &str, new: &str| {
            let offset = find_offsets(bytes, old)[0];
            [&bytes[..offset], new.as_bytes(), &bytes[offset + old.len()..]].concat()
        };
        let (account, key, value) = match kind {
            "removed" => (1000, key.to_vec(), None),
            "stale" => (1000, key.to_vec(), Some(replace_text(&value, " 2", " 1"))),
            _ => (1001, replace_text(&key, "1000", "1001"), Some(value.to_vec())),
        };
        store.write_batch(&mut [(&key[..], value.as_deref())].into_iter()).unwrap();

        for query in [Some(account), None] {
            let query = encode_input::<Option<u32>>(&query).unwrap();
            catch_unwind(AssertUnwindSafe(|| accounts.read(&query))).expect_err(kind);
        }
    }
}

/// Its snapshots show later writes, as those of a file show later damage.
struct LiveStore(Arc<MemoryStore>);

impl KeyValueStore for LiveStore {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        Ok(Arc::new(Self(self.0.clone())))
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        self.0.write_batch(changes)
    }
}

impl StoreSnapshot for LiveStore {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.open_snapshot()?.find_value(key)
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        Ok(Box::new(Vec::from_iter(self.0.open_snapshot()?.iter_entries(start, end)?).into_iter()))
    }
}
