//! Measures `Ledger::apply` on one thread, without replication, and checks the results.
//!
//! `cargo run --release -p fernhollow --example apply_benchmark`

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use fernhollow::wire::{Operation, decode_reply, encode_request};
use fernhollow::{Account, Ledger, MAX_BATCH_SIZE, Transfer, TransferResult, compose_transfer_id};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use vsrlog::{ApplyContext, OpNumber, StateMachine, Timestamp};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 40_000_000, value_parser = clap::value_parser!(u64).range(2..))]
    accounts: u64,
    /// The number of full batches in each workload.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u64).range(1..))]
    batches: u64,
    /// The rate at which log time advances, which sets the size of an id partition.
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u64).range(1..))]
    transfers_per_s: u64,
    /// Runs only the workloads whose name contains this text.
    #[arg(long, default_value = "")]
    filter: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Uniform,
    Zipf,
    /// Uniform accounts; id times are uniform over the last 20 hours.
    OldIds,
    /// Uniform accounts; all ids have one time.
    OneMillisecond,
    /// Uniform accounts; the timed batches repeat the batches of 100 requests earlier.
    Retries,
}

struct Benchmark {
    arguments: Arguments,
    ledger: Ledger,
    random: SmallRng,
    context: ApplyContext,
}

/// Scatters account numbers over 128 bits. The factor is odd, so the ids are distinct.
fn get_account_id(number: u64) -> u128 {
    u128::from(number + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5_8bb8_4b93_962e_acc9)
}

impl Benchmark {
    fn apply_request(&mut self, request: &[u8]) -> (Vec<u8>, Duration) {
        self.context.op.0 += 1;
        let start = Instant::now();
        let reply = self.ledger.apply(&self.context, request);
        (reply, start.elapsed())
    }

    fn create_accounts(&mut self) -> anyhow::Result<()> {
        let account_count = self.arguments.accounts;
        let mut durations = Vec::new();
        for first in (0..account_count).step_by(MAX_BATCH_SIZE) {
            let accounts: Vec<_> = (first..account_count.min(first + MAX_BATCH_SIZE as u64))
                .map(|number| Account {
                    id: get_account_id(number),
                    flags: u16::from(number % 5 == 0),
                    ..Account::default()
                })
                .collect();
            durations
                .push(self.apply_request(&encode_request(Operation::CreateAccounts, &accounts)).1);
        }
        ensure!(self.ledger.get_summary().account_count == account_count, "accounts are missing");
        print_row("create accounts", MAX_BATCH_SIZE, durations);
        Ok(())
    }

    fn generate_request(
        &mut self,
        workload: Workload,
        batch_size: usize,
        start_ms: u64,
    ) -> Vec<u8> {
        let account_count = self.arguments.accounts;
        let zipf = Zipf::new(account_count as f64, 1.0).expect("the account count is positive");
        self.context.timestamp.0 +=
            batch_size as u64 * 1_000_000_000 / self.arguments.transfers_per_s;
        let now_ms = self.context.timestamp.0 / 1_000_000;
        let random = &mut self.random;
        let transfers: Vec<_> = (0..batch_size)
            .map(|_| {
                let [debit, credit] = [(); 2].map(|()| match workload {
                    // The factor spreads the busy accounts over the table.
                    Workload::Zipf => random.sample(zipf) as u64 * 2_654_435_761 % account_count,
                    _ => random.random_range(0..account_count),
                });
                let credit = if credit == debit { (credit + 1) % account_count } else { credit };
                let time_ms = match workload {
                    Workload::OldIds => now_ms - random.random_range(0..20 * 3_600_000),
                    Workload::OneMillisecond => start_ms,
                    _ => now_ms,
                };
                Transfer {
                    id: compose_transfer_id(time_ms, random.random()),
                    debit_account_id: get_account_id(debit),
                    credit_account_id: get_account_id(credit),
                    amount: random.random_range(1..1_000),
                    ..Transfer::default()
                }
            })
            .collect();
        encode_request(Operation::CreateTransfers, &transfers)
    }

    fn run_workload(
        &mut self,
        name: &str,
        workload: Workload,
        batch_size: usize,
    ) -> anyhow::Result<()> {
        let batch_count = self.arguments.batches * if batch_size == 1 { 200 } else { 1 };
        let start_ms = self.context.timestamp.0 / 1_000_000;
        let mut durations = Vec::new();
        let mut earlier_requests = Vec::new();
        let mut expected = [TransferResult::Ok, TransferResult::ExceedsCredits];
        if workload == Workload::Retries {
            expected = [TransferResult::Exists, TransferResult::IdAlreadyFailed];
            for _ in 0..100 {
                let request = self.generate_request(workload, batch_size, start_ms);
                self.apply_request(&request);
                earlier_requests.push(request);
            }
        }
        for batch_index in 0..batch_count as usize {
            let request = match earlier_requests.get(batch_index % 100) {
                Some(request) => request.clone(),
                None => self.generate_request(workload, batch_size, start_ms),
            };
            let (reply, duration) = self.apply_request(&request);
            durations.push(duration);
            let (_, results) = decode_reply(&reply, batch_size, TransferResult::from_code)?;
            if let Some(result) = results.iter().find(|result| !expected.contains(result)) {
                anyhow::bail!("batch {batch_index} has the unexpected result {result}");
            }
        }
        print_row(name, batch_size, durations);
        Ok(())
    }
}

fn print_row(name: &str, batch_size: usize, mut durations: Vec<Duration>) {
    durations.sort();
    let total: Duration = durations.iter().sum();
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| {
        durations[((durations.len() - 1) as f64 * quantile) as usize].as_secs_f64() * 1e6
    });
    let item_ns = total.as_nanos() as f64 / (durations.len() * batch_size) as f64;
    println!(
        "{name:<16} {batch_size:>5} {:>7.2} {item_ns:>7.1} {p50:>8.1} {p99:>8.1} {p999:>8.1} {max:>8.1}",
        total.as_secs_f64()
    );
}

fn main() -> anyhow::Result<()> {
    let mut benchmark = Benchmark {
        arguments: Arguments::parse(),
        ledger: Ledger::new()?,
        random: SmallRng::seed_from_u64(rand::random()),
        context: ApplyContext::new(OpNumber(0), Timestamp(1_800_000_000_000_000_000)),
    };
    println!("workload         batch total s ns/item   p50 us   p99 us p99.9 us   max us");
    benchmark.create_accounts()?;
    for (name, workload, batch_size) in [
        ("uniform", Workload::Uniform, MAX_BATCH_SIZE),
        ("zipf", Workload::Zipf, MAX_BATCH_SIZE),
        ("uniform", Workload::Uniform, 1),
        ("zipf", Workload::Zipf, 1),
        ("retries", Workload::Retries, MAX_BATCH_SIZE),
        ("ids of 20 hours", Workload::OldIds, MAX_BATCH_SIZE),
        ("ids of 1 ms", Workload::OneMillisecond, MAX_BATCH_SIZE),
    ] {
        if name.contains(&benchmark.arguments.filter) {
            benchmark.run_workload(name, workload, batch_size).context(name)?;
        }
    }
    println!("remembered ids: {}", benchmark.ledger.get_summary().remembered_id_count);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}
