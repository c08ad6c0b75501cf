//! The operator commands of [`vsrlog`], for any state machine.
//!
//! [`run_server`] is the whole `main` function of a server binary. It creates clusters, runs replicas
//! with metrics and health endpoints, and has every command of `docs/operations.md`.
//!
//! ```no_run
//! use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Snapshot, StateMachine};
//!
//! #[derive(Default)]
//! struct Counter(u64);
//!
//! impl StateMachine for Counter {
//!     fn get_name() -> &'static str {
//!         "counter"
//!     }
//!     fn apply(&mut self, _: &ApplyContext, request: &[u8]) -> Vec<u8> {
//!         self.0 += 1;
//!         self.read(request)
//!     }
//!     fn read(&self, _: &[u8]) -> Vec<u8> {
//!         self.0.to_string().into_bytes()
//!     }
//!     fn capture(&mut self) -> Box<dyn Snapshot> {
//!         vsrlog::capture_value(self.0)
//!     }
//!     fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
//!         checkpoint.read_value().map(|count| self.0 = count)
//!     }
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     vsrlog_cli::run_server(Counter::default)
//! }
//! ```
//!
//! A program with commands of its own flattens [`OperatorCommand`] into its `clap` subcommands, and
//! can use [`ClientArguments`] and [`report_error`] to behave like the built-in ones. With [`DeploymentCommand`] it also
//! runs many groups.

mod address_probe;
mod arguments;
mod backup;
mod bootstrap;
mod certificate;
mod child_processes;
mod cluster;
mod deployment;
mod far_region;
mod handover;
mod init;
mod inspect;
mod keep_state;
mod line_queue;
mod locked_config;
mod lost_quorum;
mod mark_archive;
mod member;
mod output;
mod ownership;
mod process;
mod reset_time;
mod restorer;
mod secret_arguments;
mod stages;
mod start;
mod status;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::Parser;
use vsrlog::StateMachine;

pub use self::arguments::{ClientArguments, ConfigArguments, parse_next_position, parse_time};
pub use self::deployment::DeploymentCommand;
#[doc(inline)]
pub use self::output::{format_table, format_timestamp};
pub use self::process::{
    Interrupted, convert_later_error, exit_between_batches_on_signal, exit_when_output_closes,
    install_logger, report_error, report_outage, watch_stop_signals, write_whole_batch,
};
pub use self::secret_arguments::parse_arguments;
pub use self::start::{register_metrics, run_replica};

/// Runs the operator command on this process's command line, and returns its exit code.
/// `create_state_machine` returns the initial state, and is called only to start a replica or to read an embedded store.
/// `--version` prints the version of this library.
pub fn run_server<S: StateMachine + Send + 'static>(
    create_state_machine: impl FnOnce() -> S,
) -> ExitCode {
    /// A replicated service on vsrlog.
    #[derive(Parser)]
    #[command(name = process::get_program_name())]
    #[command(version = &*format!("on vsrlog {}", get_version_text()).leak())]
    struct CommandLine {
        #[command(subcommand)]
        command: OperatorCommand,
    }
    let result =
        parse_arguments::<CommandLine>().command.run_command(|| Ok(create_state_machine()));
    result.map_or_else(|error| report_error(&error), |()| ExitCode::SUCCESS)
}

/// Returns the release of this library, its wire versions and its disk format, for `--version`.
pub fn get_version_text() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| vsrlog::get_library_versions().to_string());
    &TEXT
}

