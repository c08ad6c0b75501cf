//! A replica that is behind hashes its pages on several threads.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, thread};

use vsrlog::store::{
    Entries, KeyValueStore, MemoryStore, RedbStore, StoreSnapshot, Stored, StoredStateMachine,
    Transaction,
};
use vsrlog::testing::{Rng, TestCluster, Workload};
use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointWriter, OpNumber, ReplicaId, StateMachine,
    Timestamp, TypedClient, Wait,
};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};

use crate::cluster::{TIMEOUT, wait_until};
use crate::map::{Change, Map, MapWorkload};

#[test]
fn thread_count_changes_no_checkpoint() {
    let list_roots = |thread_count| {
        let chunks = ExternalChunkStore::new(Arc::new(MemoryChunkStore::default()), |_, _| {
            Ok(Arc::new(MemoryStore::default()))
        });
        let chunks = chunks.with_task_runner(move |task| {
            thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(task))));
        });
        let (mut map, mut rng) = (Stored::<Map>::default(), Rng::with_seed(1));
        let (mut checkpoint, mut roots) = (Checkpoint::new(Arc::new(chunks)), Vec::new());
        for op in 1..=1000 {
            let request = MapWorkload::default().create_request(&mut rng);
            map.apply(&ApplyContext::new(OpNumber(op), Timestamp(0)), &request);
            if op % 20 == 0 {
                let (mut writer, root);
                writer = CheckpointWriter::new(&checkpoint);
                map.capture().write_to(&mut writer).unwrap();
                (checkpoint, root) = writer.finish_checkpoint().unwrap();
                map.finish_checkpoint();
                roots.push(root);
            }
        }
        roots
    };
    assert_eq!(list_roots(0), list_roots(4));
}

/// While it is set, writes and scans are slow. The first scan on a helper thread clears it.
static IS_AWAITING_HELPER: AtomicBool = AtomicBool::new(false);

struct SlowStore<S>(S);

impl KeyValueStore for SlowStore<RedbStore> {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        Ok(Arc::new(SlowStore(self.0.open_snapshot()?)))
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        // Helpers start only if the monitor has sampled the stall twice before the hashing, which follows this write.
        if IS_AWAITING_HELPER.load(Ordering::Relaxed) {
            thread::sleep(Duration::from_secs(2));
        }
        self.0.write_batch(changes)
    }
}

impl StoreSnapshot for SlowStore<Arc<dyn StoreSnapshot>> {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.0.find_value(key)
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        if thread::current().name() == Some("page-hash") {
            IS_AWAITING_HELPER.store(false, Ordering::Relaxed);
        } else if IS_AWAITING_HELPER.load(Ordering::Relaxed) {
            thread::sleep(Duration::from_millis(10));
        }
        self.0.iter_entries(start, end)
    }
}

struct SlowMap;

impl StoredStateMachine for SlowMap {
    const NAME: &'static str = "slow map";
    type Request = Change;
    type Reply = ();
    type Query = ();
    type Answer = Vec<(u32, usize)>;

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory).map(SlowStore)
    }

    fn apply_request(
        state: &mut Transaction,
        context: &ApplyContext,
        change: Change,
    ) -> io::Result<()> {
        <Map>::apply_request(state, context, change)
    }

    fn answer_query(state: &Transaction, (): ()) -> io::Result<Self::Answer> {
        <Map>::answer_query(state, (0, u32::MAX))
    }
}

#[test]
fn replica_that_is_several_checkpoints_behind_uses_helper_threads() {
    let mut cluster = TestCluster::start(3, Stored::<SlowMap>::default).unwrap();
    let client = cluster.connect_client().wait().unwrap();
    let client = TypedClient::<Stored<SlowMap>>::new(client).with_timeout(TIMEOUT);
    let operator = cluster.connect_operator().wait().unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.stop_replica(ReplicaId(2)).unwrap();
    let mut last_op = OpNumber(0);
    for size in [60_000, 1, 1, 1] {
        for first_key in [0, 50, 100, 150] {
            let change = Change { first_key, key_count: 50, suffix: Some(("x".to_owned(), size)) };
            last_op = client.submit(&change).wait().unwrap().op;
        }
        operator.request_checkpoint().wait().unwrap();
        wait_until("each running replica has a checkpoint", || {
            (cluster.iter_replicas())
                .all(|(_, replica)| replica.get_status().checkpoint.head.op > last_op)
        });
    }
    IS_AWAITING_HELPER.store(true, Ordering::Relaxed);
    cluster.start_stopped_replicas().unwrap();
    let sizes = client.read_at(Some(ReplicaId(2)), last_op, &()).wait().unwrap().value;
    assert_eq!(sizes, Vec::from_iter((0..200).map(|key| (key, 60_003))));
    assert!(!IS_AWAITING_HELPER.load(Ordering::Relaxed));
}
