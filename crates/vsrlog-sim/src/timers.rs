//! The timers of the simulator's state machine. Each request starts one, and the ops at which they fire enter every
//! later reply.

use std::collections::VecDeque;
use std::time::Duration;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter};
use vsrlog_executor::state_machine::ApplyContext;
use vsrlog_executor::timer::Deadline;

const CHUNK_KEY: u128 = u128::MAX - 2;
/// A further timer cancels the earliest, whose entry may be in the log already.
const MAX_TIMER_COUNT: usize = 4;

#[derive(Clone, Default)]
pub(crate) struct Timers {
    /// `None` disables them.
    delay: Option<Duration>,
    deadlines: VecDeque<Deadline>,
    /// A hash of the ops at which they have fired.
    digest: u64,
    /// Whether a reached deadline stays in the state.
    is_endless: bool,
}

impl Timers {
    pub(crate) fn new(delay: Option<Duration>) -> Self {
        Self { delay, ..Self::default() }
    }

    pub(crate) fn get_digest(&self) -> u64 {
        self.digest
    }

    pub(crate) fn find_next_deadline(&self) -> Option<Deadline> {
        self.deadlines.front().copied()
    }

    pub(crate) fn record_request(&mut self, context: &ApplyContext, is_endless: bool) {
        self.is_endless |= is_endless;
        self.deadlines.extend(self.delay.map(|delay| context.compute_deadline(delay)));
        if self.deadlines.len() > MAX_TIMER_COUNT {
            self.deadlines.pop_front();
        }
    }

    pub(crate) fn fire_timers(&mut self, context: &ApplyContext) {
        let is_reached =
            self.find_next_deadline().is_some_and(|deadline| context.has_reached(deadline));
        assert!(is_reached, "a timer fires at op {}, before its deadline", context.op);
        self.digest = self.digest.rotate_left(7) ^ context.op.0;
        self.deadlines.retain(|&deadline| self.is_endless || !context.has_reached(deadline));
    }

    pub(crate) fn write_to(
        &self,
        writer: &mut CheckpointWriter<'_>,
    ) -> Result<(), CheckpointError> {
        if self.delay.is_none() {
            return Ok(());
        }
        let deadlines = self.deadlines.iter().map(|deadline| deadline.0);
        let words = [self.digest, self.is_endless.into()].into_iter().chain(deadlines);
        writer.write_chunk(CHUNK_KEY, &Vec::from_iter(words.flat_map(u64::to_le_bytes)))
    }

    pub(crate) fn restore_from(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        if self.delay.is_some() {
            let chunk = checkpoint.read_chunk(CHUNK_KEY)?;
            let words = Vec::from_iter(chunk.as_chunks().0.iter().copied().map(u64::from_le_bytes));
            (self.digest, self.is_endless) = (words[0], words[1] != 0);
            self.deadlines = words[2..].iter().copied().map(Deadline).collect();
        }
        Ok(())
    }
}
