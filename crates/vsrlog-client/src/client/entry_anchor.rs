//! A log entry that identifies the history of a stream which has no item to [compare](super::rollback_check).
//!
//! A task reads the entry's timestamp, so that this delays no item. After a new connection, the stream reads it again.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Mutex, oneshot};
use vsrlog_core::client::{CallError, PollResponder};
use vsrlog_core::entry::{Entry, EntryKind, EntryRange};
use vsrlog_core::types::{OpNumber, Timestamp};

use super::poller::{PollTarget, Poller, TimeLimit};
use super::rollback_check::watch_missing_op;
use super::{Client, ClientError, Position};

/// The bounds of the delay between two attempts to read an entry that is not committed or not available.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The op, the start time and the result of a client's last read of an anchor. A reply can be large, so a client has one
/// such read at a time, and the streams that wait for the same op share it.
pub(super) type LastAnchorRead = Mutex<Option<(OpNumber, Instant, Option<Timestamp>)>>;

/// The op and the timestamp of an entry, once they are known.
#[derive(Default)]
pub(super) struct EntryAnchor {
    entry: Option<(OpNumber, Timestamp)>,
    /// Dropping it ends the task.
    pending_read: Option<oneshot::Receiver<(OpNumber, Timestamp)>>,
}

impl EntryAnchor {
    /// Starts to read the entry at `op` from the replicas of `stream_poller`. The previous entry stays until then, and
    /// also if that one is unreadable.
    pub(super) fn start_read(&mut self, stream_poller: &Poller, op: OpNumber) {
        self.find_entry();
        let (mut sender, receiver) = oneshot::channel();
        let poller = stream_poller.create_sibling(TimeLimit::Reply);
        stream_poller.get_client().owner.driver.runtime.handle.spawn(async move {
            let timestamp = tokio::select! {
                timestamp = read_timestamp(poller, op) => timestamp,
                () = sender.closed() => None,
            };
            timestamp.map(|timestamp| sender.send((op, timestamp)));
        });
        self.pending_read = Some(receiver);
    }

    pub(super) fn find_entry(&mut self) -> Option<(OpNumber, Timestamp)> {
        match self.pending_read.as_mut().map(oneshot::Receiver::try_recv) {
            Some(Ok(entry)) => (self.entry, self.pending_read) = (Some(entry), None),
            Some(Err(oneshot::error::TryRecvError::Closed)) => self.pending_read = None,
            Some(Err(oneshot::error::TryRecvError::Empty)) | None => {}
        }
        self.entry
    }

    pub(super) fn is_reading(&mut self) -> bool {
        self.find_entry();
        self.pending_read.is_some()
    }
}

/// Waits until `op` is committed, and returns its timestamp unless the entry is unreadable.
async fn read_timestamp(mut poller: Poller, op: OpNumber) -> Option<Timestamp> {
    let (client, mut retry_delay) = (poller.get_client().clone(), MIN_RETRY_DELAY);
    loop {
        let target = PollTarget::CheckOp { op };
        let error = match poll_fn(|context| poller.poll_reply(context, &target)).await {
            Ok(reply) if reply.op < op => None,
            Ok(_) => {
                let request_time = Instant::now();
                let mut last_read = client.owner.last_anchor_read.lock().await;
                if let Some((read_op, start_time, timestamp)) = *last_read
                    && read_op == op
                    && start_time > request_time
                {
                    return timestamp;
                }
                let start_time = Instant::now();
                match poll_fn(|context| poll_timestamp(context, &mut poller, op)).await {
                    Ok(timestamp) => return last_read.insert((op, start_time, timestamp)).2,
                    Err(error) => Some(error),
                }
            }
            Err(error) => Some(error),
        };
        if !matches!(error, None | Some(ClientError::Call(CallError::Timeout { .. }))) {
            return None;
        }
        poller.cancel_poll();
        tokio::time::sleep(retry_delay).await;
        retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
    }
}

