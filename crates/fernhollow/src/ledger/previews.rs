//! Prepares batches on worker threads while they wait for their commits.
//!
//! Most of that work is account lookups, whose page walks overlap further only across cores. They are
//! divided into *shares*, which any thread claims. The first thread that takes up a job does the rest.
//!
//! A worker can be preempted at any point, so no result depends on one. Whoever needs an unfinished
//! share repeats it, and the apply thread waits only briefly for a batch before it repeats that.
//! `journal/account-pages.md` has the figures.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{io, thread};

use crossbeam_channel::{Receiver, Sender, bounded};
use vsrlog::{Bytes, MAX_PREVIEW_COUNT, ThreadClass};

use super::accounts::{AccountDirectory, AccountTable};
use super::batch::{FoundAccount, TransferBatch, find_accounts};
use crate::table::IdHasher;
use crate::wire::{PackedTransfers, Write};

/// The accounts that a thread claims at a time.
const SHARE_SIZE: usize = 512;
/// Fewer lookups are not worth waking one more thread.
const MIN_ACCOUNTS_PER_THREAD: usize = 2_000;
const MAX_WORKER_COUNT: usize = 3;
const CORES_PER_WORKER: usize = 4;
/// About half of what the apply thread would need to prepare a batch from finished shares.
const TIMEOUT_PER_TRANSFER: Duration = Duration::from_nanos(40);

/// The preparation of one request.
struct Job {
    request: Bytes,
    directory: AccountDirectory,
    hasher: IdHasher,
    /// The number of accounts when the job was created.
    account_count: usize,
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
        for index in std::iter::repeat_with(claim_share).take_while(|&it| it < self.shares.len()) {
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

/// The jobs of the previewed requests. The workers end when it is dropped.
pub(super) struct PreviewQueue {
    /// In the order of the previews, which is that of the log.
    jobs: VecDeque<Arc<Job>>,
    /// Batches whose buffers the next jobs reuse.
    spare_batches: Vec<TransferBatch>,
    workers: Sender<Arc<Job>>,
    worker_count: usize,
    hasher: IdHasher,
}

impl PreviewQueue {
    /// Starts the workers. They hash transfer ids with `hasher`.
    pub(super) fn start(hasher: IdHasher) -> io::Result<Self> {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let worker_count = (core_count / CORES_PER_WORKER).clamp(1, MAX_WORKER_COUNT);
        let (workers, jobs) = bounded::<Arc<Job>>(worker_count * MAX_PREVIEW_COUNT);
        for jobs in std::iter::repeat_n(jobs, worker_count) {
            thread::Builder::new().name("ledger-preview".into()).spawn(move || {
                // A worker must not preempt the apply thread that wakes it.
                ThreadClass::Compute.assign_current_thread();
                jobs.iter().for_each(|job| job.advance_work(&job.decode_transfers()));
            })?;
        }
        Ok(Self { jobs: VecDeque::new(), spare_batches: Vec::new(), workers, worker_count, hasher })
    }

    /// Begins to prepare `request`, whose items are `transfers`.
    pub(super) fn preview_transfers(
        &mut self,
        request: &Bytes,
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
    ) {
        // The oldest request can only be one that a view change has discarded.
        if self.jobs.len() == MAX_PREVIEW_COUNT {
            self.jobs.pop_front();
        }
        let job = self.start_job(request.clone(), transfers, table);
        self.jobs.push_back(job);
    }

    fn start_job(
        &mut self,
        request: Bytes,
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
    ) -> Arc<Job> {
        let id_count = transfers.count_account_ids();
        let batch = self.spare_batches.pop().unwrap_or_default();
        let job = Arc::new(Job {
            request,
            directory: table.get_directory().clone(),
            hasher: self.hasher.clone(),
            account_count: table.count_accounts(),
            shares: vec![OnceLock::new(); id_count.div_ceil(SHARE_SIZE)],
            claimed_share_count: AtomicUsize::new(0),
            empty_batch: Mutex::new(Some(batch)),
            prepared_batch: bounded(1),
        });
        for _ in 0..(id_count / MIN_ACCOUNTS_PER_THREAD).clamp(1, self.worker_count) {
            // If the workers are that far behind, the apply thread does the job.
            let _ = self.workers.try_send(Arc::clone(&job));
        }
        job
    }

    /// Replaces `batch` with the `transfers` of the committed `request`, previewed or not.
    pub(super) fn prepare_transfers(
        &mut self,
        request: &[u8],
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
        batch: &mut TransferBatch,
    ) {
        // A job keeps its buffer alive, so an equal address means equal bytes.
        let is_match =
            |job: &Arc<Job>| std::ptr::eq(&*job.request, request) || job.request == request;
        let job = match self.jobs.iter().position(is_match) {
            Some(index) => self.jobs.drain(..=index).next_back(),
            None => (transfers.count_account_ids() >= 2 * MIN_ACCOUNTS_PER_THREAD)
                .then(|| self.start_job(Bytes::copy_from_slice(request), transfers, table)),
        };
        if let Some(job) = job {
            job.advance_work(transfers);
            let timeout = TIMEOUT_PER_TRANSFER * transfers.count_transfers() as u32;
            match job.wait_for_batch(timeout) {
                Some(prepared) => self.spare_batches.push(std::mem::replace(batch, prepared)),
                None => job.prepare_batch(transfers, batch),
            }
            // An account that the job did not find may have been created since.
            if !batch.lacks_accounts || job.account_count == table.count_accounts() {
                return;
            }
        }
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
            table.begin_insertions().insert_account(&Account { id, ..Account::default() })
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
        let (workers, jobs) = bounded(1);
        let mut queue = PreviewQueue { workers, ..PreviewQueue::start(IdHasher::new()).unwrap() };
        queue.preview_transfers(&request, &transfers, &table);
        let job = jobs.try_recv().unwrap();
        job.empty_batch.lock().unwrap().take().unwrap();
        job.claimed_share_count.store(2, Ordering::Relaxed);
        job.resolve_share(&transfers, 0);

        let mut batch = TransferBatch::default();
        queue.prepare_transfers(&request, &transfers, &table, &mut batch);
        assert_eq!(batch.results, [TransferResult::Ok; 1_000]);
        let rows = batch.accounts.iter().map(|accounts| accounts.rows);
        assert!(rows.eq((0..1_000).map(|row| [row, 1_000 + row])));
    }
}
