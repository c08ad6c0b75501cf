//! The unique references: a queue in the order of their transfers, and a hash index of their numbers in it.
//!
//! All have the same age limit, so they expire from the front. A full page of the queue never changes, and has
//! the same bytes in memory as in a checkpoint.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use vsrlog::{Bytes, Checkpoint, CheckpointError, CheckpointWriter, Deadline};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::ledger::checkpoint::{TableGroup, build_format_error};
use crate::table::{grow_shard_early, prefetch_buckets, run_in_parallel};

/// The index has the low 32 bits of a number.
pub(in crate::ledger) const MAX_REFERENCE_COUNT: u64 = 1 << 31;
const PAGE_ENTRIES: u64 = 1 << 14;
/// Growing one hash table of all references would pause `apply`.
const SHARD_COUNT: usize = 1 << 14;
/// Without transfers, a timer forgets references this long after their age, so that an idle ledger has few ops.
const CLEANUP_DELAY_S: u64 = 60;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
struct Entry {
    reference: u128,
    transfer_id: u128,
    ledger: u32,
    /// The running time of its transfer, rounded up.
    time_s: u32,
}

/// With the hash, a table grows without reading entries.
#[derive(Clone, Copy, PartialEq)]
struct Slot {
    hash: u32,
    low_number_bits: u32,
}

/// A table uses both the lowest and the highest bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

fn compose_page_key(page_number: u64) -> u128 {
    TableGroup::References.get_group(0).compose_key(0, page_number.into())
}

#[derive(Default)]
pub(in crate::ledger) struct ReferenceTable {
    /// The entries that are remembered.
    numbers: Range<u64>,
    /// The index and the pages have the entries from this one on. They drop the forgotten ones gradually.
    first_indexed_number: u64,
    /// The end of `numbers` at the latest capture.
    captured_end_number: u64,
    full_pages: VecDeque<Bytes>,
    open_page: Vec<u8>,
    /// Empty until the first insertion.
    shards: Vec<HashTable<Slot>>,
    hasher: RandomState,
}

pub(super) struct ReferenceSnapshot {
    first_page_number: u64,
    /// The pages that have changed, with their numbers.
    pages: Vec<(u64, Bytes)>,
}

impl ReferenceTable {
    pub(in crate::ledger) fn count_references(&self) -> u64 {
        self.numbers.end - self.numbers.start
    }

    pub(super) fn get_numbers(&self) -> Range<u64> {
        self.numbers.clone()
    }

    fn find_full_page(&self, page_number: u64) -> Option<&Bytes> {
        self.full_pages.get((page_number - self.first_indexed_number / PAGE_ENTRIES) as usize)
    }

    fn get_entry(&self, number: u64) -> Entry {
        let page =
            self.find_full_page(number / PAGE_ENTRIES).map_or(&*self.open_page, |bytes| bytes);
        let offset = (number % PAGE_ENTRIES) as usize * size_of::<Entry>();
        Entry::read_from_prefix(&page[offset..]).expect("the page has the entry").0
    }

    /// Returns the index of the shard, and the hash in it.
    #[inline(always)]
    fn hash_key(&self, ledger: u32, reference: u128) -> (usize, u32) {
        let hash = self.hasher.hash_one((ledger, reference));
        ((hash >> 32) as usize % SHARD_COUNT, hash as u32)
    }

    /// Returns the index of the shard of `entry`, which has `number`, and its slot.
    #[inline(always)]
    fn locate_slot(&mut self, number: u64, entry: Entry) -> (usize, Slot) {
        let Entry { ledger, reference, .. } = entry;
        let (index, hash) = self.hash_key(ledger, reference);
        if self.shards.is_empty() {
            self.shards.resize_with(SHARD_COUNT, HashTable::new);
        }
        (index, Slot { hash, low_number_bits: number as u32 })
    }

    #[inline(always)]
    fn insert_slot(&mut self, number: u64, entry: Entry) {
        let (index, slot) = self.locate_slot(number, entry);
        let (shard, hash_slot) = (&mut self.shards[index], |slot: &Slot| widen_hash(slot.hash));
        shard.insert_unique(widen_hash(slot.hash), slot, hash_slot);
        grow_shard_early(shard, (index, SHARD_COUNT), hash_slot);
    }

    fn remove_slot(&mut self, number: u64) {
        let (index, slot) = self.locate_slot(number, self.get_entry(number));
        let shard = &mut self.shards[index];
        let entry = shard.find_entry(widen_hash(slot.hash), |other| *other == slot);
        entry.ok().expect("the entry is indexed").remove();
        if shard.len() < shard.capacity() / 8 {
            shard.shrink_to_fit(|slot| widen_hash(slot.hash));
        }
    }

    /// Starts loading the slots of `keys`, each of which is a ledger and a reference.
    #[inline(always)]
    pub(in crate::ledger) fn prefetch_slots(&self, keys: impl Iterator<Item = (u32, u128)>) {
        let hashes = keys.map(|(ledger, reference)| self.hash_key(ledger, reference));
        prefetch_buckets(
            hashes.filter_map(|(index, hash)| Some((self.shards.get(index)?, widen_hash(hash)))),
        );
    }

    /// Returns the id of the transfer that has a remembered reference.
    #[inline]
    pub(in crate::ledger) fn find_transfer_id(&self, ledger: u32, reference: u128) -> Option<u128> {
        let (index, hash) = self.hash_key(ledger, reference);
        let slots = self.shards.get(index)?.iter_hash(widen_hash(hash));
        let first_number = self.first_indexed_number;
        (slots.filter(|slot| slot.hash == hash))
            .map(|slot| {
                first_number + u64::from(slot.low_number_bits.wrapping_sub(first_number as u32))
            })
            .filter(|number| self.numbers.contains(number))
            .map(|number| self.get_entry(number))
            .find(|entry| (entry.ledger, entry.reference) == (ledger, reference))
            .map(|entry| entry.transfer_id)
    }

