//! [`KeyValueStore`] on redb.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};

use super::{Entries, KeyValueStore, StoreSnapshot};

const TABLE: TableDefinition<'_, &[u8], &[u8]> = TableDefinition::new("vsrlog");
/// The kernel caches the file too.
const CACHE_BYTES: usize = 64 << 20;

/// A [`KeyValueStore`] in a redb database.
pub struct RedbStore(Arc<Database>);

impl RedbStore {
    /// Opens or creates `state.redb` in `directory`, with a cache of 64 MiB.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join("state.redb");
        let open_file = |path: &Path| Database::builder().set_cache_size(CACHE_BYTES).create(path);
        // redb refuses a file whose creation a crash has interrupted.
        if !path.try_exists()? {
            let new_path = path.with_extension("new");
            std::fs::File::create(&new_path)?;
            drop(open_file(&new_path).map_err(io::Error::other)?);
            std::fs::rename(new_path, &path)?;
        }
        Self::from_database(open_file(&path).map_err(io::Error::other)?)
    }

    /// Uses the table `vsrlog` of `database`, which you have opened with options of your own.
    pub fn from_database(database: Database) -> io::Result<Self> {
        let store = Self(Arc::new(database));
        if matches!(store.read_table(), Err(redb::Error::TableDoesNotExist(_))) {
            store.write_batch(&mut std::iter::empty())?;
        }
        Ok(store)
    }

    fn read_table(&self) -> Result<ReadOnlyTable<&'static [u8], &'static [u8]>, redb::Error> {
        Ok(self.0.begin_read()?.open_table(TABLE)?)
    }
}

impl KeyValueStore for RedbStore {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        let table = self.read_table().map_err(io::Error::other)?;
        Ok(Arc::new(RedbSnapshot { table, _database: Arc::clone(&self.0) }))
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        let write_changes = || {
            let mut transaction = self.0.begin_write()?;
            // Otherwise the start after a crash reads the whole file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            for (key, value) in changes {
                match value {
                    Some(value) => table.insert(key, value)?,
                    None => table.remove(key)?,
                };
            }
            drop(table);
            Ok::<_, redb::Error>(transaction.commit()?)
        };
        write_changes().map_err(io::Error::other)
    }
}

struct RedbSnapshot {
    table: ReadOnlyTable<&'static [u8], &'static [u8]>,
    /// Dropping the database would close the file.
    _database: Arc<Database>,
}

impl StoreSnapshot for RedbSnapshot {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        let value = self.table.get(key).map_err(io::Error::other)?;
        Ok(value.map(|value| Bytes::copy_from_slice(value.value())))
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        let entries = self.table.range(start..end).map_err(io::Error::other)?;
        Ok(Box::new(entries.map(|entry| {
            let (key, value) = entry.map_err(io::Error::other)?;
            Ok((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
        })))
    }
}
