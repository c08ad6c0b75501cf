//! The open holds, by id and by deadline.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use vsrlog::{ApplyContext, Deadline};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::change_log::{ChangeLog, ChangeNumber, StoredRow};
use crate::ledger::accounts::AccountRow;
use crate::ledger::checkpoint::{Group, TableGroup};
use crate::ledger::digest::mix_bits;
use crate::table::{grow_shard_early, prefetch, prefetch_buckets};
use crate::wire::{HoldSearch, MAX_BATCH_SIZE};

/// Bounds the memory of a merge.
pub(super) const GROUP_COUNT: usize = 16;
/// Growing one hash table of all holds would pause `apply`.
const SHARD_COUNT: usize = 1 << 10;
/// A listing runs on the apply thread, so it ends with the shard in which it has read this many holds.
const MAX_SCANNED_COUNT: usize = 16_384;
/// A shard of up to this capacity keeps its memory, so that batches of short holds do not resize it.
const MIN_SHRUNK_CAPACITY: usize = 128;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(in crate::ledger) struct OpenHold {
    pub(in crate::ledger) id: u128,
    pub(in crate::ledger) remaining_amount: u64,
    /// Zero if it never expires.
    pub(in crate::ledger) deadline_ns: u64,
    /// Of the debit and the credit account. They are equal in a tombstone.
    pub(in crate::ledger) rows: [AccountRow; 2],
    pub(in crate::ledger) ledger: u32,
    pub(in crate::ledger) code: u16,
    pub(in crate::ledger) reserved: u16,
}

/// It is the same on all replicas, so that any of them can continue a listing.
#[inline(always)]
fn get_shard_index(id: u128) -> usize {
    mix_bits(id as u64 ^ (id >> 64) as u64) as usize % SHARD_COUNT
}

impl OpenHold {
    pub(in crate::ledger) fn create_tombstone(id: u128) -> Self {
        Self { id, ..Self::default() }
    }
}

impl StoredRow for OpenHold {
    fn get_key(&self) -> u128 {
        self.id
    }

    fn get_group_index(&self) -> usize {
        get_shard_index(self.id) % GROUP_COUNT
    }

    fn get_group(index: usize) -> Group {
        TableGroup::Holds.get_group(index)
    }

    fn is_tombstone(&self) -> bool {
        self.rows[0] == self.rows[1]
    }
}

/// The holds with one deadline, which the holds of a batch usually share.
#[derive(Default)]
struct DeadlineGroup {
    /// In any order, and possibly repeated. Up to three quarters of them belong to closed holds.
    ids: Vec<u128>,
    hold_count: usize,
}

#[derive(Default)]
pub(in crate::ledger) struct HoldTable {
    /// Empty until the first insertion.
    shards: Vec<HashTable<(OpenHold, ChangeNumber)>>,
    hasher: RandomState,
    hold_count: u64,
    deadlines: BTreeMap<Deadline, DeadlineGroup>,
    /// The elements that `deadlines` has yet to gain (true) or to lose, in order.
    deadline_changes: Vec<((Deadline, u128), bool)>,
    total_amount: u128,
    changes: ChangeLog<OpenHold>,
}

impl HoldTable {
    pub(in crate::ledger) fn count_holds(&self) -> u64 {
        self.hold_count
    }

    pub(super) fn get_total_amount(&self) -> u128 {
        self.total_amount
    }

    /// Returns the index of the shard, and the hash.
    #[inline(always)]
    fn hash_id(&self, id: u128) -> (usize, u64) {
        (get_shard_index(id), self.hasher.hash_one(id))
    }

    /// Returns the next holds of `search` that satisfy `is_selected`, and the shard with which to continue, or 0.
    pub(in crate::ledger) fn list_holds(
        &self,
        search: HoldSearch,
        is_selected: impl Fn(&OpenHold) -> bool,
    ) -> (Vec<OpenHold>, usize) {
        let max_count = search.max_count.min(MAX_BATCH_SIZE as u64) as usize;
        let after =
            (search.after_id != 0).then(|| (get_shard_index(search.after_id), search.after_id));
        let first_index = (search.first_bucket as usize).max(after.map_or(0, |(index, _)| index));
        let (mut holds, mut scanned_count) = (Vec::new(), 0);
        for (index, shard) in self.shards.iter().enumerate().skip(first_index) {
            if holds.len() == max_count || scanned_count >= MAX_SCANNED_COUNT {
                return (holds, index);
            }
            let is_listed = |hold: &OpenHold| is_selected(hold) && after < Some((index, hold.id));
            let mut found = Vec::from_iter(shard.iter().map(|entry| entry.0).filter(is_listed));
            let free_count = max_count - holds.len();
            if found.len() > free_count {
                found.select_nth_unstable_by_key(free_count, |hold| hold.id);
                found.truncate(free_count);
            }
            found.sort_unstable_by_key(|hold| hold.id);
            holds.append(&mut found);
            scanned_count += shard.len();
        }
        (holds, 0)
    }

    /// Starts loading the holds with `ids`, or the buckets that they would get.
    #[inline(always)]
    pub(in crate::ledger) fn prefetch_holds(&self, ids: impl Iterator<Item = u128>) {
        let hashes = ids.map(|id| self.hash_id(id));
        prefetch_buckets(hashes.filter_map(|(index, hash)| Some((self.shards.get(index)?, hash))));
    }

