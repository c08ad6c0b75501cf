//! Which boot acts as each replica, so that a process that has been replaced counts in no quorum.
//!
//! Boot ids have no order, so the primary *admits* a boot before it is verified: as a voter of its view, or in
//! answer to its probe. The [`BootRecord`] of the latest admission replaces all earlier ones. Heartbeats spread the
//! records. Every other message that counts in a quorum has their checksum, and is ignored unless that equals
//! the receiver's. A replaced boot stops instead of adopting its successor's record, so it and a replica that has
//! that record ignore each other. The primary and a recovery quorum have synced it before the successor is verified.
//! A replaced boot that is not yet verified adopts the record, and its vote then counts as an unverified one.

use std::collections::BTreeMap;

use vsrlog_format::message::{BootRecord, Heartbeat, Message, Payload, RecoveryState, StartView};
use vsrlog_format::quorum::MAX_REPLICA_COUNT;
use vsrlog_format::types::{BootId, Checksum, ReplicaId, View};
use zerocopy::IntoBytes;

use crate::replica::Replica;
use crate::replica::action::{Action, FatalError};
use crate::replica::context::create_context;

/// The latest known admission of each replica.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Boots {
    records: [BootRecord; MAX_REPLICA_COUNT],
    /// The records of the last issued write with a new admission, and of the last one that is known to be synced.
    written_records: [BootRecord; MAX_REPLICA_COUNT],
    synced_records: [BootRecord; MAX_REPLICA_COUNT],
    checksum: u64,
    /// Whether `records` has an admission that no issued write contains.
    is_save_due: bool,
    /// The id of the last write with a new admission, until it completes.
    pending_write_id: Option<u64>,
    /// The last message of each peer whose answer waits until the admissions are synced.
    deferred_messages: BTreeMap<ReplicaId, Message>,
}

impl Boots {
    pub(in crate::replica) fn new(records: [BootRecord; MAX_REPLICA_COUNT]) -> Self {
        let mut boots = Self { records, synced_records: records, ..Self::default() };
        boots.update_checksum();
        boots
    }

    pub(in crate::replica) fn get_checksum(&self) -> u64 {
        self.checksum
    }

    fn update_checksum(&mut self) {
        if self.records != [BootRecord::default(); MAX_REPLICA_COUNT] {
            self.checksum = Checksum::compute(self.records.as_bytes()).to_u64();
        }
    }

    /// Records that the write with `write_id` contains the records.
    pub(in crate::replica) fn record_write(&mut self, write_id: u64) {
        if std::mem::take(&mut self.is_save_due) {
            (self.pending_write_id, self.written_records) = (Some(write_id), self.records);
        }
    }

    /// Returns whether a restart would forget no admission.
    pub(super) fn is_synced(&self) -> bool {
        !self.is_save_due && self.pending_write_id.is_none()
    }

    pub(in crate::replica) fn get_records(&self) -> [BootRecord; MAX_REPLICA_COUNT] {
        self.records
    }

    pub(super) fn get_synced_records(&self) -> [BootRecord; MAX_REPLICA_COUNT] {
        self.synced_records
    }

    pub(super) fn get_record(&self, replica: ReplicaId) -> BootRecord {
        self.records[replica.to_index()]
    }

    /// Returns whether `message` is a heartbeat that relies on an admission which another boot's has replaced.
    pub(in crate::replica) fn is_sender_replaced(&self, message: &Message) -> bool {
        let Payload::Heartbeat(heartbeat) = &message.payload else { return false };
        let (latest, claimed) =
            (self.get_record(message.sender), heartbeat.boots[message.sender.to_index()]);
        matches!(heartbeat.recovery_state, RecoveryState::Verified | RecoveryState::Empty)
            && latest > claimed
            && ![claimed.boot_id, heartbeat.boot_id].contains(&latest.boot_id)
    }
}

impl Replica {
    /// Returns the latest admission of each replica that this one knows.
    pub fn get_boot_records(&self) -> [BootRecord; MAX_REPLICA_COUNT] {
        self.boots.get_records()
    }

    /// Returns the checksum of this replica's [`BootRecord`]s, or zero if it has none.
    pub fn get_boots_checksum(&self) -> u64 {
        self.boots.checksum
    }

