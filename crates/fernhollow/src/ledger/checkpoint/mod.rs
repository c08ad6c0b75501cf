//! The ledger's checkpoints: a small value, and chunks of account fields, totals and transfer ids.
//!
//! A snapshot never reads memory that `apply` changes. Account fields are append-only, and the
//! records decided since the previous capture are both the new ids and a redo log of the totals.
//! Capturing therefore only swaps a buffer, and the work that follows is proportional to the changes.
//!
//! Every chunk is a function of the previous checkpoint and those changes, so it is the same on every
//! replica, whether or not it has restored. `journal/ledger-checkpoints.md` compares the alternatives.

mod field_chunks;
mod id_chunks;
mod packing;
mod runs;
mod total_chunks;

use std::num::NonZero;
use std::sync::{Arc, Mutex};
use std::thread;

use serde::{Deserialize, Serialize};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};

pub(super) use self::id_chunks::find_records;
use super::accounts::AccountFields;
use super::history::{IdWindow, TransferRecord};
use super::{Counters, Ledger, LedgerLimits};
use crate::table::{Column, SharedRows};

const FORMAT_VERSION: u32 = 1;
/// The threads that load each column of the account table.
const MAX_LOAD_THREAD_COUNT: usize = 4;

/// The checkpoint's value.
#[derive(Serialize, Deserialize)]
struct Header {
    format_version: u32,
    limits: LedgerLimits,
    counters: Counters,
    account_count: u32,
    checkpoint_count: u64,
    window: IdWindow,
}

/// What the latest capture or restore covers.
#[derive(Clone, Copy, Default)]
pub(super) struct CaptureMark {
    checkpoint_count: u64,
    account_count: usize,
    first_period: u64,
}

impl Header {
    fn get_mark(&self) -> CaptureMark {
        CaptureMark {
            checkpoint_count: self.checkpoint_count,
            account_count: self.account_count as usize,
            first_period: self.window.get_first_period(),
        }
    }
}

struct LedgerSnapshot {
    header: Header,
    previous: CaptureMark,
    fields: SharedRows<AccountFields>,
    new_records: Arc<Mutex<Column<TransferRecord>>>,
}

impl Snapshot for LedgerSnapshot {
    fn write_to(&mut self, writer: &mut CheckpointWriter<'_>) -> Result<(), CheckpointError> {
        let mut records = self.new_records.lock().map_err(CheckpointError::from_cause)?;
        writer.write_value(&self.header)?;
        field_chunks::write_fields(writer, &self.fields, self.previous.account_count)?;
        total_chunks::write_totals(writer, &records, self.header.checkpoint_count)?;
        let expired_periods = self.previous.first_period..self.header.window.get_first_period();
        id_chunks::write_records(writer, &mut records, expired_periods)
    }
}

impl Ledger {
    pub(super) fn capture_snapshot(&mut self) -> Box<dyn Snapshot> {
        let fields = self.accounts.share_fields();
        let header = Header {
            format_version: FORMAT_VERSION,
            limits: self.limits,
            counters: self.counters,
            account_count: fields.len() as u32,
            checkpoint_count: self.capture_mark.checkpoint_count + 1,
            window: self.history.get_window().clone(),
        };
        let previous = std::mem::replace(&mut self.capture_mark, header.get_mark());
        let new_records = self.history.capture_records(self.id_cache_size);
        Box::new(LedgerSnapshot { header, previous, fields, new_records })
    }

    pub(super) fn restore_state(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        let header: Header = checkpoint.read_value()?;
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
        self.capture_mark = header.get_mark();
        self.counters = header.counters;
        self.history.restore_window(header.window);
        self.accounts.load_accounts(
            header.account_count as usize,
            &self.hasher,
            |fields| field_chunks::read_fields(checkpoint, fields),
            |totals| total_chunks::read_totals(checkpoint, totals),
        )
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
