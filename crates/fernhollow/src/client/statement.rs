//! Statements: the successful transfers of one account, each with the totals after it.

use twox_hash::XxHash3_128;
use vsrlog::{CallError, ClientError, OpNumber};
use zerocopy::IntoBytes;

use super::history::read_local_time_ns;
use super::{LedgerClient, LedgerError, check_batch_size, start_call};
use crate::decisions::ExportedTransfer;
use crate::records::{Account, AccountTotals, define_records};
use crate::wire::accounts::{AccountSearch, AccountTransfers, AvailableOps};
use crate::wire::history::ExportRange;
use crate::wire::{LedgerTime, Operation, encode_request};

/// Selects the rows of a statement. The default has no bounds, and ascends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatementQuery {
    /// The id of the account.
    pub account_id: u128,
    /// The statement has the transfers from this log time on, in Unix nanoseconds.
    pub from_time_ns: Option<u64>,
    /// The statement has the transfers before this log time.
    pub to_time_ns: Option<u64>,
    /// Whether it begins with the latest transfer.
    pub is_newest_first: bool,
}

define_records! {
    /// Where a statement continues. Its bytes can be stored, and any client of the cluster can use them.
    StatementCursor {
        /// The id of the account.
        account_id: u128,
        /// The totals between the rows that were returned and the next one.
        totals: AccountTotals,
        /// The ops that have further rows.
        ops: ExportRange,
        /// The rows of the next op that were returned.
        skipped_count: u32,
        /// 1 if the statement descends, else 0.
        is_newest_first: u32,
        /// Covers the other fields, whose damage would cause wrong rows or totals, and identifies their history.
        checksum: u64,
    }
}

/// A transfer in a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct StatementRow {
    /// It has succeeded, and one of its accounts is that of the statement.
    pub exported: ExportedTransfer,
    /// The totals of that account after it.
    pub totals: AccountTotals,
}

/// Consecutive rows of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct StatementPage {
    /// The account as it was created.
    pub account: Account,
    /// Its totals before the earliest of `rows`, or at their position if there are none.
    pub opening_totals: AccountTotals,
    /// In the order of the statement.
    pub rows: Vec<StatementRow>,
    /// Neither this page nor a later one has a transfer after this op.
    pub last_op: OpNumber,
    /// It exists if more rows follow.
    pub cursor: Option<StatementCursor>,
    /// If this is above 1, a statement without a start lacks the earlier ops. They are deleted, or release 0.1.0
    /// stored them.
    pub first_available_op: OpNumber,
}

/// Fails unless the ops from `first_op` on are available.
pub(super) fn check_availability(
    available_ops: AvailableOps,
    first_op: u64,
) -> Result<(), LedgerError> {
    if first_op < available_ops.first_retained_op {
        Err(ClientError::from(CallError::Trimmed {
            first_op: OpNumber(available_ops.first_retained_op),
        })
        .into())
    } else if first_op < available_ops.first_journal_op {
        Err(LedgerError::FirstFormatHistory { first_op: OpNumber(available_ops.first_journal_op) })
    } else {
        Ok(())
    }
}

