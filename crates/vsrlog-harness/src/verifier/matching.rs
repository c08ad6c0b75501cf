//! Pairs each request in the log with the write that sent it. An acknowledged write is found by
//! its op number. A write with an unknown outcome is found by its content, and at most once.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::FixedState;
use vsrlog_core::entry::{Entry, EntryKind};

use super::VerificationError;
use super::content::{decode_batch, describe_batch};
use crate::records::{Acknowledgement, Batch, ClientHistory, Outcome, RequestId, Write};

/// The histories of all clients, and the function that generates their batches.
pub(super) struct History<'a, D> {
    pub(super) clients: &'a [ClientHistory<D>],
    pub(super) generator: &'a (dyn Fn(&D) -> Batch + Sync),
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
    pub(super) session: u64,
    pub(super) batch: Batch,
    pub(super) request: RequestId,
    /// Several writes with unknown outcomes have this content, so `request` is only the one that
    /// was sent earliest among those not yet matched.
    pub(super) is_ambiguous: bool,
    pub(super) sent_at_ns: u64,
    /// The reply and its result codes, if the client got one.
    pub(super) reply: Option<(Acknowledgement, &'a [u8])>,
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
    /// The acknowledged writes that are not yet matched, highest op number first.
    acknowledged: Vec<(u64, RequestId)>,
    unknown_by_content_hash: HashMap<u64, Candidates>,
}

fn hash_batch(batch: &Batch) -> u64 {
    FixedState::default().hash_one(batch)
}

impl<'a, D> Matcher<'a, D> {
    pub(super) fn new(history: &'a History<'a, D>) -> Result<Self, VerificationError> {
        let write_count = history.clients.iter().map(|client| client.writes.len()).sum();
        let mut acknowledged = Vec::with_capacity(write_count);
        let mut unknown_by_content_hash = HashMap::<u64, Candidates>::default();
        for (client, client_history) in (0..).zip(history.clients) {
            for (index, write) in (0..).zip(&client_history.writes) {
                let request = RequestId { client, index };
                match write.outcome {
                    Outcome::Acknowledged { acknowledgement, .. } => {
                        acknowledged.push((acknowledgement.op, request));
                    }
                    Outcome::Unknown => {
                        let hash = hash_batch(&history.generate_batch(request));
                        unknown_by_content_hash.entry(hash).or_default().unmatched.push(request);
                    }
                    Outcome::NotExecuted => {}
                }
            }
        }
        acknowledged.sort_unstable_by_key(|&(op, _)| Reverse(op));
        if let Some(pair) = acknowledged.windows(2).rfind(|pair| pair[0].0 == pair[1].0) {
            let (first, second) = (pair[0].1.min(pair[1].1), pair[0].1.max(pair[1].1));
            return Err(VerificationError::OpAcknowledgedTwice { op: pair[0].0, first, second });
        }
        for Candidates { unmatched, is_ambiguous } in unknown_by_content_hash.values_mut() {
            // Matching the earliest first satisfies the real-time order if any assignment does.
            unmatched.sort_by_key(|&request| Reverse(history.get_write(request).sent_at_ns));
            *is_ambiguous = unmatched.len() > 1;
        }
        Ok(Self { history, acknowledged, unknown_by_content_hash })
    }

    /// Matches the next entry of the log. Returns `None` if it is not a request.
    pub(super) fn match_entry(
        &mut self,
        entry: &Entry,
    ) -> Result<Option<ExecutedWrite<'a>>, VerificationError> {
        let header = entry.get_header();
        let (op, timestamp_ns) = (header.op.0, header.timestamp.0);
        self.check_none_lost(op - 1)?;
        if header.kind != EntryKind::Request {
            return Ok(None);
        }
        let batch = decode_batch(entry.get_body()).ok_or_else(|| {
            let content = format!("a malformed body of {} bytes", header.body_size);
            VerificationError::UnexpectedRequest { op, content }
        })?;
        let (request, is_ambiguous) = self.find_sender(op, &batch).ok_or_else(|| {
            VerificationError::UnexpectedRequest { op, content: describe_batch(&batch) }
        })?;
        let Write { sent_at_ns, outcome, .. } = *self.history.get_write(request);
        let reply = match outcome {
            Outcome::Acknowledged { acknowledgement, results_start, result_count } => {
                let codes = &self.history.clients[request.client as usize].result_codes;
                Some((acknowledgement, &codes[results_start..][..result_count as usize]))
            }
            Outcome::Unknown | Outcome::NotExecuted => None,
        };
        let session = header.session.0;
        Ok(Some(ExecutedWrite {
            op,
            timestamp_ns,
            session,
            batch,
            request,
            is_ambiguous,
            sent_at_ns,
            reply,
        }))
    }

    /// Returns the write that sent `batch`, and whether that choice is ambiguous.
    fn find_sender(&mut self, op: u64, batch: &Batch) -> Option<(RequestId, bool)> {
        if let Some((_, request)) = self.acknowledged.pop_if(|next| next.0 == op) {
            return Some((request, false));
        }
        let candidates = self.unknown_by_content_hash.get_mut(&hash_batch(batch))?;
        Some((candidates.unmatched.pop()?, candidates.is_ambiguous))
    }

    /// Checks that every write that was acknowledged with an op up to `last_op` has been matched.
    pub(super) fn check_none_lost(&self, last_op: u64) -> Result<(), VerificationError> {
        match self.acknowledged.last() {
            Some(&(op, request)) if op <= last_op => {
                let content = describe_batch(&self.history.generate_batch(request));
                Err(VerificationError::LostRequest { op, request, content })
            }
            _ => Ok(()),
        }
    }
}
