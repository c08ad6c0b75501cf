//! Reads the log of release 0.1.0 from any member that has it.

use std::ops::RangeInclusive;
use std::sync::mpsc;
use std::time::Duration;

use vsrlog::op_ranges::find_uncovered_ops;
use vsrlog::{CallError, Client, ClientError, Execution, OpNumber, Record, Subscription};

use super::LedgerError;

pub(super) enum LogBatch {
    Requests(Vec<Record>),
    /// The ops from the previous position until this one are skipped, or no member retains them.
    MissingBefore(OpNumber),
}

/// Reads committed ops, each of which a committed request must follow.
pub(super) struct OldLogReader<'a> {
    client: &'a Client,
    subscription: Subscription,
    skipped_ops: &'a [RangeInclusive<OpNumber>],
}

impl<'a> OldLogReader<'a> {
    pub(super) fn new(
        client: &'a Client,
        first_op: OpNumber,
        skipped_ops: &'a [RangeInclusive<OpNumber>],
    ) -> Self {
        Self { client, subscription: client.subscribe(first_op), skipped_ops }
    }

    pub(super) fn get_next_op(&self) -> OpNumber {
        self.subscription.get_position().op
    }

    /// Reads the next requests. If the subscription fails, it asks each member, so that an error names the silent
    /// one. An op of `skipped_ops` is omitted only if no member returns it.
    pub(super) async fn read_batch(&mut self) -> Result<LogBatch, LedgerError> {
        let (client, timeout) = (self.client, self.client.get_timeout());
        match read_with_timeout(&mut self.subscription, timeout).await {
            Err(ClientError::Call(CallError::Trimmed { .. } | CallError::Timeout { .. })) => {}
            requests => return Ok(LogBatch::Requests(requests?)),
        }
        let op = self.get_next_op();
        let skipped_ops = self.skipped_ops.iter().find(|ops| ops.contains(&op));
        let (mut lowest_op, mut first_error) = (OpNumber(u64::MAX), None);
        for replica in client.get_membership().await?.iter_replicas() {
            let mut pinned = client.subscribe(op).with_replica(replica);
            match (read_with_timeout(&mut pinned, timeout).await, skipped_ops) {
                (Ok(requests), _) => {
                    self.subscription = client.subscribe(pinned.get_position());
                    return Ok(LogBatch::Requests(requests));
                }
                (Err(ClientError::Call(CallError::Trimmed { first_op })), _) => {
                    lowest_op = lowest_op.min(first_op)
                }
                (Err(_), Some(ops)) => {
                    lowest_op = lowest_op.min(OpNumber(ops.end().0.saturating_add(1)))
                }
                (Err(error), None) => {
                    let error = LedgerError::LogUnavailable { replica, op, cause: error.into() };
                    first_error.get_or_insert(error);
                }
            }
        }
        first_error.map_or(Ok(()), Err)?;
        self.subscription = client.subscribe(lowest_op);
        Ok(LogBatch::MissingBefore(lowest_op))
    }

    /// Fails if a member had one of `missing_ops` without knowing whether it was committed, unless it is skipped.
    pub(super) async fn check_omission(
        &self,
        missing_ops: RangeInclusive<OpNumber>,
    ) -> Result<(), LedgerError> {
        if find_uncovered_ops(missing_ops.clone(), self.skipped_ops).is_none() {
            return Ok(());
        }
        for replica in self.client.get_membership().await?.iter_replicas() {
            for ops in self.client.get_status(replica).await?.unconfirmed_ops {
                let ops = *ops.start().max(missing_ops.start())..=*ops.end().min(missing_ops.end());
                if let Some(ops) = find_uncovered_ops(ops, self.skipped_ops) {
                    let (first_op, last_op) = ops.into_inner();
                    return Err(LedgerError::UnconfirmedOps { replica, first_op, last_op });
                }
            }
        }
        Ok(())
    }
}

/// Fails if `subscription` does not advance for `timeout`. By itself it waits without a limit for a replica that
/// answers, but has not reached the op or has a damaged entry there.
async fn read_with_timeout(
    subscription: &mut Subscription,
    timeout: Duration,
) -> Result<Vec<Record>, ClientError> {
    loop {
        let position = subscription.get_position();
        tokio::select! {
            biased;
            result = subscription.next_batch() => return result,
            () = sleep_for(timeout) => {}
        }
        if subscription.get_position() == position {
            let execution = Execution::NotExecuted;
            return Err(CallError::Timeout { execution, last_rejection: None }.into());
        }
    }
}

/// Needs no timer of a runtime, because any executor may poll a client's futures.
pub(super) async fn sleep_for(duration: Duration) {
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    // Dropping the future ends the thread.
    let (_cancel_sender, cancel_receiver) = mpsc::channel::<()>();
    std::thread::spawn(move || {
        let _ = cancel_receiver.recv_timeout(duration);
        drop(sender);
    });
    let _ = receiver.await;
}
