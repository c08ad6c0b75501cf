//! The state machine: an account table, an id history, and one file of rules for each operation.
//!
//! Every result is a function of the log and of the [`LedgerLimits`]. The hash key, the addresses of
//! pages, the progress of the background threads and which ids are in memory affect only speed.

mod accounts;
mod checkpoint;
mod create_accounts;
mod create_transfers;
mod digest;
mod history;
mod partition;
mod pipeline;
mod preview;
mod queries;

use std::io;

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Checkpoint, CheckpointError, Snapshot, StateMachine};

use self::accounts::AccountTable;
use self::checkpoint::CaptureMark;
use self::history::IdHistory;
use self::preview::AccountPair;
use crate::table::IdHasher;
use crate::wire::{LedgerTime, Query, Write, encode_refusal};

/// Covers the retries of 40 seconds at 150,000 transfers/s.
const DEFAULT_ID_CACHE_SIZE: usize = 6_000_000;

/// The bounds of a ledger. They affect results, so every replica of a cluster must start with the same
/// values. They are part of a checkpoint, and a ledger that restores one adopts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerLimits {
    /// The maximum number of accounts. An account takes about 75 bytes of memory.
    pub max_account_count: u32,
    /// The number of remembered transfer ids at which the id window shortens. An id takes about 26
    /// bytes of disk space. The default covers a day at 150,000 transfers/s.
    pub id_budget: u64,
}

impl Default for LedgerLimits {
    fn default() -> Self {
        Self { max_account_count: 500_000_000, id_budget: 13_000_000_000 }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counters {
    timestamp_ns: u64,
    /// The sum of the amounts of all successful transfers.
    total_amount: u128,
    batch_count: u64,
    transfer_count: u64,
    ok_transfer_count: u64,
    balance_digest: u64,
}

/// The ledger state machine.
///
/// Once it has finished or restored a checkpoint, each `apply` and `read` must follow its prefetch
/// method, and once it has previewed a request, `finish_request` must follow each `apply`, as in a replica.
pub struct Ledger {
    limits: LedgerLimits,
    id_cache_size: usize,
    hasher: IdHasher,
    accounts: AccountTable,
    /// The accounts of each transfer of the last previewed batch.
    previewed_accounts: Vec<AccountPair>,
    history: IdHistory,
    counters: Counters,
    capture_mark: CaptureMark,
}

impl Ledger {
    /// Creates an empty ledger with the default limits.
    pub fn new() -> io::Result<Self> {
        Self::with_limits(LedgerLimits::default())
    }

    /// Creates an empty ledger. It reserves address space at once, and commits memory as it grows,
    /// starting with about 30 MiB.
    pub fn with_limits(limits: LedgerLimits) -> io::Result<Self> {
        let add_context = |error: io::Error| {
            io::Error::new(
                error.kind(),
                format!("cannot create the tables for {limits:?}: {error}"),
            )
        };
        Ok(Self {
            limits,
            id_cache_size: DEFAULT_ID_CACHE_SIZE,
            hasher: IdHasher::new(),
            previewed_accounts: Vec::new(),
            accounts: AccountTable::new(limits.max_account_count as usize).map_err(add_context)?,
            history: IdHistory::new(limits.id_budget).map_err(add_context)?,
            counters: Counters::default(),
            capture_mark: CaptureMark::default(),
        })
    }

    /// Sets how many of the latest transfer ids stay in memory, at about 66 bytes each, although a
    /// checkpoint holds them. The default is 6 million. It affects no result and no checkpoint.
    pub fn with_id_cache_size(self, id_cache_size: usize) -> Self {
        Self { id_cache_size, ..self }
    }

    fn get_time(&self) -> LedgerTime {
        let window = self.history.get_window();
        LedgerTime {
            timestamp_ns: self.counters.timestamp_ns,
            window_start_ms: window.start_ms,
            window_end_ms: window.end_ms,
        }
    }
}

impl StateMachine for Ledger {
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let write = match Write::decode(request) {
            Ok(write) => write,
            Err(refusal) => return encode_refusal(self.get_time(), refusal),
        };
        // Log time never decreases. The id history relies on that, so it is enforced here too.
        self.counters.timestamp_ns = self.counters.timestamp_ns.max(context.timestamp.0);
        match write {
            Write::CreateAccounts(accounts) => self.create_accounts(accounts),
            Write::CreateTransfers(transfers) => {
                self.create_transfers(context.op, &transfers.iter_transfers().collect::<Vec<_>>())
            }
        }
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        match Query::decode(query) {
            Ok(Query::LookupAccounts(ids)) => self.lookup_accounts(ids),
            Ok(Query::LookupTransfers(ids)) => self.lookup_transfers(ids),
            Ok(Query::GetSummary) => self.encode_summary(),
            Err(refusal) => encode_refusal(self.get_time(), refusal),
        }
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.capture_snapshot()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.previewed_accounts.clear();
        self.restore_state(checkpoint)
    }

    fn finish_checkpoint(&mut self) {
        self.history.evict_frozen_partitions();
    }

    fn finish_request(&mut self) {
        self.accounts.apply_deferred_postings();
    }

    fn preview_request(&mut self, request: &[u8]) {
        if let Ok(Write::CreateTransfers(transfers)) = Write::decode(request) {
            self.preview_transfers(&transfers.iter_transfers().collect::<Vec<_>>());
        }
    }

    fn prefetch_request(
        &mut self,
        _: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let Ok(Write::CreateTransfers(transfers)) = Write::decode(request) else { return Ok(()) };
        let ids = (0..transfers.count_transfers()).map(|index| transfers.get_id(index));
        self.history.fetch_records(ids, &self.hasher, checkpoint)
    }

    fn prefetch_query(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let Ok(Query::LookupTransfers(ids)) = Query::decode(query) else { return Ok(()) };
        self.history.fetch_records(ids.iter().map(|id| id.get()), &self.hasher, checkpoint)
    }
}
