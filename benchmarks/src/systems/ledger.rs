//! `fernhollow`, in its default configuration.

use std::time::Instant;

use anyhow::ensure;
use fernhollow::{
    Account, AccountResult, BatchReply, LedgerClient, LedgerError, Transfer, TransferResult,
};
use vsrlog::{Config, Wait};

use super::log::{find_primary, start_replicas};
use super::{System, iter_account_batches};
use crate::Arguments;
use crate::calls::Sessions;
use crate::cluster::{Cluster, TIMEOUT};
use crate::workload::Payments;

pub(super) struct Ledger {
    config: Config,
    sessions: Sessions<LedgerClient, Result<BatchReply<TransferResult>, LedgerError>>,
    payments: Payments,
}

impl Ledger {
    pub(super) fn start(cluster: &mut Cluster, arguments: &Arguments) -> anyhow::Result<Self> {
        let (config, _) = start_replicas(cluster, arguments)?;
        let sessions = Sessions::connect(arguments.clients, || {
            Ok(LedgerClient::connect(&config).wait()?.with_timeout(TIMEOUT))
        })?;
        for ids in iter_account_batches(arguments.accounts) {
            let create_account = |id| Account { id, ledger: 1, code: 1, ..Account::default() };
            let accounts: Vec<_> = ids.into_iter().map(create_account).collect();
            for result in sessions.get_first_client().create_accounts(&accounts).wait()?.results {
                ensure!(result == AccountResult::Ok, "an account has the result {result:?}");
            }
        }
        Ok(Self { config, sessions, payments: Payments::new(arguments.accounts)? })
    }
}

impl System for Ledger {
    fn try_submit(&mut self, due_time: Instant, batch_size: usize) -> anyhow::Result<bool> {
        let transfers: Vec<_> = (self.payments.generate_batch(batch_size))
            .map(|payment| Transfer {
                id: payment.id,
                debit_account_id: payment.debit_account_id,
                credit_account_id: payment.credit_account_id,
                amount: 1,
                ledger: 1,
                code: 1,
                flags: 0,
                ..Transfer::default()
            })
            .collect();
        let (client, calls) = self.sessions.select_session();
        calls.add_call(due_time, client.create_transfers(&transfers));
        Ok(true)
    }

    fn poll_replies(&mut self, due_times: &mut Vec<Instant>) -> anyhow::Result<()> {
        self.sessions.poll_replies(due_times, |reply| {
            for result in reply?.results {
                ensure!(result == TransferResult::Ok, "a transfer has the result {result:?}");
            }
            Ok(())
        })
    }

    fn find_leader(&mut self, _cluster: &Cluster) -> anyhow::Result<usize> {
        find_primary(&self.config, self.sessions.get_first_client().get_log_client())
    }

    fn count_items(&mut self) -> anyhow::Result<u64> {
        Ok(self
            .sessions
            .get_first_client()
            .get_summary()
            .wait()?
            .summary
            .total_debits
            .try_into()?)
    }
}
