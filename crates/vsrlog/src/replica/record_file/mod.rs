//! Keeps a replica's [`RestartRecord`] in a memory-mapped file on tmpfs, so that an update needs no
//! system call and survives the process.
//!
//! The file starts with its *binding*: the kernel's boot, and the identity and path of the data
//! directory. Two slots follow, and then the index of the current one. An update fills the other slot
//! and then switches the index, so a process that is killed at any instruction leaves a whole record.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, DirEntry, File, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{Ordering, compiler_fence, fence};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use rustix::fs::{FallocateFlags, FsWord, Mode, OFlags};
use vsrlog_format::quorum::Membership;
use vsrlog_format::restart_record::RestartRecord;
use vsrlog_format::types::{Checksum, ReplicaId, ReplicaSet};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::config::Config;
use crate::runtime::Tenancy;

const FILE_NAME_PREFIX: &str = "vsrlog-restart-";
const TMPFS_MAGIC: FsWord = 0x0102_1994;
/// `PATH_MAX`, with the terminating zero.
const MAX_PATH_SIZE: usize = 4096;
/// A file that has no binding after this time was left by a process that ended while creating it.
const MAX_CREATION_TIME: Duration = Duration::from_secs(60);
/// The number of most recently modified files that a start neither examines nor removes. They occupy 2 MiB.
const RETAINED_FILE_COUNT: usize = 256;
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Slot {
    /// Covers the record and the binding.
    checksum: Checksum,
    record: RestartRecord,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Content {
    /// The result of [`compute_binding`].
    binding: u64,
    /// The absolute path of the data directory, followed by zeros.
    path: [u8; MAX_PATH_SIZE],
    slots: [Slot; 2],
    slot_index: u8,
    /// See [`compute_namespace_hash`]. Release 0.2.0 wrote zeros.
    namespace_hash: [u8; 7],
}

impl Content {
    fn find_record(&self) -> Option<RestartRecord> {
        let Slot { checksum, record } = self.slots.get(usize::from(self.slot_index))?;
        (*checksum == Checksum::compute_salted(self.binding, record.as_bytes())).then_some(*record)
    }
}

/// The locked file of one replica and data directory.
pub(super) struct RecordFile {
    /// It keeps the file open, and therefore locked, without a descriptor.
    mapping: MmapMut,
    name: String,
}

/// The names of the record files in a runtime directory. A node lists the directory once, and adds the files that it opens.
pub(super) struct RecordIndex {
    pub(super) directory: PathBuf,
    names: Mutex<BTreeSet<String>>,
}

impl RecordIndex {
    /// The index of a `directory` that cannot be listed is empty.
    pub(super) fn list_directory(directory: &Path) -> Self {
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        let names = names.filter(|name| name.starts_with(FILE_NAME_PREFIX));
        Self { directory: directory.to_owned(), names: Mutex::new(names.collect()) }
    }

    pub(super) fn insert_file(&self, file: &RecordFile) {
        self.lock_names().insert(file.name.clone());
    }

    fn list_paths(&self, owner: &str) -> Vec<PathBuf> {
        let (names, prefix) = (self.lock_names(), format_name_prefix(owner));
        let names = names.range(prefix.clone()..).take_while(|name| name.starts_with(&prefix));
        names.map(|name| self.directory.join(name)).collect()
    }

    fn lock_names(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.names.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RecordFile {
    /// Opens the file of `replica`, whose data directory is locked, or logs why it has none.
    pub(super) fn open_configured(
        config: &Config,
        replica: ReplicaId,
        tenancy: Tenancy,
    ) -> Option<Self> {
        let directory = &config.storage.runtime_directory;
        let owner = format_owner(config, replica);
        let data_directory = &config.replicas[replica.to_index()].data_directory;
        let log_error = |error: &io::Error| {
            tracing::warn!(
                replica = replica.0,
                "storage.runtime_directory {directory:?} is unusable, so a view change after a \
                 crash of this process needs one more vote: {error}"
            );
        };
        // The removal examines every file, so a node with many groups does it once.
        let open =
            if tenancy == Tenancy::SingleGroup { Self::open } else { Self::open_without_removal };
        open(directory, &owner, data_directory).inspect_err(log_error).ok()
    }

    fn open(directory: &Path, owner: &str, data_directory: &Path) -> io::Result<Self> {
        remove_obsolete_files(directory)?;
        Self::open_without_removal(directory, owner, data_directory)
    }

    fn open_without_removal(
        directory: &Path,
        owner: &str,
        data_directory: &Path,
    ) -> io::Result<Self> {
        let data_directory = fs::canonicalize(data_directory)?;
        let (path, binding) =
            (data_directory.as_os_str().as_bytes(), compute_binding(&data_directory)?);
        check_tmpfs(directory)?;
        let name = format!("{}{binding:016x}", format_name_prefix(owner));
        let file = open_private_file(&directory.join(&name), OFlags::CREATE)?;
        wait_for_lock(&file)?;
        // A page that tmpfs could not allocate later would raise SIGBUS.
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size_of::<Content>() as u64)?;
        #[expect(unsafe_code, reason = "only a mapping is written without a system call")]
        // SAFETY: only this user can open the file, and its replicas change or remove it only while
        // they hold its lock, which lasts as long as the mapping.
        let mapping = unsafe { MmapMut::map_mut(&file) }?;
        // A child process would keep the lock.
        mapping.advise(Advice::DontFork)?;
        let mut record_file = Self { mapping, name };
        let content = record_file.get_content_mut();
        if content.binding != binding {
            content.zero();
            content.path.iter_mut().zip(path).for_each(|(target, byte)| *target = *byte);
            // Whoever sees the binding also sees the path.
            fence(Ordering::Release);
            content.binding = binding;
        }
        content.namespace_hash = compute_namespace_hash();
        Ok(record_file)
    }

    fn get_content_mut(&mut self) -> &mut Content {
        Content::mut_from_prefix(&mut self.mapping).expect("a mapping starts at a page").0
    }

    /// Returns the last saved record, if it is intact.
    pub(super) fn load_record(&self) -> Option<RestartRecord> {
        Content::ref_from_prefix(&self.mapping).ok()?.0.find_record()
    }

    pub(super) fn save_record(&mut self, record: &RestartRecord) {
        let content = self.get_content_mut();
        let index = u8::from(content.slot_index == 0);
        let checksum = Checksum::compute_salted(content.binding, record.as_bytes());
        content.slots[usize::from(index)] = Slot { checksum, record: *record };
        // The next reader starts after this process has ended, so only the compiler could reorder.
        compiler_fence(Ordering::SeqCst);
        content.slot_index = index;
        compiler_fence(Ordering::SeqCst);
    }
}

fn format_owner(config: &Config, replica: ReplicaId) -> String {
    format!("{}-{replica}", config.cluster_id)
}

/// Returns the name of each file of `owner`, without its binding.
fn format_name_prefix(owner: &str) -> String {
    format!("{FILE_NAME_PREFIX}{}-{owner}-", rustix::process::geteuid().as_raw())
}

/// Returns a record of `replica`, on any data directory, with voters that were added after the stored `membership`.
/// A restored directory has another binding than the one that it replaces.
///
/// If the operator `trusts_disk`, such records are removed instead, so that they do not stop the next start either.
pub(super) fn find_record_with_added_voters(
    index: &RecordIndex,
    config: &Config,
    replica: ReplicaId,
    membership: &Membership,
    trusts_disk: bool,
) -> Option<RestartRecord> {
    index.list_paths(&format_owner(config, replica)).into_iter().find_map(|path| {
        let file = open_private_file(&path, OFlags::empty()).ok()?;
        let mut content = Content::new_zeroed();
        file.read_exact_at(content.as_mut_bytes(), 0).ok()?;
        let record = content.find_record()?;
        let has_added_voters = record.get_added_voters(membership) != ReplicaSet::default();
        if has_added_voters && trusts_disk && file.try_lock().is_ok() {
            let _ = fs::remove_file(path);
        }
        (has_added_voters && !trusts_disk).then_some(record)
    })
}

/// Locks `file`, or fails after [`LOCK_TIMEOUT`]. A killed process holds this lock until the kernel has freed
/// its mapping, which can be later than the release of its lock on the data directory.
fn wait_for_lock(file: &File) -> Result<(), TryLockError> {
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                std::thread::sleep(LOCK_RETRY_INTERVAL)
            }
            result => return result,
        }
    }
}

