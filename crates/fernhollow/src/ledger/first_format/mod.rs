//! The transfers that release 0.1.0 stored, in disk format 1.
//!
//! That release kept records sorted by id, without timestamps and raw fields, and discarded them when
//! they left the window. Its chunks stay ordinary chunks, which never change again. What its log still
//! held at the upgrade is added as *imports*. `journal/first-format-history.md` has the reasons.

mod catalog;
mod id_chunks;
mod id_writer;
mod reader;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use vsrlog::CheckpointWriter;

pub(super) use self::catalog::SharedCatalog;
use self::id_chunks::Tier;
pub(super) use self::id_chunks::{decode_ids, find_records, list_chunks};
pub(super) use self::id_writer::write_records;
use super::Counters;
use super::checkpoint::ChunkKind;
use super::history::IdWindow;

/// Describes the last checkpoint in the first format.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FirstFormatIds {
    pub(super) last_op: u64,
    /// The timestamp of `last_op`.
    timestamp_ns: u64,
    window_start_ms: u64,
    last_id_time_ms: u64,
    /// The ids in the window.
    record_count: u64,
    /// With repetitions.
    pub(super) transfer_count: u64,
    ok_transfer_count: u64,
}

impl FirstFormatIds {
    pub(super) fn new(counters: &Counters, window: &IdWindow) -> Self {
        Self {
            last_op: counters.write_op,
            timestamp_ns: counters.timestamp_ns,
            window_start_ms: window.start_ms,
            last_id_time_ms: window.last_id_time_ms,
            record_count: window.record_count,
            transfer_count: counters.transfer_count,
            ok_transfer_count: counters.ok_transfer_count,
        }
    }

    /// Returns a range that contains the time of each stored id. A group expires only as a whole.
    pub(super) fn get_id_times_ms(&self) -> RangeInclusive<u64> {
        self.window_start_ms.saturating_sub(Tier::Sparse.get_group_ms())..=self.last_id_time_ms
    }

    /// Returns whether the counters alone prove that no record was discarded.
    fn has_all_records(&self) -> bool {
        self.record_count == self.transfer_count
    }

    /// Each discarded id has an earlier time.
    pub(super) fn get_discarded_end_ms(&self) -> u64 {
        if self.has_all_records() { 0 } else { self.window_start_ms.min(self.last_id_time_ms + 1) }
    }

    fn get_id_keys() -> RangeInclusive<u128> {
        *ChunkKind::FirstDenseIds.get_keys().start()..=*ChunkKind::FirstSparseIds.get_keys().end()
    }

    /// Removes the records and their imports.
    pub(super) fn remove_chunks(writer: &mut CheckpointWriter<'_>) {
        for keys in [Self::get_id_keys(), ChunkKind::Imports.get_keys()] {
            writer.get_previous().iter_chunks(keys).for_each(|(key, _)| writer.remove_chunk(key));
        }
    }
}
