//! Keeps the checkpoint of a diverged minority out of a backup and a forced cluster.
//!
//! A replica may save a checkpoint long before its peers do, so the absence of a verdict proves nothing. It records
//! each confirmation by them in its superblock.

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

/// Returns whether one of `holders`, which have the same checkpoint at `op`, has recorded its confirmation, or whether
/// they are a replication quorum.
fn is_confirmed(op: OpNumber, holders: &[&DirectoryMetadata]) -> bool {
    let identities = holders.iter().filter_map(|metadata| metadata.identity.as_ref());
    let is_quorum = identities.clone().any(|identity| {
        let replicas = identities.clone().map(|identity| identity.replica);
        identity.membership.compute_weight(replicas) >= identity.membership.get_replication_quorum()
    });
    let is_recorded = holders.iter().any(|metadata| match metadata.verdict.find_confirmed_op() {
        Some(confirmed_op) => confirmed_op >= op,
        // An operator has chosen the state of a dispute.
        None if metadata.verdict.find_verdict().is_some() => true,
        // Release 0.2.0 records an executable, but no confirmation. Fixed logic and earlier releases record neither,
        // and a restored directory that has not replayed its log has the checkpoint of its backup.
        None => metadata.executable.id == 0 || metadata.executable.restored_op > OpNumber(0),
    });
    // The checkpoint at op 0 has no state.
    is_recorded || is_quorum || op == OpNumber(0)
}

/// Returns those of `checkpoints` that `directories` show to be confirmed, and the initial ones, which none of them has.
pub(super) fn select_confirmed_checkpoints<'a>(
    checkpoints: &[CheckpointDescriptor],
    directories: impl Iterator<Item = &'a DirectoryMetadata> + Clone,
) -> Vec<CheckpointDescriptor> {
    let is_selected = |checkpoint: &CheckpointDescriptor| {
        let holders: Vec<_> =
            directories.clone().filter(|metadata| metadata.checkpoint == *checkpoint).collect();
        holders.is_empty() || is_confirmed(checkpoint.head.op, &holders)
    };
    checkpoints.iter().copied().filter(is_selected).collect()
}

impl Source<'_> {
    /// Waits until the peers have confirmed the checkpoint at `op`, which was read when the last kept state was that of
    /// `kept_op`.
    pub(super) fn wait_for_confirmation(
        &self,
        op: OpNumber,
        kept_op: OpNumber,
    ) -> Result<(), BackupError> {
        let is_offline = self.options.commit.is_none();
        let timeout = if is_offline { OFFLINE_CONFIRMATION_TIMEOUT } else { CONFIRMATION_TIMEOUT };
        let deadline = Instant::now() + timeout;
        loop {
            let metadata = self.read_metadata()?;
            if metadata.verdict.kept_op != kept_op {
                return Err(self.report_unavailable("`keep-state` has run during the copy"));
            }
            let is_accepted = match metadata.verdict.find_confirmed_op() {
                // Running standbys may still outvote a sole voter.
                Some(last) if !is_offline => last >= op,
                // A replica of release 0.2.0 never records the result.
                None if !is_offline && metadata.is_from_earlier_release => true,
                _ => self.options.has_verified_logic || is_confirmed(op, &[&metadata]),
            };
            if is_accepted {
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
