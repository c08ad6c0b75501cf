//! The requests and replies that read, delete and complete the history of decided transfers.
//!
//! A read does a bounded amount of work and says how far it got, so a client takes several steps for
//! a large answer. History is immutable, so any replica can answer any step.

use vsrlog::OpNumber;
use zerocopy::{FromBytes, Immutable, IntoBytes, Unalign};

use super::accounts::{AccountSearch, MAX_PAGE_COUNT};
use super::column::{PackedColumn, SparseColumn, encode_column, encode_sparse_column};
use super::items::{ReplyItem, append_items, read_items};
use super::{
    LedgerTime, MAX_BATCH_SIZE, Operation, ReplyError, RequestHeader, begin_reply, check_no_items,
    decode_batch, decode_reply_body, encode_request,
};
use crate::decisions::{ExportedTransfer, LostFields};
use crate::records::{AccountState, Amounts, OPTIONAL_WORD_COUNT, Transfer, define_records};
use crate::results::Refusal;

/// The reply to [`Operation::FindDeletedTransfer`], instead of 0 or 1, if the records are already freed.
pub const FREED_RECORDS_FLAG: u8 = 2;
/// The second word of the reply to [`Operation::FindTimeBoundary`] if an operator can still load transfers before that time.
pub const LOADING_HISTORY_FLAG: u64 = 2;

/// The number of later pages that a page of an export announces.
pub const PAGE_HINT_COUNT: usize = 8;
/// Bounds what a decoder allocates for a page.
const MAX_PAGE_TRANSFER_COUNT: usize = 100_000;

define_records! {
    /// The ops of an export, or of an import. Both ends are inclusive.
    ExportRange {
        /// The first op.
        first_op: u64,
        /// The last op.
        last_op: u64,
    }

    /// How far a read of the history got. It begins the reply to each such read.
    Progress {
        /// The transfers of earlier ops are deleted. A read that needs them has no items.
        first_retained_op: u64,
        /// Release 0.1.0 may have discarded transfers of earlier ops. Zero while that is being determined.
        first_complete_op: u64,
        /// The transfers of earlier ops may lack fields that can still be imported.
        first_imported_op: u64,
        /// The first op that the reply does not cover.
        next_op: u64,
        /// The index after the last transfer of the op before `first_retained_op`, or 0 if none is known.
        deleted_end_index: u64,
    }

    /// The last transfer before a deletion's end. Readers that continue after it have missed nothing.
    #[derive(serde::Serialize, serde::Deserialize)]
    LastDeletedTransfer {
        /// The first op that the deletion has kept, or 0 if the transfer is not known.
        end_op: u64,
        /// The transfer's op, or 0 if no deleted op has a transfer.
        op: u64,
        /// The index after the transfer.
        end_index: u64,
        /// The transfer's timestamp, in Unix nanoseconds.
        timestamp_ns: u64,
    }

    /// What the ledger derives from its records for a [`DeletionBound`].
    DeletionPlan {
        /// The first op that is kept.
        op: u64,
        /// Each transfer before `op` has an earlier timestamp, in Unix nanoseconds.
        end_timestamp_ns: u64,
        /// 0 if no transfer before `op` remains to be deleted, else 1.
        has_transfers: u64,
        /// The first op after `op` with a transfer before the requested time, or 0.
        earlier_op: u64,
    }

    /// The item of [`Operation::DeleteHistory`].
    DeletionRequest {
        /// The first op that is kept.
        op: u64,
        /// That of the [`DeletionPlan`] for `op`, or `u64::MAX` without a plan.
        end_timestamp_ns: u64,
        /// Unless it is zero, the id window shrinks to its minimum, so that recent transfers can be freed too.
        shortens_window: u64,
        /// The time of a [`DeletionBound::Time`], which log time must have reached, or 0.
        requested_timestamp_ns: u64,
        /// Unless it is zero, the records stay on disk for a [`DeletionPlan`], until a later request frees them.
        awaits_plan: u64,
    }

    /// The reply to a [`DeletionRequest`]: the ops that it has deleted, and no earlier request had.
    DeletedRange {
        /// The first op that was kept before the request.
        first_op: u64,
        /// The first op that is kept after the request.
        end_op: u64,
    }

    /// Whether a [`DeletedRange`] has a transfer.
    DeletionResult {
        /// The first op of the range.
        first_op: u64,
        /// The first op after the range.
        end_op: u64,
        /// 1 if the range has a transfer, else 0.
        has_transfers: u64,
    }

    /// The item of [`Operation::DeleteHistory`] in the entries that commit `a31b98e` wrote.
    HistoryCut {
        /// The first op that is kept.
        op: u64,
        /// No deleted transfer has a later timestamp, in Unix nanoseconds.
        timestamp_ns: u64,
        /// Unless it is zero, the id window shrinks to its minimum, so that recent transfers can be freed too.
        shortens_window: u64,
    }

    /// The totals of an account at the requested op or a later one.
    LaterTotals {
        /// All zeros if no account has the id.
        state: AccountState,
        /// The op after which it had the totals.
        op: u64,
        /// 1 if the totals have not been read, and must be requested again.
        is_pending: u64,
    }

    /// An account whose transfers are summed.
    SummedAccount {
        /// Its id.
        id: u128,
        /// The last op whose transfers count.
        last_op: u64,
        /// Zero.
        reserved: u64,
    }

    /// What transfers added to the totals of an account.
    TransferSums {
        /// To its debits.
        debits: u128,
        /// To its credits.
        credits: u128,
        /// To its pending debits and credits, modulo 2^128.
        pending: [u128; 2],
    }

    /// The transfers of release 0.1.0 whose log has not been imported.
    ImportStatus {
        /// The first op that has not been imported.
        next_op: u64,
        /// The last op that an import can complete. Nothing remains if it is below `next_op`.
        last_op: u64,
        /// The ledger's `max_account_count`.
        max_account_count: u64,
        /// The ledger's `id_budget`.
        id_budget: u64,
        /// The last op of the log that the replica keeps for an import: `u64::MAX` while `last_op` may still
        /// increase, and 0 once a checkpoint has the whole import.
        last_required_op: u64,
        /// 1 while the replica writes a checkpoint.
        is_writing_checkpoint: u64,
    }
}

