//! An ordered stream of committed records.
//!
//! The only state is the position of the next record, and it is kept here. Every verified replica
//! has the same committed records, so a failover is the same question to another replica, and can
//! cause neither a gap nor a duplicate. At most one batch is fetched ahead of the consumer.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::entry::{EntryKind, EntryRange};
use vsrlog_format::types::{OpNumber, ReplicaId, Timestamp};

use super::fetch_size::FetchSize;
use super::poller::{PollTarget, Poller, TimeLimit};
use super::{Client, ClientError, RollbackCheck};

/// The position of a record. Positions increase along the log, but are not consecutive.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    /// The op that holds the record.
    pub op: OpNumber,
    /// The index among the records of that op.
    pub index: u32,
}

impl Position {
    /// Returns the position from which a subscription continues after the record at this one.
    pub fn to_next(self) -> Self {
        Self { index: self.index.saturating_add(1), ..self }
    }

    /// Returns the position after the gap that `error` names, if this one directly follows the last op
    /// before that gap. Its consumer has then seen nothing that was lost.
    fn skip_gap(self, error: ClientError) -> Result<Self, ClientError> {
        match error {
            ClientError::Call(CallError::LostHistory { restored_op, next_op, .. })
                if self == (restored_op + 1).into() =>
            {
                Ok(next_op.into())
            }
            _ => Err(error),
        }
    }
}

impl From<OpNumber> for Position {
    fn from(op: OpNumber) -> Self {
        Self { op, index: 0 }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.op, self.index)
    }
}

/// A committed record of a `PlainLog`, or a committed request.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Record {
    /// Where the record is. The index of a request is 0.
    pub position: Position,
    /// The time at which the primary ordered its op.
    pub timestamp: Timestamp,
    /// The content. It shares the memory of its whole batch, so copy a body that you keep for long.
    pub body: Bytes,
}

/// How a subscription fetches its records.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    /// Asks for the records from a position on, with a suggested limit of their size.
    pub(crate) create_poll_target: fn(Position, usize) -> PollTarget,
    /// Appends the records in the reply to that question, and returns the first position that it does not cover.
    pub(crate) decode_reply: fn(Reply, &mut Vec<Record>) -> Result<Position, ClientError>,
    /// Whether a position stays valid when only ops without records are trimmed after it.
    pub(crate) skips_trimmed_ops: bool,
    /// Whether a fetch may need the archive.
    pub(crate) has_archived_records: bool,
}

impl Source {
    pub(super) const REQUESTS: Self = Self {
        create_poll_target: |position, _| PollTarget::Entries { first_op: position.op },
        decode_reply: decode_requests,
        skips_trimmed_ops: false,
        has_archived_records: false,
    };
}

fn decode_requests(reply: Reply, records: &mut Vec<Record>) -> Result<Position, ClientError> {
    let entries = EntryRange::decode(reply.body).map_err(|error| EncodingError {
        message: format!("the reply is not a range of entries: {error}"),
        execution: Execution::NotExecuted,
    })?;
    let requests = entries.iter().filter(|entry| entry.get_header().kind == EntryKind::Request);
    records.extend(requests.map(|entry| Record {
        position: entry.get_header().op.into(),
        timestamp: entry.get_header().timestamp,
        body: entry.get_body().clone(),
    }));
    Ok((entries.get_last_op() + 1).into())
}

/// Committed records in log order, each once, from any replica and across failovers.
///
/// It waits without a limit while the log is idle. It fails with
/// [`CallError::Trimmed`] if no replica that answers within the client's timeout retains its position,
/// with [`CallError::LostHistory`] if a restore has discarded records before its position, with
/// [`ClientError::RolledBack`] if a rollback of all disks has, and with a
/// timeout if it gets neither records nor the report of an idle log within the client's timeout. An error
/// or a cancelled call loses nothing: the next call continues at the same position, and with the same
/// batch if that is still arriving.
///
/// It is also a [`Stream`](futures_core::Stream) of records that never ends.
#[must_use = "a subscription fetches records only when it is asked for them"]
pub struct Subscription {
    poller: Poller,
    source: Source,
    /// The position after the returned records, which a restore keeps if it keeps those.
    consumed_position: Position,
    /// Has the position after the buffered records.
    rollback_check: RollbackCheck,
    buffer: VecDeque<Record>,
    fetch_size: FetchSize,
    /// Since when the consumer has waited for the current fetch.
    wait_start_time: Option<Instant>,
}

impl Subscription {
    pub(crate) fn new(client: Client, source: Source, from: Position) -> Self {
        let from = from.max(OpNumber(1).into());
        let check = RollbackCheck::new(from);
        Self {
            poller: Poller::new(client, None, TimeLimit::Silence),
            source,
            consumed_position: from,
            rollback_check: if source.has_archived_records {
                check.with_archived_items()
            } else {
                check
            },
            buffer: VecDeque::new(),
            fetch_size: FetchSize::default(),
            wait_start_time: None,
        }
    }

    /// Fetches only from `replica`, and waits for it if it is down.
    pub fn with_replica(self, replica: ReplicaId) -> Self {
        let client = self.poller.get_client().clone();
        Self { poller: Poller::new(client, Some(replica), TimeLimit::Silence), ..self }
    }

