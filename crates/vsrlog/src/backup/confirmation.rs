//! Keeps the checkpoint of a diverged minority out of a backup.
//!
//! A replica may save a checkpoint long before its peers do, so the absence of a verdict proves nothing. It records
//! each confirmation by them in its superblock.

use std::time::{Duration, Instant};

use vsrlog_core::types::OpNumber;

use super::BackupError;
use super::copy::Source;

/// The peers write their checkpoints at the same time as the source, so this covers only the difference.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Source<'_> {
    /// Waits until the peers have confirmed the checkpoint at `op`, which was read when the last kept state was that of
    /// `kept_op`. A backup that does not ask the cluster only warns.
    pub(super) fn wait_for_confirmation(
        &self,
        op: OpNumber,
        kept_op: OpNumber,
    ) -> Result<(), BackupError> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        loop {
            let record = self.read_metadata()?.verdict;
            if record.kept_op != kept_op {
                return Err(self.report_unavailable("`keep-state` has run during the copy"));
            }
            // The plain log and releases up to 0.2.0 record no confirmation.
            if record.find_confirmed_op().is_none_or(|confirmed_op| confirmed_op >= op) {
                return Ok(());
            }
            if self.options.commit.is_none() {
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
