//! Pairs each request in the log with the write that sent it. An acknowledged write is found by
//! its op number. A write with an unknown outcome is found by its content, and at most once. At
//! a trimmed op, the write that was acknowledged with it stands for the entry.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use vsrlog_format::entry::{Entry, EntryKind};

use super::VerificationError;
use super::content::{decode_batch, describe_batch};
use super::running_time::Jump;
use crate::records::{Acknowledgement, Batch, ClientHistory, Outcome, RequestId, Write};

/// The histories of all clients, and the function that generates their batches.
pub(super) struct History<'a, D> {
    pub(super) clients: &'a [ClientHistory<D>],
    pub(super) generator: &'a (dyn Fn(&D) -> Batch + Sync),
    pub(super) may_repeat: &'a (dyn Fn(&D) -> bool + Sync),
}

impl<'a, D> History<'a, D> {
    fn get_write(&self, request: RequestId) -> &'a Write<D> {
        &self.clients[request.client as usize].writes[request.index as usize]
    }

    pub(super) fn generate_batch(&self, request: RequestId) -> Batch {
        (self.generator)(&self.get_write(request).description)
    }
}

/// A write that executed. All later checks use only this, never the log.
pub(super) struct ExecutedWrite<'a> {
    pub(super) op: u64,
    pub(super) timestamp_ns: u64,
    /// Those in the retained log since the previous write.
    pub(super) jumps: Box<[Jump]>,
    /// `None` if the op is trimmed.
    pub(super) session: Option<u64>,
    pub(super) request: RequestId,
    /// Several writes with unknown outcomes have this content, so `request` is only the one that
    /// was sent earliest among those not yet matched.
    pub(super) is_ambiguous: bool,
    /// Whether any of its transfer ids may occur more than once in the run.
    pub(super) may_repeat: bool,
    pub(super) sent_at_ns: u64,
    /// The reply and its result codes, if the client got one.
    pub(super) reply: Option<(Acknowledgement, &'a [u8])>,
}

/// A write, and its content in the log unless its op is trimmed.
pub(super) struct MatchedWrite<'a> {
    pub(super) write: ExecutedWrite<'a>,
    pub(super) logged: Option<Batch>,
}

impl MatchedWrite<'_> {
    pub(super) fn count_items(&self) -> usize {
        let result_count = self.write.reply.map_or(0, |(_, result_codes)| result_codes.len());
        self.logged.as_ref().map_or(result_count, Batch::count_items)
    }
}

/// The writes with unknown outcomes that have one content.
#[derive(Default)]
struct Candidates {
    /// Those not yet matched, latest first.
    unmatched: Vec<RequestId>,
    is_ambiguous: bool,
}

pub(super) struct Matcher<'a, D> {
    history: &'a History<'a, D>,
    /// The acknowledged writes that are not matched yet, highest op first. Op numbers jump at a restore.
    acknowledged: Vec<(u64, RequestId)>,
    head_op: u64,
    last_timestamp_ns: u64,
    /// Those since the last write.
    jumps: Vec<Jump>,
    unknown_by_content_hash: HashMap<u64, Candidates>,
}

fn hash_batch(batch: &Batch) -> u64 {
    FixedState::default().hash_one(batch)
}

impl<'a, D> Matcher<'a, D> {
    pub(super) fn new(
        history: &'a History<'a, D>,
        head_op: u64,
    ) -> Result<Self, VerificationError> {
        let mut matcher = Self {
            history,
            acknowledged: Vec::new(),
            head_op,
            last_timestamp_ns: 0,
            jumps: Vec::new(),
            unknown_by_content_hash: HashMap::default(),
        };
        for (client, client_history) in (0..).zip(history.clients) {
            for (index, write) in (0..).zip(&client_history.writes) {
                matcher.add_write(RequestId { client, index }, write.outcome);
            }
        }
        matcher.acknowledged.sort_unstable_by_key(|&write| Reverse(write));
        let mut pairs = matcher.acknowledged.array_windows().rev();
        if let Some(&[(op, second), (_, first)]) = pairs.find(|[a, b]| a.0 == b.0) {
            return Err(VerificationError::OpAcknowledgedTwice { op, first, second });
        }
        for Candidates { unmatched, is_ambiguous } in matcher.unknown_by_content_hash.values_mut() {
            // Matching the earliest first satisfies the real-time order if any assignment does.
            unmatched.sort_by_key(|&request| Reverse(history.get_write(request).sent_at_ns));
            *is_ambiguous = unmatched.len() > 1;
        }
        matcher.check_not_acknowledged(0)?;
        Ok(matcher)
    }

    fn add_write(&mut self, request: RequestId, outcome: Outcome) {
        match outcome {
            Outcome::Acknowledged { acknowledgement, .. } => {
                self.acknowledged.push((acknowledgement.op, request));
            }
            Outcome::Unknown => {
                let hash = hash_batch(&self.history.generate_batch(request));
                self.unknown_by_content_hash.entry(hash).or_default().unmatched.push(request);
            }
            Outcome::NotExecuted => {}
        }
    }

