//! The faults that concern checkpoints: damaged chunks, replicas that fall behind the trimmed log,
//! and nondeterministic state machines.

use vsrlog_core::TraceEvent;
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
        // The checkers cannot tell a rewritten checkpoint from the copy of a nondeterministic one.
        let protocol = &self.cluster.get_options().protocol;
        if protocol.checks_replay
            && !protocol.has_verified_logic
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

    /// If guarantee 13 lets `group` wait for an executable that none of its replicas runs, runs `keep-state` and returns true.
    pub(super) fn replace_absent_executable(&mut self, group: &[ReplicaId]) -> bool {
        self.cluster.lacks_logged_executable(group) && {
            self.record_mark("liveness: OperatorAcceptedExecutable");
            self.keep_state(group)
        }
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
        // Fixed logic has no code of an application, and logs no digests.
        let has_application = self.cluster.get_options().protocol.checks_replay;
        let Some(replica) = self.parameters.nondeterministic_replica.filter(|_| has_application)
        else {
            return;
        };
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
        assert!(
            self.cluster.get_coverage().count_mark("fault: StartedNondeterminism") > 0,
            "a deterministic state is refused\n{}",
            self.cluster
        );
        self.keep_state(group)
    }

    /// Runs `keep-state` for any replica of `group`, unless the operator has done that too often.
    pub(super) fn keep_state(&mut self, group: &[ReplicaId]) -> bool {
        self.record_mark("liveness: OperatorKeptState");
        if self.cluster.get_coverage().count_mark("liveness: OperatorKeptState")
            > MAX_KEEP_STATE_COUNT
        {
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
}
