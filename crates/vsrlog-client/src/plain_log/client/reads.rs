//! Linearizable reads of records, which never wait for new ones.

use vsrlog_client_core::CallError;
use vsrlog_format::types::OpNumber;

use super::{LogClient, convert_failure};
use crate::client::{Client, ClientError, Position, Record};
use crate::plain_log::format::{LocatedRecord, Query, Response, decode_message, encode_message};

impl LogClient {
    /// Returns the first `max_count` records at or after `from`, or fewer at the end of the log, and transfers no
    /// others. It sees every append that completed before this call.
    ///
    /// It fails for a trimmed or lost position as a [subscription](LogClient::subscribe) does. The timeout applies to
    /// each 512 KiB of the log.
    pub async fn read_records(
        &self,
        from: impl Into<Position>,
        max_count: usize,
    ) -> Result<Vec<Record>, ClientError> {
        let start = from.into().max(OpNumber(1).into());
        let result = read_records(&self.client, start, max_count).await;
        let may_be_lost = match &result {
            // An op that has a record is of this cluster's history.
            Ok(records) => records.first().is_none_or(|record| record.position.op != start.op),
            Err(error) => matches!(
                error,
                ClientError::Call(CallError::Trimmed { .. }) | ClientError::RolledBack { .. }
            ),
        };
        if may_be_lost {
            self.client.resolve_position(start).await?;
        }
        result
    }

    /// Returns the position of the last record that was appended, even if it is trimmed.
    ///
    /// If it is trimmed, and a release before the state format 4 has appended it, the index may be 0.
    pub async fn find_last_position(&self) -> Result<Option<Position>, ClientError> {
        self.last_index.load_position(&self.client).await?;
        let reply = self.client.read(encode_message(&Query::FindLastPosition, &[])).await?;
        Ok(self.last_index.convert_position(decode_last_position(&reply.body)?))
    }
}

/// Like [`LogClient::read_records`], but does not check whether a restore has skipped the op of `start`.
pub(super) async fn read_records(
    client: &Client,
    start: Position,
    max_count: usize,
) -> Result<Vec<Record>, ClientError> {
    let (mut records, mut next_position) = (Vec::new(), Some(start));
    while let Some(from) = next_position.filter(|_| records.len() < max_count) {
        let max_count = u32::try_from(max_count - records.len()).unwrap_or(u32::MAX);
        let query = encode_message(&Query::Read { from, max_count }, &[]);
        let reply = client.read(query).await?;
        let Some(lineage) = client.find_lineage(&reply).await? else { continue };
        lineage.check_position(from)?;
        let reply = reply.body;
        let Some((response @ (Response::Records { .. } | Response::TruncatedRecords), mut payload)) =
            decode_message(&reply)
        else {
            return Err(convert_failure(&reply));
        };
        while let Some(record) = LocatedRecord::take_from(&mut payload) {
            let LocatedRecord { position, timestamp, body } = record;
            let position = lineage.identify_position(position);
            records.push(Record { position, timestamp, body: reply.slice_ref(body) });
        }
        next_position = match response {
            Response::Records { next_op } => next_op.map(|op| lineage.identify_position(op.into())),
            _ => records.last().map(|record| record.position.to_next()),
        };
    }
    Ok(records)
}

pub(super) fn decode_last_position(reply: &[u8]) -> Result<Option<Position>, ClientError> {
    match decode_message(reply) {
        Some((Response::LastPosition(position), [])) => Ok(position),
        _ => Err(convert_failure(reply)),
    }
}
