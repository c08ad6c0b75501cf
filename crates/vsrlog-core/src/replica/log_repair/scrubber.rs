//! Reads the whole log and then the whole checkpoint at a low rate, so that damage is found while
//! other copies exist.

use std::time::Duration;

use crate::checkpoint::{ChunkCommand, ChunkId};
use crate::config::ProtocolConfig;
use crate::entry::EntryRange;
use crate::replica::Replica;
use crate::replica::action::Action;
use crate::replica::consensus::state::log::Reader;
use crate::types::{Instant, OpNumber};

#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Scrubber {
    /// The ops of the current pass that are not yet read. A pass ends where the log ended when it
    /// began, so that a fast-growing log does not starve its oldest entries or the chunks.
    next_op: OpNumber,
    last_op: Option<OpNumber>,
    /// Chunks are read in the order of their names, which carries over to later checkpoints.
    previous_chunk: ChunkId,
    is_reading_chunk: bool,
    next_read_at: Instant,
}

impl Scrubber {
    /// Storage has just verified the log, so the first pass begins after an interval.
    pub(in crate::replica) fn new(config: &ProtocolConfig) -> Self {
        Self::schedule_pass(Instant(0), config)
    }

    fn schedule_pass(now: Instant, config: &ProtocolConfig) -> Self {
        Self {
            next_read_at: now + Duration::from_millis(config.scrub_interval_ms),
            ..Self::default()
        }
    }
}

impl Replica {
    pub(in crate::replica) fn advance_scrubber(&mut self) {
        let now = self.get_now();
        if now < self.scrubber.next_read_at
            || self.scrubber.is_reading_chunk
            || self.consensus.get_log().is_reading(Reader::Scrubber)
        {
            return;
        }
        let synced_op = self.consensus.get_log().get_synced_op();
        let last_op = synced_op.min(*self.scrubber.last_op.get_or_insert(synced_op));
        let first_op = self
            .consensus
            .get_log()
            .skip_damage(self.scrubber.next_op.max(self.consensus.get_log().get_trimmed_op() + 1));
        if self.consensus.get_log_mut().start_read(
            Reader::Scrubber,
            first_op,
            last_op,
            &mut self.actions,
        ) {
            // A successful read replaces this pause, which paces the repetitions of a failed one.
            self.scrubber.next_read_at = now + self.peers.get_resend_interval();
            return;
        }
        if let Some(manifest) = self.consensus.get_log().get_checkpoint().find_manifest() {
            self.scrubber.is_reading_chunk = true;
            self.actions.push_back(Action::Chunk(ChunkCommand::Scrub {
                manifest,
                previous: self.scrubber.previous_chunk,
            }));
        } else {
            self.scrubber = Scrubber::schedule_pass(now, &self.config);
        }
    }

    pub(in crate::replica) fn record_scrubbed(&mut self, entries: &EntryRange) {
        self.scrubber.next_op = entries.get_last_op() + 1;
        self.pause_scrubber(entries.compute_encoded_size() as u64);
    }

    pub(in crate::replica) fn record_scrubbed_chunk(
        &mut self,
        manifest: ChunkId,
        id: Option<ChunkId>,
        damaged: Option<ChunkId>,
    ) {
        self.scrubber.is_reading_chunk = false;
        if manifest != self.consensus.get_log().get_checkpoint().manifest {
            return;
        }
        damaged.into_iter().for_each(|id| self.report_damaged_chunk(id));
        if let Some(id) = id {
            self.scrubber.previous_chunk = id;
            self.pause_scrubber(id.size);
        } else {
            self.scrubber = Scrubber::schedule_pass(self.get_now(), &self.config);
        }
    }

    fn pause_scrubber(&mut self, read_bytes: u64) {
        let pause =
            Duration::from_nanos(read_bytes * 1_000_000_000 / self.config.scrub_bytes_per_s as u64);
        self.scrubber.next_read_at = self.get_now() + pause;
    }
}
