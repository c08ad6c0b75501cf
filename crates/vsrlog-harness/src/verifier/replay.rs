//! Applies the executed writes to the reference ledger in op order, and compares every answer of
//! the cluster with it: results, reads, and each replica's final state.

use foldhash::HashMap;

use super::content::describe_item;
use super::matching::ExecutedWrite;
use super::order::OrderChecker;
use super::reference::{Balances, IdClass, IdWindow, PREFETCH_ITEM_COUNT};
use super::running_time::{Jump, RunningClock};
use super::{VerificationError, VerificationReport};
use crate::records::{
    AccountLookup, AccountResult, Batch, ClientHistory, Decision, Expiry, Read, ReadQuery,
    ReplicaState, Summary, Transfer, TransferResult, TransferState, hash_answer,
};

/// Returns the first transfer of each of `writes`. They are prefetched together, because the
/// ledger's own prefetching overlaps nothing in a batch of one.
pub(super) fn list_first_transfers<'a>(
    writes: &'a [(ExecutedWrite, Batch)],
) -> impl Iterator<Item = &'a Transfer> + Clone {
    writes.iter().filter_map(|(_, batch)| batch.get_transfers().first())
}

pub(super) struct Replay<'a> {
    balances: Balances,
    order: OrderChecker,
    clock: RunningClock,
    /// The first decision on each id that a replica was asked for.
    looked_up_transfers: HashMap<u128, TransferState>,
    /// All reads with their clients' indexes, by op number.
    reads: Vec<(u32, &'a Read)>,
    list_read_ids: &'a (dyn Fn(u64) -> Vec<u128> + Sync),
    /// Those that are not replayed yet.
    expiries: &'a [Expiry],
    expiry_count: u64,
    expected_codes: Vec<u8>,
    report: VerificationReport,
}

impl<'a> Replay<'a> {
    pub(super) fn new<D>(
        clients: &'a [ClientHistory<D>],
        replicas: &[ReplicaState],
        trimmed_op: u64,
        mut balances: Balances,
        list_read_ids: &'a (dyn Fn(u64) -> Vec<u128> + Sync),
    ) -> Self {
        let mut reads: Vec<_> = (0..)
            .zip(clients)
            .flat_map(|(client, history)| history.reads.iter().map(move |read| (client, read)))
            .collect();
        reads.sort_by_key(|(_, read)| read.op);
        for (_, read) in &reads {
            if let Some((ReadQuery::Statement { account_id }, _)) = read.hashed_answer {
                balances.watch_account(account_id);
            }
        }
        let expiries = clients
            .iter()
            .map(|history| &history.expiries[..])
            .find(|expiries| !expiries.is_empty())
            .unwrap_or_default();
        let lookups = replicas.iter().flat_map(|state| &state.transfer_lookups);
        Self {
            balances,
            looked_up_transfers: lookups.map(|&(id, _)| (id, TransferState::NotFound)).collect(),
            order: OrderChecker::default(),
            clock: RunningClock::new(trimmed_op),
            reads,
            list_read_ids,
            expiries,
            expiry_count: expiries.len() as u64,
            expected_codes: Vec::new(),
            report: VerificationReport::default(),
        }
    }

    pub(super) fn add_jumps(&mut self, jumps: &[Jump]) {
        self.clock.add_jumps(jumps);
    }

    /// Applies and checks `writes`, which have one of `classes` per transfer.
    pub(super) fn replay_writes(
        &mut self,
        writes: &[(ExecutedWrite, Batch)],
        mut classes: &[IdClass],
    ) -> Result<(), VerificationError> {
        for group in writes.chunks(PREFETCH_ITEM_COUNT) {
            self.balances.prefetch_accounts(list_first_transfers(group));
            for (write, batch) in group {
                let batch_classes;
                (batch_classes, classes) = classes.split_at(batch.get_transfers().len());
                self.replay_write(write, batch, batch_classes)?;
            }
        }
        Ok(())
    }

