//! When the vote of a restarted replica counts in full.
//!
//! A replica is *resumed* if it boots with [`DiskEvidence`], until it learns of the admission of a boot that the
//! evidence does not cover. A boot is admitted before any of its promises counts, and the voters of a view confirm
//! with equal admissions (see `boots`). So it suffices that the quorum has one peer that helped to admit such a boot:
//!
//! - A boot without evidence is admitted by so many peers that every quorum has one.
//! - Two boots from copies of one shutdown marker may each be admitted by only V - 1 peers. Those intersect if the
//!   total weight is even. With an odd one, the marker names a peer that both quorums must contain.
//! - These are quorums of the evidence's epoch. In the next epoch the voters must contain one too, and in later
//!   epochs the evidence is void. [`Membership::are_conditions_met`](vsrlog_format::quorum::Membership) has the rule.
//!
//! `--trust-disk` replaces the evidence, but not the conditions of a marker that no verified boot has followed:
//! without them, a copy of that marker could later resume beside peers that never learned of the trusted boot.
//!
//! A resumed replica is otherwise unverified: it catches up before it acknowledges or answers.

use std::time::Duration;

use vsrlog_format::message::{Heartbeat, RecoveryState};
use vsrlog_format::quorum::{VoteConditions, VoteSummary};
use vsrlog_format::restart_record::{DiskEvidence, RestartRecord, get_admission_rank};
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::{BootId, ReplicaId, ReplicaSet};

use crate::replica::action::Action;
use crate::replica::consensus::boots::Boots;
use crate::replica::consensus::state::log::Log;
use crate::replica::{Replica, ReplicaOptions, WaitReason};

/// Replicas that stop within this time of each other name no required peer, so any majority of them can restart
/// with their records.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(in crate::replica) struct Resumption {
    boot_id: BootId,
    /// The last boot that wrote the durable state of this disk, or zero.
    previous_boot_id: BootId,
    /// Whether a write of `boot_id` has been issued.
    is_boot_id_saved: bool,
    record: RestartRecord,
    is_record_saved: bool,
    /// The stored marker until this boot is verified. Even if it is invalid here, it may be valid on a copy.
    shutdown_marker: DiskEvidence,
    /// This replica, and the peers with data that have sent their admissions after they heard this boot.
    heard_replicas: ReplicaSet,
}

impl Resumption {
    pub(in crate::replica) fn new(options: &ReplicaOptions, stored: &StoredState) -> Self {
        let ReplicaOptions { id, boot_id, restart_record, .. } = *options;
        let admitted_boot_id = stored.durable_state.boot_records[id.to_index()].boot_id;
        let shutdown_marker = stored.durable_state.shutdown_marker;
        // No marker overrides a record that is ahead of the disk, or that of a boot without evidence.
        let may_be_current = restart_record.is_none_or(|record| {
            record.evidence != DiskEvidence::default()
                && record.matches_disk(stored, options.membership.get_epoch())
        });
        let recorded_evidence = restart_record.map(|record| record.evidence);
        // A boot syncs its admission before its first promise, which invalidates all earlier evidence for its disk.
        let evidence = (recorded_evidence.into_iter().chain([shutdown_marker]))
            .find(|evidence| may_be_current && evidence.covers_boot(admitted_boot_id));
        let mut record = RestartRecord::default();
        if let Some(previous) = restart_record {
            (record.epoch, record.voters) = (previous.epoch, previous.voters);
        }
        if let Some(evidence) = evidence {
            record.evidence = evidence;
            record.evidence.add_boot(boot_id, admitted_boot_id);
        }
        Self {
            boot_id,
            previous_boot_id: stored.durable_state.record_id,
            is_boot_id_saved: false,
            record,
            is_record_saved: false,
            shutdown_marker,
            heard_replicas: [id].into_iter().collect(),
        }
    }

    pub(in crate::replica) fn get_boot_recovery_state(
        &self,
        stored: &StoredState,
        trust_disk: bool,
    ) -> RecoveryState {
        if stored.durable_state.is_empty {
            RecoveryState::Empty
        } else if trust_disk {
            RecoveryState::Trusted
        } else if self.record.evidence.covers_boot(self.boot_id) {
            RecoveryState::Resumed
        } else {
            RecoveryState::Unverified
        }
    }

