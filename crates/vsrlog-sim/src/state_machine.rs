//! The application that the simulator replicates: a counter, a hash of all requests, and a few
//! cells that live in the chunks of the checkpoint.
//!
//! Every reply names the exact state that produced it, so linearizability is checked in constant
//! time per call instead of by a search. Each request hashes one cell, which it reads on demand,
//! and replaces or removes another. A wrong chunk therefore changes every later reply.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, Snapshot, StateComparison,
};
use vsrlog_executor::state_machine::{
    ApplyContext, PrefetchJob, Prepared, ReadJob, RequestSelector, StateMachine,
};
use vsrlog_executor::timer::Deadline;
use vsrlog_format::types::ReplicaId;
use vsrlog_format::types::{Checksum, OpNumber};

use crate::application::{Application, ApplicationInstance};
use crate::cluster::CallOptions;
use crate::records::HistoryOptions;
use crate::timers::Timers;

const CELL_COUNT: u64 = 12;
/// The key of the chunk that only a nondeterministic state machine writes, and its first bytes.
const DEVIATION_KEY: u128 = u128::MAX;
pub(crate) const DEVIATION_MARKER: &[u8] = b"deviation";
/// The key of the chunk that holds the number of the instance's checkpoint.
const INSTANCE_KEY: u128 = u128::MAX - 1;
/// The flags in the third word of a request.
const DELETES_HISTORY: u64 = 1;
const CHECKS_HISTORY: u64 = 2;
const STARTS_ENDLESS_TIMER: u64 = 4;

/// The size of the smallest request, query and reply, in bytes.
pub const MIN_PAYLOAD_SIZE: usize = 24;

/// A request or read of a client. Calls are numbered from 0 in the order of their invocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub usize);

/// The state after a prefix of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// The number of executed requests.
    pub version: u64,
    /// A hash of the executed requests, with their op numbers and timestamps.
    pub digest: u64,
}

/// One call of [`StateMachine::apply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Execution {
    pub(crate) call: CallId,
    pub(crate) op: OpNumber,
    pub(crate) context: ApplyContext,
    pub(crate) state: State,
}

/// A way in which the state machine of one replica differs from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Nondeterminism {
    /// The next request leaves an error in the state, which shows in the padding of every reply.
    /// Checkpoints carry it to whoever restores them.
    Replies,
    /// Every snapshot has an additional chunk, which a restore ignores.
    Snapshots,
    /// Like `Replies`, but the error shows only in checkpoints and in the history.
    State,
    /// Like `Replies`, but only after a restore, and with the same error on every host.
    Restore,
}

/// An error with this bit shows in replies.
const REPLY_ERROR_BIT: u64 = 1;

/// A way in which a new binary gives other results for the requests from before its boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangedLogic {
    /// Only checkpoints show the difference.
    State,
    /// The replies and the history show it too.
    Replies,
    /// Like `State`, but the reply at this op shows it.
    OneReply(OpNumber),
}

/// The nondeterminism of a host, with a nonzero value that no other host has.
pub(crate) type Deviation = Rc<Cell<Option<(Nondeterminism, u64)>>>;

/// The values of changed cells by key. `None` is a removal.
type Changes = BTreeMap<u128, Option<u64>>;

/// The state machine of one boot. It records its executions for the checker.
#[derive(Default)]
pub(crate) struct HashChain {
    state: State,
    /// Nonzero once the state is wrong.
    error: u64,
    has_restored: bool,
    /// The first request since the last restore whose reply was wrong.
    pub(crate) first_wrong_op: Option<OpNumber>,
    /// The change of this binary, and the last op that it affects.
    pub(crate) changed_logic: Option<(ChangedLogic, OpNumber)>,
    /// Whether that change has affected the state.
    pub(crate) is_rewritten: bool,
    /// Whether the last captured snapshot differs from the correct one.
    pub(crate) has_divergent_snapshot: bool,
    /// The changes since the last capture, and those of the snapshot that is being written.
    changes: Changes,
    captured_changes: Changes,
    prefetched_cell: Option<u64>,
    /// What the instance has prepared for the request that is being applied.
    instance_value: Option<Prepared>,
    deviation: Deviation,
    supported_version: u32,
    instance: Option<Box<dyn ApplicationInstance>>,
    history: Option<HistoryOptions>,
    timers: Timers,
    /// The versions of the current checkpoint and of the last capture.
    stored_count: u64,
    captured_count: u64,
    /// The records that requests have deleted in the current checkpoint, and in the last capture.
    stored_deleted_count: u64,
    captured_deleted_count: u64,
    /// What the jobs of reads could not read.
    missing_block_ranges: Arc<Mutex<Vec<ChunkId>>>,
    pub(crate) executions: Rc<RefCell<Vec<Execution>>>,
}

