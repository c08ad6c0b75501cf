//! The id window: which transfer ids are outside it, new, or repeated.
//!
//! The state machine refuses every id outside the window. The client then gives a repeated one its first
//! answer, so the ids below the window are kept too.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::{ID_BUDGET, PREFETCH_ITEM_COUNT};
use crate::records::Transfer;
use crate::verifier::table::{IdTable, Row};

pub(super) const PERIOD_MS: u64 = 4096;
const WINDOW_PAST_MS: u64 = 86_400_000;
const MIN_WINDOW_PAST_MS: u64 = 10_000;
const BUDGET_BYTES_PER_ID: u64 = 40;
const WINDOW_FUTURE_MS: u64 = 60_000;

/// What the window knows about one transfer. Periods are numbered from 0 in the order of their
/// first ids, and so are the ids of each period.
#[derive(Clone, Copy)]
pub(in crate::verifier) enum IdClass {
    Reserved,
    OutOfWindow,
    /// Without a period, the id does not occur again, and is only counted.
    New {
        period_number: Option<u32>,
    },
    Repeated {
        period_number: u32,
        id_number: u32,
        has_equal_fields: bool,
    },
}

/// Packed to 24 bytes, because a run may have many millions.
#[repr(Rust, packed(8))]
struct RememberedId {
    id: u128,
    /// Two different transfers have the same one with a probability of 2^-64.
    fingerprint: u64,
}

impl Row for RememberedId {
    fn get_id(&self) -> u128 {
        self.id
    }
}

struct Period {
    number: u32,
    /// Includes the ids that are not stored.
    id_count: usize,
    ids: IdTable<RememberedId>,
}

impl Period {
    fn find_repetition(&self, transfer: &Transfer) -> Option<IdClass> {
        let index = self.ids.find_index(transfer.id)?;
        let has_equal_fields = self.ids.get_rows()[index].fingerprint == hash_fields(transfer);
        Some(IdClass::Repeated {
            period_number: self.number,
            id_number: index as u32,
            has_equal_fields,
        })
    }

    fn classify_id(&mut self, transfer: &Transfer) -> IdClass {
        self.find_repetition(transfer).unwrap_or_else(|| {
            self.id_count += 1;
            self.ids
                .insert_row(RememberedId { id: transfer.id, fingerprint: hash_fields(transfer) });
            IdClass::New { period_number: Some(self.number) }
        })
    }
}

#[derive(Default)]
pub(in crate::verifier) struct IdWindow {
    periods: BTreeMap<u64, Period>,
    /// The periods below the window, if the results are those of the client.
    old_periods: Option<BTreeMap<u64, Period>>,
    /// The number of ids that the local disk budget of an archive holds.
    resident_id_budget: Option<usize>,
    next_period_number: u32,
    id_budget: usize,
    remembered_count: usize,
    start_ms: u64,
    end_ms: u64,
}

fn hash_fields(transfer: &Transfer) -> u64 {
    FixedState::default().hash_one(transfer)
}

fn get_id_time_ms(id: u128) -> u64 {
    (id >> 80) as u64
}

fn is_reserved(id: u128) -> bool {
    id << 48 >> 80 == 0x8e0f_b7a1_d5c3
}

impl IdWindow {
    pub(super) fn new(id_budget: usize) -> Self {
        Self { id_budget, ..Self::default() }
    }

    /// Returns the window as a client sees it, of a cluster with this `local_budget_mib` or without an archive.
    pub(in crate::verifier) fn create_for_client(local_budget_mib: Option<u64>) -> Self {
        let resident_id_budget =
            local_budget_mib.map(|mib| ((mib << 20) / BUDGET_BYTES_PER_ID) as usize);
        Self { old_periods: Some(BTreeMap::new()), resident_id_budget, ..Self::new(ID_BUDGET) }
    }

    pub(in crate::verifier) fn count_remembered(&self) -> u64 {
        self.remembered_count as u64
    }

