//! A correct history, in which the tests plant violations.

use std::time::Duration;

use fernhollow::TransferResult;
use vsrlog::{Execution, Standing};

use crate::checker::ledger::{ReferenceLedger, is_decision};
use crate::checker::{Check, Checker, Limits};
use crate::digest::Digest;
use crate::history::{
    Answer, Consistency, Consumer, Event, Outcome, Position, Read, ReplicaReport, StreamItem, Write,
};
use crate::workload::{Batch, BatchSeed, Repetition, create_account};

const ACCOUNT_COUNT: u32 = 16;
const ID_BUDGET: u64 = 1_000;
const ORIGIN_MS: u64 = 1_800_000_000_000;
pub(super) const BATCH_SIZE: u16 = 40;
pub(super) const LAST_OP: u64 = 8;
/// The op after which the first of two barriers comes.
pub(super) const BARRIER_OP: u64 = 4;
/// The op of a write that timed out, and executed.
pub(super) const UNKNOWN_OP: u64 = 7;
pub(super) const LIMITS: Limits =
    Limits { max_gap_ms: 3_000, max_memory_mib: 100, max_disk_mib: 200 };

/// Op N is one call of session N % 2, from N s to N.1 s. Its reads follow from N.2 s to N.3 s.
pub(super) struct History {
    pub(super) events: Vec<Event>,
}

pub(super) fn get_time(op: u64, offset_ms: u64) -> Duration {
    Duration::from_secs(op) + Duration::from_millis(offset_ms)
}

pub(super) fn create_seed(op: u64) -> BatchSeed {
    BatchSeed {
        number: op,
        time_ms: ORIGIN_MS + 1_000 * op,
        id_delay_ms: 0,
        size: BATCH_SIZE,
        hold_source: None,
    }
}

/// Returns the reports of `replicas`, which are linked to each other, in a cluster of six voters.
pub(super) fn create_reports(replicas: &[u8], standing: Standing) -> Vec<ReplicaReport> {
    let create_report = |&replica: &u8| ReplicaReport {
        replica,
        standing,
        is_fetching_checkpoint: false,
        has_divergence: false,
        voters: (0..6).collect(),
        demoted: Vec::new(),
        linked_replicas: replicas.iter().copied().filter(|peer| *peer != replica).collect(),
    };
    replicas.iter().map(create_report).collect()
}

impl History {
    pub(super) fn new() -> Self {
        let mut history = Self { events: Vec::new() };
        let mut ledger = ReferenceLedger::new(ACCOUNT_COUNT, ID_BUDGET);
        for op in 1..=LAST_OP {
            history.add_request(&mut ledger, op);
            let ids: Vec<_> = (0..ACCOUNT_COUNT).map(|index| create_account(index).id).collect();
            let states = ids.iter().map(|id| Some(ledger.get_account(*id))).collect();
            let accounts = Answer::Accounts { ids, states };
            let ids =
                vec![create_seed(op).get_transfer_id(0), create_seed(op + 1).get_transfer_id(0)];
            let states = ids.iter().map(|id| ledger.find_decision(*id)).collect();
            let summary = Answer::Summary(ledger.get_summary());
            let consistency =
                if op == LAST_OP { Consistency::Final } else { Consistency::Linearizable };
            history.add_read(op, consistency, summary.clone());
            history.add_read(op, consistency, accounts.clone());
            history.add_read(op, Consistency::Linearizable, Answer::Transfers { ids, states });
            history.add_read(op, Consistency::ExactOp, accounts);
            history.add_read(op, Consistency::MinimumOp(op), summary);
            let reports = create_reports(&[0, 1, 2, 3, 4, 5], Standing::Verified);
            history.events.push(Event::Sample { time: get_time(op, 400), reports });
            if op == BARRIER_OP || op == LAST_OP {
                history.events.push(Event::Barrier { op });
            }
        }
        let digest = history.digest_export(|_| true);
        history.events.push(Event::FinalExport { replica: 0, digest });
        history.events.push(Event::End { members: vec![0], last_write_op: LAST_OP });
        history
    }

