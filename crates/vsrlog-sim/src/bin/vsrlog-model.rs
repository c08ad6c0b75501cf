//! Runs one model check. Exits with 0 only if the search completed and found no violation.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::{Parser, Subcommand};
use vsrlog_sim::model::{
    EpochOptions, ModelOptions, ResumptionOptions, check_epochs, check_exhaustively,
    check_random_walks, check_resumption,
};

/// Model-checks the view change, recovery and vote confirmation of vsrlog.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: ModelOptions,
    /// Take this many random walks, on one thread, instead of visiting every state.
    #[arg(long = "walks", conflicts_with_all = ["thread_count", "timeout_s"])]
    walk_count: Option<u64>,
    /// The seed of the first walk.
    #[arg(long, default_value_t = 0, requires = "walk_count")]
    seed: u64,
    /// The number of threads of an exhaustive search. All cores if absent.
    #[arg(long = "threads", global = true)]
    thread_count: Option<usize>,
    /// Stop an exhaustive search after this many seconds.
    #[arg(long, global = true)]
    timeout_s: Option<u64>,
}

#[derive(Subcommand)]
enum Command {
    /// Model-checks membership changes instead.
    Epochs(EpochOptions),
    /// Model-checks the proof that a restarted process has a current disk instead.
    Resumption(ResumptionOptions),
}

fn main() -> ExitCode {
    let Arguments { command, options, walk_count, seed, thread_count, timeout_s } =
        Arguments::parse();
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = thread_count.unwrap_or(core_count);
    let (timeout, started_at) = (timeout_s.map(Duration::from_secs), Instant::now());
    let result = match (&command, walk_count) {
        (Some(Command::Epochs(options)), _) => Ok(check_epochs(options, thread_count, timeout)),
        (Some(Command::Resumption(options)), _) => {
            Ok(check_resumption(options, thread_count, timeout))
        }
        (None, Some(count)) => check_random_walks(&options, seed..seed.saturating_add(count)),
        (None, None) => check_exhaustively(&options, thread_count, timeout),
    };
    match result {
        Ok(report) => {
            let subject = match command {
                Some(Command::Epochs(_)) => "epochs".to_owned(),
                Some(Command::Resumption(_)) => "resumption".to_owned(),
                None => options.to_string(),
            };
            println!("{subject} ({:.1} s): {report}", started_at.elapsed().as_secs_f64());
            ExitCode::from(u8::from(!report.is_complete))
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}
