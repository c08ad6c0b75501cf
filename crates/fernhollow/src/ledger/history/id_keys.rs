//! What a search of the history needs of the ids of a batch.
//!
//! A worker computes it. The apply thread then loads 4 bytes for each id from that core's cache, instead of its item.

use std::ops::Range;

use super::BURST_SIZE;
use crate::records::get_id_time_ms;
use crate::table::{IdHash, IdHasher};
use crate::wire::TransferItem;

#[derive(Default)]
pub(in crate::ledger) struct IdKeys {
    pub(in crate::ledger) hashes: Vec<IdHash>,
    /// The earliest and the latest id time of each [`BURST_SIZE`] ids.
    burst_times_ms: Vec<[u64; 2]>,
}

impl IdKeys {
    /// Replaces the keys with those of `items`.
    pub(in crate::ledger) fn compute_keys(&mut self, items: &[TransferItem], hasher: &IdHasher) {
        self.hashes.clear();
        self.burst_times_ms.clear();
        for burst in items.chunks(BURST_SIZE) {
            self.hashes.extend(burst.iter().map(|item| hasher.hash_id(item.id)));
            let times_ms = burst.iter().map(|item| get_id_time_ms(item.id));
            let extend_bounds =
                |[first, last]: [u64; 2], time: u64| [time.min(first), time.max(last)];
            self.burst_times_ms.push(times_ms.fold([u64::MAX, 0], extend_bounds));
        }
    }

    /// Yields the indexes of each burst, and its earliest and latest id time.
    #[inline(always)]
    pub(super) fn iter_bursts(&self) -> impl Iterator<Item = (Range<usize>, [u64; 2])> {
        let starts = (0..self.hashes.len()).step_by(BURST_SIZE);
        let indexes = starts.map(|start| start..self.hashes.len().min(start + BURST_SIZE));
        indexes.zip(self.burst_times_ms.iter().copied())
    }
}