impl DeletionRequest {
    /// Returns the request that deletes the ops before `op`, whose timestamps are not known.
    pub fn without_plan(op: u64) -> Self {
        Self { op, end_timestamp_ns: u64::MAX, ..Self::default() }
    }
}

/// Where a deletion of history ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeletionBound {
    /// Before this op.
    Op(OpNumber),
    /// Before the first transfer, in log order, with this timestamp or a later one.
    Time {
        /// In Unix nanoseconds.
        timestamp_ns: u64,
    },
}

impl DeletionBound {
    /// Encodes the [`Operation::PlanDeletion`] request.
    pub fn encode_query(self) -> Vec<u8> {
        let item = match self {
            Self::Op(op) => [0, op.0],
            Self::Time { timestamp_ns } => [1, timestamp_ns],
        };
        encode_request(Operation::PlanDeletion, &[item])
    }

    fn decode_item(item: [u64; 2]) -> Result<Self, Refusal> {
        match item {
            [0, op] => Ok(Self::Op(OpNumber(op))),
            [1, timestamp_ns] => Ok(Self::Time { timestamp_ns }),
            _ => Err(Refusal::MalformedItems),
        }
    }
}

/// A valid request that changes the history.
pub enum HistoryWrite {
    /// Deletes the transfers before an op.
    Delete(DeletionRequest),
    /// The same, under the rules of commit `a31b98e` until the log has a [`HistoryWrite::Delete`].
    LegacyDelete(HistoryCut),
    /// Keeps the results of unfinished deletions, whose records a later deletion is about to free.
    StoreResults(Vec<DeletionResult>),
    /// Keeps the position and the time of the last transfer that a deletion is about to free.
    StoreLastDeleted(LastDeletedTransfer),
    /// Adds what only the log holds of the transfers of release 0.1.0.
    Import(Import),
}

