//! The rows of an import of transfers or opening balances.

use fernhollow::Transfer;
use foldhash::HashMap;
use zerocopy::IntoBytes;

use super::attempts::{FileSummary, ImportKind};
use super::table::ParsedRow;
use super::values::compute_hash;

pub(super) struct ImportFile {
    /// The `id` of a transfer is its [`compute_row_hash`], and that of an opening balance is the hash of its account.
    pub(super) rows: Vec<ParsedRow<Transfer>>,
    pub(super) summary: FileSummary,
}

/// Returns the hash of all fields of `row` but its id.
pub(super) fn compute_row_hash(row: Transfer) -> u128 {
    compute_hash(Transfer { id: 0, ..row }.as_bytes())
}

/// Returns the checksum of the ignored cells of `rows`, which depends on their order.
pub(super) fn compute_ignored_checksum(rows: &[ParsedRow<Transfer>]) -> u32 {
    let terms = rows
        .iter()
        .zip((1..).step_by(2))
        .map(|(row, factor)| row.ignored_hash.wrapping_mul(factor));
    terms.fold(0, u32::wrapping_add)
}

impl ImportFile {
    pub(super) fn new(kind: ImportKind, rows: Vec<ParsedRow<Transfer>>) -> Self {
        let mut hasher = blake3::Hasher::new();
        for row in &rows {
            let row_hash = match kind {
                ImportKind::Transfers => row.item.id,
                ImportKind::Balances => compute_row_hash(row.item),
            };
            hasher.update(row_hash.as_bytes());
        }
        let summary = FileSummary {
            kind,
            rows_hash: compute_hash(hasher.finalize().as_bytes()) as u64,
            row_count: rows.len().try_into().expect("2^32 rows exceed the memory"),
            ignored_checksum: compute_ignored_checksum(&rows),
        };
        Self { rows, summary }
    }

    /// Returns the key from which an attempt derives the id of the row at `index`.
    pub(super) fn get_key(&self, index: usize) -> u128 {
        match self.summary.kind {
            ImportKind::Transfers => index as u128,
            ImportKind::Balances => self.rows[index].item.id,
        }
    }

    /// Returns the key that release 0.2.0 gave each row.
    pub(super) fn list_legacy_keys(&self) -> Vec<u128> {
        let mut counts_by_hash = HashMap::<u128, u32>::default();
        let compute_key = |row: &ParsedRow<Transfer>| {
            let count = counts_by_hash.entry(row.item.id).or_default();
            *count += u32::from(self.summary.kind == ImportKind::Transfers);
            row.item.id.wrapping_add((*count).into())
        };
        self.rows.iter().map(compute_key).collect()
    }
}
