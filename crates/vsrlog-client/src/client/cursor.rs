//! The position of a stream of items, which stays in one [lineage](super::lineage).
//!
//! The cursor accepts a reply only if the reply's lineage has the cursor's position. If that lineage lacks only ops in
//! which the stream has found no item, the stream continues after its last item. Otherwise it fails.
//!
//! A log that has become shorter than the position gives no reply. That takes a restart of every replica, so the cursor
//! reads the current lineage whenever a new connection reports an idle log. No guarantee depends on this read.

use std::fmt;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::sync::oneshot;
use vsrlog_client_core::{CallError, Reply};
use vsrlog_format::types::OpNumber;

use super::lineage::{Lineage, LineageLookup, TimelineQuery, skip_gap};
use super::poller::{PollTarget, Poller};
use super::{Call, ClientError, Position};

/// The position of one stream.
pub struct StreamCursor {
    /// The position after the last fetched item, or else the start.
    resume_position: Position,
    /// The position of the next read. The stream has found no item from `resume_position` on and before it.
    fetch_position: Position,
    /// The last lineage that was compared with both positions.
    lineage: Lineage,
    /// Holds a reply until its lineage is known.
    lookup: Option<LineageLookup>,
    /// The linearizable read that the idle report of this connection number has started.
    confirmation: Option<(u64, TimelineQuery, Call)>,
    /// The number of the last such read that has succeeded.
    confirmed_connection_number: u64,
    /// See [`Self::watch_progress`].
    progress_sender: Option<oneshot::Sender<()>>,
}

impl StreamCursor {
    /// Creates the cursor of a stream that begins at `start`.
    pub fn new(start: Position) -> Self {
        let start = if start.op == OpNumber(0) { OpNumber(1).into() } else { start };
        Self {
            resume_position: start,
            fetch_position: start,
            lineage: Lineage::default(),
            lookup: None,
            confirmation: None,
            confirmed_connection_number: 0,
            progress_sender: None,
        }
    }

    /// Returns the position from which the stream must read.
    pub fn get_fetch_position(&self) -> Position {
        self.fetch_position
    }

    /// Returns the position after the last fetched item, or else the start.
    pub fn get_resume_position(&self) -> Position {
        self.resume_position
    }

    pub(super) fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Returns a receiver that completes when the stream next gets a reply or the report of an idle log.
    pub fn watch_progress(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.progress_sender = Some(sender);
        receiver
    }

    /// Makes it the cursor of a stream that begins at `start`, on the same connections.
    pub(super) fn restart_at(&mut self, start: Position) {
        let confirmed_connection_number = self.confirmed_connection_number;
        *self = Self { confirmed_connection_number, ..Self::new(start) };
    }

    /// Polls `poller` for the reply to `target`, which reads from the fetch position. Returns `None`, and leaves no
    /// poll pending, if the stream must read again from that position. After a timeout, the next call continues.
    pub(super) fn poll_reply(
        &mut self,
        context: &mut Context<'_>,
        poller: &mut Poller,
        target: &PollTarget,
    ) -> Poll<Result<Option<Reply>, ClientError>> {
        if self.lookup.is_none() {
            let result = poller.poll_reply(context, target);
            if poller.take_idle_report() || matches!(result, Poll::Ready(Ok(_))) {
                self.progress_sender.take().map(|sender| sender.send(()));
            }
            if let Poll::Ready(lineage) = self.poll_confirmation(context, poller) {
                poller.cancel_poll();
                return Poll::Ready(self.adopt_lineage(lineage).map(|_| None));
            }
            let reply = match ready!(result) {
                Ok(reply) => reply,
                Err(error) => {
                    self.fetch_position = skip_gap(self.fetch_position, &error).ok_or(error)?;
                    return Poll::Ready(Ok(None));
                }
            };
            self.lookup = Some(LineageLookup::new(reply, poller.find_last_replica()));
        }
        let lookup = self.lookup.as_mut().expect("a reply has arrived");
        let result = ready!(lookup.poll_lineage(context, poller.get_client()));
        if let Err(error @ ClientError::Call(CallError::Timeout { .. })) = result {
            return Poll::Ready(Err(error));
        }
        let reply = self.lookup.take().map(|lookup| lookup.reply);
        let Some(lineage) = result? else { return Poll::Ready(Ok(None)) };
        Poll::Ready(self.adopt_lineage(lineage).map(|is_continued| reply.filter(|_| is_continued)))
    }

    /// Is ready with the current lineage, if a new connection has reported an idle log to the pending poll.
    fn poll_confirmation(&mut self, context: &mut Context<'_>, poller: &Poller) -> Poll<Lineage> {
        let idle_number = poller.find_status().map_or(0, |status| status.idle_connection_number);
        if idle_number <= self.confirmed_connection_number {
            self.confirmation = None;
            return Poll::Pending;
        }
        let client = poller.get_client();
        let (number, query, call) = self.confirmation.get_or_insert_with(|| {
            let query = TimelineQuery::new(client);
            let call = client.read(query.encode());
            (idle_number, query, call)
        });
        let result = ready!(Pin::new(call).poll(context));
        let (number, result) =
            (*number, result.and_then(|reply| query.decode_reply(client, &reply)));
        self.confirmation = None;
        // The poller's timer causes the next attempt.
        let Ok(lineage) = result else { return Poll::Pending };
        let lineage = lineage.into_complete();
        if !lineage.is_lost(self.resume_position) {
            self.confirmed_connection_number = number;
        }
        Poll::Ready(lineage)
    }

    /// Returns whether `lineage` has the fetch position. Otherwise the stream returns to its last item, or fails.
    fn adopt_lineage(&mut self, lineage: Lineage) -> Result<bool, ClientError> {
        lineage.check_position(self.resume_position)?;
        let is_continued = !lineage.is_lost(self.fetch_position);
        if !is_continued {
            self.fetch_position = self.resume_position;
        }
        self.resume_position = lineage.identify_position(self.resume_position);
        self.fetch_position = lineage.identify_position(self.fetch_position);
        self.lineage = lineage;
        Ok(is_continued)
    }

    /// Takes the last reply's `items`, which are all from the fetch position on and before `end`, and retains the new
    /// ones. `get_position` returns the position of one, and `set_position` gives it that position with its timeline.
    pub fn accept_items<T>(
        &mut self,
        items: &mut Vec<T>,
        end: Position,
        get_position: impl Fn(&T) -> Position,
        set_position: impl Fn(&mut T, Position),
    ) {
        items.drain(..items.partition_point(|item| get_position(item) < self.fetch_position));
        for item in items.iter_mut() {
            set_position(item, self.lineage.identify_position(get_position(item)));
        }
        let end = self.lineage.identify_position(end);
        if let Some(item) = items.last() {
            self.resume_position = end.min(get_position(item).to_next_op());
        }
        self.skip_positions_before(end);
    }

    /// Records that there is no item from the fetch position on and before `end`.
    pub fn skip_positions_before(&mut self, end: Position) {
        if end > self.fetch_position {
            self.fetch_position = end;
        }
    }
}

impl fmt::Debug for StreamCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("StreamCursor").field(&self.fetch_position).finish()
    }
}
