//! A ledger with typed calls and a clock that the test sets. It calls the ledger as a replica does.

use std::sync::Arc;
use std::time::Duration;

use fernhollow::wire::{
    LedgerTime, Operation, decode_reply, decode_results, encode_request, encode_transfers,
};
use fernhollow::{
    Account, AccountResult, AccountState, ExportedTransfer, Ledger, LedgerLimits, Transfer,
    TransferResult, TransferState, compose_transfer_id,
};
use vsrlog::chunks::ChunkId;
use vsrlog::testing::answer_query;
use vsrlog::{
    ApplyContext, Checkpoint, CheckpointError, CheckpointWriter, ClientIdentity, OpNumber,
    Snapshot, StateMachine, Timestamp,
};

use crate::store::TestStore;

pub(crate) const CURRENT_FORMAT: u32 = 6;
pub(crate) const PERIOD_MS: u64 = 4_096;
pub(crate) const DAY_MS: u64 = 86_400_000;
/// The start of a period in 2027.
pub(crate) const START_MS: u64 = 440_000_000 * PERIOD_MS;

pub(crate) struct TestLedger {
    pub(crate) ledger: Ledger,
    pub(crate) now_ms: u64,
    pub(crate) running_time: Duration,
    pub(crate) version: u32,
    pub(crate) is_operator: bool,
    /// If it is set, it replaces `is_operator`.
    pub(crate) caller: Option<vsrlog::certificates::Identity>,
    /// Whether the primary restricts the next requests for lack of memory.
    pub(crate) exceeds_memory_limit: bool,
    /// The op number of the last write.
    pub(crate) op: OpNumber,
    /// The header of the last reply to a batch of transfers.
    pub(crate) time: LedgerTime,
    /// That of the next request and the next checkpoint.
    pub(crate) format: u32,
    pub(crate) history_budget_bytes: Option<u64>,
    pub(crate) store: Arc<TestStore>,
    /// The latest finished checkpoint.
    pub(crate) checkpoint: Checkpoint,
    /// The requests that were prepared ahead of others.
    pub(crate) prepared: Vec<(vsrlog::Bytes, Option<vsrlog::Prepared>)>,
}

impl TestLedger {
    pub(crate) fn with_limits(limits: LedgerLimits) -> Self {
        let ledger = Ledger::with_limits(limits).unwrap();
        let store = Arc::new(TestStore::default());
        let checkpoint = Checkpoint::new(store.clone());
        let time = LedgerTime::default();
        Self {
            ledger,
            now_ms: START_MS,
            running_time: Duration::ZERO,
            version: 1,
            is_operator: true,
            caller: None,
            exceeds_memory_limit: false,
            op: OpNumber(0),
            time,
            format: crate::second_format::get_default_format(),
            history_budget_bytes: None,
            store,
            checkpoint,
            prepared: Vec::new(),
        }
    }

    pub(crate) fn with_id_cache_size(self, id_cache_size: usize) -> Self {
        Self { ledger: self.ledger.with_id_cache_size(id_cache_size), ..self }
    }

    /// Writes `snapshot`, reports that to the ledger, and frees all other chunks. Returns the root of
    /// the manifest.
    pub(crate) fn finish_snapshot(&mut self, mut snapshot: Box<dyn Snapshot>) -> ChunkId {
        let (checkpoint, root) = retry_until_available(|| {
            let mut writer = CheckpointWriter::new(&self.checkpoint);
            writer.set_format(self.format);
            snapshot.write_to(&mut writer)?;
            writer.finish_checkpoint()
        });
        self.checkpoint = checkpoint;
        self.ledger.finish_checkpoint();
        self.store.retain_checkpoint(&self.checkpoint);
        root
    }

    pub(crate) fn take_checkpoint(&mut self) -> ChunkId {
        let snapshot = self.ledger.capture();
        self.finish_snapshot(snapshot)
    }

    pub(crate) fn restore_checkpoint(&mut self) {
        retry_until_available(|| self.ledger.restore(&self.checkpoint));
    }

    pub(crate) fn read_query(&mut self, query: &[u8]) -> Vec<u8> {
        retry_until_available(|| answer_query(&mut self.ledger, query, &self.checkpoint))
    }

    /// Creates a ledger with the accounts 1 and 2.
    pub(crate) fn with_id_budget(id_budget: u64) -> Self {
        let mut ledger = Self::with_limits(LedgerLimits { id_budget, ..LedgerLimits::default() });
        ledger.create_accounts(&[build_account(1), build_account(2)]);
        ledger
    }

    /// Creates a ledger with the default limits and the accounts 1 and 2.
    pub(crate) fn new() -> Self {
        Self::with_id_budget(LedgerLimits::default().id_budget)
    }

    /// Prepares `transfers` for a later [`TestLedger::create_transfers`].
    pub(crate) fn prepare_transfers(&mut self, transfers: &[Transfer]) {
        let request = vsrlog::Bytes::from(encode_transfers(transfers));
        let prepared = self.ledger.prepare(&request);
        self.prepared.push((request, prepared));
    }