    /// Yields the executed writes in op order. `entries` are those from `trimmed_op` to the head.
    pub(super) fn match_writes(
        &mut self,
        trimmed_op: u64,
        mut entries: impl Iterator<Item = Result<Entry, VerificationError>>,
    ) -> impl Iterator<Item = Result<MatchedWrite<'a>, VerificationError>> {
        let mut retained_ops = trimmed_op + 1..=self.head_op;
        let match_next = move || match self.acknowledged.pop_if(|write| write.0 <= trimmed_op) {
            Some((op, request)) => Some(self.match_trimmed_op(op, request).map(Some)),
            None if retained_ops.next().is_some() => {
                let entry = entries.next().expect("entries reach the head");
                Some(entry.and_then(|entry| self.match_entry(&entry)))
            }
            None => self.acknowledged.pop().map(|(op, sender)| Err(self.describe_loss(op, sender))),
        };
        std::iter::from_fn(match_next).filter_map(Result::transpose)
    }

    /// Returns a write with an unknown outcome that has not been found in the log.
    pub(super) fn find_unmatched_unknown(&self) -> Option<RequestId> {
        self.unknown_by_content_hash.values().flat_map(|group| &group.unmatched).min().copied()
    }

    /// Removes and returns the jumps since the last write.
    pub(super) fn take_jumps(&mut self) -> Box<[Jump]> {
        std::mem::take(&mut self.jumps).into()
    }

    fn match_trimmed_op(
        &mut self,
        op: u64,
        request: RequestId,
    ) -> Result<MatchedWrite<'a>, VerificationError> {
        let write = self.create_write(op, request);
        self.check_timestamp(op, write.timestamp_ns)?;
        Ok(MatchedWrite { write, logged: None })
    }

    /// Returns `None` if `entry` is not a request.
    fn match_entry(
        &mut self,
        entry: &Entry,
    ) -> Result<Option<MatchedWrite<'a>>, VerificationError> {
        let header = entry.get_header();
        let (op, timestamp_ns) = (header.op.0, header.timestamp.0);
        let parent_ns = self.last_timestamp_ns;
        self.check_timestamp(op, timestamp_ns)?;
        if matches!(header.kind, EntryKind::ViewStart | EntryKind::TimeStep) {
            self.jumps.push(Jump { op, duration_ns: timestamp_ns - parent_ns });
        }
        if header.kind != EntryKind::Request {
            return self.check_not_acknowledged(op).map(|()| None);
        }
        let batch = decode_batch(entry.get_body()).ok_or_else(|| {
            let content = format!("a malformed body of {} bytes", header.body_size);
            VerificationError::UnexpectedRequest { op, content }
        })?;
        let (request, is_ambiguous) = self.find_sender(op, &batch).ok_or_else(|| {
            VerificationError::UnexpectedRequest { op, content: describe_batch(&batch) }
        })?;
        let (session, write) = (Some(header.session.0), self.create_write(op, request));
        let write = ExecutedWrite {
            timestamp_ns,
            jumps: self.take_jumps(),
            session,
            is_ambiguous,
            ..write
        };
        Ok(Some(MatchedWrite { write, logged: Some(batch) }))
    }

    /// Returns what the history alone says about `request`.
    fn create_write(&self, op: u64, request: RequestId) -> ExecutedWrite<'a> {
        let Write { sent_at_ns, ref description, .. } = *self.history.get_write(request);
        let reply = self.history.clients[request.client as usize].get_reply(request.index as usize);
        let may_repeat = (self.history.may_repeat)(description);
        let timestamp_ns = reply.map_or(0, |(acknowledgement, _)| acknowledgement.timestamp_ns);
        let (session, is_ambiguous) = (None, false);
        ExecutedWrite {
            op,
            timestamp_ns,
            jumps: Box::default(),
            session,
            request,
            is_ambiguous,
            may_repeat,
            sent_at_ns,
            reply,
        }
    }

    fn check_timestamp(&mut self, op: u64, actual_ns: u64) -> Result<(), VerificationError> {
        let previous_ns = std::mem::replace(&mut self.last_timestamp_ns, actual_ns);
        if actual_ns < previous_ns {
            return Err(VerificationError::TimestampDecreased { op, previous_ns, actual_ns });
        }
        Ok(())
    }

    /// Calls must have ascending ops.
    fn take_acknowledged(&mut self, op: u64) -> Option<RequestId> {
        self.acknowledged.pop_if(|write| write.0 == op).map(|(_, request)| request)
    }

    /// Returns the write that sent `batch`, and whether that choice is ambiguous.
    fn find_sender(&mut self, op: u64, batch: &Batch) -> Option<(RequestId, bool)> {
        if let Some(request) = self.take_acknowledged(op) {
            return Some((request, false));
        }
        let candidates = self.unknown_by_content_hash.get_mut(&hash_batch(batch))?;
        Some((candidates.unmatched.pop()?, candidates.is_ambiguous))
    }

    fn check_not_acknowledged(&mut self, op: u64) -> Result<(), VerificationError> {
        self.take_acknowledged(op).map_or(Ok(()), |request| Err(self.describe_loss(op, request)))
    }

    fn describe_loss(&self, op: u64, request: RequestId) -> VerificationError {
        let content = describe_batch(&self.history.generate_batch(request));
        VerificationError::LostRequest { op, request, content }
    }
}
