//! Measures the operations on a table in redb, on one thread and without a cluster.
//!
//! Usage: `measure_tables ENTRY_COUNT VALUE_BYTES`

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use vsrlog::chunks::ChunkStore;
use vsrlog::store::{KeyValueStore, RedbStore, Stored, StoredStateMachine, Table, Transaction};
use vsrlog::testing::Rng;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointWriter, OpNumber, StateMachine, Timestamp, encode_input,
};
use vsrlog_checkpoint::checkpoint::{ExternalChunkStore, MemoryChunkStore};

/// The initial keys are even.
const VALUES: Table<u64, String> = Table::new(0);
const OPERATION_COUNT: u32 = 60_000;

struct Map;

impl StoredStateMachine for Map {
    const NAME: &'static str = "map";
    /// Inserts a key with a value of this size, unless it is present.
    type Request = (u64, usize);
    type Reply = ();
    type Query = ();
    type Answer = ();

    fn open_store(directory: &Path) -> io::Result<impl KeyValueStore + 'static> {
        RedbStore::open(directory)
    }

    fn apply_request(
        transaction: &mut Transaction,
        _: &ApplyContext,
        (key, size): Self::Request,
    ) -> io::Result<()> {
        match VALUES.find_value(transaction, &key)? {
            Some(_) => Ok(()),
            None => VALUES.set_value(transaction, &key, &"v".repeat(size)),
        }
    }

    fn answer_query(_: &Transaction, (): ()) -> io::Result<()> {
        Ok(())
    }
}

fn measure_operation(
    name: &str,
    mut run_operation: impl FnMut() -> anyhow::Result<bool>,
) -> anyhow::Result<()> {
    let start_time = Instant::now();
    for _ in 0..OPERATION_COUNT {
        ensure!(run_operation()?, "wrong result of: {name}");
    }
    println!("{name}: {:.2?}", start_time.elapsed() / OPERATION_COUNT);
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let [entry_count, value_bytes] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        anyhow::bail!("expected `ENTRY_COUNT VALUE_BYTES`");
    };
    let (entry_count, value_bytes): (u64, usize) = (entry_count.parse()?, value_bytes.parse()?);
    ensure!(entry_count > 100, "ENTRY_COUNT must exceed 100");
    let directory = tempfile::tempdir()?;
    let chunks = Arc::new(ExternalChunkStore::new(
        Arc::new(MemoryChunkStore::default()),
        move |open_store, _| open_store(directory.path()),
    ));
    let write_checkpoint = |map: &mut Stored<Map>, previous: &Checkpoint| {
        let mut writer = CheckpointWriter::new(previous);
        map.capture().write_to(&mut writer)?;
        let (checkpoint, _) = writer.finish_checkpoint()?;
        map.finish_checkpoint();
        chunks.retain_chunks(&checkpoint.get_manifest().iter_stored_chunks().collect())?;
        anyhow::Ok(checkpoint)
    };
    let insert_key = |map: &mut Stored<Map>, key: u64| {
        let context = ApplyContext::new(OpNumber(1), Timestamp(1));
        map.apply(&context, &encode_input(&(key, value_bytes))?);
        anyhow::Ok(VALUES.find_value(map.get_transaction(), &key)?.is_some())
    };

    let (mut map, mut checkpoint) = (Stored::<Map>::default(), Checkpoint::new(chunks.clone()));
    let start_time = Instant::now();
    for index in 0..entry_count {
        insert_key(&mut map, 2 * index)?;
        if index % 30_000 == 0 {
            checkpoint = write_checkpoint(&mut map, &checkpoint)?;
        }
    }
    for _ in 0..2 {
        checkpoint = write_checkpoint(&mut map, &checkpoint)?;
    }
    let duration = start_time.elapsed().div_f64(entry_count as f64);
    println!("ascending insert with checkpoints: {duration:.2?}");

    map.restore(&checkpoint)?;
    let mut rng = Rng::with_seed(1);
    let mut draw_key = || 2 * rng.u64(..entry_count - 100);
    let transaction = map.get_transaction();
    for name in ["hit after a start", "hit (warm-up)", "hit"] {
        measure_operation(name, || Ok(VALUES.find_value(transaction, &draw_key())?.is_some()))?;
    }
    measure_operation("miss", || Ok(VALUES.find_value(transaction, &(draw_key() + 1))?.is_none()))?;
    measure_operation("scan of 100", || {
        Ok(VALUES.iter_entries(transaction, draw_key()..).take(100).flatten().count() == 100)
    })?;
    measure_operation("random insert", || insert_key(&mut map, draw_key() + 1))?;
    let start_time = Instant::now();
    write_checkpoint(&mut map, &checkpoint)?;
    println!("checkpoint of those: {:.2?}", start_time.elapsed());
    Ok(())
}
