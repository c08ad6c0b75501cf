//! The interface that an application implements.

use std::any::Any;
use std::fmt;
use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, Snapshot};
use vsrlog_format::access::{CallerName, OperatorAction, Revocation};
use vsrlog_format::entry::Body;
use vsrlog_format::format::{CURRENT_FORMAT, FIRST_FORMAT};
use vsrlog_format::memory::{MemoryBudget, RequestMemory};
use vsrlog_format::message::split_requests;
use vsrlog_format::op_gaps::{NO_GAPS, OpGap, OpGaps};
use vsrlog_format::quorum::INITIAL_VERSION;
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{ClientIdentity, ClientRole, OpNumber, Timestamp};

use crate::age::TimeSteps;
use crate::timer::Deadline;

/// What [`StateMachine::prepare`] has computed for a request.
pub type Prepared = Box<dyn Any + Send>;

/// The position, time and sender of a request. All fields are the same on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ApplyContext {
    /// The request's op number.
    pub op: OpNumber,
    /// The time at which the primary ordered the request. It decreases along the log only where an
    /// operator has reset log time. To expire something, use [`ApplyContext::get_age`].
    pub timestamp: Timestamp,
    /// How long the cluster has run: log time without outages, jumps of the clocks and resets. It never decreases.
    /// [Deadlines](ApplyContext::compute_deadline) refer to it. It is zero for entries before `format` 6.
    pub running_time: Duration,
    /// The active version of the state machine (see [`StateMachine::get_version`]).
    pub version: u32,
    /// The format of the library's replicated state: 1 for an entry that release 0.1.0 wrote, and else 2 to 7.
    pub format: u32,
    /// Tells this op from the same op of another history, as after a rollback of all disks. It is none
    /// before `format` 7.
    pub timeline: TimelineId,
    /// The primary's limit on the history that a replica keeps on its own disk, if it has one. A state
    /// machine should [release](vsrlog_checkpoint::checkpoint::CheckpointWriter::release_history_before) what exceeds it.
    pub history_budget_bytes: Option<u64>,
    /// The owner of the certificate that submitted the request. It depends only on the certificate's role
    /// and name, so it survives a renewal. `certificates::Identity::to_client_identity` computes it.
    pub caller: ClientIdentity,
    /// The name in that certificate. It is empty for a session that a release before 0.3.0 has registered.
    pub caller_name: CallerName,
    /// Whether the primary has replaced the client's request with the empty one, because the
    /// [validator](StateMachine::get_request_validator) or [`StateMachine::check_request_data`] failed, or
    /// because it `exceeds_memory_limit`.
    pub is_refused: bool,
    /// Whether the request is refused because the state would exceed a replica's [`MemoryBudget`]. A request
    /// with [`LimitPolicy::Restrict`](vsrlog_format::memory::LimitPolicy::Restrict) is then usually not replaced.
    pub exceeds_memory_limit: bool,
    pub(crate) time_steps: TimeSteps,
    /// The ops that restores have skipped.
    #[doc(hidden)]
    pub op_gaps: &'static OpGaps,
    /// The address of the validator that has accepted the request, if the request is not empty.
    pub(crate) validator_address: Option<usize>,
}

/// The cluster has activated a version of the state machine that this binary does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has activated state machine version {active}, and this binary supports versions up \
     to {supported}; start a newer binary"
)]
pub struct UnsupportedVersion {
    /// The cluster's version.
    pub active: u32,
    /// The result of [`StateMachine::get_version`].
    pub supported: u32,
}

impl ApplyContext {
    /// Creates a context whose caller is an operator, for tests that call [`StateMachine::apply`] directly.
    /// Its `running_time` is the time from the Unix epoch to `timestamp`.
    pub fn new(op: OpNumber, timestamp: Timestamp) -> Self {
        let caller = ClientIdentity::new(0, true);
        Self {
            op,
            timestamp,
            running_time: Duration::from_nanos(timestamp.0),
            version: INITIAL_VERSION,
            format: CURRENT_FORMAT,
            timeline: TimelineId::NONE,
            caller,
            caller_name: CallerName::UNKNOWN,
            is_refused: false,
            exceeds_memory_limit: false,
            history_budget_bytes: None,
            time_steps: TimeSteps::default(),
            op_gaps: &NO_GAPS,
            validator_address: None,
        }
    }

