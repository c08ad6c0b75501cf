//! Checks a state machine against the contract of [`StateMachine`], without a cluster.
//!
//! A reference instance runs a script of requests, queries and checkpoints in the simplest schedule
//! and leaves a transcript. Each [`Rule`] then runs the script on a new instance, changes one thing
//! that real replicas may do differently, and must leave the same transcript.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointError, CheckpointWriter, ChunkId, ChunkStore, MemoryChunkStore, Snapshot,
};
use vsrlog_client_core::Reply;
use vsrlog_client_core::workload::{Rng, Workload};
use vsrlog_executor::state_machine::{
    ApplyContext, Prepared, StateMachine, answer_query, apply_request,
};
use vsrlog_executor::timer::Deadline;
use vsrlog_executor::typed::find_output_error;
use vsrlog_format::types::{OpNumber, Timestamp};

use crate::replica::describe_panic;

const REQUEST_COUNT: usize = 1000;
/// The mean number of requests between two checkpoints.
const CHECKPOINT_PERIOD: usize = 50;
/// The first timestamp of the script: 2026-01-01, so that a seed does not depend on the clock.
const START_TIME: Timestamp = Timestamp(1_767_225_600_000_000_000);

/// A part of the contract, and the run that checks it. `Display` states the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Rule {
    /// The first run, with the checks of the workload.
    #[error("the workload must run without an error or a panic")]
    Workload,
    /// A second instance in the same schedule.
    #[error(
        "results may depend only on the requests and their contexts, not on a clock, random \
         numbers or the order of a HashMap"
    )]
    Determinism,
    /// A new instance is restored from each checkpoint.
    #[error("restore must rebuild the whole state from the checkpoint")]
    Restore,
    /// An instance that has applied later requests is restored from each checkpoint.
    #[error("restore must discard the previous state")]
    RestoreOverState,
    /// Snapshots are written and finished while later requests are applied.
    #[error("later requests must not change a snapshot, and finish_checkpoint no result")]
    DelayedCheckpoint,
    /// Requests are prepared, also some that are never applied, and other queries are answered.
    #[error(
        "prepare, prefetches and reads may change only caches, and apply_prepared must equal apply"
    )]
    Caches,
    /// Reads and writes of chunks fail, and their calls are repeated. A snapshot is also written again
    /// after it has succeeded.
    #[error("a CheckpointError must be passed on, and a repeated call or snapshot must start over")]
    StoreErrors,
    /// Inputs are cut, extended or changed. Only panics count.
    #[error("a malformed request or query must get a reply, not a panic")]
    MalformedInput,
}

/// The first violation that [`check_conformance`] found.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
#[error("{rule}: at op {op} of seed {seed}, {observation}")]
#[non_exhaustive]
pub struct ConformanceError {
    /// The violated rule.
    pub rule: Rule,
    /// The seed.
    pub seed: u64,
    /// The op at which the violation became visible.
    pub op: OpNumber,
    /// The differing results, the error or the panic message.
    pub observation: String,
}

/// The same as `Display`, because a test prints this form after `?` or `unwrap`.
impl fmt::Debug for ConformanceError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Runs 1,000 requests of `workload`, with queries, timers and about 20 checkpoints, under every [`Rule`].
pub fn check_conformance<S: StateMachine>(
    seed: u64,
    create_state_machine: impl Fn() -> S,
    mut workload: impl Workload<S>,
) -> Result<(), ConformanceError> {
    let mut script = Vec::new();
    for rule in [
        Rule::Workload,
        Rule::Determinism,
        Rule::Restore,
        Rule::RestoreOverState,
        Rule::DelayedCheckpoint,
        Rule::Caches,
        Rule::StoreErrors,
        Rule::MalformedInput,
    ] {
        let store = Arc::new(FailingStore::default());
        let mut run = Run {
            rule,
            rng: Rng::with_seed(seed).fork(),
            op: OpNumber(0),
            state_machine: create_state_machine(),
            checkpoint: Checkpoint::new(store.clone()),
            store,
            prepared: None,
            snapshot: None,
            written_checkpoint: None,
        };
        let result = catch_unwind(AssertUnwindSafe(|| match rule {
            Rule::Workload => run.record_script(&mut workload, &mut script),
            Rule::MalformedInput => run.apply_malformed_inputs(&script),
            _ => run.replay_script(&script, &create_state_machine, &workload),
        }));
        result
            .unwrap_or_else(|panic| Err(format!("it panicked: {}", describe_panic(&*panic))))
            .map_err(|observation| ConformanceError { rule, seed, op: run.op, observation })?;
    }
    Ok(())
}

