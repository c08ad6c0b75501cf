//! The state machine: an account table, an id history, and one file of rules for each operation.
//!
//! Every result is a function of the log and of the [`LedgerLimits`]. The hash key, the addresses of
//! pages and the progress of the background threads affect only speed.

mod accounts;
mod create_accounts;
mod create_transfers;
mod digest;
mod history;
mod pipeline;
mod queries;

use std::io;

use vsrlog::{ApplyContext, StateMachine};

use self::accounts::AccountTable;
use self::history::IdHistory;
use crate::table::IdHasher;
use crate::wire::{LedgerTime, Query, Write, encode_refusal};

/// The bounds of a ledger. They affect results, so every replica of a cluster must use the same
/// values for the whole life of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerLimits {
    /// The maximum number of accounts. An account takes about 75 bytes of memory.
    pub max_account_count: u32,
    /// The number of remembered transfer ids at which the id window shortens. An id takes about 66
    /// bytes of memory.
    pub id_budget: u32,
}

impl Default for LedgerLimits {
    fn default() -> Self {
        Self { max_account_count: 500_000_000, id_budget: 40_000_000 }
    }
}

/// The ledger state machine.
pub struct Ledger {
    limits: LedgerLimits,
    hasher: IdHasher,
    accounts: AccountTable,
    history: IdHistory,
    timestamp_ns: u64,
    /// The sum of the amounts of all successful transfers.
    total_amount: u128,
    batch_count: u64,
    transfer_count: u64,
    ok_transfer_count: u64,
    balance_digest: u64,
}

impl Ledger {
    /// Creates an empty ledger with the default limits.
    pub fn new() -> io::Result<Self> {
        Self::with_limits(LedgerLimits::default())
    }

    /// Creates an empty ledger. It reserves address space for `limits` at once, and commits memory as
    /// it grows, starting with about 20 MiB.
    pub fn with_limits(limits: LedgerLimits) -> io::Result<Self> {
        if limits.id_budget as usize > history::MAX_BUDGET {
            let message = format!("id_budget {} exceeds {}", limits.id_budget, history::MAX_BUDGET);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let add_context = |error: io::Error| {
            io::Error::new(
                error.kind(),
                format!("cannot create the tables for {limits:?}: {error}"),
            )
        };
        Ok(Self {
            limits,
            hasher: IdHasher::new(),
            accounts: AccountTable::new(limits.max_account_count as usize).map_err(add_context)?,
            history: IdHistory::new(limits.id_budget as usize).map_err(add_context)?,
            timestamp_ns: 0,
            total_amount: 0,
            batch_count: 0,
            transfer_count: 0,
            ok_transfer_count: 0,
            balance_digest: 0,
        })
    }

    fn get_time(&self) -> LedgerTime {
        let (window_start_ms, window_end_ms) = self.history.get_window_ms();
        LedgerTime { timestamp_ns: self.timestamp_ns, window_start_ms, window_end_ms }
    }
}

impl StateMachine for Ledger {
    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        let write = match Write::decode(request) {
            Ok(write) => write,
            Err(refusal) => return encode_refusal(self.get_time(), refusal),
        };
        // Log time never decreases. The id history relies on that, so it is enforced here too.
        self.timestamp_ns = self.timestamp_ns.max(context.timestamp.0);
        match write {
            Write::CreateAccounts(accounts) => self.create_accounts(accounts),
            Write::CreateTransfers(transfers) => self.create_transfers(context.op, transfers),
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
}