impl HistoryWrite {
    pub(super) fn decode(header: &RequestHeader, items: &[u8]) -> Result<Self, Refusal> {
        if header.operation == Operation::DeleteHistory as u8 {
            (decode_single_item(header, items).map(Self::Delete))
                .or_else(|_| decode_single_item(header, items).map(Self::LegacyDelete))
        } else if header.operation == Operation::StoreDeletionResults as u8 {
            Ok(Self::StoreResults(decode_batch(header, items)?.iter().map(Unalign::get).collect()))
        } else if header.operation != Operation::ImportTransfers as u8 {
            Err(Refusal::UnsupportedOperation)
        } else if header.item_count != 1 {
            Err(Refusal::ItemCountOutOfRange)
        } else {
            Import::decode_item(items).map(Self::Import).ok_or(Refusal::MalformedItems)
        }
    }
}

/// A valid request that reads the history.
pub(crate) enum HistoryQuery<'a> {
    Export(ExportRange),
    FindOpAtTime { timestamp_ns: u64 },
    FindTimeBoundary { timestamp_ns: u64 },
    LookupLaterTotals { op: u64, ids: &'a [Unalign<u128>] },
    SumTransfers { first_op: u64, accounts: &'a [Unalign<SummedAccount>] },
    GetImportStatus,
    PlanDeletion(DeletionBound),
    FindDeletedTransfer(DeletedRange),
    FindLastDeletedTransfer,
    FindWriteTime { op: u64 },
    ListDeletionResults { end_op: u64 },
    ListAccountTransfers(AccountSearch),
    ListIndexEntries { last_op: u64 },
    ListAccounts { op: u64, first_row: u64 },
    ListPostings { first_op: u64, first_row: u64, last_ops: &'a [Unalign<u64>] },
}

impl<'a> HistoryQuery<'a> {
    pub(super) fn decode(header: &RequestHeader, items: &'a [u8]) -> Result<Self, Refusal> {
        let split_op = || u64::read_from_prefix(items).map_err(|_| Refusal::MalformedItems);
        if header.operation == Operation::ExportTransfers as u8 {
            decode_single_item(header, items).map(Self::Export)
        } else if header.operation == Operation::FindOpAtTime as u8 {
            Ok(Self::FindOpAtTime { timestamp_ns: decode_single_item(header, items)? })
        } else if header.operation == Operation::FindTimeBoundary as u8 {
            Ok(Self::FindTimeBoundary { timestamp_ns: decode_single_item(header, items)? })
        } else if header.operation == Operation::LookupLaterTotals as u8 {
            let (op, items) = split_op()?;
            Ok(Self::LookupLaterTotals { op, ids: decode_batch(header, items)? })
        } else if header.operation == Operation::SumTransfers as u8 {
            let (first_op, items) = split_op()?;
            Ok(Self::SumTransfers { first_op, accounts: decode_batch(header, items)? })
        } else if header.operation == Operation::PlanDeletion as u8 {
            DeletionBound::decode_item(decode_single_item(header, items)?).map(Self::PlanDeletion)
        } else if header.operation == Operation::FindDeletedTransfer as u8 {
            decode_single_item(header, items).map(Self::FindDeletedTransfer)
        } else if header.operation == Operation::FindLastDeletedTransfer as u8 {
            check_no_items(header, items).map(|()| Self::FindLastDeletedTransfer)
        } else if header.operation == Operation::FindWriteTime as u8 {
            Ok(Self::FindWriteTime { op: decode_single_item(header, items)? })
        } else if header.operation == Operation::ListDeletionResults as u8 {
            Ok(Self::ListDeletionResults { end_op: decode_single_item(header, items)? })
        } else if header.operation == Operation::ListAccountTransfers as u8 {
            decode_single_item(header, items).map(Self::ListAccountTransfers)
        } else if header.operation == Operation::ListIndexEntries as u8 {
            Ok(Self::ListIndexEntries { last_op: decode_single_item(header, items)? })
        } else if header.operation == Operation::ListAccounts as u8 {
            decode_single_item(header, items)
                .map(|[op, first_row]: [u64; 2]| Self::ListAccounts { op, first_row })
        } else if header.operation == Operation::ListPostings as u8 {
            let (first_op, items) = split_op()?;
            match decode_batch::<u64>(header, items)? {
                [first_row, last_ops @ ..] if last_ops.len() <= MAX_PAGE_COUNT => {
                    Ok(Self::ListPostings { first_op, first_row: first_row.get(), last_ops })
                }
                _ => Err(Refusal::ItemCountOutOfRange),
            }
        } else if header.operation != Operation::GetImportStatus as u8 {
            Err(Refusal::UnsupportedOperation)
        } else {
            check_no_items(header, items).map(|()| Self::GetImportStatus)
        }
    }
}

pub(super) fn decode_single_item<T: FromBytes>(
    header: &RequestHeader,
    items: &[u8],
) -> Result<T, Refusal> {
    if header.item_count != 1 {
        return Err(Refusal::ItemCountOutOfRange);
    }
    T::read_from_bytes(items).map_err(|_| Refusal::MalformedItems)
}

/// Encodes a request whose `items` follow an op.
pub fn encode_query_at<T: IntoBytes + Immutable>(
    operation: Operation,
    op: u64,
    items: &[T],
) -> Vec<u8> {
    [RequestHeader::new(operation, items.len()).as_bytes(), op.as_bytes(), items.as_bytes()]
        .concat()
}

pub(crate) fn encode_step<T: ReplyItem>(
    time: LedgerTime,
    progress: Progress,
    items: &[T],
) -> Vec<u8> {
    let mut reply = begin_reply::<T>(time, items.len());
    reply.extend_from_slice(progress.as_bytes());
    append_items(items, &mut reply);
    reply
}

/// Decodes a reply that has a [`Progress`], and then `item_count` items or none.
pub fn decode_step<T: ReplyItem>(
    body: &[u8],
    item_count: usize,
) -> Result<(LedgerTime, Progress, Vec<T>), ReplyError> {
    let (time, (progress, items)) = decode_reply_body(body, |actual_count, rest| {
        let (progress, items) = Progress::read_from_prefix(rest).ok()?;
        [0, item_count].contains(&actual_count).then_some(())?;
        Some((progress, read_items(items, actual_count)?.collect()))
    })?;
    Ok((time, progress, items))
}

/// Decodes the reply to [`Operation::ListDeletionResults`].
pub fn decode_deletion_results(body: &[u8]) -> Result<Vec<DeletionResult>, ReplyError> {
    let (_, results) = decode_reply_body(body, |item_count, items| {
        let items =
            <[Unalign<DeletionResult>]>::ref_from_bytes_with_elems(items, item_count).ok()?;
        Some(items.iter().map(Unalign::get).collect())
    })?;
    Ok(results)
}

/// The reply to [`Operation::ExportTransfers`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExportPage {
    /// Its `next_op` may exceed the op of the reply, which then is the last op covered.
    pub progress: Progress,
    /// The last ops of the pages that follow, so that they can be requested together, and then zeros.
    pub hints: [u64; PAGE_HINT_COUNT],
    /// The transfers of whole ops, in order.
    pub transfers: Vec<ExportedTransfer>,
}

impl ExportPage {
    pub(crate) fn encode(&self, time: LedgerTime) -> Vec<u8> {
        let mut reply = begin_reply::<Transfer>(time, self.transfers.len());
        reply.extend_from_slice(self.progress.as_bytes());
        reply.extend_from_slice(self.hints.as_bytes());
        encode_decisions(&self.transfers, &mut reply);
        reply
    }

    /// Decodes the body of a reply.
    pub fn decode(body: &[u8]) -> Result<Self, ReplyError> {
        let (_, page) = decode_reply_body(body, |transfer_count, rest| {
            let (progress, rest) = Progress::read_from_prefix(rest).ok()?;
            let (hints, rest) = FromBytes::read_from_prefix(rest).ok()?;
            Some(Self { progress, hints, transfers: decode_full_decisions(rest, transfer_count)? })
        })?;
        Ok(page)
    }
}

/// The item of [`Operation::ImportTransfers`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Import {
    /// The ops that it covers. It may cover none.
    pub ops: ExportRange,
    /// At most [`MAX_BATCH_SIZE`] transfers, in order: of those ops, and then some of the next op, which the
    /// ledger keeps until an import covers that op.
    pub transfers: Vec<ExportedTransfer>,
}

