//! The record of a decided transfer, and the pages that hold records in memory.

use zerocopy::FromZeros;

use crate::ledger::accounts::AccountRow;
use crate::results::TransferResult;
use crate::wire::MAX_BATCH_SIZE;

pub(super) const PAGE_RECORDS: usize = 512;

// The fields of `PackedRecord::details`, from the lowest bit: the code, and then these.
const ITEM_INDEX_SHIFT: u32 = u16::BITS;
const RESULT_SHIFT: u32 = ITEM_INDEX_SHIFT + 13;
const LINKED_SHIFT: u32 = RESULT_SHIFT + 6;
const OP_SHIFT: u32 = LINKED_SHIFT + 1;

const _: () = {
    assert!(MAX_BATCH_SIZE <= 1 << (RESULT_SHIFT - ITEM_INDEX_SHIFT));
    assert!(TransferResult::from_code(1 << (LINKED_SHIFT - RESULT_SHIFT)).is_none());
    assert!(size_of::<PackedRecord>() == 40);
};

/// A decided transfer. It keeps every field of a successful one, so comparing a retry is exact: the
/// accounts' rows determine their ids and the ledger.
#[derive(Clone, Copy)]
pub(in crate::ledger) struct TransferRecord {
    pub(in crate::ledger) id: u128,
    pub(in crate::ledger) op: u64,
    pub(in crate::ledger) amount: u64,
    /// Of the debit and the credit account. They mean nothing if the transfer failed.
    pub(in crate::ledger) rows: [AccountRow; 2],
    pub(in crate::ledger) item_index: u16,
    pub(in crate::ledger) code: u16,
    pub(in crate::ledger) result: u8,
    pub(in crate::ledger) is_linked: bool,
}

#[derive(Clone, Copy, FromZeros)]
#[repr(C, packed(8))]
struct PackedRecord {
    id: u128,
    amount: u64,
    rows: [AccountRow; 2],
    details: u64,
}

/// Records in the order of their ops, which they store as distances from the first.
#[derive(Clone, Copy, FromZeros)]
pub(in crate::ledger) struct RecordPage {
    first_op: u64,
    record_count: usize,
    records: [PackedRecord; PAGE_RECORDS],
}

impl RecordPage {
    pub(super) fn clear_records(&mut self, first_op: u64) {
        (self.first_op, self.record_count) = (first_op, 0);
    }

    pub(in crate::ledger) fn count_records(&self) -> usize {
        self.record_count
    }

    #[inline(always)]
    pub(super) fn can_append(&self, op: u64) -> bool {
        self.record_count < PAGE_RECORDS && op.wrapping_sub(self.first_op) <= u64::MAX >> OP_SHIFT
    }

    /// Appends a record for whose op [`RecordPage::can_append`] holds, and returns its index.
    #[inline(always)]
    pub(super) fn append_record(&mut self, record: &TransferRecord) -> usize {
        let &TransferRecord { id, op, amount, rows, item_index, code, result, is_linked } = record;
        let details = u64::from(code)
            | u64::from(item_index) << ITEM_INDEX_SHIFT
            | u64::from(result) << RESULT_SHIFT
            | u64::from(is_linked) << LINKED_SHIFT
            | (op - self.first_op) << OP_SHIFT;
        let index = self.record_count;
        self.records[index] = PackedRecord { id, amount, rows, details };
        // Stores that miss the cache would fill the store buffer.
        crate::table::prefetch(self.records.as_ptr().wrapping_add(index + 16));
        self.record_count += 1;
        index
    }

    #[inline(always)]
    pub(in crate::ledger) fn get_record(&self, index: usize) -> TransferRecord {
        let PackedRecord { id, amount, rows, details } = self.records[index];
        let extract_bits = |start: u32, end: u32| details >> start & ((1 << (end - start)) - 1);
        TransferRecord {
            id,
            op: self.first_op + (details >> OP_SHIFT),
            amount,
            rows,
            item_index: extract_bits(ITEM_INDEX_SHIFT, RESULT_SHIFT) as u16,
            code: details as u16,
            result: extract_bits(RESULT_SHIFT, LINKED_SHIFT) as u8,
            is_linked: extract_bits(LINKED_SHIFT, OP_SHIFT) != 0,
        }
    }
}
