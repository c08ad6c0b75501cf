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
use crate::calls::OrderedCalls;
use crate::cluster::{Cluster, TIMEOUT};
use crate::workload::Payments;

type Calls = OrderedCalls<Result<BatchReply<TransferResult>, LedgerError>>;

pub(super) struct Ledger {
    config: Config,
    sessions: Vec<(LedgerClient, Calls)>,
    payments: Payments,
}

impl Ledger {
    pub(super) fn start(cluster: &mut Cluster, arguments: &Arguments) -> anyhow::Result<Self> {
        let (config, _) = start_replicas(cluster, arguments)?;
        let mut sessions = Vec::new();
        for _ in 0..arguments.clients {
            let client = LedgerClient::connect(&config).wait()?.with_timeout(TIMEOUT);
            sessions.push((client, Calls::default()));
        }
        let batches = iter_account_batches(arguments.accounts);
        for (ids, (client, _)) in batches.zip(sessions.iter().cycle()) {
            let create_account = |id| Account { id, ledger: 1, code: 1, ..Account::default() };
            let accounts: Vec<_> = ids.into_iter().map(create_account).collect();
            for result in client.create_accounts(&accounts).wait()?.results {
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
            })
            .collect();
        let session = self.sessions.iter_mut().min_by_key(|(_, calls)| calls.get_call_count());
        let (client, calls) = session.expect("--clients is at least 1");
        calls.add_call(due_time, client.create_transfers(&transfers));
        Ok(true)
    }

    fn poll_replies(&mut self, due_times: &mut Vec<Instant>) -> anyhow::Result<()> {
        self.sessions.iter_mut().try_for_each(|(_, calls)| {
            calls.poll_results(|due_time, reply| {
                for result in reply?.results {
                    ensure!(result == TransferResult::Ok, "a transfer has the result {result:?}");
                }
                due_times.push(due_time);
                Ok(())
            })
        })
    }

    fn find_leader(&mut self, _cluster: &Cluster) -> anyhow::Result<usize> {
        find_primary(&self.config, self.sessions[0].0.get_log_client())
    }

    fn count_items(&mut self) -> anyhow::Result<u64> {
        Ok(self.sessions[0].0.get_summary().wait()?.summary.total_debits.try_into()?)
    }
}
