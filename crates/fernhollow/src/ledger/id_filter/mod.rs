//! Shows without a read that an id is not in the checkpoint, however late that id is.
//!
//! The filter has a fingerprint of each stored id of the latest periods. It is immutable: a snapshot
//! derives the next one on its own thread, and a restore loads one from the index on disk. It never
//! denies a stored id, so what it covers affects only speed. `journal/late-ids.md` has the figures.

mod builder;
mod loader;
mod run;

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

pub(super) use self::builder::{FilterBuilder, find_late_start_ms};
use self::run::{Run, compose_key};
use super::history::PERIOD_MS;
use super::journal::compute_hash;
use crate::records::get_id_time_ms;

/// The ids whose cache lines are prefetched together.
const BURST_SIZE: usize = 64;

#[derive(Clone, Default)]
pub(super) struct IdFilter {
    /// The runs of each covered period that has ids: for each precision, a large one and later a small one.
    periods: HashMap<u64, Vec<Arc<Run>>>,
    covered_periods: Range<u64>,
    /// The id times at which the checkpoint may have ids that `periods` lacks. They are disjoint, and ascend.
    unknown_times_ms: Vec<Range<u64>>,
    /// No stored id has this time or a later one.
    end_time_ms: u64,
}

impl IdFilter {
    pub(super) fn get_end_time_ms(&self) -> u64 {
        self.end_time_ms
    }

    #[inline(always)]
    fn is_unknown(&self, id_time_ms: u64) -> bool {
        let index = self.unknown_times_ms.partition_point(|times_ms| times_ms.end <= id_time_ms);
        self.unknown_times_ms.get(index).is_some_and(|times_ms| times_ms.start <= id_time_ms)
    }

    /// Returns those of `ids` that the checkpoint may have, in any order and possibly repeated.
    #[inline]
    pub(super) fn list_candidates(&self, ids: impl Iterator<Item = u128>) -> Vec<u128> {
        let (mut candidates, mut searches) = (Vec::new(), Vec::new());
        for id in ids.filter(|&id| get_id_time_ms(id) < self.end_time_ms) {
            let id_time_ms = get_id_time_ms(id);
            if self.is_unknown(id_time_ms) {
                candidates.push(id);
            } else if let Some(runs) = self.periods.get(&(id_time_ms / PERIOD_MS)) {
                let key = compose_key(id_time_ms, compute_hash(id));
                searches.extend(runs.iter().map(|run| (id, key, &**run)));
            }
        }
        let mut probes = Vec::new();
        for searches in searches.chunks(BURST_SIZE) {
            searches.iter().for_each(|&(_, key, run)| run.prefetch_directory(key));
            probes.clear();
            probes.extend(
                searches.iter().filter_map(|(id, key, run)| Some((id, run.begin_probe(*key)?))),
            );
            probes.iter().for_each(|(_, probe)| probe.prefetch_prediction());
            probes.iter_mut().for_each(|(_, probe)| probe.refine_prediction());
            candidates.extend(probes.iter().filter(|(_, it)| it.finish_search()).map(|it| *it.0));
        }
        candidates
    }
}
