//! An ordered stream of committed records.
//!
//! The only state is the position of the next record, and it is kept here. Every verified replica
//! has the same committed records, so a failover is the same question to another replica, and can
//! cause neither a gap nor a duplicate. One batch is fetched ahead of the consumer, or [several](super::read_ahead) on a fast link.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use vsrlog_client_core::{Execution, Reply};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::access::Revocation;
use vsrlog_format::entry::{EntryKind, EntryRange};
use vsrlog_format::types::{OpNumber, ReplicaId, Timestamp};

use super::fetch_size::FetchSize;
use super::poller::{PollTarget, Poller, TimeLimit};
use super::read_ahead::ReadAhead;
use super::{Client, ClientError, Position, StreamCursor};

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
    pub(crate) decode_reply: fn(Reply) -> Result<FetchedRecords, ClientError>,
    /// Whether a position stays valid when only ops without records are trimmed after it.
    pub(crate) skips_trimmed_ops: bool,
}

/// The content of one reply.
pub(crate) struct FetchedRecords {
    pub(crate) records: Vec<Record>,
    /// The first position that it does not cover.
    pub(crate) end: Position,
    /// The ops at which the next fetches will probably start, in ascending order.
    pub(crate) next_ops: Vec<OpNumber>,
}

impl Source {
    pub(super) const REQUESTS: Self = Self {
        create_poll_target: |position, _| PollTarget::Entries { first_op: position.op },
        decode_reply: decode_requests,
        skips_trimmed_ops: false,
    };
}

fn decode_requests(reply: Reply) -> Result<FetchedRecords, ClientError> {
    let entries = EntryRange::decode(reply.body).map_err(|error| EncodingError {
        message: format!("the reply is not a range of entries: {error}"),
        execution: Execution::NotExecuted,
    })?;
    let requests = entries.iter().filter(|entry| {
        entry.get_header().kind == EntryKind::Request
            && Revocation::decode_request(entry.get_body()).is_none()
    });
    let records = Vec::from_iter(requests.map(|entry| Record {
        position: entry.get_header().op.into(),
        timestamp: entry.get_header().timestamp,
        body: entry.get_body().clone(),
    }));
    Ok(FetchedRecords { records, end: (entries.get_last_op() + 1).into(), next_ops: Vec::new() })
}

/// Committed records in log order, each once, from any replica and across failovers.
///
/// It waits without a limit while the log is idle. It fails with
/// [`CallError::Trimmed`](crate::CallError::Trimmed) once every member has reported that it lacks its position,
/// with [`CallError::LostHistory`](crate::CallError::LostHistory) if a restore has discarded records before its position, with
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
    /// Has the position after the buffered records.
    cursor: StreamCursor,
    buffer: VecDeque<Record>,
    /// The position of the last returned record.
    returned_position: Option<Position>,
    fetch_size: FetchSize,
    read_ahead: ReadAhead,
    /// Since when the consumer has waited for the current fetch.
    wait_start_time: Option<Instant>,
}

impl Subscription {
    pub(crate) fn new(client: Client, source: Source, from: Position) -> Self {
        Self {
            poller: Poller::new(client, None, TimeLimit::Silence),
            source,
            cursor: StreamCursor::new(from),
            buffer: VecDeque::new(),
            returned_position: None,
            fetch_size: FetchSize::default(),
            read_ahead: ReadAhead::default(),
            wait_start_time: None,
        }
    }

    /// Fetches only from `replica`, and waits for it if it is down.
    pub fn with_replica(self, replica: ReplicaId) -> Self {
        let client = self.poller.get_client().clone();
        let poller = Poller::new(client, Some(replica), TimeLimit::Silence);
        Self { poller, read_ahead: ReadAhead::default(), ..self }
    }

    /// Returns the position from which a new subscription would return the same records.
    pub fn get_position(&self) -> Position {
        let Some(record) = self.buffer.front() else {
            return match self.source.skips_trimmed_ops {
                true => self.cursor.get_resume_position(),
                false => self.cursor.get_fetch_position(),
            };
        };
        // A restore keeps the position after the returned records if it keeps those.
        (self.returned_position.filter(|_| self.source.skips_trimmed_ops))
            .map_or(record.position, |position| record.position.min(position.to_next_op()))
    }

    /// See [`StreamCursor::watch_progress`].
    #[doc(hidden)]
    pub fn watch_progress(&mut self) -> impl Future<Output = ()> + Send + use<> {
        let receiver = self.cursor.watch_progress();
        async { _ = receiver.await }
    }

    /// Waits for the next record.
    pub async fn next_record(&mut self) -> Result<Record, ClientError> {
        poll_fn(|context| self.poll_record(context)).await
    }

    /// Waits for the next record, and returns it with all that were fetched together with it. The batch ends with
    /// the last record of an op.
    pub async fn next_batch(&mut self) -> Result<Vec<Record>, ClientError> {
        while self.buffer.is_empty() || self.cursor.get_fetch_position().index > 0 {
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
        self.returned_position = records.last().map(|record| record.position);
        records
    }

    fn poll_record(&mut self, context: &mut Context<'_>) -> Poll<Result<Record, ClientError>> {
        while self.buffer.is_empty() {
            ready!(self.poll_fetch(context))?;
        }
        let record = self.buffer.pop_front().expect("it is not empty");
        self.returned_position = Some(record.position);
        Poll::Ready(Ok(record))
    }

    /// Is ready after one reply, whose new records it appends to the buffer.
    fn poll_fetch(&mut self, context: &mut Context<'_>) -> Poll<Result<(), ClientError>> {
        let Source { create_poll_target, decode_reply, .. } = self.source;
        let cursor = &mut self.cursor;
        let position = cursor.get_fetch_position();
        let poll_target = create_poll_target(position, self.fetch_size.get_max_bytes());
        let has_waited = self.wait_start_time.is_some();
        let wait_start_time = *self.wait_start_time.get_or_insert_with(Instant::now);
        let result = ready!(cursor.poll_reply(context, &mut self.poller, &poll_target));
        // After an error or a change of the lineage, the polls that have started may be outdated.
        let mut read_ahead = std::mem::take(&mut self.read_ahead);
        let reply = result?;
        self.wait_start_time = None;
        let Some(reply) = reply else { return Poll::Ready(Ok(())) };
        // A smaller fetch would not shorten the replica's part of the wait, such as a read of the archive.
        let transfer_duration = self.poller.get_transfer_duration().unwrap_or(Duration::MAX);
        let wait_duration = wait_start_time.elapsed().min(transfer_duration);
        self.fetch_size.record_reply(reply.body.len(), wait_duration);
        read_ahead.record_reply(reply.timeline, has_waited.then_some(wait_duration));
        let FetchedRecords { mut records, end, next_ops } = decode_reply(reply)?;
        cursor.accept_items(
            &mut records,
            end,
            |record| record.position,
            |record, position| record.position = position,
        );
        if self.buffer.is_empty() {
            self.buffer = records.into();
        } else {
            self.buffer.extend(records);
        }
        let position = cursor.get_fetch_position();
        let create_target =
            |position| create_poll_target(position, self.fetch_size.get_max_bytes());
        read_ahead.start_polls(&mut self.poller, position, &next_ops, create_target);
        self.read_ahead = read_ahead;
        Poll::Ready(Ok(()))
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
