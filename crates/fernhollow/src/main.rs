//! The `fernhollow` command: creates, runs, inspects and uses a ledger cluster.

mod allocator;
mod commands;
mod heap_prefault;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use fernhollow::{Ledger, SharedMemory};
use vsrlog::resources::find_memory_limit;
use vsrlog_cli::{DeploymentCommand, OperatorCommand, report_error};

use self::commands::{
    audit, balance, create_account, delete_history, export, grant, hold, import, import_log,
    index_history, limits, lookup_transfer, statement, transfer, update_account,
};
#[cfg(feature = "bench")]
use self::commands::{bench, demo};

/// A replicated payments ledger.
#[derive(Parser)]
#[command(version = vsrlog_cli::get_version_text())]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Create an account.
    CreateAccount(create_account::Arguments),
    /// Freeze, close or reopen an account, or set its overdraft limit.
    UpdateAccount(update_account::Arguments),
    /// Move an amount from one account to another, or run a chain of linked transfers.
    Transfer(transfer::Arguments),
    /// Move all or part of the amount of a hold.
    Post(hold::PostArguments),
    /// Release a hold.
    Void(hold::ReleaseArguments),
    /// Import accounts, opening balances or transfers from a CSV file. It is safe to repeat.
    #[command(subcommand)]
    Import(import::Command),
    /// Show the totals of accounts.
    Balance(balance::Arguments),
    /// Show the transfers of an account, each with the balance after it.
    Statement(statement::Arguments),
    /// Add up all accounts of each ledger at one op, and fail unless debits equal credits.
    TrialBalance(balance::ReadArguments),
    /// Print all accounts at one op, as JSON Lines.
    ExportAccounts(balance::ReadArguments),
    /// Print the decided transfers and their results, as JSON Lines.
    Export(export::Arguments),
    /// Print the transfers with the given ids, of any age, as JSON Lines.
    LookupTransfer(lookup_transfer::Arguments),
    /// Show what remains of open holds, or how a hold has ended.
    LookupHold(hold::LookupArguments),
    /// Show the open holds of an account, or of all accounts.
    ListHolds(hold::ListArguments),
    /// Show the numbers of holds and unique references, or set their limits as an operator.
    Limits(limits::Arguments),
    /// Limit what the certificates of a name may do, as an operator.
    #[command(subcommand)]
    Grant(grant::Command),
    /// Print who has changed accounts, controls, grants and settings, as JSON Lines.
    Audit(audit::Arguments),
    /// Permanently delete the transfers before an op or a time. Balances do not change.
    DeleteHistory(delete_history::Arguments),
    /// After an upgrade from 0.1.0, copy into the history what only the write-ahead log holds.
    ImportLog(import_log::Arguments),
    /// After an upgrade, add the transfers of earlier releases to the index of statements.
    IndexHistory(index_history::Arguments),
    /// Move money on six local replicas, kill and restart the primary, and verify every answer.
    #[cfg(feature = "bench")]
    Demo(demo::Arguments),
    /// Run a scenario file: a load, a fault schedule and the figures to reach.
    #[cfg(feature = "bench")]
    Bench(Box<bench::Arguments>),
    /// Measure the bare network between two machines: the round trip, and acknowledged bursts.
    #[cfg(feature = "bench")]
    BenchLink(vsrlog_harness::link::LinkOptions),
    #[command(flatten)]
    Operator(OperatorCommand),
    #[command(flatten)]
    Deployment(DeploymentCommand),
    #[cfg(feature = "bench")]
    #[command(hide = true, subcommand)]
    BenchChild(bench::Child),
}

fn main() -> ExitCode {
    vsrlog::server::enable_watchdog();
    run_command(vsrlog_cli::parse_arguments::<CommandLine>().command).unwrap_or_else(|error| {
        let exit_code = report_error(&error);
        // Shells report a command that SIGINT ended with this code.
        #[cfg(feature = "bench")]
        if error.is::<vsrlog_harness::runner::Interrupted>() {
            return ExitCode::from(130);
        }
        exit_code
    })
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let replica = match &command {
        Command::Operator(command) => command.load_started_replica()?,
        _ => None,
    };
    let server_config = match &command {
        Command::Deployment(command) => command.load_started_config()?,
        _ => replica.as_ref().map(|(config, _)| config.clone()),
    };
    allocator::configure_allocators(server_config.as_ref().and_then(find_memory_limit));
    let result = match command {
        Command::Operator(command) => command.run_command(|| {
            let (config, id) = replica.expect("only `start` creates a ledger");
            heap_prefault::start_heap_prefaulting();
            let mut ledger = Ledger::new()?;
            vsrlog_cli::register_metrics(|registry| ledger.register_metrics(registry));
            let ledger = import_log::import_when_pending(ledger, config.clone(), id);
            Ok(index_history::index_when_pending(ledger, config, id))
        }),
        Command::Deployment(command) => {
            let (memory, limit_bytes) =
                (SharedMemory::default(), server_config.as_ref().and_then(find_memory_limit));
            command.run_command(move || {
                allocator::adapt_to_share(limit_bytes, memory.count_ledgers() + 1);
                Ok(Ledger::new()?.with_shared_memory(&memory))
            })
        }
        Command::CreateAccount(arguments) => create_account::run_command(arguments),
        Command::Transfer(arguments) => transfer::run_command(arguments),
        Command::UpdateAccount(arguments) => update_account::run_command(arguments),
        Command::Post(arguments) => hold::run_post(&arguments),
        Command::Void(arguments) => hold::run_void(&arguments),
        Command::LookupHold(arguments) => hold::run_lookup(arguments),
        Command::ListHolds(arguments) => hold::run_list(arguments),
        Command::Limits(arguments) => limits::run_command(arguments),
        Command::Grant(command) => grant::run_command(command),
        Command::Audit(arguments) => audit::run_command(arguments),
        Command::Import(command) => import::run_command(command),
        Command::Balance(arguments) => balance::run_command(arguments),
        Command::Statement(arguments) => statement::run_command(arguments),
        Command::TrialBalance(arguments) => balance::run_trial_balance(&arguments),
        Command::ExportAccounts(arguments) => balance::run_export(&arguments),
        Command::Export(arguments) => export::run_command(arguments),
        Command::LookupTransfer(arguments) => lookup_transfer::run_command(arguments),
        Command::DeleteHistory(arguments) => delete_history::run_command(arguments),
        Command::ImportLog(arguments) => import_log::run_command(&arguments),
        Command::IndexHistory(arguments) => index_history::run_command(&arguments),
        #[cfg(feature = "bench")]
        Command::Demo(arguments) => return demo::run_command(arguments),
        #[cfg(feature = "bench")]
        Command::Bench(arguments) => return bench::run_command(*arguments),
        #[cfg(feature = "bench")]
        Command::BenchLink(options) => {
            vsrlog_harness::link::measure_link(&options, &mut std::io::stdout())
        }
        #[cfg(feature = "bench")]
        Command::BenchChild(child) => bench::run_child(child),
    };
    result.map(|()| ExitCode::SUCCESS)
}
