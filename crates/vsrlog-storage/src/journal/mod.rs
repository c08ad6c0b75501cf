//! Group commit across the data directories of a node, below the [`Disk`] trait.
//!
//! A disk completes some ten thousand syncs a second, however small they are. So while several directories write at
//! once, each write to a log or superblock goes to the node's *journal*, where one sync covers all that are waiting, and
//! then to the page cache of its own file. A *flush* later syncs those files, and frees the journal. Storage above
//! is unchanged, and these rules keep the promise of [`Disk::write_blocks`]:
//!
//! 1. A write reaches its file only once it is durable in the journal.
//! 2. A directory has a durable *marker* before its first entry, and loses it only once its files are synced. Whoever
//!    opens a directory with a marker first replays its entries, so none is used without them.
//! 3. A file with entries changes only through the journal. Any other change first ends the marker's lease.
//! 4. After an error the journal takes no more writes and frees none, and the directories write directly.
//! 5. A directory whose entries may be lost is marked empty, and recovers from its peers.
//!
//! A directory that writes alone has no marker, and the journal's file is created by its first use.
//! `journal/shared-journal.md` has the alternatives.

mod file;
mod format;
mod journaled_disk;
mod lease;
mod replay;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use self::file::JournalFile;
use self::format::Ring;
pub use self::journaled_disk::JournaledDisk;
pub(crate) use self::replay::find_required_journal;
pub use self::replay::{recover_directories, recover_directory};
use crate::disk::{BLOCK_SIZE, Disk};
use crate::segment::parse_segment_name;
use crate::superblock::SUPERBLOCK_FILE_NAMES;

/// The journal takes at most the available space divided by this.
const AVAILABLE_SPACE_DIVISOR: u64 = 32;
/// The smallest size is the largest divided by this. A smaller journal would be flushed as often as files are synced.
const MIN_SIZE_DIVISOR: u64 = 16;
/// After a file has failed or has found no space, so many requests for a lease are refused before the next is created.
const CREATION_BACKOFF_COUNT: u32 = 10_000;

/// The parameters of a [`Journal`].
#[derive(Clone, Copy, Debug)]
pub struct JournalOptions {
    /// The size of its ring in bytes, if the disk has much space.
    pub max_size: u64,
    /// The number of concurrent writes from which directories use it.
    pub min_writer_count: usize,
}

impl Default for JournalOptions {
    fn default() -> Self {
        Self { max_size: 128 << 20, min_writer_count: 4 }
    }
}

/// The journal that the [`JournaledDisk`]s of one file system share.
pub struct Journal {
    disk: Arc<dyn Disk>,
    options: JournalOptions,
    writer_count: AtomicUsize,
    current: Mutex<CurrentFile>,
    flush_lock: Mutex<()>,
}

#[derive(Default)]
struct CurrentFile {
    file: Option<Arc<JournalFile>>,
    remaining_backoff_count: u32,
}

/// Counts a write in progress.
struct WriterGuard<'a> {
    writer_count: &'a AtomicUsize,
    is_contended: bool,
}

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.writer_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Journal {
    /// Its files will be in `node_disk`. Call [`recover_directories`] first.
    pub fn new(node_disk: Arc<dyn Disk>, options: JournalOptions) -> Arc<Self> {
        let (writer_count, current, flush_lock) = Default::default();
        Arc::new(Self { disk: node_disk, options, writer_count, current, flush_lock })
    }

    /// Returns the share of the journal that awaits [`Self::flush_writes`]. Directories write directly while it is full.
    pub fn compute_used_share(&self) -> f64 {
        self.find_file().map_or(0.0, |file| file.compute_used_share())
    }

    /// Makes the writes so far durable in their own files, and frees their space in the journal.
    pub fn flush_writes(&self) {
        let _guard = lock_mutex(&self.flush_lock);
        self.find_file().inspect(|file| file.flush_batches());
    }

    fn find_file(&self) -> Option<Arc<JournalFile>> {
        lock_mutex(&self.current).file.clone().filter(|file| !file.is_closed())
    }

    fn register_writer(&self) -> WriterGuard<'_> {
        let count = self.writer_count.fetch_add(1, Ordering::Relaxed) + 1;
        let is_contended = count >= self.options.min_writer_count;
        WriterGuard { writer_count: &self.writer_count, is_contended }
    }

    fn get_or_create_file(&self) -> Option<Arc<JournalFile>> {
        let mut current = lock_mutex(&self.current);
        current.file.take_if(|file| file.is_closed());
        if current.file.is_none() {
            if current.remaining_backoff_count > 0 {
                current.remaining_backoff_count -= 1;
            } else {
                current.remaining_backoff_count = CREATION_BACKOFF_COUNT;
                current.file = self.create_file().map(Arc::new);
            }
        }
        current.file.clone()
    }

    fn create_file(&self) -> Option<JournalFile> {
        let max_size = self.options.max_size;
        let available_bytes = self.disk.measure_space().ok()?.available_bytes;
        let size = Some(max_size.min(available_bytes / AVAILABLE_SPACE_DIVISOR))
            .filter(|&size| size >= max_size / MIN_SIZE_DIVISOR)?;
        JournalFile::create(&self.disk, Ring { block_count: size / BLOCK_SIZE as u64 })
            .inspect_err(|error| tracing::warn!("groups sync their own writes: {error}"))
            .ok()
    }
}

/// Returns whether the file `name` is one that commits wait for. No other uses the journal.
fn is_log_file(name: &str) -> bool {
    SUPERBLOCK_FILE_NAMES.contains(&name) || parse_segment_name(name).is_some()
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a thread panicked while it used the journal")
}
