//! Compares the checkpoint of a replica that may run a new binary before that checkpoint is saved.
//!
//! If the replica is outvoted, its saved checkpoint then precedes the difference, so the majority's binary
//! starts on its directory. It waits only for a majority that waits for nobody.

use std::time::Duration;

use vsrlog_format::message::Heartbeat;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Instant, OpNumber};

use super::Determinism;
use super::reports::{Report, Source};
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;
use crate::replica::state::replay_check::can_capture_state;

impl Determinism {
    /// Outvotes this replica if it would be outvoted for a saved checkpoint at `op` with `digest`.
    fn evaluate_unsaved_checkpoint(&mut self, op: OpNumber, digest: u64, membership: &Membership) {
        let source = Source { computed_since_op: self.origin.restored_op, ..Default::default() };
        let own = Report { value: digest, source };
        let report_set = self.manifests.create_report_set(op, own, membership);
        self.outvote_if_opposed(&report_set, self.describe_checkpoint_divergence(op));
    }
}

impl StateManager {
    /// Returns the heartbeats of a majority that runs one executable, if this replica runs another one. Without
    /// a validator the executables are unknown, so the first checkpoint after a restart is compared in any case.
    fn find_reference_majority<'a>(&self, context: &StepContext<'a>) -> Option<Vec<&'a Heartbeat>> {
        let own_id = self.validator_id;
        let is_first = self.checkpoints.captured.is_none()
            && self.determinism.origin.restored_op > OpNumber(0);
        let mut peers: Vec<_> =
            (context.peers.iter_recent(context.get_now(), context.get_witness_timeout()))
                .filter(|heartbeat| can_capture_state(heartbeat))
                .filter(|heartbeat| {
                    heartbeat.validator_id != own_id || is_first && heartbeat.is_checkpoint_captured
                })
                .collect();
        peers.sort_by_key(|heartbeat| heartbeat.validator_id);
        (peers.chunk_by(|first, second| first.validator_id == second.validator_id))
            .find(|group| 2 * group.len() > context.consensus.get_membership().get_members().len())
            .map(<[_]>::to_vec)
    }

    /// Evaluates the checkpoint that was written at `written_at`, and returns whether it may be saved now.
    pub(in crate::replica) fn poll_save_permission(
        &mut self,
        context: &StepContext,
        op: OpNumber,
        digest: u64,
        written_at: Instant,
    ) -> bool {
        let mut is_report_pending = false;
        if context.config.checks_replay
            && let Some(peers) = self.find_reference_majority(context)
        {
            let is_equal = |heartbeat: &&Heartbeat| heartbeat.checkpoint_digest == digest;
            // A full log waits for this checkpoint, so every wait for a peer ends.
            is_report_pending = peers.iter().any(|heartbeat| heartbeat.checkpoint.head.op < op)
                && !peers.iter().any(is_equal)
                && context.get_now() - written_at
                    < Duration::from_millis(context.config.checkpoint_lease_ms);
            self.determinism.evaluate_unsaved_checkpoint(
                op,
                digest,
                context.consensus.get_membership(),
            );
        }
        !is_report_pending && !self.determinism.must_stop
    }
}
