//! The rules of `update_accounts`, in the order of `docs/ledger.md`.

use vsrlog::ApplyContext;
use zerocopy::Unalign;

use super::accounts::AccountRow;
use super::audit_log::StoredAction;
use super::permissions::Permissions;
use super::tables::AccountStatus;
use super::{Ledger, THIRD_VERSION, get_rule_version};
use crate::grants::Grant;
use crate::records::{Account, AccountControls, AccountUpdate};
use crate::results::AccountResult;
use crate::wire::encode_results;

impl Ledger {
    pub(super) fn update_accounts(
        &mut self,
        context: &ApplyContext,
        updates: &[Unalign<AccountUpdate>],
    ) -> Vec<u8> {
        self.size_estimate.add_status_count(updates.len());
        let rows = self.find_account_rows(updates.iter().map(|update| update.get().id));
        let results: Vec<_> = updates
            .iter()
            .zip(rows)
            .map(|(update, row)| self.update_account(context, update.get(), row))
            .collect();
        encode_results(self.get_time(), &results)
    }

    fn update_account(
        &mut self,
        context: &ApplyContext,
        update: AccountUpdate,
        row: Option<AccountRow>,
    ) -> AccountResult {
        let AccountUpdate { overdraft_limit, expected_version, flags, .. } = update;
        let has_grants = get_rule_version(context) >= THIRD_VERSION;
        let grant_flag = if has_grants { AccountControls::OVERDRAFT_GRANTED } else { 0 };
        if flags & !(AccountControls::RESTRICTION_FLAGS | grant_flag) != 0 {
            return AccountResult::ReservedField;
        }
        let grant = self.grants.find_restriction(context.caller);
        let is_visible = |&row: &AccountRow| {
            grant.is_none_or(|grant| {
                grant.covers_ledger(self.accounts.get_fields().get_fields(row).ledger)
            })
        };
        let Some(row) = row.filter(is_visible) else { return AccountResult::AccountNotFound };
        let may_raise_limit = grant.is_none_or(|grant| grant.has_permission(Grant::OVERDRAFT));
        let (status, totals) =
            (self.balances.get_status(row), self.balances.get_all_totals().get_totals(row));
        let controls =
            AccountControls { overdraft_limit, version: expected_version.wrapping_add(1), flags };
        let is_closing = flags & AccountControls::CLOSED != 0;
        let account_flags = self.accounts.get_fields().get_fields(row).flags;
        let permissions = Permissions::from_context(context);
        let adds_grant = flags & !status.controls.flags & grant_flag != 0;
        let raises_limit = overdraft_limit > status.controls.overdraft_limit;
        if status.controls == controls {
            AccountResult::Exists
        } else if status.controls.version != expected_version {
            AccountResult::VersionMismatch
        } else if overdraft_limit != 0 && account_flags & Account::LIMIT_FLAGS == 0 {
            AccountResult::AccountHasNoLimit
        } else if adds_grant && !permissions.may_override_limits
            || raises_limit
                && !(may_raise_limit
                    && permissions.permits_overdraft(account_flags, status.controls))
        {
            AccountResult::OverdraftNotPermitted
        } else if is_closing && totals.debits != totals.credits {
            AccountResult::BalanceMustBeZero
        } else if is_closing && status.hold_count != 0 {
            AccountResult::AccountHasOpenHolds
        } else {
            let is_limited = account_flags & Account::LIMIT_FLAGS != 0;
            self.balances.set_status(AccountStatus { controls, ..status }, is_limited);
            self.audit_log.record_event(context, StoredAction::UpdateAccount(row, controls));
            AccountResult::Ok
        }
    }
}
