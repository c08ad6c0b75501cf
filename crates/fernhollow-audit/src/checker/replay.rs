//! Checks that the order of the op numbers is a linearization of the history.
//!
//! Every executed write has a position, and every read an op, so no search is needed. The calls are
//! replayed in that order on the reference ledger. They are linearizable if each answer equals the
//! replay, and no call ended before the start of one that precedes it in the order.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fernhollow::{ExportedTransfer, Summary};
use vsrlog::Execution;

use super::ledger::{ReferenceLedger, compute_initial_summary, is_decision};
use super::report::{Check, Report};
use crate::digest::Digest;
use crate::history::{Answer, Consistency, Decision, Outcome, Position, Read, Write};

/// How many requests stay available to stale reads and a lagging subscription.
const MAX_RETAINED_REQUEST_COUNT: usize = 1 << 18;
/// The allowed distance of a timestamp from the clients' clock, which is that of the id window's end.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(60);

/// A replayed op.
pub(super) struct Request {
    pub(super) op: u64,
    /// Known if any of its calls got a reply.
    pub(super) timestamp_ns: Option<u64>,
    pub(super) export_digest: Digest,
    /// `None` for an op of expiries, which a subscription omits.
    pub(super) subscription_digest: Option<Digest>,
    summary: Summary,
}

pub(super) struct Replay {
    ledger: ReferenceLedger,
    account_count: u32,
    /// The number of accounts after each op that created some.
    account_counts_by_op: BTreeMap<u64, u32>,
    pending_writes: BTreeMap<Position, Write>,
    pending_reads: BTreeMap<u64, Vec<Read>>,
    pending_expiries: BTreeMap<u64, Vec<ExportedTransfer>>,
    requests: VecDeque<Request>,
    barrier_op: u64,
    last_timestamp_ns: u64,
    last_number_by_session: BTreeMap<u64, u64>,
    /// The latest start among the last replayed write and the calls before it.
    latest_start: Duration,
    /// The same, including the reads after that write, which have no order among themselves.
    latest_start_with_reads: Duration,
}

impl Replay {
    pub(super) fn new(account_count: u32, id_budget: u64) -> Self {
        Self {
            ledger: ReferenceLedger::new(account_count, id_budget),
            account_count,
            account_counts_by_op: BTreeMap::new(),
            pending_writes: BTreeMap::new(),
            pending_reads: BTreeMap::new(),
            pending_expiries: BTreeMap::new(),
            requests: VecDeque::new(),
            barrier_op: 0,
            last_timestamp_ns: 0,
            last_number_by_session: BTreeMap::new(),
            latest_start: Duration::ZERO,
            latest_start_with_reads: Duration::ZERO,
        }
    }

    pub(super) fn get_barrier_op(&self) -> u64 {
        self.barrier_op
    }

    /// Yields the retained requests after `op`.
    pub(super) fn iter_requests_after(&self, op: u64) -> impl Iterator<Item = &Request> {
        self.requests.range(self.requests.partition_point(|request| request.op <= op)..)
    }

    /// Discards the oldest requests, but none after `exported_op`, since an export never skips one.
    pub(super) fn discard_requests(&mut self, exported_op: u64) {
        while self.requests.len() > MAX_RETAINED_REQUEST_COUNT && self.requests[0].op <= exported_op
        {
            self.requests.pop_front();
        }
    }

    pub(super) fn add_account_creation(&mut self, op: u64, account_count: u32) {
        self.account_counts_by_op.insert(op, account_count);
    }

