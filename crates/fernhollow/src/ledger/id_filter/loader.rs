//! Reads the fingerprints of stored ids from a checkpoint, one chunk at a time on each of several threads.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use vsrlog::{Checkpoint, CheckpointError};

use super::FilterRun;
use crate::ledger::history::PERIOD_MS;
use crate::ledger::journal::{
    ChunkSource, Fingerprint, HashWidth, IdChunk, JournalState, LISTED_GROUP_MS,
};
use crate::table::run_in_parallel;

const GROUP_PERIODS: u64 = LISTED_GROUP_MS / PERIOD_MS;

/// The ids of a checkpoint that have one [`HashWidth`].
pub(super) struct StoredIds<'a> {
    source: ChunkSource,
    journal: &'a JournalState,
    width: HashWidth,
}

fn ignore_unavailable<T>(result: Result<T, CheckpointError>) -> Result<Option<T>, CheckpointError> {
    match result {
        Err(CheckpointError::Unavailable(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl<'a> StoredIds<'a> {
    /// `journal` is the state of `checkpoint`.
    pub(super) fn new(
        checkpoint: &Checkpoint,
        journal: &'a JournalState,
        width: HashWidth,
    ) -> Self {
        let history = checkpoint.get_resident_history();
        Self { source: ChunkSource { checkpoint: checkpoint.clone(), history }, journal, width }
    }

    /// Returns about how many ids `periods` have, or `None` if that exceeds `max_count` or is unknown.
    pub(super) fn count_ids(
        &self,
        periods: Range<u64>,
        max_count: usize,
    ) -> Result<Option<usize>, CheckpointError> {
        let (start, chunks) = self.select_chunks(periods.clone(), |_| max_count)?;
        Ok((start <= periods.start).then(|| chunks.iter().map(|chunk| chunk.entry_count).sum()))
    }

    /// Like [`StoredIds::read_periods`], with one run for each period that has ids.
    pub(super) fn load_runs<R: FilterRun>(
        &self,
        periods: Range<u64>,
        get_max_count: impl Fn(u64) -> usize,
    ) -> Result<(u64, Vec<(u64, R)>), CheckpointError> {
        let (start, parts) = self.read_periods(periods, get_max_count, R::from_fingerprints)?;
        let mut period_parts = BTreeMap::<_, Vec<_>>::new();
        parts
            .into_iter()
            .for_each(|(period, run)| period_parts.entry(period).or_default().push(run));
        let (period_count, period_parts) = (period_parts.len(), Mutex::new(period_parts));
        let merge_period = |(): &mut (), _| {
            let next = period_parts.lock().expect("no load thread has panicked").pop_last();
            let (period, parts) = next.expect("each call has a period");
            Ok::<_, CheckpointError>((period, R::merge_runs(parts)))
        };
        Ok((start, run_in_parallel(period_count, merge_period)?))
    }

    /// Reads the last of `periods`, for as long as the chunks from a period on have about `get_max_count` of that
    /// period or fewer ids. Returns the first period that was read, and `convert_part` of the ascending fingerprints
    /// that each chunk has of each period.
    ///
    /// The filter can be recomputed, so an unavailable chunk only ends it early.
    pub(super) fn read_periods<T: Send>(
        &self,
        periods: Range<u64>,
        get_max_count: impl Fn(u64) -> usize,
        convert_part: impl Fn(&[Fingerprint]) -> T + Sync,
    ) -> Result<(u64, Vec<(u64, T)>), CheckpointError> {
        let (start, chunks) = self.select_chunks(periods.clone(), get_max_count)?;
        let start = AtomicU64::new(start);
        let read_chunk = |fingerprints: &mut Vec<Fingerprint>, index: usize| {
            let chunk: &IdChunk = &chunks[index];
            let last_period = chunk.last_time_ms / PERIOD_MS;
            fingerprints.clear();
            if last_period >= start.load(Ordering::Relaxed)
                && ignore_unavailable(chunk.read_fingerprints(&self.source, fingerprints))?
                    .is_none()
            {
                start.fetch_max(periods.end.min(last_period + 1), Ordering::Relaxed);
            }
            let get_period = |fingerprint: &Fingerprint| fingerprint.id_time_ms / PERIOD_MS;
            let parts =
                fingerprints.chunk_by(|first, second| get_period(first) == get_period(second));
            let parts = parts.filter(|part| periods.contains(&get_period(&part[0])));
            Ok::<Vec<_>, CheckpointError>(
                parts.map(|part| (get_period(&part[0]), convert_part(part))).collect(),
            )
        };
        let parts = run_in_parallel(chunks.len(), read_chunk)?.into_iter().flatten();
        let start = start.into_inner();
        Ok((start, parts.filter(|&(period, _)| period >= start).collect()))
    }

    /// Returns the first of the `periods` that fit, and all chunks with ids of those, the latest first.
    fn select_chunks(
        &self,
        Range { start, mut end }: Range<u64>,
        get_max_count: impl Fn(u64) -> usize,
    ) -> Result<(u64, Vec<IdChunk>), CheckpointError> {
        let (mut selected, mut total_count) = (Vec::new(), 0);
        while start < end && get_max_count(end - 1) > 0 {
            let group_start = start.max((end - 1) / GROUP_PERIODS * GROUP_PERIODS);
            let times_ms = group_start * PERIOD_MS..end * PERIOD_MS;
            let Some(mut chunks) = ignore_unavailable(self.journal.list_id_chunks(
                &self.source,
                self.width,
                times_ms,
            ))?
            else {
                break;
            };
            chunks.sort_by_key(|chunk| Reverse(chunk.last_time_ms));
            for chunk in chunks {
                let last_period = (chunk.last_time_ms / PERIOD_MS).min(end - 1);
                total_count += chunk.entry_count;
                if total_count > get_max_count(last_period) {
                    return Ok((last_period + 1, selected));
                }
                selected.push(chunk);
            }
            end = group_start;
        }
        Ok((end, selected))
    }
}
