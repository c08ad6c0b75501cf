//! A log of opaque records that needs no application code.
//!
//! The records are the replicated state, not a view of the write-ahead log. Each replica trims that
//! log by itself, and a replacement replica never receives its old part. State is repaired and
//! transferred, so a record stays on every replica, or in the archive, until a committed request removes it.

mod blocks;
mod client;
mod format;
mod migration;
mod spans;
mod state_machine;
#[cfg(test)]
mod storage_tests;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_core::types::OpNumber;

pub use self::client::{Append, LogClient};
pub(crate) use self::migration::compute_migration_space;
pub use self::state_machine::PlainLog;

const NAME: &str = "vsrlog";

/// When a [`PlainLog`] removes old records by itself. The default keeps all of them.
///
/// A record goes once either limit allows it. Records go in steps of 2% of the limit, or of 512 KiB under
/// a small `max_bytes`, and only when a request is applied, so the log holds somewhat more than the limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Removes a record once the newer ones have this size, including their framing.
    pub max_bytes: Option<u64>,
    /// Removes a record once it has this [age](crate::ApplyContext::get_age) in log time.
    pub max_age: Option<Duration>,
}

/// What a [`PlainLog`] holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct LogBounds {
    /// The first op from which a subscription can start.
    pub first_op: OpNumber,
    /// The op of the last append, or 0. A subscription from the next op returns only new records.
    pub last_op: OpNumber,
    /// The size of the stored records, including their framing. After a trim it may count up to
    /// 512 KiB or 2% too much.
    pub size_bytes: u64,
    /// The current limits.
    pub retention: Retention,
}