/// A disk could be rolled back together with a file on it.
fn check_tmpfs(directory: &Path) -> io::Result<()> {
    match rustix::fs::statfs(directory)?.f_type {
        TMPFS_MAGIC => Ok(()),
        _ => Err(io::Error::other("its file system is not tmpfs")),
    }
}

/// Returns a hash of the kernel's boot, and of the path and identity of `data_directory`.
fn compute_binding(data_directory: &Path) -> io::Result<u64> {
    // A sandbox may hide the boot id. tmpfs does not outlive the boot in any case.
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok();
    let metadata = fs::metadata(data_directory)?;
    let identity =
        (boot_id, data_directory, metadata.dev(), metadata.ino(), metadata.created().ok());
    let hash = Checksum::compute(format!("{identity:?}").as_bytes());
    Ok(u128::from_le_bytes(hash.0) as u64)
}

/// Returns a hash of this process's mount namespace, outside of which a path may name another directory.
fn compute_namespace_hash() -> [u8; 7] {
    let namespace = fs::read_link("/proc/self/ns/mnt").unwrap_or_default();
    let hash = Checksum::compute(namespace.as_os_str().as_bytes());
    *hash.0.first_chunk().expect("a checksum has 16 bytes")
}

/// Opens `path`, unless another user could have written it.
fn open_private_file(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let (metadata, user) = (file.metadata()?, rustix::process::geteuid().as_raw());
    let (owner, mode, link_count) = (metadata.uid(), metadata.mode() & 0o7777, metadata.nlink());
    if !metadata.is_file() || owner != user || mode & 0o077 != 0 || link_count != 1 {
        return Err(io::Error::other(format!(
            "{path:?} has owner {owner}, mode {mode:o} and {link_count} links, expected a regular \
             file with owner {user}, mode 600 and 1 link"
        )));
    }
    Ok(file)
}

