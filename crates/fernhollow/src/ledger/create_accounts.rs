//! The rules of `create_accounts`, in the order of `docs/ledger.md`.

use zerocopy::Unalign;

use super::accounts::{AccountInserter, MAX_ACCOUNT_COUNT};
use super::{Ledger, digest};
use crate::records::Account;
use crate::results::AccountResult;
use crate::wire::encode_results;

/// The number of accounts whose cache lines are prefetched together.
const GROUP_SIZE: usize = 128;

impl Ledger {
    pub(super) fn create_accounts(&mut self, accounts: &[Unalign<Account>]) -> Vec<u8> {
        let max_account_count = self.limits.max_account_count.min(MAX_ACCOUNT_COUNT) as usize;
        let mut results = Vec::with_capacity(accounts.len());
        let mut table = self.accounts.begin_insertions();
        for accounts in accounts.chunks(GROUP_SIZE) {
            table.prefetch_accounts(accounts.iter().map(|account| account.get().id));
            for account in accounts.iter().map(Unalign::get) {
                let result = check_account(&account, &table, max_account_count);
                if result == AccountResult::Ok {
                    table.insert_account(&account);
                    self.totals.append_account();
                    let term = digest::compute_account_term(account.id);
                    self.counters.balance_digest = self.counters.balance_digest.wrapping_add(term);
                }
                results.push(result);
            }
        }
        drop(table);
        self.reserve_working_memory(self.accounts.count_accounts());
        encode_results(self.get_time(), &results)
    }
}

#[inline]
fn check_account(
    account: &Account,
    table: &AccountInserter<'_>,
    max_account_count: usize,
) -> AccountResult {
    if account.id == 0 {
        return AccountResult::IdMustNotBeZero;
    }
    if account.reserved != 0 || account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0 {
        return AccountResult::ReservedField;
    }
    match table.find_account(account.id) {
        Some(existing) if existing == *account => AccountResult::Exists,
        Some(_) => AccountResult::ExistsWithDifferentFields,
        None if table.count_accounts() >= max_account_count => AccountResult::AccountLimitReached,
        None => AccountResult::Ok,
    }
}
