//! Decided transfers as rows, for `--json` and `--csv`.

use fernhollow::ExportedTransfer;

use super::output::{Cell, format_flags};

pub(super) const COLUMNS: &[&str] = &[
    "time",
    "op",
    "item_index",
    "id",
    "result",
    "debit_account_id",
    "credit_account_id",
    "amount",
    "ledger",
    "code",
    "flags",
    "posted_amount",
    "held_amount",
    "released_amount",
    "pending_id",
    "reference",
    "user_data",
    "timeout_s",
    "value_date",
    "position",
];
const FLAG_NAMES: &[&str] = &[
    "linked",
    "pending",
    "post_pending",
    "void_pending",
    "keep_open",
    "balancing_debit",
    "balancing_credit",
    "unique_reference",
    "allow_overdraft",
    "expired",
    "reserved_10",
    "reserved_11",
    "reserved_12",
    "reserved_13",
    "reserved_14",
    "reserved_15",
];

/// Passes the cells of `exported` to `write_row`. A lost field, and an optional one that is unset, is missing.
pub(super) fn convert_to_row<T>(
    exported: &ExportedTransfer,
    write_row: impl FnOnce(&[Cell<'_>]) -> T,
) -> T {
    let &ExportedTransfer {
        op,
        item_index,
        timestamp_ns,
        transfer,
        result,
        lost_fields,
        amounts,
        ..
    } = exported;
    let flags = format_flags(transfer.flags.into(), FLAG_NAMES);
    let position = exported.get_position().to_string();
    let omit_if = |is_missing, cell| if is_missing { Cell::Missing } else { cell };
    write_row(&[
        omit_if(lost_fields.timestamp, Cell::Time(timestamp_ns)),
        Cell::Number(op.0),
        Cell::Number(item_index.into()),
        Cell::Id(transfer.id),
        result.map_or(Cell::Missing, |result| Cell::Name(result.get_name())),
        omit_if(lost_fields.accounts, Cell::Id(transfer.debit_account_id)),
        omit_if(lost_fields.accounts, Cell::Id(transfer.credit_account_id)),
        Cell::Amount(transfer.amount.into()),
        omit_if(lost_fields.accounts, Cell::Number(transfer.ledger.into())),
        Cell::Number(transfer.code.into()),
        omit_if(lost_fields.accounts, Cell::Name(&flags)),
        omit_if(result.is_none(), Cell::Amount(amounts.posted.into())),
        Cell::Amount(amounts.held.into()),
        Cell::Amount(amounts.released.into()),
        omit_if(transfer.pending_id == 0, Cell::Id(transfer.pending_id)),
        omit_if(transfer.reference == 0, Cell::Id(transfer.reference)),
        omit_if(transfer.user_data == 0, Cell::Amount(transfer.user_data.into())),
        omit_if(transfer.timeout_s == 0, Cell::Number(transfer.timeout_s.into())),
        omit_if(transfer.value_date == 0, Cell::Number(transfer.value_date.into())),
        omit_if(exported.timeline.is_none(), Cell::Name(&position)),
    ])
}