/// Removes this user's files whose data directory has been deleted or replaced, unless their replica
/// runs. It skips the latest [`RETAINED_FILE_COUNT`] files, and those of other mount namespaces.
/// Another replica's file system may hang, so it waits for at most [`REMOVAL_TIMEOUT`].
pub(super) fn remove_obsolete_files(directory: &Path) -> io::Result<()> {
    check_tmpfs(directory)?;
    let is_record =
        |entry: &DirEntry| entry.file_name().as_bytes().starts_with(FILE_NAME_PREFIX.as_bytes());
    let mut entries = Vec::from_iter(fs::read_dir(directory)?.flatten().filter(is_record));
    entries.sort_by_cached_key(|entry| {
        Reverse(entry.metadata().and_then(|metadata| metadata.modified()).ok())
    });
    let paths = Vec::from_iter(entries.iter().skip(RETAINED_FILE_COUNT).map(DirEntry::path));
    if !paths.is_empty() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let remove_files = move || {
            remove_obsolete_paths(paths);
            sender.send(())
        };
        // Without a thread, a later start removes them.
        let _ = std::thread::Builder::new().name("vsr-records".to_owned()).spawn(remove_files);
        let _ = receiver.recv_timeout(REMOVAL_TIMEOUT);
    }
    Ok(())
}

fn remove_obsolete_paths(paths: Vec<PathBuf>) {
    for path in paths {
        // The lock comes last, so that it never keeps a starting replica from its file.
        if let Ok(file) = open_private_file(&path, OFlags::empty())
            && is_obsolete(&file)
            && file.try_lock().is_ok()
        {
            // Another starting replica may have been faster.
            let _ = fs::remove_file(path);
        }
    }
}

fn is_obsolete(file: &File) -> bool {
    let mut content = Content::new_zeroed();
    if file.read_exact_at(content.as_mut_bytes(), 0).is_err() || content.binding == 0 {
        let age =
            file.metadata().and_then(|metadata| metadata.modified()).map(|time| time.elapsed());
        return matches!(age, Ok(Ok(age)) if age > MAX_CREATION_TIME);
    }
    if ![[0; 7], compute_namespace_hash()].contains(&content.namespace_hash) {
        return false;
    }
    let path = content.path.split(|&byte| byte == 0).next().unwrap_or_default();
    match compute_binding(Path::new(OsStr::from_bytes(path))) {
        Ok(binding) => binding != content.binding,
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

#[cfg(test)]
mod tests;
