//! Measures the ledger without replication, with its checkpoints on a real disk, and checks the results.
//!
//! `cargo run --release -p fernhollow --example apply_benchmark`

#[path = "../../src/allocator.rs"]
mod allocator;
mod driver;
mod history;
mod store;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use fernhollow::wire::{Operation, decode_results, encode_request, encode_transfers};
use fernhollow::{Account, MAX_BATCH_SIZE, Transfer, TransferResult, compose_transfer_id};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use vsrlog::StateMachine;

use crate::driver::{CheckpointCost, LedgerDriver, RequestCost};

const HISTORY_SPAN_MS: u64 = 20 * 3_600_000;
const MAX_ID_DELAY_MS: u64 = 30_000;
const BATCH_SIZE: u64 = MAX_BATCH_SIZE as u64;
const MIB: f64 = 1_048_576.0;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000_000, value_parser = clap::value_parser!(u64).range(2..))]
    accounts: u64,
    /// The transfers that are loaded first, with ids in time order over the last 20 hours.
    #[arg(long, default_value_t = 10_000_000, value_parser = clap::value_parser!(u64).range(BATCH_SIZE..))]
    ids: u64,
    /// The number of full batches in a workload that reads no ids from disk.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    batches: u64,
    /// The rate at which log time advances, which sets the size of an id partition.
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u64).range(1..))]
    transfers_per_s: u64,
    /// Limits the workloads to this multiple of `transfers_per_s` in real time.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    max_speedup: Option<u32>,
    /// The request bytes between two checkpoints.
    #[arg(long, default_value_t = 256)]
    checkpoint_interval_mib: u32,
    /// The size from which a request is previewed, as if it had waited for its commit.
    #[arg(long, default_value_t = 16)]
    preview_kib: u32,
    /// Where the chunks are stored, in a temporary subdirectory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Runs only the workloads whose name contains one of these texts.
    #[arg(long, value_delimiter = ',', default_value = "")]
    filter: Vec<String>,
}

/// Accounts are uniform, except in `Zipf`.
#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Uniform,
    Zipf,
    /// Repeats one of the latest 100 batches.
    RecentRetries,
    /// Repeats consecutive transfers of the loaded history.
    OldRetries,
    /// Repeats random transfers of the loaded history.
    ScatteredRetries,
    /// New ids with random times in the last 20 hours.
    ScatteredNewIds,
    /// New ids with random times in the last 30 s.
    LateIds,
    /// New ids that all have one time.
    OneMillisecond,
}

struct Benchmark {
    arguments: Arguments,
    driver: LedgerDriver,
    random: SmallRng,
    /// The log time at which the history is loaded.
    start_ms: u64,
    history_seed: u64,
}

/// Scatters account numbers over 128 bits. The factor is odd, so the ids are distinct.
fn get_account_id(number: u64) -> u128 {
    u128::from(number + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5_8bb8_4b93_962e_acc9)
}

fn generate_transfer(
    random: &mut SmallRng,
    time_ms: u64,
    account_count: u64,
    zipf: Option<Zipf<f64>>,
) -> Transfer {
    let [debit, credit] = [(); 2].map(|()| match zipf {
        // The factor spreads the busy accounts over the table.
        Some(zipf) => random.sample(zipf) as u64 * 2_654_435_761 % account_count,
        None => random.random_range(0..account_count),
    });
    let credit = if credit == debit { (credit + 1) % account_count } else { credit };
    Transfer {
        id: compose_transfer_id(time_ms, random.random()),
        debit_account_id: get_account_id(debit),
        credit_account_id: get_account_id(credit),
        amount: random.random_range(1..100_000),
        ..Transfer::default()
    }
}

impl Benchmark {
    fn create_accounts(&mut self) -> anyhow::Result<()> {
        let account_count = self.arguments.accounts;
        let mut request_costs = Vec::new();
        for first in (0..account_count).step_by(MAX_BATCH_SIZE) {
            let accounts: Vec<_> = (first..account_count.min(first + BATCH_SIZE))
                .map(|number| Account {
                    id: get_account_id(number),
                    flags: u16::from(number % 5 == 0),
                    ..Account::default()
                })
                .collect();
            let request = encode_request(Operation::CreateAccounts, &accounts);
            request_costs.push(self.driver.apply_request(&request)?.1);
        }
        let summary = self.driver.ledger.get_summary();
        ensure!(summary.account_count == account_count, "accounts are missing");
        self.print_results("create accounts", BATCH_SIZE, request_costs)
    }

    /// Returns the same transfer for the same `index`.
    fn generate_history_transfer(&self, index: u64) -> Transfer {
        let age_ms = HISTORY_SPAN_MS - index * HISTORY_SPAN_MS / self.arguments.ids;
        let random = &mut SmallRng::seed_from_u64(self.history_seed ^ index);
        generate_transfer(random, self.start_ms - age_ms, self.arguments.accounts, None)
    }