    /// Moves the window, remembers the new ids of one batch, and appends one class per transfer.
    /// A batch without `transfers` creates accounts, and changes nothing here.
    pub(in crate::verifier) fn classify_ids(
        &mut self,
        transfers: &[Transfer],
        timestamp_ns: u64,
        may_repeat: bool,
        classes: &mut Vec<IdClass>,
    ) {
        if transfers.is_empty() {
            return;
        }
        self.move_window(timestamp_ns / 1_000_000, transfers.len());
        let window = self.start_ms..=self.end_ms;
        let find_period = |transfer: &Transfer| {
            let id_time_ms = get_id_time_ms(transfer.id);
            (window.contains(&id_time_ms) && !is_reserved(transfer.id))
                .then_some(id_time_ms / PERIOD_MS)
        };
        for run in transfers.chunk_by(|a, b| find_period(a) == find_period(b)) {
            let Some(key) = find_period(&run[0]) else {
                classes.extend(run.iter().map(|transfer| match is_reserved(transfer.id) {
                    true => IdClass::Reserved,
                    false => self.find_old_id(transfer).unwrap_or(IdClass::OutOfWindow),
                }));
                continue;
            };
            let period = match self.periods.get_mut(&key) {
                Some(period) => period,
                None => self.add_period(key),
            };
            let previous_count = period.id_count;
            if may_repeat {
                for group in run.chunks(PREFETCH_ITEM_COUNT) {
                    group.iter().for_each(|transfer| period.ids.prefetch_slot(transfer.id));
                    classes.extend(group.iter().map(|transfer| period.classify_id(transfer)));
                }
            } else {
                period.id_count += run.len();
                classes.extend(run.iter().map(|_| IdClass::New { period_number: None }));
            }
            self.remembered_count += period.id_count - previous_count;
        }
    }

    /// Moves the window for `count` expiries, and counts their ids. Returns false if the window is empty.
    pub(super) fn add_expiry_ids(&mut self, timestamp_ns: u64, count: usize) -> bool {
        self.move_window(timestamp_ns / 1_000_000, count);
        if self.start_ms > self.end_ms {
            return false;
        }
        let key = self.start_ms.max(timestamp_ns / 1_000_000) / PERIOD_MS;
        let period = match self.periods.get_mut(&key) {
            Some(period) => period,
            None => self.add_period(key),
        };
        period.id_count += count;
        self.remembered_count += count;
        true
    }

    fn find_old_id(&self, transfer: &Transfer) -> Option<IdClass> {
        let key = get_id_time_ms(transfer.id) / PERIOD_MS;
        self.old_periods.as_ref()?.get(&key).or(self.periods.get(&key))?.find_repetition(transfer)
    }

    /// Loads what `transfer` will access into the cache. It has no other effect.
    pub(in crate::verifier) fn prefetch_id(&self, transfer: &Transfer) {
        if let Some(period) = self.periods.get(&(get_id_time_ms(transfer.id) / PERIOD_MS)) {
            period.ids.prefetch_slot(transfer.id);
        }
    }

    /// Under a steady load, a period gets about as many ids as the one before it.
    fn add_period(&mut self, key: u64) -> &mut Period {
        let previous = self.periods.get(&key.wrapping_sub(1));
        let id_count = previous.map_or(0, |period| period.ids.get_rows().len());
        let ids = IdTable::with_capacity(id_count + id_count / 16);
        self.next_period_number += 1;
        self.periods.entry(key).or_insert(Period {
            number: self.next_period_number - 1,
            id_count: 0,
            ids,
        })
    }

    fn move_window(&mut self, now_ms: u64, item_count: usize) {
        self.end_ms = now_ms + WINDOW_FUTURE_MS;
        self.start_ms = self.start_ms.max(now_ms.saturating_sub(WINDOW_PAST_MS));
        loop {
            while let Some(lowest) = self.periods.first_entry()
                && *lowest.key() < self.start_ms / PERIOD_MS
            {
                let (key, period) = lowest.remove_entry();
                self.remembered_count -= period.id_count;
                if let Some(old_periods) = &mut self.old_periods {
                    old_periods.insert(key, period);
                }
            }
            let next_start_ms = (self.start_ms / PERIOD_MS + 1) * PERIOD_MS;
            let exceeds_disk_budget =
                self.resident_id_budget.is_some_and(|budget| self.remembered_count > budget);
            if self.remembered_count + item_count <= self.id_budget
                && !(exceeds_disk_budget && next_start_ms + MIN_WINDOW_PAST_MS <= now_ms)
                || self.periods.is_empty()
            {
                return;
            }
            self.start_ms = next_start_ms;
        }
    }
}
