//! The rules of `create_accounts`, in the order of `docs/ledger.md`.

use foldhash::HashSet;
use vsrlog::ApplyContext;
use zerocopy::Unalign;

use super::accounts::{AccountInserter, AccountRow, MAX_ACCOUNT_COUNT};
use super::audit_log::StoredAction;
use super::tables::AccountStatus;
use super::{Ledger, SIXTH_FORMAT, THIRD_VERSION, digest, get_rule_version};
use crate::records::Account;
use crate::results::AccountResult;
use crate::wire::encode_results;

/// The number of accounts whose cache lines are prefetched together.
const GROUP_SIZE: usize = 128;

impl Ledger {
    pub(super) fn create_accounts(
        &mut self,
        context: &ApplyContext,
        accounts: &[Unalign<Account>],
    ) -> Vec<u8> {
        let max_account_count = self.limits.max_account_count.min(MAX_ACCOUNT_COUNT) as usize;
        let rules = AccountRules {
            max_account_count,
            format: context.format,
            version: get_rule_version(context),
        };
        let (mut results, mut prefetched_count) = (Vec::with_capacity(accounts.len()), 0);
        // A pending update shares the fields, which an insertion would then copy.
        self.balances.get_all_totals();
        let first_row = self.accounts.count_accounts() as AccountRow;
        let mut table = self.accounts.begin_insertions();
        for chain in accounts.chunk_by(|account, _| rules.is_linked(account)) {
            let start = results.len();
            if start >= prefetched_count {
                table.prefetch_accounts(
                    accounts[start..].iter().take(GROUP_SIZE).map(|account| account.get().id),
                );
                prefetched_count = start + GROUP_SIZE;
            }
            if !rules.check_chain(chain, &table, &mut results) {
                continue;
            }
            for account in chain.iter().map(|account| remove_link(account.get())) {
                let row = table.insert_account(&account);
                self.balances.get_totals_mut().append_account();
                if account.flags & Account::CREDITS_MUST_NOT_EXCEED_DEBITS != 0 {
                    let status = AccountStatus { has_credit_limit: 1, ..AccountStatus::new(row) };
                    self.balances.set_status(status, true);
                    self.size_estimate.add_status_count(1);
                }
                let term = digest::compute_account_term(account.id);
                self.counters.balance_digest = self.counters.balance_digest.wrapping_add(term);
            }
        }
        drop(table);
        let end_row = self.accounts.count_accounts() as AccountRow;
        if end_row > first_row {
            self.audit_log.record_event(context, StoredAction::CreateAccounts(first_row, end_row));
        }
        self.reserve_working_memory(self.accounts.count_accounts());
        encode_results(self.get_time(), &results)
    }
}

fn remove_link(account: Account) -> Account {
    Account { flags: account.flags & !Account::LINKED, ..account }
}

struct AccountRules {
    max_account_count: usize,
    /// Before the sixth, an account had one flag and no user data.
    format: u32,
    version: u32,
}

impl AccountRules {
    fn is_linked(&self, account: &Unalign<Account>) -> bool {
        self.format >= SIXTH_FORMAT && account.get().flags & Account::LINKED != 0
    }

    /// Appends the results of `chain`, which may be one account, and returns whether all are `ok`.
    #[inline]
    fn check_chain(
        &self,
        chain: &[Unalign<Account>],
        table: &AccountInserter<'_>,
        results: &mut Vec<AccountResult>,
    ) -> bool {
        let (start, mut new_count) = (results.len(), 0);
        for account in chain {
            let result = self.check_account(account.get(), table, new_count);
            new_count += usize::from(result == AccountResult::Ok);
            results.push(result);
        }
        let count_ids = || HashSet::from_iter(chain.iter().map(|account| account.get().id)).len();
        let failure = if self.is_linked(&chain[chain.len() - 1]) {
            AccountResult::LinkedChainOpen
        } else if new_count < chain.len() || chain.len() > 1 && count_ids() < chain.len() {
            AccountResult::LinkedAccountFailed
        } else {
            return true;
        };
        let new_results =
            results[start..].iter_mut().filter(|result| **result == AccountResult::Ok);
        new_results.for_each(|result| *result = failure);
        false
    }

    /// Returns the result of `account` after `new_count` accounts that are not in `table` yet.
    #[inline]
    fn check_account(
        &self,
        account: Account,
        table: &AccountInserter<'_>,
        new_count: usize,
    ) -> AccountResult {
        if account.id == 0 {
            return AccountResult::IdMustNotBeZero;
        }
        let consent_flag =
            if self.version >= THIRD_VERSION { Account::ACCEPTS_OVERDRAFT } else { 0 };
        let has_reserved_field = match self.format {
            SIXTH_FORMAT.. => {
                account.flags & !(Account::LIMIT_FLAGS | Account::LINKED | consent_flag) != 0
            }
            _ => {
                account.user_data != 0
                    || account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0
            }
        };
        if has_reserved_field {
            return AccountResult::ReservedField;
        }
        if account.flags & Account::LIMIT_FLAGS == Account::LIMIT_FLAGS {
            return AccountResult::FlagsAreMutuallyExclusive;
        }
        match table.find_account(account.id) {
            Some(existing) if existing == remove_link(account) => AccountResult::Exists,
            Some(_) => AccountResult::ExistsWithDifferentFields,
            None if table.count_accounts() + new_count >= self.max_account_count => {
                AccountResult::AccountLimitReached
            }
            None => AccountResult::Ok,
        }
    }
}
