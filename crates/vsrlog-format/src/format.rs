//! The format of replicated state, and the entry that selects it.
//!
//! After an upgrade, one replica restores a checkpoint while another replays the entries before it and
//! captures it again. Both must reach the same replies and chunks, so the log, and not the binary,
//! selects the format: each `ViewStart` entry names the format of the entries that follow it.

use serde::{Deserialize, Serialize};
use vsrlog_value::{decode_value, encode_value};

use crate::message::DecodeError;
use crate::timeline::TimelineId;

/// The format of release 0.1.0, in which values are encoded with `postcard`.
pub const FIRST_FORMAT: u32 = 1;
/// The format in which values have names, and a set is encoded as a sequence.
pub const SECOND_FORMAT: u32 = 2;
/// The format in which the plain log and the ledger remove old data in finer steps.
pub const FOURTH_FORMAT: u32 = 4;
/// The format in which every checkpoint value has its hashed collections in a fixed order, and in which
/// replicas compare digests of values instead of their bytes.
pub const SIXTH_FORMAT: u32 = 6;
/// The format of release 0.3.0, in which each view has a [timeline](crate::timeline), and a checkpoint has the replies
/// that precede an oversized one.
pub const SEVENTH_FORMAT: u32 = 7;
/// The format in which this binary starts views.
pub const CURRENT_FORMAT: u32 = SEVENTH_FORMAT;

/// The body of a `ViewStart` entry: the primary's settings that affect replicated state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ViewParameters {
    /// The format of the replicated state from this entry on.
    pub format: u32,
    /// See `ProtocolConfig::max_retained_reply_bytes`.
    pub max_retained_reply_bytes: u64,
    /// See `ProtocolConfig::history_budget_bytes`.
    pub history_budget_bytes: Option<u64>,
    /// See `ProtocolConfig::clock_jump_grace_ms`.
    pub clock_jump_grace_ms: u64,
    /// The timeline that the entry begins, from [`SEVENTH_FORMAT`] on.
    #[serde(skip_serializing_if = "TimelineId::is_none")]
    pub timeline: TimelineId,
    /// Whether the entry resets the checksum of the replies. Only formats before [`SEVENTH_FORMAT`] set it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub resets_reply_checksum: bool,
}

impl ViewParameters {
    /// Returns the body of the entry.
    pub fn encode(&self) -> Vec<u8> {
        match self.format {
            FIRST_FORMAT => self.max_retained_reply_bytes.to_le_bytes().to_vec(),
            _ => encode_value(self, Vec::new()).expect("integers are encodable"),
        }
    }

    /// Decodes the body of an entry. Only that of [`FIRST_FORMAT`] has 8 bytes.
    pub fn decode(body: &[u8]) -> Result<Self, DecodeError> {
        if let Ok(bytes) = body.try_into() {
            let max_retained_reply_bytes = u64::from_le_bytes(bytes);
            return Ok(Self { format: FIRST_FORMAT, max_retained_reply_bytes, ..Self::default() });
        }
        let parameters = decode_value(body).ok().filter(|parameters: &Self| {
            (SECOND_FORMAT..=CURRENT_FORMAT).contains(&parameters.format)
        });
        parameters.ok_or(DecodeError::InvalidField("view parameters"))
    }
}
