//! The `fernhollow` command: creates, runs, inspects and uses a ledger cluster.

mod allocator;
mod commands;

use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;
use vsrlog_harness::runner::Interrupted;

use self::commands::{
    balance, bench, cluster, create_account, demo, init, start, status, transfer,
};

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
    /// Move money on six local replicas, kill and restart the primary, and verify every answer.
    Demo(demo::Arguments),
    /// Run a scenario file: a load, a fault schedule and the figures to reach.
    Bench(bench::Arguments),
    #[command(hide = true, subcommand)]
    BenchChild(bench::Child),
}

fn main() -> ExitCode {
    allocator::retain_freed_memory();
    run_command(CommandLine::parse().command).unwrap_or_else(|error| {
        let _ = writeln!(std::io::stderr(), "error: {error:#}");
        // Shells report a command that SIGINT ended with this code.
        if error.is::<Interrupted>() { ExitCode::from(130) } else { ExitCode::FAILURE }
    })
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let result = match command {
        Command::Init(arguments) => init::run_command(arguments),
        Command::Start(arguments) => start::run_command(arguments),
        Command::Cluster(arguments) => cluster::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::CreateAccount(arguments) => create_account::run_command(arguments),
        Command::Transfer(arguments) => transfer::run_command(arguments),
        Command::Balance(arguments) => balance::run_command(arguments),
        Command::Demo(arguments) => return demo::run_command(arguments),
        Command::Bench(arguments) => return bench::run_command(arguments),
        Command::BenchChild(child) => bench::run_child(child),
    };
    result.map(|()| ExitCode::SUCCESS)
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