/// Perhaps a timer, a request, a query after it, perhaps a checkpoint, and the reference's results.
struct Step {
    /// The earliest deadline before the step.
    deadline: Option<Deadline>,
    timer_context: Option<ApplyContext>,
    context: ApplyContext,
    request: Bytes,
    reply: Bytes,
    query: Bytes,
    answer: Bytes,
    checkpoint_root: Option<ChunkId>,
}

/// One pass over the script. An error is the text of an observation.
struct Run<S> {
    rule: Rule,
    rng: Rng,
    op: OpNumber,
    state_machine: S,
    store: Arc<FailingStore>,
    /// What the prefetch methods see.
    checkpoint: Checkpoint,
    /// For the next request.
    prepared: Option<Prepared>,
    /// The captured snapshot, and the root that it must yield.
    snapshot: Option<(Box<dyn Snapshot>, ChunkId)>,
    written_checkpoint: Option<Checkpoint>,
}

impl<S: StateMachine> Run<S> {
    fn record_script(
        &mut self,
        workload: &mut impl Workload<S>,
        script: &mut Vec<Step>,
    ) -> Result<(), String> {
        let mut context = ApplyContext::new(OpNumber(0), START_TIME);
        let first_version = context.version;
        let added_version_count = self.state_machine.get_version().saturating_sub(first_version);
        for index in 0..REQUEST_COUNT {
            // Each version gets an equal part of the script, as in a cluster that is upgraded.
            let version_index = index * (added_version_count as usize + 1) / REQUEST_COUNT;
            context.version = first_version + version_index as u32;
            // Other entries take ops too, and time advances by anything up to about a minute.
            let max_delay_ns = 1 << self.rng.u32(..36);
            context.op = context.op + self.rng.u64(1..=2);
            context.timestamp.0 += self.rng.u64(..max_delay_ns);
            context.running_time = Duration::from_nanos(context.timestamp.0 - START_TIME.0);
            let deadline = self.state_machine.find_next_deadline();
            let mut timer_context = None;
            // In a cluster too, a request may precede the timer of a reached deadline.
            if deadline.is_some_and(|deadline| context.has_reached(deadline))
                && self.rng.u8(..4) > 0
            {
                let timer_context = timer_context.insert(context);
                timer_context.caller = Default::default();
                self.apply_timer(timer_context);
                workload.check_state(&self.state_machine);
                context.op = context.op + 1;
            }
            let request = Bytes::from(workload.create_request(&mut self.rng));
            let reply = self.apply_request(&context, &request)?;
            find_output_error(&reply).map_or(Ok(()), Err)?;
            workload.check_state(&self.state_machine);
            workload.record_reply(&request, Ok(Reply::new(context.op, reply.clone())));
            let query = Bytes::from(workload.create_query(&mut self.rng));
            let answer = self.answer_query(&query)?;
            find_output_error(&answer).map_or(Ok(()), Err)?;
            workload.record_answer(&query, Ok(Reply::new(context.op, answer.clone())));
            let mut checkpoint_root = None;
            if self.rng.usize(..CHECKPOINT_PERIOD) == 0 {
                let snapshot = self.capture_state(&context);
                checkpoint_root = Some(self.write_snapshot(snapshot)?);
                self.finish_checkpoint()?;
            }
            script.push(Step {
                deadline,
                timer_context,
                context,
                request,
                reply,
                query,
                answer,
                checkpoint_root,
            });
            context.op = context.op + u64::from(checkpoint_root.is_some());
        }
        Ok(())
    }

