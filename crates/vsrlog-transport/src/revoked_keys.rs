//! The keys that operators have revoked, as the replicas of this process have applied them.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use vsrlog_format::access::{KeyFingerprint, Revocation};
use vsrlog_format::types::ClusterId;

/// The group for which a key is revoked, or `None` for all connections of the node.
type Scope = Option<ClusterId>;

/// Once a key is inserted, no connection with that key delivers or sends another message.
#[derive(Debug, Default)]
pub struct RevocationList {
    revocations: Mutex<BTreeMap<(Scope, KeyFingerprint), Revocation>>,
    /// Changed only while `revocations` is locked.
    generation: AtomicU64,
}

impl RevocationList {
    /// Returns a number that increases with each new key. It is zero while there is none.
    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::Acquire)
    }

    /// Refuses the keys of `revocations` in the group `group_id`, or everywhere for `None`.
    pub fn insert_keys(&self, group_id: Scope, revocations: impl IntoIterator<Item = Revocation>) {
        let mut known = self.lock_revocations();
        for revocation in revocations {
            if known.insert((group_id, revocation.fingerprint), revocation).is_none() {
                self.generation.fetch_add(1, Ordering::Release);
            }
        }
    }

    /// Returns the revocations that apply to the group `group_id`.
    pub fn list_revocations(&self, group_id: ClusterId) -> Vec<Revocation> {
        let known = self.lock_revocations();
        let ranges =
            [None, Some(group_id)].map(|id| known.range((id, [0; _])..=(id, [u8::MAX; _])));
        ranges.into_iter().flatten().map(|(_, revocation)| *revocation).collect()
    }

    pub(crate) fn is_revoked(&self, group_id: ClusterId, key: KeyFingerprint) -> bool {
        let known = self.lock_revocations();
        [None, Some(group_id)].into_iter().any(|scope| known.contains_key(&(scope, key)))
    }

    fn lock_revocations(&self) -> MutexGuard<'_, BTreeMap<(Scope, KeyFingerprint), Revocation>> {
        self.revocations.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
