//! Compares an export with what the clients were told, row for row.
//!
//! The expected rows come from the acknowledgements alone: each has its op, its timestamp and its results,
//! and its batch is generated again. Neither side is stored, so memory does not grow with the rows.

use std::ops::RangeInclusive;

use super::VerificationError;
use crate::records::{Acknowledgement, Batch, ClientHistory, Decision, RequestId, TransferResult};

/// The results that decide nothing, because the id is outside the window or was decided earlier.
const UNDECIDED_CODES: RangeInclusive<u8> =
    TransferResult::IdOutOfWindow as u8..=TransferResult::ExistsWithDifferentFields as u8;

/// The acknowledged writes of all clients, in op order.
pub(crate) struct AcknowledgedWrites<D> {
    clients: Vec<ClientHistory<D>>,
    generate_batch: Box<dyn Fn(&D) -> Batch + Send + Sync>,
    writes: Vec<(u64, RequestId)>,
}

impl<D> AcknowledgedWrites<D> {
    /// No write of `clients` may have an unknown outcome.
    pub(crate) fn new(
        clients: Vec<ClientHistory<D>>,
        generate_batch: impl Fn(&D) -> Batch + Send + Sync + 'static,
    ) -> Self {
        let mut writes = Vec::new();
        for (client, history) in (0..).zip(&clients) {
            writes.extend((0..history.writes.len()).filter_map(|index| {
                Some((history.get_reply(index)?.0.op, RequestId { client, index: index as u32 }))
            }));
        }
        writes.sort_unstable();
        Self { clients, generate_batch: Box::new(generate_batch), writes }
    }

    pub(crate) fn into_histories(self) -> Vec<ClientHistory<D>> {
        self.clients
    }

    /// Divides the ops from 1 to the last write into at most `range_count` adjacent ranges with about
    /// equally many items. Each ends with a write.
    pub(crate) fn split_ops(&self, range_count: usize) -> Vec<RangeInclusive<u64>> {
        let count_items = |request: RequestId| self.get_reply(request).1.len();
        let total_count: usize = self.writes.iter().map(|write| count_items(write.1)).sum();
        let (mut ranges, mut first_op, mut item_count) = (Vec::new(), 1, 0);
        for &(op, request) in &self.writes {
            item_count += count_items(request);
            if item_count * range_count >= total_count * (ranges.len() + 1) {
                ranges.push(std::mem::replace(&mut first_op, op + 1)..=op);
            }
        }
        ranges
    }

    /// Returns a checker for an export of `ops`.
    pub(crate) fn create_checker(
        &self,
        ops: RangeInclusive<u64>,
    ) -> ExportChecker<impl Iterator<Item = Decision>> {
        let start = self.writes.partition_point(|write| write.0 < *ops.start());
        let end = self.writes.partition_point(|write| write.0 <= *ops.end());
        let writes = self.writes[start..end].iter();
        ExportChecker { expected: writes.flat_map(|write| self.list_rows(write.1)), row_count: 0 }
    }

    fn get_reply(&self, request: RequestId) -> (Acknowledgement, &[u8]) {
        let reply = self.clients[request.client as usize].get_reply(request.index as usize);
        reply.expect("the write is acknowledged")
    }

    fn list_rows(&self, request: RequestId) -> impl Iterator<Item = Decision> {
        let write = &self.clients[request.client as usize].writes[request.index as usize];
        let transfers = match (self.generate_batch)(&write.description) {
            Batch::Transfers(transfers) => transfers,
            Batch::Accounts(_) => Vec::new(),
        };
        let (Acknowledgement { op, timestamp_ns, .. }, codes) = self.get_reply(request);
        let create_row = move |((item_index, transfer), &result_code)| Decision {
            op,
            item_index,
            timestamp_ns,
            transfer,
            result_code,
        };
        let rows = (0..).zip(transfers).zip(codes).map(create_row);
        rows.filter(|row| {
            !UNDECIDED_CODES.contains(&row.result_code)
                && row.result_code != TransferResult::IdReserved as u8
        })
    }
}

/// Follows one export.
pub(crate) struct ExportChecker<I> {
    expected: I,
    row_count: u64,
}

impl<I: Iterator<Item = Decision>> ExportChecker<I> {
    /// Checks the next rows of the export.
    pub(crate) fn check_rows(&mut self, rows: &[Decision]) -> Result<(), VerificationError> {
        rows.iter().try_for_each(|&row| self.check_row(Some(row)))
    }

    /// Checks that no row is left, and returns the number of rows.
    pub(crate) fn check_end(mut self) -> Result<u64, VerificationError> {
        self.check_row(None).map(|()| self.row_count)
    }

