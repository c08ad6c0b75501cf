//! Fills a table of a known size from several threads, without expansions.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;

use super::addressing::Addressing;
use super::page::{Home, Page};
use super::{BURST_SIZE, KeyedRow, RowMap, compute_page_count};
use crate::table::prefetch;

/// Bounds the ranges of pages that the threads of a bulk load lock separately.
const MAX_SHARD_COUNT: usize = 128;

impl<T: KeyedRow> RowMap<T> {
    /// Sizes an empty table for `row_count` rows. It must not be used unless the loader receives them all.
    pub(crate) fn begin_load(&mut self, row_count: usize) -> io::Result<RowLoader<'_, T>> {
        assert_eq!(self.row_count, 0, "a bulk load needs an empty table");
        self.pages.extend_for_load(compute_page_count(row_count))?;
        self.addressing.set_page_count(self.pages.len());
        self.row_count = row_count;
        let shard_shift = self.pages.len().div_ceil(MAX_SHARD_COUNT).next_power_of_two().ilog2();
        Ok(RowLoader {
            addressing: &self.addressing,
            shards: self.pages.chunks_mut(1 << shard_shift).map(Mutex::new).collect(),
            shard_shift,
            overflow: Mutex::new(&mut self.overflow),
        })
    }
}

/// Inserts rows from any number of threads.
pub(crate) struct RowLoader<'a, T> {
    addressing: &'a Addressing,
    shards: Vec<Mutex<&'a mut [Page<T>]>>,
    /// A shard has `1 << shard_shift` pages.
    shard_shift: u32,
    overflow: Mutex<&'a mut BTreeMap<u32, Vec<T>>>,
}

/// The rows of each shard that one thread has yet to insert.
pub(crate) type LoadBuffer<T> = Vec<Vec<(Home, T)>>;

impl<T: KeyedRow> RowLoader<'_, T> {
    /// Adds `rows`, whose ids are not in the table. They are sorted by shard first, so a call should
    /// pass many thousands.
    pub(crate) fn insert_rows(&self, rows: impl Iterator<Item = T>, buffer: &mut LoadBuffer<T>) {
        buffer.resize_with(self.shards.len(), Vec::new);
        for row in rows {
            let home = self.addressing.compute_home(row.get_id());
            let rows = &mut buffer[home.page_index as usize >> self.shard_shift];
            rows.push((home, row));
            // There are more shards than the processor has prefetch streams.
            prefetch(rows.as_ptr().wrapping_add(rows.len() + 4));
        }
        // The first pass skips the shards whose owner may have been preempted.
        for (shard, rows) in self.shards.iter().zip(&mut *buffer) {
            if let Ok(mut pages) = shard.try_lock() {
                self.store_rows(&mut pages, rows);
            }
        }
        for (shard, rows) in self.shards.iter().zip(buffer).filter(|(_, rows)| !rows.is_empty()) {
            self.store_rows(&mut shard.lock().expect("no load thread has panicked"), rows);
        }
    }

    /// Moves `rows` to the `pages` of their shard.
    fn store_rows(&self, pages: &mut [Page<T>], rows: &mut Vec<(Home, T)>) {
        let get_page_index = |home: &Home| home.page_index as usize % (1 << self.shard_shift);
        for rows in rows.chunks(BURST_SIZE) {
            let iter_buckets = || {
                let homes = rows.iter().map(|(home, _)| home);
                homes.map(|home| pages[get_page_index(home)].get_bucket(home.bucket_index.into()))
            };
            iter_buckets().for_each(|bucket| bucket.prefetch_tags());
            iter_buckets().for_each(|bucket| bucket.prefetch_free_row());
            for (home, row) in rows {
                if !pages[get_page_index(home)].try_store_row(*home, row) {
                    let mut overflow = self.overflow.lock().expect("no load thread has panicked");
                    overflow.entry(home.page_index).or_default().push(*row);
                }
            }
        }
        rows.clear();
    }
}
