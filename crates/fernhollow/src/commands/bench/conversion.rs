//! Converts between the ledger's records and the harness's own copies of them. *Import* is from the
//! harness, and *export* is to it. The state machine's tests include this file too.

use fernhollow::{Account, AccountState, ExportedTransfer, Summary, Transfer, TransferState};
use vsrlog_harness::records;

/// Builds a `$target` from the fields of `$source` that have the same names.
macro_rules! convert_fields {
    ($source:expr => $($target:ident)::+ { $($field:ident),* }) => {
        $($target)::+ { $($field: $source.$field),* }
    };
}

pub(crate) fn import_account(account: &records::Account) -> Account {
    convert_fields!(account => Account { id, ledger, code, flags, user_data })
}

pub(crate) fn export_account(account: &Account) -> records::Account {
    convert_fields!(account => records::Account { id, ledger, code, flags, user_data })
}

pub(crate) fn import_transfer(transfer: &records::Transfer) -> Transfer {
    convert_fields!(transfer => Transfer {
        id, debit_account_id, credit_account_id, amount, ledger, code, flags,
        pending_id, reference, user_data, timeout_s, value_date
    })
}

pub(crate) fn export_transfer(transfer: &Transfer) -> records::Transfer {
    convert_fields!(transfer => records::Transfer {
        id, debit_account_id, credit_account_id, amount, ledger, code, flags,
        pending_id, reference, user_data, timeout_s, value_date
    })
}

pub(crate) fn export_account_state(state: AccountState) -> records::AccountState {
    let AccountState { account, debits, credits, debits_pending, credits_pending, controls } =
        state;
    let account = export_account(&account);
    let controls =
        convert_fields!(controls => records::AccountControls { overdraft_limit, version, flags });
    records::AccountState { account, debits, credits, debits_pending, credits_pending, controls }
}

/// A row without a result gets a code that no reply has.
pub(crate) fn export_decision(row: &ExportedTransfer) -> records::Decision {
    records::Decision {
        op: row.op.0,
        item_index: row.item_index,
        timestamp_ns: row.timestamp_ns,
        transfer: export_transfer(&row.transfer),
        result_code: row.result.map_or(u8::MAX, |result| result as u8),
    }
}

pub(crate) fn export_transfer_state(state: TransferState) -> records::TransferState {
    match state {
        TransferState::NotFound => records::TransferState::NotFound,
        TransferState::Found { op, item_index, result, timestamp_ns, transfer, .. } => {
            let row = ExportedTransfer::new(op, item_index, timestamp_ns, transfer, Some(result));
            records::TransferState::Found(export_decision(&row))
        }
        TransferState::Deleted => records::TransferState::Deleted,
    }
}

pub(crate) fn export_summary(summary: &Summary) -> records::Summary {
    records::Summary {
        total_debits: summary.total_debits,
        total_credits: summary.total_credits,
        account_count: summary.account_count,
        batch_count: summary.batch_count,
        transfer_count: summary.transfer_count,
        ok_transfer_count: summary.ok_transfer_count,
        remembered_id_count: summary.remembered_id_count,
        balance_digest: summary.balance_digest,
    }
}