    fn get_conditions(&self) -> VoteConditions {
        self.record.evidence.conditions
    }

    pub(in crate::replica) fn get_shutdown_marker(&self) -> DiskEvidence {
        self.shutdown_marker
    }

    /// Call it when this boot is verified, which refutes every copy of the marker. Returns whether there was one.
    pub(super) fn clear_shutdown_marker(&mut self) -> bool {
        std::mem::take(&mut self.shutdown_marker) != DiskEvidence::default()
    }

    /// Records that a write of the durable state has been issued.
    pub(in crate::replica) fn record_state_write(&mut self) {
        self.is_boot_id_saved = true;
    }

    /// Call it after the admissions of `heartbeat` are merged.
    pub(in crate::replica) fn record_heartbeat(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) {
        if heartbeat.echo_boot_id == self.boot_id
            && heartbeat.recovery_state != RecoveryState::Empty
        {
            self.heard_replicas.insert(sender);
        }
    }

    /// Brings the record up to date, and returns whether it must be saved.
    fn update_record(
        &mut self,
        recovery_state: RecoveryState,
        log: &Log,
        boots: &Boots,
        voters: ReplicaSet,
    ) -> bool {
        let (previous, record) = (self.record, &mut self.record);
        // A later epoch that the disk has lost stays recorded for the next boot (see `sole_voter`).
        if record.epoch <= log.get_synced_epoch()
            || matches!(recovery_state, RecoveryState::Verified | RecoveryState::Trusted)
        {
            (record.epoch, record.voters) = (log.get_synced_epoch(), voters);
        }
        record.view = log.get_synced_view();
        record.checkpoint_op = log.get_checkpoint().head.op;
        record.admission_ranks = boots.get_synced_records().map(get_admission_rank);
        // An op before the view history precedes `ViewStart`, so its acknowledgement commits nothing.
        let synced_op = log.get_synced_op();
        if let Some(view) = log.get_history().find_view(synced_op) {
            (record.head_view, record.head_op) = (view, synced_op);
        }
        record.evidence = match recovery_state {
            RecoveryState::Verified => DiskEvidence::new(self.boot_id, log.get_head().epoch),
            RecoveryState::Resumed => record.evidence,
            RecoveryState::Unverified | RecoveryState::Trusted | RecoveryState::Empty => {
                DiskEvidence::default()
            }
        };
        !std::mem::replace(&mut self.is_record_saved, true) || *record != previous
    }
}

impl Replica {
    /// Returns what [`Action::SaveRestartRecord`] saves.
    pub fn get_restart_record(&self) -> &RestartRecord {
        &self.resumption.record
    }

    /// Returns whether a shutdown marker is worth its required peer, if it has one: the running replicas need
    /// the vote of this one. Nothing here affects safety.
    pub fn needs_shutdown_marker(&self) -> bool {
        let running_replicas =
            self.member_health.iter_heard_within(self.get_now(), MIN_OUTAGE_DURATION);
        !self.needs_required_peer()
            || self.consensus.get_membership().compute_weight(running_replicas)
                <= self.consensus.get_membership().get_view_change_quorum()
    }

    fn needs_required_peer(&self) -> bool {
        !self.consensus.get_membership().get_total_weight().is_multiple_of(2)
            && self.resumption.get_conditions().required_peers == ReplicaSet::default()
    }

    /// Returns the last record of this boot, unless it cannot have a shutdown marker. The host saves it in place
    /// of the restart record, and then stores its evidence as the marker. No step may follow.
    pub fn create_shutdown_record(&self) -> Option<RestartRecord> {
        let mut record = self.resumption.record;
        if !record.evidence.covers_boot(self.boot_id)
            || record.evidence.conditions.epoch != self.consensus.get_membership().get_epoch()
        {
            return None;
        }
        if self.needs_required_peer() {
            let peers = self
                .peers
                .get_linked()
                .iter()
                .filter(|&id| self.consensus.get_membership().is_voter(id));
            let peer = peers.min_by_key(|&id| id != self.consensus.get_primary())?;
            record.evidence.conditions.required_peers.insert(peer);
        }
        Some(record)
    }

