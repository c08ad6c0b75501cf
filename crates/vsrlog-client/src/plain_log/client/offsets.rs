//! The positions that the log stores for its consumers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{LogClient, convert_failure};
use crate::client::{ClientError, Position};
use crate::plain_log::format::{
    MAX_CONSUMER_COUNT, MAX_CONSUMER_NAME_BYTES, Query, Request, Response, decode_message,
    encode_message,
};

/// Why [`LogClient::store_offset`] had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum OffsetError {
    #[error("the consumer's name has {size} bytes, expected 1 to {MAX_CONSUMER_NAME_BYTES}")]
    NameSize { size: usize },
    #[error(
        "the log has reached its limit of {MAX_CONSUMER_COUNT} consumer offsets; delete one first"
    )]
    TooManyConsumers,
    #[error("position {position} is after the end of the log, so its consumer would skip records")]
    AfterLog { position: Position },
}

impl LogClient {
    /// Stores `position` as the one at which `consumer` continues. It may be lower than the stored one.
    ///
    /// A log stores up to 10,000 offsets, with names of 1 to 255 bytes. They delay neither a trim nor the retention.
    pub fn store_offset(
        &self,
        consumer: &str,
        position: Position,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        let (consumer, position) = (consumer.to_owned(), Some(position));
        self.submit_request(Request::SetOffset { consumer, position })
    }

    /// Deletes the offset of `consumer`, if it has one.
    pub fn delete_offset(
        &self,
        consumer: &str,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.submit_request(Request::SetOffset { consumer: consumer.to_owned(), position: None })
    }

    /// Returns the offset of `consumer`, including every change that completed before this call.
    pub async fn find_offset(&self, consumer: &str) -> Result<Option<Position>, ClientError> {
        Ok(self.read_offsets(Some(consumer.to_owned())).await?.into_values().next())
    }

    /// Returns the offsets of all consumers.
    pub async fn list_offsets(&self) -> Result<BTreeMap<String, Position>, ClientError> {
        self.read_offsets(None).await
    }

    async fn read_offsets(
        &self,
        consumer: Option<String>,
    ) -> Result<BTreeMap<String, Position>, ClientError> {
        let reply = self.client.read(encode_message(&Query::ListOffsets { consumer }, &[])).await?;
        match decode_message(&reply.body) {
            Some((Response::Offsets(offsets), [])) => Ok(offsets),
            _ => Err(convert_failure(&reply.body)),
        }
    }
}