/// An import lets the replicas trim their logs, so it may spend the reserve of a full disk. One with more transfers
/// per op copies whole batches, and could leave no space for a deletion.
const MAX_RESERVE_TRANSFERS_PER_OP: u64 = 100;

impl Import {
    /// Returns whether full disks admit this request.
    pub(crate) fn fits_in_reserve(&self) -> bool {
        let op_count = self.ops.last_op.saturating_sub(self.ops.first_op).saturating_add(1);
        self.transfers.len() as u64 / op_count <= MAX_RESERVE_TRANSFERS_PER_OP
    }

    /// Encodes the request.
    pub fn encode(&self) -> Vec<u8> {
        [RequestHeader::new(Operation::ImportTransfers, 1).as_bytes(), &self.encode_item()].concat()
    }

    pub(crate) fn encode_item(&self) -> Vec<u8> {
        let mut item = [self.ops.as_bytes(), (self.transfers.len() as u64).as_bytes()].concat();
        encode_decisions(&self.transfers, &mut item);
        item
    }

    pub(crate) fn decode_item(item: &[u8]) -> Option<Self> {
        let (ops, rest) = ExportRange::read_from_prefix(item).ok()?;
        let (transfer_count, mut rest) = u64::read_from_prefix(rest).ok()?;
        (transfer_count <= MAX_BATCH_SIZE as u64).then_some(())?;
        let transfers = decode_decisions(&mut rest, transfer_count as usize)?;
        let is_valid = rest.is_empty()
            && transfers.is_sorted_by(|first, second| first.get_position() < second.get_position())
            && transfers.iter().all(|transfer| {
                (ops.first_op..=ops.last_op.saturating_add(1)).contains(&transfer.op.0)
            });
        is_valid.then_some(Self { ops, transfers })
    }
}