impl HashChain {
    pub(crate) fn new(
        deviation: Deviation,
        application: Option<(&Application, ReplicaId)>,
        supported_version: u32,
    ) -> Self {
        let instance = application.map(|(application, id)| application.0.create_instance(id));
        Self { deviation, supported_version, instance, ..Self::default() }
    }

    pub(crate) fn with_history(self, history: Option<HistoryOptions>) -> Self {
        Self { history, ..self }
    }

    pub(crate) fn with_timer_delay(self, delay: Option<Duration>) -> Self {
        Self { timers: Timers::new(delay), ..self }
    }

    pub(crate) fn with_changed_logic(
        self,
        changed_logic: Option<(ChangedLogic, OpNumber)>,
    ) -> Self {
        Self { changed_logic, ..self }
    }

    pub(crate) fn take_missing_block_ranges(&self) -> Vec<ChunkId> {
        std::mem::take(
            &mut self.missing_block_ranges.lock().expect("a violation ends the simulation"),
        )
    }

    pub(crate) fn get_state(&self) -> State {
        self.state
    }

    pub(crate) fn is_divergent(&self) -> bool {
        self.error & REPLY_ERROR_BIT != 0
    }

    /// Returns the error that the next request leaves in the state.
    fn compute_error(&self) -> u64 {
        match self.deviation.get() {
            Some((Nondeterminism::Replies, value)) => value | REPLY_ERROR_BIT,
            Some((Nondeterminism::State, value)) => value.max(2) & !REPLY_ERROR_BIT,
            Some((Nondeterminism::Restore, _)) if self.has_restored => REPLY_ERROR_BIT,
            _ => self.error,
        }
    }

    fn find_deviation(&self, kind: Nondeterminism) -> Option<u64> {
        self.deviation.get().filter(|&(other, _)| other == kind).map(|(_, value)| value)
    }

    fn encode_reply(&self, request: &[u8]) -> Vec<u8> {
        let words = [get_word(request, 0), self.state.version, self.state.digest];
        let mut reply = encode_words(words, get_word(request, 1) as usize);
        if self.is_divergent() {
            reply.put_u64_le(self.error);
        }
        reply
    }

    /// Reads the cell that `request` selects.
    fn read_cell(
        &self,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<u64>, CheckpointError> {
        let key = u128::from(get_word(request, 0) % CELL_COUNT);
        if let Some(&value) = self.changes.get(&key).or(self.captured_changes.get(&key)) {
            return Ok(value);
        }
        let Some((_, size)) = checkpoint.iter_chunks(key..=key).next() else { return Ok(None) };
        Ok(Some(get_word(&checkpoint.read_ranges(&[(key, size - 8..size)])?[0], 0)))
    }
}

impl StateMachine for HashChain {
    fn get_name() -> &'static str {
        "hash-chain"
    }

    fn get_last_required_op(&self) -> OpNumber {
        OpNumber(self.history.map_or(0, |options| options.last_required_op))
    }

    fn frees_space(request: &[u8]) -> bool {
        has_flag(request, DELETES_HISTORY)
    }

    fn get_request_selector(&self) -> Option<RequestSelector> {
        let has_selector = self.history.is_some_and(|options| options.has_request_selector);
        has_selector.then(|| RequestSelector::new(|request| has_flag(request, CHECKS_HISTORY)))
    }

    /// The job has no cache to fill, because a read takes no simulated time.
    fn defer_prefetch(
        &mut self,
        _: &ApplyContext,
        _: &[u8],
        _: &Checkpoint,
    ) -> Option<PrefetchJob> {
        Some(Box::new(|| {}))
    }