    /// Checks the reads before `write`, then applies and checks `write`.
    fn replay_write(
        &mut self,
        write: &ExecutedWrite,
        batch: &Batch,
        classes: &[IdClass],
    ) -> Result<(), VerificationError> {
        self.add_jumps(&write.jumps);
        self.replay_expiries(write.op - 1)?;
        self.order.check_write(write)?;
        self.expected_codes.clear();
        self.balances.set_running_time(self.clock.advance_to_op(write.op, write.timestamp_ns));
        let actual_codes = write.reply.map_or(&[][..], |(_, codes)| codes);
        for (transfer, &code) in batch.get_transfers().iter().zip(actual_codes) {
            if code == TransferResult::PendingNotOpen as u8 {
                self.balances.resolve_uncertain_deadline(transfer.pending_id);
            }
        }
        self.balances.apply_batch(batch, classes, &mut self.expected_codes);
        for (index, (transfer, class)) in batch.get_transfers().iter().zip(classes).enumerate() {
            if let Some(state) = self.looked_up_transfers.get_mut(&transfer.id)
                && matches!(class, IdClass::New { .. })
            {
                let (item_index, result_code) = (index as u32, self.expected_codes[index]);
                let (op, timestamp_ns, transfer) = (write.op, write.timestamp_ns, *transfer);
                *state = TransferState::Found(Decision {
                    op,
                    item_index,
                    timestamp_ns,
                    transfer,
                    result_code,
                });
            }
        }
        let Some((acknowledgement, _)) = write.reply else {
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
        check_results(write, batch, &self.expected_codes, actual_codes)
    }

    /// Applies and checks the expiries up to `last_op`, and the reads around them.
    fn replay_expiries(&mut self, last_op: u64) -> Result<(), VerificationError> {
        while let [expiry, later @ ..] = self.expiries
            && expiry.op <= last_op
        {
            self.check_reads(expiry.op - 1)?;
            self.expiries = later;
            self.balances
                .set_running_time(self.clock.advance_to_op(expiry.op, expiry.timestamp_ns));
            if !self.balances.apply_expiry(expiry) {
                return Err(VerificationError::InvalidExpiry { expiry: *expiry });
            }
        }
        self.check_reads(last_op)
    }

    fn compute_answer_hash(&self, query: ReadQuery) -> u64 {
        match query {
            ReadQuery::Balances { seed } => hash_answer(
                (self.list_read_ids)(seed).into_iter().map(|id| self.balances.lookup_account(id)),
            ),
            ReadQuery::Statement { account_id } => {
                hash_answer(self.balances.iter_statement(account_id))
            }
        }
    }

    /// Checks the remaining reads with op numbers up to `last_op` against the current state.
    fn check_reads(&mut self, last_op: u64) -> Result<(), VerificationError> {
        let remaining = &self.reads[self.report.read_count..];
        let reads = &remaining[..remaining.iter().take_while(|read| read.1.op <= last_op).count()];
        self.order.check_reads(reads)?;
        for (client, read) in reads {
            self.check_lookups(read.op, &read.lookups, || format!("a read of client {client}"))?;
            if let Some((query, hash)) = read.hashed_answer
                && hash != self.compute_answer_hash(query)
            {
                return Err(VerificationError::AnswerMismatch {
                    op: read.op,
                    client: *client,
                    query,
                });
            }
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
            let expected = self.balances.lookup_account(id);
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
        ids: &IdWindow,
        head_op: u64,
        replicas: &[ReplicaState],
    ) -> Result<VerificationReport, VerificationError> {
        self.replay_expiries(head_op)?;
        if let Some(hold_id) = self.balances.find_open_hold() {
            return Err(VerificationError::LostHold { hold_id });
        }
        if let Some(&(client, read)) = self.reads.get(self.report.read_count) {
            return Err(VerificationError::ReadBeyondLog { op: read.op, client, head_op });
        }
        let summary = self.balances.compute_summary(ids.count_remembered() + self.expiry_count);
        for (replica, state) in replicas.iter().enumerate() {
            let Summary { total_debits, total_credits, .. } = state.summary;
            if total_debits != total_credits {
                return Err(VerificationError::MoneyNotConserved {
                    replica,
                    total_debits,
                    total_credits,
                });
            }
            check_execution_counts(replica, &summary, &state.summary)?;
            self.check_lookups(head_op, &state.lookups, || format!("replica {replica}"))?;
            if state.summary != summary {
                let (op, expected, actual) = (head_op, summary.into(), state.summary.into());
                return Err(VerificationError::SummaryMismatch { op, replica, expected, actual });
            }
            for &(id, actual) in &state.transfer_lookups {
                let expected = self.looked_up_transfers[&id];
                if actual != expected {
                    let (expected, actual) = (Box::new(expected), Box::new(actual));
                    return Err(VerificationError::TransferMismatch {
                        replica,
                        id,
                        expected,
                        actual,
                    });
                }
            }
        }
        Ok(VerificationReport { head_op, summary, ..self.report })
    }
}

/// The counts include transfers that changed no balance, so they also show a request that executed
/// again and found its ids remembered.
fn check_execution_counts(
    replica: usize,
    expected: &Summary,
    actual: &Summary,
) -> Result<(), VerificationError> {
    let (expected_batches, expected_transfers) = (expected.batch_count, expected.transfer_count);
    let (actual_batches, actual_transfers) = (actual.batch_count, actual.transfer_count);
    if (expected_batches, expected_transfers) == (actual_batches, actual_transfers) {
        return Ok(());
    }
    Err(VerificationError::ExecutionCountMismatch {
        replica,
        expected_batches,
        expected_transfers,
        actual_batches,
        actual_transfers,
    })
}

fn check_results(
    write: &ExecutedWrite,
    batch: &Batch,
    expected_codes: &[u8],
    actual_codes: &[u8],
) -> Result<(), VerificationError> {
    let ExecutedWrite { op, request, .. } = *write;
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
