//! The child processes of a run. They are this executable again, under a hidden command.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use fernhollow::Ledger;
use vsrlog::storage::FileDisk;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, Config, ReplicaId, ReplicaOptions, Snapshot,
    StateMachine,
};
use vsrlog_harness::DelayedDisk;
use vsrlog_harness::runner::Commands;

const CHILD_COMMAND: &str = "bench-child";

#[derive(clap::Subcommand)]
pub(crate) enum Child {
    /// Run the network emulator, which standard input controls.
    Emulator,
    /// Run a replica as `start` does, on a disk that standard input can delay.
    Replica {
        config: PathBuf,
        replica: u8,
        /// Report the state machine version after the ledger's.
        #[arg(long)]
        next_version: bool,
    },
}

pub(crate) fn run_child(child: Child) -> anyhow::Result<()> {
    let Child::Replica { config, replica, next_version } = child else {
        return Ok(vsrlog_harness::emulator::run_emulator()?);
    };
    let config = Config::load(config)?;
    let replica_config = (config.replicas.get(usize::from(replica)))
        .with_context(|| format!("the configuration has no replica {replica}"))?;
    let disk = DelayedDisk::follow_standard_input(FileDisk::open(&replica_config.data_directory)?);
    let options = ReplicaOptions { disk: Some(Arc::new(disk)), ..ReplicaOptions::default() };
    let (id, ledger) = (ReplicaId(replica), Ledger::new()?);
    if next_version {
        return vsrlog_cli::run_replica(config, id, options, NextVersion(ledger));
    }
    vsrlog_cli::run_replica(config, id, options, ledger)
}

/// A later release of the ledger, whose new version behaves like the current one.
struct NextVersion(Ledger);

impl StateMachine for NextVersion {
    fn get_name() -> &'static str {
        Ledger::get_name()
    }

    fn supports_first_format() -> bool {
        Ledger::supports_first_format()
    }

    fn frees_space(request: &[u8]) -> bool {
        Ledger::frees_space(request)
    }

    fn get_last_required_op(&self) -> vsrlog::OpNumber {
        self.0.get_last_required_op()
    }

    fn get_excess_checkpoint_bytes(&self) -> u64 {
        self.0.get_excess_checkpoint_bytes()
    }

    fn estimate_request_memory(request: &[u8]) -> vsrlog::resources::RequestMemory {
        Ledger::estimate_request_memory(request)
    }

    fn fit_memory(&mut self, limit_bytes: u64) -> vsrlog::resources::MemoryBudget {
        self.0.fit_memory(limit_bytes)
    }

    fn get_version(&self) -> u32 {
        self.0.get_version() + 1
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.0.apply(context, request)
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn prepare_capture(&mut self, context: &ApplyContext) {
        self.0.prepare_capture(context);
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.0.capture()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.0.restore(checkpoint)
    }

    fn finish_checkpoint(&mut self) {
        self.0.finish_checkpoint();
    }

    fn finish_request(&mut self) {
        self.0.finish_request();
    }

    fn prepare(&mut self, request: &vsrlog::Bytes) -> Option<vsrlog::Prepared> {
        self.0.prepare(request)
    }

    fn apply_prepared(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        prepared: vsrlog::Prepared,
    ) -> Vec<u8> {
        self.0.apply_prepared(context, request, prepared)
    }

    fn get_request_selector(&self) -> Option<vsrlog::RequestSelector> {
        self.0.get_request_selector()
    }

    fn defer_prefetch(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Option<vsrlog::PrefetchJob> {
        self.0.defer_prefetch(context, request, checkpoint)
    }

    fn check_request_data(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.check_request_data(context, request, checkpoint)
    }

    fn prefetch_request(
        &mut self,
        context: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.prefetch_request(context, request, checkpoint)
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        self.0.prefetch_query(query, checkpoint)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<vsrlog::ReadJob>, CheckpointError> {
        self.0.defer_read(query, checkpoint)
    }
}

pub(super) struct ChildCommands {
    pub(super) executable: PathBuf,
}

impl Commands for ChildCommands {
    fn create_emulator_command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        command.args([CHILD_COMMAND, "emulator"]);
        command
    }

    fn create_replica_command(&self, config_path: &Path, replica: usize) -> Command {
        let mut command = Command::new(&self.executable);
        command.args([CHILD_COMMAND, "replica"]).arg(config_path).arg(replica.to_string());
        command
    }
}