    pub(crate) fn create_context(&self) -> ApplyContext {
        let mut context = ApplyContext::new(self.op, Timestamp(self.now_ms * 1_000_000));
        (context.format, context.history_budget_bytes) = (self.format, self.history_budget_bytes);
        (context.running_time, context.version) = (self.running_time, self.version);
        context.caller = ClientIdentity::new(0, self.is_operator);
        if let Some(caller) = &self.caller {
            (context.caller, context.caller_name) =
                (caller.to_client_identity(), caller.to_caller_name());
        }
        context.exceeds_memory_limit = self.exceeds_memory_limit;
        context.is_refused = self.exceeds_memory_limit;
        context
    }

    /// Applies an op of the timer if a deadline is reached, and returns whether one was.
    pub(crate) fn apply_due_timer(&mut self) -> bool {
        let deadline = self.ledger.find_next_deadline();
        let is_due = deadline.is_some_and(|deadline| self.create_context().has_reached(deadline));
        if is_due {
            self.op.0 += 1;
            self.ledger.apply_timer(&self.create_context());
        }
        is_due
    }

    pub(crate) fn apply_request(&mut self, request: &[u8]) -> Vec<u8> {
        let request = vsrlog::Bytes::from(convert_to_format(request, self.format));
        self.op.0 += 1;
        let early_value = self.prepared.iter().position(|(other, _)| *other == request);
        // As in a replica, all calls for one request receive the same buffer.
        let (request, prepared) = match early_value {
            Some(index) => self.prepared.remove(index),
            None if self.op.0.is_multiple_of(3) || self.exceeds_memory_limit => (request, None),
            None => (request.clone(), self.ledger.prepare(&request)),
        };
        let request = &request[..];
        self.ledger.prepare_batch(&[request; 2]);
        let context = self.create_context();
        retry_until_available(|| self.ledger.prefetch_request(&context, request, &self.checkpoint));
        let reply = vsrlog::testing::apply_request(&mut self.ledger, &context, request, prepared);
        self.ledger.finish_request();
        reply
    }

    pub(crate) fn create_accounts(&mut self, accounts: &[Account]) -> Vec<AccountResult> {
        let reply = self.apply_request(&encode_request(Operation::CreateAccounts, accounts));
        decode_results(&reply, accounts.len(), AccountResult::from_code).unwrap().1
    }

    pub(crate) fn create_transfers(&mut self, transfers: &[Transfer]) -> Vec<TransferResult> {
        let reply = self.apply_request(&encode_transfers(transfers));
        let (time, results) =
            decode_results(&reply, transfers.len(), TransferResult::from_code).unwrap();
        self.time = time;
        results
    }

    pub(crate) fn create_transfer(&mut self, transfer: Transfer) -> TransferResult {
        self.create_transfers(&[transfer])[0]
    }

    pub(crate) fn lookup_accounts(&self, ids: &[u128]) -> Vec<AccountState> {
        let reply = self.ledger.read(&encode_request(Operation::LookupAccounts, ids));
        decode_reply(&reply, ids.len(), Some).unwrap().1
    }

    pub(crate) fn lookup_transfer(&mut self, id: u128) -> TransferState {
        let reply = self.read_query(&encode_request(Operation::LookupTransfers, &[id]));
        decode_reply(&reply, 1, TransferState::from_bytes).unwrap().1[0]
    }

    /// Returns the debits and the credits of an account.
    pub(crate) fn get_totals(&self, id: u128) -> (u128, u128) {
        let state = self.lookup_accounts(&[id])[0];
        (state.debits, state.credits)
    }
}

pub(crate) fn retry_until_available<T>(
    mut attempt: impl FnMut() -> Result<T, CheckpointError>,
) -> T {
    loop {
        match attempt() {
            Err(CheckpointError::Unavailable(_) | CheckpointError::DiskFull) => {}
            result => return result.unwrap(),
        }
    }
}

/// Returns the state of `transfer` if it was decided at `now_ms`.
pub(crate) fn build_state(
    (op, item_index): (OpNumber, u32),
    now_ms: u64,
    transfer: Transfer,
    result: TransferResult,
) -> TransferState {
    ExportedTransfer::new(op, item_index, now_ms * 1_000_000, transfer, Some(result)).into()
}

pub(crate) fn build_account(id: u128) -> Account {
    Account { id, ledger: 1, ..Account::default() }
}

/// Builds a transfer of 10 from account 1 to account 2.
pub(crate) fn build_transfer(time_ms: u64, suffix: u128) -> Transfer {
    Transfer {
        id: compose_transfer_id(time_ms, suffix),
        debit_account_id: 1,
        credit_account_id: 2,
        amount: 10,
        ledger: 1,
        ..Transfer::default()
    }
}

/// Clients of earlier formats sent reserved flags in a request without options.
fn convert_to_format(request: &[u8], format: u32) -> Vec<u8> {
    match request {
        [1, 2, 1, 0, rest @ ..] if format < CURRENT_FORMAT => [&[1, 2, 0, 0], rest].concat(),
        _ => request.to_vec(),
    }
}
