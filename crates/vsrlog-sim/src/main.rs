//! Runs the simulator's random driver.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use clap::Parser;
use vsrlog_sim::{Summary, Verbosity, check_seed, check_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Runs seeded simulations of a vsrlog cluster under random faults.
#[derive(Parser)]
struct Arguments {
    /// Run only this seed.
    #[arg(long, conflicts_with_all = ["first_seed", "seed_count"])]
    seed: Option<u64>,
    /// Print the parameters and the events of the seed.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Include heartbeats in the trace.
    #[arg(long, requires = "trace")]
    heartbeats: bool,
    /// The first seed of the range.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds in the range.
    #[arg(long, default_value_t = 10_000)]
    seed_count: u64,
    /// The number of threads [default: all cores].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failures.
    #[arg(long, default_value_t = 1)]
    max_failures: usize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let has_passed = match arguments.seed {
        Some(seed) => run_single_seed(seed, &arguments),
        None => run_seed_range(&arguments),
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_single_seed(seed: u64, arguments: &Arguments) -> bool {
    let verbosity = match (arguments.trace, arguments.heartbeats) {
        (false, _) => Verbosity::Silent,
        (true, false) => Verbosity::Events,
        (true, true) => Verbosity::Heartbeats,
    };
    let outcome = check_seed(seed, verbosity);
    match &outcome {
        Ok(report) => println!(
            "seed {seed} passed: {} steps, {} ops, {} views, digest {:016x}",
            report.step_count, report.op_count, report.view_count, report.digest
        ),
        Err(failure) => println!("{failure}"),
    }
    outcome.is_ok()
}

fn run_seed_range(arguments: &Arguments) -> bool {
    // Each failure is printed with its seed. Its replay prints the location and a backtrace.
    std::panic::set_hook(Box::new(|_| {}));
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let thread_count = thread_count.map_or(1, NonZeroUsize::get);
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seed_count);
    let start_time = Instant::now();
    let next_report_time = Mutex::new(start_time + PROGRESS_INTERVAL);
    let printed_seeds = Mutex::new(BTreeSet::new());
    let summary = check_seeds(seeds, thread_count, arguments.max_failures, |summary| {
        print_new_failures(summary, &mut printed_seeds.lock().expect("printing does not panic"));
        let mut next_report_time = next_report_time.lock().expect("printing does not panic");
        if Instant::now() >= *next_report_time {
            *next_report_time += PROGRESS_INTERVAL;
            print_progress(summary, arguments.seed_count, start_time.elapsed());
        }
    });
    print_summary(&summary, start_time.elapsed());
    summary.failures.is_empty()
}

/// Prints the failures that are not in `printed_seeds`, because a range may be interrupted before its summary.
fn print_new_failures(summary: &Summary, printed_seeds: &mut BTreeSet<u64>) {
    for failure in summary.failures.iter().filter(|failure| printed_seeds.insert(failure.seed)) {
        let first_line = failure.message.lines().next().unwrap_or_default();
        eprintln!("failure in seed {}: {first_line}", failure.seed);
    }
}

fn print_progress(summary: &Summary, seed_count: u64, elapsed: Duration) {
    let finished_count = summary.passed_count + summary.failures.len() as u64;
    let rate = finished_count as f64 / elapsed.as_secs_f64();
    eprintln!(
        "{finished_count} of {seed_count} seeds, {} failed, {rate:.0} seeds/s, {:.0} s left",
        summary.failures.len(),
        (seed_count - finished_count) as f64 / rate
    );
}

fn print_summary(summary: &Summary, elapsed: Duration) {
    let Summary { passed_count, step_count, op_count, view_count, coverage, failures } = summary;
    if failures.is_empty() {
        println!("{:>9}  reached", "seeds");
        coverage.iter_counts().for_each(|(name, count)| println!("{count:>9}  {name}"));
    }
    failures.iter().for_each(|failure| println!("{failure}\n"));
    println!(
        "{passed_count} seeds passed and {} failed in {:.1} s: {step_count} steps, {op_count} ops, \
         {view_count} views",
        failures.len(),
        elapsed.as_secs_f64()
    );
}