impl LedgerClient {
    /// Returns the first 1 to [`MAX_BATCH_SIZE`](crate::MAX_BATCH_SIZE) rows of a statement, which ends with the latest write
    /// before the call. It fails with [`CallError::Trimmed`] if it has a start, and transfers from then on are deleted.
    ///
    /// If `to_time_ns` has passed on the caller's clock, the statement has its whole period, or fails as
    /// [`LedgerClient::find_op_before_time`] does.
    pub fn get_statement(
        &self,
        query: StatementQuery,
        max_row_count: usize,
    ) -> impl Future<Output = Result<StatementPage, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move { client.read_first_page(query, max_row_count).await })
    }

    /// Returns the next rows of a statement, or [`LedgerError::DamagedCursor`]. It fails with
    /// [`ClientError::RolledBack`] if a rollback of all disks has changed those rows or their totals.
    pub fn continue_statement(
        &self,
        cursor: StatementCursor,
        max_row_count: usize,
    ) -> impl Future<Output = Result<StatementPage, LedgerError>> + Send + use<> {
        let client = self.clone();
        start_call(async move {
            check_batch_size(max_row_count)?;
            let history_hash = cursor.decode_history_hash()?;
            // A restore may have discarded ops that the totals include.
            client.client.resolve_position(OpNumber(cursor.ops.last_op.saturating_add(1))).await?;
            let ((_, reply), current_hash) = tokio::try_join!(
                client.search_account(&cursor, cursor.ops, max_row_count),
                client.read_history_hash(&cursor)
            )?;
            if history_hash.zip(current_hash).is_some_and(|(expected, actual)| expected != actual) {
                let position = OpNumber(cursor.ops.last_op).into();
                return Err(ClientError::RolledBack { position }.into());
            }
            client.fill_page(cursor, reply, max_row_count, current_hash).await
        })
    }

    async fn read_first_page(
        &self,
        query: StatementQuery,
        max_row_count: usize,
    ) -> Result<StatementPage, LedgerError> {
        check_batch_size(max_row_count)?;
        let mut ops = ExportRange { first_op: 0, last_op: u64::MAX };
        if let Some(timestamp_ns) = query.to_time_ns {
            // A caller for whom the period has ended must not get only a part of it.
            let bound = match timestamp_ns <= read_local_time_ns() {
                true => self.search_past_time(Operation::FindTimeBoundary, timestamp_ns).await?,
                false => self.search_time(Operation::FindTimeBoundary, timestamp_ns).await?,
            };
            ops.last_op = bound.op.saturating_sub(1);
        }
        if let Some(timestamp_ns) = query.from_time_ns {
            let bound = self.search_time(Operation::FindTimeBoundary, timestamp_ns).await?;
            ops.first_op = bound.op.max(1);
            if !bound.is_final {
                // A later write can be on either side of `timestamp_ns`.
                ops.last_op = ops.last_op.min(bound.time.write_op);
            }
        }
        let mut cursor = StatementCursor {
            account_id: query.account_id,
            is_newest_first: query.is_newest_first.into(),
            ..StatementCursor::default()
        };
        let read_totals = async |op| {
            let states = self.read_past_states(OpNumber(op), &[query.account_id]).await?.1;
            Ok::<_, LedgerError>(states[0].unwrap_or_default().get_totals())
        };
        // If a bound in the past determines the op of the first totals, they are read during the search.
        let bound_op = match query.is_newest_first {
            true => Some(ops.last_op),
            false => ops.first_op.checked_sub(1).map(|op| op.min(ops.last_op)),
        };
        let bound_op = bound_op.filter(|op| (1..u64::MAX - 1).contains(op));
        let (search, bound_totals) =
            tokio::join!(self.search_account(&cursor, ops, max_row_count), async {
                Some(read_totals(bound_op?).await)
            });
        let (time, reply) = search?;
        let last_op = ops.last_op.min(time.write_op);
        let first_op =
            query.from_time_ns.map_or(reply.available_ops.get_first_op(), |_| ops.first_op);
        cursor.ops = ExportRange { first_op: first_op.clamp(1, last_op + 1), last_op };
        check_availability(reply.available_ops, cursor.ops.first_op)?;
        cursor.totals = match if query.is_newest_first { last_op } else { cursor.ops.first_op - 1 }
        {
            op if op == time.write_op => reply.state.get_totals(),
            0 => AccountTotals::default(),
            op => match bound_totals.filter(|_| bound_op == Some(op)) {
                Some(totals) => totals?,
                None => read_totals(op).await?,
            },
        };
        self.fill_page(cursor, reply, max_row_count, None).await
    }

    /// Returns the hash of the account's latest transfer in the ops of `cursor`, or `None` if that is damaged. While
    /// the hash stays the same, so do all of the account's transfers up to the last of those ops.
    async fn read_history_hash(
        &self,
        cursor: &StatementCursor,
    ) -> Result<Option<u32>, LedgerError> {
        let search = StatementCursor { skipped_count: 0, is_newest_first: 1, ..*cursor };
        let mut ops = cursor.ops;
        while ops.first_op <= ops.last_op {
            let reply = match self.search_account(&search, ops, 0).await {
                Err(LedgerError::Client(ClientError::Call(CallError::DataDamaged))) => {
                    return Ok(None);
                }
                result => result?.1,
            };
            check_availability(reply.available_ops, ops.first_op)?;
            if let Some(latest) = reply.transfers.first() {
                return Ok(Some(compute_history_hash(latest)));
            }
            ops = reply.remaining_ops;
        }
        Err(ClientError::RolledBack { position: OpNumber(cursor.ops.first_op).into() }.into())
    }

    /// Reads one step of the search for `row_count` rows after `cursor`, and for one more.
    async fn search_account(
        &self,
        cursor: &StatementCursor,
        ops: ExportRange,
        row_count: usize,
    ) -> Result<(LedgerTime, AccountTransfers), LedgerError> {
        let (account_id, min_count) =
            (cursor.account_id, u64::from(cursor.skipped_count) + row_count as u64 + 1);
        let search = AccountSearch {
            account_id,
            ops,
            min_count,
            is_descending: cursor.is_newest_first.into(),
        };
        let reply = self
            .start_read(encode_request(Operation::ListAccountTransfers, &[search]), None)
            .await?;
        let (time, reply) = AccountTransfers::decode(&reply.body)?;
        if reply.state.account.id == 0 {
            return Err(LedgerError::AccountNotFound { account_id });
        }
        Ok((time, reply))
    }

    /// Returns the rows after `cursor`. `reply` is the first step of their search, and `history_hash` is that of
    /// `cursor` if it has been read.
    async fn fill_page(
        &self,
        mut cursor: StatementCursor,
        mut reply: AccountTransfers,
        max_row_count: usize,
        history_hash: Option<u32>,
    ) -> Result<StatementPage, LedgerError> {
        let (mut rows, first_totals, mut skipped_count) =
            (Vec::new(), cursor.totals, cursor.skipped_count as usize);
        let last_op = OpNumber(cursor.ops.last_op);
        // A later step can follow the deletion of rows that this page has.
        let first_available_op = OpNumber(reply.available_ops.get_first_op());
        check_availability(reply.available_ops, cursor.ops.first_op)?;
        let has_more_rows = 'search: loop {
            let transfers = std::mem::take(&mut reply.transfers);
            let start = skipped_count.min(transfers.len());
            skipped_count -= start;
            for exported in &transfers[start..] {
                if rows.len() == max_row_count {
                    break 'search true;
                }
                rows.push(cursor.advance_over(exported));
            }
            let ops = reply.remaining_ops;
            if ops.first_op > ops.last_op {
                break false;
            }
            reply = self.search_account(&cursor, ops, max_row_count - rows.len()).await?.1;
            check_availability(reply.available_ops, ops.first_op)?;
        };
        let history_hash = match rows.last().filter(|_| has_more_rows) {
            Some(row) if cursor.is_newest_first != 0 => Some(compute_history_hash(&row.exported)),
            Some(_) if history_hash.is_none() => self.read_history_hash(&cursor).await?,
            _ => history_hash,
        };
        Ok(StatementPage {
            account: reply.state.account,
            opening_totals: if cursor.is_newest_first != 0 { cursor.totals } else { first_totals },
            rows,
            last_op,
            cursor: has_more_rows.then(|| cursor.update_checksum(history_hash)),
            first_available_op,
        })
    }
}

