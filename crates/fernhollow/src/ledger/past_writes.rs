//! Loads another ledger's history into a new ledger.
//!
//! A loaded batch executes by the ordinary rules, with its past time in place of log time. Those times ascend, and precede
//! every other write, so the journal, the id window and all reads by time need no rule of their own.

use vsrlog::{ApplyContext, Timestamp};

use super::{Ledger, THIRD_VERSION, get_rule_version};
use crate::results::Refusal;
use crate::wire::{PastWrite, split_past_write};

/// Returns the batch that `request` loads and its context, or else `request` and `context` themselves.
#[inline]
pub(super) fn unwrap_request<'a>(
    context: &ApplyContext,
    request: &'a [u8],
) -> (ApplyContext, &'a [u8], Option<PastWrite>) {
    let mut context = *context;
    match split_past_write(request).filter(|_| get_rule_version(&context) >= THIRD_VERSION) {
        Some((write, batch)) => {
            context.timestamp = Timestamp(write.timestamp_ns.min(context.timestamp.0));
            (context, batch, Some(write))
        }
        None => (context, request, None),
    }
}

impl Ledger {
    fn is_loading(&self) -> bool {
        self.counters.write_op == self.last_loaded_op
    }

    /// Returns whether a load has begun, and can still add a write before `timestamp_ns`.
    pub(super) fn may_load_before(&self, timestamp_ns: u64) -> bool {
        self.last_loaded_op > 0 && self.is_loading() && self.counters.timestamp_ns < timestamp_ns
    }

    /// Returns the batch whose ids `request` needs, and its context. Once the loading has ended, no client can make the
    /// ledger read the ids of a past window.
    #[inline]
    pub(super) fn find_executed_batch<'a>(
        &self,
        context: &ApplyContext,
        request: &'a [u8],
    ) -> (ApplyContext, &'a [u8]) {
        let (past_context, batch, _) = unwrap_request(context, request);
        if self.is_loading() { (past_context, batch) } else { (*context, request) }
    }

    /// Returns why `write` is refused. `context` is that of [`unwrap_request`].
    pub(super) fn check_past_write(
        &self,
        context: &ApplyContext,
        write: PastWrite,
    ) -> Result<(), Refusal> {
        let counters = &self.counters;
        if !context.has_operator_permission() {
            Err(Refusal::OperatorRequired)
        } else if write.timestamp_ns != context.timestamp.0 {
            Err(Refusal::FutureTime)
        } else if !self.is_loading()
            || write.timestamp_ns < counters.timestamp_ns
            || write.expected_transfer_count != counters.transfer_count
        {
            Err(Refusal::HistoryOutOfOrder)
        } else {
            Ok(())
        }
    }
}