    fn replay_script(
        &mut self,
        script: &[Step],
        create_state_machine: impl Fn() -> S,
        workload: &impl Workload<S>,
    ) -> Result<(), String> {
        let mut next_prepared = None;
        for (index, step) in script.iter().enumerate() {
            if self.rule == Rule::Caches {
                let other = &script[self.rng.usize(..script.len())];
                self.answer_query(&other.query)?;
                // A request is prepared before the previous one is applied, or not at all.
                self.prepared = next_prepared.take();
                let next_step = script.get(index + 1).filter(|_| self.rng.u8(..4) > 0);
                next_prepared =
                    next_step.and_then(|step| self.state_machine.prepare(&step.request));
                if self.rng.bool() {
                    self.state_machine.prepare(&other.request);
                    let requests = script[index..].iter().take(3).map(|step| &step.request[..]);
                    self.state_machine.prepare_batch(&Vec::from_iter(requests));
                }
            }
            let (deadline, expected) = (self.state_machine.find_next_deadline(), step.deadline);
            if deadline != expected {
                return Err(format!(
                    "the next deadline is {deadline:?}, but was {expected:?} in the first run"
                ));
            }
            step.timer_context.inspect(|context| self.apply_timer(context));
            let reply = self.apply_request(&step.context, &step.request)?;
            compare_results(&step.request, &step.reply, &reply)?;
            if self.rule != Rule::Caches || self.rng.bool() {
                compare_results(&step.query, &step.answer, &self.answer_query(&step.query)?)?;
            }
            match self.rng.usize(..CHECKPOINT_PERIOD / 2) {
                0 => self.write_captured_snapshot()?,
                1 => self.finish_checkpoint()?,
                _ => {}
            }
            let Some(root) = step.checkpoint_root else { continue };
            self.finish_checkpoint()?;
            self.snapshot = Some((self.capture_state(&step.context), root));
            if self.rule != Rule::DelayedCheckpoint {
                self.finish_checkpoint()?;
            }
            match self.rule {
                Rule::Restore | Rule::StoreErrors => self.state_machine = create_state_machine(),
                Rule::RestoreOverState => self.disturb_state(&script[index + 1..])?,
                _ => continue,
            }
            let Self { state_machine, checkpoint, store, rule, .. } = self;
            store.repeat_call(*rule, "restore", || state_machine.restore(checkpoint))?;
            workload.check_state(state_machine);
        }
        self.finish_checkpoint()
    }

    /// Leaves the state of a replica whose work a state transfer supersedes.
    fn disturb_state(&mut self, later_steps: &[Step]) -> Result<(), String> {
        let mut checkpoint_op_count = 0;
        for (index, step) in later_steps.iter().take(CHECKPOINT_PERIOD).enumerate() {
            let mut context = step.context;
            context.op = context.op + checkpoint_op_count;
            self.apply_request(&context, &step.request)?;
            if index == CHECKPOINT_PERIOD / 2 && self.rng.bool() {
                drop(self.capture_state(&context));
                checkpoint_op_count += 1;
            }
        }
        Ok(())
    }

    fn apply_malformed_inputs(&mut self, script: &[Step]) -> Result<(), String> {
        for Step { timer_context, context, request, query, .. } in script {
            timer_context.inspect(|context| self.apply_timer(context));
            let (request, query) = (self.damage_input(request), self.damage_input(query));
            self.prepared = self.state_machine.prepare(&request.clone().into());
            self.apply_request(context, &request)?;
            self.answer_query(&query)?;
        }
        Ok(())
    }

    fn damage_input(&mut self, input: &[u8]) -> Vec<u8> {
        let (mut bytes, index) = (input.to_vec(), self.rng.usize(..=input.len()));
        match self.rng.u8(..4) {
            0 => bytes.truncate(index),
            1 => bytes.insert(index, self.rng.u8(..)),
            2 => bytes.iter_mut().skip(index).take(1).for_each(|byte| *byte = self.rng.u8(..)),
            _ => {}
        }
        bytes
    }

    fn apply_request(&mut self, context: &ApplyContext, request: &[u8]) -> Result<Bytes, String> {
        self.op = context.op;
        let Self { state_machine, checkpoint, store, rule, prepared, .. } = self;
        let prefetch = || state_machine.prefetch_request(context, request, checkpoint);
        store.repeat_call(*rule, "prefetch_request", prefetch)?;
        let reply = apply_request(state_machine, context, request, prepared.take());
        state_machine.finish_request();
        Ok(reply.into())
    }

    fn apply_timer(&mut self, context: &ApplyContext) {
        self.op = context.op;
        if self
            .state_machine
            .find_next_deadline()
            .is_some_and(|deadline| context.has_reached(deadline))
        {
            self.state_machine.apply_timer(context);
            self.state_machine.finish_request();
        }
    }

    fn answer_query(&mut self, query: &[u8]) -> Result<Bytes, String> {
        let Self { state_machine, checkpoint, store, rule, .. } = self;
        let answer = || answer_query(state_machine, query, checkpoint);
        Ok(store.repeat_call(*rule, "prefetch_query or defer_read", answer)?.into())
    }

    /// Captures at a checkpoint's entry that follows the request with `request_context`.
    fn capture_state(&mut self, request_context: &ApplyContext) -> Box<dyn Snapshot> {
        let mut context = *request_context;
        (context.op, context.caller) = (context.op + 1, Default::default());
        self.state_machine.prepare_capture(&context);
        self.state_machine.capture()
    }

