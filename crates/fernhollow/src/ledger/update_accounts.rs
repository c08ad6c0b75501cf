//! The rules of `update_accounts`, in the order of `docs/ledger.md`.

use zerocopy::Unalign;

use super::Ledger;
use super::accounts::AccountRow;
use super::tables::AccountStatus;
use crate::records::{AccountControls, AccountUpdate};
use crate::results::AccountResult;
use crate::wire::encode_results;

const VALID_FLAGS: u32 =
    AccountControls::DEBITS_FROZEN | AccountControls::CREDITS_FROZEN | AccountControls::CLOSED;

impl Ledger {
    pub(super) fn update_accounts(&mut self, updates: &[Unalign<AccountUpdate>]) -> Vec<u8> {
        self.size_estimate.add_status_count(updates.len());
        let rows = self.find_account_rows(updates.iter().map(|update| update.get().id));
        let results: Vec<_> = updates
            .iter()
            .zip(rows)
            .map(|(update, row)| self.update_account(update.get(), row))
            .collect();
        encode_results(self.get_time(), &results)
    }

    fn update_account(&mut self, update: AccountUpdate, row: Option<AccountRow>) -> AccountResult {
        let AccountUpdate { overdraft_limit, expected_version, flags, .. } = update;
        if flags & !VALID_FLAGS != 0 {
            return AccountResult::ReservedField;
        }
        let Some(row) = row else { return AccountResult::AccountNotFound };
        let (status, totals) = (self.tables.statuses.get_status(row), self.totals.get_totals(row));
        let controls =
            AccountControls { overdraft_limit, version: expected_version.wrapping_add(1), flags };
        let is_closing = flags & AccountControls::CLOSED != 0;
        if status.controls == controls {
            AccountResult::Exists
        } else if status.controls.version != expected_version {
            AccountResult::VersionMismatch
        } else if overdraft_limit != 0 && self.accounts.get_fields().get_fields(row).flags == 0 {
            AccountResult::AccountHasNoLimit
        } else if is_closing && totals.debits != totals.credits {
            AccountResult::BalanceMustBeZero
        } else if is_closing && status.hold_count != 0 {
            AccountResult::AccountHasOpenHolds
        } else {
            self.tables.statuses.set_status(AccountStatus { controls, ..status });
            AccountResult::Ok
        }
    }
}
