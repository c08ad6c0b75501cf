//! Prepares batches while they wait for their commits, the large ones on worker threads.
//!
//! Most of that work is account lookups, whose page walks overlap further only across cores. They are
//! divided into *shares*, which any thread claims. The first thread that takes up a job does the rest.
//!
//! A worker can be preempted at any point, so no result depends on one. Whoever needs an unfinished
//! share repeats it, and the apply thread waits only briefly for a batch before it repeats that.
//! `journal/account-pages.md` has the figures.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, bounded};
use vsrlog::Bytes;
use vsrlog::resources::{PoolOptions, ThreadClass, ThreadPool};

use super::accounts::{AccountDirectory, AccountTable};
use super::batch::{FoundAccount, TransferBatch, find_accounts};
use crate::table::IdHasher;
use crate::wire::{PackedTransfers, Write};

/// The accounts that a thread claims at a time.
const SHARE_SIZE: usize = 512;
/// Fewer lookups are not worth waking one more thread.
const MIN_ACCOUNTS_PER_THREAD: usize = 2_000;
const MAX_WORKER_COUNT: usize = 3;
/// The jobs that wait for each worker.
const MAX_QUEUED_JOB_COUNT: usize = 16;
const CORES_PER_WORKER: usize = 4;
/// About half of what the apply thread would need to prepare a batch from finished shares.
const TIMEOUT_PER_TRANSFER: Duration = Duration::from_nanos(40);

/// The preparation of one request.
struct Job {
    request: Bytes,
    directory: AccountDirectory,
    hasher: IdHasher,
    shares: Vec<OnceLock<Vec<Option<FoundAccount>>>>,
    claimed_share_count: AtomicUsize,
    /// The buffers of the batch, until a thread takes up the job.
    empty_batch: Mutex<Option<TransferBatch>>,
    prepared_batch: (Sender<TransferBatch>, Receiver<TransferBatch>),
}

impl Job {
    fn decode_transfers(&self) -> PackedTransfers<'_> {
        let Ok(Write::CreateTransfers(transfers)) = Write::decode(&self.request) else {
            unreachable!("the request was decoded before its job was created");
        };
        transfers
    }

    /// Returns the accounts of the share at `index`, after looking them up if no thread has finished that.
    fn resolve_share(
        &self,
        transfers: &PackedTransfers<'_>,
        index: usize,
    ) -> &[Option<FoundAccount>] {
        self.shares[index].get().unwrap_or_else(|| {
            let end = transfers.count_account_ids().min((index + 1) * SHARE_SIZE);
            let ids: Vec<_> = transfers.iter_account_ids(index * SHARE_SIZE..end).collect();
            let mut accounts = Vec::with_capacity(ids.len());
            find_accounts(&self.directory, &ids, &mut accounts);
            self.shares[index].get_or_init(|| accounts)
        })
    }

    fn resolve_unclaimed_shares(&self, transfers: &PackedTransfers<'_>) {
        let claim_share = || self.claimed_share_count.fetch_add(1, Ordering::Relaxed);
        for index in
            std::iter::repeat_with(claim_share).take_while(|&index| index < self.shares.len())
        {
            self.resolve_share(transfers, index);
        }
    }

    fn prepare_batch(&self, transfers: &PackedTransfers<'_>, batch: &mut TransferBatch) {
        batch.prepare_transfers(transfers, &self.hasher, |_, accounts| {
            self.resolve_unclaimed_shares(transfers);
            for index in 0..self.shares.len() {
                accounts.extend(self.resolve_share(transfers, index));
            }
        });
    }

    /// Does the work that no other thread has begun.
    fn advance_work(&self, transfers: &PackedTransfers<'_>) {
        let batch = self.empty_batch.lock().expect("taking a batch does not panic").take();
        let Some(mut batch) = batch else { return self.resolve_unclaimed_shares(transfers) };
        self.prepare_batch(transfers, &mut batch);
        self.prepared_batch.0.try_send(batch).expect("a job has one batch");
    }

    /// Spins, because on a busy machine a thread that sleeps waits much longer than `timeout` for a core.
    fn wait_for_batch(&self, timeout: Duration) -> Option<TransferBatch> {
        let deadline = Instant::now() + timeout;
        while self.prepared_batch.1.is_empty() && Instant::now() < deadline {
            std::hint::spin_loop();
        }
        self.prepared_batch.1.try_recv().ok()
    }
}

/// A batch whose preparation has begun.
pub(super) struct PreparedBatch {
    progress: Progress,
    /// The table in which its accounts are looked up, and the number of accounts at the beginning.
    directory: AccountDirectory,
    account_count: usize,
}

#[expect(clippy::large_enum_variant, reason = "the value is boxed as a whole")]
enum Progress {
    Finished(TransferBatch),
    Running(Arc<Job>),
}

/// The workers end when it is dropped.
pub(super) struct Preparer {
    /// Batches whose buffers the next jobs reuse.
    spare_batches: Vec<TransferBatch>,
    workers: ThreadPool,
    worker_count: usize,
    hasher: IdHasher,
}

