//! The client of the plain log.

mod last_index;
mod offsets;
mod reads;
mod writer;

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::types::{ClientRole, OpNumber};

use self::last_index::LastIndex;
pub use self::offsets::OffsetError;
pub use self::writer::LogWriter;
use super::format::{
    Frame, MAX_APPEND_BYTES, Query, Request, Response, decode_message, encode_message, encode_size,
    is_deletion, take_record,
};
use super::{LogBounds, Retention};
use crate::client::{
    Client, ClientError, CoalescedCall, Coalescer, FetchedRecords, PollTarget, Position, Record,
    Source, Subscription,
};
use crate::config::Config;

static APPEND_HEADER: LazyLock<Vec<u8>> = LazyLock::new(|| encode_message(&Request::Append, &[]));

const RECORDS: Source = Source {
    create_poll_target: |from, max_bytes| PollTarget::StaleRead {
        min_op: from.op,
        query: encode_message(&Query::LimitedFetch { from, max_bytes }, &[]).into(),
    },
    decode_reply: decode_records,
    skips_trimmed_ops: true,
};

/// A session with a cluster that runs a `PlainLog`. Clones share the session.
///
/// Appends, trims and changes of the retention start when they are called, from any thread, and execute
/// once each and in that order. Concurrent appends share an op. If one call fails, later ones may
/// still succeed; a [`LogWriter`] stops instead.
#[derive(Clone, Debug)]
pub struct LogClient {
    client: Client,
    coalescer: Coalescer,
    last_index: LastIndex,
}

impl LogClient {
    /// Connects with the default options.
    pub async fn connect(config: &Config) -> Result<Self, ClientError> {
        Client::connect(config).await.map(Self::new)
    }

    /// Uses the session of `client`.
    pub fn new(client: Client) -> Self {
        let client = client.with_state_machine(super::NAME);
        client.set_deletion_filter(is_deletion);
        let max_request_bytes = APPEND_HEADER.len() + MAX_APPEND_BYTES;
        let coalescer =
            Coalescer::with_limits(client.clone(), u32::MAX as usize, max_request_bytes, None);
        Self { coalescer, client, last_index: LastIndex::default() }
    }

