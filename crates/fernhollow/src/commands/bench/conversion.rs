//! Converts between the ledger's records and the harness's own copies of them. *Import* is from the
//! harness, and *export* is to it. The state machine's tests include this file too.

use fernhollow::{Account, AccountState, ExportedTransfer, Summary, Transfer, TransferState};
use vsrlog_harness::records;

pub(crate) fn import_account(account: &records::Account) -> Account {
    let records::Account { id, ledger, code, flags } = *account;
    Account { id, ledger, code, flags, reserved: 0 }
}

pub(crate) fn import_transfer(transfer: &records::Transfer) -> Transfer {
    let records::Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags } =
        *transfer;
    Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags }
}

pub(crate) fn export_account_state(state: AccountState) -> records::AccountState {
    let AccountState { account: Account { id, ledger, code, flags, .. }, debits, credits } = state;
    records::AccountState { account: records::Account { id, ledger, code, flags }, debits, credits }
}

/// A row without a result gets a code that no reply has.
pub(crate) fn export_decision(row: &ExportedTransfer) -> records::Decision {
    let Transfer { id, debit_account_id, credit_account_id, amount, ledger, code, flags } =
        row.transfer;
    records::Decision {
        op: row.op.0,
        item_index: row.item_index,
        timestamp_ns: row.timestamp_ns,
        transfer: records::Transfer {
            id,
            debit_account_id,
            credit_account_id,
            amount,
            ledger,
            code,
            flags,
        },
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
