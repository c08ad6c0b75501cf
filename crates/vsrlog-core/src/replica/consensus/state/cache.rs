//! The most recent entries of the log, in memory.

use std::collections::VecDeque;

use vsrlog_format::entry::{Entry, EntryKind, EntryRange};
use vsrlog_format::types::OpNumber;

/// Consecutive entries that end at the head of the log.
#[derive(Clone, Debug, Default)]
pub(super) struct EntryCache {
    ranges: VecDeque<EntryRange>,
    total_bytes: usize,
    /// The requests among `ranges` whose bodies have at least `large_request_bytes`.
    large_requests: VecDeque<Entry>,
    large_request_bytes: usize,
}

impl EntryCache {
    pub(super) fn new(large_request_bytes: usize) -> Self {
        Self { large_request_bytes, ..Self::default() }
    }

    pub(super) fn find_large_request_after(&self, op: OpNumber) -> Option<&Entry> {
        self.large_requests
            .get(self.large_requests.partition_point(|entry| entry.get_header().op <= op))
    }

    pub(super) fn get_first_op(&self) -> Option<OpNumber> {
        self.ranges.front().map(EntryRange::get_first_op)
    }

    pub(super) fn push_range(&mut self, entries: EntryRange) {
        self.total_bytes += entries.compute_encoded_size();
        let is_large = |entry: &&Entry| {
            entry.get_body().len() >= self.large_request_bytes
                && entry.get_header().kind == EntryKind::Request
        };
        self.large_requests.extend(entries.iter().filter(is_large).cloned());
        self.ranges.push_back(entries);
    }

    pub(super) fn truncate_after(&mut self, op: OpNumber) {
        while let Some(entries) = self.ranges.pop_back_if(|entries| entries.get_last_op() > op) {
            self.total_bytes -= entries.compute_encoded_size();
            while self
                .large_requests
                .pop_back_if(|entry| entry.get_header().op >= entries.get_first_op())
                .is_some()
            {}
            if let Some(prefix) = entries.slice_ops(OpNumber(0), op) {
                self.push_range(prefix);
            }
        }
    }

    /// Evicts the oldest ranges down to `max_bytes`. Entries above `synced_op` have no other copy
    /// on this replica, and stay.
    pub(super) fn evict_ranges(&mut self, max_bytes: usize, synced_op: OpNumber) {
        while self.total_bytes > max_bytes
            && let Some(entries) =
                self.ranges.pop_front_if(|range| range.get_last_op() <= synced_op)
        {
            self.total_bytes -= entries.compute_encoded_size();
            while self
                .large_requests
                .pop_front_if(|entry| entry.get_header().op <= entries.get_last_op())
                .is_some()
            {}
        }
    }

    /// Returns entries from `first_op` up to at most `last_op` and, unless it is a single entry,
    /// `max_bytes`. Returns `None` if `first_op` is not cached.
    pub(super) fn find_entries(
        &self,
        first_op: OpNumber,
        last_op: OpNumber,
        max_bytes: usize,
    ) -> Option<EntryRange> {
        let index = self.ranges.partition_point(|entries| entries.get_last_op() < first_op);
        let first_range =
            self.ranges.get(index).filter(|range| range.get_first_op() <= first_op)?;
        let skipped_count = first_op.count_since(first_range.get_first_op()) as usize;
        let candidates = (first_range[skipped_count..].iter())
            .chain(self.ranges.range(index + 1..).flat_map(|entries| entries.iter()))
            .take_while(|entry| entry.get_header().op <= last_op);
        let mut total_bytes = 0;
        let is_within_limit = |entry: &&Entry| {
            total_bytes += entry.get_encoded_size();
            total_bytes <= max_bytes
        };
        let entry_count = candidates.clone().take_while(is_within_limit).count().max(1);
        if skipped_count + entry_count <= first_range.len() {
            return first_range.slice_ops(first_op, first_op + (entry_count as u64 - 1));
        }
        let entries = candidates.take(entry_count).cloned().collect();
        // If a peer's entries do not continue those before them, storage refuses to write them.
        EntryRange::new(entries).ok()
    }
}
