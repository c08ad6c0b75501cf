//! The [events](vsrlog_executor::events) of a state machine in an embedded store, which are in two tables of the library.

use std::collections::VecDeque;
use std::io;

use vsrlog_executor::state_machine::ApplyContext;

use super::table::FIRST_LIBRARY_ID;
use super::{Table, Transaction};
use vsrlog_executor::events::{EventPosition, EventQuery, EventSummary, StoredEvent};

/// All replicas must use the same value.
const MAX_EVENT_BYTES: u64 = 64 << 20;
const MAX_CACHED_EVENT_BYTES: u64 = 4 << 20;
/// A scan for each dropped event would verify a whole block each time, so one scan reads this size of events.
const DROP_READAHEAD_BYTES: u64 = 32 << 10;

const SUMMARY: Table<(), EventSummary> = Table::with_any_id(FIRST_LIBRARY_ID);
const EVENTS: Table<EventPosition, StoredEvent> = Table::with_any_id(FIRST_LIBRARY_ID + 1);

/// A cache of the latest events. Without it, each client with an idle watch makes the replica decode every event.
#[derive(Default)]
pub(super) struct EventCache {
    events: VecDeque<StoredEvent>,
    size_bytes: u64,
    /// The value of `SUMMARY`, once an event has been emitted.
    summary: Option<EventSummary>,
    /// The positions and sizes of the first events of `EVENTS`.
    oldest_events: VecDeque<(EventPosition, u64)>,
}

impl EventCache {
    fn add_event(&mut self, event: StoredEvent) {
        self.size_bytes += event.compute_size();
        self.events.push_back(event);
        while let Some(event) =
            self.events.pop_front_if(|_| self.size_bytes > MAX_CACHED_EVENT_BYTES)
        {
            self.size_bytes -= event.compute_size();
        }
    }

    /// Returns the events at or after `from`, unless some may be missing.
    fn find_events(&self, from: EventPosition) -> Option<impl Iterator<Item = &StoredEvent>> {
        let index = self.events.partition_point(|event| event.position < from);
        (self.events.front()?.position <= from).then(|| self.events.range(index..))
    }
}

impl Transaction {
    /// Adds an event of the request or the timer with `context`, for clients that watch a prefix of `key`. The store
    /// keeps the latest 64 MiB of events, and each counts 64 bytes beyond its key and its value.
    pub fn emit_event(
        &mut self,
        context: &ApplyContext,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> io::Result<()> {
        let mut summary = self.load_event_summary()?;
        let event = summary.add_event(context, key.as_ref(), value.as_ref());
        EVENTS.set_unchecked_value(self, &event.position, &event)?;
        self.event_cache.add_event(event);
        while summary.size_bytes > MAX_EVENT_BYTES
            && let Some((position, size_bytes)) = self.take_oldest_event()?
        {
            EVENTS.remove_key(self, &position);
            summary.drop_event(position, size_bytes);
        }
        self.event_cache.summary = Some(summary);
        SUMMARY.set_unchecked_value(self, &(), &summary)
    }

    /// Returns the position and size of the first event, which the caller must remove.
    fn take_oldest_event(&mut self) -> io::Result<Option<(EventPosition, u64)>> {
        if self.event_cache.oldest_events.is_empty() {
            let (mut oldest_events, mut total_bytes) = (VecDeque::new(), 0);
            for entry in EVENTS.iter_entries(self, ..) {
                let (position, event) = entry?;
                oldest_events.push_back((position, event.compute_size()));
                total_bytes += event.compute_size();
                if total_bytes >= DROP_READAHEAD_BYTES {
                    break;
                }
            }
            self.event_cache.oldest_events = oldest_events;
        }
        Ok(self.event_cache.oldest_events.pop_front())
    }

    fn load_event_summary(&self) -> io::Result<EventSummary> {
        match self.event_cache.summary {
            Some(summary) => Ok(summary),
            None => Ok(SUMMARY.find_value(self, &())?.unwrap_or_default()),
        }
    }

    pub(super) fn answer_event_query(&self, query: &EventQuery) -> io::Result<Vec<u8>> {
        let summary = self.load_event_summary()?;
        if let Some(events) = self.event_cache.find_events(query.from) {
            return summary.answer_query(query, events.map(Ok));
        }
        let events =
            EVENTS.iter_entries(self, query.from..).map(|entry| entry.map(|(_, event)| event));
        summary.answer_query(query, events)
    }
}