    /// Returns the underlying client, which reports status and closes the session.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns a clone whose calls fail after `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        let coalescer = self.coalescer.with_timeout(timeout);
        Self {
            client: self.client.with_timeout(timeout),
            coalescer,
            last_index: self.last_index.clone(),
        }
    }

    /// Returns the size limit of a record. A batch has the same limit, less 4 bytes for each record
    /// after the first.
    pub fn get_max_record_bytes(&self) -> usize {
        let max_bytes = self.client.get_max_request_bytes().saturating_sub(APPEND_HEADER.len());
        max_bytes.min(MAX_APPEND_BYTES).saturating_sub(size_of::<u32>())
    }

    /// Appends `record`, and returns its position once it is synced on a quorum.
    pub fn append(&self, record: impl AsRef<[u8]>) -> Append {
        let record = record.as_ref();
        Append::new(self.coalescer.submit_parts(&APPEND_HEADER, 1, &[&encode_size(record), record]))
    }

    /// Appends all of `records` or none, and returns the position of the first. The others have the
    /// same op and the following indexes. An empty batch gets an op of its own, which has no record.
    pub fn append_batch(&self, records: impl IntoIterator<Item: AsRef<[u8]>>) -> Append {
        let (bytes, record_count) = encode_records(records);
        Append::new(self.coalescer.submit(&APPEND_HEADER, record_count, &bytes))
    }

    /// Like [`LogClient::append_batch`], but only if the last record that was appended is at `expected_last`, or for
    /// `None` if there has been none. Otherwise it fails with [`ClientError::PositionMismatch`].
    ///
    /// Repeating a call with an unknown outcome never appends twice. The size limit is 32 bytes lower.
    pub fn append_after(
        &self,
        expected_last: Option<Position>,
        records: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> Append {
        let (last_index, records) = (self.last_index.clone(), encode_records(records).0);
        let call = self.submit_with_last_index(records, move || {
            Request::AppendAfter(last_index.convert_position(expected_last))
        });
        Append { last_index: Some(self.last_index.clone()), ..Append::new(call) }
    }

    /// Submits the result of `create_request` with `payload`, as a request of its own, once `last_index` is loaded.
    fn submit_with_last_index(
        &self,
        payload: Vec<u8>,
        create_request: impl FnOnce() -> Request + Send + 'static,
    ) -> CoalescedCall {
        if self.last_index.is_loaded() {
            return self.coalescer.submit(&encode_message(&create_request(), &[]), 0, &payload);
        }
        let (client, last_index) = (self.client.clone(), self.last_index.clone());
        self.coalescer.submit_deferred(async move {
            last_index.load_position(&client).await?;
            Ok(encode_message(&create_request(), &payload).into())
        })
    }

    /// Waits until the client has room for an append of any size. A producer that does not limit
    /// its incomplete appends calls this before each, so that none fails with `QueueFull`.
    pub async fn wait_for_capacity(&self) {
        self.client.wait_for_capacity().await;
    }

    /// Returns the records from `from` on, which is an op or a [`Position`].
    pub fn subscribe(&self, from: impl Into<Position>) -> Subscription {
        Subscription::new(self.client.clone(), RECORDS, from.into())
    }

    /// Fails with [`CallError::Trimmed`] if a subscription from `position` would. It waits for no record.
    #[doc(hidden)]
    pub async fn check_retention(&self, position: Position) -> Result<(), ClientError> {
        let reply = self.client.read(encode_message(&Query::Fetch(position), &[])).await?;
        decode_success(&reply.body).map(drop)
    }

    /// Returns what the log holds, including every append that completed before this call.
    pub async fn get_bounds(&self) -> Result<LogBounds, ClientError> {
        let reply = self.client.read(encode_message(&Query::GetBounds, &[])).await?;
        match decode_message(&reply.body) {
            Some((Response::Bounds(bounds), [])) => Ok(bounds),
            _ => Err(convert_failure(&reply.body)),
        }
    }

    /// Permanently removes the records before `first_op`. The next checkpoint frees their space; see
    /// [`Client::request_checkpoint`].
    ///
    /// It needs an operator's certificate: connect with [`Config::to_operator_config`].
    ///
    /// `u64::MAX` removes all records. An op of a lost history fails with [`CallError::LostHistory`],
    /// because it may be above records that its consumer has not seen.
    pub fn trim(
        &self,
        first_op: OpNumber,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.submit_request(Request::CheckedTrim { first_op })
    }

    /// Replaces the log's retention, and removes the records that the new one does not cover. It
    /// needs an operator's certificate, like [`LogClient::trim`].
    pub fn set_retention(
        &self,
        retention: Retention,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.submit_request(Request::SetRetention(retention))
    }

    /// Like [`LogClient::set_retention`], but atomically keeps each current limit for which `retention`
    /// has `None`.
    pub fn update_retention(
        &self,
        retention: Retention,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        self.submit_request(Request::UpdateRetention(retention))
    }

    /// Passes through the coalescer, so that it follows the earlier appends.
    fn submit_request(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<(), ClientError>> + Send + use<> {
        let call = self.coalescer.submit(&encode_message(&request, &[]), 0, &[]);
        async {
            let reply = call.await.map_err(ClientError::into_refusable_request_error)?;
            decode_success(&reply.body).map(drop)
        }
    }
}

/// An append that has started, and yields its position. Dropping it does not cancel it.
#[derive(Debug)]
#[must_use = "only the result tells whether the records are in the log"]
pub struct Append {
    call: CoalescedCall,
    /// The flag of the [`LogWriter`] that has started it, which an error sets.
    has_writer_failed: Option<Arc<AtomicBool>>,
    /// Converts the position in a [`ClientError::PositionMismatch`].
    last_index: Option<LastIndex>,
}

impl Append {
    fn new(call: CoalescedCall) -> Self {
        Self { call, has_writer_failed: None, last_index: None }
    }
}

impl Future for Append {
    type Output = Result<Position, ClientError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let result = ready!(Pin::new(&mut self.call).poll(context));
        let mut result =
            result.map_err(ClientError::into_refusable_request_error).and_then(|reply| {
                decode_success(&reply.body)?;
                Ok(Position {
                    op: reply.op,
                    index: reply.first_index as u32,
                    timeline: reply.timeline,
                })
            });
        if let (Err(ClientError::PositionMismatch { last }), Some(last_index)) =
            (&mut result, &self.last_index)
        {
            *last = last_index.convert_position(*last);
        }
        if let (Err(_), Some(has_failed)) = (&result, &self.has_writer_failed) {
            has_failed.store(true, Ordering::Relaxed);
        }
        Poll::Ready(result)
    }
}