impl Preparer {
    /// Creates the pool of workers. They hash transfer ids with `hasher`.
    pub(super) fn start(hasher: IdHasher) -> io::Result<Self> {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let worker_count = (core_count / CORES_PER_WORKER).clamp(1, MAX_WORKER_COUNT);
        // A worker must not preempt the apply thread that wakes it.
        let options = PoolOptions::new("ledger-prepare", ThreadClass::Compute, worker_count);
        let workers = ThreadPool::new(options.mark_optional())?;
        Ok(Self { spare_batches: Vec::new(), workers, worker_count, hasher })
    }

    /// Begins to prepare `request`, whose items are `transfers`.
    pub(super) fn begin_batch(
        &mut self,
        request: &Bytes,
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
    ) -> PreparedBatch {
        let mut batch = self.spare_batches.pop().unwrap_or_default();
        let (directory, account_count) = (table.get_directory().clone(), table.count_accounts());
        let id_count = transfers.count_account_ids();
        if id_count < MIN_ACCOUNTS_PER_THREAD {
            self.prepare_batch(transfers, table, &mut batch);
            return PreparedBatch { progress: Progress::Finished(batch), directory, account_count };
        }
        let job = Arc::new(Job {
            request: request.clone(),
            directory: directory.clone(),
            hasher: self.hasher.clone(),
            shares: vec![OnceLock::new(); id_count.div_ceil(SHARE_SIZE)],
            claimed_share_count: AtomicUsize::new(0),
            empty_batch: Mutex::new(Some(batch)),
            prepared_batch: bounded(1),
        });
        for _ in 0..(id_count / MIN_ACCOUNTS_PER_THREAD).min(self.worker_count) {
            // If the workers are that far behind, the apply thread does the job.
            let (job, max_count) = (Arc::clone(&job), self.worker_count * MAX_QUEUED_JOB_COUNT);
            self.workers.offer_task(max_count, move || job.advance_work(&job.decode_transfers()));
        }
        PreparedBatch { progress: Progress::Running(job), directory, account_count }
    }

    /// Replaces `batch` with the `prepared` one. Returns false if that is outdated.
    pub(super) fn finish_batch(
        &mut self,
        prepared: PreparedBatch,
        table: &AccountTable,
        batch: &mut TransferBatch,
    ) -> bool {
        let finished_batch = match prepared.progress {
            Progress::Finished(finished_batch) => Some(finished_batch),
            Progress::Running(job) => {
                let transfers = job.decode_transfers();
                job.advance_work(&transfers);
                let timeout = TIMEOUT_PER_TRANSFER * transfers.count_transfers() as u32;
                job.wait_for_batch(timeout).or_else(|| {
                    job.prepare_batch(&transfers, batch);
                    None
                })
            }
        };
        self.spare_batches
            .extend(finished_batch.map(|finished| std::mem::replace(batch, finished)));
        // A restore replaces the table, and an account that was not found may have been created since.
        prepared.directory.is_same_table(table.get_directory())
            && (!batch.lacks_accounts || prepared.account_count == table.count_accounts())
    }

    /// Replaces `batch` with `transfers`, on the calling thread.
    pub(super) fn prepare_batch(
        &self,
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
        batch: &mut TransferBatch,
    ) {
        batch.prepare_transfers(transfers, &self.hasher, |ids, accounts| {
            find_accounts(table.get_directory(), ids, accounts);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Account, Transfer};
    use crate::results::TransferResult;
    use crate::wire::encode_transfers;

    #[test]
    fn batch_is_prepared_although_a_worker_stopped_during_its_job() {
        let mut table = AccountTable::new().unwrap();
        (1..=2_000).for_each(|id| {
            table.begin_insertions().insert_account(&Account { id, ..Account::default() });
        });
        let build_transfer = |id| Transfer {
            id,
            debit_account_id: id,
            credit_account_id: 1_000 + id,
            amount: 1,
            ..Transfer::default()
        };
        let request =
            Bytes::from(encode_transfers(&(1..=1_000).map(build_transfer).collect::<Vec<_>>()));
        let Ok(Write::CreateTransfers(transfers)) = Write::decode(&request) else {
            panic!("the request is invalid")
        };

        // This test is the only worker. It takes up the job, claims two shares, and finishes one.
        let mut preparer =
            Preparer { worker_count: 0, ..Preparer::start(IdHasher::new()).unwrap() };
        let prepared = preparer.begin_batch(&request, &transfers, &table);
        let Progress::Running(job) = &prepared.progress else { panic!("the batch has no job") };
        job.empty_batch.lock().unwrap().take().unwrap();
        job.claimed_share_count.store(2, Ordering::Relaxed);
        job.resolve_share(&transfers, 0);

        let mut batch = TransferBatch::default();
        assert!(preparer.finish_batch(prepared, &table, &mut batch));
        assert_eq!(batch.results, [TransferResult::Ok; 1_000]);
        let rows = batch.accounts.iter().map(|accounts| accounts.rows);
        assert!(rows.eq((0..1_000).map(|row| [row, 1_000 + row])));
    }
}
