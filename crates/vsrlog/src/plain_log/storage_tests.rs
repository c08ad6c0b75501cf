//! What the plain log stores: its migration from the first format, and the size of its state.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore, MemoryChunkStore,
};
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT};
use vsrlog_format::types::{OpNumber, Timestamp};

use super::blocks::compose_key;
use super::format::{Frame, Query, Request, Response, decode_message, encode_message, encode_size};
use super::{LogBounds, PlainLog, Retention};
use crate::Position;

/// A log with its checkpoints, and the size of each appended record.
struct Driver {
    log: PlainLog,
    checkpoint: Checkpoint,
    format: u32,
    op: OpNumber,
    records: Vec<(OpNumber, usize)>,
    /// Whether each checkpoint is followed by a restart.
    restarts: bool,
    /// The ordinary chunks and those of the history that a wrapper adds to the next checkpoint.
    wrapper_keys: Vec<u128>,
    wrapper_history_keys: Vec<u128>,
}

const WRAPPER_CHUNK: &[u8] = b"the state of a wrapper";

fn create_record(op: OpNumber, size: usize) -> Vec<u8> {
    let record = vec![op.0 as u8; size];
    [&encode_size(&record), &record[..]].concat()
}

impl Driver {
    fn new(format: u32, restarts: bool) -> Self {
        let checkpoint = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        let (log, op, records, wrapper_keys, wrapper_history_keys) = Default::default();
        Self { log, checkpoint, format, op, records, restarts, wrapper_keys, wrapper_history_keys }
    }

    fn apply_request(&mut self, request: &Request, payload: &[u8]) {
        self.op = self.op + 1;
        let mut context = ApplyContext::new(self.op, Timestamp(self.op.0 * 1_000_000_000));
        context.format = self.format;
        let reply = self.log.apply(&context, &encode_message(request, payload));
        assert!(matches!(decode_message(&reply), Some((Response::Done, _))));
    }

    fn append_records(&mut self, sizes: impl IntoIterator<Item = usize>) {
        for size in sizes {
            self.apply_request(&Request::Append, &create_record(self.op + 1, size));
            self.records.push((self.op, size));
        }
    }

    fn take_checkpoint(&mut self) -> ChunkId {
        let mut writer = CheckpointWriter::new(&self.checkpoint);
        writer.set_format(self.format);
        self.log.capture().write_to(&mut writer).unwrap();
        for key in self.wrapper_keys.drain(..) {
            writer.write_chunk(key, WRAPPER_CHUNK).unwrap();
        }
        for key in self.wrapper_history_keys.drain(..) {
            writer.write_history_chunk(key, self.op.0, WRAPPER_CHUNK).unwrap();
        }
        let root;
        (self.checkpoint, root) = writer.finish_checkpoint().unwrap();
        self.log.finish_checkpoint();
        if self.restarts {
            self.log = PlainLog::default();
            self.log.restore(&self.checkpoint).unwrap();
        }
        root
    }

    fn get_bounds(&self) -> LogBounds {
        match decode_message(&self.log.read(&encode_message(&Query::GetBounds, &[]))) {
            Some((Response::Bounds(bounds), _)) => bounds,
            _ => panic!("expected the bounds"),
        }
    }

    fn fetch_frames(&mut self, position: Position) -> Vec<u8> {
        let query = encode_message(&Query::Fetch(position), &[]);
        let job = self.log.defer_read(&query, &self.checkpoint).unwrap();
        job.map_or_else(|| self.log.read(&query), |job| job().unwrap())
    }

    /// Checks that fetches return exactly the records from the first op of the bounds on.
    fn check_records(&mut self) {
        let mut first_op = self.get_bounds().first_op;
        let records = self.records.clone();
        let mut expected = records[records.partition_point(|(op, _)| *op < first_op)..].iter();
        while expected.len() > 0 {
            let reply = self.fetch_frames(first_op.into());
            let Some((Response::Done, mut frames @ [_, ..])) = decode_message(&reply) else {
                panic!("no record from op {first_op}");
            };
            while let Some(frame) = Frame::take_from(&mut frames) {
                let &(op, size) = expected.next().unwrap();
                assert!(frame.op == op && frame.records == create_record(op, size), "op {op}");
                first_op = op + 1;
            }
            assert!(frames.is_empty());
        }
    }

    /// Writes 20 MiB in blocks of one chunk and of several, and trims some.
    fn write_first_format(&mut self) -> ChunkId {
        self.append_records((0..60).map(|index| index * 5_000));
        self.take_checkpoint();
        self.append_records([2_500_000, 10, 1 << 20, 2_000_000, 2_000_000]);
        self.apply_request(&Request::Trim { first_op: OpNumber(20) }, &[]);
        self.take_checkpoint();
        self.append_records([70_000; 60]);
        let retention = Retention { max_bytes: Some(19 << 20), max_age: None };
        self.apply_request(&Request::SetRetention(retention), &[]);
        self.take_checkpoint()
    }
}

