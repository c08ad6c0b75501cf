//! Restores backups. A `restore` fault replaces the cluster by a restored one, on which the run continues.
//!
//! The last backup of `backup` faults is restored after the run, into a cluster of one replica. That gets
//! requests of the run again, and the verifier gets the run's history up to the backup, and those requests.
//! The reference ledger then demands the same balances, `exists` or `id_already_failed` for every id
//! before the backup's op, and a first execution for every id after it.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use tokio::task::spawn_blocking;
use vsrlog::backup::{BackupOptions, Repository, create_backup, restore_backup};
use vsrlog::{ReplicaId, ReplicaLocation};

use super::Run;
use super::clients::create_connector;
use super::cluster::{Cluster, Commands};
use super::history::History;
use super::verification::{Verification, read_final_states};
use crate::driver::Driver;
use crate::faults::FaultRecord;
use crate::launcher::ReplicaProcesses;
use crate::monitor::{Monitor, POLL_INTERVAL};
use crate::records::TransferResult;
use crate::scenario::Phase;

const REPEATED_CODES: [u8; 3] = [
    TransferResult::Exists as u8,
    TransferResult::ExistsWithDifferentFields as u8,
    TransferResult::IdAlreadyFailed as u8,
];

/// Where a backup is restored, as a cluster of one replica.
pub(super) struct Restoration {
    pub(super) backup_directory: PathBuf,
    pub(super) directory: PathBuf,
    /// Runs replica 0 of the configuration in `directory`.
    pub(super) command: Command,
}

impl<D: Driver> Run<D> {
    /// Extends the backup of the idle cluster to its last op, from a replica whose disk none of `faults`
    /// has changed, if there is one.
    pub(super) async fn complete_backup(
        &self,
        monitor: &Monitor,
        faults: &[FaultRecord],
    ) -> anyhow::Result<()> {
        let cluster = self.local.as_ref().context("an existing cluster cannot be restored")?;
        let has_changed_disk = |replica: &usize| {
            faults.iter().any(|fault| fault.has_changed_disk && fault.replicas.contains(replica))
        };
        let replica = (0..self.scenario.replicas).min_by_key(has_changed_disk).unwrap_or(0);
        let status =
            monitor.wait_until("the source's status", || monitor.get_latest(replica)).await?;
        self.progress.print_line(&format!("completing the backup from replica {replica}"));
        let mut options = BackupOptions::default();
        (options.commit, options.rate_mib_s) =
            (Some((status.view, status.commit)), NonZeroU32::MAX);
        let (config, repository) =
            (self.config.to_operator_config(), cluster.backup_directory.clone());
        let source = config.replicas[replica].data_directory.clone();
        let backup = move || create_backup(&config, source, repository, &options);
        let summary = spawn_blocking(backup).await?.context("cannot complete the backup")?;
        let [copied_mib, reused_mib] =
            [summary.copied_bytes, summary.reused_bytes].map(|bytes| bytes >> 20);
        self.progress.print_line(&format!("copied {copied_mib} MiB, reused {reused_mib} MiB"));
        Ok(())
    }

    /// Destroys the cluster with all its data, and starts the one of `phase` from its backup alone.
    pub(super) async fn replace_cluster(
        &mut self,
        commands: &dyn Commands,
        phase: Phase,
    ) -> anyhow::Result<()> {
        self.progress.print_line("destroying the cluster, and restoring its backup into a new one");
        let old_cluster = self.local.take().context("an existing cluster cannot be restored")?;
        let scenario = Arc::clone(&self.scenario);
        let directories =
            spawn_blocking(move || old_cluster.restore_directories(&scenario)).await?;
        let directories = directories.context("cannot restore the backup")?;
        let cluster = Cluster::start_processes(&self.scenario, phase, commands, directories)?;
        (self.config, self.local) = (cluster.direct_config.clone(), Some(cluster));
        Ok(())
    }

    /// Returns the number of transfers that the restored cluster recognized as repeated.
    pub(super) async fn verify_backup(
        &self,
        Restoration { backup_directory, directory, command }: Restoration,
        histories: &[History],
    ) -> anyhow::Result<u64> {
        self.progress.print_line("restoring the backup into a new cluster");
        let locations = [ReplicaLocation::new(vsrlog::testing::find_free_address()?, 0)];
        let target = directory.clone();
        let restore =
            move || restore_backup(&Repository::open(backup_directory)?, None, target, &locations);
        let (config, head) = spawn_blocking(restore).await??;

        let processes = ReplicaProcesses::start_all(vec![command], &directory)?;
        let query_cluster = async {
            let client = create_connector(&config)?.connect().await?;
            let (monitor, _polling_tasks) = Monitor::start_polling(&client, 1, POLL_INTERVAL);
            let driver = (self.create_driver)(client);
            let repetitions = self.repeat_writes(&driver, histories).await?;
            let codes = repetitions.result_codes.iter();
            let repeated_count = codes.filter(|code| REPEATED_CODES.contains(code)).count();
            let states = read_final_states(&monitor, &driver, &self.workload, histories).await?;
            let prefixes = histories.iter().map(|history| history.copy_writes_through(head.op.0));
            let mut histories = prefixes.chain([repetitions]).collect();
            if self.scenario.verify_history {
                self.verify_history(&config, &[ReplicaId(0)], &mut histories).await?;
            }
            anyhow::Ok((histories, states, repeated_count))
        };
        let (histories, states, repeated_count) = tokio::select! {
            result = query_cluster => result?,
            exit = processes.wait_for_exit() => return Err(exit.into()),
        };
        processes.shut_down();

        self.progress.print_line(&format!("verifying the state restored at op {}", head.op));
        let verification = Verification {
            workload: Arc::clone(&self.workload),
            histories,
            states,
            faults: Vec::new(),
            data_directories: Vec::new(),
            local_budget_mib: config.archive.map(|archive| archive.local_budget_mib),
            progress: Arc::clone(&self.progress),
        };
        spawn_blocking(|| verification.verify_answers()).await??;
        Ok(repeated_count as u64)
    }
}