/// Appends a column for each field of `transfers`, but only those of a plain transfer if all are plain.
pub(super) fn encode_decisions(transfers: &[ExportedTransfer], body: &mut Vec<u8>) {
    encode_column(transfers, |transfer| transfer.op.0, body);
    encode_column(transfers, |transfer| transfer.item_index.into(), body);
    encode_column(transfers, |transfer| transfer.timestamp_ns, body);
    encode_column(transfers, |transfer| transfer.transfer.id as u64, body);
    encode_column(transfers, |transfer| (transfer.transfer.id >> 64) as u64, body);
    encode_column(transfers, |transfer| transfer.transfer.debit_account_id as u64, body);
    encode_column(transfers, |transfer| (transfer.transfer.debit_account_id >> 64) as u64, body);
    encode_column(transfers, |transfer| transfer.transfer.credit_account_id as u64, body);
    encode_column(transfers, |transfer| (transfer.transfer.credit_account_id >> 64) as u64, body);
    encode_column(transfers, |transfer| transfer.transfer.amount, body);
    encode_column(transfers, |transfer| transfer.transfer.ledger.into(), body);
    encode_column(transfers, |transfer| transfer.transfer.code.into(), body);
    encode_column(transfers, |transfer| transfer.transfer.flags.into(), body);
    encode_column(transfers, |transfer| transfer.get_result_code().into(), body);
    encode_column(transfers, |transfer| transfer.lost_fields.to_bits().into(), body);
    if transfers.iter().all(ExportedTransfer::is_plain) {
        return;
    }
    for index in 0..OPTIONAL_WORD_COUNT {
        let words = transfers.iter().map(|transfer| transfer.transfer.get_optional_words()[index]);
        encode_sparse_column(words, body);
    }
    encode_column(transfers, |transfer| transfer.amounts.posted, body);
    encode_column(transfers, |transfer| transfer.amounts.held, body);
    encode_column(transfers, |transfer| transfer.amounts.released, body);
}

