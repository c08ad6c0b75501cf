//! Calls with a precondition, so that a delayed one neither undoes a later write nor acts on a replaced archive.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use object_store::{Error, ObjectStoreExt, PutMode, UpdateVersion};
use rustix::fs::{Mode, OFlags, openat};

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

    /// Like [`Self::write_object`], but fails if the directory `prefix` of `name` is missing. `LocalFileSystem` would
    /// create it, also in place of an archive that was unmounted or renamed during the call.
    pub(crate) fn write_below_prefix(
        &self,
        prefix: &str,
        name: &str,
        bytes: Bytes,
    ) -> Result<(), ObjectError> {
        if matches!(self.location, Location::Bucket(_)) {
            return self.write_object(name, bytes);
        }
        self.write_file(prefix, name, move |path| {
            let mut staged_path = path.as_os_str().to_owned();
            staged_path.push(format!("#{}", rand::random::<u64>()));
            let mut file = File::create_new(&staged_path)?;
            (file.write_all(&bytes).and_then(|()| file.sync_all()))
                .and_then(|()| fs::rename(&staged_path, path))
                .inspect_err(|_| _ = fs::remove_file(&staged_path))
        })
    }

    /// Creates the directories between `prefix` and `name`, calls `write` with the path of `name`, and syncs them all.
    fn write_file(
        &self,
        prefix: &str,
        name: &str,
        write: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Result<(), ObjectError> {
        let (base, path) = (self.location.join_name(prefix), self.location.join_name(name));
        let write_with_parents = move || {
            let parents = Vec::from_iter(path.ancestors().skip(1).take_while(|path| *path != base));
            for parent in parents.into_iter().rev() {
                match fs::create_dir(parent) {
                    Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                    result => result?,
                }
            }
            write(&path)
        };
        self.run_attempt("write", name, TIMEOUT, |_, _| async move {
            tokio::task::spawn_blocking(write_with_parents).await?.map_err(convert_io_error)
        })?;
        self.sync_object(name)
    }

    /// Writes only `ranges` of `bytes` to the file `name` below the existing directory `prefix`. This
    /// needs no lock, because it keeps the other bytes, and does not undo a concurrent replacement.
    pub(crate) fn write_file_ranges(
        &self,
        prefix: &str,
        name: &str,
        bytes: Bytes,
        ranges: Vec<Range<usize>>,
    ) -> Result<(), ObjectError> {
        self.write_file(prefix, name, move |path| {
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            file.set_len(bytes.len() as u64)?;
            ranges
                .into_iter()
                .try_for_each(|range| file.write_all_at(&bytes[range.clone()], range.start as u64))
        })
    }

    /// Like [`Self::sync_object`], but fails unless one directory `prefix` has both `marker_name` and a file `name`
    /// that `is_intact`. An earlier call may have read a file below the mount point of an unmounted directory.
    pub(crate) fn sync_marked_file(
        &self,
        prefix: &str,
        marker_name: &'static str,
        name: &str,
        is_intact: impl FnOnce(&mut [u8]) -> bool + Send + 'static,
    ) -> Result<(), ObjectError> {
        let Location::Directory(root) = &self.location else { return Ok(()) };
        let base = root.join(prefix);
        let path = Path::new(name).strip_prefix(prefix).expect("name is below prefix").to_owned();
        let sync_file = move || {
            let directory = File::open(base)?;
            let open_file = |path: &Path| {
                let flags = OFlags::RDONLY | OFlags::CLOEXEC;
                io::Result::Ok(File::from(openat(&directory, path, flags, Mode::empty())?))
            };
            open_file(Path::new(marker_name)).map_err(|error| {
                io::Error::other(format!("{marker_name} of the cluster's archive: {error}"))
            })?;
            let (mut file, mut content) = (open_file(&path)?, Vec::new());
            file.read_to_end(&mut content)?;
            if !is_intact(&mut content) {
                return Err(io::Error::other("it differs from what an earlier read returned"));
            }
            file.sync_all()?;
            let mut parents = path.ancestors().skip(1).chain([Path::new("..")]);
            parents.try_for_each(|path| open_file(&Path::new(".").join(path))?.sync_all())
        };
        self.run_attempt("sync", name, TIMEOUT, |_, _| async move {
            tokio::task::spawn_blocking(sync_file).await?.map_err(convert_io_error)
        })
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
