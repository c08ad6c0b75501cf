//! The rule that turns the reported results for one op into a verdict, be they replies or checkpoints.

use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{OpNumber, ReplicaId};
use vsrlog_format::verdict::{Dispute, Divergence, Verdict};

use super::Determinism;
use super::reports::{ReportSet, Source};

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
    pub(super) fn record_matches(&mut self, report_set: &ReportSet<u64>) {
        for source in report_set.iter_equal() {
            let matched_op = &mut self.matched_ops[source.replica.to_index()];
            *matched_op = report_set.op.max(*matched_op);
        }
    }

    /// Returns the first op at which one of the differing replicas may have had another result.
    pub(super) fn get_first_unmatched_op(&self, report_set: &ReportSet<u64>) -> OpNumber {
        let matched_ops = report_set.iter_differing().map(|source| self.get_matched_op(source));
        report_set.op.min(matched_ops.min().unwrap_or_default() + 1)
    }

    fn get_matched_op(&self, source: &Source) -> OpNumber {
        self.matched_ops[source.replica.to_index()]
    }

    fn record_report_set(&mut self, report_set: &ReportSet<u64>) {
        if report_set.find_confirmation().is_some() {
            self.agreed_op = self.agreed_op.max(report_set.op);
        } else if report_set.has_quorum && report_set.has_difference() {
            self.split_op = self.split_op.or(Some(report_set.op));
        }
        self.split_op = self.split_op.filter(|&op| op > self.agreed_op);
        if report_set.is_majority(report_set.iter_equal().filter(|source| !source.is_disputed)) {
            self.undisputed_op = self.undisputed_op.max(report_set.op);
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
    pub(super) fn outvote_if_opposed(
        &mut self,
        report_set: &ReportSet<u64>,
        divergence: Divergence,
    ) {
        if let Some(other) =
            report_set.find_opposing_value(self.get_shared_op(), &self.own_manifests)
            && report_set
                .has_run_since(other, self.get_defended_op(report_set.own.source.computed_since_op))
            && !self.is_outvoted()
        {
            self.verdict = Some(Verdict::Outvoted { divergence, reply_checksum: other as u32 });
            self.must_stop = true;
        }
    }

    /// Begins a dispute if `report_set` has a difference that no majority decides, and otherwise may end one.
    pub(super) fn update_dispute(
        &mut self,
        report_set: &ReportSet<u64>,
        divergence: Divergence,
        membership: &Membership,
    ) {
        if self.is_outvoted() {
            return;
        }
        let (op, is_in_replies) = (report_set.op, divergence.is_in_replies());
        let (current, own) = (self.find_dispute(), report_set.own.source);
        let defended_op = self.get_defended_op(own.restored_op);
        let agreement = if is_in_replies { &mut self.replies } else { &mut self.checkpoints };
        agreement.record_report_set(report_set);

        // A lagging peer repeats its report of an op that later results have settled.
        let differing =
            report_set.iter_differing().filter(|source| agreement.get_matched_op(source) <= op);
        let has_majority =
            report_set.is_majority(report_set.iter_equal()) || agreement.undisputed_op > op;
        let is_confirmed = report_set.find_confirmation().is_some() || agreement.agreed_op > op;
        // A state that has differed ever since its restore results from a replay, perhaps by another build.
        // Clients got the replies of the majority, so it does not stop that majority.
        let opponents = (differing.clone()).filter(|source| {
            source.has_matched_majority || source.computed_since_op < source.restored_op
        });
        let restored_op =
            opponents.clone().map(|source| source.computed_since_op).fold(defended_op, Ord::min);
        let can_decide = report_set.has_run_since(report_set.own.value, restored_op);
        // Only an opponent can tell whether an unconfirmed majority counts against it.
        let is_contested = !is_confirmed && opponents.clone().any(|source| source.is_disputed);
        let participants =
            opponents.clone().map(|source| source.replica).chain([self.own_id]).collect();
        let is_unopposed = opponents.count() == 0;
        if differing.count() > 0 && (!has_majority || !can_decide || is_contested) {
            let restored_op =
                if has_majority { restored_op } else { restored_op.min(own.computed_since_op) };
            return self.add_dispute(Dispute { divergence, restored_op, participants });
        }

        let Some(Dispute { divergence, participants, .. }) = current else { return };
        let is_equal = |id: ReplicaId| report_set.iter_equal().any(|source| source.replica == id);
        let is_party_settled = |id: ReplicaId| {
            is_equal(id)
                || !membership.contains(id)
                || matches!(self.peer_verdicts[id.to_index()], Some(Verdict::Outvoted { .. }))
        };
        let do_participants_agree = is_unopposed
            && (has_majority || report_set.iter_equal().count() > 1)
            && participants.iter().all(is_party_settled);
        // A restart can remove the cause of differing replies, but keeps a saved checkpoint.
        let are_states_equal =
            !is_in_replies && do_participants_agree && participants.iter().all(is_equal);
        let is_decided = can_decide && (is_confirmed || do_participants_agree) || are_states_equal;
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
            dispute.participants.0 |= current.participants.0;
        }
        self.verdict = Some(Verdict::Disputed(dispute));
    }
}
