//! Copies into the history what only the write-ahead log holds of the transfers of release 0.1.0.
//!
//! Replicas retain different parts of the log, so it cannot become replicated state unless a client
//! reads it and submits it. An import has the first transfer of each op, which gives the op's timestamp,
//! and each transfer of which the checkpoint lacks more. Of a deleted op, it has only the timestamp.

use std::future::poll_fn;
use std::io;
use std::ops::RangeInclusive;
use std::task::Poll;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use vsrlog::status::WaitReason;
use vsrlog::{CallError, ClientError, OpNumber, Record, RejectionReason, Role};

use super::old_log::{LogBatch, OldLogReader, sleep_for};
#[cfg(feature = "server")]
use super::replay::Replay;
use super::{LedgerClient, LedgerError};
use crate::decisions::{ExportedTransfer, TransferState};
use crate::ids::{MAX_LEAD_MS, WINDOW_MS};
use crate::records::{Transfer, get_id_time_ms};
use crate::results::TransferResult;
use crate::wire::history::{ExportRange, Import, ImportStatus};
use crate::wire::{MAX_BATCH_SIZE, Operation, Write, decode_reply, encode_request};

/// The largest encoding of an imported transfer.
const MAX_IMPORTED_SIZE: usize = 96;
/// Bounds the rest of a request, with the headers of its columns.
const MAX_HEADER_SIZE: usize = 512;
/// The memory of a replayed transfer or of a discarded id.
pub(super) const BYTES_PER_TRANSFER: u64 = 64;
/// Bounds the memory of a replay that no operator has asked for to about 2 GB.
const MAX_AUTOMATIC_REPLAY_COUNT: u64 = 32_000_000;
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(50);

fn encode_status_query() -> Vec<u8> {
    encode_request::<u8>(Operation::GetImportStatus, &[])
}

pub(super) fn check_replay_count(transfer_count: u64, max_count: u64) -> Result<(), LedgerError> {
    if transfer_count > max_count {
        let message =
            format!("the memory of an automatic import holds at most {max_count} transfers");
        return Err(LedgerError::Replay(
            io::Error::new(io::ErrorKind::OutOfMemory, message).into(),
        ));
    }
    Ok(())
}

struct Importer<'a> {
    client: &'a LedgerClient,
    status: ImportStatus,
    /// A replica that has applied this op has finished the last checkpoint of the first format.
    min_lookup_op: OpNumber,
    max_replay_count: u64,
    skipped_ops: &'a [RangeInclusive<OpNumber>],
    /// The first op of the next request, and its transfers so far.
    first_op: u64,
    transfers: Vec<ExportedTransfer>,
    /// It is created for the first discarded id.
    #[cfg(feature = "server")]
    replay: Option<Replay<'a>>,
    can_replay: bool,
    /// The ids that have been imported without a result, or are deleted.
    discarded_ids: HashSet<u128>,
}

