//! Takes a replica's timestamps. While no sampler asks for them, each call is one load and one branch.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use vsrlog_core::Action;
use vsrlog_executor::ExecutorCommand;
use vsrlog_format::entry::{Entry, EntryHeader, EntryKind};
use vsrlog_format::message::{BundleReader, Message, Payload, Submission};
use vsrlog_format::stage_records::{
    CommitCause, RequestKey, Stage, StageBatch, StageQuery, StageRecord,
};
use vsrlog_format::storage::{WriteCommand, WriteOperation};
use vsrlog_format::types::{OpNumber, ReplicaId, RequestNumber, SessionId};

use super::clock::convert_instant;
use super::counters::read_process_usage;

/// Recording stops this long after the last query, so a sampler that vanishes leaves no cost.
pub(super) const LEASE_DURATION: Duration = Duration::from_secs(4);
/// The size of the ring buffer, which is 2 MiB.
pub(super) const MAX_RECORD_COUNT: usize = 1 << 16;
/// Bounds the time for which a query occupies the event loop.
const MAX_BATCH_RECORD_COUNT: usize = 1 << 12;
/// Covers the last few acknowledgements of every replica.
const MAX_EVIDENCE_COUNT: usize = 64;
const DISABLED_LEVEL: u8 = u8::MAX;

/// Shared by a replica's threads.
pub(crate) struct StageRecorder {
    replica: ReplicaId,
    run_id: u64,
    /// Changes only while `state` is locked.
    sample_level: AtomicU8,
    state: Mutex<State>,
}

struct State {
    lease_end: Instant,
    records: VecDeque<StageRecord>,
    end_index: u64,
    /// Each cause with the last op that it covers, in order of arrival.
    evidence: VecDeque<(CommitCause, OpNumber)>,
}

impl State {
    fn push_record(&mut self, key: RequestKey, stage: Stage, time: Instant) {
        if self.records.len() == MAX_RECORD_COUNT {
            self.records.pop_front();
        }
        self.records.push_back(StageRecord { key, stage, time_ns: convert_instant(time) });
        self.end_index += 1;
    }

    fn push_evidence(&mut self, cause: CommitCause, op: OpNumber) {
        if self.evidence.len() == MAX_EVIDENCE_COUNT {
            self.evidence.pop_front();
        }
        self.evidence.push_back((cause, op));
    }

    /// Returns the cause that was the last to cover `op` for the first time.
    fn find_commit_cause(&self, op: OpNumber) -> Option<CommitCause> {
        let mut causes = Vec::new();
        for &(cause, last_op) in &self.evidence {
            if last_op >= op && !causes.contains(&cause) {
                causes.push(cause);
            }
        }
        causes.pop()
    }
}

/// The locked state, for the timestamps of one instant.
struct Recording<'a> {
    state: MutexGuard<'a, State>,
    sample_level: u8,
    time: Instant,
}

impl Recording<'_> {
    fn record_request(&mut self, session: SessionId, number: RequestNumber, stage: Stage) {
        let key = RequestKey::new(session, number);
        if key.is_sampled(self.sample_level) {
            self.state.push_record(key, stage, self.time);
        }
    }

    fn record_entries(
        &mut self,
        entries: &[Entry],
        get_stage: impl Fn(&State, &EntryHeader) -> Stage,
    ) {
        for (key, header) in list_sampled_requests(entries, self.sample_level) {
            let stage = get_stage(&self.state, header);
            self.state.push_record(key, stage, self.time);
        }
    }

    fn record_message(&mut self, message: &Message) {
        let notification = CommitCause::Notification(message.sender);
        match &message.payload {
            Payload::Request(request, _) => {
                self.record_request(request.session, request.number, Stage::Received)
            }
            Payload::RequestCopy(copy, _) => {
                self.record_request(copy.session, copy.number, Stage::Received)
            }
            Payload::ForwardedRequest(request, _)
            | Payload::ForwardedChecksum(request, _)
            | Payload::ForwardedAnnouncement(request, _) => {
                self.record_request(request.session, request.number, Stage::Forwarded)
            }
            Payload::Submissions(_, body) => {
                for item in BundleReader::new(body).map_while(Result::ok) {
                    if let Submission::Request(request, _) = item.submission {
                        self.record_request(request.session, request.number, Stage::Forwarded);
                    }
                }
            }
            Payload::Reply(reply, _) => {
                self.record_request(reply.session, reply.number, Stage::Replied)
            }
            Payload::PrepareOk(fields) => {
                self.state.push_evidence(CommitCause::Acknowledgement(message.sender), fields.op)
            }
            Payload::Heartbeat(heartbeat) => {
                self.state.push_evidence(notification, heartbeat.commit)
            }
            Payload::Commit(commit) => self.state.push_evidence(notification, commit.op),
            Payload::Prepare(prepare, _) => self.state.push_evidence(notification, prepare.commit),
            Payload::PrepareHeader(header, _) => {
                self.state.push_evidence(notification, header.prepare.commit)
            }
            _ => {}
        }
    }
}

fn list_sampled_requests(
    entries: &[Entry],
    sample_level: u8,
) -> impl Iterator<Item = (RequestKey, &EntryHeader)> {
    (entries.iter().map(Entry::get_header))
        .filter(|header| header.kind == EntryKind::Request)
        .map(|header| (RequestKey::new(header.session, header.request_number), header))
        .filter(move |(key, _)| key.is_sampled(sample_level))
}

/// The sampled requests of work that has begun.
#[derive(Default)]
pub(crate) struct StartedWork {
    /// Each has the id of its write, or zero.
    keys: Vec<(u64, RequestKey)>,
    /// The id and the last op of each append.
    appends: Vec<(u64, OpNumber)>,
}