    /// Adopts `record` for `replica` if it is the later one. Returns false, and stops, if it replaces this boot.
    pub(in crate::replica) fn merge_boot_record(
        &mut self,
        replica: ReplicaId,
        record: BootRecord,
    ) -> bool {
        let previous = self.boots.get_record(replica);
        if record <= previous {
            return true;
        }
        if replica == self.id {
            if self.consensus.get_recovery_state() == RecoveryState::Verified
                && record.boot_id != self.boot_id
            {
                self.actions.push_back(Action::Stop(FatalError::Replaced));
                return false;
            }
            if record.boot_id != previous.boot_id {
                self.handle_own_admission(record.boot_id);
            }
            self.recovery = Default::default();
        } else if record.boot_id != previous.boot_id && self.consensus.get_primary() != self.id {
            // The new boot syncs what the primary had assigned at the admission, and this may be later.
            let op = &mut self.acknowledgements.ops[replica.to_index()];
            *op = self.consensus.get_known_commit().min(*op);
        }
        self.boots.records[replica.to_index()] = record;
        self.boots.update_checksum();
        // A voter that was the latest boot already replaces none, so an ordinary view change needs no write.
        self.boots.is_save_due |= record.number > 0 || record.boot_id != previous.boot_id;
        self.discard_vote_confirmations();
        // `StartView` spreads the records of voters. Others must spread at once, because commits wait for it.
        if record.number > 0 {
            self.actions.request_heartbeat();
        }
        true
    }

    pub(in crate::replica) fn save_boot_records(&mut self) {
        if self.boots.is_save_due {
            self.save_state();
        }
    }

    /// Handles `payload`, which `sender` sent in `view`, again when the admissions are synced.
    pub(super) fn defer_message(&mut self, sender: ReplicaId, view: View, payload: Payload) {
        let message = Message { sender, view, ..self.create_message(self.id, payload) };
        self.boots.deferred_messages.insert(sender, message);
    }

    /// Records that the admissions of every write up to `last_id` are synced.
    pub(in crate::replica) fn complete_boot_record_writes(&mut self, last_id: u64) {
        if self.boots.pending_write_id.take_if(|id| *id <= last_id).is_some() {
            self.boots.synced_records = self.boots.written_records;
            self.liveness.record_view_change_progress(&create_context!(self));
            for message in std::mem::take(&mut self.boots.deferred_messages).into_values() {
                self.handle_replica_message(message);
            }
        }
    }

    /// Adopts the records of `heartbeat`. Returns false if the boot of `sender`, or this one, is replaced.
    pub(in crate::replica) fn merge_heartbeat_boots(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) -> bool {
        (0..).zip(heartbeat.boots).all(|(id, record)| self.merge_boot_record(ReplicaId(id), record))
            && (heartbeat.recovery_state != RecoveryState::Verified
                || heartbeat.boot_id == self.boots.get_record(sender).boot_id)
    }

    /// Admits the voters of the current view. Returns false if one of them replaces this boot.
    pub(super) fn admit_voter_boots(&mut self, start: &StartView) -> bool {
        let view = self.consensus.get_view();
        (0..).zip(start.voter_boot_ids).all(|(id, boot_id)| {
            boot_id == BootId(0)
                || self.merge_boot_record(ReplicaId(id), BootRecord { view, number: 0, boot_id })
        })
    }

    /// At a candidate, admits the confirmed `boot_id` if it may replace another boot of `replica`, and returns whether it may.
    pub(super) fn admit_replacing_boot(&mut self, replica: ReplicaId, boot_id: BootId) -> bool {
        let latest = self.boots.get_record(replica);
        let is_replacing = latest.boot_id != boot_id;
        if is_replacing {
            self.admit_boot(replica, boot_id, latest);
        }
        is_replacing
    }

    /// At the primary, admits `boot_id` as `replica` if `known_record` is the latest one. A boot that has ended
    /// never knew the record of its successor, so its delayed probe replaces nothing.
    pub(super) fn admit_boot(
        &mut self,
        replica: ReplicaId,
        boot_id: BootId,
        known_record: BootRecord,
    ) {
        let (latest, view) = (self.boots.get_record(replica), self.consensus.get_view());
        if known_record == latest && !latest.admits_boot(boot_id, view) {
            let number = latest.number.saturating_add(1);
            self.merge_boot_record(replica, BootRecord { view, number, boot_id });
        }
    }
}
