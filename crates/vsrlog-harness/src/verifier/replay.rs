//! Applies the executed writes to the reference ledger in op order, and compares every answer of
//! the cluster with it: results, reads, and each replica's final state.

use super::content::describe_item;
use super::matching::ExecutedWrite;
use super::order::OrderChecker;
use super::{ReferenceLedger, VerificationError, VerificationReport};
use crate::records::{
    AccountLookup, AccountResult, Batch, ClientHistory, Read, ReplicaState, Summary, TransferResult,
};

pub(super) struct Replay<'a> {
    ledger: ReferenceLedger,
    order: OrderChecker,
    /// All reads with their clients' indexes, by op number.
    reads: Vec<(u32, &'a Read)>,
    expected_codes: Vec<u8>,
    report: VerificationReport,
}

impl<'a> Replay<'a> {
    pub(super) fn new<D>(clients: &'a [ClientHistory<D>]) -> Self {
        let mut reads: Vec<_> = (0..)
            .zip(clients)
            .flat_map(|(client, history)| history.reads.iter().map(move |read| (client, read)))
            .collect();
        reads.sort_by_key(|(_, read)| read.op);
        Self {
            ledger: ReferenceLedger::default(),
            order: OrderChecker::default(),
            reads,
            expected_codes: Vec::new(),
            report: VerificationReport::default(),
        }
    }

    /// Prefetches the first transfer of each of `writes`, because the ledger's own prefetching
    /// overlaps nothing in a batch of one.
    pub(super) fn prefetch_writes(&self, writes: &[ExecutedWrite]) {
        self.ledger.prefetch_transfers(writes.iter().filter_map(|write| match &write.batch {
            Batch::Transfers(transfers) => transfers.first(),
            Batch::Accounts(_) => None,
        }));
    }

    /// Checks the reads before `write`, then applies and checks `write`.
    pub(super) fn replay_write(&mut self, write: &ExecutedWrite) -> Result<(), VerificationError> {
        self.check_reads(write.op - 1)?;
        self.order.check_write(write)?;
        self.expected_codes.clear();
        self.ledger.apply_batch(&write.batch, write.timestamp_ns, &mut self.expected_codes);
        let Some((acknowledgement, actual_codes)) = write.reply else {
            self.report.unacknowledged_request_count += 1;
            return Ok(());
        };
        self.report.acknowledged_request_count += 1;
        if acknowledgement.timestamp_ns != write.timestamp_ns {
            return Err(VerificationError::TimestampMismatch {
                op: write.op,
                request: write.request,
                expected_ns: write.timestamp_ns,
                actual_ns: acknowledgement.timestamp_ns,
            });
        }
        check_results(write, &self.expected_codes, actual_codes)
    }

    /// Checks the remaining reads with op numbers up to `last_op` against the current state.
    fn check_reads(&mut self, last_op: u64) -> Result<(), VerificationError> {
        let remaining = &self.reads[self.report.read_count..];
        let reads = &remaining[..remaining.iter().take_while(|read| read.1.op <= last_op).count()];
        self.order.check_reads(reads)?;
        for (client, read) in reads {
            self.check_lookups(read.op, &read.lookups, || format!("a read of client {client}"))?;
        }
        self.report.read_count += reads.len();
        Ok(())
    }

    fn check_lookups(
        &self,
        op: u64,
        lookups: &[AccountLookup],
        describe_reader: impl Fn() -> String,
    ) -> Result<(), VerificationError> {
        for &AccountLookup { id, state } in lookups {
            let expected = self.ledger.lookup_account(id);
            if state != expected {
                let (expected, actual) = (expected.map(Box::new), state.map(Box::new));
                let reader = describe_reader();
                return Err(VerificationError::AccountMismatch {
                    op,
                    reader,
                    id,
                    expected,
                    actual,
                });
            }
        }
        Ok(())
    }

    /// Checks what remains after the last write of a log that ends at `head_op`.
    pub(super) fn check_final_state(
        mut self,
        head_op: u64,
        replicas: &[ReplicaState],
    ) -> Result<VerificationReport, VerificationError> {
        self.check_reads(head_op)?;
        if let Some(&(client, read)) = self.reads.get(self.report.read_count) {
            return Err(VerificationError::ReadBeyondLog { op: read.op, client, head_op });
        }
        let summary = self.ledger.compute_summary();
        for (replica, state) in replicas.iter().enumerate() {
            let Summary { total_debits, total_credits, .. } = state.summary;
            if total_debits != total_credits {
                return Err(VerificationError::MoneyNotConserved {
                    replica,
                    total_debits,
                    total_credits,
                });
            }
            self.check_lookups(head_op, &state.lookups, || format!("replica {replica}"))?;
            if state.summary != summary {
                let (op, expected, actual) = (head_op, summary.into(), state.summary.into());
                return Err(VerificationError::SummaryMismatch { op, replica, expected, actual });
            }
        }
        Ok(VerificationReport { head_op, summary, ..self.report })
    }
}

fn check_results(
    write: &ExecutedWrite,
    expected_codes: &[u8],
    actual_codes: &[u8],
) -> Result<(), VerificationError> {
    let ExecutedWrite { op, request, ref batch, .. } = *write;
    let (expected, actual) = (expected_codes.len(), actual_codes.len());
    if expected != actual {
        return Err(VerificationError::ResultCountMismatch { op, request, expected, actual });
    }
    let mut pairs = expected_codes.iter().zip(actual_codes);
    let Some(item_index) = pairs.position(|(expected, actual)| expected != actual) else {
        return Ok(());
    };
    let describe_code = |code| {
        let name = match batch {
            Batch::Accounts(_) => AccountResult::decode_code(code).map(|name| format!("{name:?}")),
            Batch::Transfers(_) => {
                TransferResult::decode_code(code).map(|name| format!("{name:?}"))
            }
        };
        name.unwrap_or_else(|| format!("the undefined result {code}"))
    };
    Err(VerificationError::ResultMismatch {
        op,
        request,
        item_index,
        item: describe_item(batch, item_index),
        expected: describe_code(expected_codes[item_index]),
        actual: describe_code(actual_codes[item_index]),
    })
}
