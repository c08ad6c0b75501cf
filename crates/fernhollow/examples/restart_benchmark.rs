//! Measures the restart of one replica, from the start of its process to its first answer.
//!
//! `cargo build --release -p fernhollow --bins --examples`, and then
//! `target/release/examples/restart_benchmark target/release/fernhollow DIRECTORY`

use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use clap::Parser;
use fernhollow::{Account, LedgerClient, MAX_BATCH_SIZE, Transfer, compose_transfer_id};
use rand::RngExt;
use rand::rngs::SmallRng;
use vsrlog::{Config, ReplicaId, Wait};

#[derive(Parser)]
struct Arguments {
    /// The `fernhollow` binary.
    binary: PathBuf,
    /// The cluster's directory. If it exists, its data is used and nothing is loaded.
    directory: PathBuf,
    #[arg(long, default_value_t = 40_000_000, value_parser = clap::value_parser!(u64).range(2..))]
    accounts: u64,
    /// The default leaves almost a whole checkpoint interval to replay.
    #[arg(long, default_value_t = 18_000_000)]
    transfers: u64,
    /// Each id's time precedes the current time by a uniform sample up to this.
    #[arg(long, default_value_t = 0)]
    id_delay_ms: u64,
    /// The time between a kill and the next start.
    #[arg(long, default_value_t = 500)]
    down_ms: u64,
    #[arg(long, default_value_t = 3)]
    restarts: u32,
    #[arg(long, default_value = "127.0.0.1:7490")]
    address: String,
}

/// Kills the replica when it is dropped.
struct ReplicaProcess(Child);

impl ReplicaProcess {
    fn start(arguments: &Arguments) -> anyhow::Result<Self> {
        let mut command = Command::new(&arguments.binary);
        command.args(["start", "--no-http", "--replica", "0", "--config"]);
        command.env("RUST_LOG", std::env::var("RUST_LOG").unwrap_or("warn".to_owned()));
        Ok(Self(command.arg(&arguments.directory).spawn()?))
    }

    /// Returns the number after `key` in `file` of the process's directory in `/proc`.
    fn read_counter(&self, file: &str, key: &str) -> anyhow::Result<u64> {
        let text = std::fs::read_to_string(format!("/proc/{}/{file}", self.0.id()))?;
        let value = text.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next());
        Ok(value.with_context(|| format!("{file} has no {key}"))?.parse()?)
    }

    fn describe_usage(&self) -> anyhow::Result<String> {
        Ok(format!(
            "{} read calls, {} MiB read, {} MiB of memory, {} MiB of address space",
            self.read_counter("io", "syscr:")?,
            self.read_counter("io", "rchar:")? >> 20,
            self.read_counter("status", "VmHWM:")? >> 10,
            self.read_counter("status", "VmPeak:")? >> 10,
        ))
    }
}

impl Drop for ReplicaProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Scatters account numbers over 128 bits. The factor is odd, so the ids are distinct.
fn get_account_id(number: u64) -> u128 {
    u128::from(number + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5_8bb8_4b93_962e_acc9)
}

fn load_ledger(client: &LedgerClient, arguments: &Arguments) -> anyhow::Result<()> {
    let &Arguments { accounts, transfers, id_delay_ms, .. } = arguments;
    let iter_batches = |count: u64| {
        let starts = (0..count).step_by(MAX_BATCH_SIZE);
        starts.map(move |start| start..count.min(start + MAX_BATCH_SIZE as u64))
    };
    for numbers in iter_batches(accounts) {
        let build_account = |number| Account { id: get_account_id(number), ..Account::default() };
        client.create_accounts(&numbers.map(build_account).collect::<Vec<_>>()).wait()?;
    }
    let (start_time, mut random) = (Instant::now(), rand::make_rng::<SmallRng>());
    for numbers in iter_batches(transfers) {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        let generate_transfer = |_| {
            let debit = random.random_range(0..accounts);
            let time_ms = now_ms - random.random_range(0..=id_delay_ms);
            Transfer {
                id: compose_transfer_id(time_ms, random.random()),
                debit_account_id: get_account_id(debit),
                credit_account_id: get_account_id(
                    (debit + random.random_range(1..accounts)) % accounts,
                ),
                amount: random.random_range(1..100_000),
                ..Transfer::default()
            }
        };
        client.create_transfers(&numbers.map(generate_transfer).collect::<Vec<_>>()).wait()?;
    }
    println!("loaded the transfers in {:.1?}", start_time.elapsed());
    // The last checkpoint may still be running.
    std::thread::sleep(Duration::from_secs(5));
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let is_new = !arguments.directory.exists();
    if is_new {
        let mut command = Command::new(&arguments.binary);
        command.arg("init").arg(&arguments.directory).args(["--replica", &arguments.address]);
        ensure!(command.output()?.status.success(), "`fernhollow init` failed");
    }
    let mut replica = ReplicaProcess::start(&arguments)?;
    let client = LedgerClient::connect(&Config::load(&arguments.directory)?).wait()?;
    let client = client.with_timeout(Duration::from_secs(300));
    if is_new {
        load_ledger(&client, &arguments)?;
    }
    let expected = client.get_summary().wait()?.summary;
    let status = client.get_log_client().get_status(ReplicaId(0)).wait()?;
    let op_count = status.commit.count_since(status.checkpoint.head.op);
    println!("{op_count} ops after the checkpoint; {}", replica.describe_usage()?);
    for _ in 0..arguments.restarts {
        drop(replica);
        std::thread::sleep(Duration::from_millis(arguments.down_ms));
        let start_time = Instant::now();
        replica = ReplicaProcess::start(&arguments)?;
        let summary = client.get_summary().wait()?.summary;
        let elapsed = start_time.elapsed();
        ensure!(summary == expected, "the summary is {summary:?}, expected {expected:?}");
        println!("answered after {elapsed:.2?}; {}", replica.describe_usage()?);
    }
    Ok(())
}
