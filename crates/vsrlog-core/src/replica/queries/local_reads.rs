//! Reads that a replica answers without its peers: stale reads, and entries for subscribers.
//!
//! Only a verified replica answers, or one whose entries an import needs (see `required_log`), and
//! only from ops that it knows to be committed, so an answer
//! may be old but is never revoked. Each read is a long poll: it waits a short time for its op and
//! is then rejected, so that the client can try another replica. No state outlives a poll, which is
//! why a slow subscriber costs a replica nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use vsrlog_format::entry::{Body, EntryRange};
use vsrlog_format::message::{CheckOp, LostHistory, RecoveryState, StaleRead};
use vsrlog_format::message::{LogTrimmed, Payload, ReadReply, RejectionReason, RequestEntries};
use vsrlog_format::op_gaps::{OpGap, OpGaps};
use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::{
    ClientAddress, ClientIdentity, ConnectionId, Instant, OpNumber, SessionId,
};

use crate::replica::action::Actions;
use crate::replica::consensus::state::log::Reader;
use crate::replica::context::{LogContext, StepContext};
use crate::replica::log_repair::repair::Repair;
use crate::replica::queries::Queries;
use crate::replica::state::StateManager;

/// Below a client's default retry timeout, so that a waiting poll is not repeated.
const POLL_TIMEOUT: Duration = Duration::from_millis(200);
/// A poll for this op waits for its expiry, because an immediate rejection would make the client spin.
const UNREACHABLE_OP: OpNumber = OpNumber(u64::MAX);

#[derive(Clone, Debug)]
struct Poll {
    connection: ConnectionId,
    caller: ClientIdentity,
    read_id: u64,
    /// A stored op, or [`UNREACHABLE_OP`].
    op: OpNumber,
    /// Empty in a request for entries.
    query: Bytes,
    expiry_time: Instant,
}

/// Polls in the order of their expiry.
#[derive(Clone, Debug, Default)]
struct PollQueue {
    polls: VecDeque<Poll>,
    /// No poll waits for a lower op, so most events need no scan.
    lowest_op: OpNumber,
}

impl PollQueue {
    fn push_poll(&mut self, poll: Poll) {
        self.lowest_op = self.lowest_op.min(poll.op);
        self.polls.push_back(poll);
    }

    fn take_ready(&mut self, reached_op: OpNumber) -> VecDeque<Poll> {
        if self.polls.is_empty() || reached_op < self.lowest_op {
            return VecDeque::new();
        }
        let (ready, waiting) = self.polls.drain(..).partition(|poll| poll.op <= reached_op);
        self.polls = waiting;
        self.lowest_op = self.polls.iter().map(|poll| poll.op).min().unwrap_or_default();
        ready
    }

    /// Returns the index of the oldest poll of the connection whose id follows `previous`, cyclically.
    fn find_next_turn(&self, previous: ConnectionId) -> Option<usize> {
        let get_order = |connection| (connection <= previous, connection);
        (0..self.polls.len()).min_by_key(|&index| get_order(self.polls[index].connection))
    }

    fn pop_expired(&mut self, now: Instant) -> Option<Poll> {
        self.polls.pop_front_if(|poll| poll.expiry_time <= now)
    }
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct LocalReads {
    stale_reads: PollQueue,
    entry_requests: PollQueue,
    /// Requests for committed entries that are not cached. They share one disk read at a time, so
    /// that subscribers cannot crowd out repair and replay, and connections take turns.
    stored_entry_requests: PollQueue,
    last_reading_connection: ConnectionId,
    /// The first op of the last read of the preserved log, until that read returns entries.
    unanswered_op: Option<OpNumber>,
}

impl Queries {
    pub(super) fn handle_stale_read(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        client @ ClientAddress { connection, .. }: ClientAddress,
        StaleRead { read_id, min_op }: StaleRead,
        query: &Body,
    ) {
        let Some(min_op) = self.check_op(context, actions, state, connection, read_id, min_op)
        else {
            return;
        };
        // A replica that is replaying its log first catches up with its own commit number. After the
        // last gap, the op of the reply is an original one.
        let last_gap = state.find_op_gaps().and_then(OpGaps::find_last);
        let op =
            min_op.max(context.consensus.get_commit()).max(last_gap.unwrap_or_default().next_op);
        if let Some(poll) =
            self.admit_poll(context, actions, client, read_id, op, query.get_bytes().clone())
        {
            self.local_reads.stale_reads.push_poll(poll);
        }
    }

