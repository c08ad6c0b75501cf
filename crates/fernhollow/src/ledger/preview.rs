//! Looks up the accounts of a batch while it waits for its commit.
//!
//! Finding an account takes two dependent cache misses, and its fields never change, so this work can
//! leave the commit path. Applying the batch then touches only the totals. A previewed account is used
//! only for a transfer that names its id, so the preview cannot affect a result.

use zerocopy::Unalign;

use super::Ledger;
use super::accounts::{AccountLookup, FoundAccount};
use super::pipeline::{Stages, run_stages};
use crate::records::Transfer;
use crate::table::PrefetchQueue;

/// The debit and the credit account of each transfer of the last previewed batch, if they exist.
pub(super) type PreviewedAccounts = Vec<[Option<FoundAccount>; 2]>;

impl Ledger {
    pub(super) fn preview_transfers(&mut self, transfers: &[Unalign<Transfer>]) {
        let mut accounts = std::mem::take(&mut self.previewed_accounts);
        accounts.clear();
        run_stages(
            PreviewBatch { ledger: self, transfers, accounts: &mut accounts },
            transfers.len(),
        );
        self.previewed_accounts = accounts;
    }
}

struct PreviewBatch<'a> {
    ledger: &'a Ledger,
    transfers: &'a [Unalign<Transfer>],
    accounts: &'a mut PreviewedAccounts,
}

impl Stages for PreviewBatch<'_> {
    type Lookup = [AccountLookup; 2];

    #[inline]
    fn prefetch_buckets(&self, item_index: usize, queue: &mut PrefetchQueue) -> Self::Lookup {
        let Ledger { hasher, accounts, .. } = self.ledger;
        let Transfer { debit_account_id, credit_account_id, .. } = self.transfers[item_index].get();
        [
            accounts.begin_lookup(hasher.hash_id(debit_account_id), queue),
            accounts.begin_lookup(hasher.hash_id(credit_account_id), queue),
        ]
    }

    #[inline]
    fn probe_first_buckets(&self, _: usize, lookups: &mut Self::Lookup, queue: &mut PrefetchQueue) {
        for lookup in lookups {
            self.ledger.accounts.probe_first_bucket(lookup, queue);
        }
    }

    #[inline]
    fn probe_later_buckets(&self, lookups: &mut Self::Lookup, queue: &mut PrefetchQueue) {
        for lookup in lookups {
            self.ledger.accounts.probe_later_buckets(lookup, queue);
        }
    }

    #[inline]
    fn execute_item(&mut self, item_index: usize, [debit, credit]: &Self::Lookup) {
        let Transfer { debit_account_id, credit_account_id, .. } = self.transfers[item_index].get();
        let table = &self.ledger.accounts;
        self.accounts.push([
            table.finish_lookup(debit_account_id, debit),
            table.finish_lookup(credit_account_id, credit),
        ]);
    }
}
