//! Runs a ledger in the client's process for an import.

use vsrlog::{ApplyContext, OpNumber, Record, StateMachine};

use super::LedgerError;
use super::import::{BYTES_PER_TRANSFER, check_replay_count};
use super::old_log::{LogBatch, OldLogReader};
use crate::formats::FIRST_FORMAT;
use crate::ledger::{Ledger, LedgerLimits};
use crate::results::TransferResult;
use crate::wire::decode_results;
use crate::wire::history::ImportStatus;

/// Recomputes the results that release 0.1.0 has discarded, from a log that is retained from its start.
pub(super) struct Replay<'a> {
    reader: OldLogReader<'a>,
    requests: std::vec::IntoIter<Record>,
    max_transfer_count: u64,
    ledger: Ledger,
    /// The last op that was applied, and its reply.
    latest: (OpNumber, Vec<u8>),
}

impl<'a> Replay<'a> {
    /// `reader` starts at op 1.
    pub(super) fn new(
        reader: OldLogReader<'a>,
        status: ImportStatus,
        max_transfer_count: u64,
    ) -> Result<Self, LedgerError> {
        let ImportStatus { max_account_count, id_budget, .. } = status;
        let limits = LedgerLimits { max_account_count: max_account_count as u32, id_budget };
        let mut ledger =
            Ledger::with_limits(limits).map_err(|error| LedgerError::Replay(error.into()))?;
        // This bounds the memory that the ledger commits in advance.
        ledger.fit_memory(max_transfer_count.saturating_mul(BYTES_PER_TRANSFER));
        Ok(Self {
            reader,
            requests: Default::default(),
            max_transfer_count,
            ledger,
            latest: Default::default(),
        })
    }

    /// Returns the results of the `transfer_count` transfers of `op`, unless the log does not allow that.
    pub(super) async fn compute_results(
        &mut self,
        op: OpNumber,
        transfer_count: usize,
    ) -> Result<Option<Vec<TransferResult>>, LedgerError> {
        while self.latest.0 < op {
            let summary = self.ledger.get_summary();
            // An account takes about as much memory as a transfer.
            let row_count = summary.transfer_count + summary.account_count;
            check_replay_count(row_count, self.max_transfer_count)?;
            let Some(Record { position, timestamp, body, .. }) = self.requests.next() else {
                match self.reader.read_batch().await? {
                    LogBatch::Requests(requests) => self.requests = requests.into_iter(),
                    LogBatch::MissingBefore(_) => return Ok(None),
                }
                continue;
            };
            let mut context = ApplyContext::new(position.op, timestamp);
            context.format = FIRST_FORMAT;
            self.latest = (position.op, self.ledger.apply(&context, &body));
            self.ledger.finish_request();
        }
        Ok(Some(decode_results(&self.latest.1, transfer_count, TransferResult::from_code)?.1))
    }
}
