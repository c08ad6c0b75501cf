//! Keyed events that `apply` emits and clients watch.
//!
//! The latest events are part of the state machine's own state, so every replica has the same ones, also after a restart or
//! a state transfer. A watch is a series of reads, and its only state is the client's position.

use std::borrow::Borrow;
use std::collections::VecDeque;
use std::convert::Infallible;

use serde::{Deserialize, Serialize};
use vsrlog_format::types::{OpNumber, Timestamp};

use crate::state_machine::ApplyContext;

/// Ends a query and an answer. It differs from the suffix of a typed query.
const SUFFIX: &[u8] = b"\xffvsrE\xc0\x9e\xfe";
/// What an event counts beyond its key and value.
const EVENT_OVERHEAD_BYTES: u64 = 64;
/// An answer ends once it has examined this size of events, because requests wait meanwhile.
const MAX_SCANNED_BYTES: u64 = 256 << 10;
const DEFAULT_MAX_BYTES: u64 = 4 << 20;

/// The op that emitted an event, and the index among the events of that op.
pub type EventPosition = (OpNumber, u32);

/// An event in the state, or in an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are those of the client's `Event`")]
pub struct StoredEvent {
    pub position: EventPosition,
    pub timestamp: Timestamp,
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

impl StoredEvent {
    /// Returns the bytes that the event counts toward the retention limit.
    pub fn compute_size(&self) -> u64 {
        EVENT_OVERHEAD_BYTES + (self.key.len() + self.value.len()) as u64
    }
}

/// What a sequence of events records besides them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EventSummary {
    last_position: Option<EventPosition>,
    last_dropped_position: Option<EventPosition>,
    /// The total size of the retained events.
    pub size_bytes: u64,
}

impl EventSummary {
    /// Assigns the next position to an event, and adds its size.
    pub fn add_event(&mut self, context: &ApplyContext, key: &[u8], value: &[u8]) -> StoredEvent {
        let previous = self.last_position.filter(|&(op, _)| op == context.op);
        let position = (context.op, previous.map_or(0, |(_, index)| index + 1));
        let event = StoredEvent {
            position,
            timestamp: context.timestamp,
            key: key.to_vec(),
            value: value.to_vec(),
        };
        self.last_position = Some(position);
        self.size_bytes += event.compute_size();
        event
    }

    /// Records that the oldest event, at `position`, is no longer retained.
    pub fn drop_event(&mut self, position: EventPosition, size_bytes: u64) {
        self.last_dropped_position = Some(position);
        self.size_bytes -= size_bytes;
    }

    /// Returns the encoded answer to `query`. `events` are those from its position on.
    pub fn answer_query<E>(
        &self,
        query: &EventQuery,
        events: impl Iterator<Item = Result<impl Borrow<StoredEvent>, E>>,
    ) -> Result<Vec<u8>, E> {
        if let Some((op, _)) = self.last_dropped_position.filter(|&dropped| dropped >= query.from) {
            return Ok(encode_message(&EventAnswer::Trimmed { first_op: op + 1 }));
        }
        let (mut matches, mut scanned_bytes, mut next_position) = (Vec::new(), 0, None);
        for event in events {
            let event = event?;
            let event: &StoredEvent = event.borrow();
            if scanned_bytes >= MAX_SCANNED_BYTES {
                next_position = Some(event.position);
                break;
            }
            scanned_bytes += event.compute_size();
            if event.key.starts_with(&query.prefix) {
                let value = if query.omits_values { Vec::new() } else { event.value.clone() };
                matches.push(StoredEvent { key: event.key.clone(), value, ..*event });
            }
        }
        Ok(encode_message(&EventAnswer::Events { events: matches, next_position }))
    }
}

/// Asks for the events at or after `from` whose keys start with `prefix`.
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the type describes them")]
pub struct EventQuery {
    pub from: EventPosition,
    pub prefix: Vec<u8>,
    pub omits_values: bool,
}

/// The answer to an [`EventQuery`].
#[derive(Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum EventAnswer {
    /// The matching events before `next_position`, or for `None` up to the op of the answer.
    Events { events: Vec<StoredEvent>, next_position: Option<EventPosition> },
    /// An event from the position on was dropped. Those from `first_op` on were not.
    Trimmed { first_op: OpNumber },
}

/// Encodes an [`EventQuery`] or an [`EventAnswer`].
pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(message).expect("the type is encodable");
    bytes.extend_from_slice(SUFFIX);
    bytes
}

/// Returns `None` for any other query or answer.
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::from_bytes(bytes.strip_suffix(SUFFIX)?).ok()
}

/// The latest events of a state machine in memory. Make it a field of the state, and return it from
/// [`TypedStateMachine::find_events`](crate::typed::TypedStateMachine::find_events).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Events {
    max_bytes: u64,
    summary: EventSummary,
    events: VecDeque<StoredEvent>,
}

impl Default for Events {
    /// Keeps 4 MiB.
    fn default() -> Self {
        Self::with_max_bytes(DEFAULT_MAX_BYTES)
    }
}

impl Events {
    /// Keeps the latest events up to `max_bytes`. Each counts 64 bytes beyond its key and its value.
    pub fn with_max_bytes(max_bytes: u64) -> Self {
        Self { max_bytes, summary: EventSummary::default(), events: VecDeque::new() }
    }

    /// Adds an event of the request or the timer with `context`.
    pub fn emit_event(
        &mut self,
        context: &ApplyContext,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) {
        self.events.push_back(self.summary.add_event(context, key.as_ref(), value.as_ref()));
        while let Some(event) =
            self.events.pop_front_if(|_| self.summary.size_bytes > self.max_bytes)
        {
            self.summary.drop_event(event.position, event.compute_size());
        }
    }

    /// Returns the answer to `query` if it is that of a watch. A state machine on bytes calls this first in its `read`.
    pub fn answer_query(&self, query: &[u8]) -> Option<Vec<u8>> {
        let query: EventQuery = decode_message(query)?;
        let events =
            self.events.range(self.events.partition_point(|event| event.position < query.from)..);
        self.summary.answer_query(&query, events.map(Ok::<_, Infallible>)).ok()
    }
}
