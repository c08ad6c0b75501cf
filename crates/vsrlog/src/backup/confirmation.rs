//! Keeps an uncertified checkpoint out of a backup and a forced cluster.
//!
//! A replica saves a checkpoint without its `Digest` entry only if the wait would block it, and so did earlier releases.

use std::time::{Duration, Instant};

use vsrlog_checkpoint::checkpoint::CheckpointDescriptor;
use vsrlog_format::types::OpNumber;
use vsrlog_storage::DirectoryMetadata;

use super::BackupError;
use super::copy::Source;

/// The peers write their checkpoints at the same time as the source, so this covers only the difference.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The same if the cluster was not asked. It is then probably down, and confirms nothing.
const OFFLINE_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns whether one of `holders`, which have the same checkpoint, records it as certified, or whether they are a
/// replication quorum.
fn is_confirmed(holders: &[&DirectoryMetadata]) -> bool {
    let identities = holders.iter().filter_map(|metadata| metadata.identity.as_ref());
    let is_quorum = identities.clone().any(|identity| {
        let replicas = identities.clone().map(|identity| identity.replica);
        identity.membership.compute_weight(replicas) >= identity.membership.get_replication_quorum()
    });
    is_quorum
        || holders.iter().any(|holder| holder.results.certifies_checkpoint(&holder.checkpoint))
}

/// Returns those of `checkpoints` that `directories` show to be confirmed, and the initial ones, which none of them has.
pub(super) fn select_confirmed_checkpoints<'a>(
    checkpoints: &[CheckpointDescriptor],
    directories: impl Iterator<Item = &'a DirectoryMetadata> + Clone,
) -> Vec<CheckpointDescriptor> {
    let is_selected = |checkpoint: &CheckpointDescriptor| {
        let holders: Vec<_> =
            directories.clone().filter(|metadata| metadata.checkpoint == *checkpoint).collect();
        holders.is_empty() || is_confirmed(&holders)
    };
    checkpoints.iter().copied().filter(is_selected).collect()
}

impl Source<'_> {
    /// Waits until the directory certifies the copied `checkpoint` or a later one. `kept_op` was read before the copy.
    pub(super) fn wait_for_confirmation(
        &self,
        checkpoint: &CheckpointDescriptor,
        kept_op: OpNumber,
    ) -> Result<(), BackupError> {
        let is_offline = self.options.commit.is_none();
        let timeout = if is_offline { OFFLINE_CONFIRMATION_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        let deadline = Instant::now() + timeout;
        loop {
            let metadata = self.read_metadata()?;
            if metadata.results.kept_op != kept_op {
                return Err(self.report_unavailable("`keep-state` has run during the copy"));
            }
            if metadata.results.certifies_checkpoint(checkpoint)
                || is_confirmed(&[&metadata])
                || is_offline && self.options.has_verified_logic
            {
                return Ok(());
            }
            if self.options.allows_unconfirmed_checkpoint {
                tracing::warn!(
                    "the replica's peers have not confirmed its checkpoint, so the backup has the state of this \
                     replica even if it has diverged"
                );
                return Ok(());
            }
            if Instant::now() >= deadline {
                let data_directory = self.data_directory.to_owned();
                return Err(BackupError::UnconfirmedCheckpoint { data_directory });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
