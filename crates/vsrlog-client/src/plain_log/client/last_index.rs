//! The last position of a log whose last append precedes state format 4.
//!
//! The state lacks the record count of such an op, so the log compares and reports its last record with index 0.
//! Logged requests must keep their results. So the client counts the records of that op, and converts the positions in
//! its requests and replies.

use std::sync::{Arc, OnceLock};

use vsrlog_client_core::CallError;

use super::reads::{decode_last_position, read_records};
use crate::client::{Client, ClientError, Position};
use crate::plain_log::format::{Query, encode_message};

const PAGE_RECORD_COUNT: usize = 1 << 16;

/// Holds the position that the log knows under index 0, if it has one. That position never changes, and no log gets
/// one later, so each client asks once.
#[derive(Clone, Debug, Default)]
pub(super) struct LastIndex(Arc<OnceLock<Option<Position>>>);

impl LastIndex {
    pub(super) fn is_loaded(&self) -> bool {
        self.0.get().is_some()
    }

    /// Must succeed before the first call whose positions are converted.
    pub(super) async fn load_position(&self, client: &Client) -> Result<(), ClientError> {
        if self.is_loaded() {
            return Ok(());
        }
        let reply = client.read(encode_message(&Query::FindUncountedPosition, &[])).await?.body;
        let _ = self.0.set(find_last_record(client, decode_last_position(&reply)?).await?);
        Ok(())
    }

    /// Converts a last position between the numbering of the caller and that of the log, in either direction.
    pub(super) fn convert_position(&self, position: Option<Position>) -> Option<Position> {
        match self.0.get().copied().flatten() {
            Some(last) if position == Some(last) => Some(last.op.into()),
            Some(last) if position == Some(last.op.into()) => Some(last),
            _ => position,
        }
    }
}

/// Returns the position of the last record in the op of `first`.
async fn find_last_record(
    client: &Client,
    first: Option<Position>,
) -> Result<Option<Position>, ClientError> {
    let Some(mut last) = first else { return Ok(None) };
    loop {
        let records = match read_records(client, last, PAGE_RECORD_COUNT).await {
            // No record of a trimmed op is visible, so any index identifies its end.
            Err(ClientError::Call(CallError::Trimmed { .. })) => return Ok(None),
            records => records?,
        };
        match records.iter().rfind(|record| record.position.op == last.op) {
            Some(record) if record.position > last => last = record.position,
            _ => return Ok(Some(last)),
        }
    }
}
