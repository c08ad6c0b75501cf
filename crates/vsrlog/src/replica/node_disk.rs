//! What the groups in a node's directory share on its disk: the reserve, the journal and the rate of scrubbing.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use vsrlog_storage::journal::{
    Journal, JournalOptions, JournaledDisk, recover_directories, recover_directory,
};
use vsrlog_storage::{Disk, FileDisk, SharedReserve, StorageError};

use super::lifecycle::Lifecycle;
use super::paced_scrubber::ScrubBudget;
use crate::config::GROUP_DIRECTORY;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The rest of the journal takes the writes that arrive during the flush.
const FLUSHED_SHARE: f64 = 0.25;
/// It bounds the time for which damage to the journal can affect a write.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_secs(10);

/// It holds the lock of the node's directory.
#[derive(Clone)]
pub(super) struct NodeDisk {
    disk: Arc<dyn Disk>,
    group_parent_path: PathBuf,
    pub(super) reserve: SharedReserve,
    pub(super) scrub_budget: ScrubBudget,
    journal: Arc<Journal>,
}

impl NodeDisk {
    /// Locks the node's `directory`, and completes the directories of its groups after a crash.
    pub(super) fn open(directory: &Path) -> Result<Self, StorageError> {
        let disk: Arc<dyn Disk> = Arc::new(FileDisk::open(directory)?);
        let group_parent_path = directory.join(GROUP_DIRECTORY);
        let paths = list_subdirectories(&group_parent_path).map_err(|cause| StorageError::Io {
            operation: "list",
            name: GROUP_DIRECTORY.to_owned(),
            cause,
        })?;
        recover_directories(
            &*disk,
            paths.len(),
            |index| Ok(Arc::new(FileDisk::open_without_replay(&paths[index])?)),
            |index, result| log_recovery(&paths[index], result),
        )?;
        let reserve = SharedReserve::open(Arc::clone(&disk))?;
        let journal = Journal::new(Arc::clone(&disk), JournalOptions::default());
        Ok(Self { disk, group_parent_path, reserve, scrub_budget: ScrubBudget::default(), journal })
    }

    /// Locks the data directory `path`. Returns `None` if it is not where a recovery would find it.
    pub(super) fn open_group_disk(
        &self,
        path: &Path,
    ) -> Result<Option<JournaledDisk>, StorageError> {
        if path.parent() != Some(&self.group_parent_path) {
            return Ok(None);
        }
        let disk = FileDisk::open_without_replay(path)?;
        log_recovery(path, Ok(recover_directory(&*self.disk, &disk)?));
        Ok(Some(JournaledDisk::new(&self.journal, Arc::new(disk.close_descriptors()?))))
    }

    /// Flushes the journal until `lifecycle` stops.
    pub(super) async fn run_flushes(&self, lifecycle: &Lifecycle) {
        let mut flush_time = Instant::now();
        while lifecycle.wait_for_poll(POLL_INTERVAL).await {
            while !lifecycle.is_stopping()
                && (self.journal.compute_used_share() >= FLUSHED_SHARE
                    || flush_time.elapsed() >= MAX_FLUSH_INTERVAL)
            {
                self.journal.flush_writes();
                flush_time = Instant::now();
            }
        }
    }
}

fn list_subdirectories(path: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.is_file());
    Ok(paths)
}

fn log_recovery(path: &Path, result: Result<bool, StorageError>) {
    let directory = path.display();
    match result {
        Ok(false) => {}
        Ok(true) => tracing::warn!(
            %directory,
            "the node's journal is damaged or missing, so the replica starts empty and keeps its log"
        ),
        Err(error) => tracing::warn!(%directory, "cannot replay the node's journal yet: {error}"),
    }
}
