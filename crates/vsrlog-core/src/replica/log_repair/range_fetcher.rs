//! Fetches a range of entries from the best source, and from another if that fails. `repair` decides what
//! is needed, and `range_server` is the other end.
//!
//! A transfer is one request for a range of any length. The source streams it within a window, which
//! the receiver moves by repeating the request with its progress, so the number of round trips does
//! not depend on the number of ops. Entries are recognized by their viewstamps (see `target`), so
//! the choice of a source affects only speed.
//!
//! Entries that are late are usually queued, and a second copy would lengthen that queue. So a timeout
//! only repeats the request, which the source answers with a [`Fence`] behind what it has sent. An entry
//! is requested anew once a fence shows its loss, or from another source after a much longer silence.

use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_format::message::{Fence, Payload, RangeUnavailable, RequestRange};
use vsrlog_format::types::{Instant, OpNumber, ReplicaId, ReplicaSet};

use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::StepContext;
use crate::replica::log_repair::repair::Repair;
use crate::replica::state::state_transfer::{SILENCE_TIMEOUTS, STALL_TIMEOUTS};

/// The number of concurrent transfers to one replica. A transfer's slot is its id modulo this.
pub(in crate::replica) const TRANSFER_SLOT_COUNT: usize = 3;
/// A traffic class that delivers neither entries nor a fence for this many suspicion timeouts counts as blocked.
pub(in crate::replica) const BLOCKED_TRAFFIC_CLASS_TIMEOUTS: u32 = 8;
/// Each of a transfer's timeouts doubles at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// Ops to fetch, and the op up to which each linked replica seems to hold them.
pub(in crate::replica) struct Demand {
    pub(in crate::replica) ops: RangeInclusive<OpNumber>,
    pub(in crate::replica) sources: Vec<(ReplicaId, OpNumber)>,
}

#[derive(Clone, Copy, Debug)]
struct Transfer {
    source: ReplicaId,
    request: RequestRange,
    /// When the request is repeated.
    deadline: Instant,
    /// When it was first repeated with its current `first_op`.
    repeated_since: Option<Instant>,
    /// Whether a fence has shown that `first_op` is not on its way.
    is_lost: bool,
}

impl Transfer {
    fn contains_op(&self, op: OpNumber) -> bool {
        (self.request.first_op..=self.request.last_op).contains(&op)
    }
}

/// The wait for the first op that is needed.
#[derive(Clone, Copy, Debug, Default)]
struct Wait {
    op: OpNumber,
    /// For how long linked peers have not supplied it.
    duration: Duration,
    /// Whether a source has answered that it lacks an entry.
    is_refused: bool,
    /// Whether a fence has arrived instead of the op.
    was_lost: bool,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Fetch {
    transfer: Option<Transfer>,
    /// Sources that are tried again only after all others.
    failed_sources: ReplicaSet,
    /// The transfers that were given up without a fence, at most one per source. Their entries may still
    /// be queued, so a source that is tried again continues its transfer.
    suspended: Vec<Transfer>,
    /// The transfers that were given up since the last progress.
    failure_count: u32,
    /// The transfers whose traffic class seemed blocked. Each doubles the silence that shows this, because the slow
    /// link may be this replica's, to which each further source adds a window.
    blocked_count: u32,
    not_before: Instant,
    wait: Wait,
    /// When `wait` was last updated, unless the op has been unneeded since.
    waited_until: Option<Instant>,
    is_stalled: bool,
}

impl Fetch {
    /// Ends the fetch. The waiting time stays, because views may change faster than it reaches its
    /// limit, and the next view then needs the same op.
    pub(super) fn reset_transfer(&mut self) {
        *self = Self { wait: Wait { is_refused: false, ..self.wait }, ..Self::default() };
    }

    /// Returns the op that is needed, if no peer can supply it.
    pub(super) fn find_stalled_op(&self) -> Option<OpNumber> {
        self.is_stalled.then_some(self.wait.op)
    }

    /// Returns the last op of the current transfer.
    pub(in crate::replica) fn find_last_op(&self) -> Option<OpNumber> {
        self.transfer.map(|transfer| transfer.request.last_op)
    }

    pub(super) fn is_receiving(&self) -> bool {
        self.transfer.is_some() && self.failure_count == 0
    }

    fn find_transfer(&mut self, source: ReplicaId, id: u64) -> Option<&mut Transfer> {
        self.transfer
            .as_mut()
            .filter(|transfer| (transfer.source, transfer.request.transfer_id) == (source, id))
    }
}

impl Repair {
    fn get_fetch(&mut self, transfer_id: u64) -> &mut Fetch {
        &mut self.fetches[transfer_id as usize % TRANSFER_SLOT_COUNT]
    }