/// Identifies the op of `transfer`, which has another timestamp if a rollback of all disks has reused it.
fn compute_history_hash(transfer: &ExportedTransfer) -> u32 {
    XxHash3_128::oneshot([transfer.op.0, transfer.timestamp_ns].as_bytes()) as u32
}

impl StatementCursor {
    /// `history_hash` takes the high half of the checksum. The cursors of release 0.2.0 have none.
    fn update_checksum(self, history_hash: Option<u32>) -> Self {
        let high_half = u64::from(history_hash.unwrap_or(0)) << 32;
        let hash = XxHash3_128::oneshot(Self { checksum: high_half, ..self }.as_bytes()) as u64;
        Self { checksum: history_hash.map_or(hash, |_| high_half | hash >> 32), ..self }
    }

    fn decode_history_hash(self) -> Result<Option<u32>, LedgerError> {
        let mut candidates = [None, Some((self.checksum >> 32) as u32)].into_iter();
        candidates
            .find(|&hash| self == self.update_checksum(hash))
            .ok_or(LedgerError::DamagedCursor)
    }

    /// Moves past `exported`, which is the next transfer, and returns its row.
    fn advance_over(&mut self, exported: &ExportedTransfer) -> StatementRow {
        let (is_newest_first, previous_totals) = (self.is_newest_first != 0, self.totals);
        let next_op = if is_newest_first { &mut self.ops.last_op } else { &mut self.ops.first_op };
        let is_same_op = std::mem::replace(next_op, exported.op.0) == exported.op.0;
        self.skipped_count = if is_same_op { self.skipped_count + 1 } else { 1 };
        let is_credit = exported.transfer.credit_account_id == self.account_id;
        let change = AccountTotals::from_amounts(exported.amounts, is_credit);
        self.totals = if is_newest_first {
            previous_totals.subtract_totals(change)
        } else {
            previous_totals.add_totals(change)
        };
        StatementRow {
            exported: *exported,
            totals: if is_newest_first { previous_totals } else { self.totals },
        }
    }
}
