//! Replaces an object only if it is unchanged, so that a delayed write cannot undo a later one.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};

use super::{Location, ObjectError, ObjectStorage, TIMEOUT, allow_missing, convert_io_error};

impl ObjectStorage {
    /// Returns the content and its version, or `None` if the object does not exist.
    pub(crate) fn read_versioned(
        &self,
        name: &str,
    ) -> Result<Option<(Bytes, UpdateVersion)>, ObjectError> {
        self.run_call("read", name, TIMEOUT, |store, path| async move {
            let Some(object) = allow_missing(store.get(&path).await)? else { return Ok(None) };
            let (e_tag, version) = (object.meta.e_tag.clone(), object.meta.version.clone());
            Ok(Some((object.bytes().await?, UpdateVersion { e_tag, version })))
        })
    }

    /// Writes only `ranges` of `bytes` to the file `name` of a directory, which it creates if necessary. This
    /// needs no lock, because it keeps the other bytes, and does not undo a concurrent replacement.
    pub(crate) fn write_file_ranges(
        &self,
        name: &str,
        bytes: Bytes,
        ranges: Vec<Range<usize>>,
    ) -> Result<(), ObjectError> {
        let path = self.location.join_name(name);
        let write_ranges = move || {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.set_len(bytes.len() as u64)?;
            ranges
                .into_iter()
                .try_for_each(|it| file.write_all_at(&bytes[it.clone()], it.start as u64))
        };
        self.run_call("write", name, TIMEOUT, |_, _| async move {
            tokio::task::spawn_blocking(write_ranges).await?.map_err(convert_io_error)
        })?;
        self.sync_object(name)
    }

    /// Writes the object if it has the version `expected`, or for `None`, if it does not exist. The
    /// result is also `false` if the retry of a successful write fails the condition.
    ///
    /// A directory has no conditional write, so the caller must hold its [lock](super::WriterLock).
    pub(crate) fn write_if_unchanged(
        &self,
        name: &str,
        bytes: Bytes,
        expected: Option<UpdateVersion>,
    ) -> Result<bool, ObjectError> {
        let mode = match self.location {
            Location::Directory(_) => PutMode::Overwrite,
            Location::Bucket(_) => expected.map_or(PutMode::Create, PutMode::Update),
        };
        self.run_call("write", name, TIMEOUT, |store, path| async move {
            match store.put_opts(&path, bytes.into(), mode.into()).await {
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
                result => result.map(|_| true),
            }
        })
    }
}
