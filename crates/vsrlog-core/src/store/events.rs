//! The [events](crate::events) of a state machine in an embedded store, which are in two tables of the library.

use std::io;

use super::table::FIRST_LIBRARY_ID;
use super::{Table, Transaction};
use crate::events::{EventPosition, EventQuery, EventSummary, StoredEvent};
use crate::state_machine::ApplyContext;

/// All replicas must use the same value.
const MAX_EVENT_BYTES: u64 = 64 << 20;

const SUMMARY: Table<(), EventSummary> = Table::with_any_id(FIRST_LIBRARY_ID);
const EVENTS: Table<EventPosition, StoredEvent> = Table::with_any_id(FIRST_LIBRARY_ID + 1);

impl Transaction {
    /// Adds an event of the request or the timer with `context`, for clients that watch a prefix of `key`. The store
    /// keeps the latest 64 MiB of events, and each counts 64 bytes beyond its key and its value.
    pub fn emit_event(
        &mut self,
        context: &ApplyContext,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
    ) -> io::Result<()> {
        let mut summary = SUMMARY.find_value(self, &())?.unwrap_or_default();
        let event = summary.add_event(context, key.as_ref(), value.as_ref());
        EVENTS.set_value(self, &event.position, &event)?;
        while summary.size_bytes > MAX_EVENT_BYTES
            && let Some((position, event)) = EVENTS.find_first(self)?
        {
            EVENTS.remove_key(self, &position);
            summary.drop_event(&event);
        }
        SUMMARY.set_value(self, &(), &summary)
    }

    pub(super) fn answer_event_query(&self, query: &EventQuery) -> io::Result<Vec<u8>> {
        let events =
            EVENTS.iter_entries(self, query.from..).map(|entry| entry.map(|(_, event)| event));
        SUMMARY.find_value(self, &())?.unwrap_or_default().answer_query(query, events)
    }
}
