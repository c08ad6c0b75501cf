//! Reads that a replica answers without its peers: stale reads, and entries for subscribers.
//!
//! Only a verified replica answers, and only from ops that it knows to be committed, so an answer
//! may be old but is never revoked. Each read is a long poll: it waits a short time for its op and
//! is then rejected, so that the client can try another replica. No state outlives a poll, which is
//! why a slow subscriber costs a replica nothing.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use super::action::Action;
use super::log::Reader;
use crate::entry::{Body, EntryRange};
use crate::executor::ExecutorCommand;
use crate::message::{LogTrimmed, Payload, ReadReply, RejectionReason, RequestEntries};
use crate::message::{StaleRead, Standing};
use crate::types::{ConnectionId, Instant, OpNumber, SessionId};

/// Below a client's default retry timeout, so that a waiting poll is not repeated.
const POLL_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
struct Poll {
    connection: ConnectionId,
    read_id: u64,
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

    fn pop_expired(&mut self, now: Instant) -> Option<Poll> {
        self.polls.pop_front_if(|poll| poll.expiry_time <= now)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct LocalReads {
    stale_reads: PollQueue,
    entry_requests: PollQueue,
    /// Requests for committed entries that are not cached. They share one disk read at a time, so
    /// that subscribers cannot crowd out repair and replay.
    stored_entry_requests: PollQueue,
}

impl Replica {
    pub(super) fn handle_stale_read(
        &mut self,
        connection: ConnectionId,
        StaleRead { read_id, min_op }: StaleRead,
        query: &Body,
    ) {
        // A replica that is replaying its log first catches up with its own commit number.
        let op = min_op.max(self.log.get_commit());
        if let Some(poll) = self.admit_poll(connection, read_id, op, query.get_bytes().clone()) {
            self.local_reads.stale_reads.push_poll(poll);
        }
    }

    pub(super) fn handle_request_entries(
        &mut self,
        connection: ConnectionId,
        RequestEntries { read_id, first_op }: RequestEntries,
    ) {
        if let Some(poll) = self.admit_poll(connection, read_id, first_op, Bytes::new()) {
            self.local_reads.entry_requests.push_poll(poll);
        }
    }

    pub(super) fn advance_local_reads(&mut self) {
        if self.standing == Standing::Verified && self.log.is_complete() {
            self.execute_stale_reads();
            self.send_cached_entries();
            self.start_subscriber_read();
        }
        let now = self.get_now();
        while let Some(poll) = (self.local_reads.stale_reads.pop_expired(now))
            .or_else(|| self.local_reads.entry_requests.pop_expired(now))
            .or_else(|| self.local_reads.stored_entry_requests.pop_expired(now))
        {
            self.reject_poll(&poll);
        }
    }

    /// Answers the requests that start within `entries`, which were read from disk.
    pub(super) fn send_stored_entries(&mut self, entries: &EntryRange) {
        let commit = self.log.get_commit();
        for poll in std::mem::take(&mut self.local_reads.stored_entry_requests.polls) {
            match entries.slice_ops(poll.op, commit).filter(|it| it.get_first_op() == poll.op) {
                Some(entries) => self.answer_entry_request(&poll, entries),
                None => self.local_reads.stored_entry_requests.push_poll(poll),
            }
        }
    }

    fn admit_poll(
        &mut self,
        connection: ConnectionId,
        read_id: u64,
        op: OpNumber,
        query: Bytes,
    ) -> Option<Poll> {
        let reason = if query.len() > self.config.max_request_bytes {
            RejectionReason::ReadTooLarge
        } else if self.reads.reserve_read(query.len(), self.config.max_queue_bytes) {
            let expiry_time = self.get_now() + POLL_TIMEOUT;
            return Some(Poll { connection, read_id, op, query, expiry_time });
        } else {
            RejectionReason::ReadUnavailable
        };
        self.send_rejection(connection, reason, SessionId(0), read_id);
        None
    }

    fn execute_stale_reads(&mut self) {
        let polls = self.local_reads.stale_reads.take_ready(self.apply_feed.get_sent_op());
        self.actions.extend(polls.into_iter().map(
            |Poll { connection, read_id, query, .. }| {
                Action::Execute(ExecutorCommand::Read { connection, read_id, query })
            },
        ));
    }

    fn send_cached_entries(&mut self) {
        for mut poll in self.local_reads.entry_requests.take_ready(self.log.get_commit()) {
            if poll.op <= self.log.get_trimmed_op() {
                self.report_trimmed(&poll);
            } else if let Some(entries) = self.log.find_cached_committed(poll.op) {
                self.answer_entry_request(&poll, entries);
            } else {
                poll.expiry_time = self.get_now() + POLL_TIMEOUT;
                self.local_reads.stored_entry_requests.push_poll(poll);
            }
        }
    }

    fn start_subscriber_read(&mut self) {
        while let Some(op) = self.local_reads.stored_entry_requests.polls.front().map(|it| it.op)
            && !self.log.is_reading(Reader::Subscriber)
            && !self.log.start_read(
                Reader::Subscriber,
                op,
                self.log.get_commit(),
                &mut self.actions,
            )
            && let Some(poll) = self.local_reads.stored_entry_requests.polls.pop_front()
        {
            if op <= self.log.get_trimmed_op() {
                self.report_trimmed(&poll);
            } else {
                // The entry is damaged. The poll waits for an op that never comes, because an
                // immediate rejection would make the client spin until the repair.
                let expiry_time = self.get_now() + POLL_TIMEOUT;
                let poll = Poll { op: OpNumber(u64::MAX), expiry_time, ..poll };
                self.local_reads.entry_requests.push_poll(poll);
            }
        }
    }

    fn answer_entry_request(&mut self, poll: &Poll, entries: EntryRange) {
        let reply = ReadReply { read_id: poll.read_id, op: self.log.get_commit() };
        assert!(entries.get_last_op() <= reply.op);
        self.reads.release_read(0);
        self.send_to_client(poll.connection, Payload::Entries(reply, entries));
    }

    fn report_trimmed(&mut self, poll: &Poll) {
        let trimmed = LogTrimmed { read_id: poll.read_id, first_op: self.log.get_trimmed_op() + 1 };
        self.reads.release_read(0);
        self.send_to_client(poll.connection, Payload::LogTrimmed(trimmed));
    }

    fn reject_poll(&mut self, poll: &Poll) {
        self.reads.release_read(poll.query.len());
        let reason = RejectionReason::OpNotReached;
        self.send_rejection(poll.connection, reason, SessionId(0), poll.read_id);
    }
}