impl Importer<'_> {
    async fn submit_transfers(&mut self, last_op: u64) -> Result<(), LedgerError> {
        let ops = ExportRange { first_op: self.first_op, last_op };
        let transfers = std::mem::take(&mut self.transfers);
        let import = Import { ops, transfers };
        // A refused request would delay the later ones of its session, including a deletion.
        if !import.fits_in_reserve() && self.client.are_disks_full().await {
            return Err(LedgerError::NoImportSpace { op: OpNumber(self.first_op) });
        }
        self.client.submit_edit(import.encode()).await?;
        self.first_op = last_op + 1;
        Ok(())
    }

    async fn import_log(&mut self) -> Result<(), LedgerError> {
        let (client, last_op) = (&self.client.client, self.status.last_op);
        let mut reader = OldLogReader::new(client, OpNumber(self.first_op), self.skipped_ops);
        loop {
            let next_op = reader.get_next_op().0;
            if next_op > last_op {
                return self.submit_transfers(last_op).await;
            }
            match reader.read_batch().await? {
                LogBatch::Requests(requests) => self.import_requests(&requests).await?,
                LogBatch::MissingBefore(first_op) => {
                    self.submit_transfers(next_op - 1).await?;
                    self.first_op = first_op.0.min(last_op + 1);
                    reader.check_omission(OpNumber(next_op)..=OpNumber(self.first_op - 1)).await?;
                    let ops = ExportRange { first_op: self.first_op, last_op: 0 };
                    self.client.submit_edit(Import { ops, transfers: Vec::new() }.encode()).await?;
                }
            }
        }
    }

    async fn import_requests(&mut self, requests: &[Record]) -> Result<(), LedgerError> {
        let mut submitted = Vec::new();
        for request in
            requests.iter().filter(|request| request.position.op.0 <= self.status.last_op)
        {
            if let Ok(Write::CreateTransfers(transfers)) = Write::decode(&request.body) {
                let (op, timestamp_ns) = (request.position.op, request.timestamp.0);
                let items = (0..).zip(transfers.unpack_transfers());
                submitted.extend(items.map(|(index, transfer)| {
                    ExportedTransfer::new(op, index, timestamp_ns, transfer, None)
                }));
            }
        }
        let mut states = Vec::with_capacity(submitted.len());
        for batch in submitted.chunks(MAX_BATCH_SIZE) {
            let ids: Vec<_> = batch.iter().map(|item| item.transfer.id).collect();
            let lookup = self.client.read_transfers(&ids, Some(self.min_lookup_op));
            states.extend(lookup.await?);
        }
        // This read follows the lookups, so it includes each deletion that they have seen.
        let first_retained_op = self.client.read_first_retained_op().await?;
        let mut states = &states[..];
        let max_size = self.client.client.get_max_request_bytes().saturating_sub(MAX_HEADER_SIZE);
        let max_count = (max_size / MAX_IMPORTED_SIZE).clamp(1, MAX_BATCH_SIZE);
        for items in submitted.chunk_by(|first, second| first.op == second.op) {
            let item_states = states.split_off(..items.len()).expect("each item has a state");
            let transfers = match items[0].op.0 < first_retained_op {
                true => Vec::from_iter(self.select_timestamp(items)?),
                false => self.select_transfers(items, item_states).await?,
            };
            if self.transfers.len() + transfers.len() > max_count {
                self.submit_transfers(items[0].op.0 - 1).await?;
            }
            for (index, part) in transfers.chunks(max_count).enumerate() {
                if index > 0 {
                    self.submit_transfers(items[0].op.0 - 1).await?;
                }
                self.transfers.extend(part);
            }
        }
        Ok(())
    }

    /// Returns an empty transfer with the timestamp of `items`, which are those of one deleted op, if they have
    /// a new id. The ledger derives the time bound of the deletion from it.
    fn select_timestamp(
        &mut self,
        items: &[ExportedTransfer],
    ) -> Result<Option<ExportedTransfer>, LedgerError> {
        let mut selected = None;
        for item in items {
            if was_in_window(item) && self.discarded_ids.insert(item.transfer.id) {
                selected.get_or_insert(ExportedTransfer { transfer: Transfer::default(), ..*item });
            }
        }
        check_replay_count(self.discarded_ids.len() as u64, self.max_replay_count)?;
        Ok(selected)
    }

    /// Returns what is imported of `items`, which are those of one op, and whose ids have `states`.
    async fn select_transfers(
        &mut self,
        items: &[ExportedTransfer],
        states: &[TransferState],
    ) -> Result<Vec<ExportedTransfer>, LedgerError> {
        let mut results = None;
        if states.contains(&TransferState::Deleted) {
            results = self.replay_op(items[0].op, items.len()).await?;
        }
        let mut selected = Vec::new();
        for (&item, &state) in items.iter().zip(states) {
            let result = match (state, &results) {
                (TransferState::Found { op, item_index, result, lost_fields, .. }, _)
                    if (op, item_index) == (item.op, item.item_index)
                        && (selected.is_empty() || lost_fields.accounts) =>
                {
                    Some(result)
                }
                (TransferState::Deleted, Some(results))
                    if results[item.item_index as usize].is_remembered() =>
                {
                    Some(results[item.item_index as usize])
                }
                (TransferState::Deleted, None)
                    if was_in_window(&item) && self.discarded_ids.insert(item.transfer.id) =>
                {
                    None
                }
                _ => continue,
            };
            selected.push(ExportedTransfer { result, ..item });
        }
        Ok(selected)
    }

    #[cfg(feature = "server")]
    async fn replay_op(
        &mut self,
        op: OpNumber,
        transfer_count: usize,
    ) -> Result<Option<Vec<TransferResult>>, LedgerError> {
        if !self.can_replay {
            return Ok(None);
        }
        if self.replay.is_none() {
            let reader = OldLogReader::new(&self.client.client, OpNumber(1), self.skipped_ops);
            self.replay = Some(Replay::new(reader, self.status, self.max_replay_count)?);
        }
        let replay = self.replay.as_mut().expect("it was created");
        let results = replay.compute_results(op, transfer_count).await?;
        self.can_replay = results.is_some();
        Ok(results)
    }

    #[cfg(not(feature = "server"))]
    async fn replay_op(
        &mut self,
        _: OpNumber,
        _: usize,
    ) -> Result<Option<Vec<TransferResult>>, LedgerError> {
        let message =
            "this client is built without the feature `server`; run `fernhollow import-log`";
        Err(LedgerError::Replay(io::Error::new(io::ErrorKind::Unsupported, message).into()))
    }
}

