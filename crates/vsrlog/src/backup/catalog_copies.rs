//! The two stored copies of the catalog.
//!
//! A writer replaces both, each on the condition that it is unchanged, before it reports a backup or
//! deletes anything. So either copy alone lists every reported backup, and a write that is delayed, or
//! comes from a writer that has lost its lease, has no effect.

use bytes::Bytes;
use object_store::UpdateVersion;
use vsrlog_checkpoint::checkpoint::ChunkId;

use super::BackupError;
use super::catalog::{Catalog, DecodeError};
use super::contents::format_hash;
use crate::objects::{ObjectError, ObjectStorage};

pub(super) const CATALOG_NAMES: [&str; 2] = ["catalog", "catalog-copy"];

enum CopyState {
    Missing,
    Unreadable(ObjectError),
    Damaged(Bytes),
    Intact(Catalog),
}

struct CatalogCopy {
    name: &'static str,
    version: Option<UpdateVersion>,
    state: CopyState,
}

impl CatalogCopy {
    fn read_from(storage: &ObjectStorage, name: &'static str) -> Result<Self, BackupError> {
        let (state, version) = match storage.read_versioned(name) {
            Err(error) if error.is_media_error() => (CopyState::Unreadable(error), None),
            Err(error) => return Err(error.into()),
            Ok(None) => (CopyState::Missing, None),
            Ok(Some((bytes, version))) => match Catalog::decode(&bytes) {
                Ok(catalog) => (CopyState::Intact(catalog), Some(version)),
                Err(DecodeError::Damaged) => (CopyState::Damaged(bytes), Some(version)),
                Err(error) => return Err(create_error(storage, name, error)),
            },
        };
        Ok(Self { name, version, state })
    }

    fn find_catalog(&self) -> Option<&Catalog> {
        let CopyState::Intact(catalog) = &self.state else { return None };
        Some(catalog)
    }
}

/// What this process last read or wrote.
pub(super) struct CatalogCopies([CatalogCopy; 2]);

impl CatalogCopies {
    pub(super) fn read_from(storage: &ObjectStorage) -> Result<Self, BackupError> {
        let read_copy = |index: usize| CatalogCopy::read_from(storage, CATALOG_NAMES[index]);
        let first = read_copy(0)?;
        let second = match read_copy(1) {
            // A catalog of an old format is replaced before the second copy is created. S3 answers 403 for a
            // missing object if the reader may not list the bucket.
            Err(BackupError::Object(_))
                if first.find_catalog().is_some_and(|catalog| catalog.sequence_number == 0) =>
            {
                CatalogCopy { name: CATALOG_NAMES[1], version: None, state: CopyState::Missing }
            }
            result => result?,
        };
        Ok(Self([first, second]))
    }

    /// Returns the latest intact catalog, or `None` if both copies are missing.
    pub(super) fn find_latest(
        &self,
        storage: &ObjectStorage,
    ) -> Result<Option<Catalog>, BackupError> {
        let catalogs = self.0.iter().filter_map(CatalogCopy::find_catalog);
        if let Some(catalog) = catalogs.max_by_key(|catalog| catalog.sequence_number) {
            return Ok(Some(catalog.clone()));
        }
        let mut result = Ok(None);
        for CatalogCopy { name, state, .. } in &self.0 {
            match state {
                CopyState::Unreadable(error) => return Err(error.clone().into()),
                CopyState::Damaged(_) => {
                    result = Err(create_error(storage, name, DecodeError::Damaged));
                }
                CopyState::Missing | CopyState::Intact(_) => {}
            }
        }
        result
    }

