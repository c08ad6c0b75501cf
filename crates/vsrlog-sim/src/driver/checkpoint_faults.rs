//! The faults that concern checkpoints: damaged chunks, replicas that fall behind the trimmed log,
//! and nondeterministic state machines.

use vsrlog_core::{FatalError, TraceEvent};
use vsrlog_format::types::ReplicaId;

use super::Driver;
use super::faults::{Fault, FaultEnd};
use crate::cluster::{Cluster, Stage};
use crate::random::RngExt;
use crate::state_machine::{ChangedLogic, Nondeterminism};

/// An operator may have to choose again, because the kept state was lost before a peer had copied it.
const MAX_KEEP_STATE_COUNT: u64 = 4;
/// The suspicion timeouts for which an operator repeats `keep-state`.
const KEEP_STATE_TIMEOUTS: u32 = 64;
/// A run may have it once for a quorum, and once for all replicas.
const UNPROVEN_EXECUTABLE_MARK: &str = "liveness: OperatorAcceptedUnprovenExecutable";

impl Driver {
    /// Damages some chunks of the checkpoint of `replica`, on one or several replicas.
    pub(super) fn damage_chunks(&mut self, replica: ReplicaId) {
        let checkpoint = self.cluster.get_protocol_checker().get_saved_checkpoint(replica);
        let mut chunks = self.cluster.list_checkpoint_chunks(&checkpoint);
        if chunks.is_empty() || !self.sample_damage_permission() {
            return;
        }
        self.rng.shuffle(&mut chunks);
        chunks.truncate(self.rng.sample_log_uniform(1, chunks.len() as u64) as usize);
        for replica in self.sample_damaged_group(replica) {
            chunks.iter().for_each(|&id| _ = self.cluster.corrupt_chunk(replica, id));
            if self.rng.sample_bernoulli(0.3) {
                self.crash_replica(replica);
            }
        }
    }

    /// Takes a minority around `replica` out of the cluster while the others commit more requests.
    pub(super) fn create_lag(&mut self, replica: ReplicaId) {
        let max_count = ((self.get_replica_count() - 1) / 2).max(1);
        let (count, duration) = (self.rng.usize(1..=max_count), self.sample_timeouts(3.0, 8.0));
        let group = self.sample_group(replica, count);
        self.separate_groups(&group, &self.list_other_replicas(&group), duration);
        // A transfer then overtakes the replica's own checkpoint.
        if self.rng.sample_bernoulli(0.3) {
            let stage = self.rng.sample_element(&[Stage::Checkpoint, Stage::Apply, Stage::Chunk]);
            self.cluster.stall_stage(replica, stage);
            self.schedule_end_after(duration * 2, FaultEnd::ResumeStage(replica, stage));
        }
        // The calls continue afterwards, so that checkpoints advance during the transfer.
        self.schedule_bursts(Fault::Calls, duration * 3 / 2);
    }

    /// Selects the binary for the next boot of `replica`.
    pub(super) fn sample_changed_logic(&mut self, replica: ReplicaId) {
        // Snapshots that differ among the peers prove nothing about a replay, so it is then accepted.
        if self.cluster.get_options().protocol.checks_replay
            && self.parameters.nondeterministic_replica.is_none()
        {
            let change = self.rng.sample_element(&[ChangedLogic::State, ChangedLogic::Replies]);
            let is_changed = self.rng.sample_bernoulli(self.parameters.changed_logic_probability);
            self.cluster.set_changed_logic(replica, is_changed.then_some(change));
        }
        if self.rng.sample_bernoulli(self.parameters.changed_executable_probability) {
            self.cluster.set_executable_id(replica, self.rng.u64(1..=3));
        }
    }

    /// Gives the consent that the error of the stopped `replica` asks for.
    pub(super) fn accept_refused_replay(&mut self, replica: ReplicaId) {
        match self.cluster.find_fatal_error(replica) {
            Some(&FatalError::UncheckedReplay { last_op }) => {
                self.record_mark("liveness: OperatorAcceptedExecutable");
                self.cluster.set_accepted_executable_op(replica, last_op);
            }
            Some(&FatalError::ReplayMismatch(mismatch)) if mismatch.has_other_replies => {
                self.cluster.accept_other_replies(replica, mismatch.last_op);
            }
            _ => {}
        }
    }

