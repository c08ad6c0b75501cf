//! Revokes the keys of removed replicas.
//!
//! A certificate names only a replica id, and an id can be reused. So each replica records that its own key
//! belongs to a member in its current epoch, and linked replicas exchange all such records. A replica that knows
//! a later epoch without that id revokes the key. Records merge by their highest epochs, so their order of
//! arrival does not matter.
//!
//! A key without a record is admitted, because a replica that is behind must accept members that were added without
//! its knowledge. For the same reason, an id is never refused as a whole: it may have been reused.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::types::{Epoch, ReplicaId};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::certificates::{Credentials, Identity, KeyFingerprint};
use crate::error::ConnectionError;
use crate::revoked_keys::RevocationList;

/// A record on the wire and on disk.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct EncodedRecord {
    replica: u8,
    key: KeyFingerprint,
    member_epoch: U32,
    removal_epoch: U32,
}

pub(crate) const KEY_RECORD_SIZE: usize = size_of::<EncodedRecord>();

#[derive(Clone, Copy, Debug, Default)]
struct KeyRecord {
    /// An epoch in which the key belonged to a member.
    member_epoch: Epoch,
    /// An epoch without the key's replica id, or zero.
    removal_epoch: Epoch,
    /// The generation of the last change.
    generation: u64,
}

impl KeyRecord {
    fn find_revocation_epoch(&self) -> Option<Epoch> {
        (self.removal_epoch > self.member_epoch).then_some(self.removal_epoch)
    }
}

#[derive(Debug, Default)]
struct KeyTable {
    records: BTreeMap<(ReplicaId, KeyFingerprint), KeyRecord>,
    membership: Option<Membership>,
}

/// The known keys of a cluster's current and removed replicas.
#[derive(Debug, Default)]
pub struct ReplicaKeys {
    table: Mutex<KeyTable>,
    /// Changed only while `table` is locked.
    generation: AtomicU64,
    /// The keys of any role that an operator has revoked.
    pub revocations: RevocationList,
}

impl ReplicaKeys {
    /// Returns a number that increases with each change of the records or the membership.
    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    /// Revokes the keys of the replicas that `membership`, the latest known one, has removed.
    pub fn set_membership(&self, membership: &Membership) {
        let mut table = self.lock_table();
        if table.membership.as_ref() != Some(membership) {
            table.membership = Some(membership.clone());
            self.generation.fetch_add(1, Ordering::Release);
            self.revoke_removed_keys(&mut table);
        }
    }

    /// Records that the owner of `credentials` is a member of `membership`. A quorum must have confirmed
    /// that to this process, because an earlier membership may describe a previous owner of its id.
    pub fn record_own_key(&self, credentials: &Credentials, membership: &Membership) {
        let &Identity::Replica(own_id) = credentials.get_identity() else { return };
        let key = (own_id, credentials.get_key_fingerprint());
        self.merge_record(&mut self.lock_table(), key, membership.get_epoch(), Epoch(0));
    }

    /// Cancels the last revocation of each member of `membership` that has recorded no later key. A release
    /// without revocations has stored `membership`, and may have added those members again with their old keys.
    pub fn reinstate_members(&self, membership: &Membership) {
        let mut table = self.lock_table();
        for replica in membership.iter_replicas() {
            let records = table.records.iter().filter(|&(&(id, _), _)| id == replica);
            let last_epoch = records.clone().map(|(_, record)| record.member_epoch).max();
            // The records do not say which of the keys of one epoch has replaced the others.
            let last_keys: Vec<_> = records
                .filter(|(_, record)| {
                    Some(record.member_epoch) == last_epoch
                        && record
                            .find_revocation_epoch()
                            .is_some_and(|epoch| epoch < membership.get_epoch())
                })
                .map(|(&key, _)| key)
                .collect();
            for key in last_keys {
                self.merge_record(&mut table, key, membership.get_epoch(), Epoch(0));
            }
        }
    }

    /// Returns the records that have changed after `generation`, which is all of them for 0.
    pub fn encode_records(&self, generation: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (&(replica, key), record) in &self.lock_table().records {
            if record.generation > generation {
                let [member_epoch, removal_epoch] =
                    [record.member_epoch, record.removal_epoch].map(|epoch| U32::new(epoch.0));
                let record = EncodedRecord { replica: replica.0, key, member_epoch, removal_epoch };
                bytes.extend_from_slice(record.as_bytes());
            }
        }
        bytes
    }

    /// Adds the complete records in `bytes`, which [`Self::encode_records`] has returned.
    pub fn merge_records(&self, bytes: &[u8]) {
        let mut table = self.lock_table();
        for bytes in bytes.chunks_exact(KEY_RECORD_SIZE) {
            let EncodedRecord { replica, key, member_epoch, removal_epoch } =
                EncodedRecord::read_from_bytes(bytes).expect("the chunk has the size of a record");
            if usize::from(replica) < MAX_REPLICA_COUNT {
                let (key, member_epoch) = ((ReplicaId(replica), key), Epoch(member_epoch.get()));
                self.merge_record(&mut table, key, member_epoch, Epoch(removal_epoch.get()));
            }
        }
        self.revoke_removed_keys(&mut table);
    }

    /// Fails if the holder of `key` is a removed replica with the id `replica`.
    pub(crate) fn check_key(
        &self,
        replica: ReplicaId,
        key: KeyFingerprint,
    ) -> Result<(), ConnectionError> {
        let record = self.lock_table().records.get(&(replica, key)).copied();
        let epoch = record.and_then(|record| record.find_revocation_epoch());
        epoch.map_or(Ok(()), |epoch| Err(ConnectionError::PeerKeyRevoked { epoch }))
    }

