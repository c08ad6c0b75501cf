//! An online backup. Every occurrence adds to one repository, which is restored after the run.

use anyhow::ensure;
use tokio::task::spawn_blocking;
use vsrlog::backup::{BackupOptions, create_backup};

use super::Occurrence;

impl Occurrence<'_> {
    pub(super) async fn back_up_replica(&mut self) -> anyhow::Result<()> {
        let (scheduler, replica) = (self.scheduler, self.record.replicas[0]);
        let _guard = scheduler.backup_lock.lock().await;
        let find_status = || scheduler.monitor.get_latest(replica);
        let status = scheduler.monitor.wait_until("the source's status", find_status).await?;
        let mut options = BackupOptions::default();
        options.commit = Some((status.view, status.commit));
        let (config, source, repository) = (
            scheduler.operator_config.clone(),
            scheduler.data_directories[replica].clone(),
            scheduler.backup_directory.clone(),
        );
        let summary =
            spawn_blocking(move || create_backup(&config, source, repository, &options)).await??;
        let (op, commit) = (summary.head.op, status.commit);
        ensure!(
            op >= commit,
            "the backup ends at op {op}, but op {commit} had committed before it"
        );
        self.announce_step(&format!(
            "reaches op {op}: copied {} MiB, reused {} MiB",
            summary.copied_bytes >> 20,
            summary.reused_bytes >> 20
        ));
        self.check_load_is_running();
        Ok(())
    }
}
