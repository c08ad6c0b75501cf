//! Runs each target on seeded random inputs.

use super::*;

/// Returns bytes of which many are extreme, as the interesting values of most fields are.
fn generate_input(seed: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    let max_size = 4 << random.usize(..8);
    let size = random.usize(..max_size);
    let generate_byte = |_| [0, 0, 1, u8::MAX, random.u8(..8), random.u8(..)][random.usize(..6)];
    (0..size).map(generate_byte).collect()
}

fn run_seeds(check: fn(&[u8]) -> bool, seed_count: u64) {
    let run_seed = |&seed: &u64| {
        let input = generate_input(seed);
        std::panic::catch_unwind(|| check(&input))
            .unwrap_or_else(|_| panic!("seed {seed} fails with input {input:?}"))
    };
    let accepted_count = (0..seed_count).filter(run_seed).count() as u64;
    assert!(
        (seed_count / 100..seed_count * 99 / 100).contains(&accepted_count),
        "{accepted_count} of {seed_count} inputs are accepted, so the target explores one outcome"
    );
}

#[test]
fn message_decoder_survives_random_inputs() {
    run_seeds(check_message, 200_000);
}

#[test]
fn membership_decoders_survive_random_inputs() {
    run_seeds(check_membership, 50_000);
}

#[test]
fn packed_entries_survive_random_inputs() {
    run_seeds(check_packed_entries, 50_000);
}

#[test]
fn fragment_reassembly_survives_random_inputs() {
    run_seeds(check_fragments, 10_000);
}

#[test]
fn wal_recovery_survives_random_inputs() {
    run_seeds(check_wal, 5000);
}

#[test]
fn scrubber_survives_a_marker_with_the_payload_size_of_several_blocks() {
    assert!(!check_wal(&[0xc7, 0xc7, 0xc7, 0x5d, 0xc2, 0xc7, 0xc7, 0x61, 1, 4, 0, 0, 0, 0x13]));
}

#[test]
fn superblock_decoder_survives_random_inputs() {
    run_seeds(check_superblock, 5000);
}

#[test]
fn manifest_decoder_survives_random_inputs() {
    run_seeds(check_manifest, 50_000);
}

#[test]
fn executor_survives_random_entries() {
    run_seeds(check_executor, 20_000);
}

#[test]
fn replicas_survive_patched_messages() {
    run_seeds(check_replicas, 3000);
}

#[test]
fn ledger_decoders_survive_random_inputs() {
    run_seeds(check_ledger_wire, 50_000);
}

#[test]
fn ledger_survives_random_inputs() {
    run_seeds(check_ledger, 300);
}

#[test]
fn plain_log_survives_random_inputs() {
    run_seeds(check_plain_log, 3000);
}

#[test]
#[should_panic(expected = "allocated 2000 bytes, above 1000")]
fn allocation_above_the_limit_is_reported() {
    limit_allocation(1000, || std::hint::black_box(vec![0_u8; 2000]));
}
