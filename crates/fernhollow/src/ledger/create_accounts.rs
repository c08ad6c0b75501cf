//! The rules of `create_accounts`, in the order of `docs/ledger.md`.

use zerocopy::Unalign;

use super::accounts::GROUP_SIZE;
use super::{Ledger, digest};
use crate::records::Account;
use crate::results::AccountResult;
use crate::table::IdHash;
use crate::wire::encode_results;

impl Ledger {
    pub(super) fn create_accounts(&mut self, accounts: &[Unalign<Account>]) -> Vec<u8> {
        let hashes: Vec<_> =
            accounts.iter().map(|account| self.hasher.hash_id(account.get().id)).collect();
        let mut results = Vec::with_capacity(accounts.len());
        for (accounts, hashes) in accounts.chunks(GROUP_SIZE).zip(hashes.chunks(GROUP_SIZE)) {
            hashes.iter().for_each(|&hash| self.accounts.prefetch_bucket(hash));
            let items = accounts.iter().zip(hashes);
            results.extend(items.map(|(account, &hash)| self.create_account(&account.get(), hash)));
        }
        self.reserve_working_memory();
        encode_results(self.get_time(), &results)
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