    fn check_row(&mut self, actual: Option<Decision>) -> Result<(), VerificationError> {
        let expected = self.expected.next();
        if actual != expected {
            let (expected, actual) = (expected.map(Box::new), actual.map(Box::new));
            return Err(VerificationError::ExportMismatch {
                row_index: self.row_count,
                expected,
                actual,
            });
        }
        self.row_count += u64::from(actual.is_some());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::{Account, Transfer};

    /// The first op after a restore.
    const RESTORED_OP: u64 = 1 << 50;

    fn create_transfer(id: u128) -> Transfer {
        Transfer {
            id,
            debit_account_id: 1,
            credit_account_id: 2,
            amount: 3,
            ledger: 4,
            code: 5,
            flags: 0,
            ..Transfer::default()
        }
    }

    /// Two clients create accounts, have transfers accepted and declined, and repeat ids.
    fn create_writes() -> AcknowledgedWrites<Vec<u128>> {
        let mut clients = vec![ClientHistory::default(); 2];
        for (client, op, ids, codes) in [
            (0, 2, vec![], vec![0, 0]),
            (1, 5, vec![10, 11, 12, 13], vec![0, 12, 1, 0]),
            (0, 4, vec![9], vec![0]),
            (0, 6, vec![10, 11, 13], vec![3, 2, 4]),
            (1, RESTORED_OP, vec![10, 14], vec![3, 13]),
        ] {
            let index = clients[client].record_submission(ids, 0);
            let reply = Acknowledgement { op, timestamp_ns: op + 100, replied_at_ns: 0 };
            clients[client].record_acknowledgement(index, reply, codes);
        }
        AcknowledgedWrites::new(clients, |ids| match ids.is_empty() {
            true => Batch::Accounts(vec![Account::default(); 2]),
            false => Batch::Transfers(ids.iter().copied().map(create_transfer).collect()),
        })
    }

    fn create_correct_rows() -> Vec<Decision> {
        let rows =
            [(4, 0, 9, 0), (5, 0, 10, 0), (5, 1, 11, 12), (5, 3, 13, 0), (RESTORED_OP, 1, 14, 13)];
        let create_row = |(op, item_index, id, result_code)| Decision {
            op,
            item_index,
            timestamp_ns: op + 100,
            transfer: create_transfer(id),
            result_code,
        };
        rows.map(create_row).into()
    }

    fn check_export(ops: RangeInclusive<u64>, rows: &[Decision]) -> Result<u64, VerificationError> {
        let writes = create_writes();
        let mut checker = writes.create_checker(ops);
        rows.chunks(2).try_for_each(|rows| checker.check_rows(rows))?;
        checker.check_end()
    }

    #[test]
    fn accepts_the_correct_export_in_any_number_of_adjacent_ranges() {
        for (range_count, expected_count) in [(1, 1), (2, 2), (3, 3), (100, 5)] {
            let ranges = create_writes().split_ops(range_count);
            assert_eq!(ranges.len(), expected_count);
            assert_eq!((*ranges[0].start(), *ranges[ranges.len() - 1].end()), (1, RESTORED_OP));
            assert!(ranges.array_windows().all(|[a, b]| a.end() + 1 == *b.start()), "{ranges:?}");
            let check_range = |ops: RangeInclusive<u64>| {
                let mut rows = create_correct_rows();
                rows.retain(|row| ops.contains(&row.op));
                check_export(ops, &rows).unwrap()
            };
            assert_eq!(ranges.into_iter().map(check_range).sum::<u64>(), 5);
        }
    }

    fn assert_rejected(expected_index: usize, edit: impl FnOnce(&mut Vec<Decision>)) {
        let mut rows = create_correct_rows();
        edit(&mut rows);
        let result = check_export(1..=RESTORED_OP, &rows);
        assert!(
            matches!(result, Err(VerificationError::ExportMismatch { row_index, .. }) if row_index == expected_index as u64),
            "expected a mismatch at row {expected_index} of {rows:?}, got {result:?}"
        );
    }

    #[test]
    fn rejects_a_change_of_any_field_of_any_row() {
        let edits: [fn(&mut Decision); 11] = [
            |row| row.op += 1,
            |row| row.item_index += 1,
            |row| row.timestamp_ns += 1,
            |row| row.result_code ^= 12,
            |row| row.transfer.id ^= 1 << 127,
            |row| row.transfer.debit_account_id = 0,
            |row| row.transfer.credit_account_id = 0,
            |row| row.transfer.amount = 0,
            |row| row.transfer.ledger = 0,
            |row| row.transfer.code = 0,
            |row| row.transfer.flags = 1,
        ];
        for index in 0..create_correct_rows().len() {
            edits.iter().for_each(|edit| assert_rejected(index, |rows| edit(&mut rows[index])));
        }
    }

    #[test]
    fn rejects_a_missing_repeated_or_reordered_row() {
        for index in 0..create_correct_rows().len() {
            assert_rejected(index, |rows| _ = rows.remove(index));
            assert_rejected(index + 1, |rows| rows.insert(index, rows[index]));
        }
        assert_rejected(1, |rows| rows.swap(1, 2));
        assert_rejected(0, Vec::clear);
    }

    #[test]
    fn rejects_a_row_for_a_retry_or_for_an_id_outside_the_window() {
        assert_rejected(4, |rows| {
            rows.insert(4, Decision { op: 6, timestamp_ns: 106, result_code: 3, ..rows[1] })
        });
        let transfer = create_transfer(12);
        assert_rejected(3, |rows| {
            rows.insert(3, Decision { item_index: 2, transfer, result_code: 1, ..rows[1] })
        });
    }
}