    /// Returns the current number of an `op` that the request names. It differs only if a restore has given new ops to
    /// this request and to that op, because neither was recorded as committed. Call it before
    /// [`find_lost_history`](Self::find_lost_history).
    pub fn resolve_op(&self, op: OpNumber) -> OpNumber {
        self.op_gaps.resolve_op(op, self.op)
    }

    /// Like [`resolve_op`](Self::resolve_op), but returns `op` in a cluster that release 0.2.0 has restored. It is for
    /// the requests of the plain log and the ledger that did not resolve their ops in that release, and that must replay
    /// as they did.
    #[doc(hidden)]
    pub fn resolve_op_if_enabled(&self, op: OpNumber) -> OpNumber {
        self.op_gaps.resolve_op_if_enabled(op, self.op)
    }

    /// If `op` is not of this cluster's history, returns the fields of the error
    /// `LostHistory`. A request that deletes the data before an op
    /// must refuse such an op, because it may be above data that the caller has not seen.
    ///
    /// The op after the last restored one is valid: its caller has seen nothing that was lost.
    pub fn find_lost_history(&self, op: OpNumber) -> Option<OpGap> {
        self.op_gaps.find_branch_point_before(op, self.op).filter(|gap| op != gap.restored_op + 1)
    }

    /// Returns whether the request may delete data: its caller is an operator, or release 0.1.0 wrote it.
    /// That release had no such rule, and its entries must replay as they executed.
    pub fn has_operator_permission(&self) -> bool {
        self.caller.get_role() == ClientRole::Operator || self.format == FIRST_FORMAT
    }

    /// Returns how old the earlier request at `op` with `timestamp` is at least. Delete data by this
    /// age, and not by a difference of timestamps.
    ///
    /// An outage or a jump of the clocks counts only after the cluster has run for
    /// `clock_jump_grace_ms`, so wrong clocks can be corrected first. A later
    /// call may return less than an earlier one.
    pub fn get_age(&self, op: OpNumber, timestamp: Timestamp) -> Duration {
        self.time_steps.compute_age(self.timestamp, op, timestamp)
    }
}

/// Takes a request and the active version, and returns the reason why the request is invalid. See
/// [`StateMachine::get_request_validator`].
pub type RequestValidator = fn(request: &[u8], version: u32) -> Result<(), String>;

/// A validator and the identity of its code.
#[derive(Clone, Copy, Debug)]
pub struct IdentifiedValidator {
    /// The result of [`StateMachine::get_request_validator`].
    pub function: RequestValidator,
    /// Replicas with equal ids must accept the same requests. The primary asks the others before it admits one.
    pub id: NonZeroU64,
}

/// Selects the requests that may read a checkpoint. See [`StateMachine::get_request_selector`].
///
/// Only clones are equal.
#[derive(Clone)]
pub struct RequestSelector(Arc<RequestPredicate>);

type RequestPredicate = dyn Fn(&[u8]) -> bool + Send + Sync;

impl RequestSelector {
    /// Creates a selector of the requests for which `predicate` returns true. It runs in a protocol step, so it
    /// must be fast, and it gets whatever a client sent.
    pub fn new(predicate: impl Fn(&[u8]) -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(predicate))
    }

    /// Returns the result of the predicate for `request`, or false if it panics.
    pub fn selects_request(&self, request: &[u8]) -> bool {
        catch_unwind(AssertUnwindSafe(|| self.0(request))).unwrap_or(false)
    }
}

impl fmt::Debug for RequestSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RequestSelector")
    }
}

impl PartialEq for RequestSelector {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for RequestSelector {}

/// Selects the certificates that may read the log. See [`StateMachine::get_log_readers`].
///
/// Only clones are equal.
#[derive(Clone)]
pub struct CallerSelector(Arc<dyn Fn(ClientIdentity) -> bool + Send + Sync>);

impl CallerSelector {
    /// Creates a selector of the callers for which `predicate` returns true. It runs in a protocol step, so it must be fast.
    pub fn new(predicate: impl Fn(ClientIdentity) -> bool + Send + Sync + 'static) -> Self {
        Self(Arc::new(predicate))
    }

    /// Returns the result of the predicate for `caller`, or false if it panics.
    pub fn selects_caller(&self, caller: ClientIdentity) -> bool {
        catch_unwind(AssertUnwindSafe(|| self.0(caller))).unwrap_or(false)
    }
}

impl fmt::Debug for CallerSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CallerSelector")
    }
}

