//! The ledger's additions to [`TestCluster`].

use fernhollow::LedgerClient;
use vsrlog::Client;

use crate::fixture::TestCluster;

impl TestCluster {
    /// Creates the accounts 1 and 2, and moves 100 from the first to the second.
    pub(crate) fn create_initial_balance(&self) {
        self.run_client("create-account 1");
        self.run_client("create-account 2 --no-overdraft");
        self.run_client("transfer --from 1 --to 2 --amount 100");
    }

    /// Requests a checkpoint, and waits until each replica has one with every acknowledged write.
    pub(crate) async fn take_checkpoint(&self) {
        let write_op = self.connect_ledger().await.get_summary().await.unwrap().time.write_op;
        let operator = Client::connect(&self.config.to_operator_config()).await.unwrap();
        operator.request_checkpoint().await.unwrap();
        self.wait_for_checkpoint(write_op);
    }

    /// Returns the balance that `fernhollow balance` prints.
    pub(crate) fn get_balance(&self, arguments: &str) -> i128 {
        let table = self.run_client(&format!("balance {arguments}"));
        table.split_whitespace().next_back().unwrap().parse().unwrap()
    }

    pub(crate) async fn connect_ledger(&self) -> LedgerClient {
        LedgerClient::new(self.connect_client().await)
    }
}
