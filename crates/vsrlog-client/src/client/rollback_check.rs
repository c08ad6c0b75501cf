//! The position of a stream of items, which survives a rollback of all disks, after which the cluster uses ops again.
//!
//! Such a rollback restarts every replica, so only a new connection can lead to another history. When one answers, or
//! reports an idle log, the stream *rewinds*. It reads its last item again, and fails unless that op still has the same
//! timestamp. It then continues directly after that item, because ops that had no items may have some now.
//!
//! A reply to a read that began after a connection was established shows that this connection has the reply's history.

use std::fmt;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::sync::oneshot;
use vsrlog_client_core::{CallError, PollResponder, PollStatus, Reply};
use vsrlog_format::entry::EntryRange;
use vsrlog_format::message::RejectionReason;
use vsrlog_format::types::{OpNumber, Timestamp};

use super::poller::{PollTarget, Poller, TimeLimit};
use super::{Client, ClientError, Position};

/// The delay between two queries for the head of the log.
const HEAD_QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// The position of one stream, and the state of its check.
pub struct RollbackCheck {
    /// The last fetched item.
    last_item: Option<(Position, Timestamp)>,
    /// The position after that item, or else the start.
    rewind_position: Position,
    /// The position of the next read, once the last item is compared.
    fetch_position: Position,
    /// The stream has found no item from `rewind_position` on and before this position.
    covered_position: Position,
    /// The connections up to this number have the history that the stream has read since its last rewind.
    connection_number: u64,
    comparison: Option<Comparison>,
    /// Whether reading an item may need the archive.
    has_archived_items: bool,
    /// See [`Self::watch_progress`].
    progress_sender: Option<oneshot::Sender<()>>,
}

/// The other sources of evidence while the read of the last item gets no answer.
#[derive(Default)]
struct Comparison {
    /// Completes if the log ends before the item.
    missing_op: Option<oneshot::Receiver<()>>,
    /// Reads the log entry of the item, which needs no archive.
    entry_poller: Option<Box<Poller>>,
    has_read_entry: bool,
}

impl RollbackCheck {
    /// Creates the check of a stream that begins at `start`.
    pub fn new(start: Position) -> Self {
        Self {
            last_item: None,
            rewind_position: start,
            fetch_position: start,
            covered_position: start,
            connection_number: 0,
            comparison: None,
            has_archived_items: false,
            progress_sender: None,
        }
    }

    /// Declares that reading an item may need the archive.
    pub fn with_archived_items(self) -> Self {
        Self { has_archived_items: true, ..self }
    }

    /// Makes a new stream compare and skip the item at its start, which the caller has consumed with `timestamp`. With
    /// `skips_op`, it also skips the later items of that op.
    ///
    /// # Panics
    ///
    /// If the stream has already fetched items.
    pub fn skip_consumed_item(&mut self, timestamp: Timestamp, skips_op: bool) {
        assert!(self.last_item.is_none(), "the stream has already fetched items");
        let position = self.rewind_position;
        self.last_item = Some((position, timestamp));
        let next_op = OpNumber(position.op.0.saturating_add(1));
        let next_position = if skips_op { next_op.into() } else { position.to_next() };
        (self.rewind_position, self.covered_position) = (next_position, next_position);
        self.rewind_stream();
    }

    /// Returns the position from which the stream must read.
    pub fn get_request_position(&self) -> Position {
        self.find_compared_item().map_or(self.fetch_position, |(position, _)| position)
    }

    /// Returns the position from which a new stream would fetch the same items.
    pub fn get_covered_position(&self) -> Position {
        self.covered_position
    }

    /// Returns whether the next read is that of the last item.
    pub fn is_comparing(&self) -> bool {
        self.comparison.is_some()
    }

    /// Returns a receiver that completes when the stream next gets a reply or the report of an idle log.
    pub fn watch_progress(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.progress_sender = Some(sender);
        receiver
    }

