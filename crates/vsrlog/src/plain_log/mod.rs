//! A log of opaque records that needs no application code.
//!
//! The records are the replicated state, not a view of the write-ahead log. Each replica trims that
//! log by itself, and a replacement replica never receives its old part. State is repaired and
//! transferred, so a record stays on every replica, or in the archive, until a committed request removes it.

mod blocks;
mod fence;
#[cfg(test)]
mod fence_tests;
mod limited_fetch;
mod migration;
mod offsets;
mod record_index;
mod spans;
mod state_machine;
#[cfg(test)]
mod storage_tests;
#[cfg(test)]
mod tests;

use vsrlog_client::plain_log::*;

pub(crate) use self::migration::compute_migration_space;
pub use self::state_machine::PlainLog;
