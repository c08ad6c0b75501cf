//! Copies into the history what only the write-ahead log holds of the transfers of release 0.1.0.
//!
//! Replicas retain different parts of the log, so it cannot become replicated state unless a client
//! reads it and submits it. An import has the first transfer of each op, which gives the op's timestamp,
//! and each transfer of which the checkpoint lacks more.

use foldhash::HashSet;
use vsrlog::{ApplyContext, CallError, ClientError, OpNumber, Record, StateMachine, Subscription};

use super::{LedgerClient, LedgerError};
use crate::decisions::{ExportedTransfer, TransferState};
use crate::ledger::{FIRST_FORMAT, Ledger, LedgerLimits, MAX_LEAD_MS, WINDOW_MS};
use crate::records::get_id_time_ms;
use crate::results::TransferResult;
use crate::wire::history::{ExportRange, Import, ImportStatus};
use crate::wire::{MAX_BATCH_SIZE, Operation, Write, decode_reply, decode_results, encode_request};

/// The largest encoding of an imported transfer, and its share of the rest of the request.
const MAX_IMPORTED_SIZE: usize = 96;
/// Bounds the memory of a replay to about 2 GB.
const MAX_REPLAYED_TRANSFER_COUNT: u64 = 32_000_000;

/// Recomputes the results that release 0.1.0 has discarded, from a log that is retained from its start.
struct Replay {
    subscription: Subscription,
    ledger: Ledger,
    /// The last op that was applied, and its reply.
    latest: (OpNumber, Vec<u8>),
}

impl Replay {
    /// Returns the results of the `transfer_count` transfers of `op`, unless the log does not allow that.
    async fn compute_results(
        &mut self,
        op: OpNumber,
        transfer_count: usize,
    ) -> Result<Option<Vec<TransferResult>>, LedgerError> {
        while self.latest.0 < op {
            if self.ledger.get_summary().transfer_count > MAX_REPLAYED_TRANSFER_COUNT {
                return Ok(None);
            }
            let Record { position, timestamp, body, .. } =
                match self.subscription.next_record().await {
                    Err(ClientError::Call(CallError::Trimmed { .. })) => return Ok(None),
                    record => record?,
                };
            let mut context = ApplyContext::new(position.op, timestamp);
            context.format = FIRST_FORMAT;
            self.latest = (position.op, self.ledger.apply(&context, &body));
            self.ledger.finish_request();
        }
        Ok(Some(decode_results(&self.latest.1, transfer_count, TransferResult::from_code)?.1))
    }
}

struct Importer<'a> {
    client: &'a LedgerClient,
    status: ImportStatus,
    /// The first op of the next request, and its transfers so far.
    first_op: u64,
    transfers: Vec<ExportedTransfer>,
    /// It is created for the first discarded id.
    replay: Option<Replay>,
    can_replay: bool,
    /// The ids that have been imported without a result.
    discarded_ids: HashSet<u128>,
}

impl Importer<'_> {
    async fn submit_transfers(&mut self, last_op: u64) -> Result<(), LedgerError> {
        let ops = ExportRange { first_op: self.first_op, last_op };
        let transfers = std::mem::take(&mut self.transfers);
        self.client.submit_edit(Import { ops, transfers }.encode()).await?;
        self.first_op = last_op + 1;
        Ok(())
    }

    async fn import_log(&mut self) -> Result<(), LedgerError> {
        // This fails before any work if the client is not an operator.
        self.submit_transfers(self.first_op - 1).await?;
        let (client, last_op) = (&self.client.client, self.status.last_op);
        let mut subscription = client.subscribe(OpNumber(self.first_op));
        loop {
            let next_op = subscription.get_position().op.0;
            if next_op > last_op {
                return self.submit_transfers(last_op).await;
            }
            match subscription.next_batch().await {
                Ok(requests) => self.import_requests(&requests).await?,
                Err(ClientError::Call(CallError::Trimmed { first_op })) => {
                    self.submit_transfers(next_op - 1).await?;
                    self.first_op = first_op.0.min(last_op + 1);
                    subscription = client.subscribe(first_op);
                }
                Err(error) => return Err(error.into()),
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
            let lookup = self.client.read_transfers(&ids, Some(OpNumber(self.status.last_op)));
            states.extend(lookup.await?.results);
        }
        let mut states = &states[..];
        let max_count =
            (self.client.client.get_max_request_bytes() / MAX_IMPORTED_SIZE).min(MAX_BATCH_SIZE);
        for items in submitted.chunk_by(|first, second| first.op == second.op) {
            let item_states = states.split_off(..items.len()).expect("each item has a state");
            let transfers = self.select_transfers(items, item_states).await?;
            if self.transfers.len() + transfers.len() > max_count {
                self.submit_transfers(items[0].op.0 - 1).await?;
            }
            self.transfers.extend(transfers);
        }
        Ok(())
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
                    if (op, item_index) == item.get_position()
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

    async fn replay_op(
        &mut self,
        op: OpNumber,
        transfer_count: usize,
    ) -> Result<Option<Vec<TransferResult>>, LedgerError> {
        if !self.can_replay {
            return Ok(None);
        }
        if self.replay.is_none() {
            let ImportStatus { max_account_count, id_budget, .. } = self.status;
            let limits = LedgerLimits { max_account_count: max_account_count as u32, id_budget };
            let ledger =
                Ledger::with_limits(limits).map_err(|error| LedgerError::Replay(error.into()))?;
            let subscription = self.client.client.subscribe(OpNumber(1));
            self.replay = Some(Replay { subscription, ledger, latest: Default::default() });
        }
        let replay = self.replay.as_mut().expect("it was created");
        let results = replay.compute_results(op, transfer_count).await?;
        self.can_replay = results.is_some();
        Ok(results)
    }
}

fn was_in_window(item: &ExportedTransfer) -> bool {
    let now_ms = item.timestamp_ns / 1_000_000;
    (now_ms.saturating_sub(WINDOW_MS)..=now_ms + MAX_LEAD_MS)
        .contains(&get_id_time_ms(item.transfer.id))
}

impl LedgerClient {
    /// After an upgrade from release 0.1.0, adds to the history what only the write-ahead log still holds:
    /// timestamps, the fields of invalid transfers, and transfers that had left the id window.
    ///
    /// Returns whether anything remained to be done, in which case it needs the operator's role. It
    /// continues an earlier attempt, and several clients may run it at once.
    pub async fn import_log(&self) -> Result<bool, LedgerError> {
        let query = encode_request::<u8>(Operation::GetImportStatus, &[]);
        let reply = self.start_read(query, None).await?;
        let status: ImportStatus = decode_reply(&reply.body, 1, Some)?.1[0];
        if status.next_op > status.last_op {
            return Ok(false);
        }
        let mut importer = Importer {
            client: self,
            status,
            first_op: status.next_op,
            transfers: Vec::new(),
            replay: None,
            can_replay: true,
            discarded_ids: HashSet::default(),
        };
        importer.import_log().await.map(|()| true)
    }

    /// Like [`LedgerClient::import_log`], but does nothing without the operator's role.
    pub(super) async fn try_import_log(&self) -> Result<bool, LedgerError> {
        match self.import_log().await {
            Err(LedgerError::Client(ClientError::Call(CallError::NotPermitted { .. }))) => {
                Ok(false)
            }
            result => result,
        }
    }
}