    fn load_history(&mut self) -> anyhow::Result<()> {
        let mut request_costs = Vec::new();
        for first in (0..self.arguments.ids).step_by(MAX_BATCH_SIZE) {
            let transfers: Vec<_> = (first..self.arguments.ids.min(first + BATCH_SIZE))
                .map(|index| self.generate_history_transfer(index))
                .collect();
            request_costs.push(self.apply_transfers(&transfers, false)?);
        }
        self.print_results("load history", BATCH_SIZE, request_costs)
    }

    fn apply_transfers(
        &mut self,
        transfers: &[Transfer],
        is_retry: bool,
    ) -> anyhow::Result<RequestCost> {
        let request = encode_transfers(transfers);
        let (reply, cost) = self.driver.apply_request(&request)?;
        let (_, results) = decode_results(&reply, transfers.len(), TransferResult::from_code)?;
        let expected = match is_retry {
            true => [TransferResult::Exists, TransferResult::IdAlreadyFailed],
            false => [TransferResult::Ok, TransferResult::ExceedsCredits],
        };
        match results.iter().find(|result| !expected.contains(result)) {
            Some(result) => anyhow::bail!("op {} has the result {result}", self.driver.context.op),
            None => Ok(cost),
        }
    }

    fn generate_batch(&mut self, workload: Workload, size: u64, first_ms: u64) -> Vec<Transfer> {
        let Arguments { accounts, ids, .. } = self.arguments;
        let zipf = Zipf::new(accounts as f64, 1.0).ok().filter(|_| workload == Workload::Zipf);
        let now_ms = self.driver.context.timestamp.0 / 1_000_000;
        let first_index = self.random.random_range(0..=ids - size);
        let generate_item = |offset| {
            let time_ms = match workload {
                Workload::OldRetries => {
                    return self.generate_history_transfer(first_index + offset);
                }
                Workload::ScatteredRetries => {
                    let index = self.random.random_range(0..ids);
                    return self.generate_history_transfer(index);
                }
                Workload::ScatteredNewIds => now_ms - self.random.random_range(0..HISTORY_SPAN_MS),
                Workload::LateIds => now_ms - self.random.random_range(0..MAX_ID_DELAY_MS),
                Workload::OneMillisecond => first_ms,
                Workload::Uniform | Workload::Zipf | Workload::RecentRetries => now_ms,
            };
            generate_transfer(&mut self.random, time_ms, accounts, zipf)
        };
        (0..size).map(generate_item).collect()
    }

    fn run_workload(
        &mut self,
        name: &str,
        workload: Workload,
        batch_size: u64,
        batch_count: u64,
    ) -> anyhow::Result<()> {
        let first_ms = self.driver.context.timestamp.0 / 1_000_000;
        let interval_ns = batch_size * 1_000_000_000 / self.arguments.transfers_per_s;
        let mut recent_batches = Vec::new();
        while workload == Workload::RecentRetries && recent_batches.len() < 100 {
            let transfers = self.generate_batch(workload, batch_size, first_ms);
            self.apply_transfers(&transfers, false)?;
            recent_batches.push(transfers);
        }
        let is_retry = matches!(
            workload,
            Workload::RecentRetries | Workload::OldRetries | Workload::ScatteredRetries
        );
        let (start, mut request_costs) = (Instant::now(), Vec::new());
        for batch_index in 0..batch_count {
            if let Some(speedup) = self.arguments.max_speedup {
                let due_time = Duration::from_nanos(batch_index * interval_ns) / speedup;
                std::thread::sleep(due_time.saturating_sub(start.elapsed()));
            }
            self.driver.context.timestamp.0 += interval_ns;
            let transfers = match recent_batches.get(batch_index as usize % 100) {
                Some(transfers) => transfers.clone(),
                None => self.generate_batch(workload, batch_size, first_ms),
            };
            request_costs.push(self.apply_transfers(&transfers, is_retry)?);
        }
        self.print_results(name, batch_size, request_costs)
    }