    /// Skips the record at this new subscription's position, which the caller has consumed with `timestamp`.
    ///
    /// If the log has another record there, or none, each call fails with [`ClientError::RolledBack`]. That detects a
    /// rollback of all disks, after which ops are used again. A trimmed record is not compared.
    ///
    /// # Panics
    ///
    /// If the subscription has already fetched records.
    pub fn skip_consumed_record(mut self, timestamp: Timestamp) -> Self {
        self.poller.cancel_poll();
        // An op has at most one request.
        self.rollback_check.skip_consumed_item(timestamp, !self.source.skips_trimmed_ops);
        Self { consumed_position: self.rollback_check.get_covered_position(), ..self }
    }

    /// Returns the position from which a new subscription would return the same records.
    pub fn get_position(&self) -> Position {
        if self.source.skips_trimmed_ops {
            return self.consumed_position;
        }
        self.get_next_position()
    }

    /// See [`RollbackCheck::watch_progress`].
    #[doc(hidden)]
    pub fn watch_progress(&mut self) -> impl Future<Output = ()> + Send + use<> {
        let receiver = self.rollback_check.watch_progress();
        async { _ = receiver.await }
    }

    fn get_next_position(&self) -> Position {
        let fetch_position = self.rollback_check.get_covered_position();
        self.buffer.front().map_or(fetch_position, |record| record.position)
    }

    /// Waits for the next record.
    pub async fn next_record(&mut self) -> Result<Record, ClientError> {
        poll_fn(|context| self.poll_record(context)).await
    }

    /// Waits for the next record, and returns it with all that were fetched together with it. The batch ends with
    /// the last record of an op.
    pub async fn next_batch(&mut self) -> Result<Vec<Record>, ClientError> {
        while self.buffer.is_empty() || self.rollback_check.get_covered_position().index > 0 {
            poll_fn(|context| self.poll_fetch(context)).await?;
        }
        Ok(self.take_buffer())
    }

    /// Like [`Subscription::next_batch`], but the batch may end within an op. On a slow link it returns sooner.
    pub async fn next_partial_batch(&mut self) -> Result<Vec<Record>, ClientError> {
        while self.buffer.is_empty() {
            poll_fn(|context| self.poll_fetch(context)).await?;
        }
        Ok(self.take_buffer())
    }

    fn take_buffer(&mut self) -> Vec<Record> {
        let records = Vec::from(std::mem::take(&mut self.buffer));
        self.update_consumed_position(records.last().expect("it is not empty").position.op);
        records
    }

    fn poll_record(&mut self, context: &mut Context<'_>) -> Poll<Result<Record, ClientError>> {
        while self.buffer.is_empty() {
            ready!(self.poll_fetch(context))?;
        }
        let record = self.buffer.pop_front().expect("it is not empty");
        self.update_consumed_position(record.position.op);
        Poll::Ready(Ok(record))
    }

    /// `op` is that of the last returned record.
    fn update_consumed_position(&mut self, op: OpNumber) {
        self.consumed_position = self.get_next_position().min((op + 1).into());
    }

    /// Is ready after one reply, whose new records it appends to the buffer.
    fn poll_fetch(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ClientError>> {
        let Source { create_poll_target, decode_reply, .. } = self.source;
        let check = &mut self.rollback_check;
        let position = check.get_request_position();
        let poll_target = create_poll_target(position, self.fetch_size.get_max_bytes());
        let wait_start_time = *self.wait_start_time.get_or_insert_with(Instant::now);
        let reply = ready!(check.poll_reply(context, &mut self.poller, &poll_target))?;
        self.wait_start_time = None;
        let Some(reply) = reply else { return Poll::Ready(Ok(())) };
        // A smaller fetch would not shorten the replica's part of the wait, such as a read of the archive.
        let transfer_duration = self.poller.get_transfer_duration().unwrap_or(Duration::MAX);
        self.fetch_size
            .record_reply(reply.body.len(), wait_start_time.elapsed().min(transfer_duration));
        let mut records = Vec::new();
        let end = match decode_reply(reply, &mut records) {
            Ok(end) => end,
            Err(error) => return Poll::Ready(check.skip_unreadable_items(error)),
        };
        check.accept_items(&mut records, |record| (record.position, record.timestamp), end)?;
        if self.buffer.is_empty() {
            self.buffer = records.into();
        } else {
            self.buffer.extend(records);
        }
        let position = check.get_request_position();
        self.poller.start_poll(&create_poll_target(position, self.fetch_size.get_max_bytes()));
        Poll::Ready(Ok(()))
    }
}

impl Client {
    /// Returns the position at which a consumer that has stored `position` continues: the same one, or
    /// the first after a restore if it had consumed exactly the ops that were restored.
    ///
    /// Fails with [`CallError::LostHistory`] if the consumer has seen ops that this cluster does not
    /// have. A [`Subscription`] does this by itself. It needs no quorum, and does not wait for `position`.
    pub async fn resolve_position(
        &self,
        position: impl Into<Position>,
    ) -> Result<Position, ClientError> {
        let position = position.into();
        let poll_target = PollTarget::CheckOp { op: position.op };
        let mut poller = Poller::new(self.clone(), None, TimeLimit::Reply);
        let result = poll_fn(|context| poller.poll_reply(context, &poll_target)).await;
        result.map(|_| position).or_else(|error| position.skip_gap(error))
    }
}

impl futures_core::Stream for Subscription {
    type Item = Result<Record, ClientError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.poll_record(context).map(Some)
    }
}

impl fmt::Debug for Subscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Subscription").field(&self.get_position()).finish()
    }
}