    fn write_snapshot(&mut self, mut snapshot: Box<dyn Snapshot>) -> Result<ChunkId, String> {
        let mut write_checkpoint = || {
            self.store.repeat_call(self.rule, "the snapshot", || {
                let mut writer = CheckpointWriter::new(&self.checkpoint);
                snapshot.write_to(&mut writer).and_then(|()| writer.finish_checkpoint())
            })
        };
        let (checkpoint, root) = write_checkpoint()?;
        if self.rule == Rule::StoreErrors && write_checkpoint()?.1 != root {
            return Err("the snapshot wrote another checkpoint when it was repeated".to_owned());
        }
        self.written_checkpoint = Some(checkpoint);
        Ok(root)
    }

    fn write_captured_snapshot(&mut self) -> Result<(), String> {
        let Some((snapshot, expected_root)) = self.snapshot.take() else { return Ok(()) };
        match self.write_snapshot(snapshot)? == expected_root {
            true => Ok(()),
            false => Err("the checkpoint differs from that of the first run".to_owned()),
        }
    }

    fn finish_checkpoint(&mut self) -> Result<(), String> {
        self.write_captured_snapshot()?;
        if let Some(checkpoint) = self.written_checkpoint.take() {
            self.checkpoint = checkpoint;
            self.state_machine.finish_checkpoint();
        }
        Ok(())
    }
}

fn compare_results(input: &Bytes, expected: &Bytes, actual: &Bytes) -> Result<(), String> {
    if expected == actual {
        return Ok(());
    }
    let [input, expected, actual] = [input, expected, actual].map(Excerpt);
    Err(format!("the result of {input} is {actual}, but was {expected} in the first run"))
}

struct Excerpt<'a>(&'a Bytes);

impl fmt::Display for Excerpt<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.len() {
            ..=200 => write!(formatter, "{:?}", self.0),
            size => write!(formatter, "{:?}... ({size} bytes)", self.0.slice(..200)),
        }
    }
}

/// A store in which one chosen read or write fails.
#[derive(Default)]
struct FailingStore {
    chunks: MemoryChunkStore,
    /// The access that reduces this from 1 to 0 fails.
    countdown: AtomicUsize,
    /// After a failed read in the current attempt, its ranges that no later read has overlapped.
    unread_ranges: Mutex<Option<Vec<ChunkRange>>>,
}

type ChunkRange = (ChunkId, Range<usize>);

impl FailingStore {
    /// Calls `call`. Under [`Rule::StoreErrors`], its 1st, 2nd, 4th... access fails, until an attempt
    /// ends before the failing access. An attempt may succeed after a failed read only if it has read a
    /// part of each of its ranges again, as after a failed read-ahead.
    fn repeat_call<T>(
        &self,
        rule: Rule,
        name: &str,
        mut call: impl FnMut() -> Result<T, CheckpointError>,
    ) -> Result<T, String> {
        let mut countdown = usize::from(rule == Rule::StoreErrors);
        loop {
            self.countdown.store(countdown, Ordering::Relaxed);
            let result = call();
            let has_failed = self.countdown.swap(0, Ordering::Relaxed) == 0 && countdown > 0;
            let is_reread =
                self.lock_unread_ranges().take().is_some_and(|ranges| ranges.is_empty());
            match result {
                Ok(_) if has_failed && !is_reread => {
                    return Err(format!("{name} ignored an error of the store"));
                }
                Ok(value) => return Ok(value),
                Err(CheckpointError::Unavailable(_) | CheckpointError::DiskFull) if has_failed => {}
                Err(error) => return Err(format!("{name} failed fatally: {error}")),
            }
            countdown *= 2;
        }
    }

    fn lock_unread_ranges(&self) -> MutexGuard<'_, Option<Vec<ChunkRange>>> {
        self.unread_ranges.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn is_failing(&self) -> bool {
        let decrement = |countdown: usize| countdown.checked_sub(1);
        self.countdown.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement) == Ok(1)
    }
}

impl ChunkStore for FailingStore {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.chunks.contains_chunk(id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        match self.is_failing() {
            true => Err(CheckpointError::DiskFull),
            false => self.chunks.write_chunk(id, bytes),
        }
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let mut unread_ranges = self.lock_unread_ranges();
        if let Some(&(id, _)) = ranges.first()
            && self.is_failing()
        {
            *unread_ranges = Some(ranges.to_vec());
            return Err(CheckpointError::Unavailable(id));
        }
        if let Some(unread_ranges) = unread_ranges.as_mut() {
            for (id, range) in ranges {
                unread_ranges.retain(|(unread_id, unread)| {
                    unread_id != id || unread.end <= range.start || range.end <= unread.start
                });
            }
        }
        self.chunks.read_ranges(ranges)
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        Ok(())
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.chunks.retain_chunks(retained)
    }
}