/// Returns `None` unless `body` is exactly what [`encode_decisions`] appends for `count` transfers.
pub(super) fn decode_full_decisions(
    mut body: &[u8],
    count: usize,
) -> Option<Vec<ExportedTransfer>> {
    (count <= MAX_PAGE_TRANSFER_COUNT).then_some(())?;
    let mut transfers = decode_decisions(&mut body, count)?;
    if !body.is_empty() {
        decode_optional_columns(&mut body, &mut transfers)?;
    }
    body.is_empty().then_some(transfers)
}

fn decode_decisions(body: &mut &[u8], count: usize) -> Option<Vec<ExportedTransfer>> {
    let ops = PackedColumn::split_from::<u64>(body, count)?;
    let item_indexes = PackedColumn::split_from::<u16>(body, count)?;
    let timestamps = PackedColumn::split_from::<u64>(body, count)?;
    let mut split_id_columns = || {
        let low = PackedColumn::split_from::<u64>(body, count)?;
        let high = PackedColumn::split_from::<u64>(body, count)?;
        Some(move |index| {
            u128::from(high.get_value(index)) << 64 | u128::from(low.get_value(index))
        })
    };
    let (get_id, get_debit_id, get_credit_id) =
        (split_id_columns()?, split_id_columns()?, split_id_columns()?);
    let amounts = PackedColumn::split_from::<u64>(body, count)?;
    let ledgers = PackedColumn::split_from::<u32>(body, count)?;
    let codes = PackedColumn::split_from::<u16>(body, count)?;
    let flags = PackedColumn::split_from::<u16>(body, count)?;
    let results = PackedColumn::split_from::<u8>(body, count)?;
    let lost_fields = PackedColumn::split_from::<u8>(body, count)?;
    let mut transfers = Vec::with_capacity(count);
    for index in 0..count {
        let transfer = Transfer {
            id: get_id(index),
            debit_account_id: get_debit_id(index),
            credit_account_id: get_credit_id(index),
            amount: amounts.get_value(index),
            ledger: ledgers.get_value(index) as u32,
            code: codes.get_value(index) as u16,
            flags: flags.get_value(index) as u16,
            ..Transfer::default()
        };
        let exported = ExportedTransfer::new(
            OpNumber(ops.get_value(index)),
            item_indexes.get_value(index) as u32,
            timestamps.get_value(index),
            transfer,
            ExportedTransfer::decode_result(results.get_value(index) as u8)?,
        );
        let lost_fields = LostFields::from_bits(lost_fields.get_value(index) as u8);
        transfers.push(ExportedTransfer { lost_fields, ..exported });
    }
    Some(transfers)
}

fn decode_optional_columns(body: &mut &[u8], transfers: &mut [ExportedTransfer]) -> Option<()> {
    let count = transfers.len();
    for index in 0..OPTIONAL_WORD_COUNT {
        SparseColumn::split_from(body, count)?.unpack_values(transfers, |transfer, word| {
            let mut words = transfer.transfer.get_optional_words();
            words[index] = word;
            transfer.transfer = transfer.transfer.with_optional_words(words);
        });
    }
    let mut split_column = || PackedColumn::split_from::<u64>(body, count);
    let columns = [split_column()?, split_column()?, split_column()?];
    for (index, transfer) in transfers.iter_mut().enumerate() {
        let [posted, held, released] = columns.map(|column| column.get_value(index));
        transfer.amounts = Amounts { posted, held, released };
    }
    Some(())
}
