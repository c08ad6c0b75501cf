//! Takes the cache misses of a large batch off the commit path.
//!
//! An account's fields never change, so several threads look them up while the batch waits for its
//! commit. No result depends on the totals of an account without a limit, so they are updated after the
//! reply. A previewed account is used only for a transfer that names its id, so a stale preview cannot
//! affect a result. `journal/large-request-latency.md` has the figures.

use std::num::NonZero;
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

use super::Ledger;
use super::accounts::{AccountLookup, AccountTable, FoundAccount};
use super::pipeline::{Stages, run_stages};
use crate::records::Transfer;
use crate::table::{IdHasher, PrefetchQueue};

/// A smaller share of a batch takes less time than waking a thread.
const MIN_TRANSFERS_PER_THREAD: usize = 1_000;
const MAX_THREAD_COUNT: usize = 2;
const CORES_PER_THREAD: usize = 8;

/// The threads that help the apply thread. A small machine has none.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = NonZero::new(MAX_THREAD_COUNT.min(core_count / CORES_PER_THREAD))?;
    let builder = ThreadPoolBuilder::new().num_threads(thread_count.get());
    builder.thread_name(|index| format!("ledger-preview-{index}")).build().ok()
});

/// The debit and the credit account of a transfer, if they exist.
pub(super) type AccountPair = [Option<FoundAccount>; 2];

impl Ledger {
    pub(super) fn preview_transfers(&mut self, transfers: &[Transfer]) {
        let Self { hasher, accounts: table, previewed_accounts, .. } = self;
        let (hasher, table) = (&*hasher, &*table);
        previewed_accounts.resize(transfers.len(), [None; 2]);
        let preview_share = |(transfers, pairs): (&[Transfer], &mut [AccountPair])| {
            run_stages(PreviewBatch { hasher, table, transfers, pairs }, transfers.len());
        };
        let Some(pool) = &*THREAD_POOL else {
            return preview_share((transfers, previewed_accounts));
        };
        let share_size =
            transfers.len().div_ceil(pool.current_num_threads() + 1).max(MIN_TRANSFERS_PER_THREAD);
        let mut shares =
            transfers.chunks(share_size).zip(previewed_accounts.chunks_mut(share_size));
        pool.in_place_scope(|scope| {
            let own_share = shares.next();
            shares.for_each(|share| scope.spawn(move |_| preview_share(share)));
            own_share.into_iter().for_each(preview_share);
        });
    }
}

struct PreviewBatch<'a> {
    hasher: &'a IdHasher,
    table: &'a AccountTable,
    transfers: &'a [Transfer],
    pairs: &'a mut [AccountPair],
}

impl Stages for PreviewBatch<'_> {
    type Lookup = [AccountLookup; 2];

    #[inline]
    fn prefetch_buckets(&self, item_index: usize, queue: &mut PrefetchQueue) -> Self::Lookup {
        let Transfer { debit_account_id, credit_account_id, .. } = self.transfers[item_index];
        [
            self.table.begin_lookup(self.hasher.hash_id(debit_account_id), queue).without_totals(),
            self.table.begin_lookup(self.hasher.hash_id(credit_account_id), queue).without_totals(),
        ]
    }

    #[inline]
    fn probe_first_buckets(&self, _: usize, lookups: &mut Self::Lookup, queue: &mut PrefetchQueue) {
        for lookup in lookups {
            self.table.probe_first_bucket(lookup, queue);
        }
    }

    #[inline]
    fn probe_later_buckets(&self, lookups: &mut Self::Lookup, queue: &mut PrefetchQueue) {
        for lookup in lookups {
            self.table.probe_later_buckets(lookup, queue);
        }
    }

    #[inline]
    fn execute_item(&mut self, item_index: usize, [debit, credit]: &Self::Lookup) {
        let Transfer { debit_account_id, credit_account_id, .. } = self.transfers[item_index];
        self.pairs[item_index] = [
            self.table.finish_lookup(debit_account_id, debit),
            self.table.finish_lookup(credit_account_id, credit),
        ];
    }
}
