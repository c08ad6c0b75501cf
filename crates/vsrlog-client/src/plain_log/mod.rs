//! The client and the encodings of the log of opaque records.

mod client;
pub mod format;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use vsrlog_format::types::OpNumber;

pub use self::client::{Append, LogClient, LogWriter, OffsetError};

/// The name of the state machine.
pub const NAME: &str = "vsrlog";

/// When a `PlainLog` removes old records by itself. The default keeps all of them.
///
/// A record goes once either limit allows it. Records go in steps of 2% of the limit, or of 512 KiB under
/// a small `max_bytes`, and only when a request is applied, so the log holds somewhat more than the limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Removes a record once the newer ones have this size, including their framing.
    pub max_bytes: Option<u64>,
    /// Removes a record once it has this [age](vsrlog_executor::state_machine::ApplyContext::get_age) in log time.
    pub max_age: Option<Duration>,
}

/// What a `PlainLog` holds.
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

impl LogBounds {
    #[doc(hidden)]
    pub fn new(
        first_op: OpNumber,
        last_op: OpNumber,
        size_bytes: u64,
        retention: Retention,
    ) -> Self {
        Self { first_op, last_op, size_bytes, retention }
    }
}