fn was_in_window(item: &ExportedTransfer) -> bool {
    let now_ms = item.timestamp_ns / 1_000_000;
    (now_ms.saturating_sub(WINDOW_MS)..=now_ms + MAX_LEAD_MS)
        .contains(&get_id_time_ms(item.transfer.id))
}

fn is_pending(status: &ImportStatus) -> bool {
    status.last_required_op != 0 && (status.last_op != 0 || status.is_writing_checkpoint != 0)
}

/// Returns whether `error` ended an import in a cluster that can still read and delete.
pub(super) fn is_import_blocked(error: &LedgerError) -> bool {
    matches!(
        error,
        LedgerError::Client(ClientError::Call(
            CallError::NotPermitted { .. }
                | CallError::Timeout { last_rejection: Some(RejectionReason::DiskFull), .. }
        )) | LedgerError::LogUnavailable { .. }
            | LedgerError::UnconfirmedOps { .. }
            | LedgerError::NoImportSpace { .. }
            | LedgerError::Replay(_)
    )
}

impl LedgerClient {
    /// After an upgrade from release 0.1.0, adds to the history what only the write-ahead log still holds:
    /// timestamps, the fields of invalid transfers, and transfers that had left the id window.
    ///
    /// Returns whether anything remained to be done, in which case it needs the operator's role. It
    /// continues an earlier attempt, and several clients may run it at once. It ends with a checkpoint, before which
    /// no replica trims its log. To recompute discarded results, it needs about 60 bytes of memory per transfer.
    pub async fn import_log(&self) -> Result<bool, LedgerError> {
        self.run_import(u64::MAX, &[]).await
    }

    /// Like [`LedgerClient::import_log`], but if no member returns an op of `skipped_ops`, it omits the rest of that
    /// range for ever. Use it for entries that have no intact copy, or that are not known to be committed.
    pub async fn import_log_skipping(
        &self,
        skipped_ops: &[RangeInclusive<OpNumber>],
    ) -> Result<bool, LedgerError> {
        self.run_import(u64::MAX, skipped_ops).await
    }

    /// Like [`LedgerClient::import_log`], but fails with [`LedgerError::Replay`] before it needs more than about
    /// 2 GB of memory.
    pub async fn import_log_with_bounded_memory(&self) -> Result<bool, LedgerError> {
        self.import_log_within_memory(u64::MAX).await
    }

    /// Like [`LedgerClient::import_log_with_bounded_memory`], but also fails before it needs more than about
    /// `max_bytes`. Use it in the process of a replica.
    pub async fn import_log_within_memory(&self, max_bytes: u64) -> Result<bool, LedgerError> {
        self.run_import(MAX_AUTOMATIC_REPLAY_COUNT.min(max_bytes / BYTES_PER_TRANSFER), &[]).await
    }

    /// Imports for a read, which also works without that. Returns whether it has completed an import.
    pub(super) async fn try_import_log(&self) -> Result<bool, LedgerError> {
        // Full disks would not even answer that this client is no operator.
        if !is_pending(&self.read_import_status().await?.1) || self.are_disks_full().await {
            return Ok(false);
        }
        match self.import_log_with_bounded_memory().await {
            Err(error) if is_import_blocked(&error) => Ok(false),
            result => result,
        }
    }