    pub(super) fn add_write(&mut self, write: Write, report: &mut Report) {
        let (name, position) = match write.outcome {
            Outcome::Reply { position, .. } => ("writes acknowledged", Some(position)),
            Outcome::Error { execution, position } => {
                match (execution, position) {
                    (Execution::NotExecuted, Some(_)) => {
                        report.add_violation(Check::NotExecuted, format_args!("{write:?}"));
                    }
                    (Execution::Executed, None) => {
                        report.add_violation(Check::Durability, format_args!("{write:?}"));
                    }
                    _ => {}
                }
                let name =
                    position.map_or("writes failed and absent", |_| "writes failed but executed");
                (name, position)
            }
        };
        report.add_count(name, 1);
        let Some(position) = position else { return };
        if position.op <= self.barrier_op {
            let op = self.barrier_op;
            let evidence = format_args!("op {op} was read before the start of {write:?}");
            report.add_violation(Check::RealTimeOrder, evidence);
        } else if let Some(other) = self.pending_writes.insert(position, write) {
            let evidence = format_args!("two calls are at {position:?}; one is {other:?}");
            report.add_violation(Check::OneOrder, evidence);
        }
    }

    pub(super) fn add_read(&mut self, read: Read) {
        self.pending_reads.entry(read.op).or_default().push(read);
    }

    pub(super) fn add_expiries(
        &mut self,
        expiries: &[ExportedTransfer],
        refused_release_ids: Vec<u128>,
    ) {
        expiries
            .iter()
            .for_each(|&row| self.pending_expiries.entry(row.op.0).or_default().push(row));
        self.ledger.books.refused_release_ids = refused_release_ids.into_iter().collect();
    }

    /// Replays the reads and the expiries before `end_op`.
    fn advance_before(&mut self, end_op: u64, report: &mut Report) {
        while let Some(entry) =
            self.pending_expiries.first_entry().filter(|entry| *entry.key() < end_op)
        {
            let (op, rows) = entry.remove_entry();
            self.check_reads_before(op, report);
            self.ledger.move_window(rows.len() as u64);
            report.add_count("holds expired", rows.len() as u64);
            let mut export_digest = Digest::default();
            for row in &rows {
                export_digest.add_exported(row);
                if !self.ledger.apply_expiry(row) {
                    report.add_violation(
                        Check::Expiry,
                        format_args!("no expired hold matches {row:?}"),
                    );
                }
            }
            let (timestamp_ns, summary) = (Some(rows[0].timestamp_ns), self.ledger.get_summary());
            self.requests.push_back(Request {
                op,
                timestamp_ns,
                export_digest,
                subscription_digest: None,
                summary,
            });
        }
        self.check_reads_before(end_op, report);
    }

    /// Replays the calls up to `barrier_op`.
    pub(super) fn advance_to(&mut self, barrier_op: u64, report: &mut Report) {
        while let Some(op) = self.pending_writes.keys().next().map(|position| position.op)
            && op <= barrier_op
        {
            self.advance_before(op, report);
            let mut writes = Vec::new();
            while let Some(entry) = self.pending_writes.first_entry().filter(|e| e.key().op == op) {
                writes.push(entry.remove_entry());
            }
            self.replay_request(op, &writes, report);
        }
        self.advance_before(barrier_op + 1, report);
        self.barrier_op = self.barrier_op.max(barrier_op);
    }

    /// Reports an acknowledged write beyond the last barrier, which the final state therefore lacks.
    pub(super) fn check_end(&self, report: &mut Report) {
        let is_acknowledged = |write: &&Write| matches!(write.outcome, Outcome::Reply { .. });
        if let Some(write) = self.pending_writes.values().find(is_acknowledged) {
            let evidence = format_args!("the log ends at op {}: {write:?}", self.barrier_op);
            report.add_violation(Check::Durability, evidence);
        }
    }

