//! A black-box audit of `vsrlog` and `fernhollow`; `docs/audit.md` is its manual.
//!
//! The `recorder` drives a cluster through the public clients while `faults` disturb it, and the
//! `checker` compares the `history` with the promises. All of it follows the documentation, and shares
//! no checking logic with the implementation or with the benchmark's verifier. Keep it that way: a mistake that
//! both sides make is invisible.

mod checker;
mod commands;
mod digest;
mod evidence;
mod faults;
mod history;
mod payments;
mod recorder;
mod run;
mod workload;

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Parser;
use fernhollow::{Ledger, LedgerLimits};

use self::evidence::print_event;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The size of the audited cluster, which has three zones.
const VOTER_COUNT: usize = 6;

/// Checks the promises of vsrlog and fernhollow under load and faults
#[derive(Parser)]
struct Arguments {
    /// The number of transfer ids that the ledger remembers, which bounds its disk and the checker's
    /// memory. All processes of a run need the same value
    #[arg(long, global = true, default_value_t = 20_000_000)]
    id_budget: u64,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run a cluster, the load, all faults and the checker on this machine
    Local(commands::LocalArguments),
    /// Run the load and the checker against a cluster whose faults come from elsewhere
    Load(commands::LoadArguments),
    /// Run one replica of such a cluster, and kill, pause, erase, roll back, damage and demote it
    Supervise(commands::SuperviseArguments),
    #[command(hide = true)]
    Emulator,
    #[command(flatten)]
    Operator(vsrlog_cli::OperatorCommand),
}

fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn run_command(Arguments { id_budget, command }: Arguments) -> Result<()> {
    match command {
        Command::Local(arguments) => commands::run_local(&arguments, id_budget),
        Command::Load(arguments) => commands::run_load(&arguments, id_budget),
        Command::Supervise(arguments) => commands::supervise_replica(&arguments, id_budget),
        Command::Emulator => Ok(vsrlog_harness::emulator::run_emulator()?),
        Command::Operator(command) => {
            let limits = LedgerLimits { id_budget, ..LedgerLimits::default() };
            command.run_command(|| Ok(Ledger::with_limits(limits)?))
        }
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
