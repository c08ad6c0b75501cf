//! Verifies the backup of a run: restores it into a new cluster, repeats requests of the run there, and
//! gives the verifier the run's history up to the backup followed by those repetitions.
//!
//! The reference ledger then demands the same balances, `exists` or `id_already_failed` for every id
//! before the backup's op, and a first execution for every id after it.

use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use tokio::task::spawn_blocking;
use vsrlog::ReplicaLocation;
use vsrlog::backup::{Repository, restore_backup};

use super::Run;
use super::clients::create_connector;
use super::verification::{Verification, read_final_states};
use crate::driver::Driver;
use crate::launcher::ReplicaProcesses;
use crate::load::BatchDescription;
use crate::monitor::{Monitor, POLL_INTERVAL};
use crate::records::{Acknowledgement, ClientHistory, TransferResult};

/// This many writes, spread evenly over the histories, are repeated.
const REPEATED_WRITE_COUNT: usize = 500;

type History = ClientHistory<BatchDescription>;

/// Where a backup is restored, as a cluster of one replica.
pub(super) struct Restoration {
    pub(super) backup_directory: PathBuf,
    pub(super) directory: PathBuf,
    /// Runs replica 0 of the configuration in `directory`.
    pub(super) command: Command,
}

impl<D: Driver> Run<D> {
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
            let states = read_final_states(&monitor, &driver, &self.workload, histories).await?;
            anyhow::Ok((repetitions, states))
        };
        let (repetitions, states) = tokio::select! {
            result = query_cluster => result?,
            exit = processes.wait_for_exit() => return Err(exit.into()),
        };
        processes.shut_down();

        self.progress.print_line(&format!("verifying the state restored at op {}", head.op));
        let repeated_codes = [TransferResult::Exists as u8, TransferResult::IdAlreadyFailed as u8];
        let codes = repetitions.result_codes.iter();
        let repeated_count = codes.filter(|code| repeated_codes.contains(code)).count();
        let prefixes = histories.iter().map(|history| history.copy_writes_through(head.op.0));
        let verification = Verification {
            workload: Arc::clone(&self.workload),
            histories: prefixes.chain([repetitions]).collect(),
            states,
            faults: Vec::new(),
            data_directories: Vec::new(),
            progress: Arc::clone(&self.progress),
        };
        spawn_blocking(|| verification.verify_answers()).await??;
        Ok(repeated_count as u64)
    }

    /// Submits a sample of the transfer batches in `histories` again, one at a time.
    async fn repeat_writes(&self, driver: &D, histories: &[History]) -> anyhow::Result<History> {
        let descriptions = (histories.iter().flat_map(|history| &history.writes))
            .map(|write| write.description)
            .filter(|description| !matches!(description, BatchDescription::Accounts { .. }));
        let step = descriptions.clone().count().div_ceil(REPEATED_WRITE_COUNT).max(1);
        // The verifier compares only the order of times, and these follow all of the run's.
        let (mut repetitions, mut time_ns) = (History::default(), u64::MAX / 2);
        for description in descriptions.step_by(step) {
            let request = D::prepare_request(&self.workload.generate_batch(&description));
            let index = repetitions.record_submission(description, time_ns + 1);
            let reply = driver.submit_request(request).await.context("a repetition failed")?;
            time_ns += 2;
            let (op, timestamp_ns) = (reply.op, reply.timestamp_ns);
            let acknowledgement = Acknowledgement { op, timestamp_ns, replied_at_ns: time_ns };
            repetitions.record_acknowledgement(index, acknowledgement, reply.result_codes);
        }
        Ok(repetitions)
    }
}
