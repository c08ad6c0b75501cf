//! Reads the whole log and then the whole checkpoint at a low rate, so that damage is found while
//! other copies exist.

use std::time::Duration;

use vsrlog_checkpoint::checkpoint::{ChunkCommand, ChunkId};
use vsrlog_format::entry::EntryRange;
use vsrlog_format::types::{Instant, OpNumber};

use crate::config::ProtocolConfig;
use crate::replica::action::{Action, Actions};
use crate::replica::consensus::state::log::Reader;
use crate::replica::context::{LogContext, StepContext};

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

    pub(in crate::replica) fn advance_scrubber(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
    ) {
        let now = context.get_now();
        if now < self.next_read_at
            || self.is_reading_chunk
            || context.consensus.get_log().is_reading(Reader::Scrubber)
        {
            return;
        }
        let synced_op = context.consensus.get_log().get_synced_op();
        let last_op = synced_op.min(*self.last_op.get_or_insert(synced_op));
        let first_op = context
            .consensus
            .get_log()
            .skip_damage(self.next_op.max(context.consensus.get_log().get_trimmed_op() + 1));
        if context.consensus.get_log_mut().start_read(Reader::Scrubber, first_op, last_op, actions)
        {
            // A successful read replaces this pause, which paces the repetitions of a failed one.
            self.next_read_at = now + context.peers.get_resend_interval();
            return;
        }
        if let Some(manifest) = context.consensus.get_log().get_checkpoint().find_manifest() {
            self.is_reading_chunk = true;
            actions.push_back(Action::Chunk(ChunkCommand::Scrub {
                manifest,
                previous: self.previous_chunk,
            }));
        } else {
            *self = Scrubber::schedule_pass(now, context.config);
        }
    }

    pub(in crate::replica) fn record_scrubbed(
        &mut self,
        context: &StepContext,
        entries: &EntryRange,
    ) {
        self.next_op = entries.get_last_op() + 1;
        self.pause_scrubber(context, entries.compute_encoded_size() as u64);
    }

    pub(in crate::replica) fn record_scrubbed_chunk(
        &mut self,
        context: &StepContext,
        manifest: ChunkId,
        id: Option<ChunkId>,
    ) {
        self.is_reading_chunk = false;
        if manifest != context.consensus.get_log().get_checkpoint().manifest {
            return;
        }
        if let Some(id) = id {
            self.previous_chunk = id;
            self.pause_scrubber(context, id.size);
        } else {
            *self = Scrubber::schedule_pass(context.get_now(), context.config);
        }
    }

    fn pause_scrubber(&mut self, context: &StepContext, read_bytes: u64) {
        let pause = Duration::from_nanos(
            read_bytes * 1_000_000_000 / context.config.scrub_bytes_per_s as u64,
        );
        self.next_read_at = context.get_now() + pause;
    }
}
