//! The chunk index in memory: which chunk is where, what is free, and what the disk does not know.
//!
//! Each chunk has a *slot* in a *page*, which is one block of the index files. The blocks of a
//! removed chunk become free only when its page has been saved. A chunk that is listed after a crash
//! has therefore not been overwritten, and a new checkpoint may rely on it without reading it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};

use vsrlog_checkpoint::checkpoint::block::count_chunk_blocks;
use vsrlog_checkpoint::checkpoint::{ChunkId, MAX_CHUNK_SIZE};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::allocator::BlockAllocator;

pub(super) const SLOTS_PER_PAGE: usize = 84;

/// The default is an unused slot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout,
)]
#[repr(C)]
pub(super) struct Slot {
    pub(super) id: ChunkId,
    pub(super) first_block: u64,
}

impl Slot {
    pub(super) fn get_blocks(&self) -> Range<u64> {
        self.first_block..self.first_block.saturating_add(count_chunk_blocks(self.id))
    }
}

/// One stored copy of a chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct ChunkHandle {
    slot_index: u32,
    /// Distinguishes a chunk from a later copy of it in the same slot.
    write_number: u32,
    /// Whether the last read failed with a medium error, which may be transient.
    pub(super) is_unreadable: bool,
}

/// A slot and blocks that are set aside for a write in progress.
pub(super) struct Reservation {
    slot_index: u32,
    pub(super) blocks: Range<u64>,
}

/// What differs from the index files.
#[derive(Default)]
pub(super) struct Changes {
    pub(super) dirty_pages: BTreeSet<usize>,
    /// The blocks of removed chunks.
    pub(super) removed_blocks: Vec<Range<u64>>,
}

#[derive(Default)]
pub(super) struct ChunkTable {
    handles: BTreeMap<ChunkId, ChunkHandle>,
    /// Whole pages.
    slots: Vec<Slot>,
    free_slots: BTreeSet<u32>,
    write_count: u32,
    pub(super) allocator: BlockAllocator,
    /// The blocks that a quarantined page may list. They are not allocated.
    quarantined_blocks: Vec<Range<u64>>,
    pub(super) changes: Changes,
}

impl ChunkTable {
    /// Builds the table from stored `slots`, for a chunk file of `block_count` blocks.
    ///
    /// Pages of different ages can name a chunk or a block twice. The page with the higher value in
    /// `sequences` then wins, and the other slot is cleared, as is one beyond the end of the file.
    pub(super) fn from_slots(slots: Vec<Slot>, sequences: &[u64], block_count: u64) -> Self {
        let get_slot = |index: u32| &slots[index as usize];
        let get_sequence = |index: u32| sequences[index as usize / SLOTS_PER_PAGE];
        let mut used: Vec<(ChunkId, u32)> = (slots.iter().zip(0..))
            .filter(|(slot, _)| **slot != Slot::default())
            .filter(|(slot, _)| slot.id.size <= MAX_CHUNK_SIZE as u64)
            .filter(|(slot, _)| slot.get_blocks().end <= block_count)
            .map(|(slot, index)| (slot.id, index))
            .collect();
        used.sort_unstable_by(|a, b| {
            let get_age = |index| (Reverse(get_sequence(index)), index);
            a.0.cmp(&b.0).then_with(|| get_age(a.1).cmp(&get_age(b.1)))
        });
        used.dedup_by_key(|(id, _)| *id);

        let mut extents: Vec<(Range<u64>, u32)> =
            used.iter().map(|&(_, index)| (get_slot(index).get_blocks(), index)).collect();
        extents.sort_unstable_by_key(|(blocks, index)| (blocks.start, *index));
        extents.dedup_by(|next, kept| {
            let overlaps = next.0.start < kept.0.end;
            if overlaps && get_sequence(next.1) > get_sequence(kept.1) {
                std::mem::swap(next, kept);
            }
            overlaps
        });

        let mut table = Self::default();
        let (mut is_kept, mut end) = (vec![false; slots.len()], 0);
        for (blocks, index) in extents {
            table.allocator.free_blocks(end..blocks.start);
            (is_kept[index as usize], end) = (true, blocks.end);
        }
        table.allocator.free_blocks(end..block_count);
        used.retain(|&(_, index)| is_kept[index as usize]);
        let to_handle = |(id, slot_index)| {
            (id, ChunkHandle { slot_index, write_number: 0, is_unreadable: false })
        };
        table.handles = used.into_iter().map(to_handle).collect();
        table.slots = slots;
        for (index, _) in (0..).zip(is_kept).filter(|(_, is_kept)| !is_kept) {
            table.set_slot(index, Slot::default());
            table.free_slots.insert(index);
        }
        table
    }

    /// Withholds from allocation the slots of `page_indexes`, whose content is unknown, and all unlisted blocks.
    pub(super) fn quarantine_pages(&mut self, page_indexes: &BTreeSet<usize>) {
        if !page_indexes.is_empty() {
            self.free_slots
                .retain(|&slot| !page_indexes.contains(&(slot as usize / SLOTS_PER_PAGE)));
            self.quarantined_blocks.extend(std::mem::take(&mut self.allocator).iter_ranges());
        }
    }

