//! The state machine: an account table, an id history, and one file of rules for each operation.
//!
//! Every result is a function of the log and of the [`LedgerLimits`]. The hash key, the addresses of
//! pages, the progress of the background threads and which ids are in memory affect only speed.

mod accounts;
mod batch;
mod checkpoint;
mod create_accounts;
mod create_transfers;
mod digest;
mod history;
pub(crate) mod name;
mod previews;
mod queries;
mod small_batches;
mod totals;

use std::io;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use vsrlog::{ApplyContext, Bytes, Checkpoint, CheckpointError, OpNumber, Snapshot, StateMachine};

use self::accounts::AccountTable;
use self::batch::TransferBatch;
use self::checkpoint::{CaptureMark, TotalWriter};
use self::history::IdHistory;
pub(crate) use self::history::{WINDOW_MS, get_id_slice};
use self::previews::PreviewQueue;
use self::totals::{Posting, TotalTable};
use crate::table::{IdHasher, Prefaulter};
use crate::wire::{LedgerTime, Query, Write, begin_reply, encode_refusal};

/// Covers the retries of 40 seconds at 150,000 transfers/s.
const DEFAULT_ID_CACHE_SIZE: usize = 6_000_000;
/// The transfers between two checkpoints, at the default interval and 36 bytes each.
const CHECKPOINT_RECORD_COUNT: usize = 7_500_000;
/// A ledger with fewer accounts reserves proportionally less working memory.
const FULL_RESERVE_ACCOUNT_COUNT: usize = 40_000_000;

/// The bounds of a ledger. They affect results, so every replica of a cluster must start with the same
/// values. They are part of a checkpoint, and a ledger that restores one adopts them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerLimits {
    /// The maximum number of accounts. An account takes about 63 bytes of memory.
    pub max_account_count: u32,
    /// The number of remembered transfer ids at which the id window shortens. An id takes about 23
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
    write_op: u64,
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
/// As in a replica, `finish_request` must follow each `apply`. Once the ledger has finished or restored
/// a checkpoint, each `apply` and `read` must also follow its prefetch method.
pub struct Ledger {
    limits: LedgerLimits,
    id_cache_size: usize,
    hasher: IdHasher,
    accounts: AccountTable,
    totals: TotalTable,
    history: IdHistory,
    counters: Counters,
    capture_mark: CaptureMark,
    total_writer: Arc<Mutex<TotalWriter>>,
    posting_prefaulter: Prefaulter,
    batch: TransferBatch,
    /// The op of `batch`, from its reply until `finish_request`.
    unrecorded_op: Option<OpNumber>,
    /// The buffer of `record_transfers`.
    postings: Vec<Posting>,
    previews: PreviewQueue,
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
        let total_writer = TotalWriter::new().map_err(add_context)?;
        let (hasher, max_account_count) = (IdHasher::new(), limits.max_account_count as usize);
        Ok(Self {
            limits,
            id_cache_size: DEFAULT_ID_CACHE_SIZE,
            accounts: AccountTable::new(max_account_count).map_err(add_context)?,
            totals: TotalTable::new(max_account_count).map_err(add_context)?,
            history: IdHistory::new(limits.id_budget).map_err(add_context)?,
            counters: Counters::default(),
            capture_mark: CaptureMark::default(),
            posting_prefaulter: total_writer.clone_prefaulter(),
            total_writer: Arc::new(total_writer.into()),
            batch: TransferBatch::default(),
            unrecorded_op: None,
            postings: Vec::new(),
            previews: PreviewQueue::start(hasher.clone()).map_err(add_context)?,
            hasher,
        })
    }

    /// Sets how many of the latest transfer ids stay in memory, at about 60 bytes each, although a
    /// checkpoint holds them. The default is 6 million. Four times as many earlier ids keep an index entry of
    /// about 17 bytes. It affects no result and no checkpoint.
    pub fn with_id_cache_size(self, id_cache_size: usize) -> Self {
        Self { id_cache_size, ..self }
    }

    /// Commits, in the background, the memory that transfers will need: the records of one
    /// checkpoint interval, those of the next or else the id cache, and the buffer for writing. The first touch of a
    /// huge page stalls its core for milliseconds, so it should not happen under load.
    fn reserve_working_memory(&mut self) {
        let share =
            (self.accounts.count_accounts() as f64 / FULL_RESERVE_ACCOUNT_COUNT as f64).min(1.0);
        let scale_count = |record_count: usize| (share * record_count as f64) as usize;
        let cache_size = self.id_cache_size.min(DEFAULT_ID_CACHE_SIZE);
        self.history
            .reserve_memory(scale_count(2 * CHECKPOINT_RECORD_COUNT), scale_count(cache_size));
        self.posting_prefaulter.commit_rows(2 * scale_count(CHECKPOINT_RECORD_COUNT));
    }

    fn assert_finished(&self) {
        assert!(self.unrecorded_op.is_none(), "finish_request must follow each apply");
    }

    fn get_time(&self) -> LedgerTime {
        let window = self.history.get_window();
        LedgerTime {
            write_op: self.counters.write_op,
            timestamp_ns: self.counters.timestamp_ns,
            window_start_ms: window.start_ms,
            window_end_ms: window.end_ms,
        }
    }
}

