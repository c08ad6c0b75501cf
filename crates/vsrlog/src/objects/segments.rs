//! The segments of a history as objects, in an archive or in a backup.
//!
//! A segment's name starts with its number in 12 hexadecimal digits. The first six and the next three also
//! name two levels of prefixes, so no listing has more than 4,096 entries, and a deletion costs what it
//! deletes, whatever the length of the history.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_checkpoint::checkpoint::block::{BLOCK_SIZE, decode_block};
use vsrlog_checkpoint::history_store::{Archive, ArchiveError, SegmentId};

use super::{Location, ObjectError, ObjectStorage};
use crate::{Config, ConfigError};

/// The number of digits of a segment's number that each level of a name has.
const LEVEL_DIGIT_COUNTS: [usize; 3] = [6, 3, 3];
/// The object below an archive's prefix that shows that the store is the right one. It is empty if it was written
/// with the cluster. A later one has a random id in hexadecimal, by which the replicas detect a replaced store.
const MARKER_NAME: &str = "marker";
/// An idle replica reads the marker at this interval.
const MARKER_POLL_INTERVAL: Duration = Duration::from_secs(5);

/// The result of the reads of the marker.
#[derive(Default)]
struct MarkerState {
    /// The id at the last read that found the marker.
    id: Option<u64>,
    /// The end of the last read, whatever its result.
    read_at: Option<Instant>,
}

fn generate_marker_content() -> Bytes {
    format!("{:016x}\n", rand::random::<u64>() | 1).into()
}

/// Returns zero if `content` has no id.
fn parse_marker_id(content: &[u8]) -> u64 {
    u64::from_str_radix(String::from_utf8_lossy(content).trim(), 16).unwrap_or(0)
}

#[derive(Clone)]
pub(crate) struct SegmentObjects {
    pub(crate) storage: Arc<ObjectStorage>,
    pub(super) prefix: String,
    /// It is set once this process has restricted the directory `prefix`, which release 0.2.0 left open to all users.
    is_restricted: OnceLock<()>,
    marker_state: Arc<Mutex<MarkerState>>,
}

impl SegmentObjects {
    pub(crate) fn new(storage: &Arc<ObjectStorage>, prefix: impl ToString) -> Self {
        Self {
            storage: Arc::clone(storage),
            prefix: prefix.to_string(),
            is_restricted: OnceLock::new(),
            marker_state: Arc::default(),
        }
    }

    /// Returns the archive of the cluster `config`, without accessing it. Its prefix is the cluster's id,
    /// which a restore replaces, so no cluster can change the objects of another.
    pub(crate) fn open_archive(config: &Config) -> Result<Option<Arc<Self>>, ConfigError> {
        Self::open_archive_with(config, |_| {})
    }

    /// Like [`Self::open_archive`], but a transient error fails a call quickly, because a replica can ask its peers.
    pub(crate) fn open_replica_archive(config: &Config) -> Result<Option<Arc<Self>>, ConfigError> {
        Self::open_archive_with(config, ObjectStorage::disable_retries)
    }

    fn open_archive_with(
        config: &Config,
        configure_storage: fn(&mut ObjectStorage),
    ) -> Result<Option<Arc<Self>>, ConfigError> {
        let Some(archive) = &config.archive else { return Ok(None) };
        config.check_cluster_id()?;
        let (location, key_file) = archive.parse_location().map_err(ConfigError::InvalidValue)?;
        let mut storage = ObjectStorage::open(&location)
            .map_err(|error| ConfigError::InvalidValue(format!("archive.url: {error}")))?;
        storage.set_key_file(key_file);
        configure_storage(&mut storage);
        Ok(Some(Arc::new(Self::new(&Arc::new(storage), config.cluster_id))))
    }

    pub(crate) fn has_marker(&self) -> Result<bool, ObjectError> {
        let result = self.storage.read_object(&self.get_marker_name());
        let state = &mut *self.lock_marker_state();
        state.read_at = Some(Instant::now());
        let id = result?.map(|content| parse_marker_id(&content));
        state.id = id.or(state.id);
        Ok(id.is_some())
    }