    pub(super) fn handle_request_entries(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        client @ ClientAddress { connection, .. }: ClientAddress,
        RequestEntries { read_id, first_op }: RequestEntries,
    ) {
        if let Some(op) = self.check_op(context, actions, state, connection, read_id, first_op)
            && let Some(poll) = self.admit_poll(context, actions, client, read_id, op, Bytes::new())
        {
            self.local_reads.entry_requests.push_poll(poll);
        }
    }

    pub(super) fn handle_check_op(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        client @ ClientAddress { connection, .. }: ClientAddress,
        CheckOp { read_id, op }: CheckOp,
    ) {
        match self.check_op(context, actions, state, connection, read_id, op) {
            Some(UNREACHABLE_OP) => {
                let request = RequestEntries { read_id, first_op: UNREACHABLE_OP };
                self.handle_request_entries(context, actions, state, client, request);
            }
            Some(_) => {
                let reply =
                    ReadReply::new(read_id, context.consensus.get_commit(), TimelineId::NONE);
                context.send_to_client(
                    actions,
                    connection,
                    Payload::ReadReply(reply, Body::new(Vec::new())),
                );
            }
            None => {}
        }
    }

    /// Returns the stored op for `op`, or [`UNREACHABLE_OP`] if this replica cannot judge it yet. If `op`
    /// is from another history, it tells the client.
    fn check_op(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        connection: ConnectionId,
        read_id: u64,
        op: OpNumber,
    ) -> Option<OpNumber> {
        // Every replica of a restored cluster starts from a checkpoint.
        let has_no_gaps =
            !state.has_restored() && state.get_apply_feed().get_sent_op() > OpNumber(0);
        let no_gaps = OpGaps::default();
        let Some(gaps) = state.find_op_gaps().or(has_no_gaps.then_some(&no_gaps)) else {
            return Some(UNREACHABLE_OP);
        };
        let head_op = context.consensus.get_head().op.max(context.consensus.get_known_commit());
        let Some(OpGap { restored_op, next_op }) = gaps.find_branch_point(op, head_op) else {
            return Some(gaps.to_stored_op(op));
        };
        if context.consensus.get_recovery_state() != RecoveryState::Verified {
            return Some(UNREACHABLE_OP);
        }
        let refusal = LostHistory { read_id, op, restored_op, next_op };
        context.send_to_client(actions, connection, Payload::LostHistory(refusal));
        None
    }

    pub(in crate::replica) fn advance_local_reads(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        repair: &Repair,
        state: &StateManager,
    ) {
        if can_serve_polls(&context.to_read_only()) {
            if !state.get_results().is_replaying() {
                self.execute_stale_reads(&context.to_read_only(), actions, state);
            }
            let (last_op, _) = state.get_apply_feed().get_identified_op();
            self.send_cached_entries(&context.to_read_only(), actions, state, last_op);
            self.start_subscriber_read(context, actions, state);
        } else if state.get_required_log().has_preserved_log() {
            // The state transfer may need the space that only the end of the import frees.
            self.send_cached_entries(
                &context.to_read_only(),
                actions,
                state,
                context.consensus.get_log().get_trimmed_op(),
            );
            self.start_subscriber_read(context, actions, state);
        }
        // The reset may wait for that space too.
        if let Some(last_missed_op) = state.find_end_of_missed_ops(&context.to_read_only(), repair)
        {
            self.send_cached_entries(
                &context.to_read_only(),
                actions,
                state,
                context.consensus.get_commit(),
            );
            self.start_subscriber_read(context, actions, state);
            for poll in self.local_reads.entry_requests.take_ready(last_missed_op) {
                self.report_first_op(
                    &context.to_read_only(),
                    actions,
                    state,
                    &poll,
                    last_missed_op + 1,
                );
            }
        }
    }

    pub(in crate::replica) fn has_expired_polls(&self, now: Instant) -> bool {
        let LocalReads { stale_reads, entry_requests, stored_entry_requests, .. } =
            &self.local_reads;
        [stale_reads, entry_requests, stored_entry_requests]
            .iter()
            .any(|queue| queue.polls.front().is_some_and(|poll| poll.expiry_time <= now))
    }

