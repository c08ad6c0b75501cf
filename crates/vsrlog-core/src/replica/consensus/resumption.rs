//! How a restarted process proves that its disk is current, so that its vote counts in full.
//!
//! The proof has two parts, and a replica that passes both is *resumed*:
//!
//! - *The disk has lost nothing that was promised on this machine.* The [`RestartRecord`] is updated
//!   after each write and before the messages that depend on it, and the disk must match it.
//! - *Nothing was promised elsewhere.* The replica may have run on another machine, or without the
//!   record, and then returned to its old disk. So each peer issues it a *token*, and revokes that before
//!   it helps to verify a boot that is not resumed. Those helpers intersect every view-change quorum, so
//!   no such boot was verified if a quorum still issues the tokens in the record.
//!
//! A resumed replica is otherwise unverified: it catches up before it acknowledges or answers. The proof ends
//! if a boot on another disk is admitted meanwhile.

use crate::message::{Heartbeat, Recovery, Standing};
use crate::quorum::{MAX_REPLICA_COUNT, VoteSummary};
use crate::replica::action::{Action, TraceEvent};
use crate::replica::consensus::witnesses::Witnesses;
use crate::replica::{Phase, Replica};
use crate::restart_record::{RestartRecord, Tokens};
use crate::storage::StoredState;
use crate::types::{BootId, Epoch, Instant, ReplicaId, ReplicaSet};

/// Probes wait this many suspicion timeouts for the proof. A delayed heartbeat of a witness's earlier boot hides
/// its current boot for one.
const PROOF_TIMEOUTS: u32 = 2;

/// A record that matches the disk, and the peers that have confirmed their tokens in it.
#[derive(Clone, Debug)]
struct Claim {
    /// The epoch of the log's head at the boot.
    head_epoch: Epoch,
    witnesses: Witnesses,
    probe_deadline: Option<Instant>,
}

#[derive(Clone, Debug)]
pub(in crate::replica) struct Resumption {
    record: RestartRecord,
    is_record_changed: bool,
    /// Whether the disk has the record's id, or a write of it has been issued.
    is_id_saved: bool,
    claim: Option<Claim>,
    /// The last token of each peer. They enter the record once this boot is verified or resumed.
    received_tokens: Tokens,
    token_count: u64,
    /// The last boot of each peer that was heard as verified or resumed.
    proven_boot_ids: [BootId; MAX_REPLICA_COUNT],
}

impl Resumption {
    pub(in crate::replica) fn new(
        record: Option<RestartRecord>,
        stored: &StoredState,
        epoch: Epoch,
        boot_id: BootId,
    ) -> Self {
        let record = record.filter(|record| record.matches_disk(stored, epoch));
        let (witnesses, probe_deadline) = Default::default();
        let head_epoch = stored.head.epoch;
        let claim = Claim { head_epoch, witnesses, probe_deadline };
        let mut new_record = RestartRecord { id: boot_id, ..RestartRecord::default() };
        new_record.recent_boot_ids[0] = stored.durable_state.record_id;
        let mut own_record = record.unwrap_or(new_record);
        own_record.recent_boot_ids.rotate_right(1);
        own_record.recent_boot_ids[0] = boot_id;
        Self {
            record: own_record,
            is_record_changed: true,
            is_id_saved: record.is_some(),
            claim: record.map(|_| claim),
            received_tokens: record.map(|it| it.held_tokens).unwrap_or_default(),
            token_count: 0,
            proven_boot_ids: Default::default(),
        }
    }

    /// Returns the id for a write of the durable state.
    pub(in crate::replica) fn save_record_id(&mut self) -> BootId {
        self.is_id_saved = true;
        self.record.id
    }

    /// Returns whether the boot of `peer` has been verified or resumed since it sent `probe`. An answer would
    /// revoke a token that is in its record.
    pub(super) fn is_probe_outdated(&self, peer: ReplicaId, probe: &Recovery) -> bool {
        !probe.standing.is_proven() && self.proven_boot_ids[peer.to_index()] == probe.boot_id
    }

    pub(in crate::replica) fn get_witness_round(&self) -> u32 {
        self.claim.as_ref().map_or(0, |claim| claim.witnesses.get_round())
    }

    /// Returns whether `peer` has no token, so that a heartbeat is due.
    pub(in crate::replica) fn is_token_due(&self, peer: ReplicaId) -> bool {
        self.record.issued_tokens.0[peer.to_index()] == 0
    }

    /// Returns the token for a heartbeat to `peer`. No token is issued twice.
    pub(in crate::replica) fn issue_token(&mut self, peer: ReplicaId, boot_id: BootId) -> u64 {
        if self.is_token_due(peer) {
            self.token_count += 1;
            self.record.issued_tokens.0[peer.to_index()] = boot_id.0.wrapping_add(self.token_count);
            self.is_record_changed = true;
        }
        self.record.issued_tokens.0[peer.to_index()]
    }
}

impl Replica {
    /// Returns what [`Action::SaveRestartRecord`] saves.
    pub fn get_restart_record(&self) -> &RestartRecord {
        &self.resumption.record
    }

    /// Call it before helping to verify boots of `peers` that are not resumed.
    pub(super) fn revoke_tokens(&mut self, peers: ReplicaSet) {
        for (token, id) in self.resumption.record.issued_tokens.0.iter_mut().zip(0..) {
            if peers.contains(ReplicaId(id)) {
                *token = 0;
                (self.resumption.is_record_changed, self.is_heartbeat_due) = (true, true);
            }
        }
    }

