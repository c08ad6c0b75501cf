//! The ledger's checkpoints: a small value, and chunks of account fields, totals and transfer ids.
//!
//! A snapshot never reads memory that `apply` changes. The fields of new accounts are kept for it, and the
//! records decided since the previous capture are both the new ids and a redo log of the totals.
//! Capturing therefore only seals those records, and the work that follows is proportional to the changes.
//!
//! Every chunk is a function of the previous checkpoint and those changes, so it is the same on every
//! replica, whether or not it has restored. `journal/ledger-checkpoints.md` compares the alternatives.

mod account_loader;
mod chunk_cache;
mod field_chunks;
mod id_chunks;
mod id_writer;
mod key_sorter;
mod packing;
mod runs;
mod total_chunks;

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, Snapshot};

pub(super) use self::chunk_cache::ChunkCache;
pub(super) use self::id_chunks::find_records;
pub(super) use self::total_chunks::TotalWriter;
use super::accounts::FieldChunks;
use super::history::{CapturedHistory, IdWindow};
use super::{Counters, Ledger, LedgerLimits};

const FORMAT_VERSION: u32 = 1;

/// The checkpoint's value is this and an [`IdWindow`].
#[derive(Clone, Copy, Serialize, Deserialize)]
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
    fields: FieldChunks,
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
        writer.write_value(&(self.header, window.clone()))?;
        field_chunks::write_fields(writer, &self.fields)?;
        total_writer.write_totals(writer, &pages, mark.account_count, mark.checkpoint_count)?;
        id_writer::write_records(writer, &pages, previous.window_start_ms..mark.window_start_ms)
    }
}

impl Ledger {
    pub(super) fn capture_snapshot(&mut self) -> Box<dyn Snapshot> {
        let fields = self.accounts.capture_fields(self.capture_mark.account_count);
        let mark = CaptureMark {
            checkpoint_count: self.capture_mark.checkpoint_count + 1,
            account_count: self.accounts.count_accounts(),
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
        account_loader::load_accounts(
            checkpoint,
            header.mark.account_count,
            &mut self.accounts,
            &mut self.totals,
        )?;
        self.reserve_working_memory();
        Ok(())
    }
}

/// Fails unless `checkpoint` has the value of a ledger.
pub(super) fn check_value(checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
    checkpoint.read_value::<(Header, IdWindow)>().map(drop)
}

/// Creates the error for a chunk that has its correct hash but not the expected format.
fn build_format_error(key: u128) -> CheckpointError {
    CheckpointError::Fatal(format!("the ledger's chunk under key {key:#x} has an invalid format"))
}