/// Returns the encoding of `records`, and their count.
fn encode_records(records: impl IntoIterator<Item: AsRef<[u8]>>) -> (Vec<u8>, usize) {
    let (mut bytes, mut record_count) = (Vec::new(), 0);
    for record in records {
        bytes.extend_from_slice(&encode_size(record.as_ref()));
        bytes.extend_from_slice(record.as_ref());
        record_count += 1;
    }
    (bytes, record_count)
}

fn decode_records(reply: Reply) -> Result<FetchedRecords, ClientError> {
    let Some((Response::Frames { mut first_index, is_truncated, next_ops }, mut frames)) =
        decode_message(&reply.body)
    else {
        return Err(convert_failure(&reply.body));
    };
    // Without a frame, no op up to the applied one has a record.
    let (mut position, mut records) = (Position::from(reply.op), Vec::new());
    while let Some(mut frame) = Frame::take_from(&mut frames) {
        position = Position::new(frame.op, std::mem::take(&mut first_index));
        while let Some(body) = take_record(&mut frame.records) {
            let (timestamp, body) = (frame.timestamp, reply.body.slice_ref(body));
            records.push(Record { position, timestamp, body });
            position = position.to_next();
        }
    }
    let end = if is_truncated { position } else { (position.op + 1).into() };
    Ok(FetchedRecords { records, end, next_ops })
}

/// Returns the payload of a successful reply.
fn decode_success(reply: &[u8]) -> Result<&[u8], ClientError> {
    match decode_message(reply) {
        Some((Response::Done, payload)) => Ok(payload),
        _ => Err(convert_failure(reply)),
    }
}

fn convert_failure(reply: &[u8]) -> ClientError {
    let (message, execution) = match decode_message(reply) {
        Some((Response::Trimmed { first_op }, _)) => return CallError::Trimmed { first_op }.into(),
        Some((Response::TooLarge { size }, _)) => {
            return CallError::RequestTooLarge { size, limit: MAX_APPEND_BYTES }.into();
        }
        Some((Response::LostHistory { op, restored_op, next_op }, _)) => {
            return CallError::LostHistory { op, restored_op, next_op }.into();
        }
        Some((Response::NotPermitted, _)) => {
            return CallError::NotPermitted { required: ClientRole::Operator }.into();
        }
        Some((Response::Fenced, _)) => return ClientError::Fenced,
        Some((Response::MissingBatch, _)) => return ClientError::WriterStopped,
        Some((Response::PositionMismatch { last }, _)) => {
            return ClientError::PositionMismatch { last };
        }
        Some((Response::InvalidOffset(error), _)) => return error.into(),
        Some((Response::Malformed, _)) => {
            ("the plain log cannot decode the call", Execution::NotExecuted)
        }
        _ => ("the cluster's state machine is not a PlainLog", Execution::Unknown),
    };
    EncodingError { message: message.to_owned(), execution }.into()
}
