//! Reads the whole log at a low rate, so that damage is found while other copies exist.

use std::time::Duration;

use super::Replica;
use super::log::Reader;
use crate::config::ProtocolConfig;
use crate::entry::EntryRange;
use crate::types::{Instant, OpNumber};

#[derive(Clone, Debug)]
pub(super) struct Scrubber {
    /// The ops of the current pass that are not yet read. A pass ends where the log ended when it
    /// began, so that a fast-growing log does not starve its oldest entries.
    next_op: OpNumber,
    last_op: Option<OpNumber>,
    next_read_at: Instant,
}

impl Scrubber {
    /// Storage has just verified the log, so the first pass begins after an interval.
    pub(super) fn new(config: &ProtocolConfig) -> Self {
        Self::schedule_pass(Instant(0), config)
    }

    fn schedule_pass(now: Instant, config: &ProtocolConfig) -> Self {
        let next_read_at = now + Duration::from_millis(config.scrub_interval_ms);
        Self { next_op: OpNumber(1), last_op: None, next_read_at }
    }
}

impl Replica {
    pub(super) fn advance_scrubber(&mut self) {
        let now = self.get_now();
        if now < self.scrubber.next_read_at || self.log.is_reading(Reader::Scrubber) {
            return;
        }
        let synced_op = self.log.get_synced_op();
        let last_op = synced_op.min(*self.scrubber.last_op.get_or_insert(synced_op));
        let first_op = self.log.skip_damage(self.scrubber.next_op);
        if !self.log.start_read(Reader::Scrubber, first_op, last_op, &mut self.actions) {
            self.scrubber = Scrubber::schedule_pass(now, &self.config);
        }
    }

    pub(super) fn record_scrubbed(&mut self, entries: &EntryRange) {
        let bytes = entries.compute_encoded_size() as u32;
        let pause = Duration::from_nanos(
            u64::from(bytes) * 1_000_000_000 / self.config.scrub_bytes_per_s as u64,
        );
        self.scrubber.next_op = entries.get_last_op() + 1;
        self.scrubber.next_read_at = self.get_now() + pause;
    }
}