    fn add_request(&mut self, ledger: &mut ReferenceLedger, op: u64) {
        let repetition =
            (op == 6).then(|| Repetition { seed: create_seed(5), has_other_amounts: false });
        let batch = Batch { seed: create_seed(op), repetition };
        let transfers = batch.list_transfers(ACCOUNT_COUNT);
        let position = Position { op, item_index: 0 };
        ledger.start_request(transfers.len() as u64);
        let timestamp_ns = batch.seed.time_ms * 1_000_000;
        let rows = ledger.execute_call(position, timestamp_ns, &transfers);
        let results = Vec::from_iter(rows.iter().filter_map(|row| row.result));
        for consumer in Consumer::ALL {
            let mut digest = Digest::default();
            for (row, &result) in rows.iter().zip(&results) {
                if consumer == Consumer::Subscription {
                    digest.add_submitted(row.transfer.id, row.transfer.amount);
                } else if is_decision(result) {
                    digest.add_exported(row);
                }
            }
            let item = StreamItem::Request { op, timestamp_ns, digest };
            self.events.push(Event::Stream { consumer, item });
        }
        let outcome = match op {
            UNKNOWN_OP => {
                Outcome::Error { execution: Execution::Unknown, position: Some(position) }
            }
            _ => Outcome::Reply { position, timestamp_ns, results },
        };
        let (start, end) = (get_time(op, 0), get_time(op, 100));
        self.events.push(Event::Write(Write { session: op % 2, batch, start, end, outcome }));
    }

    /// Returns the digest of an export of the ops for which `is_included` holds.
    pub(super) fn digest_export(&self, is_included: impl Fn(u64) -> bool) -> Digest {
        let mut export = Digest::default();
        for event in &self.events {
            if let Event::Stream { consumer: Consumer::Export, item } = event
                && let StreamItem::Request { op, timestamp_ns, digest } = *item
                && is_included(op)
            {
                export.add_request(op, timestamp_ns, digest);
            }
        }
        export
    }

    fn add_read(&mut self, op: u64, consistency: Consistency, answer: Answer) {
        let (start, end) = (get_time(op, 200), get_time(op, 300));
        self.events.push(Event::Read(Read {
            replica: Some(0),
            consistency,
            start,
            end,
            op,
            answer,
        }));
    }

    /// Inserts `event` between the two barriers.
    pub(super) fn insert_event(&mut self, event: Event) {
        let index = self.events.iter().position(|event| matches!(event, Event::Barrier { .. }));
        self.events.insert(index.unwrap() + 1, event);
    }

    pub(super) fn get_write(&mut self, op: u64) -> &mut Write {
        let mut writes = self.events.iter_mut().filter_map(|event| match event {
            Event::Write(write) => Some(write),
            _ => None,
        });
        writes.find(|write| write.batch.seed.number == op).unwrap()
    }

    /// Returns the position, the timestamp and the results in the reply for `op`.
    pub(super) fn get_reply(
        &mut self,
        op: u64,
    ) -> (&mut Position, &mut u64, &mut Vec<TransferResult>) {
        match &mut self.get_write(op).outcome {
            Outcome::Reply { position, timestamp_ns, results } => (position, timestamp_ns, results),
            outcome => panic!("op {op} has the outcome {outcome:?}"),
        }
    }

    /// Returns the read with `index` among those of `op`, in the order of `History::new`.
    pub(super) fn get_read(&mut self, op: u64, index: usize) -> &mut Read {
        let mut reads = self.events.iter_mut().filter_map(|event| match event {
            Event::Read(read) if read.op == op => Some(read),
            _ => None,
        });
        reads.nth(index).unwrap()
    }

    /// Returns the index of the event in which `consumer` returns `op`.
    pub(super) fn find_stream_event(&self, consumer: Consumer, op: u64) -> usize {
        let is_match = |event: &Event| matches!(event, Event::Stream { consumer: c, item: StreamItem::Request { op: o, .. } } if (*c, *o) == (consumer, op));
        self.events.iter().position(is_match).unwrap()
    }

    /// Returns the timestamp and the digest with which `consumer` returns `op`.
    pub(super) fn get_stream_item(
        &mut self,
        consumer: Consumer,
        op: u64,
    ) -> (&mut u64, &mut Digest) {
        let index = self.find_stream_event(consumer, op);
        match &mut self.events[index] {
            Event::Stream { item: StreamItem::Request { timestamp_ns, digest, .. }, .. } => {
                (timestamp_ns, digest)
            }
            event => panic!("expected a request, not {event:?}"),
        }
    }

    pub(super) fn list_violated_checks(self) -> Vec<Check> {
        let mut checker = Checker::new(ACCOUNT_COUNT, ID_BUDGET, LIMITS);
        self.events.into_iter().for_each(|event| checker.handle_event(event));
        checker.into_report().list_violated_checks()
    }
}
