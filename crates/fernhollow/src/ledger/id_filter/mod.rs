//! Shows without a read that an id is not in the checkpoint, however late that id is.
//!
//! The filter has a fingerprint of each stored id of the latest periods. It is immutable: a snapshot
//! derives the next one on its own thread, and a restore loads one from the index on disk. It never
//! denies a stored id, so what it covers affects only speed. `journal/late-ids.md` has the figures.
//!
//! Each [`HashWidth`] has a part with its own periods, so current ids do not evict those of an earlier date.

mod bloom;
mod builder;
mod loader;
mod run;
mod wide_run;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use self::bloom::BloomFilter;
pub(super) use self::builder::{FilterBuilder, find_late_start_ms};
use self::run::Run;
use self::wide_run::WideRun;
use super::history::PERIOD_MS;
use super::journal::{Fingerprint, HashWidth};
use crate::records::get_id_time_ms;

/// The ids whose cache lines are prefetched together.
const BURST_SIZE: usize = 64;

/// An immutable set of fingerprints of one period.
trait FilterRun: Sized + Send + Sync {
    const WIDTH: HashWidth;

    /// Creates a run of ascending `fingerprints` from the index on disk.
    fn from_fingerprints(fingerprints: &[Fingerprint]) -> Self;

    /// Returns its size in words of 4 bytes, which is about the number of its ids.
    fn count_words(&self) -> usize;

    fn can_merge_run(&self, other: &Self) -> bool;

    /// Returns the union of two runs that [can be merged](FilterRun::can_merge_run).
    fn merge_run(&self, other: &Self) -> Self;

    /// Returns the union of one or more results of [`FilterRun::from_fingerprints`].
    fn merge_runs(runs: Vec<Self>) -> Self;

    /// Appends each id of `searches` whose run may have it to `matches`.
    fn collect_matches(searches: &[(u128, &Self)], matches: &mut Vec<u128>);
}

/// The filter of the ids with one [`HashWidth`].
struct FilterPart<R> {
    /// The runs of each covered period that has ids: for each precision, a large one and later a small one.
    periods: HashMap<u64, Vec<Arc<R>>>,
    covered_periods: Range<u64>,
    /// The id times at which the checkpoint may have ids that `periods` lacks. They are disjoint, and ascend.
    unknown_times_ms: Vec<Range<u64>>,
    /// No stored id has this time or a later one.
    end_time_ms: u64,
}

impl<R> Default for FilterPart<R> {
    fn default() -> Self {
        let (periods, covered_periods, unknown_times_ms) = Default::default();
        Self { periods, covered_periods, unknown_times_ms, end_time_ms: 0 }
    }
}

impl<R> FilterPart<R> {
    #[inline(always)]
    fn is_unknown(&self, id_time_ms: u64) -> bool {
        let index = self.unknown_times_ms.partition_point(|times_ms| times_ms.end <= id_time_ms);
        self.unknown_times_ms.get(index).is_some_and(|times_ms| times_ms.start <= id_time_ms)
    }

    /// Appends `id` to `candidates` if its time is unknown, and else to `searches` with each run of its period.
    #[inline(always)]
    fn plan_searches<'a>(
        &'a self,
        id: u128,
        searches: &mut Vec<(u128, &'a R)>,
        candidates: &mut Vec<u128>,
    ) {
        let id_time_ms = get_id_time_ms(id);
        if self.is_unknown(id_time_ms) {
            candidates.push(id);
        } else if let Some(runs) = self.periods.get(&(id_time_ms / PERIOD_MS)) {
            searches.extend(runs.iter().map(|run| (id, &**run)));
        }
    }
}

#[derive(Default)]
pub(super) struct IdFilter {
    narrow: FilterPart<Run>,
    wide: FilterPart<WideRun>,
    /// If present, it has the ids of the periods that `wide` covers, and `wide` has no runs.
    wide_bloom: Option<BloomFilter>,
}

impl IdFilter {
    /// Returns a time after that of each stored id.
    pub(super) fn get_end_time_ms(&self) -> u64 {
        self.narrow.end_time_ms.max(self.wide.end_time_ms)
    }

    /// Returns those of `ids` that the checkpoint may have, in any order and possibly repeated.
    #[inline]
    pub(super) fn list_candidates(&self, ids: impl Iterator<Item = u128>) -> Vec<u128> {
        let (mut candidates, mut narrow_searches, mut wide_searches) = Default::default();
        let (end_time_ms, mut bloom_ids) = (self.get_end_time_ms(), Vec::new());
        for id in ids.filter(|&id| get_id_time_ms(id) < end_time_ms) {
            self.narrow.plan_searches(id, &mut narrow_searches, &mut candidates);
            self.wide.plan_searches(id, &mut wide_searches, &mut candidates);
            if self.wide_bloom.is_some() {
                bloom_ids.push(id);
            }
        }
        if let Some(bloom) = &self.wide_bloom {
            bloom.collect_matches(&bloom_ids, &mut candidates);
        }
        Run::collect_matches(&narrow_searches, &mut candidates);
        WideRun::collect_matches(&wide_searches, &mut candidates);
        candidates
    }

    /// Like [`IdFilter::list_candidates`], for the ids that the checkpoint may have with a wide hash.
    pub(super) fn list_wide_candidates(&self, ids: &[u128]) -> Vec<u128> {
        let (mut candidates, mut searches) = Default::default();
        ids.iter().for_each(|&id| self.wide.plan_searches(id, &mut searches, &mut candidates));
        if let Some(bloom) = &self.wide_bloom {
            bloom.collect_matches(ids, &mut candidates);
        }
        WideRun::collect_matches(&searches, &mut candidates);
        candidates
    }
}
