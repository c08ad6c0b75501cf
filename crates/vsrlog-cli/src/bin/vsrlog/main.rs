//! The `vsrlog` command: a replicated log of opaque records, with no application code. It uses only
//! the public interfaces of `vsrlog` and `vsrlog-cli`.

mod allocator;
mod append;
mod json;
mod offset;
mod read;
mod retention;
mod tail;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use vsrlog::PlainLog;
use vsrlog_cli::{DeploymentCommand, OperatorCommand, report_error};

/// A replicated, ordered, durable log.
#[derive(Parser)]
#[command(name = "vsrlog", version = vsrlog_cli::get_version_text())]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Append each argument, or else each line of standard input, as a record.
    Append(append::Arguments),
    /// Print the records of the log, one per line.
    Tail(tail::Arguments),
    /// Print the record at a position, or a number of records from there on.
    Read(read::Arguments),
    /// List, show, store or delete the positions at which consumers continue.
    Offset(offset::Arguments),
    /// Permanently remove the records before an op. Needs the operator's certificate.
    Trim(retention::TrimArguments),
    /// Show the size of the log, and show or set the limits at which it removes old records.
    Retention(retention::Arguments),
    #[command(flatten)]
    Operator(OperatorCommand),
    #[command(flatten)]
    Deployment(DeploymentCommand),
}

fn main() -> ExitCode {
    vsrlog::server::enable_watchdog();
    allocator::configure_allocator();
    let result = match vsrlog_cli::parse_arguments::<CommandLine>().command {
        Command::Append(arguments) => append::run_command(arguments),
        Command::Tail(arguments) => tail::run_command(arguments),
        Command::Read(arguments) => read::run_command(arguments),
        Command::Offset(arguments) => offset::run_command(arguments),
        Command::Trim(arguments) => retention::run_trim(arguments),
        Command::Retention(arguments) => retention::run_command(arguments),
        Command::Operator(command) => command.run_command(|| Ok(PlainLog::default())),
        Command::Deployment(command) => command.run_command(|| Ok(PlainLog::default())),
    };
    result.map_or_else(|error| report_error(&error), |()| ExitCode::SUCCESS)
}
