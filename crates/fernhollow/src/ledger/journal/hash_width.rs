//! Decides how many bits of an id's hash the index stores.
//!
//! A new id costs reads if a stored one has the same millisecond and hash. A clock puts few ids into a
//! millisecond, and none later, so those have a *narrow* hash. A time that callers reuse, such as a
//! settlement date, can have any number of ids, so those have a *wide* one. Each width has its own chunks
//! and its own filter. `journal/crowded-milliseconds.md` has the figures.

use crate::ledger::digest::mix_bits;
use crate::ledger::history::{RecordRange, Span, count_span_records};

/// With 30 million ids in a millisecond, one full batch in 70 has a false match.
pub(in crate::ledger) const WIDE_HASH_BITS: u32 = 44;
/// With this many ids in a millisecond, every second full batch has a false match in 24 bits.
const MAX_NARROW_ID_COUNT: u128 = 1_024;
/// A millisecond that has only begun to receive ids still counts this fraction of them.
const MIN_AGE_DIVISOR: u64 = 64;
/// A shorter duration would make one batch look like a sustained rate.
const MIN_DURATION_MS: u64 = 1_024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::ledger) enum HashWidth {
    /// 32 bits, of which the index on disk has the first 24.
    Narrow,
    /// [`WIDE_HASH_BITS`].
    Wide,
}

impl HashWidth {
    #[inline(always)]
    pub(super) fn count_bits(self) -> u32 {
        match self {
            Self::Narrow => u32::BITS,
            Self::Wide => WIDE_HASH_BITS,
        }
    }

    /// Returns the number of leading bits that the index on disk has.
    #[inline(always)]
    pub(super) const fn count_stored_bits(self) -> u32 {
        match self {
            Self::Narrow => 24,
            Self::Wide => WIDE_HASH_BITS,
        }
    }

    #[inline(always)]
    pub(in crate::ledger) fn compute_hash(self, id: u128) -> u64 {
        mix_bits(id as u64 ^ mix_bits((id >> 64) as u64)) >> (u64::BITS - self.count_bits())
    }

    /// Returns `time_ms`, followed by the stored bits of `hash`.
    #[inline(always)]
    pub(super) fn compose_fingerprint(self, time_ms: u64, hash: u64) -> u128 {
        u128::from(time_ms) << self.count_stored_bits()
            | u128::from(hash >> (self.count_bits() - self.count_stored_bits()))
    }

    /// Returns the arguments of [`HashWidth::compose_fingerprint`], with zeros for the bits that it drops.
    #[inline(always)]
    pub(super) fn split_fingerprint(self, fingerprint: u64) -> (u64, u64) {
        let bit_count = self.count_stored_bits();
        let stored_bits = fingerprint & ((1 << bit_count) - 1);
        (fingerprint >> bit_count, stored_bits << (self.count_bits() - bit_count))
    }
}

/// Selects the widths of one checkpoint's new records. It depends only on those, so all replicas agree.
#[derive(Clone, Copy)]
pub(super) struct WidthSelector {
    /// The log time in which the records were decided.
    duration_ms: u64,
}

impl WidthSelector {
    pub(super) fn new(records: &[RecordRange]) -> Self {
        let mut times_ms = records.iter().flat_map(|RecordRange { page, indexes }| {
            indexes.clone().map(|index| page.get_record(index).timestamp_ns / 1_000_000)
        });
        let bounds_ms = times_ms.next().zip(times_ms.next_back());
        let duration_ms = bounds_ms.map_or(0, |(first_ms, last_ms)| first_ms.abs_diff(last_ms));
        Self { duration_ms: duration_ms.max(MIN_DURATION_MS) }
    }

    /// Returns the width for the `spans` of one period, which have one id time each and are ordered by it.
    ///
    /// It estimates with how many ids the average one shares its millisecond, if that has received them at
    /// this checkpoint's rate ever since its time. A few ids in each of many checkpoints therefore count too.
    pub(super) fn select_width(self, spans: &[Span<'_>]) -> HashWidth {
        let (mut weighted_pair_count, mut total_count) = (0, 0);
        for spans in spans.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            let age_ms = (find_median_log_time_ms(spans).abs_diff(spans[0].id_time_ms))
                .max(self.duration_ms / MIN_AGE_DIVISOR);
            let id_count = count_span_records(spans) as u128;
            weighted_pair_count += id_count * (id_count - 1) * u128::from(age_ms);
            total_count += id_count;
        }
        match weighted_pair_count > MAX_NARROW_ID_COUNT * total_count * u128::from(self.duration_ms)
        {
            true => HashWidth::Wide,
            false => HashWidth::Narrow,
        }
    }
}

/// Returns the log time of the middle record of `spans`. The middle span would differ between replicas, because
/// spans end at page boundaries, which depend on the last restore.
fn find_median_log_time_ms(spans: &[Span<'_>]) -> u64 {
    let mut records =
        spans.iter().flat_map(|span| span.indexes.clone().map(|index| (span.page, index)));
    let (page, index) = records.nth(count_span_records(spans) / 2).expect("no span is empty");
    page.get_record(index.into()).timestamp_ns / 1_000_000
}
