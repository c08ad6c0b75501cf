//! Reads the records of the first format in the order of their ops, and completes them from imports.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashSet;
use vsrlog::{Bytes, CheckpointError};

use super::catalog::Catalog;
use super::id_chunks::decode_chunk;
use crate::decisions::ExportedTransfer;
use crate::ledger::checkpoint::{ChunkKind, build_format_error, split_op_key};
use crate::ledger::history::{FullRecord, MAX_LEAD_MS};
use crate::ledger::journal::{JournalView, resolve_records};
use crate::records::{Transfer, get_id_time_ms};
use crate::wire::history::{ExportPage, ExportRange, Import, Progress};

/// A page ends before the op at which this many further chunks have begun.
const PAGE_CHUNK_COUNT: usize = 3;
/// A page ends with the op of this many records.
const PAGE_RECORD_COUNT: usize = 1 << 16;
/// The resolution at which a replica caches the id times of an import.
const ID_SLICE_MS: u64 = 16;

/// Returns the distinct slices of id time that contain `ids`.
fn collect_id_slices(ids: impl Iterator<Item = u128>) -> HashSet<u64> {
    ids.map(|id| get_id_time_ms(id) / ID_SLICE_MS).collect()
}

/// Gives each of `transfers` its lost fields from `imported`, which is in order. An import never
/// replaces a stored field.
fn complete_transfers(transfers: &mut [ExportedTransfer], imported: &[ExportedTransfer]) {
    for stored in transfers.iter_mut().filter(|transfer| transfer.lost_fields.timestamp) {
        if let Some(first) =
            imported.get(imported.partition_point(|transfer| transfer.op < stored.op))
            && first.op == stored.op
        {
            (stored.timestamp_ns, stored.lost_fields.timestamp) = (first.timestamp_ns, false);
        }
        if stored.lost_fields.accounts
            && let Ok(index) = imported
                .binary_search_by_key(&stored.get_position(), |transfer| transfer.get_position())
        {
            let Transfer { id, amount, code, .. } = stored.transfer;
            stored.transfer = Transfer { id, amount, code, ..imported[index].transfer };
            stored.lost_fields.accounts = false;
        }
    }
}

impl JournalView {
    /// Yields the keys of the imports that have transfers from `first_op` on, in order.
    fn iter_import_keys(&self, first_op: u64) -> impl Iterator<Item = u128> {
        let keys = ChunkKind::Imports.get_keys_from_op(first_op);
        let stored_keys = self.source.checkpoint.iter_chunks(keys.clone()).map(|(key, _)| key);
        let unsaved_keys = self.edits.unsaved_imports.iter().map(|import| import.key);
        stored_keys.chain(unsaved_keys.filter(move |key| keys.contains(key)))
    }

    fn read_import(&self, key: u128) -> Result<Vec<ExportedTransfer>, CheckpointError> {
        let body = match self.edits.unsaved_imports.iter().find(|import| import.key == key) {
            Some(import) => Bytes::clone(&import.body),
            None => self.source.checkpoint.read_chunk(key)?,
        };
        Ok(Import::decode_item(&body).ok_or_else(|| build_format_error(key))?.transfers)
    }

    /// Returns the timestamp of `op`, if one of its transfers is imported.
    pub(in crate::ledger) fn find_imported_timestamp_ns(
        &self,
        op: u64,
    ) -> Result<Option<u64>, CheckpointError> {
        let Some(key) = self.iter_import_keys(op).next() else { return Ok(None) };
        Ok(self
            .read_import(key)?
            .iter()
            .find(|transfer| transfer.op.0 == op)
            .map(|transfer| transfer.timestamp_ns))
    }

    /// Adds the imported fields to `transfers`, and reorders them.
    pub(in crate::ledger) fn complete_lookups(
        &self,
        transfers: &mut [ExportedTransfer],
    ) -> Result<(), CheckpointError> {
        transfers.sort_unstable_by_key(|transfer| transfer.op);
        let mut rest = transfers;
        while let Some(first) = rest.first().filter(|first| first.lost_fields.timestamp)
            && let Some(key) = self.iter_import_keys(first.op.0).next()
        {
            let count = rest.partition_point(|transfer| transfer.op.0 <= split_op_key(key).0);
            let transfers = rest.split_off_mut(..count).expect("that many transfers remain");
            complete_transfers(transfers, &self.read_import(key)?);
        }
        Ok(())
    }

