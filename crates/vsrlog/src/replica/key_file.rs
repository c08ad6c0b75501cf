//! Keeps the [`ReplicaKeys`] in the data directory, so that revocations survive a restart of all replicas.
//!
//! Peers have the same records, so a file that cannot be read or written stops no replica.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use vsrlog_format::types::{Checksum, ClusterId, ReplicaId};
use vsrlog_storage::{DirectoryMetadata, FileDisk};
use vsrlog_transport::ReplicaKeys;

use crate::config::Config;
use crate::permissions::PRIVATE_FILE_MODE;

const FILE_NAME: &str = "replica-keys";
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct KeyFile {
    pub(super) keys: Arc<ReplicaKeys>,
    path: PathBuf,
    cluster_id: ClusterId,
    saved_generation: u64,
    /// Present while the last write has failed.
    retry_time: Option<Instant>,
}

impl KeyFile {
    pub(super) fn load_keys(config: &Config, replica: ReplicaId) -> Self {
        let keys = Arc::new(ReplicaKeys::default());
        let directory = &config.replicas[replica.to_index()].data_directory;
        let path = directory.join(FILE_NAME);
        match read_records(&path, config.cluster_id) {
            Ok(records) => keys.merge_records(&records),
            Err(error) => tracing::warn!(
                replica = replica.0,
                "cannot read {}, so the keys of removed replicas are copied from a peer: {error}",
                path.display()
            ),
        }
        let saved_generation = keys.get_generation();
        // `Storage::open` reports an unreadable superblock. It also rewrites it, so the records are saved first.
        if saved_generation > 0
            && let Ok(disk) = FileDisk::open_unlocked(directory)
            && let Ok(Some(identity)) = DirectoryMetadata::read_identity_of_earlier_release(&disk)
            && identity.cluster == config.cluster_id
        {
            keys.reinstate_members(&identity.membership);
        }
        let mut file =
            Self { keys, path, cluster_id: config.cluster_id, saved_generation, retry_time: None };
        file.save_changes();
        file
    }

    /// Replaces the file if the records have changed.
    pub(super) fn save_changes(&mut self) {
        let generation = self.keys.get_generation();
        if generation == self.saved_generation
            || self.retry_time.is_some_and(|time| Instant::now() < time)
        {
            return;
        }
        let records = self.keys.encode_records(self.saved_generation);
        let result = match records.is_empty() {
            true => Ok(()),
            false => write_records(&self.path, self.cluster_id, &self.keys.encode_records(0)),
        };
        match result {
            Ok(()) => (self.saved_generation, self.retry_time) = (generation, None),
            Err(error) => {
                if self.retry_time.replace(Instant::now() + RETRY_INTERVAL).is_none() {
                    tracing::warn!("cannot write {}, and will retry: {error}", self.path.display());
                }
            }
        }
    }
}

/// Returns the records of the file at `path`, which are empty if it does not exist.
pub(super) fn read_records(path: &Path, cluster_id: ClusterId) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => decode_file(&result?, cluster_id),
    }
}

pub(super) fn write_records(path: &Path, cluster_id: ClusterId, records: &[u8]) -> io::Result<()> {
    let content = [&cluster_id.0, records].concat();
    let bytes = [&Checksum::compute(&content).0[..], &content].concat();
    crate::files::replace_file(path, &bytes, PRIVATE_FILE_MODE)
}

/// Returns the records, of which there are none for `cluster_id` in the file of another cluster.
fn decode_file(bytes: &[u8], cluster_id: ClusterId) -> io::Result<Vec<u8>> {
    let (_, content) = (bytes.split_first_chunk())
        .filter(|&(&checksum, content)| Checksum(checksum) == Checksum::compute(content))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong"))?;
    Ok(content.strip_prefix(&cluster_id.0).unwrap_or_default().to_vec())
}
