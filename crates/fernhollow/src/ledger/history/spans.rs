//! Orders the records of a checkpoint by id time, without moving them.

use std::ops::Range;

use foldhash::HashMap;

use super::PERIOD_MS;
use super::record::{RecordPage, RecordRange};
use crate::ledger::checkpoint::MAX_ENCODER_COUNT;
use crate::records::get_id_time_ms;
use crate::table::map_in_parallel;

/// Records count as scattered once they have a span for one in this many.
const SCATTERED_SPAN_DIVISOR: usize = 8;
/// A smaller part of the records does not repay its thread.
const MIN_PART_RANGE_COUNT: usize = 64;
/// A span with several id times is scanned twice, so it saves memory only where spans would be short.
const MAX_MIXED_SPAN_RECORDS: usize = 64;
/// How many spans ahead of its use the first record of one is prefetched.
const PREFETCH_DISTANCE: usize = 16;

/// Consecutive records of one page that have the same id time, or in [`list_period_spans`] the same period.
#[derive(Clone)]
pub(in crate::ledger) struct Span<'a> {
    /// That of the first record.
    pub(in crate::ledger) id_time_ms: u64,
    pub(in crate::ledger) page: &'a RecordPage,
    pub(in crate::ledger) indexes: Range<u16>,
    /// The number of records that precede the span in its ranges.
    pub(in crate::ledger) offset: u32,
}

impl Span<'_> {
    #[inline(always)]
    pub(in crate::ledger) fn get_period(&self) -> u64 {
        self.id_time_ms / PERIOD_MS
    }

    /// Starts loading its first record.
    #[inline(always)]
    pub(in crate::ledger) fn prefetch_record(&self) {
        self.page.prefetch_record(self.indexes.start.into());
    }

    /// Yields the parts that have one id time each.
    #[inline(always)]
    fn iter_parts(&self) -> impl Iterator<Item = Self> {
        let Self { page, indexes: Range { mut start, end }, mut offset, .. } = *self;
        let get_time_ms = move |index: u16| get_id_time_ms(page.scan_id(index.into()));
        std::iter::from_fn(move || {
            let id_time_ms = (start < end).then(|| get_time_ms(start))?;
            let part_end = (start + 1..end).find(|&index| get_time_ms(index) != id_time_ms);
            let part = Self { id_time_ms, page, indexes: start..part_end.unwrap_or(end), offset };
            (start, offset) = (part.indexes.end, offset + part.indexes.len() as u32);
            Some(part)
        })
    }
}

/// Yields the spans of `ranges` in the order of their records, which `offset` others precede.
#[inline(always)]
fn iter_spans(ranges: &[RecordRange], mut offset: u32) -> impl Iterator<Item = Span<'_>> {
    ranges.iter().flat_map(move |RecordRange { page, indexes }| {
        let indexes = indexes.start as u16..indexes.end as u16;
        let (whole, mut spans) =
            (Span { id_time_ms: 0, page, indexes, offset }, Vec::<Span<'_>>::new());
        for part in whole.iter_parts() {
            match spans.last_mut() {
                Some(last)
                    if last.get_period() == part.get_period()
                        && last.indexes.len() + part.indexes.len() <= MAX_MIXED_SPAN_RECORDS =>
                {
                    last.indexes.end = part.indexes.end;
                }
                _ => spans.push(part),
            }
        }
        offset += whole.indexes.len() as u32;
        spans
    })
}

/// Replaces `counts` with the sum of those before each, and returns the sum of all.
fn convert_to_offsets<'a>(counts: impl Iterator<Item = &'a mut usize>) -> usize {
    counts.fold(0, |offset, count| offset + std::mem::replace(count, offset))
}

/// Divides `ranges` into spans, and orders those by period and then by offset. Only a short span has several id times.
///
/// Records that arrive almost in order have few spans. Scattered ones have one each, so a counting sort
/// scans their records twice, and needs no second list.
pub(in crate::ledger) fn list_period_spans(ranges: &[RecordRange]) -> Vec<Span<'_>> {
    let count_records =
        |ranges: &[RecordRange]| ranges.iter().map(|range| range.indexes.len()).sum::<usize>();
    let part_size = ranges.len().div_ceil(MAX_ENCODER_COUNT).max(MIN_PART_RANGE_COUNT);
    let parts =
        map_in_parallel::<MAX_ENCODER_COUNT, _>(ranges.len().div_ceil(part_size), |index| {
            let (earlier, later) = ranges.split_at(index * part_size);
            let part = &later[..part_size.min(later.len())];
            let max_count = count_records(part) / SCATTERED_SPAN_DIVISOR;
            let spans =
                Vec::from_iter(iter_spans(part, count_records(earlier) as u32).take(max_count + 1));
            (spans.len() <= max_count).then_some(spans)
        });
    if let Some(parts) = parts.into_iter().collect::<Option<Vec<_>>>() {
        let mut spans = Vec::from_iter(parts.into_iter().flatten());
        spans.sort_unstable_by_key(|span| (span.get_period(), span.offset));
        return spans;
    }
    let mut offsets = HashMap::<u64, usize>::default();
    iter_spans(ranges, 0).for_each(|span| *offsets.entry(span.get_period()).or_default() += 1);
    let mut counts: Vec<_> = offsets.iter_mut().collect();
    counts.sort_unstable();
    let span_count = convert_to_offsets(counts.into_iter().map(|(_, count)| count));
    let mut spans = Vec::from_iter(iter_spans(ranges, 0).next());
    spans.resize(span_count, spans.first().expect("a part has more than `max_count`").clone());
    iter_spans(ranges, 0).for_each(|span| {
        let offset = offsets.get_mut(&span.get_period()).expect("the period was counted");
        spans[*offset] = span;
        *offset += 1;
    });
    spans
}

/// Replaces `spans` with the parts of `period_spans` that have one id time each, ordered by that time and then by
/// offset. `period_spans` have the order of [`list_period_spans`].
pub(in crate::ledger) fn split_spans<'a>(period_spans: &[Span<'a>], spans: &mut Vec<Span<'a>>) {
    spans.clear();
    for (index, span) in period_spans.iter().enumerate() {
        if let Some(later) =
            period_spans.get(index + PREFETCH_DISTANCE).filter(|later| later.indexes.len() > 1)
        {
            later.prefetch_record();
        }
        match span.indexes.len() {
            2..=MAX_MIXED_SPAN_RECORDS => spans.extend(span.iter_parts()),
            _ => spans.push(span.clone()),
        }
    }
    // A period has few distinct times, which makes this stable sort faster than one that also compares offsets.
    spans.sort_by_key(|span| span.id_time_ms);
}

pub(in crate::ledger) fn count_span_records(spans: &[Span<'_>]) -> usize {
    spans.iter().map(|span| span.indexes.len()).sum()
}
