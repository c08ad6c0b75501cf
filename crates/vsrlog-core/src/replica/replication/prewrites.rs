//! A backup writes a large body to its log while the header is still on the way from the primary.
//!
//! If a client sends the primary a copy from another zone, the backups of its own zone have the body about a round
//! trip before its header. They predict that it becomes the next entry. If it does, its append writes only the first block and the sync marker.
//!
//! A wrong prediction can delay another append by one write. So there is at most one for each op, and the backup
//! stops acting on them while about a third are wrong, as under a high rate of requests.
//!
//! A prewrite is never acknowledged and never read, so nothing here affects safety. See `journal/prewrites.md`.

use vsrlog_format::entry::{Body, EntryHeader};
use vsrlog_format::message::ForwardedRequest;
use vsrlog_format::types::{Checksum, OpNumber, ReplicaId};

use crate::replica::action::{Actions, TraceEvent};
use crate::replica::context::{LogContext, StepContext};
use crate::replica::replication::BodyDistribution;

/// A wrong prediction adds this to the penalty, and a right one subtracts 1.
const MISS_PENALTY: u8 = 2;
const MAX_PENALTY: u8 = 12;
/// A body is prewritten only up to this penalty.
const MAX_PREWRITE_PENALTY: u8 = 5;

#[derive(Clone, Debug, Default)]
pub(super) struct Prewrites {
    /// The op and the body's checksum of the last prediction, unless it was right.
    prediction: Option<(OpNumber, Checksum)>,
    penalty: u8,
    /// The body of `prediction`, until the end of the step.
    due_body: Option<Body>,
}

impl Prewrites {
    /// Predicts that `body` becomes the next entry, if it has arrived early.
    pub(super) fn record_body(
        &mut self,
        context: &StepContext,
        entry_point: ReplicaId,
        fields: &ForwardedRequest,
        body: &Body,
    ) {
        let (consensus, primary) = (context.consensus, context.consensus.get_primary());
        if consensus.is_backup()
            && fields.copy_recipients.contains(primary)
            && context.is_in_own_zone(entry_point)
            && !context.is_in_own_zone(primary)
            && self.add_prediction(consensus.get_head().op + 1, body.get_checksum())
        {
            self.due_body = Some(body.clone());
        }
    }

    /// Returns whether to act on the prediction.
    fn add_prediction(&mut self, op: OpNumber, checksum: Checksum) -> bool {
        match self.prediction {
            Some((predicted_op, _)) if predicted_op == op => return false,
            Some(_) => self.penalty = (self.penalty + MISS_PENALTY).min(MAX_PENALTY),
            None => {}
        }
        self.prediction = Some((op, checksum));
        self.penalty <= MAX_PREWRITE_PENALTY
    }

    pub(super) fn record_header(&mut self, header: &EntryHeader) {
        self.confirm_prediction(header.op, header.body_checksum);
    }

    fn confirm_prediction(&mut self, op: OpNumber, checksum: Checksum) {
        if self.prediction.take_if(|prediction| *prediction == (op, checksum)).is_some() {
            self.penalty = self.penalty.saturating_sub(1);
        }
    }
}

impl BodyDistribution {
    /// Issues the prewrite of a body that has arrived in this step, unless a header has overtaken it.
    pub(in crate::replica) fn advance_prewrite(
        &mut self,
        context: &mut LogContext,
        actions: &mut Actions,
    ) {
        let Some(body) = self.prewrites.due_body.take() else { return };
        let next_op = context.consensus.get_head().op + 1;
        if self.prewrites.prediction == Some((next_op, body.get_checksum()))
            && !self.bodies.has_held_items()
            && context.consensus.get_log_mut().prewrite_body(body, actions)
        {
            actions.trace_event(TraceEvent::PrewroteBody);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a prediction for each of `outcomes`, and returns which of them caused a prewrite.
    fn run_predictions<const COUNT: usize>(
        prewrites: &mut Prewrites,
        last_op: &mut OpNumber,
        outcomes: [bool; COUNT],
    ) -> [bool; COUNT] {
        let [checksum, other_checksum] = [b"a", b"b"].map(|bytes| Checksum::compute(bytes));
        outcomes.map(|is_right| {
            *last_op = *last_op + 1;
            let is_prewritten = prewrites.add_prediction(*last_op, checksum);
            assert!(!prewrites.add_prediction(*last_op, other_checksum));
            prewrites
                .confirm_prediction(*last_op, if is_right { checksum } else { other_checksum });
            is_prewritten
        })
    }

    #[test]
    fn wrong_predictions_suspend_prewrites_until_right_ones_follow() {
        let (prewrites, last_op) = (&mut Prewrites::default(), &mut OpNumber(0));
        for _ in 0..10 {
            assert_eq!(run_predictions(prewrites, last_op, [true, true, false]), [true; 3]);
        }
        run_predictions(prewrites, last_op, [false; 2]);
        assert_eq!(run_predictions(prewrites, last_op, [false; 100]), [false; 100]);
        assert_eq!(run_predictions(prewrites, last_op, [true; 7]), [false; 7]);
        assert_eq!(run_predictions(prewrites, last_op, [true; 100]), [true; 100]);
    }
}