    /// Returns the recovery state of this replica's votes and heartbeats.
    ///
    /// The admission of this boot overwrites any that would refute its evidence, and the voters of the next epoch
    /// alone may not know that one. So it claims nothing there until it has heard replicas that would.
    pub(in crate::replica) fn get_reported_recovery_state(&self) -> RecoveryState {
        let conditions = self.resumption.get_conditions();
        let is_unchecked = self.consensus.get_recovery_state() == RecoveryState::Resumed
            && conditions.epoch != self.consensus.get_membership().get_epoch()
            && !self
                .consensus
                .get_membership()
                .are_conditions_met(conditions, self.resumption.heard_replicas);
        if is_unchecked { RecoveryState::Unverified } else { self.consensus.get_recovery_state() }
    }

    /// Returns the conditions of this replica's votes and heartbeats.
    pub fn get_vote_conditions(&self) -> VoteConditions {
        let marker = self.resumption.shutdown_marker;
        match self.consensus.get_recovery_state() {
            RecoveryState::Trusted if marker != DiskEvidence::default() => marker.conditions,
            RecoveryState::Trusted => VoteConditions {
                epoch: self.consensus.get_membership().get_epoch(),
                ..Default::default()
            },
            _ => self.resumption.get_conditions(),
        }
    }

    pub(in crate::replica) fn summarize_own_vote(&self) -> VoteSummary {
        VoteSummary {
            replica: self.id,
            recovery_state: self.get_reported_recovery_state(),
            conditions: self.get_vote_conditions(),
            head_epoch: self.consensus.get_head().epoch,
        }
    }

    /// Returns the wait for a peer that a replica within reach requires, if that peer is not linked.
    pub(in crate::replica) fn find_required_peer_wait(&self) -> Option<WaitReason> {
        let peers = self.peers.iter_linked().map(|(id, heartbeat)| (id, heartbeat.conditions));
        let is_absent = |&id: &ReplicaId| id != self.id && !self.peers.get_linked().contains(id);
        peers.chain([(self.id, self.get_vote_conditions())]).find_map(|(replica, conditions)| {
            let peer = conditions.required_peers.iter().find(is_absent)?;
            Some(WaitReason::RequiredPeer { replica, peer })
        })
    }

    /// Returns whether the disk has the id of this boot and all known admissions, and otherwise writes the id.
    pub(super) fn sync_record_id(&mut self) -> bool {
        if !self.resumption.is_boot_id_saved {
            self.save_state();
        }
        self.consensus.get_log().is_state_synced() && self.boots.is_synced()
    }

    /// Handles the admission of `boot_id` in place of another boot of this replica. Unless that boot ran on this
    /// disk, it may make promises that the disk lacks.
    pub(super) fn handle_own_admission(&mut self, boot_id: BootId) {
        let is_from_this_disk = match self.get_reported_recovery_state() {
            RecoveryState::Resumed => self.resumption.record.evidence.covers_boot(boot_id),
            RecoveryState::Trusted => {
                [self.boot_id, self.resumption.previous_boot_id].contains(&boot_id)
            }
            recovery_state => return self.consensus.set_recovery_state(recovery_state),
        };
        if !is_from_this_disk {
            self.consensus.set_recovery_state(RecoveryState::Unverified);
            self.actions.request_heartbeat();
            // It must not confirm a vote that it sent with the previous recovery state.
            self.consensus.withdraw_vote();
        }
    }

    /// Ends a resumption whose evidence no quorum accepts any more.
    pub(in crate::replica) fn advance_resumption(&mut self) {
        let evidence_epoch = self.resumption.get_conditions().epoch;
        if self.consensus.get_recovery_state() == RecoveryState::Resumed
            && self.consensus.get_membership().get_epoch().0.saturating_sub(evidence_epoch.0) > 1
        {
            self.consensus.set_recovery_state(RecoveryState::Unverified);
        }
    }

    /// Call it last in a step. It puts the record before every message of that step.
    pub(in crate::replica) fn update_restart_record(&mut self) {
        if self.resumption.update_record(
            self.consensus.get_recovery_state(),
            self.consensus.get_log(),
            &self.boots,
            self.consensus.get_membership().get_voters(),
        ) {
            self.actions.push_front(Action::SaveRestartRecord);
        }
    }
}
