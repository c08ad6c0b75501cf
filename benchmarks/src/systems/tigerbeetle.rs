//! TigerBeetle, through its Rust client. A session has one request in flight, and merges the calls that
//! wait behind it.

use std::time::Instant;

use anyhow::{Context, ensure};
use tigerbeetle::{
    Account, Client, CreateAccountStatus, CreateTransferResult, CreateTransferStatus, Transfer,
};
use vsrlog::Wait;

use super::{System, iter_account_batches, join_addresses};
use crate::Arguments;
use crate::calls::Sessions;
use crate::cluster::Cluster;
use crate::workload::Payments;

const CLUSTER_ID: u128 = 1;
/// What a replica logs when it starts a view.
const VIEW_START_MARKER: &str = "transition_to_normal_from";

pub(super) struct TigerBeetle {
    sessions: Sessions<Client, Result<Vec<CreateTransferResult>, tigerbeetle::Error>>,
    payments: Payments,
    account_count: u32,
}

impl TigerBeetle {
    pub(super) fn start(cluster: &mut Cluster, arguments: &Arguments) -> anyhow::Result<Self> {
        let addresses =
            join_addresses(&cluster.allocate_addresses()?, |_, address| address.to_string());
        let replica_count = cluster.get_replica_count();
        for replica in 0..replica_count {
            let mut command = cluster.create_command();
            command.args(["format", &format!("--cluster={CLUSTER_ID}")]);
            command
                .args([format!("--replica={replica}"), format!("--replica-count={replica_count}")]);
            cluster.run_command(command.arg(cluster.get_data_path(replica)))?;
        }
        for replica in 0..replica_count {
            let mut command = cluster.create_command();
            command.args(["start", &format!("--addresses={addresses}")]);
            command.args(&arguments.server_arguments).arg(cluster.get_data_path(replica));
            cluster.spawn_process(replica, command)?;
        }
        // The client has no timeout, so it would wait forever for replicas that failed to start.
        (0..replica_count)
            .try_for_each(|index| cluster.wait_for_output(index, VIEW_START_MARKER))?;
        let sessions = Sessions::connect(arguments.clients, || {
            let client = Client::new(CLUSTER_ID, &addresses)?;
            // The first request registers the session.
            client.lookup_accounts(&[1]).wait()?;
            Ok(client)
        })?;
        for ids in iter_account_batches(arguments.accounts) {
            let create_account = |id| Account { id, ledger: 1, code: 1, ..Account::default() };
            let accounts: Vec<_> = ids.into_iter().map(create_account).collect();
            for result in sessions.get_first_client().create_accounts(&accounts).wait()? {
                let status = result.status;
                ensure!(
                    status == CreateAccountStatus::Created,
                    "an account has the status {status:?}"
                );
            }
        }
        let account_count = arguments.accounts;
        Ok(Self { sessions, payments: Payments::new(account_count)?, account_count })
    }
}

impl System for TigerBeetle {
    fn try_submit(&mut self, due_time: Instant, batch_size: usize) -> anyhow::Result<bool> {
        let transfers: Vec<_> = (self.payments.generate_batch(batch_size))
            .map(|payment| Transfer {
                id: payment.id,
                debit_account_id: payment.debit_account_id,
                credit_account_id: payment.credit_account_id,
                amount: 1,
                ledger: 1,
                code: 1,
                ..Transfer::default()
            })
            .collect();
        let (client, calls) = self.sessions.select_session();
        calls.add_call(due_time, client.create_transfers(&transfers));
        Ok(true)
    }

    fn poll_replies(&mut self, due_times: &mut Vec<Instant>) -> anyhow::Result<()> {
        self.sessions.poll_replies(due_times, |results| {
            for CreateTransferResult { status, .. } in results? {
                ensure!(
                    status == CreateTransferStatus::Created,
                    "a transfer has the status {status:?}"
                );
            }
            Ok(())
        })
    }

    /// The client does not expose the view, so the replicas' logs tell.
    fn find_leader(&mut self, cluster: &Cluster) -> anyhow::Result<usize> {
        let is_primary = |replica| {
            let log = cluster.read_log(replica).unwrap_or_default();
            let line = log.lines().rfind(|line| line.contains(VIEW_START_MARKER));
            line.is_some_and(|line| line.ends_with("primary"))
        };
        (0..cluster.get_replica_count()).position(is_primary).context("no replica is the primary")
    }

    fn count_items(&mut self) -> anyhow::Result<u64> {
        let mut total_debits = 0;
        for ids in iter_account_batches(self.account_count) {
            let accounts = self.sessions.get_first_client().lookup_accounts(&ids).wait()?;
            total_debits += accounts.iter().map(|account| account.debits_posted).sum::<u128>();
        }
        Ok(total_debits.try_into()?)
    }
}