    fn replay_request(&mut self, op: u64, writes: &[(Position, Write)], report: &mut Report) {
        let item_count: usize = writes.iter().map(|(_, write)| write.batch.get_size()).sum();
        self.ledger.start_request(item_count as u64);
        report.add_count("transfers executed", item_count as u64);
        report.add_count("writes that share an op", writes.len() as u64 - 1);
        let (mut export_digest, mut subscription_digest) = (Digest::default(), Digest::default());
        let request_timestamp_ns = writes.iter().find_map(|(_, write)| match write.outcome {
            Outcome::Reply { timestamp_ns, .. } => Some(timestamp_ns),
            Outcome::Error { .. } => None,
        });
        let mut item_index = 0;
        for (position, write) in writes {
            if position.item_index != item_index || write.session != writes[0].1.session {
                let session = writes[0].1.session;
                let evidence =
                    format_args!("expected item {item_index} of session {session}: {write:?}");
                report.add_violation(Check::OneOrder, evidence);
            }
            self.check_write_order(write, report);
            let transfers = write.batch.list_transfers(self.account_count);
            let rows =
                self.ledger.execute_call(*position, request_timestamp_ns.unwrap_or(0), &transfers);
            let expected = Vec::from_iter(rows.iter().filter_map(|row| row.result));
            for (row, &result) in rows.iter().zip(&expected) {
                subscription_digest.add_submitted(row.transfer.id, row.transfer.amount);
                if is_decision(result) {
                    export_digest.add_exported(row);
                }
            }
            item_index += rows.len() as u32;
            let release_count = rows.iter().filter(|row| row.amounts.released > 0).count();
            report.add_count("holds posted or voided", release_count as u64);
            if let Outcome::Reply { timestamp_ns, results, .. } = &write.outcome {
                if request_timestamp_ns != Some(*timestamp_ns) {
                    let evidence = format_args!("its op has {request_timestamp_ns:?}: {write:?}");
                    report.add_violation(Check::Timestamps, evidence);
                }
                self.check_timestamp(*timestamp_ns, write, report);
                if let Some(index) = find_difference(results, &expected) {
                    let expected = expected.get(index);
                    let actual = results.get(index);
                    let evidence =
                        format_args!("item {index} is {actual:?}, not {expected:?}: {write:?}");
                    report.add_violation(Check::WriteResults, evidence);
                }
            }
        }
        let (timestamp_ns, summary) = (request_timestamp_ns, self.ledger.get_summary());
        self.requests.push_back(Request {
            op,
            timestamp_ns,
            export_digest,
            subscription_digest: Some(subscription_digest),
            summary,
        });
    }

    fn check_write_order(&mut self, write: &Write, report: &mut Report) {
        let number = write.batch.seed.number;
        if let Some(earlier) = self.last_number_by_session.insert(write.session, number)
            && earlier > number
        {
            let evidence = format_args!("batch {earlier} executed before {write:?}");
            report.add_violation(Check::SessionOrder, evidence);
        }
        // A failed write may take effect after its error.
        let start = self.latest_start_with_reads;
        if matches!(write.outcome, Outcome::Reply { .. }) && write.end < start {
            let evidence = format_args!("a call that started at {start:?} precedes {write:?}");
            report.add_violation(Check::RealTimeOrder, evidence);
        }
        self.latest_start = start.max(write.start);
        self.latest_start_with_reads = self.latest_start;
    }

    fn check_timestamp(&mut self, timestamp_ns: u64, write: &Write, report: &mut Report) {
        let previous_ns = std::mem::replace(&mut self.last_timestamp_ns, timestamp_ns);
        let start = Duration::from_millis(write.batch.seed.time_ms);
        let end = start + write.end.saturating_sub(write.start);
        let allowed_range = start.saturating_sub(MAX_CLOCK_OFFSET)..=end + MAX_CLOCK_OFFSET;
        if timestamp_ns < previous_ns
            || !allowed_range.contains(&Duration::from_nanos(timestamp_ns))
        {
            let evidence = format_args!("the previous timestamp is {previous_ns}: {write:?}");
            report.add_violation(Check::Timestamps, evidence);
        }
    }

    fn check_reads_before(&mut self, op: u64, report: &mut Report) {
        while let Some(entry) = self.pending_reads.first_entry().filter(|entry| *entry.key() < op) {
            for read in entry.remove() {
                self.check_read(&read, report);
            }
        }
    }

