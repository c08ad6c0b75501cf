//! Linearizable reads, which do not enter the log and do not depend on clocks.
//!
//! Reads wait for a round that begins after they arrived. In a round of the primary, R verified
//! replicas confirm that they are still in its view, so no later view had committed anything when
//! the round began. In a round of a backup, the primary includes the backup's question in a round
//! of its own. The reads are answered once the round's op is applied.
//!
//! That op is at most the primary's head when the round began. It is lower if the confirmations show
//! that too few replicas held the head, so reads do not wait for requests that cannot commit.
//!
//! Rounds overlap, so a read need not wait for the end of one before its own begins. An answer to a round also
//! counts for the earlier ones, because it was given after they began.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use vsrlog_format::entry::Body;
use vsrlog_format::message::{Payload, Read, ReadIndex, RejectionReason, RequestReadIndex};
use vsrlog_format::message::{RecoveryState, ViewConfirmation};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{
    ClientAddress, ConnectionId, Instant, OpNumber, ReplicaId, ReplicaSet, SessionId,
};

use crate::replica::action::Actions;
use crate::replica::consensus::boots::Boots;
use crate::replica::context::StepContext;
use crate::replica::queries::Queries;
use crate::replica::queries::read_budget::ReadBudget;
use crate::replica::state::StateManager;
use crate::replica::{Phase, ResendTimer};

/// The least time between the beginnings of overlapping rounds, which bounds the rate of their messages.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(1);
const MAX_OPEN_ROUND_COUNT: usize = 8;

#[derive(Clone, Debug)]
enum PendingRead {
    Client { client: ClientAddress, read_id: u64, query: Bytes },
    Backup { replica: ReplicaId, request: RequestReadIndex },
}

#[derive(Clone, Debug)]
struct Round {
    number: u64,
    start_time: Instant,
    reads: Vec<PendingRead>,
    /// At the primary: the op that covers every reply sent before the round began.
    op: OpNumber,
    confirmed: ReplicaSet,
    resend_timer: ResendTimer,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Reads {
    waiting: Vec<PendingRead>,
    /// Their numbers are consecutive.
    open_rounds: VecDeque<Round>,
    /// The number of the last round. Never reused within a boot.
    round_number: u64,
    /// Reads of finished rounds, with the round's number and op.
    confirmed: VecDeque<(u64, OpNumber, Vec<PendingRead>)>,
    /// At the primary: the latest confirmation of each backup.
    confirmations: [ViewConfirmation; MAX_REPLICA_COUNT],
}

impl Reads {
    /// Returns how many open rounds an answer to the round with `number` counts for. It is 0 unless that one is open.
    fn count_answered_rounds(&self, number: u64) -> usize {
        self.open_rounds
            .iter()
            .position(|round| round.number == number)
            .map_or(0, |index| index + 1)
    }

    pub(super) fn handle_request_read_index(
        &mut self,
        context: &StepContext,
        budget: &mut ReadBudget,
        replica: ReplicaId,
        request: RequestReadIndex,
    ) {
        if context.consensus.is_primary() && context.reserve_read(budget, None, 0) {
            self.waiting.push(PendingRead::Backup { replica, request });
        }
    }

    pub(super) fn handle_confirm_view_ok(
        &mut self,
        sender: ReplicaId,
        confirmation: ViewConfirmation,
    ) {
        let latest = &mut self.confirmations[sender.to_index()];
        if confirmation.round > latest.round {
            *latest = confirmation;
        }
        let round_count = self.count_answered_rounds(confirmation.round);
        for round in self.open_rounds.range_mut(..round_count) {
            round.confirmed.insert(sender);
        }
    }