    fn check_request_data(
        &mut self,
        _: &ApplyContext,
        _: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.history
            .map_or(Ok(()), |options| options.check_resident_records(checkpoint, self.stored_count))
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        assert!(context.version <= self.supported_version, "a binary applies a later version");
        let salt = self.state.digest
            ^ u64::from(context.version)
            ^ context.op.0.rotate_left(32)
            ^ context.timestamp.0;
        let salt = salt.wrapping_add(self.prefetched_cell.take().unwrap_or(0));
        let salt = salt ^ self.timers.get_digest();
        self.timers.record_request(context, has_flag(request, STARTS_ENDLESS_TIMER));
        let digest = get_word(&Checksum::compute_salted(salt, request).0, 0);
        if let Some(history) = self.history.as_mut().filter(|_| Self::frees_space(request)) {
            history.deleted_count = self.state.version;
        }
        self.state = State { version: self.state.version + 1, digest };
        // Values repeat, so that keys share chunks and freed chunks are written again.
        let value = (digest >> 32) % 32;
        self.changes.insert(u128::from(digest % CELL_COUNT), (value >= 6).then_some(value));
        self.error = self.compute_error();
        if let Some((change, _)) = self.changed_logic.filter(|&(_, op)| context.op <= op) {
            self.is_rewritten = true;
            match change {
                ChangedLogic::State => {}
                ChangedLogic::Replies => self.error |= REPLY_ERROR_BIT,
                ChangedLogic::OneReply(op) => self.error = u64::from(op == context.op),
            }
        }
        self.first_wrong_op = self.first_wrong_op.or(self.is_divergent().then_some(context.op));
        if let Some(instance) = &mut self.instance {
            instance.apply_call(context, get_call(request), self.instance_value.take());
        }
        self.executions.borrow_mut().push(Execution {
            call: get_call(request),
            op: context.op,
            context: *context,
            state: self.state,
        });
        self.encode_reply(request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.encode_reply(query)
    }

    fn find_next_deadline(&self) -> Option<Deadline> {
        match &self.instance {
            Some(instance) => instance.find_next_deadline(),
            None => self.timers.find_next_deadline(),
        }
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        match &mut self.instance {
            Some(instance) => instance.apply_timer(context),
            None => self.timers.fire_timers(context),
        }
    }

    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.instance.iter_mut().for_each(|instance| instance.prepare_capture(context));
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        assert!(self.captured_changes.is_empty(), "capture before the last snapshot is written");
        self.captured_changes = std::mem::take(&mut self.changes);
        let (changes, State { version, digest }) = (self.captured_changes.clone(), self.state);
        let (error, history, timers) = (self.error, self.history, self.timers.clone());
        let deleted_count = history.map_or(0, |options| options.deleted_count);
        self.captured_deleted_count = deleted_count;
        let versions = std::mem::replace(&mut self.captured_count, version)..version;
        let deviation = self
            .find_deviation(Nondeterminism::Snapshots)
            .unwrap_or(error | u64::from(self.is_rewritten));
        self.has_divergent_snapshot = deviation != 0;
        let (instance_number, mut write_instance) =
            self.instance.as_mut().map(|instance| instance.capture_state()).unzip();
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            if let Some(number) = instance_number {
                write_instance.take().into_iter().for_each(|write| write());
                writer.write_chunk(INSTANCE_KEY, &(number as u64).to_le_bytes())?;
            }
            for (&key, value) in &changes {
                match *value {
                    Some(value) => writer.write_chunk(key, &encode_cell(value))?,
                    None => writer.remove_chunk(key),
                }
            }
            // A snapshot that merges changes reads the previous checkpoint.
            let previous = writer.get_previous();
            if let Some((key, _)) = previous.iter_chunks(0..=u128::from(digest % 2)).next() {
                previous.read_chunk(key)?;
            }
            history
                .map_or(Ok(()), |options| options.write_records(writer, versions.clone(), error))?;
            timers.write_to(writer)?;
            writer.remove_chunk(DEVIATION_KEY);
            if deviation != 0 {
                let bytes = [DEVIATION_MARKER, &deviation.to_le_bytes()].concat();
                writer.write_chunk(DEVIATION_KEY, &bytes)?;
            }
            writer.write_value_with_comparison(
                &[version, digest, error, deleted_count],
                StateComparison::Exact,
            )
        })
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        // A failed restore may leave any state behind, so this one leaves a wrong one.
        (self.state, self.changes, self.captured_changes) = Default::default();
        (self.is_rewritten, self.first_wrong_op) = (false, None);
        let [version, digest, error, deleted_count] = checkpoint.read_value()?;
        self.history = self.history.map(|options| HistoryOptions { deleted_count, ..options });
        (self.stored_deleted_count, self.captured_deleted_count) = (deleted_count, deleted_count);
        (self.state, self.error) = (State { version, digest }, error);
        (self.stored_count, self.captured_count, self.has_restored) = (version, version, true);
        self.timers.restore_from(checkpoint)?;
        if let Some(instance) = &mut self.instance {
            instance.restore_state(get_word(&checkpoint.read_chunk(INSTANCE_KEY)?, 0) as usize);
        }
        Ok(())
    }

    fn get_version(&self) -> u32 {
        self.supported_version
    }

    fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
        // A call between a prefetch and its request would change the next reply.
        self.prefetched_cell = None;
        let instance = self.instance.as_mut().filter(|_| !request.is_empty());
        let instance_value = instance.and_then(|instance| instance.prepare_call(get_call(request)));
        Some(Box::new((request.clone(), instance_value)))
    }

    fn apply_prepared(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Prepared,
    ) -> Vec<u8> {
        let prepared_request: Bytes;
        (prepared_request, self.instance_value) =
            *prepared.downcast().expect("`prepare` created it");
        assert!(prepared_request == request, "op {} gets another request's value", context.op);
        self.apply(context, request)
    }

    fn finish_checkpoint(&mut self) {
        self.captured_changes.clear();
        self.stored_count = self.captured_count;
        self.stored_deleted_count = self.captured_deleted_count;
        self.instance.iter_mut().for_each(|instance| instance.finish_checkpoint());
    }

    fn prefetch_request(
        &mut self,
        _: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let (counts, seed) = ((self.stored_count, self.state.version), self.state.digest);
        let history = self
            .history
            .filter(|options| !options.has_request_selector || has_flag(request, CHECKS_HISTORY));
        history
            .map_or(Ok(()), |options| options.check_resident_record(checkpoint, counts, seed))?;
        self.prefetched_cell = self.read_cell(request, checkpoint)?;
        Ok(())
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.read_cell(query, checkpoint)?;
        let (call, version) = (get_call(query), self.state.version);
        self.instance.iter_mut().for_each(|instance| instance.answer_call(call, version));
        Ok(())
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        if get_call(query).0 % 3 != 1 {
            return Ok(None);
        }
        self.prefetch_query(query, checkpoint)?;
        let answer = self.read(query);
        let deleted_count = self.stored_deleted_count;
        let options = self.history.map(|options| HistoryOptions { deleted_count, ..options });
        let (history, stored_count) = (checkpoint.get_history(), self.stored_count);
        let version = (self.state.digest ^ get_word(query, 0)) % (stored_count + 1);
        let missing_block_ranges = Arc::clone(&self.missing_block_ranges);
        // The answer does not wait for the record, because the archive may be down.
        Ok(Some(Box::new(move || {
            match options
                .map_or(Ok(()), |options| options.check_record(&history, stored_count, version))
            {
                Err(CheckpointError::Unavailable(id)) => {
                    missing_block_ranges.lock().expect("a violation ends the simulation").push(id)
                }
                result => result?,
            }
            Ok(answer)
        })))
    }
}

