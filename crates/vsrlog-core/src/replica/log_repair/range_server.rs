//! Serves ranges of the log to peers (see `range_fetcher`). Every replica serves, whatever its recovery state
//! and view, because the receiver decides which entries it accepts.
//!
//! A transfer sends each entry once. A request that reports no progress gets a fence instead.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_format::entry::EntryRange;
use vsrlog_format::message::{
    Fence, Payload, Prepare, RangeUnavailable, RequestRange, TrafficClass,
};
use vsrlog_format::types::{OpNumber, ReplicaId};

use crate::replica::action::Actions;
use crate::replica::consensus::state::log::{Load, Reader};
use crate::replica::context::{LogContext, StepContext};
use crate::replica::ingress::drain_window::DrainWindow;
use crate::replica::log_repair::range_fetcher::TRANSFER_SLOT_COUNT;
use crate::replica::window::ByteWindow;

/// The time for which the entries of an urgent transfer may wait for the link, beyond the round trips.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(40);

#[derive(Clone, Debug, Default)]
struct Transfer {
    id: u64,
    /// The first op that the receiver has reported to lack.
    awaited_op: OpNumber,
    next_op: OpNumber,
    last_op: OpNumber,
    in_flight: ByteWindow<TrafficClass>,
    /// Limits the committed entries in flight.
    window: DrainWindow,
    is_urgent: bool,
}

/// The latest transfer of each peer and slot. A finished one stays, so that a late progress report
/// does not restart it.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct RangeServer {
    transfers: BTreeMap<(ReplicaId, usize), Transfer>,
}

impl RangeServer {
    pub(in crate::replica) fn handle_request_range(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        sender: ReplicaId,
        request: RequestRange,
    ) {
        let RequestRange { transfer_id: id, first_op, last_op, is_urgent, .. } = request;
        if id == 0 || first_op == OpNumber(0) {
            return;
        }
        let slot = id as usize % TRANSFER_SLOT_COUNT;
        let (now, window_bytes) = (context.get_now(), context.get_repair_window_bytes(is_urgent));
        let target_latency = 2 * context.peers.get_round_trip(sender) + TARGET_QUEUE_DELAY;
        let transfer = self.transfers.entry((sender, slot)).or_default();
        if transfer.id != id {
            *transfer = Transfer { id, last_op, ..Transfer::default() };
        }
        if first_op > transfer.awaited_op {
            (transfer.awaited_op, transfer.next_op) = (first_op, transfer.next_op.max(first_op));
            transfer.in_flight.release_through(first_op - 1);
            transfer.window.confirm_through(now, first_op - 1, target_latency, window_bytes);
            transfer.is_urgent = is_urgent;
        } else if first_op == transfer.awaited_op {
            let fence = Fence { transfer_id: id, op: first_op };
            let payload = match transfer.in_flight.find_first_range() {
                Some((.., TrafficClass::Bulk)) => Payload::BulkFence(fence),
                _ => Payload::ReplicationFence(fence),
            };
            context.send_to_replica(actions, sender, payload);
        }
    }

    pub(in crate::replica) fn advance_range_server(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
    ) {
        // Committed entries are paced behind new ones. Uncommitted ones may be what the cluster is
        // waiting for, so they get a window that holds a backlog and leave in one round trip.
        let commit = context.consensus.get_commit();
        let backlog_bytes = context.config.repair_window_bytes.max(context.config.max_queue_bytes);
        let is_ready = |transfer: &Transfer| {
            let max_bytes = if transfer.next_op > commit {
                backlog_bytes
            } else {
                transfer.window.get_limit_bytes()
            };
            transfer.next_op <= transfer.last_op && transfer.in_flight.get_bytes() < max_bytes
        };
        let ready_keys: Vec<(ReplicaId, usize)> = self
            .transfers
            .iter()
            .filter(|(_, transfer)| is_ready(transfer))
            .map(|(&key, _)| key)
            .collect();
        for (replica, slot) in ready_keys {
            while let Some(transfer) =
                self.transfers.get_mut(&(replica, slot)).filter(|t| is_ready(t))
            {
                let (reader, op) = (Reader::Peer { replica, slot }, transfer.next_op);
                // Other transfers read one message at a time, which delays the log's writes less.
                let window_bytes =
                    if transfer.is_urgent { transfer.window.get_limit_bytes() } else { 0 };
                let free_bytes = window_bytes.saturating_sub(transfer.in_flight.get_bytes());
                match context.consensus.get_log_mut().load_entries(
                    reader,
                    op,
                    transfer.last_op,
                    free_bytes,
                    actions,
                ) {
                    Load::Ready(entries) => {
                        self.send_range(&context.to_read_only(), actions, replica, slot, &entries)
                    }
                    Load::Pending => break,
                    Load::Unavailable => {
                        transfer.last_op = op - 1;
                        let failure = RangeUnavailable { transfer_id: transfer.id, op };
                        context.send_to_replica(
                            actions,
                            replica,
                            Payload::RangeUnavailable(failure),
                        );
                    }
                }
            }
        }
    }

    /// Sends those of `entries`, which are in the current log, that continue the transfer.
    pub(in crate::replica) fn send_range(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        replica: ReplicaId,
        slot: usize,
        entries: &EntryRange,
    ) {
        let now = context.get_now();
        let Some(transfer) = self.transfers.get_mut(&(replica, slot)) else { return };
        while entries.get_first_op() <= transfer.next_op
            && let Some(entries) = entries.slice_ops(transfer.next_op, transfer.last_op)
        {
            let entries = entries.slice_prefix(context.config.max_range_bytes);
            let (last_op, bytes) = (entries.get_last_op(), entries.compute_encoded_size());
            let prepare = Prepare {
                is_urgent: transfer.is_urgent,
                ..Prepare::new(context.consensus.get_commit(), transfer.id)
            };
            let payload = Payload::Prepare(prepare, entries);
            transfer.next_op = last_op + 1;
            transfer.window.record_sent(now, last_op, bytes);
            transfer.in_flight.push_tagged_range(last_op, bytes, payload.get_traffic_class());
            context.send_to_replica(actions, replica, payload);
        }
    }
}

impl StepContext<'_> {
    /// Returns the bounds of the window for committed entries.
    pub(super) fn get_repair_window_bytes(&self, is_urgent: bool) -> RangeInclusive<usize> {
        let bytes = self.config.repair_window_bytes;
        let urgent_bytes = self.config.max_queue_bytes.min(self.config.max_pipeline_bytes) / 2;
        bytes..=if is_urgent { bytes.max(urgent_bytes) } else { bytes }
    }
}