impl PartialEq for CallerSelector {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for CallerSelector {}

/// The result of [`StateMachine::read_restricted`].
pub enum ReadAnswer {
    /// The answer, as [`StateMachine::read`] returns one.
    Ready(Vec<u8>),
    /// A job, as [`StateMachine::defer_read`] returns one.
    Deferred(ReadJob),
}

/// Computes the answer to a query on a background thread. See [`StateMachine::defer_read`].
pub type ReadJob = Box<dyn FnOnce() -> Result<Vec<u8>, CheckpointError> + Send>;

/// Fills a cache on a background thread. See [`StateMachine::defer_prefetch`].
pub type PrefetchJob = Box<dyn FnOnce() + Send>;

/// The argument of [`StateMachine::check_data`].
#[derive(Clone, Copy)]
pub enum StoredData<'a> {
    /// A request in the log.
    Request(&'a [u8]),
    /// The latest checkpoint.
    Checkpoint(&'a Checkpoint),
}

/// A deterministic application that every replica runs on the same sequence of requests.
///
/// A replica restores its latest checkpoint, or starts from the initial state if it has none, and
/// applies the log from there. A state that fits in memory needs only the five required methods.
/// The others let a state machine leave most of its state in the checkpoint's chunks, and move work
/// off the path from commit to reply. A state machine around another one implements
/// [`Wrapper`](crate::wrapper::Wrapper) instead.
pub trait StateMachine {
    /// Returns a name of 1 to 32 bytes that none of your other programs has. Data directories, peers,
    /// clients and backups are bound to it, so it must stay the same in every release.
    fn get_name() -> &'static str
    where
        Self: Sized;

    /// Applies a committed request and returns its reply.
    ///
    /// The new state and the reply may depend only on the previous state, `context` and `request`.
    /// `request` is whatever a client sent: answer a malformed one with an error reply, because a
    /// panic would stop every replica.
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8>;

    /// Answers a query from the current state.
    fn read(&self, query: &[u8]) -> Vec<u8>;

    /// Returns the current state, or its changes since the previous capture or restore, for a
    /// checkpoint. For a small state, this is `capture_value_with_comparison(self.clone(), StateComparison::Exact)`.
    ///
    /// Every replica captures at the same ops, and never before the previous snapshot is written.
    /// No request is applied during this call, so leave all slow work to the snapshot.
    fn capture(&mut self) -> Box<dyn Snapshot>;

    /// Replaces the whole state, whatever it is, with that of `checkpoint`. For a small state, this
    /// is `*self = checkpoint.read_value()?`.
    ///
    /// After an error, the next call to the state machine is another `restore`.
    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError>;

    /// Returns the earliest of the [deadlines](ApplyContext::compute_deadline) in the state. Once it is reached,
    /// every replica calls [`apply_timer`](Self::apply_timer) at the same op.
    ///
    /// It is called after each batch of entries, so it must be fast. It may depend only on the replicated state.
    fn find_next_deadline(&self) -> Option<Deadline> {
        None
    }

    /// Handles deadlines that `context` [has reached](ApplyContext::has_reached), and removes them from the state. The
    /// rules of `apply` hold, and `finish_request` follows. `context` has no caller, and no prefetch precedes the call.
    ///
    /// Requests wait during the call, so limit its work: it is repeated while a deadline is reached, up to 100 times a
    /// second. Requests may be applied between a deadline and its call.
    fn apply_timer(&mut self, context: &ApplyContext) {
        let _ = context;
    }

    /// Fails if `data` belongs to another state machine. A data directory of release 0.1.0 has no name,
    /// so before a state machine takes it over, it is shown the checkpoint, or else some requests.
    ///
    /// The default restores a checkpoint, and passes a request to the validator if there is one.
    fn check_data(&mut self, data: StoredData<'_>) -> Result<(), CheckpointError> {
        match data {
            StoredData::Checkpoint(checkpoint) => self.restore(checkpoint),
            StoredData::Request(request) => {
                self.get_replay_validator().map_or(Ok(()), |validate| {
                    validate(request, self.get_version()).map_err(CheckpointError::Fatal)
                })
            }
        }
    }

    /// Returns whether `restore` reads a checkpoint of release 0.1.0 with separate types that never change.
    ///
    /// That checkpoint has no field names, so a later change of a type could misread it. By default, the
    /// cluster therefore replaces it before it admits a request.
    fn supports_first_format() -> bool
    where
        Self: Sized,
    {
        false
    }

    /// Returns whether every build gives the same results for the same log, as the library's plain log does.
    ///
    /// By default a replica compares its results with digests in the log, and takes checkpoints at a shutdown
    /// and when it is idle. Returning true saves that work, and suits a wrapper of the plain log that changes
    /// no result. An application whose code can change must keep the default (`journal/result-digests.md`).
    fn has_fixed_logic() -> bool
    where
        Self: Sized,
    {
        false
    }

    /// Returns whether tests establish that every release gives the earlier results for the requests in a log, and that
    /// `restore` rebuilds the whole state.
    ///
    /// By default, a reply waits for a second commit, of the digest that a quorum has computed for it, and a changed
    /// executable needs a certified checkpoint to end its replay. Returning true turns both off, so a mistake of either
    /// kind can reach clients before a digest shows it (`journal/result-digests.md`).
    fn has_verified_logic() -> bool
    where
        Self: Sized,
    {
        false
    }

    /// Returns the last op of the write-ahead log that has data which the last finished or restored checkpoint
    /// lacks, or 0. A replica whose log contains an op up to this one trims nothing, even if its disk fills.
    ///
    /// It is called at the start, and after each `finish_checkpoint` and `restore`. At the start no checkpoint is
    /// restored yet, so return `OpNumber(u64::MAX)` if the stored one may require ops.
    fn get_last_required_op(&self) -> OpNumber {
        OpNumber(0)
    }

    /// Returns what [`get_last_required_op`](Self::get_last_required_op) would after a restore of `checkpoint`.
    /// Backups keep a log that contains an op up to this one.
    fn read_last_required_op(_checkpoint: &Checkpoint) -> Result<OpNumber, CheckpointError>
    where
        Self: Sized,
    {
        Ok(OpNumber(0))
    }

    /// Returns by how many bytes the checkpoints of the applied requests can exceed those requests, until they are
    /// finished. The disk's reserve holds the size of the requests and this much more.
    ///
    /// It is called after each `finish_request`, `finish_checkpoint` and `restore`, so it must be fast.
    fn get_excess_checkpoint_bytes(&self) -> u64 {
        0
    }

    /// Returns the most memory that `request` takes. Override it if that can exceed twice the size of the request, or
    /// to have requests [refused](ApplyContext::exceeds_memory_limit) by which the state would not fit.
    ///
    /// It runs in the protocol step, so it must be fast, and it gets whatever a client sent.
    fn estimate_request_memory(request: &[u8]) -> RequestMemory
    where
        Self: Sized,
    {
        let _ = request;
        RequestMemory::default()
    }

    /// Sizes the caches so that the state machine takes at most `limit_bytes`, and returns what is left for requests. The
    /// limit differs between replicas and must not affect any reply or snapshot.
    ///
    /// It is called before the first `restore` or `apply`, and after each `finish_request`, `capture`, `finish_checkpoint`
    /// and `restore`, so it must be fast.
    fn fit_memory(&mut self, limit_bytes: u64) -> MemoryBudget {
        MemoryBudget { max_unsaved_bytes: limit_bytes, ..MemoryBudget::UNLIMITED }
    }

    /// Returns the highest version of the behavior that this binary implements.
    ///
    /// A cluster starts in version 1, and activates a higher one through its log once every replica
    /// supports it. To change what a request does, return a higher number here, and keep the old
    /// behavior and snapshot format for requests with a lower [`ApplyContext::version`].
    fn get_version(&self) -> u32 {
        INITIAL_VERSION
    }

    /// Returns a function that tells a client's malformed request from a committed one that this
    /// binary cannot decode. It must be deterministic, and accept in every later version what it
    /// accepts in one.
    ///
    /// The primary calls it before it admits a request: for up to 8 KiB in a protocol step, where it must
    /// be fast, and for more on the thread that applies requests. A refused
    /// request is replaced with the empty one, which [`StateMachine::apply`] must answer with an error.
    /// While replicas run different binaries, one replica of each must accept the request too.
    /// Every replica calls it before each `apply` of a nonempty request, and stops if that is refused.
    fn get_request_validator(&self) -> Option<RequestValidator> {
        None
    }

    /// Returns the validator for requests that are in the log. Override it to accept there what an earlier
    /// release admitted, and [`StateMachine::get_request_validator`] now refuses from clients.
    fn get_replay_validator(&self) -> Option<RequestValidator> {
        self.get_request_validator()
    }

    /// Returns the hash that replicas compare instead of `reply`, or `None` to compare its bytes. A state machine
    /// that wraps a typed one must forward it, because the default ignores the order of every map in a typed reply.
    fn compute_reply_digest(&self, request: &[u8], reply: &[u8]) -> Option<u64> {
        vsrlog_value::compute_digest(crate::typed::find_reply_value(request, reply)?)
    }

    /// Is called before each [`capture`](Self::capture), with the context of the checkpoint's entry, which has no
    /// caller. It may change the state as `apply` does.
    ///
    /// Full disks admit no ordinary request, so a state machine that follows
    /// [`ApplyContext::history_budget_bytes`] should do so here too.
    fn prepare_capture(&mut self, context: &ApplyContext) {
        let _ = context;
    }

    /// Returns whether `request` can free disk space, such as a deletion of history. While disks are full,
    /// the primary admits only such requests, and only from an operator. A new primary takes a checkpoint if one
    /// of them follows the last checkpoint and the state has a history.
    ///
    /// They spend the disks' reserve, so a state machine whose operators also add data should return false for
    /// that. The function runs in the protocol step, and gets whatever a client sent.
    fn frees_space(request: &[u8]) -> bool
    where
        Self: Sized,
    {
        let _ = request;
        true
    }

    /// Reports that the last captured snapshot is written: from now on, the checkpoint that the
    /// prefetch methods receive contains it, so its data may be dropped from memory.
    ///
    /// The time of this call differs between replicas and must not affect any reply or snapshot.
    fn finish_checkpoint(&mut self) {}

    /// Follows each [`StateMachine::apply`], after its reply has been sent and before any other call.
    /// Work on which the reply does not depend can be left until here.
    fn finish_request(&mut self) {}

    /// Receives up to 64 consecutive committed `requests` before the first of them is applied, so that their cache misses
    /// or their reads can overlap. Each is still applied and answered by itself, so no reply waits for a later request.
    ///
    /// This call may change only caches: the batches differ between replicas, and may contain requests that are refused.
    fn prepare_batch(&mut self, requests: &[&[u8]]) {
        let _ = requests;
    }

    /// Does or starts the work for `request` that does not depend on the requests before it, such as
    /// decoding and lookups of immutable data. [`StateMachine::apply_prepared`] receives the result.
    ///
    /// A large request is prepared while it waits for its commit or for earlier requests, and up to 64 consecutive
    /// ones before the first of them is applied. This call may change only caches: other requests are applied in
    /// between, the order differs between replicas, and a view change may discard the request.
    fn prepare(&mut self, request: &Bytes) -> Option<Prepared> {
        let _ = request;
        None
    }

    /// Takes the place of [`StateMachine::apply`] for a request that [`StateMachine::prepare`] has returned
    /// a value for. It must have the same reply and effect.
    fn apply_prepared(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: Prepared,
    ) -> Vec<u8> {
        let _ = prepared;
        self.apply(context, request)
    }

    /// Loads from the latest `checkpoint` whatever the following [`StateMachine::apply`] of `request`
    /// needs. It may change only caches, and is repeated after an error.
    fn prefetch_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let _ = (context, request, checkpoint);
        Ok(())
    }

    /// Does the same for the following [`StateMachine::read`] of `query`.
    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let _ = (query, checkpoint);
        Ok(())
    }

