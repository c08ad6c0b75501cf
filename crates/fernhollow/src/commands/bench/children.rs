//! The child processes of a run. They are this executable again, under a hidden command.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use vsrlog::storage::FileDisk;
use vsrlog::{Config, ReplicaId, ReplicaOptions};
use vsrlog_harness::DelayedDisk;
use vsrlog_harness::runner::Commands;

const CHILD_COMMAND: &str = "bench-child";

#[derive(clap::Subcommand)]
pub(crate) enum Child {
    /// Run the network emulator, which standard input controls.
    Emulator,
    /// Run a replica as `start` does, on a disk that standard input can delay.
    Replica { config: PathBuf, replica: u8 },
}

pub(crate) fn run_child(child: Child) -> anyhow::Result<()> {
    let Child::Replica { config, replica } = child else {
        return Ok(vsrlog_harness::emulator::run_emulator()?);
    };
    let config = Config::load(config)?;
    let replica_config = (config.replicas.get(usize::from(replica)))
        .with_context(|| format!("the configuration has no replica {replica}"))?;
    let disk = DelayedDisk::follow_standard_input(FileDisk::open(&replica_config.data_directory)?);
    let options = ReplicaOptions { disk: Some(Arc::new(disk)), ..ReplicaOptions::default() };
    vsrlog_cli::run_replica(config, ReplicaId(replica), options, fernhollow::Ledger::new()?)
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
