//! The rules of `create_accounts` and `update_accounts`.

use super::Balances;
use crate::records::{Account, AccountControls, AccountResult, AccountState, Caller};
use crate::verifier::table::Row;

pub(super) const MAX_ACCOUNT_COUNT: usize = 500_000_000;
const LIMIT_FLAGS: u16 =
    Account::DEBITS_MUST_NOT_EXCEED_CREDITS | Account::CREDITS_MUST_NOT_EXCEED_DEBITS;

/// What every account has. A run can have many millions.
pub(super) struct AccountRow {
    pub(super) account: Account,
    pub(super) debits: u128,
    pub(super) credits: u128,
}

impl Row for AccountRow {
    fn get_id(&self) -> u128 {
        self.account.id
    }
}

impl Balances {
    /// Returns whether the caller may exceed or raise the limit of the account with `state`.
    pub(super) fn may_overdraw(&self, state: &AccountState) -> bool {
        self.caller != Caller::Client
            || state.account.flags & Account::ACCEPTS_OVERDRAFT != 0
            || state.controls.flags & AccountControls::OVERDRAFT_GRANTED != 0
    }

    pub(super) fn get_state(&self, row: &AccountRow) -> AccountState {
        let &AccountRow { account, debits, credits } = row;
        let ([debits_pending, credits_pending], controls) =
            self.tables.statuses.get(&account.id).copied().unwrap_or_default();
        AccountState { account, debits, credits, debits_pending, credits_pending, controls }
    }

    /// An account outside any chain follows the same rules as a chain of one.
    pub(super) fn create_chain(&mut self, chain: &[Account], result_codes: &mut Vec<u8>) {
        if let [account] = chain
            && account.flags & Account::LINKED == 0
        {
            return result_codes.push(self.create_account(account) as u8);
        }
        let (mut results, mut new_ids) = (Vec::new(), Vec::new());
        for account in chain {
            let result = self.check_account(account, new_ids.len());
            new_ids.extend((result == AccountResult::Ok).then_some(account.id));
            results.push(result);
        }
        new_ids.sort_unstable();
        new_ids.dedup();
        let is_open = chain.iter().all(|account| account.flags & Account::LINKED != 0);
        for (account, result) in chain.iter().zip(results) {
            result_codes.push(match result {
                AccountResult::Ok if is_open => AccountResult::LinkedChainOpen,
                AccountResult::Ok if new_ids.len() < chain.len() => {
                    AccountResult::LinkedAccountFailed
                }
                AccountResult::Ok => self.create_account(account),
                failure => failure,
            } as u8);
        }
    }

    pub(super) fn create_account(&mut self, account: &Account) -> AccountResult {
        let result = self.check_account(account, 0);
        if result == AccountResult::Ok {
            let account = Account { flags: account.flags & !Account::LINKED, ..*account };
            self.accounts.insert_row(AccountRow { account, debits: 0, credits: 0 });
        }
        result
    }

    fn check_account(&self, account: &Account, earlier_new_count: usize) -> AccountResult {
        let account = Account { flags: account.flags & !Account::LINKED, ..*account };
        let valid_flags = match self.caller {
            Caller::BeforeThirdVersion => LIMIT_FLAGS,
            _ => LIMIT_FLAGS | Account::ACCEPTS_OVERDRAFT,
        };
        match self.accounts.find_row(account.id) {
            _ if account.id == 0 => AccountResult::IdMustNotBeZero,
            _ if account.flags & !valid_flags != 0 => AccountResult::ReservedField,
            _ if account.flags & LIMIT_FLAGS == LIMIT_FLAGS => {
                AccountResult::FlagsAreMutuallyExclusive
            }
            Some(existing) if existing.account == account => AccountResult::Exists,
            Some(_) => AccountResult::ExistsWithDifferentFields,
            None if self.accounts.get_rows().len() + earlier_new_count >= MAX_ACCOUNT_COUNT => {
                AccountResult::AccountLimitReached
            }
            None => AccountResult::Ok,
        }
    }

    pub(super) fn update_account(&mut self, id: u128, update: AccountControls) -> AccountResult {
        let updated = AccountControls { version: update.version.wrapping_add(1), ..update };
        let is_closing = update.flags & AccountControls::CLOSED != 0;
        let has_holds = || {
            let mut holds = self.tables.holds.values().map(|hold| hold.transfer);
            holds.any(|hold| hold.debit_account_id == id || hold.credit_account_id == id)
        };
        let last_flag = match self.caller {
            Caller::BeforeThirdVersion => AccountControls::CLOSED,
            _ => AccountControls::OVERDRAFT_GRANTED,
        };
        let has_grant =
            |controls: AccountControls| controls.flags & AccountControls::OVERDRAFT_GRANTED != 0;
        match self.lookup_account(id) {
            _ if update.flags >= 2 * last_flag => AccountResult::ReservedField,
            None => AccountResult::AccountNotFound,
            Some(state) if state.controls == updated => AccountResult::Exists,
            Some(state) if state.controls.version != update.version => {
                AccountResult::VersionMismatch
            }
            Some(state) if update.overdraft_limit > 0 && state.account.flags & LIMIT_FLAGS == 0 => {
                AccountResult::AccountHasNoLimit
            }
            Some(state)
                if has_grant(update)
                    && !has_grant(state.controls)
                    && self.caller == Caller::Client =>
            {
                AccountResult::OverdraftNotPermitted
            }
            Some(state)
                if update.overdraft_limit > state.controls.overdraft_limit
                    && !self.may_overdraw(&state) =>
            {
                AccountResult::OverdraftNotPermitted
            }
            Some(state) if is_closing && state.debits != state.credits => {
                AccountResult::BalanceMustBeZero
            }
            Some(_) if is_closing && has_holds() => AccountResult::AccountHasOpenHolds,
            Some(_) => {
                self.tables.statuses.entry(id).or_default().1 = updated;
                AccountResult::Ok
            }
        }
    }
}