    /// Returns a selector of the requests that the primary passes to [`StateMachine::check_request_data`].
    /// It is called after each `finish_checkpoint` and `restore`.
    fn get_request_selector(&self) -> Option<RequestSelector> {
        None
    }

    /// Reads from the latest `checkpoint` what a later [`StateMachine::prefetch_request`] of `request` would.
    /// It may change only caches, and `request` may never be applied. `context` is that of the last applied entry, without
    /// a caller, and with the earliest timestamp that `request` can get. A read does not wait for a repair.
    ///
    /// A committed request that needs lost data stops all replies, so the primary calls this before it admits a
    /// [selected](StateMachine::get_request_selector) request. While the data is [unavailable](CheckpointError::Unavailable),
    /// the request's session waits and the call is repeated, so cache what has been read. If the data is in the history, and neither a
    /// member nor the archive has it, the request is [refused](ApplyContext::is_refused).
    fn check_request_data(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let _ = (context, request, checkpoint);
        Ok(())
    }

    /// Returns a job that loads into a cache what [`StateMachine::check_request_data`] would read from the
    /// latest `checkpoint`, or `None` if that call would not wait for the disk. The arguments are the same.
    ///
    /// Every replica runs such a job before the primary orders a [selected](StateMachine::get_request_selector)
    /// `request`, so no other request waits for the read. Requests are applied and checkpoints are finished
    /// while the job runs, and this call is then repeated. The job may run late or never, and ignores its errors: the later
    /// calls read what it has not loaded.
    fn defer_prefetch(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Option<PrefetchJob> {
        let _ = (context, request, checkpoint);
        None
    }

    /// Returns a job that answers `query` in place of [`StateMachine::read`], or `None`. Use it for a
    /// query that is slow or waits for I/O: requests are applied while the job runs.
    ///
    /// The job must answer from the state at this call, so it owns or shares immutable data. It may be
    /// dropped without running. If it fails with [`CheckpointError::Unavailable`], the client asks
    /// again. This call may change only caches, and is repeated after an error.
    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        let _ = (query, checkpoint);
        Ok(None)
    }

