//! Passes the reports of storage and of the workers to the parts that they concern, and answers their queries.

use std::ops::RangeInclusive;

use vsrlog_checkpoint::checkpoint::{CheckpointerEvent, ChunkEvent};
use vsrlog_checkpoint::history_store::HistoryEvent;
use vsrlog_executor::executor::ExecutorEvent;
use vsrlog_format::memory::MemoryBudget;
use vsrlog_format::storage::{LogSpace, ReadOutcome};
use vsrlog_format::types::{OpNumber, ReplicaSet};

use crate::replica::CheckpointDemand;
use crate::replica::Replica;
use crate::replica::action::{TraceEvent, stop_inconsistent};
use crate::replica::consensus::state::log::Reader;
use crate::replica::context::{create_context, create_log_context};

impl Replica {
    /// Records that every write up to `id` is synced.
    pub fn handle_write_completed(&mut self, id: u64) {
        self.actions.request_step();
        self.consensus.get_log_mut().complete_writes(id);
        self.complete_boot_record_writes(id);
        self.state.resolve_pending_preservation(&create_context!(self));
    }

    /// Handles the result of a read.
    pub fn handle_read_completed(&mut self, id: u64, outcome: ReadOutcome) {
        self.actions.request_step();
        self.state.record_preserved_damage(&outcome);
        match self.consensus.get_log_mut().complete_read(id, outcome, &mut self.actions) {
            Some((Reader::Executor, entries)) => self.state.hold_entries(entries),
            Some((Reader::Scrubber, entries)) => {
                self.scrubber.record_scrubbed(&create_context!(self), &entries)
            }
            Some((Reader::Subscriber, entries)) => self.queries.send_stored_entries(
                &create_context!(self),
                &mut self.actions,
                &self.state,
                &entries,
            ),
            Some((Reader::Retry, entries)) => self.repair.handle_retried_read(
                &mut create_log_context!(self),
                &mut self.actions,
                &entries,
            ),
            Some((Reader::Successor, entries)) => {
                self.repair.handle_successor_read(&create_context!(self), &entries)
            }
            Some((Reader::Parent, entries)) => self.handle_parent_read(&entries),
            Some((Reader::Peer { replica, slot }, entries)) => self.range_server.send_range(
                &create_context!(self),
                &mut self.actions,
                replica,
                slot,
                &entries,
            ),
            None => {}
        }
    }

    /// Records that storage no longer holds the ops up to `op`. Call it after
    /// [`Replica::handle_write_completed`] for the write that allowed the trimming.
    pub fn handle_log_trimmed(&mut self, op: OpNumber) {
        if self.consensus.get_log_mut().record_trimmed(op) {
            self.actions.request_step();
            self.trace_event(TraceEvent::TrimmedLog);
        }
    }

    /// Records that storage has found the committed `ops` damaged after the boot, so that they are repaired.
    pub fn handle_log_damaged(&mut self, ops: std::ops::RangeInclusive<OpNumber>) {
        self.actions.request_step();
        self.consensus.get_log_mut().record_damage(ops, &mut self.actions);
    }

    /// Returns the first op of this log that a running peer has yet to fetch. Storage should retain the entries
    /// from there on while it has room for them.
    pub fn find_leased_op(&self) -> Option<OpNumber> {
        create_context!(self).find_leased_op()
    }

    /// Handles a change of the space for the log. Until the first call, it is unlimited.
    pub fn handle_log_space(&mut self, space: LogSpace) {
        self.actions.request_step();
        let previous_write_id = self.state.get_disk_space().get_promised_write_id();
        self.state.handle_log_space(&create_context!(self), &mut self.actions, space);
        if space.promised_write_id > previous_write_id {
            self.consensus.get_log_mut().record_promised_write(space.promised_write_id);
            self.complete_boot_record_writes(space.promised_write_id);
        }
    }

    /// Records the `ranges` of trimmed ops that storage can still read, and the `unconfirmed_ops` that followed them. Call
    /// it at the start, and for a reset before reporting its completion.
    pub fn handle_log_preserved(
        &mut self,
        ranges: Vec<RangeInclusive<OpNumber>>,
        unconfirmed_ops: Vec<RangeInclusive<OpNumber>>,
    ) {
        self.actions.request_step();
        self.state.handle_log_preserved(ranges, unconfirmed_ops);
    }

    /// Returns the first op of a preserved log that a checkpoint no longer requires. A peer's checkpoint counts,
    /// because the state transfer may need the space. A peer's log does not, because it may be damaged.
    pub fn find_discardable_op(&self) -> Option<OpNumber> {
        self.state.get_required_log().find_discardable_op(&create_context!(self))
    }

    /// Handles a change of the state machine's budget. Until the first call, it is unlimited.
    pub fn handle_memory_budget(&mut self, budget: MemoryBudget) {
        self.actions.request_step();
        self.state.handle_memory_budget(budget);
    }

    /// Handles the result of an attempt to write a checkpoint.
    pub fn handle_checkpointer_event(&mut self, event: CheckpointerEvent) {
        self.actions.request_step();
        self.state.handle_checkpointer_event(
            &mut create_log_context!(self),
            &mut self.actions,
            event,
        );
    }

    /// Returns how soon the checkpoint that is being written is needed.
    pub fn get_checkpoint_demand(&self) -> CheckpointDemand {
        self.state.get_checkpoint_demand(&create_context!(self))
    }

