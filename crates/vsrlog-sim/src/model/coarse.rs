//! The coarse model, which reaches larger bounds by giving the replicas more freedom than they have.
//!
//! It simulates every schedule of the detailed model, so a coarse check without a violation covers
//! the detailed one. A coarse counterexample may be impossible, and needs a detailed one.
//!
//! - A restart that keeps the disk is ignored, and a new cluster starts verified. A replica that
//!   keeps running can do everything that it could do after such a restart.
//! - The recovery quorum of a view is granted until a later view starts. From then on, one answer
//!   of a replica in that view counts for every probe and for every read, however late.
//! - Any replica may try to start a view a second time, and may follow a view that it once led.
//! - Views are numbered without gaps. A quorum that could start a view below a started one could
//!   also start the latter again, which is a violation.
//! - A view change may select any log of the tree that ranks at least as high as its votes. A longer
//!   log then gives a replica no further choice, so it syncs entries only to acknowledge them or to
//!   become verified, and its log is a prefix of the detailed model's. Likewise a quorum contains no
//!   verified voter that it does not need.

use vsrlog_format::message::RecoveryState;

use super::ProtocolModel;
use super::options::Detail;
use super::state::{COMPLETE_QUORUM, ReplicaMask, ReplicaState, State};
use super::tree::Viewstamp;

impl ProtocolModel {
    pub(super) fn is_coarse(&self) -> bool {
        self.options.detail == Detail::Coarse
    }

    pub(super) fn create_initial_state(&self) -> State {
        let recovery_state =
            if self.is_coarse() { RecoveryState::Verified } else { RecoveryState::Unverified };
        State::new(self.options.replica_count, recovery_state)
    }

    /// Returns the replicas whose answers in `view` count for every probe.
    pub(super) fn collect_shared_answers(&self, state: &mut State, view: u8) -> ReplicaMask {
        if state.tree.iter_started_views().all(|started_view| started_view <= view) {
            return COMPLETE_QUORUM;
        }
        let has_listener = state.replicas.iter().any(|replica| {
            replica.primary_head_ops[view] != 0 && replica.responders[view] != COMPLETE_QUORUM
        });
        let is_useful = has_listener || self.can_primary_respond(state, view);
        for replica in &mut state.replicas {
            let can_respond = replica.is_verified() && replica.view <= view;
            let has_answered = &mut replica.messages[view].has_answered;
            *has_answered = is_useful && (*has_answered || can_respond);
        }
        state.select_replicas(|replica| replica.messages[view].has_answered)
    }

    /// Returns whether syncing `log` in `view` makes `replica` acknowledge an uncommitted entry.
    pub(super) fn is_new_acknowledgement(
        &self,
        state: &State,
        replica: &ReplicaState,
        view: u8,
        log: Viewstamp,
    ) -> bool {
        replica.is_verified()
            && state.find_active_primary(view).is_some()
            && log.op >= self.get_first_countable_op(&state.tree[view])
            && log.op > replica.messages[view].acknowledged_op
    }

    pub(super) fn forget_former_primaries(&self, state: &mut State) {
        for view in (1..=self.options.max_view).filter(|_| self.is_coarse()) {
            if state.find_active_primary(view).is_none() {
                state
                    .replicas
                    .iter_mut()
                    .for_each(|replica| replica.messages[view].is_primary = false);
            }
        }
    }
}
