//! Predicts the results of an import. It runs the import on a ledger in this process that has a copy of the accounts and
//! references which the rows name, so the prediction follows the real rules.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use fernhollow::wire::jobs::{
    JobCommit, JobQuery, JobRow, PAGE_ROW_COUNT, RowDigest, decode_job_page, encode_upload,
};
use fernhollow::wire::{Operation, decode_reply, decode_results, encode_request, encode_transfers};
use fernhollow::{
    Account, AccountControls, AccountResult, AccountState, AccountUpdate, Ledger, LedgerClient,
    MAX_BATCH_SIZE, Transfer, TransferResult, compose_transfer_id,
};
use vsrlog::{ApplyContext, ClientIdentity, OpNumber, StateMachine, Timestamp};

use super::accounts::look_up_accounts;
use super::compute_batch_size;

/// No rule that an import can reach depends on the time.
const TIME_MS: u64 = 1_800_000_000_000;

struct LocalLedger {
    ledger: Ledger,
    context: ApplyContext,
}

impl LocalLedger {
    fn new() -> anyhow::Result<Self> {
        let (ledger, mut context) =
            (Ledger::new()?, ApplyContext::new(OpNumber(0), Timestamp(TIME_MS * 1_000_000)));
        context.version = ledger.get_version();
        Ok(Self { ledger, context })
    }

    fn apply_request(&mut self, request: &[u8]) -> Vec<u8> {
        self.context.op.0 += 1;
        let reply = self.ledger.apply(&self.context, request);
        self.ledger.finish_request();
        reply
    }

    /// Applies `items` in batches, and returns their result codes.
    fn apply_items<T>(
        &mut self,
        items: &[T],
        encode_batch: impl Fn(&[T]) -> Vec<u8>,
    ) -> anyhow::Result<Vec<u8>> {
        let mut codes = Vec::new();
        for batch in items.chunks(MAX_BATCH_SIZE) {
            codes.extend(
                decode_results(&self.apply_request(&encode_batch(batch)), batch.len(), Some)?.1,
            );
        }
        Ok(codes)
    }

    fn create_accounts(&mut self, accounts: &[Account]) -> anyhow::Result<Vec<u8>> {
        self.apply_items(accounts, |batch| encode_request(Operation::CreateAccounts, batch))
    }

    /// Creates accounts for which each rule has the same result as for `states`, and uses up `references`.
    fn copy_state(
        &mut self,
        states: &[AccountState],
        references: &[(u32, u128)],
    ) -> anyhow::Result<()> {
        // Each currency gets two accounts with random ids as counterparts.
        let first_id = rand::random::<u128>() >> 1;
        let get_counterparts =
            |ledger: u32| [0, 1].map(|index| first_id + 2 * u128::from(ledger) + index);
        let ledgers = BTreeSet::from_iter(
            states
                .iter()
                .map(|state| state.account.ledger)
                .chain(references.iter().map(|key| key.0)),
        );
        let counterparts = ledgers.into_iter().flat_map(|ledger| {
            get_counterparts(ledger).map(|id| Account { id, ledger, ..Account::default() })
        });
        let mut codes = self.create_accounts(&Vec::from_iter(
            states.iter().map(|state| state.account).chain(counterparts),
        ))?;

        let mut transfers = Vec::new();
        let mut add_transfer = |ledger,
                                [debit_account_id, credit_account_id]: [u128; 2],
                                amount: u128,
                                flags,
                                reference| {
            let (id, flags) = (
                compose_transfer_id(TIME_MS, transfers.len() as u128),
                flags | Transfer::ALLOW_OVERDRAFT,
            );
            let amount = amount.try_into().unwrap_or(u64::MAX);
            let transfer = Transfer {
                id,
                debit_account_id,
                credit_account_id,
                amount,
                ledger,
                flags,
                reference,
                ..Transfer::default()
            };
            transfers.extend((amount > 0).then_some(transfer));
        };
        for &AccountState {
            account: Account { id, ledger, .. },
            debits,
            credits,
            debits_pending,
            credits_pending,
            ..
        } in states
        {
            // Only the balance counts, and whether the totals are zero.
            let (common, [other_id, _]) =
                (debits.min(credits).saturating_sub(1), get_counterparts(ledger));
            add_transfer(ledger, [id, other_id], debits - common, 0, 0);
            add_transfer(ledger, [other_id, id], credits - common, 0, 0);
            add_transfer(ledger, [id, other_id], debits_pending, Transfer::PENDING, 0);
            add_transfer(ledger, [other_id, id], credits_pending, Transfer::PENDING, 0);
        }
        for &(ledger, reference) in references {
            add_transfer(
                ledger,
                get_counterparts(ledger),
                1,
                Transfer::UNIQUE_REFERENCE,
                reference,
            );
        }
        codes.extend(self.apply_items(&transfers, encode_transfers)?);

        let updates = Vec::from_iter(
            states.iter().filter(|state| state.controls.version != 0).map(|state| {
                let AccountControls { overdraft_limit, flags, .. } = state.controls;
                AccountUpdate { id: state.account.id, overdraft_limit, expected_version: 0, flags }
            }),
        );
        codes.extend(
            self.apply_items(&updates, |batch| encode_request(Operation::UpdateAccounts, batch))?,
        );
        ensure!(codes.iter().all(|&code| code == 0), "cannot copy the accounts for the dry run");
        Ok(())
    }

