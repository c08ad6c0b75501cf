//! The account index: for each account, the pages of the journal that have its successful transfers.
//!
//! A checkpoint adds one sorted *run* to each group of accounts. Those *open* runs are ordinary chunks, until they are
//! merged into one run of the history. The op of a run is its last one, and the next run of the group has only later
//! ops. `journal/statements.md` compares the alternatives.

mod backfill;
mod cache;
mod chunks;
mod reader;
mod writer;

pub(in crate::ledger) use self::backfill::{BackfillProgress, UnsavedPart};
pub(in crate::ledger) use self::cache::IndexCache;
pub(in crate::ledger) use self::chunks::get_open_run_keys;
pub(in crate::ledger) use self::reader::AccountScan;
pub(in crate::ledger) use self::writer::IndexChanges;