    /// If a replica of `group` waits with a changed executable instead of stopping, stops it, gives it the consent and
    /// returns true. No replica of `group` may be ready. Guarantee 13 allows that wait only while a member is absent.
    ///
    /// With all members running, it is excused only if their checkpoints are at different ops. That is an open bug. See
    /// "can wait instead of stopping" in `docs/known-issues.md`.
    pub(super) fn accept_waiting_executable(&mut self, group: &[ReplicaId]) -> bool {
        let members = self.cluster.get_membership().get_members();
        let has_absent_member = members.iter().any(|member| !group.contains(&member.id));
        let get_checkpoint_op = |id: ReplicaId| self.cluster.get_status(id).checkpoint.head.op;
        let has_other_checkpoint =
            group.iter().any(|&id| get_checkpoint_op(id) != get_checkpoint_op(group[0]));
        if !has_absent_member && !has_other_checkpoint {
            return false;
        }
        let replica = group.iter().find(|&&replica| self.cluster.is_executable_unaccepted(replica));
        let is_serving = group.iter().any(|&id| self.cluster.get_status(id).is_ready());
        let Some(&replica) = replica.filter(|_| !is_serving) else { return false };
        self.record_mark("liveness: OperatorAcceptedWaitingExecutable");
        self.cluster.set_accepted_executable_op(replica, self.cluster.get_commit());
        self.cluster.kill_replica(replica);
        true
    }

    /// If guarantee 13 lets `group` wait for the consent, stops it, gives it that and returns true. At most half of all
    /// voters must be in it with an unchanged executable, and an absent or erased one may have run another. No replica
    /// of `group` may have finished its check, or have the evidence or the consent to do so.
    pub(super) fn accept_unproven_executable(&mut self, group: &[ReplicaId]) -> bool {
        let cluster = &mut self.cluster;
        let voters = cluster.get_membership().get_voters();
        let (unchanged, other): (Vec<_>, Vec<_>) = (voters.iter().filter(|id| group.contains(id)))
            .partition(|&id| cluster.is_executable_recorded(id));
        let has_absent_voter = unchanged.len() + other.len() < voters.count_replicas();
        let may_wait = !other.is_empty()
            && 2 * unchanged.len() <= voters.count_replicas()
            && (has_absent_voter || cluster.has_run_other_executable())
            && group.iter().all(|&id| cluster.is_replay_unproven(id))
            && cluster.get_coverage().count_mark(UNPROVEN_EXECUTABLE_MARK) < 2;
        if may_wait {
            for &replica in group {
                cluster.set_accepted_executable_op(replica, cluster.get_commit());
                cluster.kill_replica(replica);
            }
            self.record_mark(UNPROVEN_EXECUTABLE_MARK);
        }
        may_wait
    }

    pub(super) fn revert_changed_logic(&mut self) {
        for replica in self.cluster.iter_replicas() {
            self.cluster.set_changed_logic(replica, None);
            if self.cluster.has_changed_logic(replica) {
                self.cluster.kill_replica(replica);
            }
        }
    }

    pub(super) fn start_nondeterminism(&mut self) {
        let Some(replica) = self.parameters.nondeterministic_replica else { return };
        let kind = self.rng.sample_element(&[Nondeterminism::Replies, Nondeterminism::Snapshots]);
        self.cluster.set_nondeterminism(replica, Some(kind));
        self.record_mark("fault: StartedNondeterminism");
        self.schedule_end(FaultEnd::RestoreDeterminism(replica));
        // Another replica falls behind, and then reaches only the wrong state.
        if let Some(other) = self.rng.choice(self.list_other_replicas(&[replica]))
            && self.rng.bool()
        {
            let duration = self.sample_timeouts(3.0, 8.0);
            self.separate_groups(&[other], &[replica], duration);
            self.separate_groups(
                &[other],
                &self.list_other_replicas(&[other, replica]),
                duration * 2,
            );
            self.schedule_bursts(Fault::Calls, duration);
        }
    }

    /// If a replica of `group` refuses clients because of a divergence, runs `keep-state` for any of them and
    /// returns true.
    pub(super) fn end_dispute(&mut self, group: &[ReplicaId]) -> bool {
        if !group.iter().any(|&id| self.cluster.get_status(id).is_state_refused) {
            return false;
        }
        self.record_mark("liveness: OperatorKeptState");
        let coverage = self.cluster.get_coverage();
        assert!(
            coverage.count_mark("fault: StartedNondeterminism") > 0,
            "a deterministic state is refused\n{}",
            self.cluster
        );
        if coverage.count_mark("liveness: OperatorKeptState") > MAX_KEEP_STATE_COUNT {
            return false;
        }
        let count_choices =
            |cluster: &Cluster| cluster.get_coverage().count_event(TraceEvent::KeptState);
        let (replica, choice_count) =
            (self.rng.sample_element(group), count_choices(&self.cluster));
        for _ in 0..KEEP_STATE_TIMEOUTS {
            self.cluster.send_keep_state(replica);
            let timeout = self.cluster.get_suspicion_timeout();
            if self.cluster.run_until(timeout, |cluster| count_choices(cluster) > choice_count) {
                break;
            }
        }
        true
    }

    pub(super) fn is_outvoted(&self, replica: ReplicaId) -> bool {
        matches!(self.cluster.find_fatal_error(replica), Some(FatalError::Diverged(_)))
    }
}
