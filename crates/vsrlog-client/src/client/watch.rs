//! The events of a state machine with one prefix, in order.
//!
//! A watch reads until it has caught up, and then waits at the [hub](super::watch_hub), which polls for all idle
//! watches of its client.

use std::collections::VecDeque;
use std::fmt;

use bytes::Bytes;
use vsrlog_client_core::{CallError, Execution, Reply};
use vsrlog_executor::events::{EventAnswer, EventQuery, decode_message, encode_message};
use vsrlog_executor::typed::EncodingError;
use vsrlog_format::types::{OpNumber, Timestamp};

use super::watch_hub::IdleWatch;
use super::{Client, ClientError, LongPoll, Position, StreamCursor};

/// What a state machine has emitted.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Event {
    /// The op that emitted it, and its index among the events of that op.
    pub position: Position,
    /// The timestamp of that op.
    pub timestamp: Timestamp,
    /// The key, which starts with the watched prefix.
    pub key: Bytes,
    /// The value.
    pub value: Bytes,
}

/// The matching events in one answer.
pub(super) struct EventBatch {
    pub(super) events: Vec<Event>,
    /// It has all of them before this position.
    pub(super) end: Position,
    /// Whether the replica had no later event.
    pub(super) is_complete: bool,
}

impl EventBatch {
    /// Decodes the last reply of `cursor`, and moves that past its events.
    pub(super) fn decode_reply(
        reply: Reply,
        cursor: &mut StreamCursor,
    ) -> Result<Self, ClientError> {
        let convert_position = |(op, index)| Position::new(op, index);
        let (events, next_position) = match decode_message(&reply.body) {
            Some(EventAnswer::Events { events, next_position }) => (events, next_position),
            Some(EventAnswer::Trimmed { first_op }) => {
                return Err(CallError::Trimmed { first_op }.into());
            }
            None => {
                let message = "the state machine has no events; implement `find_events`".to_owned();
                return Err(EncodingError { message, execution: Execution::NotExecuted }.into());
            }
        };
        let events = events.into_iter().map(|event| Event {
            position: convert_position(event.position),
            timestamp: event.timestamp,
            key: event.key.into(),
            value: event.value.into(),
        });
        let end = next_position.map_or((reply.op + 1).into(), convert_position);
        let mut events = events.collect();
        cursor.accept_items(
            &mut events,
            end,
            |event: &Event| event.position,
            |event, position| event.position = position,
        );
        Ok(Self { events, end: cursor.get_fetch_position(), is_complete: next_position.is_none() })
    }
}

pub(super) fn encode_query(from: Position, prefix: &[u8], omits_values: bool) -> Vec<u8> {
    encode_message(&EventQuery {
        from: (from.op, from.index),
        prefix: prefix.to_vec(),
        omits_values,
    })
}

/// The events with one prefix, in order and each once, from any replica and across failovers.
///
/// It waits without a limit, and fails as a [`Subscription`](super::Subscription) does: with [`CallError::Trimmed`] if the
/// state machine has dropped an event that the watch has not examined. An error or a cancelled call loses nothing.
#[must_use = "a watch fetches events only when it is asked for them"]
pub struct Watch {
    client: Client,
    prefix: Bytes,
    /// The first op after the ops that a restore or a formation has skipped, if the watch starts there.
    gap_end_op: Option<OpNumber>,
    /// Has the position after the buffered events.
    cursor: StreamCursor,
    buffer: VecDeque<Event>,
    poll: Option<LongPoll>,
    idle_watch: Option<IdleWatch>,
}

impl Client {
    /// Returns the events at or after `from` whose keys start with `prefix`.
    ///
    /// To follow a state without a gap, read it, and watch from the op after that of the answer.
    pub fn watch_events(&self, prefix: impl AsRef<[u8]>, from: impl Into<Position>) -> Watch {
        Watch {
            client: self.clone(),
            prefix: Bytes::copy_from_slice(prefix.as_ref()),
            gap_end_op: None,
            cursor: StreamCursor::new(from.into()),
            buffer: VecDeque::new(),
            poll: None,
            idle_watch: None,
        }
    }
}

impl Watch {
    /// Waits for the next event.
    pub async fn next_event(&mut self) -> Result<Event, ClientError> {
        loop {
            if let Some(event) = self.buffer.pop_front() {
                return Ok(event);
            }
            self.client.owner.driver.process.check_process(Execution::NotExecuted)?;
            if let Some(idle_watch) = &mut self.idle_watch {
                self.cursor.skip_positions_before(idle_watch.wait_for_position().await);
                self.idle_watch = None;
            }
            self.fetch_events().await?;
        }
    }

    /// Returns the position from which a new watch would return the same events.
    pub fn get_position(&self) -> Position {
        let idle_position = self.idle_watch.as_ref().and_then(IdleWatch::find_position);
        let next_position = idle_position.unwrap_or_default().max(self.cursor.get_fetch_position());
        self.buffer.front().map_or(next_position, |event| event.position)
    }

    async fn fetch_events(&mut self) -> Result<(), ClientError> {
        let cursor = &mut self.cursor;
        let from = cursor.get_fetch_position();
        // The replica answers at once, also if the op of `from` does not exist yet.
        let follows_op = from.index == 0 && self.gap_end_op != Some(from.op);
        let min_op = if follows_op { from.op - 1 } else { from.op };
        let poll = (self.poll).get_or_insert_with(|| {
            self.client.start_long_poll(None, min_op, encode_query(from, &self.prefix, false))
        });
        let result = poll.receive_checked_reply(cursor).await;
        // The answer may still be arriving.
        if !matches!(result, Err(ClientError::Call(CallError::Timeout { .. }))) {
            self.poll = None;
        }
        if follows_op
            && let Err(ClientError::Call(CallError::LostHistory { next_op, .. })) = result
            && next_op == from.op
        {
            self.gap_end_op = Some(next_op);
            return Ok(());
        }
        let Some(reply) = result? else { return Ok(()) };
        let EventBatch { events, is_complete, .. } = EventBatch::decode_reply(reply, cursor)?;
        self.buffer = events.into();
        if is_complete {
            self.idle_watch = Some(IdleWatch::register(
                &self.client,
                self.prefix.clone(),
                cursor.get_fetch_position(),
            ));
        }
        Ok(())
    }
}

impl fmt::Debug for Watch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Watch").field(&self.prefix).field(&self.get_position()).finish()
    }
}
