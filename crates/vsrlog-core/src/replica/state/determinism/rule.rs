//! The rule that turns the reported results for one op into a verdict, be they replies or checkpoints.

use super::Determinism;
use super::reports::{Source, Tally};
use crate::quorum::{MAX_REPLICA_COUNT, Membership};
use crate::types::{OpNumber, ReplicaId};
use crate::verdict::{Dispute, Divergence, Verdict};

/// What is known of either replies or checkpoints.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Agreement {
    pub(super) agreed_op: OpNumber,
    /// The first op after `agreed_op` without an agreeing majority.
    pub(super) split_op: Option<OpNumber>,
    /// The last op at which each peer had the same result.
    matched_ops: [OpNumber; MAX_REPLICA_COUNT],
    /// The last op at which a majority without a verdict had the same result.
    undisputed_op: OpNumber,
}

impl Agreement {
    pub(super) fn record_matches(&mut self, tally: &Tally<u64>) {
        for source in tally.iter_equal() {
            let matched_op = &mut self.matched_ops[source.replica.to_index()];
            *matched_op = tally.op.max(*matched_op);
        }
    }

    /// Returns the first op at which one of the differing replicas may have had another result.
    pub(super) fn get_first_unmatched_op(&self, tally: &Tally<u64>) -> OpNumber {
        let matched_ops = tally.iter_differing().map(|it| self.get_matched_op(it));
        tally.op.min(matched_ops.min().unwrap_or_default() + 1)
    }

    fn get_matched_op(&self, source: &Source) -> OpNumber {
        self.matched_ops[source.replica.to_index()]
    }

    fn record_tally(&mut self, tally: &Tally<u64>) {
        if tally.find_confirmation().is_some() {
            self.agreed_op = self.agreed_op.max(tally.op);
        } else if tally.has_quorum && tally.has_difference() {
            self.split_op = self.split_op.or(Some(tally.op));
        }
        self.split_op = self.split_op.filter(|&op| op > self.agreed_op);
        if tally.is_majority(tally.iter_equal().filter(|it| !it.is_disputed)) {
            self.undisputed_op = self.undisputed_op.max(tally.op);
        }
    }
}

impl Determinism {
    /// Returns whether a majority without a verdict has had this replica's result since `divergence`.
    pub(super) fn is_undisputed(&self, divergence: Divergence) -> bool {
        let agreement = if divergence.is_in_replies() { &self.replies } else { &self.checkpoints };
        agreement.undisputed_op >= divergence.get_last_op()
    }

    /// Returns the op since which one state of a majority must have run to outvote a result that was computed since
    /// `own_op`. A restart during a dispute does not raise it.
    fn get_defended_op(&self, own_op: OpNumber) -> OpNumber {
        self.find_dispute().map_or(own_op, |dispute| dispute.restored_op.min(own_op))
    }

    /// Outvotes this replica if a majority has another result, which neither a copy nor a restore can explain.
    pub(super) fn outvote_if_opposed(&mut self, tally: &Tally<u64>, divergence: Divergence) {
        if let Some(other) = tally.find_opposing_value(self.get_shared_op(), &self.own_manifests)
            && tally.has_run_since(other, self.get_defended_op(tally.own.source.computed_since_op))
            && !self.is_outvoted()
        {
            self.verdict = Some(Verdict::Outvoted { divergence, reply_checksum: other as u32 });
            self.must_stop = true;
        }
    }

    /// Begins a dispute if `tally` has a difference that no majority decides, and otherwise may end one.
    pub(super) fn update_dispute(
        &mut self,
        tally: &Tally<u64>,
        divergence: Divergence,
        membership: &Membership,
    ) {
        if self.is_outvoted() {
            return;
        }
        let (op, is_in_replies) = (tally.op, divergence.is_in_replies());
        let (current, own) = (self.find_dispute(), tally.own.source);
        let defended_op = self.get_defended_op(own.restored_op);
        let agreement = if is_in_replies { &mut self.replies } else { &mut self.checkpoints };
        agreement.record_tally(tally);

        // A lagging peer repeats its report of an op that later results have settled.
        let differing = tally.iter_differing().filter(|it| agreement.get_matched_op(it) <= op);
        let has_majority = tally.is_majority(tally.iter_equal()) || agreement.undisputed_op > op;
        let is_confirmed = tally.find_confirmation().is_some() || agreement.agreed_op > op;
        // A state that has differed ever since its restore results from a replay, perhaps by another build.
        // Clients got the replies of the majority, so it does not stop that majority.
        let opponents = (differing.clone())
            .filter(|it| it.has_matched_majority || it.computed_since_op < it.restored_op);
        let restored_op =
            opponents.clone().map(|it| it.computed_since_op).fold(defended_op, Ord::min);
        let can_decide = tally.has_run_since(tally.own.value, restored_op);
        // Only an opponent can tell whether an unconfirmed majority counts against it.
        let is_contested = !is_confirmed && opponents.clone().any(|it| it.is_disputed);
        let parties = opponents.clone().map(|it| it.replica).chain([self.own_id]).collect();
        let is_unopposed = opponents.count() == 0;
        if differing.count() > 0 && (!has_majority || !can_decide || is_contested) {
            let restored_op =
                if has_majority { restored_op } else { restored_op.min(own.computed_since_op) };
            return self.add_dispute(Dispute { divergence, restored_op, parties });
        }

        let Some(Dispute { divergence, parties, .. }) = current else { return };
        let is_equal = |id: ReplicaId| tally.iter_equal().any(|it| it.replica == id);
        let is_party_settled = |id: ReplicaId| {
            is_equal(id)
                || !membership.contains(id)
                || matches!(self.peer_verdicts[id.to_index()], Some(Verdict::Outvoted { .. }))
        };
        let do_parties_agree = is_unopposed
            && (has_majority || tally.iter_equal().count() > 1)
            && parties.iter().all(is_party_settled);
        // A restart can remove the cause of differing replies, but keeps a saved checkpoint.
        let are_states_equal = !is_in_replies && do_parties_agree && parties.iter().all(is_equal);
        let is_decided = can_decide && (is_confirmed || do_parties_agree) || are_states_equal;
        // The peers have ended the dispute while this replica was down.
        let is_outdated = is_unopposed && agreement.undisputed_op > divergence.get_last_op();
        if divergence.is_in_replies() == is_in_replies
            && op >= divergence.get_last_op()
            && (is_decided || is_outdated)
        {
            (self.verdict, agreement.split_op) = (None, None);
        }
    }

    /// Begins `dispute`, or merges it into the current one.
    fn add_dispute(&mut self, mut dispute: Dispute) {
        if let Some(current) = self.find_dispute() {
            if current.divergence.is_in_replies() || !dispute.divergence.is_in_replies() {
                dispute.divergence = current.divergence;
            }
            dispute.restored_op = dispute.restored_op.min(current.restored_op);
            dispute.parties.0 |= current.parties.0;
        }
        self.verdict = Some(Verdict::Disputed(dispute));
    }
}