    fn lock_marker_state(&self) -> MutexGuard<'_, MarkerState> {
        self.marker_state.lock().expect("no holder panics")
    }

    /// Fails unless the store has this cluster's marker.
    pub(crate) fn require_marker(&self) -> Result<(), ObjectError> {
        let reason = "it is missing, so this is not the cluster's archive; mount the archive or correct its \
                      URL, or run `mark-archive` if this store is a new archive or replaces a lost one";
        let create_error = || self.storage.create_error("read", &self.get_marker_name(), reason);
        self.has_marker()?.then_some(()).ok_or_else(create_error)
    }

    /// Writes the marker of a new cluster.
    pub(crate) fn write_marker(&self) -> Result<(), ObjectError> {
        self.write_marker_content(Bytes::new())
    }

    /// Writes the marker of an existing cluster. Unless the store has an intact one, it gets a new id, which makes
    /// the replicas verify every object.
    pub(crate) fn renew_marker(&self) -> Result<(), ObjectError> {
        self.write_marker_content(
            self.read_intact_marker()?.unwrap_or_else(generate_marker_content),
        )
    }

    /// Returns `None` if the marker is missing or damaged. After any other error, it may be intact.
    fn read_intact_marker(&self) -> Result<Option<Bytes>, ObjectError> {
        match self.storage.read_object(&self.get_marker_name()) {
            Err(error) if error.is_media_error() => Ok(None),
            result => result,
        }
    }

    /// An existing directory keeps its owner and its group, on which the replicas may depend.
    fn write_marker_content(&self, content: Bytes) -> Result<(), ObjectError> {
        let has_directory = self.storage.has_prefix_directory(&self.prefix)?;
        self.write_private_marker(content)?;
        match has_directory {
            true => self.storage.allow_reads(&self.get_marker_name()),
            false => self.storage.assign_owner(&self.prefix, "."),
        }
    }

    /// Writes the marker of a new cluster, and gives the objects the owner of those below `template_prefix`.
    pub(crate) fn write_marker_like(&self, template_prefix: &str) -> Result<(), ObjectError> {
        self.write_private_marker(Bytes::new())?;
        self.storage.assign_owner(&self.prefix, template_prefix)
    }

    fn write_private_marker(&self, content: Bytes) -> Result<(), ObjectError> {
        self.storage.sync_root_ancestors()?;
        self.storage.write_object(&self.get_marker_name(), content)?;
        self.storage.restrict_prefix(&self.prefix)
    }

    pub(crate) fn get_marker_name(&self) -> String {
        format!("{}/{MARKER_NAME}", self.prefix)
    }

    pub(crate) fn get_name(&self, id: SegmentId) -> String {
        let name = id.to_string();
        format!("{}/{}/{}/{name}", self.prefix, &name[..6], &name[6..9])
    }

    /// Returns the decrypted blocks, which may be damaged, or `None` if the object is missing.
    pub(crate) fn read_blocks(&self, id: SegmentId) -> Result<Option<Bytes>, ObjectError> {
        let stored = self.storage.read_object(&self.get_name(id))?;
        stored.map(|stored| self.decrypt_segment(id, 0, stored)).transpose()
    }

    /// Returns `None` if the object is missing or damaged.
    pub(crate) fn read_content(&self, id: SegmentId) -> Result<Option<Bytes>, ObjectError> {
        let object = self.read_blocks(id)?;
        // Replicas read ranges, so they accept an object with further bytes.
        Ok(object.and_then(|object| id.decode_object(object.get(..id.get_object_size() as usize)?)))
    }

    /// Writes the object, and reads it back.
    pub(crate) fn write_verified(&self, id: SegmentId, content: &[u8]) -> Result<(), ObjectError> {
        if self.is_restricted.get().is_none() {
            self.storage.create_private_prefix(&self.prefix)?;
            self.is_restricted.get_or_init(|| ());
        }
        let (name, object) = (self.get_name(id), id.encode_object(content).into());
        let stored = self.load_write_keys()?.encrypt_blocks(id.to_chunk_id(), object);
        self.storage.write_object(&name, stored)?;
        let error = || self.storage.create_error("write", &name, "it reads back differently");
        self.read_content(id)?.map(drop).ok_or_else(error)
    }

    /// Durably deletes the segments whose numbers are below `number`, in ascending order. `confirm` is called
    /// before each deletion.
    pub(crate) fn delete_before<E: From<ObjectError>>(
        &self,
        number: u64,
        confirm: &dyn Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let [first_digit_count, second_digit_count, _] = LEVEL_DIGIT_COUNTS;
        for (first, digits) in self.list_below(&self.prefix, "", first_digit_count, number)? {
            for (second, _) in self.list_below(&first, &digits, second_digit_count, number)? {
                self.storage.delete_staged_files(&second, move |name| {
                    name.get(..12)
                        .and_then(|digits| u64::from_str_radix(digits, 16).ok())
                        .is_some_and(|object_number| object_number < number)
                })?;
                let objects = self.list_below(&second, "", 12, number)?;
                let names: Vec<_> = objects.into_iter().map(|(name, _)| name).collect();
                self.storage.delete_objects(&names, confirm)?;
                self.storage.sync_deletions(&second)?;
            }
            // An interrupted call may have removed a directory, which is then no longer listed.
            self.storage.sync_deletions(&first)?;
        }
        Ok(self.storage.sync_deletions(&self.prefix)?)
    }

    /// Returns the children of `prefix` whose `digit_count` digits, after `parent_digits`, start a number
    /// below `number`, each with all those digits. Other names are not of segments, and are left out.
    fn list_below(
        &self,
        prefix: &str,
        parent_digits: &str,
        digit_count: usize,
        number: u64,
    ) -> Result<Vec<(String, String)>, ObjectError> {
        let select_child = |name: String| {
            let digits = name.rsplit('/').next()?.split('-').next()?;
            let digits =
                (digits.len() == digit_count).then(|| format!("{parent_digits}{digits}"))?;
            let first_number = u64::from_str_radix(&format!("{digits:0<12}"), 16).ok()?;
            (first_number < number).then_some((name, digits))
        };
        let mut children: Vec<_> =
            self.storage.list_children(prefix)?.into_iter().filter_map(select_child).collect();
        children.sort_unstable();
        Ok(children)
    }
}

