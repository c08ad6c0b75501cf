//! Fills a table of a known size from several threads, without expansions.

use std::collections::BTreeMap;
use std::sync::Mutex;

use super::addressing::Addressing;
use super::page::{Home, Page};
use super::{BURST_SIZE, KeyedRow, RowMap, compute_page_count};
use crate::table::prefetch;

/// The ranges of pages that the threads of a bulk load lock separately.
const SHARD_COUNT: usize = 64;

impl<T: KeyedRow> RowMap<T> {
    /// Fills an empty table with the `row_count` rows that `load` passes to the loader, from any number
    /// of threads. After an error, the table must not be used.
    pub(crate) fn load_rows<E>(
        &mut self,
        row_count: usize,
        load: impl FnOnce(RowLoader<'_, T>) -> Result<(), E>,
    ) -> Result<(), E> {
        assert_eq!(self.row_count, 0, "a bulk load needs an empty table");
        self.pages.append_rows(compute_page_count(row_count) - self.pages.len());
        self.addressing.set_page_count(self.pages.len());
        self.row_count = row_count;
        let shard_shift = self.pages.len().div_ceil(SHARD_COUNT).next_power_of_two().ilog2();
        load(RowLoader {
            addressing: &self.addressing,
            shards: self.pages.chunks_mut(1 << shard_shift).map(Mutex::new).collect(),
            shard_shift,
            overflow: Mutex::new(&mut self.overflow),
        })
    }
}

/// Inserts the rows of [`RowMap::load_rows`].
pub(crate) struct RowLoader<'a, T> {
    addressing: &'a Addressing,
    shards: Vec<Mutex<&'a mut [Page<T>]>>,
    /// A shard has `1 << shard_shift` pages.
    shard_shift: u32,
    overflow: Mutex<&'a mut BTreeMap<u32, Vec<T>>>,
}

impl<T: KeyedRow> RowLoader<'_, T> {
    /// Adds `rows`, whose ids are not in the table. They are sorted by shard first, so a call should
    /// pass many thousands.
    pub(crate) fn insert_rows(&self, rows: &[T]) {
        let mut shard_rows = vec![Vec::new(); self.shards.len()];
        for row in rows {
            let home = self.addressing.compute_home(row.get_id());
            shard_rows[home.page_index as usize >> self.shard_shift].push((home, row));
        }
        let get_page_index = |home: &Home| home.page_index as usize % (1 << self.shard_shift);
        for (shard, rows) in self.shards.iter().zip(shard_rows) {
            let mut pages = shard.lock().expect("no load thread has panicked");
            for rows in rows.chunks(BURST_SIZE) {
                for &(home, row) in rows {
                    prefetch(&pages[get_page_index(&home)].0[usize::from(home.bucket_index)]);
                    prefetch(row);
                }
                for (home, _) in rows {
                    pages[get_page_index(home)].0[usize::from(home.bucket_index)]
                        .prefetch_free_row();
                }
                for &(home, row) in rows {
                    if !pages[get_page_index(&home)].try_store_row(home, row) {
                        let mut overflow =
                            self.overflow.lock().expect("no load thread has panicked");
                        overflow.entry(home.page_index).or_default().push(*row);
                    }
                }
            }
        }
    }
}
