//! The current state: that of the last checkpoint under two layers of changes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeSet;

use super::StoreSnapshot;
use super::changes::{Changes, SpillPolicy};
use super::events::EventCache;
use super::page::{MergedEntries, compute_successor};
use super::version::Version;

/// A scan that skips this many removed keys records their range, so that taking the first entry of a queue does not
/// become slower with each removal.
const MIN_RECORDED_REMOVAL_COUNT: usize = 8;

/// The state of all [`Table`](super::Table)s, including the changes of the current request.
pub struct Transaction {
    version: Arc<Version>,
    /// Those of the snapshot that is being written.
    captured_changes: Arc<Changes>,
    changes: Changes,
    /// A cache of ranges that have no entry.
    empty_ranges: RefCell<RangeSet<Bytes>>,
    /// The tables whose stored entries have been decoded since the restore, before the first write.
    pub(super) checked_table_ids: BTreeSet<u8>,
    pub(super) event_cache: EventCache,
    pub(super) spill_policy: SpillPolicy,
}

impl Transaction {
    pub(super) fn new(version: Arc<Version>, spill_policy: SpillPolicy) -> Self {
        let (captured_changes, changes, empty_ranges, checked_table_ids, event_cache) =
            Default::default();
        Self {
            version,
            captured_changes,
            changes,
            empty_ranges,
            checked_table_ids,
            event_cache,
            spill_policy,
        }
    }

    /// Returns the size of the changes since the last capture.
    pub(super) fn get_uncaptured_bytes(&self) -> usize {
        self.changes.get_total_bytes()
    }

    pub(super) fn capture_changes(&mut self) -> Arc<Changes> {
        self.captured_changes = Arc::new(std::mem::take(&mut self.changes));
        Arc::clone(&self.captured_changes)
    }

    /// `version` includes the captured changes.
    pub(super) fn adopt_version(&mut self, version: Arc<Version>) {
        (self.version, self.captured_changes) = (version, Arc::default());
        self.empty_ranges.take();
    }

    pub(super) fn set_value(&mut self, key: Bytes, value: Vec<u8>) {
        let empty_ranges = self.empty_ranges.get_mut();
        if empty_ranges.contains(&key) {
            empty_ranges.remove(key.clone()..compute_successor(&key));
        }
        self.changes.insert_change((key, Some(value.into_boxed_slice().into())));
        self.changes.spill_excess(&self.spill_policy);
    }

    pub(super) fn remove_key(&mut self, key: Bytes) {
        self.changes.insert_change((key, None));
        self.changes.spill_excess(&self.spill_policy);
    }

    pub(super) fn find_value(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        for layer in self.list_layers() {
            if let Some(value) = layer.find_change(key)? {
                return Ok(value);
            }
        }
        self.version.find_value(key)
    }

    /// Iterates over the entries from `start` on and before `end`. It ends after an error.
    pub(super) fn iter_entries(
        &self,
        start: Bytes,
        end: Bytes,
    ) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> {
        let (mut start, mut entries) = (Some(start), None);
        std::iter::from_fn(move || {
            let entry = self.find_next_entry(start.take()?, &end, &mut entries).transpose()?;
            start = entry.as_ref().ok().map(|(key, _)| compute_successor(key));
            Some(entry)
        })
    }

    /// `entries` is `None`, or continues at `start`.
    fn find_next_entry<'a>(
        &'a self,
        start: Bytes,
        end: &Bytes,
        entries: &mut Option<MergedEntries<'a>>,
    ) -> io::Result<Option<(Bytes, Bytes)>> {
        let mut empty_ranges = self.empty_ranges.borrow_mut();
        let (mut position, mut removal_count) = (start.clone(), 0);
        let entry = loop {
            if let Some(range) = empty_ranges.get(&position) {
                (position, *entries) = (range.end.clone(), None);
            }
            if position >= *end {
                break None;
            }
            let entries = match entries {
                Some(entries) => entries,
                None => entries.insert(MergedEntries::new(
                    &*self.version,
                    &self.list_layers(),
                    &position,
                    end,
                )?),
            };
            match entries.take_entry()? {
                Some((key, Some(value))) => break Some((key, value)),
                Some((key, None)) => (position, removal_count) = (key, removal_count + 1),
                None => break None,
            }
        };
        if removal_count >= MIN_RECORDED_REMOVAL_COUNT {
            // A slice would keep a whole block of a spill file in memory.
            let end = Bytes::copy_from_slice(entry.as_ref().map_or(end, |(key, _)| key));
            empty_ranges.insert(start..end);
        }
        Ok(entry)
    }

    /// The newest is first.
    fn list_layers(&self) -> [&Changes; 2] {
        [&self.changes, &self.captured_changes]
    }
}
