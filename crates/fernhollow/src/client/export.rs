//! The export: the decided transfers in the order of the log, one page of the history at a time.
//!
//! Each page announces the ops of those that follow, so several are read at once, also from different
//! replicas. The only state is the position, so a failover causes neither a gap nor a duplicate.

use std::collections::VecDeque;
use std::fmt;

use vsrlog::calls::LongPoll;
use vsrlog::{CallError, ClientError, OpNumber, Position, StreamCursor};

use super::history::check_progress;
use super::{LedgerClient, LedgerError};
use crate::decisions::ExportedTransfer;
use crate::wire::history::{ExportPage, ExportRange};
use crate::wire::{Operation, encode_request};

/// The pages that are requested ahead of the consumer.
const MAX_PENDING_PAGE_COUNT: usize = 4;

struct PendingPage {
    ops: ExportRange,
    poll: LongPoll,
}

/// The decided transfers from a position on, in log order, across failovers. Each id appears once, with
/// its first result: transfers with the results 1 to 4 changed nothing, and are left out.
#[must_use = "an export fetches transfers only when it is asked for them"]
pub struct TransferExport {
    client: LedgerClient,
    /// Whether the cluster has confirmed that the start belongs to its history.
    is_resolved: bool,
    allows_incomplete: bool,
    has_tried_import: bool,
    /// The highest op that a replica has reported as applied since the export began or restarted its reads.
    applied_op: OpNumber,
    has_received_page: bool,
    /// Has the position after `transfers`.
    cursor: StreamCursor,
    /// Consecutive, from [`Self::get_page_op`] on.
    pending_pages: VecDeque<PendingPage>,
    /// Fetched, and not yet returned.
    transfers: Vec<ExportedTransfer>,
}

impl TransferExport {
    /// Also returns what remains of the ops from which release 0.1.0 may have discarded transfers,
    /// instead of failing with [`LedgerError::IncompleteHistory`].
    pub fn allow_incomplete(self) -> Self {
        Self { allows_incomplete: true, ..self }
    }

    /// Waits for the transfers of the next one or more ops. An op is never split, so an export from
    /// [`Position::to_next_op`] of the last transfer continues this one.
    ///
    /// An error or a cancelled call loses nothing. If the next op is deleted, the error is
    /// [`CallError::Trimmed`].
    pub async fn next_batch(&mut self) -> Result<Vec<ExportedTransfer>, LedgerError> {
        Ok(self.next_batch_until(OpNumber(u64::MAX)).await?.expect("no log reaches that op"))
    }

    /// Like [`TransferExport::next_batch`], but returns `None` after the transfers of `last_op`.
    pub async fn next_batch_until(
        &mut self,
        last_op: OpNumber,
    ) -> Result<Option<Vec<ExportedTransfer>>, LedgerError> {
        if !self.is_resolved {
            let start = self.cursor.get_fetch_position();
            let resolved_start = self.client.client.resolve_position(start).await?;
            // A replica that lags behind this op may not know of a finished deletion.
            let applied_op = self.client.with_read_replica(None).get_summary().await?.op;
            (self.applied_op, self.is_resolved) = (applied_op, true);
            self.cursor.skip_positions_before(resolved_start);
        }
        while self.transfers.is_empty() && self.get_page_op() <= last_op {
            self.fetch_page().await?;
        }
        let count = self.transfers.partition_point(|transfer| transfer.op <= last_op);
        let later_transfers = self.transfers.split_off(count);
        let transfers = std::mem::replace(&mut self.transfers, later_transfers);
        Ok((!transfers.is_empty()).then_some(transfers))
    }

    /// Returns the first op that has not been exported.
    pub fn get_next_op(&self) -> OpNumber {
        let fetch_op = self.get_page_op();
        self.transfers.first().map_or(fetch_op, |transfer| transfer.op)
    }

    /// Returns the position from which a new export would return the same transfers.
    pub fn get_position(&self) -> Position {
        self.transfers
            .first()
            .map_or(self.cursor.get_resume_position(), ExportedTransfer::get_position)
    }

    /// See [`StreamCursor::watch_progress`].
    #[doc(hidden)]
    pub fn watch_progress(&mut self) -> impl Future<Output = ()> + Send + use<> {
        let receiver = self.cursor.watch_progress();
        async { _ = receiver.await }
    }