impl Client {
    /// Returns the body of the request at `op`, if the log retains that entry and it has `timestamp`.
    #[doc(hidden)]
    pub async fn find_request(
        &self,
        op: OpNumber,
        timestamp: Timestamp,
    ) -> Result<Option<Bytes>, ClientError> {
        let mut poller = Poller::new(self.clone(), None, TimeLimit::Reply);
        let entry = poll_fn(|context| poll_entry(context, &mut poller, op)).await?;
        let is_expected = |entry: &Entry| {
            (entry.get_header().kind, entry.get_header().timestamp)
                == (EntryKind::Request, timestamp)
        };
        Ok(entry.filter(is_expected).map(|entry| entry.get_body().clone()))
    }
}

fn poll_timestamp(
    context: &mut Context<'_>,
    poller: &mut Poller,
    op: OpNumber,
) -> Poll<Result<Option<Timestamp>, ClientError>> {
    poll_entry(context, poller, op).map_ok(|entry| entry.map(|entry| entry.get_header().timestamp))
}

/// Polls for the entry at `op`. Returns `None` if it is trimmed, damaged or in a restore's gap.
fn poll_entry(
    context: &mut Context<'_>,
    poller: &mut Poller,
    op: OpNumber,
) -> Poll<Result<Option<Entry>, ClientError>> {
    let result = poller.poll_reply(context, &PollTarget::Entries { first_op: op });
    // A replica that is down would delay `Trimmed` for the whole timeout.
    if poller.find_status().is_some_and(|status| status.first_retained_op.is_some()) {
        poller.cancel_poll();
        return Poll::Ready(Ok(None));
    }
    Poll::Ready(match ready!(result) {
        Ok(reply) => {
            let entry = EntryRange::decode(reply.body).ok().map(|entries| entries[0].clone());
            Ok(entry.filter(|entry| entry.get_header().op == op))
        }
        Err(ClientError::Call(
            CallError::Trimmed { .. } | CallError::LostHistory { .. } | CallError::DataDamaged,
        )) => Ok(None),
        Err(error) => Err(error),
    })
}

/// The repeated read of an anchor.
pub(super) struct AnchorComparison {
    entry: (OpNumber, Timestamp),
    poller: Option<Box<Poller>>,
    /// Completes if the log ends before the entry.
    missing_op: Option<oneshot::Receiver<()>>,
}

impl AnchorComparison {
    pub(super) fn new(entry: (OpNumber, Timestamp)) -> Self {
        Self { entry, poller: None, missing_op: None }
    }

    /// Fails with [`ClientError::RolledBack`] if the log has another entry at that op, or none. Otherwise it returns the
    /// sender of the entry, unless that is unreadable. After an error, the next call compares again.
    pub(super) fn poll_result(
        &mut self,
        context: &mut Context<'_>,
        stream_poller: &Poller,
    ) -> Poll<Result<Option<PollResponder>, ClientError>> {
        let (op, expected_timestamp) = self.entry;
        let rollback_error = ClientError::RolledBack { position: Position::from(op) };
        let poller = (self.poller)
            .get_or_insert_with(|| Box::new(stream_poller.create_sibling(TimeLimit::Silence)));
        if let Poll::Ready(timestamp) = poll_timestamp(context, poller, op)? {
            return Poll::Ready(match timestamp {
                None => Ok(None),
                Some(timestamp) if timestamp == expected_timestamp => Ok(poller.find_responder()),
                Some(_) => Err(rollback_error),
            });
        }
        if poller.find_status().is_some_and(|status| status.idle_connection_number > 0) {
            let receiver =
                self.missing_op.get_or_insert_with(|| watch_missing_op(poller.get_client(), op));
            let result = ready!(Pin::new(receiver).poll(context));
            self.missing_op = None;
            if result.is_ok() {
                return Poll::Ready(Err(rollback_error));
            }
        }
        Poll::Pending
    }
}
