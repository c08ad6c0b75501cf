//! The harness's [`Driver`], over the typed client.

use std::ops::RangeInclusive;

use fernhollow::{
    AccountResult, AccountState, BatchReply, LedgerClient, LedgerError, StatementQuery,
    TransferResult, WriteBatch,
};
use tokio::sync::mpsc;
use vsrlog::{Execution, OpNumber, ReplicaId};
use vsrlog_harness::driver::{Driver, DriverError, LookupReply, WriteReply};
use vsrlog_harness::records;

use super::conversion::{
    export_account_state, export_decision, export_summary, export_transfer_state, import_account,
    import_transfer,
};

pub(super) struct LedgerDriver(LedgerClient);

/// One value for each of the two kinds of write.
pub(super) enum Write<A, T> {
    Accounts(A),
    Transfers(T),
}

impl LedgerDriver {
    pub(super) fn new(client: vsrlog::Client) -> Self {
        Self(LedgerClient::new(client))
    }
}

impl Driver for LedgerDriver {
    type Request = Write<WriteBatch<AccountResult>, WriteBatch<TransferResult>>;

    fn get_state_machine_name() -> &'static str {
        <fernhollow::Ledger as vsrlog::StateMachine>::get_name()
    }

    fn prepare_request(batch: &records::Batch) -> Self::Request {
        let request = match batch {
            records::Batch::Accounts(accounts) => {
                let accounts: Vec<_> = accounts.iter().map(import_account).collect();
                WriteBatch::from_accounts(&accounts).map(Write::Accounts)
            }
            records::Batch::Transfers(transfers) => {
                let transfers: Vec<_> = transfers.iter().map(import_transfer).collect();
                WriteBatch::from_transfers(&transfers).map(Write::Transfers)
            }
        };
        request.expect("a scenario's batch sizes are validated")
    }

    fn submit_request(
        &self,
        request: Self::Request,
    ) -> impl Future<Output = Result<WriteReply, DriverError>> + Send + use<> {
        let reply = match request {
            Write::Accounts(batch) => Write::Accounts(self.0.submit_batch(batch)),
            Write::Transfers(batch) => Write::Transfers(self.0.submit_batch(batch)),
        };
        async {
            match reply {
                Write::Accounts(reply) => convert_reply(reply.await, |result| result as u8),
                Write::Transfers(reply) => convert_reply(reply.await, |result| result as u8),
            }
        }
    }

    async fn lookup_accounts(
        &self,
        replica: Option<ReplicaId>,
        ids: &[u128],
    ) -> Result<LookupReply, DriverError> {
        convert_lookup(self.0.with_read_replica(replica).lookup_accounts(ids).await)
    }

    async fn lookup_past_accounts(
        &self,
        replica: ReplicaId,
        op: u64,
        ids: &[u128],
    ) -> Result<LookupReply, DriverError> {
        let client = self.0.with_read_replica(Some(replica));
        convert_lookup(client.lookup_accounts_at(OpNumber(op), ids).await)
    }

    async fn export_transfers(
        &self,
        replica: Option<ReplicaId>,
        ops: RangeInclusive<u64>,
        rows: mpsc::Sender<Vec<records::Decision>>,
    ) -> Result<(), DriverError> {
        let mut export = self.0.with_read_replica(replica).export_transfers(OpNumber(*ops.start()));
        while let Some(batch) =
            export.next_batch_until(OpNumber(*ops.end())).await.map_err(convert_error)?
        {
            if rows.send(batch.iter().map(export_decision).collect()).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn lookup_transfers(
        &self,
        replica: ReplicaId,
        ids: &[u128],
    ) -> Result<Vec<records::TransferState>, DriverError> {
        let reply = self.0.with_read_replica(Some(replica)).lookup_transfers(ids).await;
        Ok(reply.map_err(convert_error)?.results.into_iter().map(export_transfer_state).collect())
    }

    async fn read_statement(
        &self,
        account_id: u128,
        row_count: usize,
    ) -> Result<(u64, Vec<records::StatementRow>), DriverError> {
        let query =
            StatementQuery { account_id, is_newest_first: true, ..StatementQuery::default() };
        let page = self.0.get_statement(query, row_count).await.map_err(convert_error)?;
        let rows = page
            .rows
            .iter()
            .map(|row| (row.exported.transfer.id, zerocopy::transmute!(row.totals)));
        Ok((page.last_op.0, rows.collect()))
    }

    async fn count_open_holds(&self) -> Result<u64, DriverError> {
        Ok(self.0.get_table_usage().await.map_err(convert_error)?.hold_count)
    }

    async fn get_summary(&self, replica: ReplicaId) -> Result<records::Summary, DriverError> {
        let reply = self.0.with_read_replica(Some(replica)).get_summary().await;
        Ok(export_summary(&reply.map_err(convert_error)?.summary))
    }
}

fn convert_reply<R>(
    reply: Result<BatchReply<R>, LedgerError>,
    get_code: impl Fn(R) -> u8,
) -> Result<WriteReply, DriverError> {
    let BatchReply { op, time, results, .. } = reply.map_err(convert_error)?;
    let result_codes = results.into_iter().map(get_code).collect();
    Ok(WriteReply { op: op.0, timestamp_ns: time.timestamp_ns, result_codes })
}

fn convert_lookup(
    reply: Result<BatchReply<Option<AccountState>>, LedgerError>,
) -> Result<LookupReply, DriverError> {
    let BatchReply { op, results, .. } = reply.map_err(convert_error)?;
    let states = results.into_iter().map(|state| state.map(export_account_state)).collect();
    Ok(LookupReply { op: op.0, states })
}

fn convert_error(error: LedgerError) -> DriverError {
    let may_have_executed = error.get_execution() != Execution::NotExecuted;
    DriverError { message: error.to_string(), may_have_executed }
}