    pub(super) fn get_connection_number(&self) -> u64 {
        self.connection_number
    }

    fn find_compared_item(&self) -> Option<(Position, Timestamp)> {
        self.last_item.filter(|_| self.is_comparing())
    }

    /// Makes the stream compare its last item, and continue after it.
    pub(super) fn rewind_stream(&mut self) {
        self.fetch_position = self.rewind_position;
        self.comparison = self.last_item.map(|_| Comparison::default());
    }

    /// Polls `poller` for the reply to `target`, which reads from the request position. Returns `None`, and leaves no
    /// poll pending, if the stream must read again from that position.
    pub(super) fn poll_reply(
        &mut self,
        context: &mut Context<'_>,
        poller: &mut Poller,
        target: &PollTarget,
    ) -> Poll<Result<Option<Reply>, ClientError>> {
        let result = poller.poll_reply(context, target);
        if poller.take_idle_report() || matches!(result, Poll::Ready(Ok(_))) {
            self.progress_sender.take().map(|sender| sender.send(()));
        }
        // After a timeout, the poll is still pending.
        if let Some(status) = poller.find_status()
            && let Poll::Ready(result) = self.poll_evidence(context, poller.get_client(), status)
        {
            poller.cancel_poll();
            return Poll::Ready(result.map(|()| None));
        }
        result.map(|result| match result {
            Ok(reply) => {
                let responder = poller.find_responder().expect("a reply has a responder");
                Ok(self.accept_reply(responder).then_some(reply))
            }
            Err(error) => self.skip_unreadable_items(error).map(|()| None),
        })
    }

    fn accept_reply(&mut self, responder: PollResponder) -> bool {
        let is_rewound = self.is_comparing()
            || self.last_item.is_none() && self.fetch_position == self.rewind_position;
        let is_accepted = is_rewound || responder.connection_number <= self.connection_number;
        if !is_accepted {
            self.rewind_stream();
        }
        self.record_responder(responder);
        is_accepted
    }

    fn record_responder(&mut self, responder: PollResponder) {
        let PollResponder { connection_number, start_connection_number, .. } = responder;
        self.connection_number =
            self.connection_number.max(connection_number).max(start_connection_number);
    }

    /// Is ready if the pending poll, which has `status`, is of no further use.
    fn poll_evidence(
        &mut self,
        context: &mut Context<'_>,
        client: &Client,
        status: PollStatus,
    ) -> Poll<Result<(), ClientError>> {
        let (Some((position, timestamp)), Some(comparison)) =
            (self.last_item, &mut self.comparison)
        else {
            if status.idle_connection_number <= self.connection_number {
                return Poll::Pending;
            }
            self.connection_number = status.idle_connection_number;
            self.rewind_stream();
            return Poll::Ready(Ok(()));
        };
        if status.idle_connection_number > 0 {
            let receiver =
                comparison.missing_op.get_or_insert_with(|| watch_missing_op(client, position.op));
            if let Poll::Ready(result) = Pin::new(receiver).poll(context) {
                comparison.missing_op = None;
                if result.is_ok() {
                    return Poll::Ready(Err(ClientError::RolledBack { position }));
                }
            }
        }
        let is_delayed = matches!(
            status.last_rejection,
            Some(RejectionReason::ReadRunning | RejectionReason::ReadUnavailable)
        );
        if is_delayed && self.has_archived_items && !comparison.has_read_entry {
            let create_poller = || Box::new(Poller::new(client.clone(), None, TimeLimit::Reply));
            comparison.entry_poller.get_or_insert_with(create_poller);
        }
        let Some(poller) = &mut comparison.entry_poller else { return Poll::Pending };
        let target = PollTarget::Entries { first_op: position.op };
        let result = std::task::ready!(poller.poll_reply(context, &target));
        if matches!(result, Err(ClientError::Call(CallError::Timeout { .. }))) {
            return Poll::Pending;
        }
        let responder = poller.find_responder();
        (comparison.entry_poller, comparison.has_read_entry) = (None, true);
        // An item may have another timestamp than its entry, so only an equal one is evidence.
        let entries = result.ok().and_then(|reply| EntryRange::decode(reply.body).ok());
        let header = entries.map(|entries| *entries[0].get_header());
        if header.is_none_or(|header| (header.op, header.timestamp) != (position.op, timestamp)) {
            return Poll::Pending;
        }
        self.record_responder(responder.expect("a reply has a responder"));
        self.comparison = None;
        Poll::Ready(Ok(()))
    }

