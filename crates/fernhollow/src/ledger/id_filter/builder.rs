//! Derives the filter of a checkpoint from that of the previous one, and decides which periods it covers.
//!
//! Each part covers the latest periods, as far as they fit in its size. While new ids arrive with earlier times
//! than those, it grows to cover them too, up to a multiple of that size.

use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use foldhash::HashMap;
use rangemap::RangeSet;
use vsrlog::{Checkpoint, CheckpointError};

use super::bloom::{BloomFilter, Coverage};
use super::loader::StoredIds;
use super::run::{Precision, Run, compose_key};
use super::wide_run::WideRun;
use super::{FilterPart, FilterRun, IdFilter};
use crate::ledger::history::{IdWindow, PERIOD_MS, Span, count_span_records, split_spans};
use crate::ledger::journal::{HashWidth, JournalState};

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

/// The new narrow hashes of one period.
#[derive(Default)]
struct NewKeys {
    hashes: Vec<u32>,
    /// Each id time, and the end of its hashes.
    ends: Vec<(u64, usize)>,
}

pub(in crate::ledger) struct FilterBuilder {
    narrow: PartBuilder<Run>,
    wide: PartBuilder<WideRun>,
    wide_bloom: Option<BloomFilter>,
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
        let mut budget = Budget {
            size,
            late_size: size.saturating_mul(LATE_SIZE_MULTIPLE),
            late_start_period: late_start_ms.map_or(u64::MAX, |time_ms| time_ms / PERIOD_MS),
        };
        let [narrow_ids, wide_ids] = [HashWidth::Narrow, HashWidth::Wide]
            .map(|width| StoredIds::new(checkpoint, journal, width));
        let periods = window.start_ms / PERIOD_MS..window.end_ms / PERIOD_MS + 1;
        let needed_start = budget.late_start_period.max(periods.start).min(periods.end);
        let coverage =
            Coverage { window_periods: periods.clone(), needed_periods: needed_start..periods.end };
        let wide_bloom = BloomFilter::derive_filter(
            filter.wide_bloom.as_ref(),
            budget.late_size,
            &wide_ids,
            coverage,
        )?;
        let wide = match &wide_bloom {
            Some(bloom) => PartBuilder::create_without_runs(budget, bloom.get_periods()),
            // The previous part has no runs for the periods that it covers.
            None if filter.wide_bloom.is_some() => {
                PartBuilder::new(&FilterPart::default(), budget, &wide_ids, periods.clone())?
            }
            None => PartBuilder::new(&filter.wide, budget, &wide_ids, periods.clone())?,
        };
        // The parts share their growth. The wide one has priority, because its reads have no locality.
        let wide_count =
            wide.count_words() + wide_bloom.as_ref().map_or(0, BloomFilter::count_words);
        budget.late_size = budget.late_size.saturating_sub(wide_count).max(size);
        let narrow = PartBuilder::new(&filter.narrow, budget, &narrow_ids, periods)?;
        Ok(Self { narrow, wide, wide_bloom, new_keys: NewKeys::default() })
    }

    /// Adds the ascending `hashes` of the new ids with `id_time_ms`. The calls for one period are
    /// consecutive, and their times ascend.
    #[inline]
    pub(in crate::ledger) fn add_hashes(
        &mut self,
        width: HashWidth,
        id_time_ms: u64,
        hashes: impl ExactSizeIterator<Item = u64> + Clone,
    ) {
        let period = id_time_ms / PERIOD_MS;
        if width == HashWidth::Wide {
            if let Some(bloom) = &mut self.wide_bloom {
                bloom.insert_hashes(id_time_ms, hashes);
            } else if self.wide.filter.covered_periods.contains(&period) {
                let run = self.wide.new_periods.entry(period).or_default();
                run.append_section(id_time_ms, hashes.len(), hashes);
            }
            return;
        }
        if self.new_keys.ends.last().is_some_and(|(time_ms, _)| time_ms / PERIOD_MS != period) {
            self.finish_period();
        }
        if self.narrow.filter.covered_periods.contains(&period) {
            self.new_keys.hashes.extend(hashes.map(|hash| hash as u32));
            self.new_keys.ends.push((id_time_ms, self.new_keys.hashes.len()));
        }
    }

    /// Adds the new records with `spans`, which are ordered by period.
    pub(in crate::ledger) fn add_spans(&mut self, spans: &[Span<'_>]) {
        let (mut hashes, mut parts) = (Vec::new(), Vec::new());
        split_spans(spans, &mut parts);
        for spans in parts.chunk_by(|first, second| first.id_time_ms == second.id_time_ms) {
            for Span { page, indexes, .. } in spans {
                let ids = indexes.clone().map(|index| page.get_id(index.into()));
                hashes.extend(ids.map(|id| HashWidth::Narrow.compute_hash(id)));
            }
            hashes.sort_unstable();
            self.add_hashes(HashWidth::Narrow, spans[0].id_time_ms, hashes.iter().copied());
            hashes.clear();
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
        let replaced = self.narrow.new_periods.insert(first_time_ms / PERIOD_MS, run);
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
        self.wide.new_periods.values_mut().for_each(WideRun::free_spare_capacity);
        IdFilter {
            narrow: self.narrow.finish_part(journal, checkpoint_count),
            wide: self.wide.finish_part(journal, checkpoint_count),
            wide_bloom: self.wide_bloom,
        }
    }
}

/// Bounds a part of the filter, in [words](FilterRun::count_words).
#[derive(Clone, Copy)]
struct Budget {
    size: usize,
    /// The size up to which it grows to cover the periods from `late_start_period` on.
    late_size: usize,
    late_start_period: u64,
}

struct PartBuilder<R> {
    filter: FilterPart<R>,
    budget: Budget,
    new_periods: HashMap<u64, R>,
}

impl<R: FilterRun> PartBuilder<R> {
    /// Creates a part whose `covered_periods` have their ids elsewhere.
    fn create_without_runs(budget: Budget, covered_periods: Range<u64>) -> Self {
        let filter = FilterPart { covered_periods, ..FilterPart::default() };
        Self { filter, budget, new_periods: HashMap::default() }
    }

    fn new(
        filter: &FilterPart<R>,
        budget: Budget,
        stored_ids: &StoredIds<'_>,
        Range { start: first_period, end: end_period }: Range<u64>,
    ) -> Result<Self, CheckpointError> {
        let mut builder = Self {
            filter: FilterPart { periods: filter.periods.clone(), ..FilterPart::default() },
            budget,
            new_periods: HashMap::default(),
        };
        let Range { start, end } = filter.covered_periods;
        // The later periods have no ids yet, except at a restore or after log time has gone back.
        let later_periods = end.max(first_period).min(end_period)..end_period;
        let loaded_start = builder.load_periods(stored_ids, later_periods.clone(), 0)?;
        if loaded_start > later_periods.start {
            builder.set_covered_periods(loaded_start..end_period);
            return Ok(builder);
        }
        let earlier_periods = first_period..start.max(first_period).min(loaded_start);
        builder.set_covered_periods(earlier_periods.end..end_period);
        builder.filter.covered_periods.start =
            builder.load_periods(stored_ids, earlier_periods, builder.count_words())?;
        Ok(builder)
    }

    fn set_covered_periods(&mut self, periods: Range<u64>) {
        self.filter.periods.retain(|period, _| periods.contains(period));
        self.filter.covered_periods = periods;
    }

    fn count_words(&self) -> usize {
        self.filter.periods.values().flatten().map(|run| run.count_words()).sum()
    }

    /// Returns the number of words up to which the filter covers `period` and all later ones.
    fn get_max_word_count(&self, period: u64) -> usize {
        let Budget { size, late_size, late_start_period } = self.budget;
        if period >= late_start_period { late_size } else { size }
    }

    /// Loads the last of `periods`, as far as they fit beside `word_count` later words. Returns the first one.
    fn load_periods(
        &mut self,
        stored_ids: &StoredIds<'_>,
        periods: Range<u64>,
        word_count: usize,
    ) -> Result<u64, CheckpointError> {
        // A period that was evicted for lack of room is not read only to be evicted again.
        let get_max_count = |period| match self.get_max_word_count(period) {
            max_count if word_count <= max_count / 2 => max_count - word_count,
            _ => 0,
        };
        let (start, runs) = stored_ids.load_runs(periods, get_max_count)?;
        self.filter
            .periods
            .extend(runs.into_iter().map(|(period, run)| (period, vec![Arc::new(run)])));
        Ok(start)
    }

    fn finish_part(mut self, journal: &JournalState, checkpoint_count: u64) -> FilterPart<R> {
        for (period, run) in self.new_periods.drain() {
            let is_turn = (period + checkpoint_count).is_multiple_of(MERGE_STRIDE);
            add_run(self.filter.periods.entry(period).or_default(), run, is_turn);
        }
        self.evict_periods();
        let mut filter = self.filter;
        let mut unknown: RangeSet<u64> = RangeSet::new();
        let to_range = |times_ms: RangeInclusive<u64>| *times_ms.start()..times_ms.end() + 1;
        unknown.extend(journal.iter_id_times_ms(R::WIDTH).map(to_range));
        filter.end_time_ms = unknown.last().map_or(0, |times_ms| times_ms.end);
        if !filter.covered_periods.is_empty() {
            unknown.remove(convert_to_times_ms(&filter.covered_periods));
        }
        // The loader does not read released chunks.
        unknown.extend(journal.iter_released_times_ms(R::WIDTH).map(to_range));
        filter.unknown_times_ms = unknown.into_iter().collect();
        filter
    }

    fn evict_periods(&mut self) {
        let mut periods: Vec<_> = self.filter.periods.iter().collect();
        periods.sort_unstable_by_key(|&(&period, _)| Reverse(period));
        let mut word_count = 0;
        let evicted = periods.into_iter().find(|&(&period, runs)| {
            word_count += runs.iter().map(|run| run.count_words()).sum::<usize>();
            word_count > self.get_max_word_count(period)
        });
        if let Some((&period, _)) = evicted {
            self.set_covered_periods(period + 1..self.filter.covered_periods.end);
        }
    }
}

/// Adds `run` to the `runs` of its period. It is merged with the small run of its precision, and at the
/// period's turn also with the large one.
fn add_run<R: FilterRun>(runs: &mut Vec<Arc<R>>, mut run: R, is_turn: bool) {
    while runs.iter().filter(|other| other.can_merge_run(&run)).count() > usize::from(!is_turn) {
        let index = runs
            .iter()
            .rposition(|stored_run| stored_run.can_merge_run(&run))
            .expect("it was counted");
        run = runs.remove(index).merge_run(&run);
    }
    runs.push(Arc::new(run));
}