    /// Returns whether the disk has the record's id, and otherwise writes it. A record of another machine
    /// then no longer matches this disk, so the tokens in it, which miss later revocations, are not issued.
    pub(super) fn sync_record_id(&mut self) -> bool {
        if !self.resumption.is_id_saved {
            self.save_state();
        }
        self.log.is_state_synced()
    }

    /// Call it before the standing becomes verified.
    pub(super) fn end_resumption(&mut self) {
        self.resumption.claim = None;
        // The record may be an old one, which misses revocations.
        if self.standing != Standing::Resumed {
            self.revoke_tokens(ReplicaSet(u32::MAX));
        }
    }

    /// Handles a new admission of `boot_id` as this replica, which is not verified. Unless that boot preceded
    /// this one on its disk, it may make promises that the disk lacks.
    pub(super) fn handle_other_boot(&mut self, boot_id: BootId) {
        let Resumption { record, is_record_changed, claim, .. } = &mut self.resumption;
        if record.recent_boot_ids.contains(&boot_id) {
            return;
        }
        (record.held_tokens, *is_record_changed, *claim) = (Tokens::default(), true, None);
        if matches!(self.standing, Standing::Resumed | Standing::Trusted) {
            (self.standing, self.is_heartbeat_due) = (Standing::Unverified, true);
            // It must not confirm a vote that it sent with the previous standing.
            if matches!(self.phase, Phase::Voter(_)) {
                self.phase = Phase::Observer;
            }
        }
    }

    /// Returns whether probes wait for the proof, because their answers would revoke its tokens.
    pub(super) fn is_proof_pending(&mut self) -> bool {
        let (now, timeout) = (self.get_now(), self.peers.get_timeout() * PROOF_TIMEOUTS);
        (self.resumption.claim.as_mut())
            .is_some_and(|claim| now < *claim.probe_deadline.get_or_insert(now + timeout))
    }

    pub(in crate::replica) fn handle_token(&mut self, sender: ReplicaId, heartbeat: &Heartbeat) {
        if heartbeat.standing.is_proven() {
            self.resumption.proven_boot_ids[sender.to_index()] = heartbeat.boot_id;
        }
        let rollback_count = self.get_peer_rollback_count();
        let Resumption { record, claim, received_tokens, .. } = &mut self.resumption;
        // An older heartbeat may precede a revocation.
        if heartbeat.echo_boot_id != self.boot_id || heartbeat.token == 0 {
            return;
        }
        received_tokens.0[sender.to_index()] = heartbeat.token;
        if let Some(claim) = claim
            && record.held_tokens.0[sender.to_index()] == heartbeat.token
        {
            claim.witnesses.add_witness(sender, heartbeat, rollback_count);
        }
    }

    /// Returns how many peers may be rolled back while this replica's own disk is.
    fn get_peer_rollback_count(&self) -> usize {
        self.get_rollback_tolerance().saturating_sub(1)
    }

    /// Call it before the step's votes and heartbeats are created.
    pub(in crate::replica) fn advance_resumption(&mut self) {
        if self.resumption.claim.as_ref().is_some_and(|claim| self.has_witness_quorum(claim)) {
            self.trace_event(TraceEvent::Resumed);
            (self.standing, self.resumption.claim) = (Standing::Resumed, None);
            // A discarded write was not recorded, so it had not been acknowledged.
            self.has_discarded_tail = false;
            self.is_heartbeat_due = true;
        }
    }

    /// The witnesses must be a quorum of each epoch in which another boot could have been verified, and
    /// only the last two are known.
    fn has_witness_quorum(&self, claim: &Claim) -> bool {
        let summarize_vote = |replica| VoteSummary {
            replica,
            standing: Standing::Verified,
            head_epoch: claim.head_epoch,
        };
        let is_quorum = |witnesses: ReplicaSet| {
            let votes = witnesses.iter().chain([self.id]).map(summarize_vote);
            let (weight, quorum) = self.membership.count_votes(votes, 0);
            weight >= quorum && witnesses.count_replicas() > 0
        };
        claim.witnesses.has_quorum(self.get_peer_rollback_count(), is_quorum)
            && self.membership.get_epoch().0.saturating_sub(claim.head_epoch.0) <= 1
    }

    /// Call it last in a step. It puts the record before every message of that step.
    pub(in crate::replica) fn update_restart_record(&mut self) {
        let Resumption { record, is_record_changed, received_tokens, .. } = &mut self.resumption;
        let previous = *record;
        (record.epoch, record.view) = (self.log.get_synced_epoch(), self.log.get_synced_view());
        record.checkpoint_op = self.log.get_checkpoint().head.op;
        // An op before the view history precedes `ViewStart`, so its acknowledgement commits nothing.
        let synced_op = self.log.get_synced_op();
        if let Some(view) = self.log.get_history().find_view(synced_op) {
            (record.head_view, record.head_op) = (view, synced_op);
        }
        if self.standing.is_proven() {
            record.held_tokens = *received_tokens;
        }
        if std::mem::take(is_record_changed) || *record != previous {
            self.actions.push_front(Action::SaveRestartRecord);
        }
    }
}