#[test]
fn checkpoint_of_the_first_format_equals_that_of_the_first_release() {
    for restarts in [false, true] {
        let mut driver = Driver::new(FIRST_FORMAT, restarts);
        assert_eq!(driver.write_first_format().to_string(), "2af85d1c0aa284c1");
        driver.check_records();
    }
}

#[test]
fn blocks_of_the_first_format_move_to_the_history_in_steps_and_stay_readable() {
    let run_migration = |restarts| {
        let mut driver = Driver::new(FIRST_FORMAT, restarts);
        driver.write_first_format();
        driver.format = CURRENT_FORMAT;
        let mut roots = vec![driver.take_checkpoint()];
        while driver.checkpoint.iter_chunks(0..=u128::MAX).next().is_some() {
            driver.append_records([300_000, 1, 900_000]);
            driver.check_records();
            roots.push(driver.take_checkpoint());
            driver.check_records();
            assert!(roots.len() < 10, "the queue must get shorter");
        }
        let history = driver.checkpoint.get_history();
        assert!(history.iter_chunks(0..=u128::MAX).count() > 20 && roots.len() > 3);
        roots
    };
    assert_eq!(run_migration(false), run_migration(true));
}

#[test]
fn state_stays_small_and_retention_stays_precise_in_a_long_log() {
    let run_log = |restarts| {
        let mut driver = Driver::new(CURRENT_FORMAT, restarts);
        let mut live_sizes = Vec::new();
        for _ in 0..4_000 {
            driver.append_records([976]);
            driver.take_checkpoint();
            let ids = driver.checkpoint.get_manifest().iter_chunks();
            live_sizes.push(ids.map(|id| id.size).sum::<u64>());
        }
        // The root of the history is bounded, and is full after 1,024 checkpoints.
        let [early, late] =
            [&live_sizes[..1_100], &live_sizes].map(|sizes| *sizes.iter().max().unwrap());
        assert!(late < early * 5 / 4, "{early} bytes grew to {late}");
        let retention = Retention { max_bytes: Some(2_000_000), max_age: None };
        driver.apply_request(&Request::SetRetention(retention), &[]);
        let root = driver.take_checkpoint();
        let bounds = driver.get_bounds();
        assert!((2_000_000..=2_040_000).contains(&bounds.size_bytes), "{bounds:?}");
        assert_eq!(bounds.size_bytes, bounds.last_op.count_since(bounds.first_op - 1) * 1_000);
        let segment_count = driver.checkpoint.get_history().iter_segments(0).count() as u64;
        // The table of segments takes two of its own after every 1,024.
        let max_count = bounds.size_bytes / 1_000 + 1 + 2 * segment_count.div_ceil(1_024);
        assert!(segment_count <= max_count, "the others must be deleted");
        driver.check_records();
        root
    };
    assert_eq!(run_log(false), run_log(true));
}

#[test]
fn fetch_fails_exactly_if_a_record_from_its_position_on_is_removed() {
    for seed in 0..20 {
        let mut rng = crate::testing::Rng::with_seed(seed);
        let (mut driver, mut positions) = (Driver::new(CURRENT_FORMAT, rng.bool()), Vec::new());
        for _ in 0..60 {
            match rng.u8(..10) {
                0 | 1 => _ = driver.take_checkpoint(),
                2 | 3 => {
                    let first_op = OpNumber(rng.u64(..=driver.op.0 + 2));
                    driver.apply_request(&Request::Trim { first_op }, &[]);
                }
                4 | 5 => {
                    let max_bytes = (rng.u8(..4) == 0).then_some(100);
                    driver.apply_request(
                        &Request::SetRetention(Retention { max_bytes, max_age: None }),
                        &[],
                    );
                }
                _ => {
                    let (op, count) = (driver.op + 1, rng.u32(1..=3));
                    driver.apply_request(
                        &Request::Append,
                        &create_record(op, 0).repeat(count as usize),
                    );
                    positions.extend((0..count).map(|index| Position::new(op, index)));
                }
            }
            let first_op = driver.get_bounds().first_op;
            for number in 4..4 * (driver.op.0 + 2) {
                let position = Position::new(OpNumber(number / 4), number as u32 % 4);
                let reply = driver.fetch_frames(position);
                let (response, mut frames) = decode_message(&reply).unwrap();
                let is_removed =
                    positions.iter().any(|&other| other >= position && other.op < first_op);
                assert_eq!(
                    matches!(response, Response::Trimmed { .. }),
                    is_removed,
                    "seed {seed}, position {position}"
                );
                let expected = positions
                    .iter()
                    .find(|other| !is_removed && other.op >= first_op.max(position.op));
                assert_eq!(
                    Frame::take_from(&mut frames).map(|frame| frame.op),
                    expected.map(|position| position.op)
                );
            }
        }
    }
}

/// Returns keys before, between and after those that the blocks of a [`Driver`] can have.
fn list_wrapper_keys() -> Vec<u128> {
    let list_keys = |op| {
        let key = compose_key(OpNumber(op), op * 1_000);
        [compose_key(OpNumber(op), 0), key - 256, key + 9, key + 256]
    };
    [0, 1].into_iter().chain((1..200).flat_map(list_keys)).chain([u128::MAX]).collect()
}

