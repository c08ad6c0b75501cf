//! Measures the size of packed transfers, and the time to encode and to decode them.
//!
//! `cargo run --release -p fernhollow --example encoding_benchmark`

#[path = "../src/allocator.rs"]
mod allocator;

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use fernhollow::wire::{Write, encode_transfers};
use fernhollow::{MAX_BATCH_SIZE, Transfer, compose_transfer_id, generate_transfer_id};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

const ACCOUNT_COUNT: f64 = 40e6;
const ROUND_COUNT: usize = 201;

/// Returns the id of the transfer with an index in its batch.
type TransferIds = fn(&mut SmallRng, u64) -> u128;
/// Returns the id of the account with a number.
type AccountIds = fn(u64) -> u128;

/// A ULID from a producer that fills a full batch in 50 ms.
fn generate_ulid(random: &mut SmallRng, index: u64) -> u128 {
    compose_transfer_id(1_800_000_000_000 + index / 160, random.random())
}

fn scatter_account(number: u64) -> u128 {
    SmallRng::seed_from_u64(number).random()
}

fn generate_batch(
    size: usize,
    (transfer_ids, account_ids, zipf_exponent): (TransferIds, AccountIds, f64),
    random: &mut SmallRng,
) -> Vec<Transfer> {
    let zipf = Zipf::new(ACCOUNT_COUNT, zipf_exponent).expect("the parameters are not negative");
    let generate_transfer = |index| Transfer {
        id: transfer_ids(random, index),
        debit_account_id: account_ids(random.sample(zipf) as u64),
        credit_account_id: account_ids(random.sample(zipf) as u64),
        amount: random.random_range(1..1_000_000),
        ledger: 840,
        code: random.random_range(1..=16),
        flags: 0,
        ..Transfer::default()
    };
    (0..size as u64).map(generate_transfer).collect()
}

/// Returns the size of the request, and the times to encode and to decode it.
fn measure_batch(transfers: &[Transfer]) -> anyhow::Result<(usize, Duration, Duration)> {
    let start = Instant::now();
    let body = encode_transfers(transfers);
    let encoded_at = Instant::now();
    let Write::CreateTransfers(packed) = Write::decode(&body)? else { bail!("not transfers") };
    let unpacked = packed.unpack_transfers();
    let decode_time = encoded_at.elapsed();
    ensure!(unpacked == transfers, "the decoded batch differs");
    Ok((body.len(), encoded_at - start, decode_time))
}

fn main() -> anyhow::Result<()> {
    allocator::configure_allocators(None);
    let random = &mut SmallRng::seed_from_u64(rand::random());
    let workloads: [(&str, (TransferIds, AccountIds, f64)); 6] = [
        ("ULID, scattered, uniform", (generate_ulid, scatter_account, 0.0)),
        ("ULID, scattered, zipf", (generate_ulid, scatter_account, 1.0)),
        ("UUIDv7, scattered, zipf", (|_, _| generate_transfer_id(), scatter_account, 1.0)),
        ("ULID, sequential, uniform", (generate_ulid, u128::from, 0.0)),
        ("UUIDv7, sequential, zipf", (|_, _| generate_transfer_id(), u128::from, 1.0)),
        ("random, scattered, uniform", (|random, _| random.random(), scatter_account, 0.0)),
    ];
    println!("transfer ids, account ids    batch  bytes/transfer  encode us  decode us (medians)");
    for (name, workload) in workloads {
        for size in [1, 100, MAX_BATCH_SIZE] {
            let rounds =
                (0..ROUND_COUNT).map(|_| measure_batch(&generate_batch(size, workload, random)));
            let rounds = rounds.collect::<anyhow::Result<Vec<_>>>()?;
            let compute_median = |get_value: fn(&(usize, Duration, Duration)) -> f64| {
                let mut values: Vec<_> = rounds.iter().map(get_value).collect();
                *values.select_nth_unstable_by(ROUND_COUNT / 2, f64::total_cmp).1
            };
            println!(
                "{name:28}{size:6}{:16.1}{:11.2}{:11.2}",
                compute_median(|round| round.0 as f64) / size as f64,
                compute_median(|round| round.1.as_secs_f64() * 1e6),
                compute_median(|round| round.2.as_secs_f64() * 1e6),
            );
        }
    }
    Ok(())
}