    /// Prints the latencies of a workload, and the cost of the checkpoints that began during it.
    fn print_results(
        &mut self,
        name: &str,
        batch_size: u64,
        mut request_costs: Vec<RequestCost>,
    ) -> anyhow::Result<()> {
        self.driver.wait_for_checkpoint()?;
        let compute_quantile = |costs: &[RequestCost], quantile: f64| {
            costs[((costs.len() - 1) as f64 * quantile) as usize]
        };
        request_costs.sort_by_key(|cost| cost.total_time);
        let [total_p50, total_p99] = [0.5, 0.99].map(|quantile| {
            compute_quantile(&request_costs, quantile).total_time.as_secs_f64() * 1e6
        });
        request_costs.sort_by_key(|cost| cost.reply_time);
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| {
            compute_quantile(&request_costs, quantile).reply_time.as_secs_f64() * 1e6
        });
        println!(
            "{name:<18} {batch_size:>5} {p50:>9.1} {p99:>9.1} {p999:>9.1} {max:>9.1} \
             {total_p50:>9.1} {total_p99:>9.1}"
        );
        let costs = std::mem::take(&mut self.driver.costs);
        let format_cost = |get_value: fn(&CheckpointCost) -> f64| {
            let mean = costs.iter().map(get_value).sum::<f64>() / costs.len() as f64;
            format!("{mean:.2} ({:.2})", costs.iter().map(get_value).fold(0.0, f64::max))
        };
        if !costs.is_empty() {
            println!(
                "  {} checkpoints, mean (max): pause {} ms, wall {} s, CPU {} s, written {} MiB; {}",
                costs.len(),
                format_cost(|cost| cost.pause.as_secs_f64() * 1e3),
                format_cost(|cost| cost.wall_time.as_secs_f64()),
                format_cost(|cost| cost.cpu_time.as_secs_f64()),
                format_cost(|cost| cost.written_bytes as f64 / MIB),
                format_peak_memory(),
            );
        }
        Ok(())
    }

    fn measure_restore(&mut self) -> anyhow::Result<()> {
        self.driver.take_checkpoint()?;
        let account_count = self.arguments.accounts;
        let ids: Vec<_> = (0..BATCH_SIZE)
            .map(|_| get_account_id(self.random.random_range(0..account_count)))
            .collect();
        let query = encode_request(Operation::LookupAccounts, &ids);
        let read_state =
            |driver: &LedgerDriver| (driver.ledger.get_summary(), driver.ledger.read(&query));
        let expected = read_state(&self.driver);
        let restore_s = self.driver.restore_checkpoint()?.as_secs_f64();
        ensure!(read_state(&self.driver) == expected, "the restored state differs");
        let chunks = || self.driver.checkpoint.get_manifest().iter_chunks();
        println!(
            "restored {} ids in {restore_s:.2} s; checkpoint of {:.0} MiB in {} chunks; {}",
            expected.0.remembered_id_count,
            chunks().map(|id| id.size as f64 / MIB).sum::<f64>(),
            chunks().count(),
            format_peak_memory(),
        );
        // The last group of accounts has the latest copy of its totals.
        println!(
            "history of {:.0} MiB; export of {:.0} transfers/s on one thread; first balance in {:.2} s",
            self.driver.checkpoint.get_history().find_size_bytes()? as f64 / MIB,
            self.driver.measure_export()?,
            self.driver.measure_past_balance(get_account_id(account_count - 1))?,
        );
        Ok(())
    }
}

fn format_peak_memory() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak_kib = status.lines().find_map(|line| {
        line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<f64>().ok()
    });
    format!("peak RSS {:.2} GiB", peak_kib.unwrap_or(f64::NAN) / MIB)
}

fn main() -> anyhow::Result<()> {
    allocator::configure_allocators(None);
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let interval_bytes = (arguments.checkpoint_interval_mib as usize) << 20;
    let driver = LedgerDriver::new(
        directory.path(),
        interval_bytes,
        (arguments.preview_kib as usize) << 10,
    )?;
    let (batch_count, start_ms) = (arguments.batches, driver.context.timestamp.0 / 1_000_000);
    let random = SmallRng::seed_from_u64(rand::random());
    let mut benchmark =
        Benchmark { arguments, driver, random, start_ms, history_seed: rand::random() };
    println!("times in us              from commit to reply                    in total");
    println!(
        "workload           batch       p50       p99     p99.9       max       p50       p99"
    );
    benchmark.create_accounts()?;
    benchmark.load_history()?;
    for (name, workload, batch_size, batch_count) in [
        ("uniform", Workload::Uniform, BATCH_SIZE, batch_count),
        ("zipf", Workload::Zipf, BATCH_SIZE, batch_count),
        ("small zipf", Workload::Zipf, 250, 10 * batch_count),
        ("single", Workload::Zipf, 1, 200 * batch_count),
        ("recent retries", Workload::RecentRetries, BATCH_SIZE, batch_count),
        ("old retry", Workload::OldRetries, 1, batch_count),
        ("old retries", Workload::OldRetries, BATCH_SIZE, batch_count.div_ceil(5)),
        ("scattered retries", Workload::ScatteredRetries, BATCH_SIZE, batch_count.div_ceil(50)),
        ("scattered new ids", Workload::ScatteredNewIds, BATCH_SIZE, batch_count.div_ceil(50)),
        ("late ids", Workload::LateIds, BATCH_SIZE, batch_count),
        ("one millisecond", Workload::OneMillisecond, BATCH_SIZE, batch_count.div_ceil(2)),
    ] {
        if benchmark.arguments.filter.iter().any(|text| name.contains(text)) {
            benchmark.run_workload(name, workload, batch_size, batch_count).context(name)?;
        }
    }
    benchmark.measure_restore()
}
