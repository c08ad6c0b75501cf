//! The fetches that a subscription sends before the replies to the earlier ones, so that the replica's reads, the network
//! and the consumer work at the same time.
//!
//! A reply names the ops at which the next fetches will probably start. A poll from such an op is used only once it is the
//! subscription's position, so a wrong hint costs only time.

use std::collections::VecDeque;
use std::time::Duration;

use vsrlog_format::timeline::TimelineId;
use vsrlog_format::types::OpNumber;

use super::Position;
use super::poller::{PollTarget, Poller};

const MAX_POLL_COUNT: usize = 7;
/// A reply that takes longer shows a narrow link, on which further ones would only delay it.
const MAX_WAIT_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct ReadAhead {
    /// In ascending order of their first ops.
    polls: VecDeque<(OpNumber, Poller)>,
    max_poll_count: usize,
    /// That of the last reply.
    timeline: TimelineId,
}

impl ReadAhead {
    /// Records a reply from `timeline`, and the time for which the consumer has waited for its transfer, if it has.
    pub(super) fn record_reply(&mut self, timeline: TimelineId, wait_duration: Option<Duration>) {
        if std::mem::replace(&mut self.timeline, timeline) != timeline {
            self.polls.clear();
        }
        self.max_poll_count = match wait_duration {
            None => self.max_poll_count,
            Some(duration) if duration > MAX_WAIT_DURATION => 0,
            Some(_) => MAX_POLL_COUNT.min(self.max_poll_count + 1),
        };
    }

    /// Makes `poller`, which has no pending poll, one from `position`, and starts further polls from `next_ops`.
    pub(super) fn start_polls(
        &mut self,
        poller: &mut Poller,
        position: Position,
        next_ops: &[OpNumber],
        create_target: impl Fn(Position) -> PollTarget,
    ) {
        let is_next = |op: &OpNumber| (*op, 0) == (position.op, position.index);
        let template = poller.create_sibling();
        match self.polls.pop_front_if(|(op, _)| is_next(op)) {
            Some((_, started_poller)) => *poller = started_poller,
            None => self.polls.clear(),
        }
        poller.start_poll(&create_target(position));
        // Otherwise the size limit has ended the reply.
        if next_ops.first().is_some_and(is_next) {
            let last_op = self.polls.back().map_or(position.op, |&(op, _)| op);
            let free_count = self.max_poll_count.saturating_sub(self.polls.len());
            for &op in next_ops.iter().filter(|&&op| op > last_op).take(free_count) {
                let mut poller = template.create_sibling();
                poller.start_poll(&create_target(Position { op, ..position }));
                self.polls.push_back((op, poller));
            }
        }
    }
}