    /// Records how long writing that checkpoint would still take at full speed, or `None` if that is unknown. While
    /// the next one is overdue, a primary spreads the remaining admissions over this time.
    pub fn set_checkpoint_remaining_time(&mut self, remaining_time: Option<std::time::Duration>) {
        self.state.set_checkpoint_remaining_time(remaining_time);
    }

    /// Records whether the machine's host withholds much of the processor time that this replica needs. Clients then
    /// leave it, and as a primary it hands over.
    pub fn set_starved(&mut self, is_starved: bool) {
        self.liveness.set_starved(is_starved);
    }

    /// Returns the linked members that are expected to write the checkpoint that this replica captures now.
    pub fn find_checkpointing_peers(&self) -> ReplicaSet {
        create_context!(self).find_checkpointing_peers()
    }

    /// Handles the result of a step of a history worker.
    pub fn handle_history_event(&mut self, event: HistoryEvent) {
        self.actions.request_step();
        self.state.handle_history_event(&create_context!(self), &mut self.actions, event);
    }

    /// Handles a report of the executor.
    pub fn handle_executor_event(&mut self, event: ExecutorEvent) {
        self.actions.request_step();
        if matches!(event, ExecutorEvent::CheckpointAdopted { .. }) {
            self.prefetch_jobs.record_adopted_checkpoint();
        }
        match event {
            ExecutorEvent::SessionsLoaded { view, op, version, sessions } => {
                if view == self.consensus.get_view() {
                    self.handle_sessions_loaded((op, version, sessions));
                }
            }
            ExecutorEvent::Validated {
                version,
                timestamp,
                results,
                failed_reads,
                prefetch_query,
            } => {
                let now = self.get_now();
                if let Some(primary) = self.consensus.find_primary_mut() {
                    primary.admission.record_validation(
                        (version, timestamp),
                        results,
                        &failed_reads,
                        now,
                    );
                }
                failed_reads
                    .iter()
                    .for_each(|read| self.state.demand_chunk(&create_context!(self), read.chunk));
                prefetch_query.inspect(|query| self.start_prefetch(query));
            }
            ExecutorEvent::Prefetched { query_checksum } => {
                self.handle_prefetch_end(query_checksum)
            }
            // If this replica is no longer the primary, its successor gets the same reports.
            ExecutorEvent::FirstFormatFound => drop(self.request_checkpoint()),
            ExecutorEvent::ValidatedForPrimary { query_checksum, results } => {
                self.validation_service.send_validation_result(
                    &create_context!(self),
                    &mut self.actions,
                    query_checksum,
                    results,
                )
            }
            ExecutorEvent::UncapturedDeletionFound => {
                if let Some(primary) = self.consensus.find_primary_mut() {
                    primary.admission.checkpoint_schedule.record_inherited_deletion();
                }
            }
            ExecutorEvent::RepliesRepeated { retry_count, answered } => {
                self.entry_point.handle_replies_repeated(
                    &create_context!(self),
                    &mut self.actions,
                    retry_count,
                    &answered,
                )
            }
            ExecutorEvent::ReadAnswered { connection, query_bytes } => {
                self.queries.handle_read_answered(connection, query_bytes)
            }
            ExecutorEvent::ProbeAnswered => self.liveness.record_probe_response(),
            ExecutorEvent::MembershipApplied(membership) => {
                self.handle_membership_applied(membership)
            }
            ExecutorEvent::Inconsistent(message) => stop_inconsistent(&mut self.actions, message),
            ExecutorEvent::IncompatibleRequest { op, cause } => stop_inconsistent(
                &mut self.actions,
                format!("the validator refuses the committed request at op {op}: {cause}"),
            ),
            event => {
                self.state.handle_executor_event(&create_context!(self), &mut self.actions, event)
            }
        }
    }

    /// Handles a report of the chunk worker.
    pub fn handle_chunk_event(&mut self, event: ChunkEvent) {
        self.actions.request_step();
        if let ChunkEvent::Scrubbed { manifest, id, .. } = event {
            self.scrubber.record_scrubbed_chunk(&create_context!(self), manifest, id);
        }
        if let Some(checkpoint) =
            self.state.handle_chunk_event(&create_context!(self), &mut self.actions, event)
            && self.extend_log_to(checkpoint)
        {
            self.state.finish_transfer(
                &mut create_log_context!(self),
                &mut self.actions,
                checkpoint,
            );
        }
    }

    /// Begins an orderly shutdown: a checkpoint, and then a handover if this replica is the primary. Keep
    /// driving the replica until [`Replica::is_ready_to_stop`].
    pub fn begin_shutdown(&mut self) {
        if !self.config.checks_replay {
            self.begin_shutdown_handover();
        } else if !self.state.is_shutdown_requested() {
            self.state.begin_shutdown_checkpoint(&create_context!(self));
            self.actions.request_heartbeat();
            self.actions.request_step();
        }
    }

    /// Returns whether the shutdown has begun, and waiting longer would not help the clients.
    pub fn is_ready_to_stop(&self) -> bool {
        self.liveness.get_handover().is_ready_to_stop(&create_context!(self))
    }

    /// Returns the last request if the shutdown has ended the quorum, and its checkpoint has timed out. A changed
    /// executable then waits for `keep-state`.
    pub fn find_unsaved_shutdown_op(&self) -> Option<OpNumber> {
        self.state.find_unsaved_shutdown_op(&create_context!(self))
    }
}
