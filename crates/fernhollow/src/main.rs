//! The `fernhollow` command: creates, runs, inspects and uses a ledger cluster.

mod allocator;
mod commands;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use self::commands::{balance, cluster, create_account, init, start, status, transfer};

/// A replicated payments ledger.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create a cluster: its configuration file, certificates and initial data directories.
    Init(init::Arguments),
    /// Run one replica until SIGTERM or Ctrl-C.
    Start(start::Arguments),
    /// Run all replicas on this machine until SIGTERM or Ctrl-C.
    Cluster(cluster::Arguments),
    /// Show the state of each replica. Fails, with the reason, if the cluster is not serving.
    Status(status::Arguments),
    /// Create an account.
    CreateAccount(create_account::Arguments),
    /// Move an amount from one account to another.
    Transfer(transfer::Arguments),
    /// Show the totals of accounts.
    Balance(balance::Arguments),
}

fn main() -> ExitCode {
    allocator::retain_freed_memory();
    let result = match CommandLine::parse().command {
        Command::Init(arguments) => init::run_command(arguments),
        Command::Start(arguments) => start::run_command(arguments),
        Command::Cluster(arguments) => cluster::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::CreateAccount(arguments) => create_account::run_command(arguments),
        Command::Transfer(arguments) => transfer::run_command(arguments),
        Command::Balance(arguments) => balance::run_command(arguments),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(std::io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Sends log events to standard error, filtered by `RUST_LOG` or else by `default_filter`.
fn install_logger(default_filter: &str) {
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(default_filter));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(std::io::stderr)
        .init();
}
