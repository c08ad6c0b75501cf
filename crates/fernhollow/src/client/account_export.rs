//! All accounts exactly after one op, and their sums for each ledger.
//!
//! A replica has the totals of a page of accounts at that op or a later one. The client reads many pages, and then
//! subtracts the later transfers of all of them in one pass over the history.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use vsrlog::OpNumber;

use super::statement::check_availability;
use super::{LedgerClient, LedgerError, start_call};
use crate::records::{AccountState, AccountTotals};
use crate::wire::accounts::{
    AccountPage, MAX_PAGE_COUNT, PAGE_ACCOUNT_COUNT, Posting, PostingPage,
};
use crate::wire::history::encode_query_at;
use crate::wire::{Operation, ReplyError, encode_request};

const MAX_PENDING_READ_COUNT: usize = 4;

/// The sums of the accounts of one ledger. Its debits equal its credits, and so do the pending ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct LedgerTotals {
    /// The currency.
    pub ledger: u32,
    /// Its accounts, including those that were created after the op.
    pub account_count: u64,
    /// The sums of their totals.
    pub totals: AccountTotals,
    /// The sum of the balances of the accounts whose debits exceed their credits.
    pub debit_balances: u128,
    /// The same for the other accounts.
    pub credit_balances: u128,
}

/// A page whose totals are those of a later op.
struct LaterPage {
    body: Bytes,
    /// What the later ops have added to the posted totals and to the pending totals, by the number of a posting in
    /// the page. Each is empty while all are zero.
    changes: [Vec<u128>; 2],
}

impl LaterPage {
    fn add_posting(&mut self, Posting { number, amounts }: &Posting) {
        let pending = u128::from(amounts.held).wrapping_sub(amounts.released.into());
        for (changes, change) in self.changes.iter_mut().zip([amounts.posted.into(), pending]) {
            if change != 0 {
                changes.resize(2 * PAGE_ACCOUNT_COUNT, 0);
                let sum = &mut changes[*number as usize % (2 * PAGE_ACCOUNT_COUNT)];
                *sum = sum.wrapping_add(change);
            }
        }
    }

    fn compute_states(&self) -> Result<Vec<AccountState>, ReplyError> {
        let mut states = AccountPage::decode(&self.body)?.states;
        for (state, changes) in states.iter_mut().zip(self.changes[0].chunks(2)) {
            (state.debits, state.credits) =
                (state.debits.wrapping_sub(changes[0]), state.credits.wrapping_sub(changes[1]));
        }
        for (state, changes) in states.iter_mut().zip(self.changes[1].chunks(2)) {
            state.debits_pending = state.debits_pending.wrapping_sub(changes[0]);
            state.credits_pending = state.credits_pending.wrapping_sub(changes[1]);
        }
        Ok(states)
    }
}

/// All accounts in the order of their creation, with their totals after one op and their current controls. It takes
/// up to 0.8 GB of memory.
#[must_use = "an export fetches accounts only when it is asked for them"]
pub struct AccountExport {
    client: LedgerClient,
    op: OpNumber,
    /// The op of the first read, and the number of accounts after it.
    start: Option<(OpNumber, usize)>,
    /// The accounts that were returned.
    returned_count: usize,
    pages: VecDeque<LaterPage>,
}

impl AccountExport {
    /// Returns 1 to 32,768 accounts, or `None` after the last one. An error or a cancelled call loses nothing.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<AccountState>>, LedgerError> {
        loop {
            let page = self.read_next_page().await?;
            if page.as_ref().is_none_or(|states| !states.is_empty()) {
                return Ok(page);
            }
        }
    }

    async fn read_next_page(&mut self) -> Result<Option<Vec<AccountState>>, LedgerError> {
        let (min_op, account_count) = match self.start {
            Some(start) => start,
            None => *self.start.insert(self.client.count_accounts_after(self.op).await?),
        };
        if self.returned_count >= account_count {
            return Ok(None);
        }
        if self.pages.is_empty() {
            self.pages = self
                .client
                .read_pages(self.op, min_op, self.returned_count..account_count)
                .await?
                .into();
        }
        let mut states = self.pages[0].compute_states()?;
        states.truncate(account_count - self.returned_count);
        // The accounts that the caller's grant hides.
        states.retain(|state| state.account.id != 0);
        self.pages.pop_front();
        self.returned_count += PAGE_ACCOUNT_COUNT;
        Ok(Some(states))
    }
}

