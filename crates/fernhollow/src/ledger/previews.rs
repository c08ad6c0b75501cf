//! Prepares batches on worker threads while they wait for their commits.
//!
//! Most of that work is account lookups, whose page walks overlap further only across cores. They are
//! divided into *shares*. The first thread that takes up a job does everything else, and any thread
//! claims shares. So does the apply thread once it needs the batch, and it therefore never waits for
//! work that no thread has begun. `journal/account-pages.md` has the figures.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::{io, thread};

use vsrlog::MAX_PREVIEW_COUNT;

use super::accounts::{AccountDirectory, AccountTable};
use super::batch::{FoundAccount, TransferBatch, find_accounts};
use crate::table::IdHasher;
use crate::wire::{PackedTransfers, Write};

/// The accounts that a thread claims at a time.
const SHARE_SIZE: usize = 512;
/// Fewer lookups are not worth waking one more thread.
const MIN_ACCOUNTS_PER_THREAD: usize = 2_000;
const MAX_WORKER_COUNT: usize = 2;
const CORES_PER_WORKER: usize = 4;

/// The preparation of one request.
struct Job {
    request: Vec<u8>,
    directory: AccountDirectory,
    hasher: IdHasher,
    /// The number of accounts when the job was created.
    account_count: usize,
    shares: Vec<OnceLock<Vec<Option<FoundAccount>>>>,
    claimed_share_count: AtomicUsize,
    output: Mutex<JobOutput>,
}

struct JobOutput {
    batch: TransferBatch,
    is_prepared: bool,
}

impl Job {
    fn decode_transfers(&self) -> PackedTransfers<'_> {
        let Ok(Write::CreateTransfers(transfers)) = Write::decode(&self.request) else {
            unreachable!("the request was decoded before its job was created");
        };
        transfers
    }

    /// Looks up the share at `index`, or waits for the thread that does.
    fn resolve_share(
        &self,
        transfers: &PackedTransfers<'_>,
        index: usize,
    ) -> &[Option<FoundAccount>] {
        self.shares[index].get_or_init(|| {
            let end = transfers.count_account_ids().min((index + 1) * SHARE_SIZE);
            let ids: Vec<_> = transfers.iter_account_ids(index * SHARE_SIZE..end).collect();
            let mut accounts = Vec::with_capacity(ids.len());
            find_accounts(&self.directory, &ids, &mut accounts);
            accounts
        })
    }

    fn resolve_unclaimed_shares(&self, transfers: &PackedTransfers<'_>) {
        let claim_share = || self.claimed_share_count.fetch_add(1, Ordering::Relaxed);
        for index in std::iter::repeat_with(claim_share).take_while(|&it| it < self.shares.len()) {
            self.resolve_share(transfers, index);
        }
    }

    /// Does the work that no other thread has begun.
    fn advance_work(&self) {
        let Ok(mut output) = self.output.try_lock() else {
            return self.resolve_unclaimed_shares(&self.decode_transfers());
        };
        if !output.is_prepared {
            let transfers = &self.decode_transfers();
            output.batch.prepare_transfers(transfers, &self.hasher, |_, accounts| {
                self.resolve_unclaimed_shares(transfers);
                (0..self.shares.len())
                    .for_each(|index| accounts.extend(self.resolve_share(transfers, index)));
            });
            output.is_prepared = true;
        }
    }

    /// Completes the job, and returns its batch.
    fn take_batch(&self) -> TransferBatch {
        // A thread that holds the lock releases it only once the batch is prepared.
        self.advance_work();
        std::mem::take(&mut self.output.lock().expect("no worker has panicked").batch)
    }
}

/// The jobs of the previewed requests. The workers end when it is dropped.
pub(super) struct PreviewQueue {
    /// In the order of the previews, which is that of the log.
    jobs: VecDeque<Arc<Job>>,
    /// Batches whose buffers the next jobs reuse.
    spare_batches: Vec<TransferBatch>,
    workers: crossbeam_channel::Sender<Arc<Job>>,
    worker_count: usize,
    hasher: IdHasher,
}

impl PreviewQueue {
    /// Starts the workers. They hash transfer ids with `hasher`.
    pub(super) fn start(hasher: IdHasher) -> io::Result<Self> {
        let core_count = thread::available_parallelism().map_or(1, NonZero::get);
        let worker_count = (core_count / CORES_PER_WORKER).clamp(1, MAX_WORKER_COUNT);
        let (workers, jobs) =
            crossbeam_channel::bounded::<Arc<Job>>(worker_count * MAX_PREVIEW_COUNT);
        for jobs in std::iter::repeat_n(jobs, worker_count) {
            thread::Builder::new()
                .name("ledger-preview".into())
                .spawn(move || jobs.iter().for_each(|job| job.advance_work()))?;
        }
        Ok(Self { jobs: VecDeque::new(), spare_batches: Vec::new(), workers, worker_count, hasher })
    }

    /// Begins to prepare `request`, whose items are `transfers`.
    pub(super) fn preview_transfers(
        &mut self,
        request: &[u8],
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
    ) {
        // The oldest request can only be one that a view change has discarded.
        if self.jobs.len() == MAX_PREVIEW_COUNT {
            self.jobs.pop_front();
        }
        let job = self.start_job(request, transfers, table);
        self.jobs.push_back(job);
    }

    fn start_job(
        &mut self,
        request: &[u8],
        transfers: &PackedTransfers<'_>,
        table: &AccountTable,
    ) -> Arc<Job> {
        let id_count = transfers.count_account_ids();
        let batch = self.spare_batches.pop().unwrap_or_default();
        let job = Arc::new(Job {
            request: request.to_vec(),
            directory: table.get_directory().clone(),
            hasher: self.hasher.clone(),
            account_count: table.count_accounts(),
            shares: vec![OnceLock::new(); id_count.div_ceil(SHARE_SIZE)],
            claimed_share_count: AtomicUsize::new(0),
            output: Mutex::new(JobOutput { batch, is_prepared: false }),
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
        let job = match self.jobs.iter().position(|job| job.request == request) {
            Some(index) => self.jobs.drain(..=index).next_back(),
            None => (transfers.count_account_ids() >= 2 * MIN_ACCOUNTS_PER_THREAD)
                .then(|| self.start_job(request, transfers, table)),
        };
        if let Some(job) = job {
            self.spare_batches.push(std::mem::replace(batch, job.take_batch()));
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