    fn run_job(&mut self, rows: &[JobRow]) -> anyhow::Result<Vec<TransferResult>> {
        let (name_id, staged) = (rand::random(), RowDigest::from_rows(rows));
        let commit = JobCommit { name_id, staged, row_count: u32::MAX, ..JobCommit::default() };
        for request in encode_upload(commit.upload_id, rows, usize::MAX)
            .chain([encode_request(Operation::CommitJob, &[commit])])
        {
            decode_reply::<u8, _>(&self.apply_request(&request), 0, Some)?;
        }
        let mut results = Vec::with_capacity(rows.len());
        while let Some(row) = rows.get(results.len()) {
            self.context.op.0 += 1;
            self.ledger.apply_timer(&self.context);
            self.ledger.finish_request();
            let query = JobQuery {
                name_id,
                first_page: (row.index / PAGE_ROW_COUNT).into(),
                min_span_count: 1,
            };
            let (_, spans) =
                decode_job_page(&self.ledger.read(&encode_request(Operation::ReadJob, &[query])))?;
            ensure!(!spans.is_empty(), "the dry run did not execute row {}", row.index + 1);
            results.extend(
                spans.iter().flat_map(|span| span.iter_results()).map(|(_, row)| row.result),
            );
        }
        Ok(results)
    }
}

pub(super) async fn predict_accounts(
    client: &LedgerClient,
    accounts: &[Account],
) -> anyhow::Result<Vec<AccountResult>> {
    let states =
        look_up_accounts(client, &Vec::from_iter(accounts.iter().map(|account| account.id)))
            .await?;
    let mut ledger = LocalLedger::new()?;
    ledger.create_accounts(&Vec::from_iter(states.iter().flatten().map(|state| state.account)))?;
    Ok(ledger.create_accounts(accounts)?.into_iter().filter_map(AccountResult::from_code).collect())
}

/// Returns the result that each of `rows` would have if no other client changed its accounts.
pub(super) async fn predict_rows(
    client: &LedgerClient,
    rows: &[JobRow],
    is_operator: bool,
) -> anyhow::Result<Vec<TransferResult>> {
    let (mut ids, mut references) = (Vec::new(), BTreeMap::<u32, Vec<u128>>::new());
    for JobRow { transfer, .. } in rows {
        ids.extend([transfer.debit_account_id, transfer.credit_account_id]);
        if transfer.has_flag(Transfer::UNIQUE_REFERENCE) {
            references.entry(transfer.ledger).or_default().push(transfer.reference);
        }
    }
    ids.sort_unstable();
    ids.dedup();
    let states = Vec::from_iter(look_up_accounts(client, &ids).await?.into_iter().flatten());
    let mut used_references = Vec::new();
    for (&ledger, references) in &references {
        for batch in references.chunks(compute_batch_size(client)) {
            let transfer_ids = client.lookup_references(ledger, batch).await?.results;
            used_references.extend(
                batch
                    .iter()
                    .zip(transfer_ids)
                    .filter_map(|(&reference, id)| id.map(|_| (ledger, reference))),
            );
        }
    }
    let mut ledger = LocalLedger::new()?;
    ledger.copy_state(&states, &used_references)?;
    ledger.context.caller = ClientIdentity::new(0, is_operator);
    ledger.run_job(rows)
}
