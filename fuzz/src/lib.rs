//! Fuzz targets for every decoder of bytes from a network or a disk, and for what uses the decoded values.
//!
//! Random bytes never pass a checksum, so a target turns its input into a message, a data directory or
//! a chunk, and then recomputes the checksums. It panics if the decoder panics, allocates beyond a
//! bound, or returns something inconsistent. It returns whether the decoder accepted the bytes, which
//! lets the tests show that both outcomes are reached. `docs/testing.md` has the commands.

mod executor;
mod fragments;
mod host;
mod input;
mod ledger;
mod manifest;
mod membership;
mod message;
mod plain_log;
mod replicas;
mod storage;
#[cfg(test)]
mod tests;

pub use executor::check_executor;
pub use fragments::check_fragments;
pub use ledger::{check_ledger, check_ledger_wire};
pub use manifest::check_manifest;
pub use membership::check_membership;
pub use message::{check_message, check_packed_entries};
pub use plain_log::check_plain_log;
pub use replicas::check_replicas;
pub use storage::{check_superblock, check_wal};

/// Defines a libFuzzer target under `cargo fuzz`, and otherwise a program that replays input files.
#[macro_export]
macro_rules! define_main {
    ($check:path) => {
        #[cfg(fuzzing)]
        libfuzzer_sys::fuzz_target!(|input: &[u8]| {
            $check(input);
        });

        #[cfg(not(fuzzing))]
        fn main() -> std::io::Result<()> {
            for path in std::env::args().skip(1) {
                let is_accepted = $check(&std::fs::read(&path)?);
                println!("{path}: {}", if is_accepted { "accepted" } else { "rejected" });
            }
            Ok(())
        }
    };
}

/// Returns the result of `run`, which may hold at most `max_bytes` on this thread's heap at a time.
fn limit_allocation<T>(max_bytes: usize, run: impl FnOnce() -> T) -> T {
    let mut result = None;
    let peak_bytes = allocation_counter::measure(|| result = Some(run())).bytes_max;
    assert!(peak_bytes <= max_bytes as u64, "allocated {peak_bytes} bytes, above {max_bytes}");
    result.expect("`measure` calls the closure")
}
