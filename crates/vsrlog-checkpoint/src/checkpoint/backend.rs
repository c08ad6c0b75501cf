//! What the library needs from an embedded store.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;

/// An ordered map from bytes to bytes with atomic writes and snapshots, such as redb, RocksDB or LMDB.
///
/// Only the library writes it, once for each checkpoint. Keys have at least one byte, and are compared as bytes.
/// The library verifies what it reads. A write that fails because of damage should return [`io::ErrorKind::InvalidData`].
pub trait KeyValueStore: Send + Sync {
    /// Returns a view of all finished writes, which later ones do not change. It must stay readable after `self` is dropped.
    ///
    /// Each checkpoint calls this after its write. It should fail if a restart would not find the store's files.
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>>;

    /// Sets each key, or removes it for `None`. The changes are durable on return, and a crash keeps all or none.
    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()>;

    /// Replaces the whole content with `entries`, as one durable and atomic step that does not rely on the old structure,
    /// such as the rename of a new file. `entries` reads a snapshot of the old content, and its error cancels the call.
    ///
    /// The library calls this if damage remains after a repair with [`write_batch`](Self::write_batch), as with a key that
    /// is out of order in a tree. Without it, an operator must then delete the store.
    fn replace_entries(&self, entries: Entries<'_>) -> io::Result<()> {
        drop(entries);
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Keys and their values, in ascending order.
pub type Entries<'a> = Box<dyn Iterator<Item = io::Result<(Bytes, Bytes)>> + 'a>;

/// An unchanging view of a [`KeyValueStore`]. Several threads read it at once.
pub trait StoreSnapshot: Send + Sync {
    /// Returns the value of `key`.
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Iterates over the entries from `start` on and before `end`, which is higher.
    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>>;
}

/// A [`KeyValueStore`] in memory, for tests. Each write copies the map.
#[derive(Default)]
pub struct MemoryStore(Mutex<Arc<BTreeMap<Bytes, Bytes>>>);

impl KeyValueStore for MemoryStore {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        Ok(self.0.lock().unwrap_or_else(PoisonError::into_inner).clone())
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let entries = Arc::make_mut(&mut entries);
        for (key, value) in changes {
            match value {
                Some(value) => {
                    entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))
                }
                None => entries.remove(key),
            };
        }
        Ok(())
    }
}

impl StoreSnapshot for BTreeMap<Bytes, Bytes> {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.get(key).cloned())
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        let entries = self.range(Bytes::copy_from_slice(start)..Bytes::copy_from_slice(end));
        Ok(Box::new(entries.map(|(key, value)| Ok((key.clone(), value.clone())))))
    }
}
