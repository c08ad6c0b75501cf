//! The ledger's checkpoints: a small value, and chunks of account fields, totals and transfer ids.
//!
//! A snapshot never reads memory that `apply` changes. Account fields are append-only, and the
//! records decided since the previous capture are both the new ids and a redo log of the totals.
//! Capturing therefore only seals those records, and the work that follows is proportional to the changes.
//!
//! Every chunk is a function of the previous checkpoint and those changes, so it is the same on every
//! replica, whether or not it has restored. `journal/ledger-checkpoints.md` compares the alternatives.

mod chunk_cache;
mod field_chunks;
mod id_chunks;
mod id_writer;
mod key_sorter;
mod packing;
mod runs;
mod total_chunks;

use std::num::NonZero;
use std::sync::{Arc, Mutex};
use std::thread;

use serde::{Deserialize, Serialize};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};

pub(super) use self::chunk_cache::ChunkCache;
pub(super) use self::id_chunks::find_records;
pub(super) use self::total_chunks::TotalWriter;
use super::accounts::AccountFields;
use super::history::{CapturedHistory, IdWindow};
use super::{Counters, Ledger, LedgerLimits};
use crate::table::SharedRows;

const FORMAT_VERSION: u32 = 1;
/// The threads that load each column of the account table.
const MAX_LOAD_THREAD_COUNT: usize = 4;

/// The checkpoint's value is this and an [`IdWindow`].
#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    limits: LedgerLimits,
    counters: Counters,
    mark: CaptureMark,
}

/// What a checkpoint covers. The next one writes what lies beyond it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct CaptureMark {
    checkpoint_count: u64,
    account_count: usize,
    window_start_ms: u64,
}

struct LedgerSnapshot {
    header: Header,
    previous: CaptureMark,
    fields: SharedRows<AccountFields>,
    history: Arc<Mutex<CapturedHistory>>,
    total_writer: Arc<Mutex<TotalWriter>>,
}

impl Snapshot for LedgerSnapshot {
    fn write_to(&mut self, writer: &mut CheckpointWriter<'_>) -> Result<(), CheckpointError> {
        let history = self.history.lock().map_err(CheckpointError::from_cause)?;
        let mut total_writer = self.total_writer.lock().map_err(CheckpointError::from_cause)?;
        let CapturedHistory { window, new_pages } = &*history;
        let pages: Vec<_> =
            new_pages.iter().flat_map(|pages| pages.iter().map(|page| &**page)).collect();
        let (previous, mark) = (self.previous, self.header.mark);
        writer.write_value(&(&self.header, window))?;
        field_chunks::write_fields(writer, &self.fields, previous.account_count)?;
        total_writer.write_totals(writer, &pages, mark.account_count, mark.checkpoint_count)?;
        id_writer::write_records(writer, &pages, previous.window_start_ms..mark.window_start_ms)
    }
}

impl Ledger {
    pub(super) fn capture_snapshot(&mut self) -> Box<dyn Snapshot> {
        let fields = self.accounts.share_fields();
        let mark = CaptureMark {
            checkpoint_count: self.capture_mark.checkpoint_count + 1,
            account_count: fields.len(),
            window_start_ms: self.history.get_window().start_ms,
        };
        let Self { limits, counters, .. } = *self;
        Box::new(LedgerSnapshot {
            header: Header { format_version: FORMAT_VERSION, limits, counters, mark },
            previous: std::mem::replace(&mut self.capture_mark, mark),
            fields,
            history: self.history.capture_changes(),
            total_writer: Arc::clone(&self.total_writer),
        })
    }

    pub(super) fn restore_state(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let (header, window): (Header, IdWindow) = checkpoint.read_value()?;
        if header.format_version != FORMAT_VERSION {
            return Err(CheckpointError::Fatal(format!(
                "the ledger's checkpoint has format version {}, expected {FORMAT_VERSION}",
                header.format_version
            )));
        }
        // The old tables are freed before the new ones are filled. A snapshot that is still being
        // written keeps its own buffers.
        let ledger = Self::with_limits(header.limits).map_err(CheckpointError::from_cause)?;
        *self = ledger.with_id_cache_size(self.id_cache_size);
        self.capture_mark = header.mark;
        self.counters = header.counters;
        self.history.restore_window(window);
        self.accounts.load_accounts(
            header.mark.account_count,
            &self.hasher,
            |fields| field_chunks::read_fields(checkpoint, fields),
            |totals| total_chunks::read_totals(checkpoint, totals),
        )?;
        self.reserve_working_memory();
        Ok(())
    }
}

/// Calls `load_slice` with the index and the rows of each slice of `slice_size` rows, in parallel.
fn load_slices<T: Send>(
    rows: &mut [T],
    slice_size: usize,
    load_slice: impl Fn(usize, &mut [T]) -> Result<(), CheckpointError> + Sync,
) -> Result<(), CheckpointError> {
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = MAX_LOAD_THREAD_COUNT.min(core_count);
    // Each thread has a contiguous share, so that no two of them fault in the same huge page.
    let slices_per_thread = rows.len().div_ceil(slice_size).div_ceil(thread_count).max(1);
    thread::scope(|scope| {
        let load_slice = &load_slice;
        let threads: Vec<_> = (rows.chunks_mut(slices_per_thread * slice_size).enumerate())
            .map(|(thread_index, share)| {
                scope.spawn(move || {
                    let indexes = thread_index * slices_per_thread..;
                    (indexes.zip(share.chunks_mut(slice_size)))
                        .try_for_each(|(index, slice)| load_slice(index, slice))
                })
            })
            .collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a load thread panicked"))
    })
}

/// Creates the error for a chunk that has its correct hash but not the expected format.
fn build_format_error(key: u128) -> CheckpointError {
    CheckpointError::Fatal(format!("the ledger's chunk under key {key:#x} has an invalid format"))
}