    /// Answers the `query` of a `caller` that may not see the whole state. It is called first for each query, and
    /// `None` leaves the query to [`defer_read`](Self::defer_read) and [`read`](Self::read). Restrict
    /// [`get_log_readers`](Self::get_log_readers) too.
    fn read_restricted(
        &mut self,
        caller: ClientIdentity,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadAnswer>, CheckpointError> {
        let _ = (caller, query, checkpoint);
        Ok(None)
    }

    /// Returns who may subscribe to the requests in the log, or `None` for every certificate. It is called after each
    /// batch of entries, so return a clone of a stored selector.
    fn get_log_readers(&self) -> Option<CallerSelector> {
        None
    }

    /// Is called at the op of an operator's `action`, for a state machine that keeps an audit log. The rules of `apply` hold, and
    /// `finish_request` follows.
    fn record_operator_action(&mut self, context: &ApplyContext, action: OperatorAction<'_>) {
        let _ = (context, action);
    }
}

/// Answers `query` as a replica does, but on the calling thread. It is meant for tests.
pub fn answer_query(
    state_machine: &mut (impl StateMachine + ?Sized),
    query: &[u8],
    checkpoint: &Checkpoint,
) -> Result<Vec<u8>, CheckpointError> {
    if let Some(job) = state_machine.defer_read(query, checkpoint)? {
        return job();
    }
    state_machine.prefetch_query(query, checkpoint)?;
    Ok(state_machine.read(query))
}

/// Calls [`StateMachine::apply_prepared`] if there is a `prepared` value, and else [`StateMachine::apply`].
pub fn apply_request(
    state_machine: &mut (impl StateMachine + ?Sized),
    context: &ApplyContext,
    request: &[u8],
    prepared: Option<Prepared>,
) -> Vec<u8> {
    match prepared {
        Some(prepared) => state_machine.apply_prepared(context, request, prepared),
        None => state_machine.apply(context, request),
    }
}

/// Returns why `validator` refuses `request` in `version`. A panic is a refusal.
pub fn validate_request(
    validator: Option<RequestValidator>,
    request: &[u8],
    version: u32,
) -> Result<(), String> {
    let validator = validator.filter(|_| Revocation::decode_request(request).is_none());
    catch_unwind(|| validator.map_or(Ok(()), |validator| validator(request, version)))
        .unwrap_or_else(|panic| Err(format!("the validator panicked: {}", describe_panic(&*panic))))
}

/// Returns the body of the `ValidationResult` for the `ValidationQuery` whose body is `requests`.
pub fn validate_requests(
    validator: Option<RequestValidator>,
    requests: &Body,
    version: u32,
) -> Body {
    let is_valid = |request| validate_request(validator, request, version).is_ok();
    Body::new(Vec::from_iter(split_requests(requests).map(is_valid).map(u8::from)))
}

/// Returns the message of a caught panic.
pub fn describe_panic(panic: &(dyn Any + Send)) -> String {
    let text = panic.downcast_ref::<&str>().copied();
    let text = text.or_else(|| panic.downcast_ref::<String>().map(String::as_str));
    text.unwrap_or("the panic payload is not a string").to_owned()
}

/// Returns whether `caller` is an operator and `request` satisfies [`StateMachine::frees_space`], or revokes a key.
pub fn is_deletion(frees_space: fn(&[u8]) -> bool, caller: ClientIdentity, request: &[u8]) -> bool {
    caller.get_role() == ClientRole::Operator
        && (Revocation::decode_request(request).is_some()
            || catch_unwind(|| frees_space(request)).unwrap_or(false))
}
