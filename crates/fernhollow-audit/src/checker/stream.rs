//! Compares an export or a subscription with the replay: every request once, in order.
//!
//! A consumer usually is ahead of the replay, so its items wait here for the next barrier.

use std::collections::VecDeque;

use super::replay::Replay;
use super::report::{Check, Report};
use crate::digest::Digest;
use crate::history::{Consumer, StreamItem};

pub(super) struct Stream {
    consumer: Consumer,
    pending_items: VecDeque<StreamItem>,
    /// The consumer has received, or was told to skip, everything up to this op.
    pub(super) last_op: u64,
    /// Of every request that the consumer has returned.
    pub(super) digest: Digest,
}

impl Stream {
    pub(super) fn new(consumer: Consumer) -> Self {
        Self { consumer, pending_items: VecDeque::new(), last_op: 0, digest: Digest::default() }
    }

    pub(super) fn add_item(&mut self, item: StreamItem) {
        if let StreamItem::Request { op, timestamp_ns, digest } = item {
            self.digest.add_request(op, timestamp_ns, digest);
        }
        self.pending_items.push_back(item);
    }

    /// Checks the items up to the replay's barrier.
    pub(super) fn check_items(&mut self, replay: &Replay, report: &mut Report) {
        let consumer = self.consumer;
        let is_replayed = |item: &mut StreamItem| match *item {
            StreamItem::Request { op, .. } => op <= replay.get_barrier_op(),
            StreamItem::Trimmed { .. } => true,
        };
        while let Some(item) = self.pending_items.pop_front_if(is_replayed) {
            let previous_op = self.last_op;
            match item {
                StreamItem::Trimmed { first_op } => {
                    report.add_count(&format!("{consumer:?} errors `Trimmed`"), 1);
                    self.last_op = first_op.saturating_sub(1);
                    // Only the log is trimmed. An export reads the history.
                    if self.last_op <= previous_op || consumer != Consumer::Subscription {
                        let evidence =
                            format_args!("{consumer:?} returned {item:?} after op {previous_op}");
                        report.add_violation(self.get_check(), evidence);
                    }
                }
                StreamItem::Request { op, timestamp_ns, ref digest } => {
                    report.add_count(&format!("{consumer:?} ops"), 1);
                    self.last_op = op;
                    let expected = replay.iter_requests_after(previous_op).find_map(|request| {
                        let digest = match consumer {
                            Consumer::Subscription => request.subscription_digest.as_ref()?,
                            Consumer::Export | Consumer::ResumedExport => &request.export_digest,
                        };
                        Some((request.op, request.timestamp_ns.unwrap_or(timestamp_ns), digest))
                    });
                    if expected != Some((op, timestamp_ns, digest)) {
                        let evidence =
                            format_args!("{consumer:?} returned {item:?}, not {expected:?}");
                        report.add_violation(self.get_check(), evidence);
                    }
                }
            }
        }
    }

    /// Checks that the consumer has returned the request at `last_write_op`.
    pub(super) fn check_end(&mut self, replay: &Replay, last_write_op: u64, report: &mut Report) {
        self.check_items(replay, report);
        let Self { consumer, last_op, .. } = *self;
        if last_op < last_write_op {
            let evidence =
                format_args!("{consumer:?} ended at op {last_op}, before op {last_write_op}");
            report.add_violation(self.get_check(), evidence);
        }
    }

    fn get_check(&self) -> Check {
        match self.consumer {
            Consumer::Subscription => Check::Subscription,
            Consumer::Export | Consumer::ResumedExport => Check::Export,
        }
    }
}