/// The operator commands, as `clap` subcommands. Flatten them into the top level of the program's
/// own, because `cluster` runs the program again with the argument `start`.
#[derive(clap::Subcommand)]
#[non_exhaustive]
pub enum OperatorCommand {
    /// Create a cluster: its configuration file, certificates and initial data directories.
    Init(init::Arguments),
    /// Run one replica until SIGTERM or Ctrl-C.
    Start(start::Arguments),
    /// Form the cluster after `init --in-place`, if every replica is reachable and empty. It is safe to repeat.
    Bootstrap(bootstrap::Arguments),
    /// Run all replicas on this machine until SIGTERM or Ctrl-C.
    Cluster(cluster::Arguments),
    /// Show the state of each replica. Fails, with the reason, if the cluster is not committing.
    Status(status::Arguments),
    /// Sample the requests of the running cluster, and show where their time goes.
    Stages(stages::Arguments),
    /// Make another replica the primary.
    Handover(handover::Arguments),
    /// Set log time to the replicas' wall clocks, after wrong clocks have been corrected.
    ResetTime(reset_time::Arguments),
    /// After the replicas' results have diverged, keep the state of one and discard the others.
    KeepState(keep_state::Arguments),
    /// Add, replace, remove, promote and demote replicas of the running cluster.
    #[command(subcommand)]
    Member(member::Command),
    /// Attach or detach the standbys of another region.
    #[command(subcommand)]
    FarRegion(far_region::Command),
    /// After the loss of the voters' region, make the far region the voters. The ops that it lacks are lost.
    Failover(ClientArguments),
    /// List, issue, renew and revoke certificates, and rotate their authority.
    #[command(subcommand)]
    Certificate(certificate::Command),
    /// Show what the data directory of a stopped replica holds. Changes nothing.
    Inspect(inspect::InspectArguments),
    /// Check every entry and chunk in the data directory of a stopped replica. Changes no data.
    Verify(inspect::DirectoryArguments),
    /// Declare the configured store to be this cluster's archive, after adding or replacing one. Mount it first.
    MarkArchive(ConfigArguments),
    /// Create, list, verify and prune backups.
    #[command(subcommand)]
    Backup(backup::Command),
    /// Create a new cluster from a backup.
    Restore(backup::RestoreArguments),
    /// After the permanent loss of a quorum, create a new cluster from the surviving data directories.
    ForceNewCluster(lost_quorum::Arguments),
}

impl OperatorCommand {
    /// Returns the configuration and the id of the replica if the command is `start`.
    pub fn load_started_replica(
        &self,
    ) -> anyhow::Result<Option<(vsrlog::Config, vsrlog::ReplicaId)>> {
        let Self::Start(arguments) = self else { return Ok(None) };
        Ok(Some((arguments.config.load_config()?, vsrlog::ReplicaId(arguments.replica))))
    }

    /// Runs the command, outside any async runtime. `create_state_machine` returns the initial state,
    /// and is called only to start a replica or to read an embedded store.
    pub fn run_command<S: StateMachine + Send + 'static>(
        self,
        create_state_machine: impl FnOnce() -> anyhow::Result<S>,
    ) -> anyhow::Result<()> {
        ownership::check_command(&self, S::get_name())?;
        match self {
            Self::Init(arguments) => init::run_command(arguments),
            Self::Start(arguments) => start::run_command(arguments, create_state_machine),
            Self::Bootstrap(arguments) => bootstrap::run_command(&arguments, S::get_name()),
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Status(arguments) => status::run_command(arguments),
            Self::Stages(arguments) => stages::run_command(&arguments),
            Self::Handover(arguments) => handover::run_command(&arguments),
            Self::ResetTime(arguments) => reset_time::run_command(&arguments),
            Self::KeepState(arguments) => keep_state::run_command(&arguments),
            Self::Member(command) => member::run_command(&command),
            Self::FarRegion(command) => far_region::run_command(&command),
            Self::Failover(arguments) => far_region::run_failover(&arguments),
            Self::Certificate(command) => certificate::run_command(command),
            Self::Inspect(arguments) => inspect::run_inspect(&arguments),
            Self::Verify(arguments) => inspect::run_verify(&arguments, create_state_machine),
            Self::MarkArchive(arguments) => mark_archive::run_command(&arguments),
            Self::Backup(command) => backup::run_command(command, create_state_machine),
            Self::Restore(arguments) => backup::run_restore::<S>(&arguments),
            Self::ForceNewCluster(arguments) => {
                lost_quorum::run_command(&arguments, create_state_machine)
            }
        }
    }
}

/// Compiles the program of the tutorial. `docs/` holds a link to that page.
#[cfg(doctest)]
mod manual {
    #[doc = include_str!("../docs/tutorial.md")]
    struct Tutorial;
}