    /// Refuses every read that has not reached the executor, because its view or epoch has ended or the
    /// state is being replaced.
    pub(in crate::replica) fn reject_reads(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        budget: &mut ReadBudget,
    ) {
        let Reads { waiting, open_rounds, confirmed, confirmations, .. } = self;
        // In its stored view, a replica may have received answers to the rounds of an earlier boot.
        *confirmations = Default::default();
        let reads: Vec<PendingRead> = (confirmed.drain(..).flat_map(|(.., reads)| reads))
            .chain(open_rounds.drain(..).flat_map(|round| round.reads))
            .chain(waiting.drain(..))
            .collect();
        for read in reads {
            match read {
                PendingRead::Client {
                    client: ClientAddress { connection, .. },
                    read_id,
                    query,
                } => {
                    budget.release_read(Some(connection), query.len());
                    context.send_rejection(
                        actions,
                        connection,
                        RejectionReason::ReadUnavailable,
                        SessionId(0),
                        read_id,
                    );
                }
                PendingRead::Backup { .. } => budget.release_read(None, 0),
            }
        }
    }

    /// Returns the highest op that may have been committed when `round` began with `head_op`. R
    /// voters had acknowledged it, and each of them that has confirmed since holds it.
    fn lower_read_index(
        &self,
        context: &StepContext,
        reconfigure_op: OpNumber,
        round: u64,
        head_op: OpNumber,
    ) -> OpNumber {
        let Some(primary) = context.consensus.find_primary() else { return head_op };
        let held_ops = context.consensus.get_membership().iter_replicas().map(|replica| {
            let confirmation = self.confirmations[replica.to_index()];
            let held_op = if confirmation.round >= round { confirmation.held_op } else { head_op };
            (replica, held_op.min(head_op))
        });
        // The present voters need not hold what earlier views and epochs have committed.
        let min_op = primary.start.view_start_op.max(reconfigure_op);
        context.consensus.get_membership().find_replicated_value(held_ops).max(min_op)
    }

    fn begin_round(&mut self, context: &StepContext) {
        let start_time = context.get_now();
        if !self.waiting.is_empty()
            && self.open_rounds.len() < MAX_OPEN_ROUND_COUNT
            && self
                .open_rounds
                .back()
                .is_none_or(|last| start_time >= last.start_time + MIN_ROUND_INTERVAL)
            && context.consensus.get_recovery_state() == RecoveryState::Verified
            && context.consensus.find_view_start().is_some()
            && !context.consensus.is_epoch_pending()
            && !context.is_suspended_by_far_region()
        {
            // An earlier primary, or a backup that counted acknowledgements, may have replied for ops
            // that this primary does not yet know to be committed. None of them is beyond its head.
            let op = context.consensus.get_head().op;
            let reads = std::mem::take(&mut self.waiting);
            let confirmed = [context.id].into_iter().collect();
            self.round_number += 1;
            let (number, resend_timer) = (self.round_number, ResendTimer::default());
            self.open_rounds.push_back(Round {
                number,
                start_time,
                reads,
                op,
                confirmed,
                resend_timer,
            });
        }
    }

    fn finish_confirmed_rounds(&mut self, context: &StepContext) {
        let membership = context.consensus.get_membership();
        let is_confirmed = |round: &mut Round| {
            membership.compute_weight(round.confirmed.iter()) >= membership.get_replication_quorum()
        };
        while let Phase::Primary(_) = context.consensus.get_phase()
            && let Some(round) = self.open_rounds.pop_front_if(is_confirmed)
        {
            self.confirmed.push_back((round.number, round.op, round.reads));
        }
    }