    /// Returns whether the primary reports that it admits only requests that free space.
    async fn are_disks_full(&self) -> bool {
        let membership = self.client.get_known_membership();
        let mut calls: Vec<_> =
            membership.iter_replicas().map(|id| Box::pin(self.client.get_status(id))).collect();
        let wait_reason = poll_fn(|context| {
            for index in (0..calls.len()).rev() {
                match calls[index].as_mut().poll(context) {
                    Poll::Ready(Ok(status)) if status.role == Role::Primary => {
                        return Poll::Ready(status.wait_reason);
                    }
                    Poll::Ready(_) => drop(calls.remove(index)),
                    Poll::Pending => {}
                }
            }
            if calls.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        });
        matches!(wait_reason.await, Some(WaitReason::DiskFull | WaitReason::QuorumDisksFull))
    }

    /// Returns the op after the last unimported request of release 0.1.0 that is earlier than `timestamp_ns`.
    /// That release never reset log time.
    pub(super) async fn find_logged_op_at_time(
        &self,
        timestamp_ns: u64,
    ) -> Result<Option<OpNumber>, LedgerError> {
        let (_, ImportStatus { next_op, last_op, .. }) = self.read_import_status().await?;
        let (mut reader, mut op) = (OldLogReader::new(&self.client, OpNumber(next_op), &[]), None);
        while reader.get_next_op().0 <= last_op {
            let LogBatch::Requests(requests) = reader.read_batch().await? else { continue };
            for request in requests {
                if request.position.op.0 > last_op || request.timestamp.0 >= timestamp_ns {
                    return Ok(op);
                }
                op = Some(request.position.op + 1);
            }
        }
        Ok(op)
    }

    async fn run_import(
        &self,
        max_replay_count: u64,
        skipped_ops: &[RangeInclusive<OpNumber>],
    ) -> Result<bool, LedgerError> {
        if !is_pending(&self.read_import_status().await?.1) {
            return Ok(false);
        }
        let empty_import =
            Import { ops: ExportRange { first_op: 1, last_op: 0 }, transfers: Vec::new() };
        // This fails before any work if the client is not an operator.
        self.submit_edit(empty_import.encode()).await?;
        self.wait_for_checkpoint(|status| status.last_required_op != u64::MAX).await?;
        // A replica applies an op after a `Checkpoint` entry only when it has finished all earlier checkpoints.
        self.submit_edit(empty_import.encode()).await?;
        let (min_lookup_op, status) = self.read_import_status().await?;
        if status.next_op <= status.last_op {
            let mut importer = Importer {
                client: self,
                status,
                min_lookup_op,
                max_replay_count,
                skipped_ops,
                first_op: status.next_op,
                transfers: Vec::new(),
                #[cfg(feature = "server")]
                replay: None,
                can_replay: true,
                discarded_ids: HashSet::default(),
            };
            importer.import_log().await?;
        }
        self.wait_for_checkpoint(|status| status.last_required_op == 0).await.map(|()| true)
    }

    /// Returns the status, and the op of the state from which it was read.
    async fn read_import_status(&self) -> Result<(OpNumber, ImportStatus), LedgerError> {
        let reply = self.start_read(encode_status_query(), None).await?;
        Ok((reply.op, decode_reply(&reply.body, 1, Some)?.1[0]))
    }

    /// Requests checkpoints until the status satisfies `predicate`. A large checkpoint may take longer than the
    /// client's timeout, so that ends the wait only while the disks are full.
    async fn wait_for_checkpoint(
        &self,
        predicate: fn(&ImportStatus) -> bool,
    ) -> Result<(), LedgerError> {
        let start_time = Instant::now();
        loop {
            let (_, status) = self.read_import_status().await?;
            if predicate(&status) {
                return Ok(());
            }
            if start_time.elapsed() >= self.client.get_timeout() && self.are_disks_full().await {
                return Err(LedgerError::NoImportSpace { op: OpNumber(status.next_op.max(1)) });
            }
            if status.is_writing_checkpoint == 0 {
                self.client.request_checkpoint().await?;
            }
            sleep_for(CHECKPOINT_POLL_INTERVAL).await;
        }
    }
}