impl LedgerClient {
    /// Returns all accounts that exist at its first read, exactly after `op`. An account that was created after `op` has totals
    /// of zero. It waits for `op`, and fails with [`Trimmed`](vsrlog::CallError::Trimmed) if the next op is deleted.
    pub fn export_accounts(&self, op: OpNumber) -> AccountExport {
        AccountExport {
            client: self.clone(),
            op,
            start: None,
            returned_count: 0,
            pages: VecDeque::new(),
        }
    }

    /// Adds up [`LedgerClient::export_accounts`] for each ledger, in ascending order.
    pub fn get_trial_balance(
        &self,
        op: OpNumber,
    ) -> impl Future<Output = Result<Vec<LedgerTotals>, LedgerError>> + Send + use<> {
        let mut export = self.export_accounts(op);
        start_call(async move {
            let mut ledgers = BTreeMap::new();
            while let Some(states) = export.next_batch().await? {
                for state in states {
                    let ledger = state.account.ledger;
                    let sums = ledgers
                        .entry(ledger)
                        .or_insert(LedgerTotals { ledger, ..LedgerTotals::default() });
                    sums.account_count += 1;
                    sums.totals = sums.totals.add_totals(state.get_totals());
                    sums.debit_balances += state.debits.saturating_sub(state.credits);
                    sums.credit_balances += state.credits.saturating_sub(state.debits);
                }
            }
            Ok(ledgers.into_values().collect())
        })
    }

    /// Returns an op from `op` on that includes each finished write, and the number of accounts after it.
    async fn count_accounts_after(&self, op: OpNumber) -> Result<(OpNumber, usize), LedgerError> {
        self.wait_for_op(op).await?;
        let reply = self.get_summary().await?;
        Ok((reply.op, reply.summary.account_count as usize))
    }

    /// Reads the first pages of `rows` from replicas that have applied `min_op`, and their changes after `op`.
    async fn read_pages(
        &self,
        op: OpNumber,
        min_op: OpNumber,
        rows: std::ops::Range<usize>,
    ) -> Result<Vec<LaterPage>, LedgerError> {
        let first_row = rows.start as u64;
        let mut reads = (rows.step_by(PAGE_ACCOUNT_COUNT).take(MAX_PAGE_COUNT)).map(|row| {
            self.start_read(
                encode_request(Operation::ListAccounts, &[[op.0, row as u64]]),
                Some(min_op),
            )
        });
        let mut pending_reads = VecDeque::from_iter(reads.by_ref().take(MAX_PENDING_READ_COUNT));
        let (mut pages, mut last_ops, mut min_op) = (Vec::new(), Vec::new(), min_op);
        while let Some(read) = pending_reads.pop_front() {
            let reply = read.await?;
            pending_reads.extend(reads.next());
            min_op = min_op.max(reply.op);
            last_ops.push(AccountPage::decode_op(&reply.body)?);
            pages.push(LaterPage { body: reply.body, changes: Default::default() });
        }
        // The first read also shows that no page has missed a deleted copy of its totals.
        let items = [&[first_row], &last_ops[..]].concat();
        let start_read = |first_op| {
            self.start_read(
                encode_query_at(Operation::ListPostings, first_op, &items),
                Some(min_op),
            )
        };
        let mut next_read = Some((op.0 + 1, start_read(op.0 + 1)));
        while let Some((first_op, read)) = next_read {
            let body = read.await?.body;
            let PostingPage { available_ops, next_op, postings } = PostingPage::decode(&body)?;
            check_availability(available_ops, first_op)?;
            next_read = last_ops
                .iter()
                .any(|&last_op| last_op >= next_op)
                .then(|| (next_op, start_read(next_op)));
            for posting in &postings {
                let page = pages.get_mut(posting.number as usize / (2 * PAGE_ACCOUNT_COUNT));
                page.ok_or(ReplyError::Malformed { size: body.len() })?.add_posting(posting);
            }
        }
        Ok(pages)
    }
}