    pub(in crate::replica) fn handle_range_unavailable(
        &mut self,
        actions: &mut Actions,
        sender: ReplicaId,
        failure: RangeUnavailable,
    ) {
        let fetch = self.get_fetch(failure.transfer_id);
        let Some(transfer) = fetch.find_transfer(sender, failure.transfer_id) else { return };
        // The entries before the unavailable one may still be on their way.
        transfer.request.last_op = transfer.request.last_op.min(failure.op - 1);
        fetch.failed_sources.insert(sender);
        fetch.wait.is_refused = true;
        actions.trace_event(TraceEvent::AbandonedTransfer);
    }

    pub(in crate::replica) fn handle_transfer_fence(&mut self, sender: ReplicaId, fence: Fence) {
        let Fence { transfer_id, op } = fence;
        if let Some(transfer) = self.get_fetch(transfer_id).find_transfer(sender, transfer_id) {
            transfer.is_lost |=
                transfer.repeated_since.is_some() && transfer.request.first_op == op;
        }
    }

    pub(super) fn advance_fetch(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        is_transferring_state: bool,
        slot: usize,
        demand: Option<Demand>,
    ) {
        let Some(demand) = demand else {
            return self.fetches[slot].reset_transfer();
        };
        let (now, first_op) = (context.get_now(), *demand.ops.start());
        let window_bytes = context.get_repair_window_bytes(self.catch_up.is_urgent());
        let is_disk_busy = context.consensus.get_log().get_unsynced_bytes() > *window_bytes.end();
        self.update_wait(context, is_transferring_state, slot, &demand, is_disk_busy);
        let fetch = &mut self.fetches[slot];
        if fetch.transfer.is_some_and(|transfer| first_op > transfer.request.first_op) {
            fetch.failure_count = 0;
        }
        let Some(transfer) =
            fetch.transfer.take().filter(|transfer| transfer.contains_op(first_op))
        else {
            return self.start_transfer(context, actions, slot, &demand);
        };
        let Transfer { source, request, repeated_since, .. } = transfer;
        let silence = now - repeated_since.unwrap_or(now);
        let timeout_count =
            BLOCKED_TRAFFIC_CLASS_TIMEOUTS << fetch.blocked_count.min(MAX_BACKOFF_EXPONENT);
        let is_blocked = silence >= context.peers.get_timeout() * timeout_count;
        if is_disk_busy {
            // The window stays where it is until the disk has caught up.
            self.restart_timeout(context, source, request);
        } else if first_op > request.first_op {
            if self.has_better_source(context, slot, &demand, source) {
                self.start_transfer(context, actions, slot, &demand);
            } else {
                self.continue_transfer(
                    context,
                    actions,
                    source,
                    RequestRange { first_op, ..request },
                );
            }
        } else if transfer.is_lost || is_blocked || !context.peers.get_linked().contains(source) {
            if transfer.is_lost || is_blocked {
                fetch.failed_sources.insert(source);
            }
            fetch.failure_count += 1;
            fetch.blocked_count += u32::from(is_blocked);
            fetch.wait.was_lost |= transfer.is_lost;
            fetch.suspended.extend((!transfer.is_lost).then_some(transfer));
            actions.trace_event(TraceEvent::AbandonedTransfer);
            self.start_transfer(context, actions, slot, &demand);
        } else if now >= transfer.deadline {
            let deadline = now + context.peers.get_resend_interval().max(silence / 4);
            let repeated_since = repeated_since.or(Some(now));
            fetch.transfer = Some(Transfer { deadline, repeated_since, ..transfer });
            self.send_range_request(context, actions, source, request);
        } else {
            fetch.transfer = Some(transfer);
        }
    }

    fn update_wait(
        &mut self,
        context: &StepContext,
        is_transferring_state: bool,
        slot: usize,
        demand: &Demand,
        is_disk_busy: bool,
    ) {
        let (now, first_op) = (context.get_now(), *demand.ops.start());
        let Fetch { wait, waited_until, is_stalled, .. } = &mut self.fetches[slot];
        let elapsed_time = now - waited_until.replace(now).unwrap_or(now);
        if wait.op != first_op || is_disk_busy {
            *wait = Wait { op: first_op, ..Wait::default() };
        } else if context.peers.get_linked() != ReplicaSet::default() {
            wait.duration += elapsed_time;
        }
        // Mere silence may be a slow link, for which a checkpoint would only be more to carry.
        let has_failed = wait.is_refused || wait.was_lost && !is_transferring_state;
        let timeout_count = match demand.sources.iter().any(|&(_, op)| op >= first_op) {
            false => 1,
            true if has_failed => STALL_TIMEOUTS,
            true => SILENCE_TIMEOUTS,
        };
        *is_stalled = wait.duration >= context.peers.get_timeout() * timeout_count;
    }