    /// Returns the names of the copies that are missing or damaged.
    pub(super) fn list_damaged_names(&self) -> Vec<&'static str> {
        // The second copy is certain to exist only once a first save has finished.
        let mut catalogs = self.0.iter().filter_map(CatalogCopy::find_catalog);
        let expects_both = catalogs.any(|catalog| catalog.sequence_number > 1);
        let is_damaged = |copy: &&CatalogCopy| match copy.state {
            CopyState::Missing => expects_both,
            CopyState::Unreadable(_) | CopyState::Damaged(_) => true,
            CopyState::Intact(_) => false,
        };
        self.0.iter().filter(is_damaged).map(|copy| copy.name).collect()
    }

    /// Stores the damaged copies under other names, for a manual recovery.
    pub(super) fn preserve_damaged(&self, storage: &ObjectStorage) -> Result<(), ObjectError> {
        self.0.iter().try_for_each(|copy| {
            let CopyState::Damaged(bytes) = &copy.state else { return Ok(()) };
            let hash = format_hash(ChunkId::compute(bytes));
            storage.write_object(&format!("catalog-damaged-{hash}"), bytes.clone())
        })
    }

    /// Raises the sequence number of `catalog`, and replaces both copies with it.
    pub(super) fn save_catalog(
        &mut self,
        storage: &ObjectStorage,
        catalog: &mut Catalog,
    ) -> Result<(), BackupError> {
        catalog.sequence_number += 1;
        let bytes = Bytes::from(catalog.encode());
        // The best copy is replaced last, so the only intact one is never overwritten. But a catalog of
        // an old format, with sequence number 0, is replaced first: until then, an earlier release can
        // add backups to it, which the other copy would hide.
        self.0.sort_by_key(|copy| copy.find_catalog().map_or(0, |catalog| catalog.sequence_number));
        for copy in &mut self.0 {
            // The content decides, because the retry of a successful write fails its condition.
            storage.write_if_unchanged(copy.name, bytes.clone(), copy.version.clone())?;
            let stored = storage.read_versioned(copy.name)?.filter(|(stored, _)| *stored == bytes);
            let Some((_, version)) = stored else {
                let path = storage.get_location().join_name(copy.name);
                return Err(BackupError::CatalogConflict(path));
            };
            (copy.version, copy.state) = (Some(version), CopyState::Intact(catalog.clone()));
        }
        Ok(())
    }
}

fn create_error(storage: &ObjectStorage, name: &str, error: DecodeError) -> BackupError {
    let path = storage.get_location().join_name(name);
    BackupError::InvalidCatalog { path, reason: error.to_string() }
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::Checksum;

    use super::*;
    use crate::objects::Location;

    /// Returns what a writer holds that is about to add `checkpoint_count` checkpoints.
    fn prepare_save(storage: &ObjectStorage, checkpoint_count: usize) -> (CatalogCopies, Catalog) {
        let copies = CatalogCopies::read_from(storage).unwrap();
        let mut catalog = copies.find_latest(storage).unwrap().unwrap_or_default();
        catalog
            .checkpoints
            .resize(catalog.checkpoints.len() + checkpoint_count, Default::default());
        (copies, catalog)
    }

    /// In the first round, the outdated writer has read no catalog, as after a wrong 404.
    #[test]
    fn outdated_write_does_not_replace_a_later_catalog() {
        let storage = ObjectStorage::create_in_memory();
        for _ in 0..2 {
            let (mut outdated_copies, mut outdated) = prepare_save(&storage, 1);
            let (mut copies, mut expected) = prepare_save(&storage, 2);
            copies.save_catalog(&storage, &mut expected).unwrap();
            let result = outdated_copies.save_catalog(&storage, &mut outdated);
            assert!(matches!(result, Err(BackupError::CatalogConflict(_))), "{result:?}");
            for name in CATALOG_NAMES {
                assert_eq!(storage.read_object(name).unwrap().unwrap(), expected.encode());
            }
        }
    }

    /// Earlier releases read and write only the first name. Their catalogs have sequence number 0.
    #[test]
    fn conversion_first_replaces_the_catalog_of_earlier_releases() {
        let storage = ObjectStorage::create_in_memory();
        storage.write_object(CATALOG_NAMES[0], Catalog::default().encode().into()).unwrap();
        let (mut copies, mut catalog) = prepare_save(&storage, 1);
        // This fails the write of the second copy.
        storage.write_object(CATALOG_NAMES[1], Bytes::new()).unwrap();
        copies.save_catalog(&storage, &mut catalog).unwrap_err();
        assert_eq!(storage.read_object(CATALOG_NAMES[0]).unwrap().unwrap(), catalog.encode());
    }

    #[test]
    fn only_an_old_catalog_opens_although_the_read_of_its_copy_fails() {
        let directory = tempfile::tempdir().unwrap();
        let storage = ObjectStorage::open(&Location::Directory(directory.path().into())).unwrap();
        let [path, copy_path] = CATALOG_NAMES.map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&copy_path, &copy_path).unwrap();
        let catalog = Catalog { sequence_number: 1, ..Catalog::default() };
        std::fs::write(&path, catalog.encode()).unwrap();
        assert!(CatalogCopies::read_from(&storage).is_err());

        let content =
            postcard::to_stdvec(&(catalog.cluster_id, catalog.checkpoints, catalog.log_ranges))
                .unwrap();
        let checksum = Checksum::compute(&content);
        std::fs::write(&path, [&b"vsrlog backup 2\n"[..], &checksum.0, &content].concat()).unwrap();
        assert!(CatalogCopies::read_from(&storage).is_ok());
    }
}
