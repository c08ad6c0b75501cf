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
//! can use [`ClientArguments`] and [`report_error`] to behave like the built-in ones.

mod arguments;
mod certificate;
mod cluster;
mod init;
mod output;
mod process;
mod start;
mod status;

use std::process::ExitCode;

use clap::Parser;
use vsrlog::StateMachine;

pub use self::arguments::{ClientArguments, ConfigArguments};
pub use self::output::format_table;
pub use self::process::{Interrupted, install_logger, report_error};
pub use self::start::run_replica;

/// Runs the operator command on this process's command line, and returns its exit code.
/// `create_state_machine` returns the initial state, and is called only to start a replica.
pub fn run_server<S: StateMachine + Send + 'static>(
    create_state_machine: impl FnOnce() -> S,
) -> ExitCode {
    /// A replicated service on vsrlog.
    #[derive(Parser)]
    #[command(name = process::get_program_name())]
    struct CommandLine {
        #[command(subcommand)]
        command: OperatorCommand,
    }
    let result = CommandLine::parse().command.run_command(|| Ok(create_state_machine()));
    result.map_or_else(|error| report_error(&error), |()| ExitCode::SUCCESS)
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
    /// Run all replicas on this machine until SIGTERM or Ctrl-C.
    Cluster(cluster::Arguments),
    /// Show the state of each replica. Fails, with the reason, if the cluster is not committing.
    Status(status::Arguments),
    /// List, issue and renew certificates, and rotate their authority.
    #[command(subcommand)]
    Certificate(certificate::Command),
}

impl OperatorCommand {
    /// Runs the command, outside any async runtime. `create_state_machine` returns the initial state,
    /// and is called only to start a replica.
    pub fn run_command<S: StateMachine + Send + 'static>(
        self,
        create_state_machine: impl FnOnce() -> anyhow::Result<S>,
    ) -> anyhow::Result<()> {
        match self {
            Self::Init(arguments) => init::run_command(arguments),
            Self::Start(arguments) => start::run_command(arguments, create_state_machine),
            Self::Cluster(arguments) => cluster::run_command(arguments),
            Self::Status(arguments) => status::run_command(arguments),
            Self::Certificate(command) => certificate::run_command(command),
        }
    }
}