    /// Returns the op below which a source counts as behind: halfway through the demand, or for an urgent fetch
    /// halfway to the commit number.
    fn get_middle_op(&self, context: &StepContext, demand: &Demand) -> OpNumber {
        let (first_op, mut last_op) = demand.ops.clone().into_inner();
        if self.catch_up.is_urgent() {
            last_op = last_op.max(context.consensus.get_known_commit());
        }
        first_op + last_op.count_since(first_op) / 2
    }

    /// Returns whether a transfer of committed entries leaves `source` although it makes progress. It leaves the
    /// primary for any backup. An urgent one also leaves a backup that is itself far behind, and so probably slow.
    fn has_better_source(
        &self,
        context: &StepContext,
        slot: usize,
        demand: &Demand,
        source: ReplicaId,
    ) -> bool {
        let (primary, middle_op) =
            (context.consensus.get_primary(), self.get_middle_op(context, demand));
        let is_source_behind = self.catch_up.is_urgent()
            && demand.sources.iter().any(|&(replica, op)| replica == source && op < middle_op);
        *demand.ops.start() <= context.consensus.get_known_commit()
            && self.select_source(context, slot, demand).is_some_and(|(replica, op)| {
                replica != primary && (source == primary || is_source_behind && op >= middle_op)
            })
    }

    /// Prefers a source that has most of the range, then spares the primary and the links between zones.
    /// Committed entries take the primary's link only as a last resort, because new ones need it.
    fn select_source(
        &self,
        context: &StepContext,
        slot: usize,
        demand: &Demand,
    ) -> Option<(ReplicaId, OpNumber)> {
        let (first_op, failed_sources) = (*demand.ops.start(), self.fetches[slot].failed_sources);
        let is_committed = first_op <= context.consensus.get_known_commit();
        let middle_op = self.get_middle_op(context, demand);
        let compute_rank = |&(replica, op): &(ReplicaId, OpNumber)| {
            let is_primary = replica == context.consensus.get_primary();
            (
                is_primary && is_committed,
                op < middle_op,
                is_primary,
                !context.is_in_own_zone(replica),
            )
        };
        (demand.sources.iter().copied())
            .filter(|&(replica, op)| op >= first_op && !failed_sources.contains(replica))
            .min_by_key(compute_rank)
    }

    fn start_transfer(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        slot: usize,
        demand: &Demand,
    ) {
        let (now, source) = (context.get_now(), self.select_source(context, slot, demand));
        let (fetch, first_op) = (&mut self.fetches[slot], *demand.ops.start());
        if now < fetch.not_before {
            return;
        }
        let Some((source, available_op)) = source else {
            if std::mem::take(&mut fetch.failed_sources) != ReplicaSet::default() {
                fetch.not_before = now + context.peers.get_resend_interval();
            }
            return;
        };
        let suspended = fetch.suspended.extract_if(.., |transfer| transfer.source == source).last();
        let request = match suspended.filter(|transfer| transfer.contains_op(first_op)) {
            Some(transfer) => RequestRange { first_op, ..transfer.request },
            None => {
                let last_op = available_op.min(*demand.ops.end());
                RequestRange::new(self.sample_transfer_id(slot), first_op, last_op)
            }
        };
        self.continue_transfer(context, actions, source, request);
    }

    /// Sends `request`, which starts a transfer or reports progress.
    fn continue_transfer(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        source: ReplicaId,
        request: RequestRange,
    ) {
        self.restart_timeout(context, source, request);
        self.send_range_request(context, actions, source, request);
    }

    /// The jitter keeps retries from resonating with periodic loss.
    fn restart_timeout(&mut self, context: &StepContext, source: ReplicaId, request: RequestRange) {
        let timeout = context.peers.get_timeout() * self.random.u32(50..100) / 100;
        let (now, fetch) = (context.get_now(), self.get_fetch(request.transfer_id));
        let deadline = now + timeout * (1 << fetch.failure_count.min(MAX_BACKOFF_EXPONENT));
        fetch.transfer =
            Some(Transfer { source, request, deadline, repeated_since: None, is_lost: false });
    }

    pub(super) fn sample_transfer_id(&mut self, slot: usize) -> u64 {
        let slot_count = TRANSFER_SLOT_COUNT as u64;
        self.random.u64(1..u64::MAX / slot_count) * slot_count + slot as u64
    }

    pub(super) fn send_range_request(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        source: ReplicaId,
        request: RequestRange,
    ) {
        self.sent_request_count += 1;
        let request = RequestRange { is_urgent: self.catch_up.is_urgent(), ..request };
        context.send_to_replica(actions, source, Payload::RequestRange(request));
    }
}
