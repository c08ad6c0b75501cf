//! The child processes of a run. They are this executable again, under a hidden command.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use fernhollow::Ledger;
use vsrlog::state_machine::{Wrapped, Wrapper};
use vsrlog::storage::FileDisk;
use vsrlog::{
    Checkpoint, CheckpointError, Config, ReadJob, ReplicaId, ReplicaOptions, StateMachine,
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
    crate::heap_prefault::start_heap_prefaulting();
    if next_version {
        return vsrlog_cli::run_replica(config, id, options, Wrapped(NextVersion(ledger)));
    }
    vsrlog_cli::run_replica(config, id, options, ledger)
}

/// A later release of the ledger, whose new version behaves like the current one.
struct NextVersion(Ledger);

impl Wrapper for NextVersion {
    type Inner = Ledger;

    fn get_inner(&self) -> &Ledger {
        &self.0
    }

    fn get_inner_mut(&mut self) -> &mut Ledger {
        &mut self.0
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        self.0.defer_read(query, checkpoint)
    }

    fn has_verified_logic() -> bool {
        Ledger::has_verified_logic()
    }

    fn get_version(&self) -> u32 {
        self.0.get_version() + 1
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