    fn check_read(&mut self, read: &Read, report: &mut Report) {
        let last_write_op = self.requests.back().map_or(0, |request| request.op);
        let last_creation_op = self.account_counts_by_op.last_key_value().map_or(0, |(op, _)| *op);
        let is_current = read.op >= last_write_op.max(last_creation_op);
        match read.consistency {
            Consistency::Linearizable | Consistency::Final => {
                report.add_count("reads, linearizable", 1);
                if !is_current || read.end < self.latest_start {
                    let start = self.latest_start;
                    let evidence = format_args!(
                        "op {last_write_op} has a start at {start:?} up to it: {read:?}"
                    );
                    return report.add_violation(Check::RealTimeOrder, evidence);
                }
                self.latest_start_with_reads = self.latest_start_with_reads.max(read.start);
            }
            Consistency::ExactOp => report.add_count("reads of a past op", 1),
            Consistency::MinimumOp(minimum_op) => {
                report.add_count("reads without a quorum", 1);
                if read.op < minimum_op {
                    report.add_violation(Check::MinimumOp, format_args!("{read:?}"));
                }
            }
        }
        match &read.answer {
            Answer::Summary(summary) if is_current => {
                check_summary(summary, &self.ledger.get_summary(), read, report);
            }
            Answer::Summary(summary) if read.op < last_creation_op => {
                let creation = self.account_counts_by_op.range(..=read.op).next_back();
                let expected = compute_initial_summary(creation.map_or(0, |(_, count)| *count));
                check_summary(summary, &expected, read, report);
            }
            Answer::Summary(summary) => {
                let count = self.requests.partition_point(|request| request.op <= read.op);
                match count.checked_sub(1) {
                    Some(index) => {
                        check_summary(summary, &self.requests[index].summary, read, report)
                    }
                    None => report.add_count("reads too stale to check", 1),
                }
            }
            Answer::Accounts { ids, states } => {
                let expected: Vec<_> =
                    ids.iter().map(|id| Some(self.ledger.get_account(*id))).collect();
                check_states(states, &expected, read, report);
            }
            Answer::Transfers { ids, states } => {
                let mut expected: Vec<_> =
                    ids.iter().map(|id| self.ledger.find_decision(*id)).collect();
                for pair in expected.iter_mut().zip(states) {
                    if let (Some(expected @ Decision { timestamp_ns: 0, .. }), Some(actual)) = pair
                    {
                        expected.timestamp_ns = actual.timestamp_ns;
                    }
                }
                check_states(states, &expected, read, report);
            }
        }
    }
}

fn find_difference<T: PartialEq>(actual: &[T], expected: &[T]) -> Option<usize> {
    (0..actual.len().max(expected.len())).find(|&index| actual.get(index) != expected.get(index))
}

fn check_states<T>(states: &[T], expected: &[T], read: &Read, report: &mut Report)
where
    T: PartialEq + std::fmt::Debug,
{
    if let Some(index) = find_difference(states, expected) {
        let (actual, expected) = (states.get(index), expected.get(index));
        let evidence = format_args!("item {index} is {actual:?}, not {expected:?}: {read:?}");
        report.add_violation(Check::ReadValues, evidence);
    }
}

/// The counters include refused transfers, so they show a lost or repeated request of any content.
fn check_summary(summary: &Summary, expected: &Summary, read: &Read, report: &mut Report) {
    let check = if summary.total_debits != summary.total_credits {
        Check::Conservation
    } else if summary.transfer_count < expected.transfer_count {
        Check::Durability
    } else if summary.transfer_count > expected.transfer_count {
        Check::AtMostOnce
    } else if summary != expected {
        Check::ReadValues
    } else {
        return;
    };
    report.add_violation(check, format_args!("expected {expected:?}: {read:?}"));
}