    /// Returns `error`, unless it concerns only positions that the stream has covered or that do not exist. It skips those.
    pub fn skip_unreadable_items(&mut self, error: ClientError) -> Result<(), ClientError> {
        let next_position = match error {
            // The stream has seen nothing that the restore has discarded, or has already passed that gap.
            ClientError::Call(CallError::LostHistory { restored_op, next_op, .. })
                if !self.is_comparing()
                    && self.fetch_position.op < next_op
                    && (self.fetch_position == (restored_op + 1).into()
                        || next_op <= self.covered_position.op) =>
            {
                self.skip_positions_before(next_op.into());
                return Ok(());
            }
            _ if self.get_request_position() >= self.covered_position => return Err(error),
            ClientError::Call(CallError::Trimmed { first_op }) => first_op.into(),
            ClientError::Call(CallError::DataDamaged) if self.is_comparing() => self.fetch_position,
            ClientError::Call(CallError::DataDamaged) => self.covered_position,
            _ => return Err(error),
        };
        if self.comparison.take().is_some() {
            self.last_item = None;
        } else if next_position <= self.fetch_position {
            return Err(error);
        }
        self.fetch_position = self.fetch_position.max(next_position.min(self.covered_position));
        self.rewind_position = self.fetch_position;
        Ok(())
    }

    /// Takes a reply that has all `items` from the request position on and before `end`, and retains the new ones.
    /// `identify_item` returns the position and the timestamp of one.
    pub fn accept_items<T>(
        &mut self,
        items: &mut Vec<T>,
        identify_item: impl Fn(&T) -> (Position, Timestamp),
        end: Position,
    ) -> Result<(), ClientError> {
        let count_items_before =
            |items: &[T], position| items.partition_point(|item| identify_item(item).0 < position);
        if let Some((position, timestamp)) = self.find_compared_item() {
            if end <= position {
                items.clear();
                return Ok(());
            }
            let item = items.get(count_items_before(items, position)).map(&identify_item);
            if item.map(|(position, time)| (position.op, time)) != Some((position.op, timestamp)) {
                return Err(ClientError::RolledBack { position });
            }
            self.comparison = None;
        }
        items.drain(..count_items_before(items, self.fetch_position));
        if let Some(item) = items.last() {
            (self.last_item, self.covered_position) = (Some(identify_item(item)), end);
        }
        if let Some((position, _)) = self.last_item {
            self.rewind_position = self.rewind_position.max(end.min((position.op + 1).into()));
        }
        self.skip_positions_before(end);
        Ok(())
    }

    /// Records that there is no item from the request position on and before `end`.
    pub fn skip_positions_before(&mut self, end: Position) {
        self.fetch_position = self.fetch_position.max(end);
        self.covered_position = self.covered_position.max(end);
    }

    /// Excludes all that the stream has fetched from comparisons and rewinds.
    pub fn forget_items(&mut self) {
        (self.last_item, self.comparison) = (None, None);
        self.rewind_position = self.fetch_position;
    }
}

impl fmt::Debug for RollbackCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("RollbackCheck").field(&self.get_request_position()).finish()
    }
}

