//! The harness's [`Driver`], over the typed client.

use fernhollow::{
    AccountResult, BatchReply, LedgerClient, LedgerError, TransferResult, WriteBatch,
};
use vsrlog::{Execution, ReplicaId};
use vsrlog_harness::driver::{Driver, DriverError, LookupReply, WriteReply};
use vsrlog_harness::records;

use super::conversion::{
    export_account_state, export_summary, export_transfer_state, import_account, import_transfer,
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
        let reply = self.0.with_read_replica(replica).lookup_accounts(ids).await;
        let BatchReply { op, results, .. } = reply.map_err(convert_error)?;
        let states = results.into_iter().map(|state| state.map(export_account_state)).collect();
        Ok(LookupReply { op: op.0, states })
    }

    async fn lookup_transfers(
        &self,
        replica: ReplicaId,
        ids: &[u128],
    ) -> Result<Vec<records::TransferState>, DriverError> {
        let reply = self.0.with_read_replica(Some(replica)).lookup_transfers(ids).await;
        Ok(reply.map_err(convert_error)?.results.into_iter().map(export_transfer_state).collect())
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

fn convert_error(error: LedgerError) -> DriverError {
    let may_have_executed = error.get_execution() != Execution::NotExecuted;
    DriverError { message: error.to_string(), may_have_executed }
}