    /// Adds a reference that is not remembered.
    pub(in crate::ledger) fn append_reference(
        &mut self,
        ledger: u32,
        reference: u128,
        transfer_id: u128,
        running_time: Duration,
    ) {
        let time_s =
            running_time.as_secs().saturating_add(u64::from(running_time.subsec_nanos() > 0));
        let time_s = time_s.try_into().unwrap_or(u32::MAX);
        let entry = Entry { reference, transfer_id, ledger, time_s };
        self.open_page.extend_from_slice(entry.as_bytes());
        self.insert_slot(self.numbers.end, entry);
        self.numbers.end += 1;
        if self.numbers.end.is_multiple_of(PAGE_ENTRIES) {
            let next_page = Vec::with_capacity(self.open_page.len());
            let page = std::mem::replace(&mut self.open_page, next_page);
            self.full_pages.push_back(page.into_boxed_slice().into());
        }
    }

    /// Reverts the latest [`ReferenceTable::append_reference`] of the current request.
    pub(in crate::ledger) fn remove_last_reference(&mut self) {
        if self.open_page.is_empty() {
            self.open_page = self.full_pages.pop_back().expect("an entry was appended").into();
        }
        self.numbers.end -= 1;
        self.remove_slot(self.numbers.end);
        self.open_page.truncate(self.open_page.len() - size_of::<Entry>());
    }

    /// Forgets all references that have reached `age_s`, and frees the memory of more than `item_count` of them.
    #[inline]
    pub(super) fn expire_references(
        &mut self,
        running_time: Duration,
        age_s: u64,
        item_count: usize,
    ) {
        if self.first_indexed_number == self.numbers.end {
            return;
        }
        let has_expired = |number| {
            u64::from(self.get_entry(number).time_s).saturating_add(age_s) <= running_time.as_secs()
        };
        let Range { mut start, mut end } = self.get_numbers();
        if start < end && has_expired(start) {
            while start < end {
                let middle = start.midpoint(end);
                if has_expired(middle) { start = middle + 1 } else { end = middle }
            }
        }
        self.numbers.start = start;
        for number in (self.first_indexed_number..start).take(2 * item_count) {
            self.remove_slot(number);
            self.first_indexed_number += 1;
            if self.first_indexed_number.is_multiple_of(PAGE_ENTRIES) {
                self.full_pages.pop_front();
            }
        }
    }

    pub(super) fn find_cleanup_deadline(&self, age_s: u64) -> Option<Deadline> {
        let time_s = u64::from(self.get_entry(self.get_numbers().next()?).time_s);
        let deadline_s = (time_s + CLEANUP_DELAY_S).checked_add(age_s)?;
        deadline_s.checked_mul(1_000_000_000).map(Deadline)
    }

    pub(super) fn capture_changes(&mut self) -> ReferenceSnapshot {
        let Range { start, end } = self.get_numbers();
        let stored_end = std::mem::replace(&mut self.captured_end_number, end);
        let share_page = |number| {
            let page = self.find_full_page(number).cloned();
            (number, page.unwrap_or_else(|| Bytes::copy_from_slice(&self.open_page)))
        };
        let end_page_number = if stored_end == end { 0 } else { end.div_ceil(PAGE_ENTRIES) };
        let pages = (start.max(stored_end) / PAGE_ENTRIES..end_page_number).map(share_page);
        ReferenceSnapshot { first_page_number: start / PAGE_ENTRIES, pages: pages.collect() }
    }

    pub(super) fn read_from(
        checkpoint: &Checkpoint,
        numbers: Range<u64>,
    ) -> Result<Self, CheckpointError> {
        let first_page_number = numbers.start / PAGE_ENTRIES;
        let read_page = |(): &mut (), index: usize| {
            let page_number = first_page_number + index as u64;
            let entry_count = PAGE_ENTRIES.min(numbers.end - page_number * PAGE_ENTRIES);
            let key = compose_page_key(page_number);
            Some(checkpoint.read_pinned_chunk(key)?)
                .filter(|page| page.len() == entry_count as usize * size_of::<Entry>())
                .ok_or_else(|| build_format_error(key))
        };
        let page_count = numbers.end.div_ceil(PAGE_ENTRIES) - first_page_number;
        let mut pages = run_in_parallel(page_count as usize, read_page)?;
        let open_page = pages.pop_if(|_| !numbers.end.is_multiple_of(PAGE_ENTRIES));
        let mut table = Self {
            first_indexed_number: numbers.start,
            captured_end_number: numbers.end,
            numbers,
            full_pages: pages.into(),
            open_page: open_page.unwrap_or_default().into(),
            ..Self::default()
        };
        table.get_numbers().for_each(|number| table.insert_slot(number, table.get_entry(number)));
        Ok(table)
    }
}

impl ReferenceSnapshot {
    pub(super) fn write_chunks(
        &self,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<(), CheckpointError> {
        if let Some(last_expired_number) = self.first_page_number.checked_sub(1) {
            let keys = compose_page_key(0)..=compose_page_key(last_expired_number);
            writer.get_previous().iter_chunks(keys).for_each(|(key, _)| writer.remove_chunk(key));
        }
        self.pages.iter().try_for_each(|(number, page)| {
            writer.write_pinned_chunk(compose_page_key(*number), page.clone())
        })
    }
}
