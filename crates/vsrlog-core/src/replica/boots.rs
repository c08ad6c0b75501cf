//! Which boot acts as each replica, so that a process that has been replaced counts in no quorum.
//!
//! Boot ids have no order, so the primary *admits* a boot before it is verified: as a voter of its view, or in
//! answer to its probe. The [`BootRecord`] of the latest admission replaces all earlier ones. Heartbeats spread the
//! records. Every other message that counts in a quorum has their checksum, and is ignored unless that equals
//! the receiver's. A replaced boot stops instead of adopting its successor's record, so it and a replica that has
//! that record ignore each other. The primary and a recovery quorum have it before the successor is verified.

use zerocopy::IntoBytes;

use super::Replica;
use super::action::{Action, FatalError};
use crate::message::{BootRecord, Heartbeat, Standing, StartView};
use crate::quorum::MAX_REPLICA_COUNT;
use crate::types::{BootId, Checksum, ReplicaId, View};

/// The latest known admission of each replica. It is not stored: a restarted replica learns it from its peers.
#[derive(Clone, Debug, Default)]
pub(super) struct Boots {
    records: [BootRecord; MAX_REPLICA_COUNT],
    checksum: u64,
}

impl Boots {
    pub(super) fn get_records(&self) -> [BootRecord; MAX_REPLICA_COUNT] {
        self.records
    }

    pub(super) fn get_record(&self, replica: ReplicaId) -> BootRecord {
        self.records[replica.to_index()]
    }
}

impl BootRecord {
    pub(super) fn admits_boot(self, boot_id: BootId, view: View) -> bool {
        self.boot_id == boot_id && self.view == view
    }
}

impl Replica {
    /// Returns the checksum of this replica's [`BootRecord`]s, or zero if it has none.
    pub fn get_boots_checksum(&self) -> u64 {
        self.boots.checksum
    }

    /// Adopts `record` for `replica` if it is the later one. Returns false, and stops, if it replaces this boot.
    pub(super) fn merge_boot_record(&mut self, replica: ReplicaId, record: BootRecord) -> bool {
        let previous = self.boots.get_record(replica);
        if record <= previous {
            return true;
        }
        if replica == self.id {
            if self.standing == Standing::Verified && record.boot_id != self.boot_id {
                self.actions.push_back(Action::Stop(FatalError::Replaced));
                return false;
            }
            self.recovery = Default::default();
        } else if record.boot_id != previous.boot_id && self.get_primary() != self.id {
            // The new boot syncs what the primary had assigned at the admission, and this may be later.
            let op = &mut self.acknowledgements.ops[replica.to_index()];
            *op = self.known_commit.min(*op);
        }
        self.boots.records[replica.to_index()] = record;
        self.boots.checksum = Checksum::compute(self.boots.records.as_bytes()).to_u64();
        self.discard_vote_confirmations();
        // `StartView` spreads the records of voters. Others must spread at once, because commits wait for it.
        self.is_heartbeat_due |= record.number > 0 && previous.boot_id != BootId(0);
        true
    }

    /// Adopts the records of `heartbeat`. Returns false if the boot of `sender`, or this one, is replaced.
    pub(super) fn merge_heartbeat_boots(
        &mut self,
        sender: ReplicaId,
        heartbeat: &Heartbeat,
    ) -> bool {
        (0..).zip(heartbeat.boots).all(|(id, record)| self.merge_boot_record(ReplicaId(id), record))
            && (heartbeat.standing != Standing::Verified
                || heartbeat.boot_id == self.boots.get_record(sender).boot_id)
    }

    /// Admits the voters of the current view. Returns false if one of them replaces this boot.
    pub(super) fn admit_voter_boots(&mut self, start: &StartView) -> bool {
        let view = self.view;
        (0..).zip(start.voter_boot_ids).all(|(id, boot_id)| {
            boot_id == BootId(0)
                || self.merge_boot_record(ReplicaId(id), BootRecord { view, number: 0, boot_id })
        })
    }

    /// At a candidate, admits the confirmed `boot_id` if it replaces another boot of `replica`, and returns whether it does.
    pub(super) fn admit_replacing_boot(&mut self, replica: ReplicaId, boot_id: BootId) -> bool {
        let latest = self.boots.get_record(replica);
        let is_replacing = ![BootId(0), boot_id].contains(&latest.boot_id);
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
        let (latest, view) = (self.boots.get_record(replica), self.view);
        if known_record == latest && !latest.admits_boot(boot_id, view) {
            let number = latest.number.saturating_add(1);
            self.merge_boot_record(replica, BootRecord { view, number, boot_id });
        }
    }
}
