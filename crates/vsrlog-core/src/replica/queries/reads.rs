//! Linearizable reads, which do not enter the log and do not depend on clocks.
//!
//! Reads wait for a round that begins after they arrived. In a round of the primary, R verified
//! replicas confirm that they are still in its view, so no later view had committed anything when
//! the round began. In a round of a backup, the primary includes the backup's question in a round
//! of its own. The reads are answered once the round's op is applied.
//!
//! That op is at most the primary's head when the round began. It is lower if the confirmations show
//! that too few replicas held the head, so reads do not wait for requests that cannot commit.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::entry::Body;
use crate::message::{Payload, Read, ReadIndex, RejectionReason, RequestReadIndex};
use crate::message::{RecoveryState, ViewConfirmation};
use crate::quorum::MAX_REPLICA_COUNT;
use crate::replica::action::Actions;
use crate::replica::consensus::boots::Boots;
use crate::replica::context::StepContext;
use crate::replica::queries::Queries;
use crate::replica::queries::read_budget::ReadBudget;
use crate::replica::state::StateManager;
use crate::replica::{Phase, ResendTimer};
use crate::types::{ConnectionId, OpNumber, ReplicaId, ReplicaSet, SessionId};

#[derive(Clone, Debug)]
enum PendingRead {
    Client { connection: ConnectionId, read_id: u64, query: Bytes },
    Backup { replica: ReplicaId, request: RequestReadIndex },
}

#[derive(Clone, Debug)]
struct Round {
    reads: Vec<PendingRead>,
    /// At the primary: the op that covers every reply sent before the round began.
    op: OpNumber,
    confirmed: ReplicaSet,
    resend_timer: ResendTimer,
}

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Reads {
    waiting: Vec<PendingRead>,
    round: Option<Round>,
    /// The number of the current or last round. Never reused within a boot.
    round_number: u64,
    /// Reads of finished rounds, with the round's number and op.
    confirmed: VecDeque<(u64, OpNumber, Vec<PendingRead>)>,
    /// At the primary: the latest confirmation of each backup.
    confirmations: [ViewConfirmation; MAX_REPLICA_COUNT],
}

impl Reads {
    fn finish_round(&mut self, op: OpNumber) {
        if let Some(round) = self.round.take() {
            self.confirmed.push_back((self.round_number, op, round.reads));
        }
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
        if let Some(round) = &mut self.round
            && confirmation.round == self.round_number
        {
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
        let Reads { waiting, round, confirmed, confirmations, .. } = self;
        // In its stored view, a replica may have received answers to the rounds of an earlier boot.
        *confirmations = Default::default();
        let reads: Vec<PendingRead> = (confirmed.drain(..).flat_map(|(.., reads)| reads))
            .chain(round.take().into_iter().flat_map(|round| round.reads))
            .chain(waiting.drain(..))
            .collect();
        for read in reads {
            match read {
                PendingRead::Client { connection, read_id, query } => {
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
        if self.round.is_none()
            && !self.waiting.is_empty()
            && context.consensus.get_recovery_state() == RecoveryState::Verified
            && context.consensus.find_view_start().is_some()
            && !context.consensus.is_epoch_pending()
        {
            // An earlier primary, or a backup that counted acknowledgements, may have replied for ops
            // that this primary does not yet know to be committed. None of them is beyond its head.
            let op = context.consensus.get_head().op;
            let reads = std::mem::take(&mut self.waiting);
            let confirmed = [context.id].into_iter().collect();
            self.round_number += 1;
            self.round = Some(Round { reads, op, confirmed, resend_timer: ResendTimer::default() });
        }
    }

    fn finish_confirmed_round(&mut self, context: &StepContext) {
        if let (Phase::Primary(_), Some(round)) = (context.consensus.get_phase(), &self.round)
            && context.consensus.get_membership().compute_weight(round.confirmed.iter())
                >= context.consensus.get_membership().get_replication_quorum()
        {
            self.finish_round(round.op);
        }
    }

    fn send_round(&mut self, context: &StepContext, actions: &mut Actions, boots: &Boots) {
        let (now, interval) = (context.get_now(), context.peers.get_resend_interval());
        let Some(Round { confirmed, resend_timer, .. }) = &mut self.round else { return };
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
        connection: ConnectionId,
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
        } else if state.get_replay_check().is_finished()
            && context.reserve_read(&mut self.read_budget, Some(connection), query.len())
        {
            self.reads.waiting.push(PendingRead::Client { connection, read_id, query });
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

    /// Returns whether `index` is the response to the current round, so that its op is committed.
    pub(in crate::replica) fn handle_read_index(
        &mut self,
        context: &StepContext,
        index: ReadIndex,
    ) -> bool {
        let is_current = index.request
            == (RequestReadIndex { boot_id: context.boot_id, round: self.reads.round_number });
        if is_current {
            self.reads.finish_round(index.op);
        }
        is_current
    }

    pub(in crate::replica) fn advance_reads(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        boots: &Boots,
        state: &StateManager,
        reconfigure_op: OpNumber,
    ) {
        self.reads.finish_confirmed_round(context);
        self.reads.begin_round(context);
        // With a replication quorum of one, a round is confirmed as it begins.
        self.reads.finish_confirmed_round(context);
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
            PendingRead::Client { connection, read_id, query } => {
                self.execute_read(context, actions, state, connection, read_id, query)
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