    /// Ends the quarantine of page `page_index`, and adds those of its stored `slots` that conflict with no other.
    pub(super) fn restore_page(&mut self, page_index: usize, slots: &[Slot; SLOTS_PER_PAGE]) {
        for (slot_index, &slot) in ((page_index * SLOTS_PER_PAGE) as u32..).zip(slots) {
            self.slots[slot_index as usize] = slot;
            if slot != Slot::default()
                && slot.id.size <= MAX_CHUNK_SIZE as u64
                && !self.handles.contains_key(&slot.id)
                && self.take_quarantined_blocks(slot.get_blocks())
            {
                self.insert_chunk(slot.id, Reservation { slot_index, blocks: slot.get_blocks() });
            } else {
                self.set_slot(slot_index, Slot::default());
                self.free_slots.insert(slot_index);
            }
        }
    }

    /// Removes `blocks` from the quarantine if all of them are in it, and returns whether it did.
    fn take_quarantined_blocks(&mut self, blocks: Range<u64>) -> bool {
        let contains_blocks =
            |range: &Range<u64>| range.start <= blocks.start && blocks.end <= range.end;
        let Some(index) = self.quarantined_blocks.iter().position(contains_blocks) else {
            return false;
        };
        let range = self.quarantined_blocks.swap_remove(index);
        let remainders = [range.start..blocks.start, blocks.end..range.end];
        self.quarantined_blocks.extend(remainders.into_iter().filter(|range| !range.is_empty()));
        true
    }

    /// Lets the next save free the quarantined blocks.
    pub(super) fn release_quarantined_blocks(&mut self) {
        self.changes.removed_blocks.append(&mut self.quarantined_blocks);
    }

    pub(super) fn find_chunk(&self, id: ChunkId) -> Option<(ChunkHandle, Range<u64>)> {
        let handle = *self.handles.get(&id)?;
        Some((handle, self.slots[handle.slot_index as usize].get_blocks()))
    }

    pub(super) fn contains_chunk(&self, id: ChunkId) -> bool {
        self.handles.get(&id).is_some_and(|handle| !handle.is_unreadable)
    }

    /// Records the outcome of a read of chunk `id`, unless `handle` is outdated. Returns whether it did.
    pub(super) fn set_unreadable(
        &mut self,
        id: ChunkId,
        handle: ChunkHandle,
        is_unreadable: bool,
    ) -> bool {
        let current = self.handles.get_mut(&id).filter(|current| **current == handle);
        current.map(|current| current.is_unreadable = is_unreadable).is_some()
    }

    /// Returns the stored chunks after `previous` in ascending order.
    pub(super) fn iter_chunks(&self, previous: ChunkId) -> impl Iterator<Item = ChunkId> {
        self.handles.range((Bound::Excluded(previous), Bound::Unbounded)).map(|(id, _)| *id)
    }

    pub(super) fn get_page(&self, page_index: usize) -> &[Slot] {
        &self.slots[page_index * SLOTS_PER_PAGE..][..SLOTS_PER_PAGE]
    }

    pub(super) fn count_pages(&self) -> usize {
        self.slots.len() / SLOTS_PER_PAGE
    }

    pub(super) fn has_free_slot(&self) -> bool {
        !self.free_slots.is_empty()
    }

    /// Adds unused slots up to a total of `page_count` pages.
    pub(super) fn extend_pages(&mut self, page_count: usize) {
        let slot_count = page_count * SLOTS_PER_PAGE;
        self.free_slots.extend(self.slots.len() as u32..slot_count as u32);
        self.slots.resize(slot_count, Slot::default());
    }

    pub(super) fn reserve_space(&mut self, block_count: u64) -> Option<Reservation> {
        self.free_slots.first()?;
        let blocks = self.allocator.allocate_blocks(block_count)?;
        Some(Reservation { slot_index: self.free_slots.pop_first()?, blocks })
    }

    pub(super) fn cancel_reservation(&mut self, reservation: Reservation) {
        self.free_slots.insert(reservation.slot_index);
        self.allocator.free_blocks(reservation.blocks);
    }

    /// Adds chunk `id`, which is durable in the blocks of `reservation`, unless another thread has.
    pub(super) fn insert_chunk(&mut self, id: ChunkId, reservation: Reservation) {
        if self.contains_chunk(id) {
            return self.cancel_reservation(reservation);
        }
        self.remove_chunk(id);
        let Reservation { slot_index, blocks } = reservation;
        self.write_count = self.write_count.wrapping_add(1);
        self.handles.insert(
            id,
            ChunkHandle { slot_index, write_number: self.write_count, is_unreadable: false },
        );
        self.set_slot(slot_index, Slot { id, first_block: blocks.start });
    }

    /// Removes chunk `id` if its last read failed, and returns whether it did.
    pub(super) fn remove_unreadable_chunk(&mut self, id: ChunkId) -> bool {
        let is_unreadable = self.handles.get(&id).is_some_and(|handle| handle.is_unreadable);
        if is_unreadable {
            self.remove_chunk(id);
        }
        is_unreadable
    }

    pub(super) fn remove_chunk(&mut self, id: ChunkId) {
        if let Some(ChunkHandle { slot_index, .. }) = self.handles.remove(&id) {
            self.changes.removed_blocks.push(self.slots[slot_index as usize].get_blocks());
            self.set_slot(slot_index, Slot::default());
            self.free_slots.insert(slot_index);
        }
    }

    fn set_slot(&mut self, slot_index: u32, slot: Slot) {
        if std::mem::replace(&mut self.slots[slot_index as usize], slot) != slot {
            self.changes.dirty_pages.insert(slot_index as usize / SLOTS_PER_PAGE);
        }
    }
}