    /// Also starts loading what a replacement of the hold needs.
    #[inline(always)]
    pub(in crate::ledger) fn find_hold(&self, id: u128) -> Option<OpenHold> {
        let (index, hash) = self.hash_id(id);
        let &(hold, number) = self.shards.get(index)?.find(hash, |entry| entry.0.id == id)?;
        self.changes.locate_change(number).into_iter().for_each(prefetch);
        Some(hold)
    }

    pub(in crate::ledger) fn find_next_deadline(&self) -> Option<Deadline> {
        self.deadlines.first_key_value().map(|(&deadline, _)| deadline)
    }

    /// Returns the open holds with `ids` that have `deadline`, in ascending order of their ids.
    fn list_open_holds(&self, deadline: Deadline, ids: &[u128]) -> Vec<OpenHold> {
        let holds = ids.iter().filter_map(|&id| self.find_hold(id));
        let mut holds = Vec::from_iter(holds.filter(|hold| hold.deadline_ns == deadline.0));
        holds.sort_unstable_by_key(|hold| hold.id);
        holds.dedup_by_key(|hold| hold.id);
        holds
    }

    /// Yields the holds whose deadline `context` has reached, ordered by that and then by id.
    pub(in crate::ledger) fn iter_expired_holds(
        &self,
        context: &ApplyContext,
    ) -> impl Iterator<Item = OpenHold> {
        let groups =
            self.deadlines.iter().take_while(|&(&deadline, _)| context.has_reached(deadline));
        groups.flat_map(|(&deadline, group)| self.list_open_holds(deadline, &group.ids))
    }

    /// Replaces the hold with `hold.id`, and returns the previous one. Either may be a tombstone.
    /// The deadlines change only in [`HoldTable::update_deadlines`], for which no reply needs to wait.
    #[inline(always)]
    pub(in crate::ledger) fn set_hold(&mut self, hold: OpenHold) -> OpenHold {
        self.replace_entry(hold, |changes, previous| changes.record_change(previous, hold))
    }

    #[inline]
    pub(in crate::ledger) fn update_deadlines(&mut self) {
        let mut all_changes = std::mem::take(&mut self.deadline_changes);
        for changes in all_changes.chunk_by(|first, second| first.0.0 == second.0.0) {
            let deadline = changes[0].0.0;
            let group = self.deadlines.entry(deadline).or_default();
            let added_ids = changes.iter().filter(|change| change.1).map(|change| change.0.1);
            let added_count = added_ids.clone().count();
            group.ids.reserve_exact(if group.ids.is_empty() { added_count } else { 0 });
            group.ids.extend(added_ids);
            group.hold_count = group.hold_count + added_count - (changes.len() - added_count);
            if group.hold_count == 0 {
                self.deadlines.remove(&deadline);
            } else if group.hold_count < group.ids.len() / 4 {
                // The table already has the later changes. A hold that they reopen is added again by them.
                let ids = std::mem::take(&mut group.ids);
                let ids = self.list_open_holds(deadline, &ids).iter().map(|hold| hold.id).collect();
                self.deadlines.entry(deadline).and_modify(|group| group.ids = ids);
            }
        }
        all_changes.clear();
        self.deadline_changes = all_changes;
    }

    /// Adds a hold that a checkpoint already has.
    pub(super) fn store_hold(&mut self, hold: OpenHold) {
        self.replace_entry(hold, |_, _| ChangeNumber::default());
        self.update_deadlines();
    }

    #[inline(always)]
    fn replace_entry(
        &mut self,
        hold: OpenHold,
        record_change: impl FnOnce(&mut ChangeLog<OpenHold>, Option<ChangeNumber>) -> ChangeNumber,
    ) -> OpenHold {
        let (index, hash) = self.hash_id(hold.id);
        if self.shards.is_empty() {
            self.shards.resize_with(SHARD_COUNT, HashTable::new);
        }
        let hash_entry = |entry: &(OpenHold, _)| self.hasher.hash_one(entry.0.id);
        let (previous, entry) =
            match self.shards[index].entry(hash, |entry| entry.0.id == hold.id, hash_entry) {
                Entry::Occupied(entry) => {
                    let (previous, entry) = entry.remove();
                    (Some(previous), entry)
                }
                Entry::Vacant(entry) => (None, entry),
            };
        let (previous, previous_number) = previous.unzip();
        let number = record_change(&mut self.changes, previous_number);
        if !hold.is_tombstone() {
            entry.insert((hold, number));
            self.hold_count += 1;
        }
        let shard = &mut self.shards[index];
        if shard.len() < shard.capacity() / 4 && shard.capacity() > MIN_SHRUNK_CAPACITY {
            shard.shrink_to_fit(hash_entry);
        } else if previous.is_none() {
            grow_shard_early(shard, (index, SHARD_COUNT), hash_entry);
        }
        self.hold_count -= u64::from(previous.is_some());
        let previous = previous.unwrap_or(OpenHold::create_tombstone(hold.id));
        let changes_deadline = previous.deadline_ns != hold.deadline_ns;
        if changes_deadline && previous.deadline_ns != 0 {
            self.deadline_changes.push(((Deadline(previous.deadline_ns), hold.id), false));
        }
        if changes_deadline && hold.deadline_ns != 0 {
            self.deadline_changes.push(((Deadline(hold.deadline_ns), hold.id), true));
        }
        self.total_amount += u128::from(hold.remaining_amount);
        self.total_amount -= u128::from(previous.remaining_amount);
        previous
    }

    pub(super) fn take_changes(&mut self) -> ChangeLog<OpenHold> {
        self.changes.take_changes()
    }
}
