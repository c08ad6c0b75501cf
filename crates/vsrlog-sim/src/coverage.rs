//! Counts of the rare branches and situations that a run has reached.

use std::collections::BTreeMap;

use vsrlog_core::TraceEvent;

/// How often each [`TraceEvent`] of the core and each mark of the simulator occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    events: BTreeMap<TraceEvent, u64>,
    marks: BTreeMap<&'static str, u64>,
}

impl Coverage {
    /// Returns the count of `event`.
    pub fn count_event(&self, event: TraceEvent) -> u64 {
        self.events.get(&event).copied().unwrap_or(0)
    }

    /// Returns the count of the mark `name`, as the report of the `vsrlog-sim` binary spells it.
    pub fn count_mark(&self, name: &str) -> u64 {
        self.marks.get(name).copied().unwrap_or(0)
    }

    /// Iterates over every event, reached or not, and then over the reached marks.
    pub fn iter_counts(&self) -> impl Iterator<Item = (String, u64)> {
        let events = TraceEvent::ALL.iter();
        let events = events.map(|&event| (format!("core: {event:?}"), self.count_event(event)));
        events.chain(self.marks.iter().map(|(&name, &count)| (name.to_owned(), count)))
    }

    /// Adds one for everything that `run` has reached, so that the counts are numbers of runs.
    pub fn add_run(&mut self, run: &Self) {
        run.events.keys().for_each(|&event| self.record_event(event));
        run.marks.keys().for_each(|name| self.record_mark(name));
    }

    pub(crate) fn record_event(&mut self, event: TraceEvent) {
        *self.events.entry(event).or_default() += 1;
    }

    pub(crate) fn record_mark(&mut self, name: &'static str) {
        *self.marks.entry(name).or_default() += 1;
    }
}