    /// Returns the first imported transfer of each of `ids`, which ascend. Imports have no index, so the first
    /// search of one caches its id times, and later ones read it only for those times.
    pub(in crate::ledger) fn find_imported_transfers(
        &self,
        ids: &[u128],
    ) -> Result<Vec<ExportedTransfer>, CheckpointError> {
        let start_ms = ids.first().map_or(0, |&id| get_id_time_ms(id).saturating_sub(MAX_LEAD_MS));
        let slices = collect_id_slices(ids.iter().copied());
        let mut missing_ids: HashSet<_> = ids.iter().copied().collect();
        let mut transfers = Vec::new();
        for key in
            self.iter_import_keys(0).filter(|&key| split_op_key(key).1 / 1_000_000 >= start_ms)
        {
            let cached = self.catalog.find_id_slices(key);
            if cached.as_ref().is_some_and(|cached_slices| {
                !cached_slices.iter().any(|slice| slices.contains(slice))
            }) {
                continue;
            }
            let imported = self.read_import(key)?;
            if cached.is_none() {
                let slices =
                    collect_id_slices(imported.iter().map(|transfer| transfer.transfer.id));
                self.catalog.insert_id_slices(key, slices.into_iter().collect());
            }
            transfers.extend(
                imported.into_iter().filter(|transfer| missing_ids.remove(&transfer.transfer.id)),
            );
            if missing_ids.is_empty() {
                break;
            }
        }
        Ok(transfers)
    }

    /// Returns the first op of the first format from `timestamp_ns` on, or 1 if no earlier timestamp is known.
    pub(in crate::ledger) fn find_first_format_op(
        &self,
        timestamp_ns: u64,
    ) -> Result<Option<u64>, CheckpointError> {
        if self.get_first_format_ids().is_none_or(|ids| ids.timestamp_ns < timestamp_ns) {
            return Ok(None);
        }
        let mut first_op = 1;
        for key in self.iter_import_keys(0) {
            let (last_op, last_timestamp_ns) = split_op_key(key);
            if last_timestamp_ns >= timestamp_ns {
                let imported = self.read_import(key)?;
                let earlier =
                    imported.iter().rfind(|transfer| transfer.timestamp_ns < timestamp_ns);
                return Ok(Some(earlier.map_or(first_op, |transfer| transfer.op.0 + 1)));
            }
            first_op = last_op + 1;
        }
        Ok(Some(first_op))
    }

    /// Returns whether the first transfer from `op` on is known to have its timestamp.
    pub(in crate::ledger) fn has_next_timestamp(&self, op: u64) -> Result<bool, CheckpointError> {
        let last_op = self.journal.get_first_format_last_op();
        if op > last_op {
            return Ok(true);
        }
        let key = self.iter_import_keys(op).next();
        let imported = key.map(|key| self.read_import(key)).transpose()?.unwrap_or_default();
        let next_op = imported
            .iter()
            .map(|transfer| transfer.op.0)
            .find(|&transfer| transfer >= op)
            .unwrap_or(last_op);
        Ok((self.edits.earlier_imported_ops.iter().chain([&self.edits.imported_ops]))
            .any(|ops| ops.contains(&op) && ops.contains(&next_op)))
    }

    /// Returns a time after each transfer of `ops` in the first format, or 0 if they are known to have none.
    pub(in crate::ledger) fn find_first_format_end_ns(
        &self,
        ops: Range<u64>,
    ) -> Result<u64, CheckpointError> {
        let Some(ids) = self.get_first_format_ids() else { return Ok(0) };
        let key = self.iter_import_keys(ops.end).next();
        let imported = key.map(|key| self.read_import(key)).transpose()?.unwrap_or_default();
        let (earlier, later) =
            imported.split_at(imported.partition_point(|transfer| transfer.op.0 < ops.end));
        let last =
            earlier.last().map(|transfer| (transfer.op.0, transfer.timestamp_ns)).or_else(|| {
                self.iter_import_keys(0)
                    .map(split_op_key)
                    .take_while(|(first_op, _)| *first_op < ops.end)
                    .last()
            });
        // No op from this one on has a transfer, if the imports cover those ops.
        let first_empty_op = last.map_or(1, |(op, _)| op + 1).max(ops.start);
        let imported_ops = &self.edits.imported_ops;
        let last_timestamp_ns = if imported_ops.start <= first_empty_op
            && imported_ops.end >= ops.end.min(ids.last_op + 1)
        {
            last.filter(|(op, _)| ops.contains(op)).map(|(_, timestamp_ns)| timestamp_ns)
        } else {
            Some(later.first().map_or(ids.timestamp_ns, |transfer| transfer.timestamp_ns))
        };
        Ok(last_timestamp_ns.map_or(0, |timestamp_ns| timestamp_ns.saturating_add(1)))
    }

