//! A hash table for tens of millions of rows keyed by a 128-bit id. It exists because a replay is
//! bound by cache misses: unlike `HashMap`, it can load the memory of many lookups at once.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

const MIN_SLOT_COUNT: usize = 16;

pub(super) trait Row {
    fn get_id(&self) -> u128;
}

/// An empty slot has `row_number` 0; otherwise the row's index is `row_number - 1`.
#[derive(Clone, Copy, Default)]
struct Slot {
    hash: u32,
    row_number: u32,
}

/// Rows in order of insertion, and an index with linear probing that is at most 3/4 full.
pub(super) struct IdTable<R> {
    slots: Vec<Slot>,
    rows: Vec<R>,
}

impl<R: Row> Default for IdTable<R> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

fn hash_id(id: u128) -> u32 {
    FixedState::default().hash_one(id) as u32
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "std has no safe prefetch")]
fn prefetch_value<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch does not change the program's state.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_value<T>(_value: &T) {}

impl<R: Row> IdTable<R> {
    /// Returns a table that holds `row_count` rows without growing.
    pub(super) fn with_capacity(row_count: usize) -> Self {
        let slot_count = (row_count / 3 * 4).next_power_of_two().max(MIN_SLOT_COUNT);
        Self { slots: vec![Slot::default(); slot_count], rows: Vec::with_capacity(row_count) }
    }

    pub(super) fn get_rows(&self) -> &[R] {
        &self.rows
    }

    pub(super) fn get_row_mut(&mut self, row_index: usize) -> &mut R {
        &mut self.rows[row_index]
    }

    pub(super) fn find_index(&self, id: u128) -> Option<usize> {
        self.iterate_candidates(hash_id(id)).find(|&index| self.rows[index].get_id() == id)
    }

    pub(super) fn find_row(&self, id: u128) -> Option<&R> {
        self.find_index(id).map(|index| &self.rows[index])
    }

    /// Adds a row whose id is not in the table.
    pub(super) fn insert_row(&mut self, row: R) {
        if self.rows.len() >= self.slots.len() / 4 * 3 {
            let larger = vec![Slot::default(); self.slots.len() * 2];
            let slots = std::mem::replace(&mut self.slots, larger);
            for slot in slots.into_iter().filter(|slot| slot.row_number != 0) {
                self.insert_slot(slot);
            }
        }
        let hash = hash_id(row.get_id());
        self.rows.push(row);
        let row_number = self.rows.len().try_into().expect("the ledger's limits fit 32 bits");
        self.insert_slot(Slot { hash, row_number });
    }

    /// Starts to load the slot of `id` into the cache.
    pub(super) fn prefetch_slot(&self, id: u128) {
        prefetch_value(&self.slots[hash_id(id) as usize & (self.slots.len() - 1)]);
    }

    /// Starts to load the row of `id`, whose slot should already be in the cache.
    pub(super) fn prefetch_row(&self, id: u128) {
        if let Some(index) = self.iterate_candidates(hash_id(id)).next() {
            prefetch_value(&self.rows[index]);
        }
    }

    fn iterate_candidates(&self, hash: u32) -> impl Iterator<Item = usize> {
        let mask = self.slots.len() - 1;
        (hash as usize..)
            .map(move |index| self.slots[index & mask])
            .take_while(|slot| slot.row_number != 0)
            .filter(move |slot| slot.hash == hash)
            .map(|slot| slot.row_number as usize - 1)
    }

    fn insert_slot(&mut self, slot: Slot) {
        let mask = self.slots.len() - 1;
        let mut index = slot.hash as usize & mask;
        while self.slots[index].row_number != 0 {
            index = (index + 1) & mask;
        }
        self.slots[index] = slot;
    }
}