    /// Sends or repeats the last round, whose answers finish all others too.
    fn send_round(&mut self, context: &StepContext, actions: &mut Actions, boots: &Boots) {
        let (now, interval) = (context.get_now(), context.peers.get_resend_interval());
        let Some(Round { confirmed, resend_timer, .. }) = self.open_rounds.back_mut() else {
            return;
        };
        if !resend_timer.poll_due(now, interval) {
            return;
        }
        let (confirmed, round) = (*confirmed, self.round_number);
        if context.consensus.get_primary() == context.id {
            for replica in context.iter_awaited_replicas(confirmed) {
                let boots_checksum = boots.get_checksum();
                let poll_target = ViewConfirmation { round, held_op: OpNumber(0), boots_checksum };
                context.send_to_replica(actions, replica, Payload::ConfirmView(poll_target));
            }
        } else {
            let request = RequestReadIndex { boot_id: context.boot_id, round };
            context.send_to_replica(
                actions,
                context.consensus.get_primary(),
                Payload::RequestReadIndex(request),
            );
        }
    }
}

impl StepContext<'_> {
    fn reserve_read(
        &self,
        budget: &mut ReadBudget,
        connection: Option<ConnectionId>,
        query_bytes: usize,
    ) -> bool {
        let is_serving = match self.consensus.get_phase() {
            // A new primary is about to be verified, so its reads wait.
            Phase::Primary(_) => true,
            Phase::Backup(_) => self.consensus.get_recovery_state() == RecoveryState::Verified,
            Phase::Observer | Phase::Voter(_) => false,
        };
        is_serving
            && self.consensus.get_log().is_complete()
            && budget.reserve_read(connection, query_bytes, self.config.max_queue_bytes)
    }

    pub(super) fn handle_confirm_view(
        &self,
        actions: &mut Actions,
        sender: ReplicaId,
        confirmation: ViewConfirmation,
    ) {
        if self.consensus.get_recovery_state() == RecoveryState::Verified && self.has_weight() {
            let confirmation =
                ViewConfirmation { held_op: self.consensus.get_matched_op(), ..confirmation };
            self.send_to_replica(actions, sender, Payload::ConfirmViewOk(confirmation));
        }
    }
}

impl Queries {
    pub(super) fn handle_read(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        client @ ClientAddress { connection, .. }: ClientAddress,
        Read { read_id }: Read,
        query: &Body,
    ) {
        let query = query.get_bytes().clone();
        if query.len() > context.config.max_request_bytes {
            context.send_rejection(
                actions,
                connection,
                RejectionReason::ReadTooLarge,
                SessionId(0),
                read_id,
            );
        } else if !state.get_results().is_replaying()
            && context.reserve_read(&mut self.read_budget, Some(connection), query.len())
        {
            self.reads.waiting.push(PendingRead::Client { client, read_id, query });
        } else {
            context.send_rejection(
                actions,
                connection,
                RejectionReason::ReadUnavailable,
                SessionId(0),
                read_id,
            );
        }
    }

    /// Returns whether `index` is the response to an open round, so that its op is committed.
    pub(in crate::replica) fn handle_read_index(
        &mut self,
        context: &StepContext,
        index: ReadIndex,
    ) -> bool {
        if index.request.boot_id != context.boot_id {
            return false;
        }
        let round_count = self.reads.count_answered_rounds(index.request.round);
        let rounds = self.reads.open_rounds.drain(..round_count);
        self.reads.confirmed.extend(rounds.map(|round| (round.number, index.op, round.reads)));
        round_count > 0
    }

    pub(in crate::replica) fn advance_reads(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        boots: &Boots,
        state: &StateManager,
        reconfigure_op: OpNumber,
    ) {
        self.reads.finish_confirmed_rounds(context);
        self.reads.begin_round(context);
        // With a replication quorum of one, a round is confirmed as it begins.
        self.reads.finish_confirmed_rounds(context);
        self.reads.send_round(context, actions, boots);
        let sent_op = state.get_apply_feed().get_sent_op();
        while let Some(&(round, op, _)) = self.reads.confirmed.front()
            && let op = self.reads.lower_read_index(context, reconfigure_op, round, op)
            && let Some((.., reads)) = self.reads.confirmed.pop_front_if(|_| op <= sent_op)
        {
            reads.into_iter().for_each(|read| self.answer_read(context, actions, state, read, op));
        }
    }

    fn answer_read(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        state: &StateManager,
        read: PendingRead,
        op: OpNumber,
    ) {
        match read {
            PendingRead::Client { client, read_id, query } => {
                self.execute_read(context, actions, state, client, read_id, query)
            }
            PendingRead::Backup { replica, request } => {
                self.read_budget.release_read(None, 0);
                context.send_to_replica(
                    actions,
                    replica,
                    Payload::ReadIndex(ReadIndex { request, op }),
                );
            }
        }
    }
}
