//! Runs one model check. Exits with 0 only if the search completed and found no violation.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use vsrlog_sim::model::{ModelOptions, check_exhaustively, check_random_walks};

/// Model-checks the view change, recovery and vote confirmation of vsrlog.
#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: ModelOptions,
    /// Take this many random walks, on one thread, instead of visiting every state.
    #[arg(long = "walks")]
    walk_count: Option<u64>,
    /// The seed of the first walk.
    #[arg(long, default_value_t = 0, requires = "walk_count")]
    seed: u64,
    /// The number of threads of an exhaustive search. All cores if absent.
    #[arg(long = "threads", conflicts_with = "walk_count")]
    thread_count: Option<usize>,
    /// Stop an exhaustive search after this many seconds.
    #[arg(long, conflicts_with = "walk_count")]
    timeout_s: Option<u64>,
}

fn main() -> ExitCode {
    let Arguments { options, walk_count, seed, thread_count, timeout_s } = Arguments::parse();
    let started_at = Instant::now();
    let result = match walk_count {
        Some(walk_count) => check_random_walks(&options, seed..seed.saturating_add(walk_count)),
        None => {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            let timeout = timeout_s.map(Duration::from_secs);
            check_exhaustively(&options, thread_count.unwrap_or(core_count), timeout)
        }
    };
    match result {
        Ok(report) => {
            println!("{options} ({:.1} s): {report}", started_at.elapsed().as_secs_f64());
            ExitCode::from(u8::from(!report.is_complete))
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}