    pub(in crate::replica) fn reject_expired_polls(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        has_quorum: bool,
    ) {
        let now = context.get_now();
        while let Some(poll) = (self.local_reads.stale_reads.pop_expired(now))
            .or_else(|| self.local_reads.entry_requests.pop_expired(now))
            .or_else(|| self.local_reads.stored_entry_requests.pop_expired(now))
        {
            self.reject_poll(context, actions, has_quorum, &poll);
        }
    }

    /// Answers the requests that start within `entries`, which were read from disk.
    pub(in crate::replica) fn send_stored_entries(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        entries: &EntryRange,
    ) {
        let commit = context.consensus.get_commit();
        self.local_reads.unanswered_op = None;
        for poll in std::mem::take(&mut self.local_reads.stored_entry_requests.polls) {
            match entries.slice_ops(poll.op, commit).filter(|range| range.get_first_op() == poll.op)
            {
                Some(entries) => {
                    self.respond_to_entry_request(context, actions, state, &poll, entries)
                }
                None => self.local_reads.stored_entry_requests.push_poll(poll),
            }
        }
    }

    fn admit_poll(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        client @ ClientAddress { connection, .. }: ClientAddress,
        read_id: u64,
        op: OpNumber,
        query: Bytes,
    ) -> Option<Poll> {
        let reason = if query.len() > context.config.max_request_bytes {
            RejectionReason::ReadTooLarge
        } else if self.read_budget.reserve_read(
            Some(connection),
            query.len(),
            context.config.max_queue_bytes,
        ) {
            let expiry_time = context.get_now() + POLL_TIMEOUT;
            return Some(Poll {
                connection,
                caller: client.identity,
                read_id,
                op,
                query,
                expiry_time,
            });
        } else {
            RejectionReason::ReadUnavailable
        };
        context.send_rejection(actions, connection, reason, SessionId(0), read_id);
        None
    }

    fn execute_stale_reads(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
    ) {
        let polls = self.local_reads.stale_reads.take_ready(state.get_apply_feed().get_sent_op());
        for Poll { connection, caller: identity, read_id, query, .. } in polls {
            self.execute_read(
                context,
                actions,
                state,
                ClientAddress { connection, identity },
                read_id,
                query,
            );
        }
    }

    fn send_cached_entries(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        last_op: OpNumber,
    ) {
        // The subscribers at the tail ask for the same op.
        let mut ranges = BTreeMap::new();
        for mut poll in self.local_reads.entry_requests.take_ready(last_op) {
            if poll.op <= context.consensus.get_log().get_trimmed_op()
                && state.get_required_log().find_last_preserved_op(poll.op).is_none()
            {
                self.report_trimmed(context, actions, state, &poll);
            } else if let Some(entries) = ranges
                .entry(poll.op)
                .or_insert_with(|| context.consensus.get_log().find_cached_committed(poll.op))
            {
                self.respond_to_entry_request(context, actions, state, &poll, entries.clone());
            } else {
                poll.expiry_time = context.get_now() + POLL_TIMEOUT;
                self.local_reads.stored_entry_requests.push_poll(poll);
            }
        }
    }

    fn start_subscriber_read(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
        state: &StateManager,
    ) {
        while let LocalReads { stored_entry_requests: queue, last_reading_connection, .. } =
            &mut self.local_reads
            && !queue.polls.is_empty()
            && !context.consensus.get_log().is_reading(Reader::Subscriber)
            && let Some(index) = queue.find_next_turn(*last_reading_connection)
        {
            let Poll { connection, op, .. } = queue.polls[index];
            *last_reading_connection = connection;
            let last_preserved_op = state.get_required_log().find_last_preserved_op(op);
            if let Some(last_op) = last_preserved_op
                && self.local_reads.unanswered_op.take() != Some(op)
            {
                self.local_reads.unanswered_op = Some(op);
                return context.consensus.get_log_mut().issue_read(
                    Reader::Subscriber,
                    op,
                    last_op,
                    actions,
                );
            }
            let commit = context.consensus.get_commit();
            if context.consensus.get_log_mut().start_read(Reader::Subscriber, op, commit, actions) {
                return;
            }
            let queue = &mut self.local_reads.stored_entry_requests;
            let poll = queue.polls.remove(index).expect("the index was just found");
            if op <= context.consensus.get_log().get_trimmed_op() && last_preserved_op.is_none() {
                self.report_trimmed(&context.to_read_only(), actions, state, &poll);
            } else {
                // The entry is damaged.
                let expiry_time = context.get_now() + POLL_TIMEOUT;
                let poll = Poll { op: UNREACHABLE_OP, expiry_time, ..poll };
                self.local_reads.entry_requests.push_poll(poll);
            }
        }
    }