    /// Returns the first page of `ops`, which begin in the first format. Unless it `needs_declined` transfers, an op
    /// that may lack only those counts as complete.
    pub(in crate::ledger) fn export_first_format(
        &self,
        mut ops: ExportRange,
        needs_declined: bool,
    ) -> Result<ExportPage, CheckpointError> {
        let ids = self.get_first_format_ids().expect("the first format has the first op");
        let Some(catalog) = self.catalog.advance_catalog(&self.source, ids)? else {
            let progress = Progress { first_complete_op: 0, ..self.begin_progress(ops.first_op) };
            return Ok(ExportPage { progress, ..ExportPage::default() });
        };
        let import_key = self.iter_import_keys(ops.first_op).next();
        let last_imported_op = import_key.map_or(u64::MAX, |key| split_op_key(key).0);
        ops.last_op = ops.last_op.min(ids.last_op).min(last_imported_op);
        let earlier_ops =
            self.edits.earlier_imported_ops.iter().find(|range| range.contains(&ops.first_op));
        ops.last_op = ops.last_op.min(earlier_ops.map_or(u64::MAX, |range| range.end - 1));
        let records = self.read_records(&catalog, &mut ops)?;
        let mut transfers = resolve_records(&records, &self.fields, &self.journal);
        if let Some(key) = import_key {
            let mut imported = self.read_import(key)?;
            imported.retain(|transfer| (ops.first_op..=ops.last_op).contains(&transfer.op.0));
            complete_transfers(&mut transfers, &imported);
            // Of two transfers with one position, the map keeps the later, which has the stored result.
            let all = imported
                .into_iter()
                .chain(transfers)
                .map(|transfer| (transfer.get_position(), transfer));
            transfers = all.collect::<BTreeMap<_, _>>().into_values().collect();
        }
        let imported_ops = &self.edits.imported_ops;
        let is_complete =
            if needs_declined { ids.has_all_records() } else { catalog.has_all_ok_records };
        let first_complete_op = match is_complete {
            true => 1,
            false if let Some(earlier_ops) = earlier_ops => earlier_ops.start.max(1),
            false if imported_ops.end > ids.last_op => imported_ops.start.clamp(1, ids.last_op + 1),
            false => ids.last_op + 1,
        };
        let progress = Progress { first_complete_op, ..self.begin_progress(ops.last_op + 1) };
        Ok(ExportPage { progress, transfers, ..ExportPage::default() })
    }

    /// Returns the records of `ops` in order, after shortening `ops` to one page.
    fn read_records(
        &self,
        catalog: &Catalog,
        ops: &mut ExportRange,
    ) -> Result<Vec<FullRecord>, CheckpointError> {
        let begun_count =
            catalog.chunks.partition_point(|(_, range)| *range.start() <= ops.first_op);
        if let Some((_, later_ops)) = catalog.chunks.get(begun_count + PAGE_CHUNK_COUNT) {
            ops.last_op = ops.last_op.min(later_ops.start() - 1);
        }
        let (mut records, mut decoded) = (Vec::new(), Vec::new());
        let shorten_page = |records: &mut Vec<FullRecord>, ops: &mut ExportRange| {
            records.sort_unstable_by_key(|(record, _)| (record.op, record.item_index));
            if let Some((record, _)) = records.get(PAGE_RECORD_COUNT) {
                ops.last_op = record.op;
                records.truncate(records.partition_point(|(record, _)| record.op <= ops.last_op));
            }
        };
        for (chunk, chunk_ops) in &catalog.chunks {
            if *chunk_ops.start() > ops.last_op {
                break;
            }
            if *chunk_ops.end() >= ops.first_op {
                let key = chunk.get_key();
                decode_chunk(key, &self.source.checkpoint.read_chunk(key)?, &mut decoded)?;
                let selected = decoded
                    .drain(..)
                    .filter(|record| (ops.first_op..=ops.last_op).contains(&record.op));
                records.extend(selected.map(|record| (record, Default::default())));
                if records.len() > 4 * PAGE_RECORD_COUNT {
                    shorten_page(&mut records, ops);
                }
            }
        }
        shorten_page(&mut records, ops);
        Ok(records)
    }
}
