//! Refuses reads while typed states differ and this replica's has no majority that can outvote the others.
//!
//! A differing checkpoint digest may result from the encoding alone. A differing
//! [unordered digest](crate::message::Heartbeat::unordered_digest) cannot, so it needs no majority to be believed.
//! Requests continue, because their replies are compared. `journal/typed-state-disputes.md` has the alternatives.

use super::Determinism;
use crate::quorum::Membership;
use crate::types::OpNumber;
use crate::verdict::{Dispute, Divergence};

impl Determinism {
    /// Begins or ends a dispute according to the unordered digests of the checkpoints at `op`.
    pub(super) fn judge_typed_states(&mut self, op: OpNumber, membership: &Membership) {
        let Some(tally) = self.typed_states.find_tally(op, self.own_id, membership) else { return };
        // A lagging peer repeats its report of an earlier op.
        if self.is_outvoted() || op < self.typed_majority_op {
            return;
        }
        if tally.is_majority(tally.iter_equal()) {
            self.typed_majority_op = op;
            // A majority that has restored later than a differing peer may lack something that a restore omits.
            let opponents = tally.iter_differing().filter(|it| {
                it.has_matched_majority
                    && it.is_checkpoint_captured
                    && tally.own.source.is_checkpoint_captured
            });
            let restored_op =
                opponents.clone().map(|it| it.restored_op).fold(self.get_defended_op(), Ord::min);
            if !tally.has_run_since(tally.own.value, restored_op) {
                if opponents.clone().next().is_some() {
                    self.add_dispute(Dispute {
                        divergence: self.describe_checkpoint_divergence(op),
                        restored_op,
                        parties: opponents.map(|it| it.replica).chain([self.own_id]).collect(),
                    });
                }
                return;
            }
            // A dispute of `judge_checkpoints` has one party. It may concern an order, which this digest ignores.
            if let Some(Dispute { divergence, parties, .. }) = self.find_dispute()
                && matches!(divergence, Divergence::Checkpoint { last_op, .. } if op >= last_op)
                && parties.count_replicas() > 1
            {
                self.verdict = None;
            }
        } else if tally.has_quorum
            && tally.has_difference()
            && !self.has_checkpoint_majority(op, membership)
        {
            // An earlier release may have written a restored checkpoint with other types. A new one shows that.
            if tally
                .iter_differing()
                .chain([&tally.own.source])
                .any(|it| !it.is_checkpoint_captured)
            {
                self.uncaptured_op = self.uncaptured_op.max(op + 1);
            }
            self.add_dispute(Dispute {
                divergence: self.describe_checkpoint_divergence(op),
                restored_op: self.get_defended_op(),
                parties: tally.iter_differing().map(|it| it.replica).chain([self.own_id]).collect(),
            });
        }
    }

    /// Returns whether a majority has this replica's checkpoint at `op`. A peer reports the checkpoint's digest
    /// before the unordered one.
    fn has_checkpoint_majority(&self, op: OpNumber, membership: &Membership) -> bool {
        let tally = self.manifests.find_tally(op, self.own_id, membership);
        tally.is_some_and(|it| it.is_majority(it.iter_equal()))
    }
}