#[test]
fn chunks_of_a_wrapper_are_not_moved_removed_counted_or_read_as_blocks() {
    for (first_format, restarts) in [
        (CURRENT_FORMAT, false),
        (CURRENT_FORMAT, true),
        (FIRST_FORMAT, false),
        (FIRST_FORMAT, true),
    ] {
        let run_log = |keys: Vec<u128>| {
            let mut driver = Driver::new(first_format, restarts);
            driver.wrapper_keys.clone_from(&keys);
            driver.write_first_format();
            let mut bounds = vec![driver.get_bounds()];
            driver.format = CURRENT_FORMAT;
            driver.wrapper_history_keys.clone_from(&keys);
            for first_op in (25..70).step_by(5).map(OpNumber) {
                driver.append_records([300_000, 1, 900_000]);
                driver.apply_request(&Request::Trim { first_op }, &[]);
                driver.take_checkpoint();
                driver.check_records();
                bounds.push(driver.get_bounds());
            }
            assert!(driver.checkpoint.iter_chunks(0..=u128::MAX).map(|(key, _)| key).eq(keys));
            bounds
        };
        assert_eq!(run_log(list_wrapper_keys()), run_log(Vec::new()));
    }
}

#[test]
fn fetch_of_a_block_that_a_wrapper_has_replaced_fails() {
    let mut driver = Driver::new(CURRENT_FORMAT, false);
    driver.append_records([400_000; 3]);
    driver.wrapper_history_keys.push(compose_key(OpNumber(2), 2_000));
    driver.take_checkpoint();
    let query = encode_message(&Query::Fetch(OpNumber(2).into()), &[]);
    let job = driver.log.defer_read(&query, &driver.checkpoint).unwrap().unwrap();
    let error = job().map(drop).unwrap_err().to_string();
    assert!(error.contains("no block with op 2"), "{error}");
}

#[derive(Default)]
struct CountingStore {
    store: MemoryChunkStore,
    read_bytes: AtomicUsize,
}

impl ChunkStore for CountingStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.store.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.store.write_chunk(id, bytes)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let size = ranges.iter().map(|(_, range)| range.len()).sum();
        self.read_bytes.fetch_add(size, Ordering::Relaxed);
        self.store.read_ranges(ranges)
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.store.sync_chunks()
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.store.retain_chunks(retained)
    }
}

#[test]
fn limited_fetches_read_a_stored_block_whole_only_once() {
    let (store, mut driver) =
        (Arc::new(CountingStore::default()), Driver::new(CURRENT_FORMAT, true));
    driver.checkpoint = Checkpoint::new(store.clone());
    let mut positions = Vec::new();
    for record_count in [100, 1, 2, 60] {
        let op = driver.op + 1;
        let sizes = [0, 9, 700, 4092, 9000].into_iter().cycle().take(record_count);
        let records: Vec<_> = sizes.flat_map(|size| create_record(op, size)).collect();
        driver.apply_request(&Request::Append, &records);
        positions.extend((0..=record_count as u32).map(|index| Position::new(op, index)));
    }
    // The block has no record from the last position on.
    positions.pop();
    let queries = positions.into_iter().flat_map(|from| {
        [0, 13, 4096, 9004, 20_000, 1 << 20].map(|max_bytes| {
            let query = encode_message(&Query::LimitedFetch { from, max_bytes }, &[]);
            (driver.log.read(&query), query, from, max_bytes)
        })
    });
    let queries: Vec<_> = queries.collect();
    driver.take_checkpoint();

    for (index, (expected, query, from, max_bytes)) in queries.into_iter().enumerate() {
        let job = driver.log.defer_read(&query, &driver.checkpoint).unwrap().unwrap();

        assert!(job().unwrap() == expected, "from {from}, max_bytes {max_bytes}");
        let read_bytes = store.read_bytes.swap(0, Ordering::Relaxed);
        assert!(
            index == 0 || read_bytes <= max_bytes + (32 << 10),
            "from {from}, max_bytes {max_bytes}: read {read_bytes} bytes"
        );
    }
}

#[test]
fn limited_fetch_names_the_next_blocks_in_memory_and_in_the_history() {
    let mut driver = Driver::new(CURRENT_FORMAT, true);
    // Each block has two ops, and the last one is open.
    for index in 0..23 {
        if index == 6 {
            driver.take_checkpoint();
        }
        driver.apply_request(&Request::Append, &create_record(driver.op + 1, 200_000));
    }
    for (op, expected) in [(2, 3..19), (5, 7..23), (17, 19..24), (23, 0..0)] {
        let from = OpNumber(op).into();
        let query = encode_message(&Query::LimitedFetch { from, max_bytes: 1 << 20 }, &[]);

        let job = driver.log.defer_read(&query, &driver.checkpoint).unwrap();
        let reply = job.map_or_else(|| driver.log.read(&query), |job| job().unwrap());

        let Some((Response::Frames { next_ops, .. }, _)) = decode_message(&reply) else {
            panic!("expected Response::Frames");
        };
        assert_eq!(next_ops, Vec::from_iter(expected.step_by(2).map(OpNumber)), "from op {op}");
    }
}
