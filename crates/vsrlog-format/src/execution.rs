//! What a client knows about a call that has failed.

use std::fmt;

/// Whether the request of a failed call took effect.
///
/// The network may duplicate and delay a message, so no rejection proves that a request will not
/// execute. Only a request that was never sent is certain not to. Reads never take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Execution {
    /// The request did not execute and never will. Submitting it again is safe.
    NotExecuted,
    /// The request may have executed, or may execute later, once.
    Unknown,
    /// The request executed, but its reply is not available.
    Executed,
}

impl fmt::Display for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NotExecuted => "the call had no effect",
            Self::Unknown => "the request may have executed",
            Self::Executed => "the request executed",
        })
    }
}