impl StageRecorder {
    pub(crate) fn new(replica: ReplicaId) -> Self {
        let (records, evidence) = Default::default();
        Self {
            replica,
            run_id: rand::random(),
            sample_level: AtomicU8::new(DISABLED_LEVEL),
            state: Mutex::new(State { lease_end: Instant::now(), records, end_index: 0, evidence }),
        }
    }

    #[inline]
    fn record_with<T: Default>(&self, record: impl FnOnce(&mut Recording) -> T) -> T {
        if self.sample_level.load(Ordering::Relaxed) == DISABLED_LEVEL {
            return T::default();
        }
        self.begin_recording(Instant::now()).as_mut().map(record).unwrap_or_default()
    }

    /// Returns `None`, and frees the buffer, if the lease has ended before `time`.
    #[cold]
    fn begin_recording(&self, time: Instant) -> Option<Recording<'_>> {
        let mut state = self.lock_state();
        if time >= state.lease_end {
            self.sample_level.store(DISABLED_LEVEL, Ordering::Relaxed);
            (state.records, state.evidence) = Default::default();
            return None;
        }
        Some(Recording { state, sample_level: self.sample_level.load(Ordering::Relaxed), time })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it before the protocol handles `message`, or before the apply thread sends it.
    #[inline]
    pub(crate) fn record_message(&self, message: &Message) {
        self.record_with(|recording| recording.record_message(message));
    }

    /// Call it before `action` of `replica` is performed.
    #[inline]
    pub(crate) fn record_action(&self, action: &Action, replica: &vsrlog_core::Replica) {
        self.record_with(|recording| match action {
            Action::Write(WriteCommand {
                operation: WriteOperation::Append { entries, .. },
                ..
            }) => {
                let is_primary = replica.find_primary_progress().is_some();
                recording.record_entries(entries, |_, header| match is_primary {
                    true => Stage::Ordered { op: header.op, body_bytes: header.body_size },
                    false => Stage::Logged,
                });
            }
            Action::Execute(ExecutorCommand::Apply(entries)) => recording
                .record_entries(entries, |state, header| {
                    Stage::Committed(state.find_commit_cause(header.op))
                }),
            _ => {}
        });
    }

    /// Call it before the writer takes a batch from the front of `queue`.
    #[inline]
    pub(crate) fn begin_write(&self, queue: &VecDeque<WriteCommand>) -> StartedWork {
        self.record_with(|recording| {
            let mut work = StartedWork::default();
            for WriteCommand { id, operation } in queue {
                if let WriteOperation::Append { entries, .. } = operation {
                    let requests = list_sampled_requests(entries, recording.sample_level);
                    work.keys.extend(requests.map(|(key, _)| (*id, key)));
                    work.appends.push((*id, entries.get_last_op()));
                }
            }
            work
        })
    }

    /// Call it when the write of `work` that began at `start_time` has left `queue` unwritten.
    #[inline]
    pub(crate) fn finish_write(
        &self,
        work: StartedWork,
        start_time: Instant,
        queue: &VecDeque<WriteCommand>,
    ) {
        self.record_with(|Recording { state, time, .. }| {
            let is_written = |id: u64| !queue.iter().any(|command| command.id == id);
            for (_, key) in work.keys.into_iter().filter(|&(id, _)| is_written(id)) {
                state.push_record(key, Stage::WriteStarted, start_time);
                state.push_record(key, Stage::Synced, *time);
            }
            if let Some((_, op)) = work.appends.into_iter().rfind(|&(id, _)| is_written(id)) {
                state.push_evidence(CommitCause::Acknowledgement(self.replica), op);
            }
        });
    }

    /// Call it before the apply thread handles `command`.
    #[inline]
    pub(crate) fn begin_execution(&self, command: &ExecutorCommand) -> StartedWork {
        self.record_with(|recording| {
            let ExecutorCommand::Apply(entries) = command else { return StartedWork::default() };
            recording.record_entries(entries, |_, _| Stage::ApplyStarted);
            let requests = list_sampled_requests(entries, recording.sample_level);
            StartedWork { keys: requests.map(|(key, _)| (0, key)).collect(), appends: Vec::new() }
        })
    }

    /// Call it when the apply thread has handled the command of `work`.
    #[inline]
    pub(crate) fn finish_execution(&self, work: StartedWork) {
        self.record_with(|Recording { state, time, .. }| {
            work.keys.into_iter().for_each(|(_, key)| state.push_record(key, Stage::Applied, *time))
        });
    }

    /// Renews the lease at `now`. Several samplers can read the same records, and the lowest level applies.
    pub(crate) fn answer_query(&self, query: StageQuery, now: Instant) -> StageBatch {
        let usage = query.includes_usage.then(read_process_usage);
        let mut state = self.lock_state();
        let sample_level = query.sample_level.min(u64::BITS as u8);
        let is_lease_ending = now + LEASE_DURATION / 2 > state.lease_end;
        if is_lease_ending || sample_level <= self.sample_level.load(Ordering::Relaxed) {
            self.sample_level.store(sample_level, Ordering::Relaxed);
            state.lease_end = now + LEASE_DURATION;
        }
        let record_count = state.records.len();
        state.records.reserve_exact(MAX_RECORD_COUNT - record_count);
        let (oldest_index, end_index) = (state.end_index - record_count as u64, state.end_index);
        let first_index = query.first_index.unwrap_or(end_index).clamp(oldest_index, end_index);
        let records = state.records.range((first_index - oldest_index) as usize..);
        let records = records.take(MAX_BATCH_RECORD_COUNT).copied().collect();
        let time_ns = convert_instant(now);
        StageBatch { run_id: self.run_id, time_ns, first_index, end_index, records, usage }
    }
}
