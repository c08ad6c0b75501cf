//! Measures the verifier on a synthetic run with uniform account access, which caches like least:
//! `cargo run --release -p vsrlog-harness --example measure_verifier -- ACCOUNTS BATCHES BATCH_SIZE`.
//! The whole log counts as trimmed, as most of it is in a long run.

use std::convert::Infallible;
use std::time::Instant;

use anyhow::{Context, Result};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use vsrlog_format::entry::Entry;
use vsrlog_format::types::Checksum;
use vsrlog_harness::records::{
    Account, Acknowledgement, Batch, ClientHistory, ReplicaState, Transfer,
};
use vsrlog_harness::verifier::{ReferenceLedger, verify_run};

/// The allocator of the `fernhollow` binary. It asks the kernel for huge pages.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENT_COUNT: u64 = 10_000;
const ACCOUNT_BATCH_SIZE: u64 = 8000;
const START_NS: u64 = 1_800_000_000_000_000_000;

struct Workload {
    account_count: u64,
    batch_size: u64,
    op_count: u64,
}

impl Workload {
    /// The run lasts 60 s.
    fn compute_timestamp_ns(&self, op: u64) -> u64 {
        START_NS + op * (60_000_000_000 / self.op_count)
    }

    fn generate_batch(&self, op: u64) -> Batch {
        let compute_id = |index: u64| u128::from(index + 1).wrapping_mul(u128::MAX / 7 * 2 + 1);
        let first_index = (op - 1) * ACCOUNT_BATCH_SIZE;
        if first_index < self.account_count {
            let indexes = first_index..self.account_count.min(first_index + ACCOUNT_BATCH_SIZE);
            let create_account = |index| {
                let flags = u16::from(index % 5 == 0);
                Account { id: compute_id(index), flags, ..Account::default() }
            };
            return Batch::Accounts(indexes.map(create_account).collect());
        }
        let mut random = SmallRng::seed_from_u64(op);
        let id_prefix = u128::from(self.compute_timestamp_ns(op) / 1_000_000) << 80;
        let create_transfer = |_| Transfer {
            id: id_prefix | random.random::<u128>() >> 48,
            debit_account_id: compute_id(random.random_range(0..self.account_count)),
            credit_account_id: compute_id(random.random_range(0..self.account_count)),
            amount: random.random_range(1..100),
            ..Transfer::default()
        };
        Batch::Transfers((0..self.batch_size).map(create_transfer).collect())
    }

    fn generate_history(&self) -> (Vec<ClientHistory<u64>>, ReplicaState) {
        let mut clients = vec![ClientHistory::default(); CLIENT_COUNT as usize];
        let (mut ledger, mut codes) = (ReferenceLedger::default(), Vec::new());
        for op in 1..=self.op_count {
            let (batch, timestamp_ns) = (self.generate_batch(op), self.compute_timestamp_ns(op));
            ledger.apply_batch(&batch, timestamp_ns, &mut codes);
            let client = &mut clients[(op % CLIENT_COUNT) as usize];
            let index = client.record_submission(op, op);
            let acknowledgement = Acknowledgement { op, timestamp_ns, replied_at_ns: op };
            client.record_acknowledgement(index, acknowledgement, codes.drain(..));
        }
        let (head_op, head_checksum, summary) =
            (self.op_count, Checksum::default(), ledger.compute_summary());
        let (lookups, transfer_lookups) = Default::default();
        (clients, ReplicaState { head_op, head_checksum, summary, lookups, transfer_lookups })
    }
}

fn main() -> Result<()> {
    let parse_argument = |index| -> Result<u64> {
        Ok(std::env::args().nth(index).context("expected ACCOUNTS BATCHES BATCH_SIZE")?.parse()?)
    };
    let (account_count, batch_size) = (parse_argument(1)?, parse_argument(3)?);
    let op_count = account_count.div_ceil(ACCOUNT_BATCH_SIZE) + parse_argument(2)?;
    let workload = Workload { account_count, batch_size, op_count };
    let start = Instant::now();
    let (clients, replica) = workload.generate_history();
    println!("generated in {:.1?}", start.elapsed());
    let start = Instant::now();
    let log = std::iter::empty::<Result<Entry, Infallible>>();
    let report = verify_run(
        &clients,
        |&op| workload.generate_batch(op),
        |_| false,
        |_| Vec::new(),
        op_count,
        log,
        &[replica],
        None,
    )?;
    println!("verified in {:.1?}: {:?}", start.elapsed(), report.summary);
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).context("no VmHWM")?);
    Ok(())
}
