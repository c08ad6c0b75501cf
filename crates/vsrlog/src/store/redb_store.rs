//! [`KeyValueStore`] on redb.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use vsrlog_storage::FileIdentity;

use super::redb_header::{HeaderCopyBackend, restore_header};
use super::{Entries, KeyValueStore, StoreSnapshot};
use crate::permissions::PRIVATE_FILE_MODE;

const TABLE: TableDefinition<'_, &[u8], &[u8]> = TableDefinition::new("vsrlog");
/// The kernel caches the file too.
const CACHE_BYTES: usize = 16 << 20;
/// That of a file that is not yet complete.
const NEW_FILE_EXTENSION: &str = "new";
/// Those of the copies of the headers.
const HEADER_EXTENSION: &str = "header";
const NEW_HEADER_EXTENSION: &str = "new-header";

type WritableTable<'a> = redb::Table<'a, &'static [u8], &'static [u8]>;

/// A [`KeyValueStore`] in a redb database.
pub struct RedbStore {
    database: Mutex<Arc<Database>>,
    /// `None` if the application has opened the database.
    file: Option<DatabaseFile>,
}

struct DatabaseFile {
    path: PathBuf,
    identity: Mutex<FileIdentity>,
}

/// Converts the errors of `action`, and its panic, because redb panics on some damaged nodes.
fn call_redb<T>(action: impl FnOnce() -> Result<T, redb::Error>) -> io::Result<T> {
    let result = catch_unwind(AssertUnwindSafe(action))
        .unwrap_or_else(|_| Err(redb::Error::Corrupted("redb panicked".to_owned())));
    result.map_err(|error| match error {
        redb::Error::Io(error) => error,
        redb::Error::Corrupted(_) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => io::Error::other(error),
    })
}

fn open_file(path: &Path, header_path: &Path) -> io::Result<Database> {
    let backend = HeaderCopyBackend::open(path, header_path)?;
    call_redb(|| {
        Ok(Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(backend)?)
    })
}

fn open_and_repair_file(path: &Path) -> io::Result<Database> {
    let header_path = path.with_extension(HEADER_EXTENSION);
    open_file(path, &header_path).or_else(|error| {
        if !restore_header(path, &header_path, &error).unwrap_or(false) {
            return Err(error);
        }
        tracing::warn!("restored the header of {} from its copy: {error}", path.display());
        open_file(path, &header_path)
    })
}

fn create_empty_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(PRIVATE_FILE_MODE).open(path)
}

/// Creates or replaces the file at `path` atomically. redb refuses a file whose creation a crash has interrupted.
fn create_file(path: &Path, entries: Entries<'_>) -> io::Result<Database> {
    let new_path = path.with_extension(NEW_FILE_EXTENSION);
    let [header_path, new_header_path] =
        [HEADER_EXTENSION, NEW_HEADER_EXTENSION].map(|extension| path.with_extension(extension));
    let sync_directory = || File::open(path.with_file_name("."))?.sync_all();
    let write_file = || {
        create_empty_file(&new_path)?;
        let database = open_file(&new_path, &new_header_path)?;
        write_table(&database, |table| {
            for entry in entries {
                let (key, value) = entry?;
                table.insert(&*key, &*value)?;
            }
            Ok(())
        })?;
        // No crash may leave a file beside the header of the other one.
        create_empty_file(&header_path)?.sync_all()?;
        for (source_path, target_path) in [(&new_path, path), (&new_header_path, &header_path)] {
            fs::rename(source_path, target_path)?;
            sync_directory()?;
        }
        Ok(database)
    };
    write_file().inspect_err(|_| drop([&new_path, &new_header_path].map(fs::remove_file)))
}

fn write_table(
    database: &Database,
    change_table: impl FnOnce(&mut WritableTable<'_>) -> Result<(), redb::Error>,
) -> io::Result<()> {
    call_redb(|| {
        let mut transaction = database.begin_write()?;
        // Otherwise the start after a crash reads the whole file.
        transaction.set_quick_repair(true);
        change_table(&mut transaction.open_table(TABLE)?)?;
        Ok(transaction.commit()?)
    })
}

impl RedbStore {
    /// Opens or creates `state.redb` in `directory`, with a cache of 16 MiB. `state.header` has a copy of its header.
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = std::path::absolute(directory.join("state.redb"))?;
        let database = if path.try_exists()? {
            open_and_repair_file(&path)?
        } else {
            create_file(&path, Box::new(std::iter::empty()))?
        };
        let identity = FileIdentity::from_file(File::open(&path)?)?.into();
        Ok(Self { file: Some(DatabaseFile { path, identity }), ..Self::from_database(database)? })
    }

    /// Uses the table `vsrlog` of `database`, which you have opened with options of your own. The result does not
    /// support [`KeyValueStore::replace_entries`], does not detect the deletion of its file, and keeps no copy of
    /// the header, which a power loss during a commit can destroy.
    pub fn from_database(database: Database) -> io::Result<Self> {
        let result = call_redb(|| Ok(database.begin_read()?.open_table(TABLE).map(drop)))?;
        if matches!(result, Err(redb::TableError::TableDoesNotExist(_))) {
            write_table(&database, |_| Ok(()))?;
        }
        Ok(Self { database: Arc::new(database).into(), file: None })
    }

    fn get_database(&self) -> Arc<Database> {
        Arc::clone(&self.database.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl KeyValueStore for RedbStore {
    fn open_snapshot(&self) -> io::Result<Arc<dyn StoreSnapshot>> {
        if let Some(DatabaseFile { path, identity }) = &self.file {
            identity.lock().unwrap_or_else(PoisonError::into_inner).check_path(path)?;
        }
        let database = self.get_database();
        let table = call_redb(|| Ok(database.begin_read()?.open_table(TABLE)?))?;
        Ok(Arc::new(RedbSnapshot { table, _database: database }))
    }

    fn write_batch(
        &self,
        changes: &mut dyn Iterator<Item = (&[u8], Option<&[u8]>)>,
    ) -> io::Result<()> {
        write_table(&self.get_database(), |table| {
            for (key, value) in changes {
                match value {
                    Some(value) => table.insert(key, value)?,
                    None => table.remove(key)?,
                };
            }
            Ok(())
        })
    }

    fn replace_entries(&self, entries: Entries<'_>) -> io::Result<()> {
        let DatabaseFile { path, identity } =
            self.file.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let database = create_file(path, entries)?;
        *identity.lock().unwrap_or_else(PoisonError::into_inner) =
            FileIdentity::from_file(File::open(path)?)?;
        *self.database.lock().unwrap_or_else(PoisonError::into_inner) = Arc::new(database);
        Ok(())
    }
}

struct RedbSnapshot {
    table: ReadOnlyTable<&'static [u8], &'static [u8]>,
    /// Dropping the database would close the file.
    _database: Arc<Database>,
}

impl StoreSnapshot for RedbSnapshot {
    fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        call_redb(|| Ok(self.table.get(key)?.map(|value| Bytes::copy_from_slice(value.value()))))
    }

    fn iter_entries(&self, start: &[u8], end: &[u8]) -> io::Result<Entries<'_>> {
        let mut entries = call_redb(|| Ok(self.table.range(start..end)?))?;
        let mut take_entry = move || {
            Ok(entries.next().transpose()?.map(|(key, value)| {
                (Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value()))
            }))
        };
        Ok(Box::new(std::iter::from_fn(move || call_redb(&mut take_entry).transpose())))
    }
}
