//! What a deferred read owns of the ledger's state.

use std::sync::Arc;

use vsrlog::OpNumber;

use super::{ChunkSource, HistoryEdits, IndexCache, JournalState};
use crate::decisions::{ExportedTransfer, LostFields};
use crate::ledger::account_fields::FieldTable;
use crate::ledger::first_format::{FirstFormatIds, SharedCatalog};
use crate::ledger::history::{FullRecord, TransferRecord};
use crate::records::Transfer;
use crate::results::TransferResult;
use crate::wire::LedgerTime;
use crate::wire::history::Progress;

/// The records whose accounts are prefetched together. Page walks overlap only in such a tight loop.
const BURST_SIZE: usize = 64;

/// The ledger at one op, apart from its totals and its unsaved records. It is cheap to create.
pub(in crate::ledger) struct JournalView {
    pub(in crate::ledger) source: ChunkSource,
    pub(in crate::ledger) journal: Arc<JournalState>,
    pub(in crate::ledger) edits: Arc<HistoryEdits>,
    pub(in crate::ledger) fields: FieldTable,
    pub(in crate::ledger) catalog: SharedCatalog,
    pub(in crate::ledger) index_cache: IndexCache,
    pub(in crate::ledger) time: LedgerTime,
}

impl JournalView {
    pub(in crate::ledger) fn get_first_format_ids(&self) -> Option<&FirstFormatIds> {
        self.journal.first_format.as_ref()
    }

    /// Returns the progress of a read that has covered no op from `next_op` on.
    pub(in crate::ledger) fn begin_progress(&self, next_op: u64) -> Progress {
        let last_op = self.journal.get_first_format_last_op();
        let is_imported = self.edits.imported_ops.end > last_op;
        Progress {
            first_retained_op: self.edits.first_retained_op,
            first_complete_op: 1,
            first_imported_op: if is_imported || last_op == 0 { 0 } else { last_op + 1 },
            next_op,
            deleted_end_index: (self.edits.find_last_deleted_transfer())
                .filter(|transfer| transfer.op + 1 == transfer.end_op)
                .map_or(0, |transfer| transfer.end_index),
        }
    }
}

/// Returns the transfer of a record.
#[inline(always)]
pub(in crate::ledger) fn resolve_transfer(
    (record, extras): &FullRecord,
    fields: &FieldTable,
) -> Transfer {
    let mut transfer = Transfer {
        id: record.id,
        amount: record.amount.wrapping_add(extras.details.amount_difference),
        code: record.code,
        flags: record.flags & !TransferRecord::HAS_DETAILS,
        ..Transfer::default().with_optional_words(extras.details.optional_words)
    };
    if !record.is_invalid() {
        let (debit, credit) =
            (fields.get_fields(record.rows[0]), fields.get_fields(record.rows[1]));
        (transfer.debit_account_id, transfer.credit_account_id) = (debit.id, credit.id);
        transfer.ledger = debit.ledger;
    } else if let Some(raw_fields) = extras.raw_fields {
        [transfer.debit_account_id, transfer.credit_account_id] = raw_fields.account_ids;
        (transfer.ledger, transfer.flags) = (raw_fields.ledger, raw_fields.flags);
    }
    transfer
}

/// Turns the rows of `records` into account ids.
pub(in crate::ledger) fn resolve_records(
    records: &[FullRecord],
    fields: &FieldTable,
    journal: &JournalState,
) -> Vec<ExportedTransfer> {
    let first_format_last_op = journal.get_first_format_last_op();
    let resolve_record = |full_record: &FullRecord| {
        let (record, extras) = full_record;
        let is_first_format = record.op <= first_format_last_op;
        ExportedTransfer {
            timeline: vsrlog::TimelineId::NONE,
            op: OpNumber(record.op),
            item_index: record.item_index.into(),
            timestamp_ns: record.timestamp_ns,
            transfer: resolve_transfer(full_record, fields),
            amounts: record.get_amounts(&extras.details),
            result: TransferResult::from_code(record.result),
            lost_fields: LostFields {
                timestamp: is_first_format,
                accounts: is_first_format && record.is_invalid(),
            },
        }
    };
    let mut transfers = Vec::with_capacity(records.len());
    for records in records.chunks(BURST_SIZE) {
        fields.prefetch_rows(records.iter().flat_map(|(record, _)| record.rows));
        transfers.extend(records.iter().map(resolve_record));
    }
    transfers
}