/// Returns the byte range of each block of `object` that belongs to segment `id`.
fn list_intact_ranges(id: SegmentId, object: &[u8]) -> Vec<Range<usize>> {
    (object.as_chunks().0.iter().enumerate())
        .filter(|&(index, block)| decode_block(id.to_chunk_id(), index, block).is_some())
        .map(|(index, _)| index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)
        .collect()
}

impl From<ObjectError> for ArchiveError {
    fn from(error: ObjectError) -> Self {
        Self { message: error.to_string(), is_media_error: error.is_media_error() }
    }
}

impl Archive for SegmentObjects {
    fn get_location(&self) -> String {
        let location = self.storage.get_location();
        let path = location.join_name(&self.prefix).display().to_string();
        location.find_endpoint().map_or(path.clone(), |endpoint| format!("{path} at {endpoint}"))
    }

    fn get_local_address(&self) -> String {
        self.storage.get_location().read_endpoint_variables()
    }

    fn check_marker(&self) -> Result<(), ArchiveError> {
        self.require_marker()?;
        if self.is_restricted.get().is_none() {
            self.storage.restrict_prefix(&self.prefix)?;
            self.is_restricted.get_or_init(|| ());
        }
        Ok(())
    }

    fn find_marker_id(&self) -> Option<u64> {
        self.lock_marker_state().id
    }

    fn poll_marker(&self) {
        let read_at = self.lock_marker_state().read_at;
        if read_at.is_none_or(|time| time.elapsed() >= MARKER_POLL_INTERVAL) {
            // The requests that need the archive report its errors.
            let _ = self.has_marker();
        }
    }

    fn create_marker(&self) -> Result<(), ArchiveError> {
        // The caller's read of the marker may have failed although it exists.
        if self.read_intact_marker()?.is_some() {
            return self.check_marker();
        }
        let (name, content) = (self.get_marker_name(), generate_marker_content());
        // This fails if the directory has been unmounted since the caller's read.
        self.storage.write_below_prefix(&self.prefix, &name, content)?;
        self.check_marker()
    }

    fn put_segment(&self, id: SegmentId, object: Bytes) -> Result<(), ArchiveError> {
        self.check_marker()?;
        let stored = self.load_write_keys()?.encrypt_blocks(id.to_chunk_id(), object);
        Ok(self.storage.write_below_prefix(&self.prefix, &self.get_name(id), stored)?)
    }

    fn put_incomplete_segment(&self, id: SegmentId, object: Bytes) -> Result<(), ArchiveError> {
        self.check_marker()?;
        let (name, keys) = (self.get_name(id), self.load_write_keys()?);
        if matches!(self.storage.get_location(), Location::Directory(_)) {
            let ranges = list_intact_ranges(id, &object);
            let stored = keys.encrypt_blocks(id.to_chunk_id(), object);
            return Ok(self.storage.write_file_ranges(&self.prefix, &name, stored, ranges)?);
        }
        let (stored, version) = self.storage.read_versioned(&name)?.unzip();
        let stored = self.decrypt_segment(id, 0, stored.unwrap_or_default())?;
        let mut merged = Vec::from(object);
        for range in list_intact_ranges(id, &stored[..stored.len().min(merged.len())]) {
            merged[range.clone()].copy_from_slice(&stored[range]);
        }
        let merged = keys.encrypt_blocks(id.to_chunk_id(), merged.into());
        if !self.storage.write_if_unchanged(&name, merged, version)? {
            return Err(self
                .storage
                .create_error("write", &name, "it changed after it was read")
                .into());
        }
        Ok(())
    }

    fn sync_segment(&self, id: SegmentId) -> Result<(), ArchiveError> {
        let block_count = id.get_object_size() as usize / BLOCK_SIZE;
        let keys = self.load_keys()?;
        let is_intact = move |stored: &mut [u8]| {
            let blocks = stored.get_mut(..block_count * BLOCK_SIZE);
            blocks.is_some_and(|blocks| keys.decrypt_blocks(id.to_chunk_id(), 0, blocks))
        };
        let name = self.get_name(id);
        Ok(self.storage.sync_marked_file(&self.prefix, MARKER_NAME, &name, is_intact)?)
    }

    fn read_segment(
        &self,
        id: SegmentId,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let bytes = self.storage.read_range(&self.get_name(id), range.clone())?;
        if bytes.is_none() {
            self.check_marker()?;
        }
        Ok(bytes.map(|bytes| self.decrypt_segment(id, range.start, bytes)).transpose()?)
    }

    fn delete_segments_before(&self, number: u64) -> Result<(), ArchiveError> {
        self.check_marker()?;
        self.delete_before(number, &|| Ok(()))
    }
}