    /// Returns the first op of the next page.
    fn get_page_op(&self) -> OpNumber {
        self.cursor.get_fetch_position().op
    }

    fn request_page(&mut self, ops: ExportRange, min_op: OpNumber) {
        let query = encode_request(Operation::ExportTransfers, &[ops]);
        let poll = self.client.client.start_long_poll(self.client.read_replica, min_op, query);
        self.pending_pages.push_back(PendingPage { ops, poll });
    }

    /// Requests the pages that end with the ops of `hints`, as far as they are not pending.
    fn prefetch_pages(&mut self, hints: &[u64]) {
        for &last_op in hints {
            let last_page = self.pending_pages.back();
            let first_op = last_page.map_or(self.get_page_op().0, |page| page.ops.last_op + 1);
            if last_op >= first_op && self.pending_pages.len() < MAX_PENDING_PAGE_COUNT {
                self.request_page(ExportRange { first_op, last_op }, OpNumber(last_op));
            }
        }
    }

    /// Waits for one page. It may have no transfers, or even cover no op.
    async fn fetch_page(&mut self) -> Result<(), LedgerError> {
        if self.pending_pages.is_empty() {
            // After a restore, an op between the two may not exist.
            let ops = ExportRange { first_op: self.get_page_op().0, last_op: u64::MAX };
            self.request_page(ops, self.get_page_op().max(self.applied_op));
        }
        let result = self.pending_pages[0].poll.receive_checked_reply(&mut self.cursor).await;
        if let Err(error @ ClientError::Call(CallError::Timeout { .. })) = result {
            return Err(error.into());
        }
        // The later pages stay pending only if this one is whole.
        let mut later_pages = std::mem::take(&mut self.pending_pages);
        let PendingPage { ops, .. } = later_pages.pop_front().expect("a page was pending");
        let reply = match result {
            // The prefetched pages compete for `max_pending_bytes`. The next request is sent alone.
            Err(ClientError::Call(CallError::QueueFull { .. })) if ops.last_op != u64::MAX => {
                return Ok(());
            }
            result => result?,
        };
        let Some(reply) = reply else {
            if self.has_received_page {
                // A rollback of all disks may have discarded that op.
                self.applied_op = OpNumber(0);
            }
            return Ok(());
        };
        let ExportPage { progress, hints, mut transfers } = ExportPage::decode(&reply.body)?;
        if ops.first_op < progress.first_imported_op && !self.has_tried_import {
            self.client.try_import_log().await?;
            self.has_tried_import = true;
            return Ok(());
        }
        let position = self.cursor.get_fetch_position();
        // An export that starts after the last transfer of the last deleted op has missed nothing.
        if position.op.0 + 1 == progress.first_retained_op
            && (1..=position.index.into()).contains(&progress.deleted_end_index)
        {
            self.cursor.skip_positions_before(position.to_next_op());
            return Ok(());
        }
        match check_progress(&progress, ops.first_op) {
            Err(LedgerError::IncompleteHistory { .. }) if self.allows_incomplete => {}
            result => result?,
        }
        let end_op = OpNumber(progress.next_op).min(reply.op + 1);
        self.cursor.accept_items(
            &mut transfers,
            end_op.into(),
            ExportedTransfer::get_position,
            |transfer, position| transfer.timeline = position.timeline,
        );
        (self.applied_op, self.has_received_page) = (self.applied_op.max(reply.op), true);
        if end_op.0 > ops.last_op {
            self.pending_pages = later_pages;
        }
        self.prefetch_pages(&hints);
        self.transfers = transfers;
        Ok(())
    }
}

impl fmt::Debug for TransferExport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("TransferExport").field(&self.get_next_op()).finish()
    }
}

impl LedgerClient {
    /// Returns the decided transfers of all clients from an op or a [`Position`] on. They
    /// come from the replica of [`LedgerClient::with_read_replica`], or else from any.
    pub fn export_transfers(&self, start: impl Into<Position>) -> TransferExport {
        TransferExport {
            client: self.clone(),
            is_resolved: false,
            allows_incomplete: false,
            has_tried_import: false,
            applied_op: OpNumber(0),
            has_received_page: false,
            cursor: StreamCursor::new(start.into()),
            pending_pages: VecDeque::new(),
            transfers: Vec::new(),
        }
    }
}
