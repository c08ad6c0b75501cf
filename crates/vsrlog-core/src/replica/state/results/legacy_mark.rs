//! Compares the replay of a log without `Digest` entries with the reply checksum that an earlier release has stored.

use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::message::ReplyMark;
use vsrlog_format::storage::StoredState;
use vsrlog_format::types::OpNumber;

#[derive(Clone, Debug)]
pub(super) struct LegacyMarkCheck {
    expected: StoredReplyMark,
    /// The sum of the checksums that were reset.
    discarded_sum: u64,
    /// The running checksum, unless it is still that of the checkpoint.
    checksum: Option<u64>,
}

impl LegacyMarkCheck {
    pub(super) fn new(stored: &StoredState) -> Option<Self> {
        let expected = stored.durable_state.reply_mark;
        (expected.continues_checkpoint(&stored.checkpoint) && expected.op <= stored.head.op)
            .then_some(Self { expected, discarded_sum: 0, checksum: None })
    }

    pub(super) fn get_op(&self) -> OpNumber {
        self.expected.op
    }

    pub(super) fn record_reset(&mut self, discarded: ReplyMark) {
        if discarded.op <= self.expected.op {
            self.discarded_sum = self.discarded_sum.wrapping_add(discarded.checksum);
            self.checksum = Some(0);
        }
    }

    pub(super) fn record_marks(&mut self, marks: &[ReplyMark]) {
        if let Some(mark) = marks.iter().rfind(|mark| mark.op <= self.expected.op) {
            self.checksum = Some(mark.checksum);
        }
    }

    /// Returns whether the replay has the stored checksum. It must have reached [`Self::get_op`].
    pub(super) fn is_equal(&self) -> bool {
        // Earlier releases also stored a mark at an op before the first request.
        (self.checksum).is_none_or(|checksum| {
            self.discarded_sum.wrapping_add(checksum) == self.expected.checksum
        })
    }
}