    /// Returns whether `replica` is known to have had other keys, and not `key`. Its id may then have been reused.
    pub(crate) fn is_new_key(&self, replica: ReplicaId, key: KeyFingerprint) -> bool {
        let records = &self.lock_table().records;
        !records.contains_key(&(replica, key)) && records.keys().any(|&(id, _)| id == replica)
    }

    fn revoke_removed_keys(&self, table: &mut KeyTable) {
        let Some(membership) = &table.membership else { return };
        for (&(replica, _), record) in &mut table.records {
            if !membership.contains(replica)
                && membership.get_epoch() > record.member_epoch
                && record.find_revocation_epoch().is_none()
            {
                record.removal_epoch = membership.get_epoch();
                record.generation = self.generation.fetch_add(1, Ordering::Release) + 1;
            }
        }
    }

    fn merge_record(
        &self,
        table: &mut KeyTable,
        key: (ReplicaId, KeyFingerprint),
        member_epoch: Epoch,
        removal_epoch: Epoch,
    ) {
        let record = table.records.entry(key).or_default();
        let is_new = record.generation == 0;
        if is_new || member_epoch > record.member_epoch || removal_epoch > record.removal_epoch {
            record.member_epoch = record.member_epoch.max(member_epoch);
            record.removal_epoch = record.removal_epoch.max(removal_epoch);
            record.generation = self.generation.fetch_add(1, Ordering::Release) + 1;
        }
    }

    fn lock_table(&self) -> MutexGuard<'_, KeyTable> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::quorum::{Member, MemberRole};

    use super::*;
    use crate::CertificateAuthority;

    const REMOVED_ID: ReplicaId = ReplicaId(1);

    fn create_membership(epoch: u32, ids: &[u8]) -> Membership {
        let to_member =
            |&id| Member { id: ReplicaId(id), zone: 0, role: MemberRole::Voter, address: None };
        Membership::from_members(Epoch(epoch), ids.iter().map(to_member).collect()).unwrap()
    }

    /// Returns a new key of `id`, and the records of its owner in `membership`.
    fn create_records(id: ReplicaId, membership: &Membership) -> (KeyFingerprint, Vec<u8>) {
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_credentials(&Identity::Replica(id)).unwrap();
        let keys = ReplicaKeys::default();
        keys.record_own_key(&credentials, membership);
        (credentials.get_key_fingerprint(), keys.encode_records(0))
    }

    #[test]
    fn replica_that_is_behind_revokes_only_the_key_from_before_the_removal() {
        let (old_key, old_records) = create_records(REMOVED_ID, &create_membership(0, &[0, 1]));
        let (new_key, new_records) = create_records(REMOVED_ID, &create_membership(3, &[0, 1]));
        let (keys, epoch) = (ReplicaKeys::default(), Epoch(2));
        keys.set_membership(&create_membership(epoch.0, &[0]));
        for records in [old_records, new_records] {
            keys.merge_records(&records);
            let expected = Err(ConnectionError::PeerKeyRevoked { epoch });
            assert_eq!(keys.check_key(REMOVED_ID, old_key), expected);
            assert_eq!(keys.check_key(REMOVED_ID, new_key), Ok(()));
            assert_eq!(keys.check_key(ReplicaId(2), old_key), Ok(()));
        }
    }

    #[test]
    fn unknown_key_of_a_removed_id_is_admitted() {
        let (key, records) = create_records(ReplicaId(0), &create_membership(0, &[0, 1]));
        let keys = ReplicaKeys::default();
        keys.merge_records(&records);
        keys.set_membership(&create_membership(2, &[0]));
        assert_eq!(keys.check_key(REMOVED_ID, key), Ok(()));
    }

    #[test]
    fn all_keys_of_the_last_epoch_are_reinstated() {
        let keys = ReplicaKeys::default();
        let fingerprints = [(); 3].map(|()| {
            let (key, records) = create_records(REMOVED_ID, &create_membership(0, &[0, 1]));
            keys.merge_records(&records);
            key
        });
        let is_admitted = |key| keys.check_key(REMOVED_ID, key).is_ok();
        keys.set_membership(&create_membership(1, &[0]));
        assert_eq!(fingerprints.map(is_admitted), [false; 3]);
        keys.reinstate_members(&create_membership(2, &[0, 1]));
        assert_eq!(fingerprints.map(is_admitted), [true; 3]);
    }

    #[test]
    fn only_the_last_key_of_a_member_is_reinstated() {
        let keys = ReplicaKeys::default();
        let [first_key, last_key] = [0, 2].map(|epoch| {
            let (key, records) = create_records(REMOVED_ID, &create_membership(epoch, &[0, 1]));
            keys.merge_records(&records);
            keys.set_membership(&create_membership(epoch + 1, &[0]));
            key
        });
        let is_admitted = |key| keys.check_key(REMOVED_ID, key).is_ok();
        for (epoch, ids, expected) in
            [(2, &[0, 1][..], false), (4, &[0], false), (5, &[0, 1], true), (6, &[0, 1], true)]
        {
            keys.reinstate_members(&create_membership(epoch, ids));
            assert_eq!([first_key, last_key].map(is_admitted), [false, expected], "{epoch}");
        }
    }
}
