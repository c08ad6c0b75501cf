//! Generates transfer ids: UUIDv7 with a counter of 42 bits and 32 random bits.
//!
//! The counter makes the ids of one millisecond ascend, which the ledger handles fastest. Nothing
//! carries a time from one call to the next, so a clock that was wrong has no lasting effect. There is
//! no lock and no generator state for a forked child to inherit.

use std::hash::{BuildHasher, Hasher};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng, TryRng};

const COUNTER_BITS: u32 = 42;
const COUNTER_MASK: u64 = (1 << COUNTER_BITS) - 1;
/// The counter advances by a random amount, because a forked child continues its parent's.
const MAX_INCREMENT: u64 = 1 << 24;

/// The low bits of the last id's time, above its counter.
static LAST_STATE: AtomicU64 = AtomicU64::new(0);

/// Returns a new transfer id: a UUIDv7 with the current time. The ids of a process ascend unless its
/// clock is set back. It may be called in a forked child.
pub fn generate_transfer_id() -> u128 {
    generate_id(&LAST_STATE, read_wall_time_ms)
}

/// Returns `count` ids like those of [`generate_transfer_id`]. A system call for each would cost more than all the
/// rest of a transfer, so one seeds a generator for all of them. Consume the iterator before a `fork`.
pub fn generate_transfer_ids(count: usize) -> impl Iterator<Item = u128> {
    let mut generator =
        StdRng::try_from_rng(&mut SysRng).expect("the operating system provides random bytes");
    (0..count).map(move |_| compose_id(&LAST_STATE, read_wall_time_ms, generator.random()))
}

fn read_wall_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn generate_id(last_state: &AtomicU64, read_time_ms: impl Fn() -> u64) -> u128 {
    let mut bytes = [0; 16];
    SysRng.try_fill_bytes(&mut bytes).expect("the operating system provides random bytes");
    compose_id(last_state, read_time_ms, u128::from_le_bytes(bytes))
}

fn compose_id(last_state: &AtomicU64, read_time_ms: impl Fn() -> u64, random: u128) -> u128 {
    let (mut time_ms, mut counter) = (0, 0);
    // The clock is read in each attempt, so that a delayed thread does not store an earlier time.
    last_state.update(Ordering::SeqCst, Ordering::SeqCst, |state| {
        time_ms = read_time_ms();
        let time_bits = time_ms << COUNTER_BITS;
        counter = if state & !COUNTER_MASK == time_bits {
            state.wrapping_add(1 + random as u64 % MAX_INCREMENT) & COUNTER_MASK
        } else {
            // The upper half of the range is left for the increments.
            random as u64 & COUNTER_MASK >> 1
        };
        time_bits | counter
    });
    let (high_bits, low_bits) = (counter >> 30, counter & ((1 << 30) - 1));
    let version_bits = 0x7 << 76 | 0b10 << 62;
    let suffix = u128::from(high_bits) << 64 | u128::from(low_bits) << 32 | random >> 96;
    crate::records::compose_transfer_id(time_ms, version_bits | suffix)
}

/// How far an id's time may be behind log time.
pub(crate) const WINDOW_MS: u64 = 24 * 60 * 60 * 1_000;
/// How far an id's time may be ahead of log time.
pub(crate) const MAX_LEAD_MS: u64 = 60_000;

/// Does what `hash_one` does, which the compiler does not reliably inline into a loop.
#[inline(always)]
pub(crate) fn compute_id_hash(state: &impl BuildHasher, id: u128) -> u64 {
    let mut hasher = state.build_hasher();
    hasher.write_u128(id);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::get_id_time_ms;

    const NOW_MS: u64 = 1_800_000_000_000;

    #[test]
    fn id_has_the_current_time_after_the_clock_was_wrong() {
        let state = AtomicU64::new(0);
        for time_ms in [NOW_MS, NOW_MS + 86_400_000, NOW_MS + 1, NOW_MS, 0, NOW_MS + (1 << 22)] {
            assert_eq!(get_id_time_ms(generate_id(&state, || time_ms)), time_ms);
        }
    }

    #[test]
    fn ids_are_ascending_uuids_of_version_7() {
        let state = AtomicU64::new(0);
        let ids: Vec<_> =
            (0..50_000).map(|index| generate_id(&state, || NOW_MS + index / 20_000)).collect();
        assert!(ids.is_sorted_by(|earlier, later| earlier < later));
        for id in ids.into_iter().map(uuid::Uuid::from_u128) {
            assert_eq!((id.get_version_num(), id.get_variant()), (7, uuid::Variant::RFC4122));
        }
    }

    #[test]
    fn ids_of_a_batch_are_distinct() {
        let ids: std::collections::HashSet<_> = generate_transfer_ids(100_000).collect();
        assert_eq!(ids.len(), 100_000);
    }

    /// A fork copies the state.
    #[test]
    fn copies_of_one_state_yield_different_counters_in_the_same_millisecond() {
        let state = AtomicU64::new(0);
        generate_id(&state, || NOW_MS);
        let [first, second] = [(); 2].map(|()| {
            let copy = AtomicU64::new(state.load(Ordering::SeqCst));
            [(); 4].map(|()| generate_id(&copy, || NOW_MS) >> 32)
        });
        assert_ne!(first, second);
    }
}
