//! Derives the filter of a checkpoint from that of the previous one, and decides which periods it covers.
//!
//! It covers the latest periods, as far as they fit in its size. While new ids arrive with earlier times
//! than those, it grows to cover them too, up to a multiple of that size.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use foldhash::HashMap;
use rangemap::RangeSet;
use vsrlog::{Checkpoint, CheckpointError};

use super::IdFilter;
use super::loader::load_runs;
use super::run::{Precision, Run, compose_key};
use crate::ledger::history::{IdWindow, PERIOD_MS, Span, count_span_records, split_spans};
use crate::ledger::journal::{JournalState, compute_hash};

const LATE_SIZE_MULTIPLE: usize = 4;
/// One new id in this many may be earlier than the filter without making it grow.
const IGNORED_LATE_RATIO: usize = 1_000;
/// The directory of a fine run would exceed a quarter of the size of fewer keys.
const MIN_FINE_KEY_COUNT: usize = 4 * PERIOD_MS as usize;
/// A period's large run is rebuilt at one checkpoint in this many, and the periods take turns. The
/// previous filter is still in use, so rebuilding all at once would double the memory.
const MERGE_STRIDE: u64 = 4;

/// Returns the time from which on the filter should cover the new records with `spans`, which are ordered by period.
pub(in crate::ledger) fn find_late_start_ms(spans: &[Span<'_>]) -> Option<u64> {
    let (ignored_count, mut count) = (count_span_records(spans) / IGNORED_LATE_RATIO, 0);
    let span = spans.iter().find(|span| {
        count += span.indexes.len();
        count > ignored_count
    });
    span.map(|span| span.get_period() * PERIOD_MS)
}

fn convert_to_times_ms(periods: &Range<u64>) -> Range<u64> {
    periods.start * PERIOD_MS..periods.end * PERIOD_MS
}

/// The new ids of one period.
struct NewKeys {
    hashes: Vec<u32>,
    /// Each id time, and the end of its hashes.
    ends: Vec<(u64, usize)>,
}

pub(in crate::ledger) struct FilterBuilder {
    filter: IdFilter,
    /// The number of ids that the filter holds unless ids are late.
    size: usize,
    late_start_period: u64,
    new_periods: HashMap<u64, Run>,
    new_keys: NewKeys,
}

impl FilterBuilder {
    /// Starts from the `filter` of `checkpoint`, whose state is `journal`, or from the default filter.
    /// Reads the ids of the periods in `window` that should be covered and are not.
    pub(in crate::ledger) fn new(
        filter: &IdFilter,
        size: usize,
        checkpoint: &Checkpoint,
        journal: &JournalState,
        window: &IdWindow,
        late_start_ms: Option<u64>,
    ) -> Result<Self, CheckpointError> {
        let mut builder = Self {
            filter: filter.clone(),
            size,
            late_start_period: late_start_ms.map_or(u64::MAX, |time_ms| time_ms / PERIOD_MS),
            new_periods: HashMap::default(),
            new_keys: NewKeys { hashes: Vec::new(), ends: Vec::new() },
        };
        let Range { start, end } = filter.covered_periods;
        let (first_period, end_period) =
            (window.start_ms / PERIOD_MS, window.end_ms / PERIOD_MS + 1);
        // The later periods have no ids yet, except at a restore or after log time has gone back.
        let later_periods = end.max(first_period).min(end_period)..end_period;
        let loaded_start = builder.load_periods(checkpoint, journal, later_periods.clone(), 0)?;
        if loaded_start > later_periods.start {
            builder.set_covered_periods(loaded_start..end_period);
            return Ok(builder);
        }
        let earlier_periods = first_period..start.max(first_period).min(loaded_start);
        builder.set_covered_periods(earlier_periods.end..end_period);
        builder.filter.covered_periods.start =
            builder.load_periods(checkpoint, journal, earlier_periods, builder.count_keys())?;
        Ok(builder)
    }

    fn set_covered_periods(&mut self, periods: Range<u64>) {
        self.filter.periods.retain(|period, _| periods.contains(period));
        self.filter.covered_periods = periods;
    }

    fn count_keys(&self) -> usize {
        self.filter.periods.values().flatten().map(|run| run.count_keys()).sum()
    }

    /// Returns the number of keys up to which the filter covers `period` and all later ones.
    fn get_max_key_count(&self, period: u64) -> usize {
        let multiple = if period >= self.late_start_period { LATE_SIZE_MULTIPLE } else { 1 };
        self.size.saturating_mul(multiple)
    }

    /// Loads the last of `periods`, as far as they fit beside `key_count` later keys. Returns the first one.
    fn load_periods(
        &mut self,
        checkpoint: &Checkpoint,
        journal: &JournalState,
        periods: Range<u64>,
        key_count: usize,
    ) -> Result<u64, CheckpointError> {
        // A period that was evicted for lack of room is not read only to be evicted again.
        let get_max_count = |period| match self.get_max_key_count(period) {
            max_count if key_count <= max_count / 2 => max_count - key_count,
            _ => 0,
        };
        let (start, runs) = load_runs(checkpoint, journal, periods, get_max_count)?;
        self.filter.periods.extend(runs.into_iter().map(|(it, run)| (it, vec![Arc::new(run)])));
        Ok(start)
    }

    /// Adds the ascending `hashes` of the new ids with `id_time_ms`. The calls for one period are
    /// consecutive, and their times ascend.
    #[inline]
    pub(in crate::ledger) fn add_hashes(
        &mut self,
        id_time_ms: u64,
        hashes: impl Iterator<Item = u32>,
    ) {
        let period = id_time_ms / PERIOD_MS;
        if self.new_keys.ends.last().is_some_and(|(time_ms, _)| time_ms / PERIOD_MS != period) {
            self.finish_period();
        }
        if self.filter.covered_periods.contains(&period) {
            self.new_keys.hashes.extend(hashes);
            self.new_keys.ends.push((id_time_ms, self.new_keys.hashes.len()));
        }
    }

    /// Adds the new records with `spans`, which are ordered by period.
    pub(in crate::ledger) fn add_spans(&mut self, spans: &[Span<'_>]) {
        let (mut hashes, mut parts) = (Vec::new(), Vec::new());
        split_spans(spans, &mut parts);
        for spans in parts.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            for Span { page, indexes, .. } in spans {
                hashes.extend(indexes.clone().map(|it| compute_hash(page.get_id(it.into()))));
            }
            hashes.sort_unstable();
            self.add_hashes(spans[0].id_time_ms, hashes.drain(..));
        }
    }

    fn finish_period(&mut self) {
        let NewKeys { hashes, ends } = &mut self.new_keys;
        let Some(&(first_time_ms, _)) = ends.first() else { return };
        let precision =
            if hashes.len() >= MIN_FINE_KEY_COUNT { Precision::Fine } else { Precision::Coarse };
        let mut start = 0;
        let keys = ends.drain(..).flat_map(|(time_ms, end)| {
            let hashes = hashes[std::mem::replace(&mut start, end)..end].iter();
            hashes.map(move |&hash| compose_key(time_ms, hash))
        });
        let run = Run::from_keys(precision, hashes.len(), keys);
        let replaced = self.new_periods.insert(first_time_ms / PERIOD_MS, run);
        assert!(replaced.is_none(), "the period of {first_time_ms} ms was added twice");
        hashes.clear();
    }

    /// Returns the filter of the checkpoint with the number `checkpoint_count`, whose state is `journal`.
    pub(in crate::ledger) fn finish_filter(
        mut self,
        journal: &JournalState,
        checkpoint_count: u64,
    ) -> IdFilter {
        self.finish_period();
        for (period, run) in self.new_periods.drain() {
            let is_turn = (period + checkpoint_count).is_multiple_of(MERGE_STRIDE);
            add_run(self.filter.periods.entry(period).or_default(), run, is_turn);
        }
        self.evict_periods();
        let mut filter = self.filter;
        let mut unknown: RangeSet<u64> = RangeSet::new();
        let to_range = |times_ms: RangeInclusive<u64>| *times_ms.start()..times_ms.end() + 1;
        unknown.extend(journal.iter_id_times_ms().map(to_range).filter(|it| !it.is_empty()));
        filter.end_time_ms = unknown.last().map_or(0, |times_ms| times_ms.end);
        if !filter.covered_periods.is_empty() {
            unknown.remove(convert_to_times_ms(&filter.covered_periods));
        }
        // The loader does not read released chunks.
        unknown.extend(journal.iter_released_times_ms().map(to_range));
        filter.unknown_times_ms = unknown.into_iter().collect();
        filter
    }

    fn evict_periods(&mut self) {
        let mut periods: Vec<_> = self.filter.periods.iter().collect();
        periods.sort_unstable_by_key(|&(&period, _)| Reverse(period));
        let mut key_count = 0;
        let evicted = periods.into_iter().find(|&(&period, runs)| {
            key_count += runs.iter().map(|run| run.count_keys()).sum::<usize>();
            key_count > self.get_max_key_count(period)
        });
        if let Some((&period, _)) = evicted {
            self.set_covered_periods(period + 1..self.filter.covered_periods.end);
        }
    }
}

/// Adds `run` to the `runs` of its period. It is merged with the small run of its precision, and at the
/// period's turn also with the large one.
fn add_run(runs: &mut Vec<Arc<Run>>, mut run: Run, is_turn: bool) {
    let precision = run.get_precision();
    let is_alike = |other: &Arc<Run>| other.get_precision() == precision;
    while runs.iter().filter(|other| is_alike(other)).count() > usize::from(!is_turn) {
        let index = runs.iter().rposition(is_alike).expect("it was counted");
        run = runs.remove(index).merge_run(&run);
    }
    runs.push(Arc::new(run));
}
