//! Fills a new, running cluster, and times statements of 100 rows that start at random past times.
//!
//! `cargo run --release -p fernhollow --example statement_benchmark -- cluster.toml`

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;
use clap::Parser;
use fernhollow::{
    Account, LedgerClient, MAX_BATCH_SIZE, StatementQuery, Transfer, TransferResult,
    generate_transfer_ids,
};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

const PENDING_BATCH_COUNT: usize = 8;
const ROW_COUNT: usize = 100;

#[derive(Parser)]
struct Arguments {
    config: PathBuf,
    #[arg(long, default_value_t = 40_000_000, value_parser = clap::value_parser!(u64).range(2..))]
    accounts: u64,
    #[arg(long, default_value_t = 500_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    transfers: u64,
    /// The statements for each of the accounts whose rank by activity is a power of ten.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    statements: u64,
}

/// The timestamp and the id of a transfer, and the debits and credits of an account after it.
type ExpectedRow = (u64, u128, [u128; 2]);

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let client = LedgerClient::connect(&vsrlog::Config::load(&arguments.config)?).await?;
    let (account_count, mut random) = (arguments.accounts, SmallRng::seed_from_u64(rand::random()));
    for first_id in (1..=account_count).step_by(MAX_BATCH_SIZE) {
        let ids = (first_id..=account_count).take(MAX_BATCH_SIZE);
        let accounts =
            Vec::from_iter(ids.map(|id| Account { id: id.into(), ..Account::default() }));
        client.create_accounts(&accounts).await?;
    }
    // The factor spreads the busy accounts over the table.
    let get_account_id = |rank: u64| u128::from(rank * 2_654_435_761 % account_count + 1);
    let ranks = Vec::from_iter((0..=account_count.ilog10()).map(|exponent| 10_u64.pow(exponent)));
    let measured_ids = Vec::from_iter(ranks.iter().copied().map(get_account_id));
    let mut expected_rows = vec![Vec::<ExpectedRow>::new(); ranks.len()];

    let zipf = Zipf::new(account_count as f64, 1.0)?;
    let mut generate_transfer = |id| {
        let [debit, credit] = [(); 2].map(|()| random.sample(zipf) as u64);
        Transfer {
            id,
            debit_account_id: get_account_id(debit),
            credit_account_id: get_account_id(credit + u64::from(credit == debit)),
            amount: random.random_range(1..100_000),
            ..Transfer::default()
        }
    };
    let mut calls = (0..arguments.transfers.div_ceil(MAX_BATCH_SIZE as u64)).map(|_| {
        let transfers =
            Vec::from_iter(generate_transfer_ids(MAX_BATCH_SIZE).map(&mut generate_transfer));
        (client.create_transfers(&transfers), transfers)
    });
    let mut pending_calls = VecDeque::from_iter(calls.by_ref().take(PENDING_BATCH_COUNT));
    let mut timestamps_ns = Vec::new();
    while let Some((call, transfers)) = pending_calls.pop_front() {
        let reply = call.await?;
        pending_calls.extend(calls.next());
        ensure!(
            reply.results.iter().all(|&result| result == TransferResult::Ok),
            "op {} has a failure",
            reply.op
        );
        timestamps_ns.push(reply.time.timestamp_ns);
        for transfer in transfers {
            for (side, id) in
                [transfer.debit_account_id, transfer.credit_account_id].into_iter().enumerate()
            {
                if let Some(index) = measured_ids.iter().position(|&other| other == id) {
                    let mut totals = expected_rows[index].last().map_or([0; 2], |row| row.2);
                    totals[side] += u128::from(transfer.amount);
                    expected_rows[index].push((reply.time.timestamp_ns, transfer.id, totals));
                }
            }
        }
    }

    let mut latencies_by_rank = vec![Vec::new(); ranks.len()];
    for _ in 0..arguments.statements {
        for ((&rank, rows), latencies) in
            ranks.iter().zip(&expected_rows).zip(&mut latencies_by_rank)
        {
            let time_ns = timestamps_ns[random.random_range(0..timestamps_ns.len())];
            let query = StatementQuery {
                account_id: get_account_id(rank),
                from_time_ns: Some(time_ns),
                ..StatementQuery::default()
            };
            let start = Instant::now();
            let page = client.get_statement(query, ROW_COUNT).await?;
            latencies.push(start.elapsed());
            let actual = page.rows.iter().map(|row| {
                (
                    row.exported.timestamp_ns,
                    row.exported.transfer.id,
                    [row.totals.debits, row.totals.credits],
                )
            });
            let expected = &rows[rows.partition_point(|row| row.0 < time_ns)..];
            ensure!(
                actual.eq(expected.iter().copied().take(ROW_COUNT)),
                "{query:?} has wrong rows"
            );
        }
    }
    println!("rank transfers p50_ms p99_ms max_ms");
    for ((rank, rows), mut latencies) in ranks.iter().zip(expected_rows).zip(latencies_by_rank) {
        latencies.sort();
        let [p50, p99, max] = [50, 99, 100]
            .map(|percent| latencies[(latencies.len() - 1) * percent / 100].as_secs_f64() * 1e3);
        println!("{rank} {} {p50:.1} {p99:.1} {max:.1}", rows.len());
    }
    Ok(())
}