/// Returns the chunk of a cell: its value, repeated. A few chunks span several disk blocks.
fn encode_cell(value: u64) -> Vec<u8> {
    value.to_le_bytes().repeat(if value >= 30 { 1100 } else { value as usize })
}

/// Encodes a request or query.
pub(crate) fn encode_call(call: CallId, options: CallOptions) -> Bytes {
    let flags = u64::from(options.deletes_history) * DELETES_HISTORY
        + u64::from(options.checks_history) * CHECKS_HISTORY
        + u64::from(options.starts_endless_timer) * STARTS_ENDLESS_TIMER;
    let words = [call.0 as u64, options.reply_size as u64, flags];
    encode_words(words, options.request_size).into()
}

/// Returns the call that `reply` answers and the state that it reports.
pub(crate) fn decode_reply(reply: &[u8]) -> (CallId, State) {
    let state = State { version: get_word(reply, 1), digest: get_word(reply, 2) };
    (get_call(reply), state)
}

/// The padding is nonzero, so that a zeroed disk block always damages the body.
fn encode_words(words: [u64; 3], size: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size.max(MIN_PAYLOAD_SIZE));
    words.into_iter().for_each(|word| bytes.put_u64_le(word));
    bytes.resize(size.max(MIN_PAYLOAD_SIZE), words[0] as u8 | 0x80);
    bytes
}

fn has_flag(request: &[u8], flag: u64) -> bool {
    request.len() >= MIN_PAYLOAD_SIZE && get_word(request, 2) & flag != 0
}

fn get_call(bytes: &[u8]) -> CallId {
    CallId(get_word(bytes, 0) as usize)
}

fn get_word(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[index])
}