impl StateMachine for Ledger {
    fn get_name() -> &'static str {
        name::NAME
    }

    fn check_data(&self, data: vsrlog::StoredData<'_>) -> Result<(), CheckpointError> {
        name::check_data(data)
    }

    fn apply(&mut self, context: &ApplyContext, request: &[u8]) -> Vec<u8> {
        self.assert_finished();
        let write = match Write::decode(request) {
            Ok(write) => write,
            Err(refusal) => return encode_refusal(self.get_time(), refusal),
        };
        // Log time never decreases. The id history relies on that, so it is enforced here too.
        self.counters.timestamp_ns = self.counters.timestamp_ns.max(context.timestamp.0);
        self.counters.write_op = context.op.0;
        match write {
            Write::CreateAccounts(accounts) => self.create_accounts(accounts),
            Write::CreateTransfers(transfers) => {
                self.create_transfers(context.op, request, &transfers)
            }
            Write::PrefetchTransfers(_) => begin_reply::<u8>(self.get_time(), 0),
        }
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.assert_finished();
        match Query::decode(query) {
            Ok(Query::LookupAccounts(ids)) => self.lookup_accounts(ids),
            Ok(Query::LookupTransfers(ids)) => self.lookup_transfers(ids),
            Ok(Query::GetSummary) => self.encode_summary(),
            Err(refusal) => encode_refusal(self.get_time(), refusal),
        }
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        self.assert_finished();
        self.capture_snapshot()
    }

    fn restore(&mut self, checkpoint: &Checkpoint) -> Result<(), CheckpointError> {
        self.restore_state(checkpoint)
    }

    fn finish_checkpoint(&mut self) {
        self.history.evict_segments(self.id_cache_size);
    }

    fn finish_request(&mut self) {
        if let Some(op) = self.unrecorded_op.take() {
            self.record_transfers(op);
        }
    }

    fn preview_small_requests(&mut self, requests: &[&[u8]]) {
        self.prefetch_small_batches(requests);
    }

    fn preview_request(&mut self, request: &[u8]) {
        self.preview_shared_request(&Bytes::copy_from_slice(request));
    }

    fn preview_shared_request(&mut self, request: &Bytes) {
        if let Ok(Write::CreateTransfers(transfers)) = Write::decode(request) {
            self.previews.preview_transfers(request, &transfers, &self.accounts);
        }
    }

    fn prefetch_request(
        &mut self,
        _: &ApplyContext,
        request: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<(), CheckpointError> {
        let Self { history, hasher, .. } = self;
        match Write::decode(request) {
            Ok(Write::CreateTransfers(transfers)) => {
                history.fetch_records(transfers.iter_ids(), hasher, checkpoint)
            }
            Ok(Write::PrefetchTransfers(ids)) => {
                history.warm_records(ids.iter().map(|id| id.get()), hasher, checkpoint)
            }
            _ => Ok(()),
        }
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
