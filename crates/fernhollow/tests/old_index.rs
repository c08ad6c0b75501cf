//! Clients index the history of an earlier release, against replicas in this process.

use std::time::Duration;

use fernhollow::wire::history::ExportRange;
use fernhollow::wire::old_index::{IndexPage, IndexPart, IndexStatus, PartHeader};
use fernhollow::wire::{Operation, encode_request};
use fernhollow::{
    Account, Ledger, LedgerClient, MAX_BATCH_SIZE, StatementQuery, Transfer, generate_transfer_ids,
};
use vsrlog::state_machine::{Wrapped, Wrapper};
use vsrlog::testing::TestCluster;
use vsrlog::{Checkpoint, CheckpointError, CheckpointWriter, ReadJob, Snapshot, StateMachine};

const ACCOUNT_COUNT: u128 = 200;

/// Writes the checkpoints of the last format without an index.
struct UnindexedLedger(Ledger);

impl Wrapper for UnindexedLedger {
    type Inner = Ledger;

    fn get_inner(&self) -> &Ledger {
        &self.0
    }

    fn get_inner_mut(&mut self) -> &mut Ledger {
        &mut self.0
    }

    fn read(&self, query: &[u8]) -> Vec<u8> {
        self.0.read(query)
    }

    fn defer_read(
        &mut self,
        query: &[u8],
        checkpoint: &Checkpoint,
    ) -> Result<Option<ReadJob>, CheckpointError> {
        self.0.defer_read(query, checkpoint)
    }

    fn capture(&mut self) -> Box<dyn Snapshot> {
        let mut snapshot = self.0.capture();
        Box::new(move |writer: &mut CheckpointWriter<'_>| {
            let format = writer.get_format();
            writer.set_format(5);
            let result = snapshot.write_to(writer);
            writer.set_format(format);
            result
        })
    }
}

async fn read_page(client: &LedgerClient, last_op: u64) -> IndexPage {
    let query = encode_request(Operation::ListIndexEntries, &[last_op]);
    IndexPage::decode(&client.get_log_client().read(query).await.unwrap().body).unwrap()
}

#[tokio::test]
async fn clients_finish_an_interrupted_span_and_index_all_earlier_ones() {
    let mut cluster = TestCluster::create(3, || Ledger::new().unwrap()).unwrap();
    cluster
        .start_stopped_replicas_with(|_| Wrapped(UnindexedLedger(Ledger::new().unwrap())))
        .unwrap();
    let client = LedgerClient::new(cluster.connect_operator().await.unwrap());
    let accounts =
        Vec::from_iter((1..=ACCOUNT_COUNT).map(|id| Account { id, ..Account::default() }));
    client.create_accounts(&accounts).await.unwrap();
    let (mut ids_by_account, mut last_op) = (vec![Vec::new(); accounts.len()], 0);
    for _ in 0..50 {
        let transfers = Vec::from_iter(generate_transfer_ids(3_000).map(|id| {
            let [debit_account_id, credit_account_id] =
                [1, 2].map(|offset| 2 * rand::random_range(0..ACCOUNT_COUNT / 2) + offset);
            for account_id in [debit_account_id, credit_account_id] {
                ids_by_account[account_id as usize - 1].push(id);
            }
            Transfer { id, debit_account_id, credit_account_id, amount: 1, ..Transfer::default() }
        }));
        last_op = client.create_transfers(&transfers).await.unwrap().op.0;
    }
    client.get_log_client().request_checkpoint().await.unwrap();
    while cluster
        .iter_replicas()
        .any(|(_, replica)| replica.get_status().checkpoint.head.op.0 < last_op)
    {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    cluster.stop_all_replicas().unwrap();
    cluster.start_stopped_replicas().unwrap();

    let user = LedgerClient::new(cluster.connect_client().await.unwrap());
    let message = user.index_history(0).await.unwrap_err().to_string();
    assert!(message.contains("operator"), "{message}");

    let IndexPage { first_op, mut entries, .. } = read_page(&client, last_op).await;
    entries.sort_unstable();
    entries.dedup();
    entries.truncate(1_000);
    let header = PartHeader { ops: ExportRange { first_op, last_op }, part_index: 0, is_last: 0 };
    client.get_log_client().submit(IndexPart { header, entries }.encode()).await.unwrap();
    assert_eq!(read_page(&client, 0).await.status.last_part, header);
    // With this much memory, a new span would have all transfers.
    assert_eq!(client.index_history(64 << 20).await.unwrap().unwrap().0, first_op);
    let second_op = client.index_history(0).await.unwrap().unwrap().0;
    assert!((2..first_op).contains(&second_op), "op {second_op} after op {first_op}");
    let finish_indexing = async || {
        let client = LedgerClient::new(cluster.connect_operator().await.unwrap());
        while client.index_history(0).await.unwrap().is_some() {}
    };
    tokio::join!(finish_indexing(), finish_indexing());
    assert_eq!(client.index_history(0).await.unwrap(), None);

    let IndexStatus { first_indexed_op, .. } = read_page(&client, 0).await.status;
    assert_eq!(first_indexed_op, 1);
    for (account_id, ids) in (1..).zip(ids_by_account) {
        let query = StatementQuery { account_id, ..StatementQuery::default() };
        let page = client.get_statement(query, MAX_BATCH_SIZE).await.unwrap();
        let actual_ids = Vec::from_iter(page.rows.iter().map(|row| row.exported.transfer.id));
        assert!(
            actual_ids == ids,
            "account {account_id} has {} of {} rows",
            actual_ids.len(),
            ids.len()
        );
    }
}
