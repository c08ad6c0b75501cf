//! The rules of `create_accounts`, in the order of `docs/ledger.md`.

use zerocopy::Unalign;

use super::{Ledger, digest};
use crate::records::Account;
use crate::results::AccountResult;
use crate::wire::encode_results;

/// The number of accounts whose cache lines are prefetched together.
const GROUP_SIZE: usize = 128;

impl Ledger {
    pub(super) fn create_accounts(&mut self, accounts: &[Unalign<Account>]) -> Vec<u8> {
        let mut results = Vec::with_capacity(accounts.len());
        for accounts in accounts.chunks(GROUP_SIZE) {
            accounts.iter().for_each(|account| self.accounts.prefetch_account(account.get().id));
            results.extend(accounts.iter().map(|account| self.create_account(&account.get())));
        }
        self.reserve_working_memory();
        encode_results(self.get_time(), &results)
    }

    #[inline]
    fn create_account(&mut self, account: &Account) -> AccountResult {
        if account.id == 0 {
            return AccountResult::IdMustNotBeZero;
        }
        if account.reserved != 0 || account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0 {
            return AccountResult::ReservedField;
        }
        match self.accounts.find_account(account.id) {
            Some(existing) if existing == *account => return AccountResult::Exists,
            Some(_) => return AccountResult::ExistsWithDifferentFields,
            None => {}
        }
        if self.accounts.count_accounts() >= self.limits.max_account_count as usize {
            return AccountResult::AccountLimitReached;
        }
        self.accounts.insert_account(account);
        self.counters.balance_digest =
            self.counters.balance_digest.wrapping_add(digest::compute_account_term(account.id));
        AccountResult::Ok
    }
}
