//! The rules of `create_accounts`, in the order of `docs/ledger.md`.

use zerocopy::Unalign;

use super::accounts::AccountLookup;
use super::pipeline::{Stages, run_stages};
use super::{Ledger, digest};
use crate::records::Account;
use crate::results::AccountResult;
use crate::table::IdHash;
use crate::table::PrefetchQueue;
use crate::wire::encode_results;

impl Ledger {
    pub(super) fn create_accounts(&mut self, accounts: &[Unalign<Account>]) -> Vec<u8> {
        let mut codes = Vec::with_capacity(accounts.len());
        run_stages(AccountBatch { ledger: self, accounts, codes: &mut codes }, accounts.len());
        encode_results(self.get_time(), &mut codes)
    }

    #[inline]
    fn create_account(&mut self, account: &Account, hash: IdHash) -> AccountResult {
        if account.id == 0 {
            return AccountResult::IdMustNotBeZero;
        }
        if account.reserved != 0 || account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0 {
            return AccountResult::ReservedField;
        }
        match self.accounts.find_row(account.id, hash).map(|row| self.accounts.get_account(row)) {
            Some(existing) if existing == *account => return AccountResult::Exists,
            Some(_) => return AccountResult::ExistsWithDifferentFields,
            None => {}
        }
        if self.accounts.count_accounts() >= self.limits.max_account_count as usize {
            return AccountResult::AccountLimitReached;
        }
        self.accounts.insert_account(account, hash);
        self.counters.balance_digest =
            self.counters.balance_digest.wrapping_add(digest::compute_account_term(account.id));
        AccountResult::Ok
    }
}

struct AccountBatch<'a> {
    ledger: &'a mut Ledger,
    accounts: &'a [Unalign<Account>],
    codes: &'a mut Vec<u8>,
}

impl Stages for AccountBatch<'_> {
    type Lookup = AccountLookup;

    #[inline]
    fn prefetch_buckets(&self, item_index: usize, queue: &mut PrefetchQueue) -> AccountLookup {
        let id = self.accounts[item_index].get().id;
        self.ledger.accounts.begin_lookup(self.ledger.hasher.hash_id(id), queue)
    }

    #[inline]
    fn probe_first_buckets(&self, _: usize, lookup: &mut AccountLookup, queue: &mut PrefetchQueue) {
        self.ledger.accounts.probe_first_bucket(lookup, queue);
    }

    #[inline]
    fn execute_item(&mut self, item_index: usize, lookup: &AccountLookup) {
        // The candidate is ignored: an earlier item of this batch may have created the account since.
        let result = self.ledger.create_account(&self.accounts[item_index].get(), lookup.hash);
        self.codes.push(result as u8);
    }
}