    fn respond_to_entry_request(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        poll: &Poll,
        entries: EntryRange,
    ) {
        if !state.get_apply_feed().may_read_log(poll.caller) {
            self.read_budget.release_read(Some(poll.connection), 0);
            let reason = RejectionReason::NotGranted;
            return context.send_rejection(
                actions,
                poll.connection,
                reason,
                SessionId(0),
                poll.read_id,
            );
        }
        let commit = context.consensus.get_commit();
        assert!(entries.get_last_op() <= commit);
        let (op, timeline) = state.get_apply_feed().get_identified_op();
        // Only the entries that an import needs are served before they are applied.
        let (op, timeline, entries) = match entries.slice_ops(poll.op, op) {
            Some(entries) => (op, timeline, entries),
            None => (commit, TimelineId::NONE, entries),
        };
        let op = state.find_op_gaps().map_or(op, |gaps| gaps.to_original_op(op));
        let reply = ReadReply::new(poll.read_id, op, timeline);
        let entries = state
            .find_op_gaps()
            .iter()
            .fold(entries, |range, gaps| gaps.to_original_entries(range));
        self.read_budget.release_read(Some(poll.connection), 0);
        context.send_to_client(actions, poll.connection, Payload::Entries(reply, entries));
    }

    fn report_trimmed(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        poll: &Poll,
    ) {
        self.report_first_op(
            context,
            actions,
            state,
            poll,
            state.get_required_log().find_next_log_start(context, poll.op),
        );
    }

    fn report_first_op(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        poll: &Poll,
        stored_op: OpNumber,
    ) {
        let first_op =
            state.find_op_gaps().map_or(stored_op, |gaps| gaps.to_original_op(stored_op));
        let trimmed = LogTrimmed { read_id: poll.read_id, first_op };
        self.read_budget.release_read(Some(poll.connection), 0);
        context.send_to_client(actions, poll.connection, Payload::LogTrimmed(trimmed));
    }

    fn reject_poll(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        has_quorum: bool,
        poll: &Poll,
    ) {
        self.read_budget.release_read(Some(poll.connection), poll.query.len());
        // A subscriber takes `OpNotReached` for an idle log, and then waits without a limit. A replica without
        // a quorum cannot know whether the others commit.
        let is_idle = can_serve_polls(context)
            && poll.op > context.consensus.get_commit().max(context.consensus.get_known_commit())
            && poll.op != UNREACHABLE_OP
            && has_quorum;
        let reason =
            if is_idle { RejectionReason::OpNotReached } else { RejectionReason::ReadUnavailable };
        context.send_rejection(actions, poll.connection, reason, SessionId(0), poll.read_id);
    }
}

fn can_serve_polls(context: &StepContext) -> bool {
    context.consensus.get_recovery_state() == RecoveryState::Verified
        && context.consensus.get_log().is_complete()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_take_turns_at_the_disk() {
        let (mut queue, mut previous) = (PollQueue::default(), ConnectionId(0));
        for (read_id, connection) in (0..).zip([2, 2, 2, 2, 1, 3, 3].map(ConnectionId)) {
            let (caller, op, query, expiry_time) = Default::default();
            queue.push_poll(Poll { connection, caller, read_id, op, query, expiry_time });
        }
        let read_ids = std::iter::from_fn(|| {
            let poll = queue.polls.remove(queue.find_next_turn(previous)?)?;
            previous = poll.connection;
            Some(poll.read_id)
        });
        assert_eq!(read_ids.collect::<Vec<_>>(), [4, 0, 5, 1, 6, 2, 3]);
    }
}