/// Returns a receiver that completes once a confirmed primary, which has every committed op, lacks `op`. A replica's
/// report of an idle log proves nothing, because that replica may lag.
fn watch_missing_op(client: &Client, op: OpNumber) -> oneshot::Receiver<()> {
    let ((mut sender, receiver), task_client) = (oneshot::channel(), client.clone());
    client.owner.driver.runtime.handle.spawn(async move {
        let wait_until_missing = async {
            while !task_client.find_current_status().await.is_ok_and(|status| status.head.op < op) {
                tokio::time::sleep(HEAD_QUERY_INTERVAL).await;
            }
        };
        tokio::select! {
            () = wait_until_missing => drop(sender.send(())),
            () = sender.closed() => {}
        }
    });
    receiver
}

#[cfg(test)]
mod tests {
    use vsrlog_format::types::ReplicaId;

    use super::*;

    fn to_position(op: u64) -> Position {
        OpNumber(op).into()
    }

    fn accept_reply(check: &mut RollbackCheck, connection_number: u64) -> bool {
        let (replica, start_connection_number) = (ReplicaId(0), 0);
        check.accept_reply(PollResponder {
            replica,
            connection_number,
            start_connection_number,
            transfer_duration: None,
        })
    }

    /// Returns the ops of the new items.
    fn accept_items(
        check: &mut RollbackCheck,
        items: &[(u64, u64)],
        end_op: u64,
    ) -> Option<Vec<u64>> {
        let mut items = items.to_vec();
        let identify_item = |&(op, time): &(u64, u64)| (to_position(op), Timestamp(time));
        check.accept_items(&mut items, identify_item, to_position(end_op)).ok()?;
        Some(items.iter().map(|(op, _)| *op).collect())
    }

    /// The stream has an item at op 3, has found none at the ops 4 to 8, and has got a reply from a new connection.
    fn create_rewound_check() -> RollbackCheck {
        let mut check = RollbackCheck::new(to_position(1));
        assert!(accept_reply(&mut check, 2));
        accept_items(&mut check, &[(3, 30)], 9).unwrap();
        assert!(accept_reply(&mut check, 1) && !accept_reply(&mut check, 3));
        assert_eq!(check.get_request_position(), to_position(3));
        check
    }

    #[test]
    fn new_connection_must_return_the_last_item_and_skips_no_later_one() {
        for (items, expected) in [
            (&[(3, 30), (9, 90)][..], Some(vec![9])),
            (&[(3, 31)], None),
            (&[(9, 90)], None),
            (&[(3, 30), (5, 50)], Some(vec![5])),
        ] {
            for end_ops in [&[10][..], &[4, 10], &[3, 4, 7, 10]] {
                let mut check = create_rewound_check();
                let new_ops = end_ops.iter().map(|&end_op| {
                    assert!(accept_reply(&mut check, 3));
                    let ops = check.get_request_position().op.0..end_op;
                    let items = items.iter().copied().filter(|(op, _)| ops.contains(op));
                    accept_items(&mut check, &Vec::from_iter(items), end_op)
                });
                let new_ops = new_ops.collect::<Option<Vec<_>>>().map(|ops| ops.concat());
                assert_eq!(new_ops, expected, "{items:?} in replies that end at {end_ops:?}");
                let expected_op = if expected.is_some() { 10 } else { 3 };
                assert_eq!(check.get_request_position(), to_position(expected_op), "{items:?}");
            }
        }
    }

    #[test]
    fn rewind_skips_only_trimmed_ops_that_the_stream_has_covered() {
        let create_error = |op| CallError::Trimmed { first_op: OpNumber(op) }.into();
        let mut check = create_rewound_check();
        check.skip_unreadable_items(create_error(6)).unwrap();
        assert_eq!(check.get_request_position(), to_position(6));
        check.skip_unreadable_items(create_error(20)).unwrap();
        assert_eq!(check.get_request_position(), to_position(9));
        check.skip_unreadable_items(create_error(20)).unwrap_err();
    }
}
