//! The account table: two dense columns in creation order, and an index from ids to their rows.
//!
//! The columns are the state, and are the same on every replica. Only the totals change, so a
//! snapshot can share the other column. The index depends on the hash key, and a restore rebuilds it.

use std::{io, thread};

use zerocopy::FromZeros;

use crate::records::{Account, AccountState};
use crate::table::{
    AppendOnlyColumn, Column, HashIndex, IdHash, IdHasher, IndexPool, PrefetchQueue, SharedRows,
};

/// The number of postings whose totals are prefetched together.
const POSTING_GROUP_SIZE: usize = 256;

/// The position of an account in creation order.
pub(super) type AccountRow = u32;

/// The immutable fields of an account, in 24 bytes.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, packed(8))]
pub(super) struct AccountFields {
    pub(super) id: u128,
    pub(super) ledger: u32,
    pub(super) code: u16,
    pub(super) flags: u16,
}

#[derive(Clone, Copy, FromZeros)]
pub(super) struct Totals {
    pub(super) debits: u128,
    pub(super) credits: u128,
}

#[derive(Clone, Copy)]
pub(super) struct FoundAccount {
    pub(super) fields: AccountFields,
    pub(super) row: AccountRow,
}

impl FoundAccount {
    #[inline(always)]
    pub(super) fn is_limited(&self) -> bool {
        self.fields.flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0
    }
}

/// An amount to add to one of the totals of an account.
#[derive(Clone, Copy)]
pub(super) struct Posting {
    pub(super) row: AccountRow,
    pub(super) is_debit: bool,
    pub(super) amount: u64,
}

/// A lookup on its way through the stages of the pipeline.
#[derive(Clone, Copy, Default)]
pub(super) struct AccountLookup {
    pub(super) hash: IdHash,
    /// A row whose id has `hash`.
    candidate: Option<AccountRow>,
    skips_totals: bool,
}

impl AccountLookup {
    /// Returns a lookup that loads only the account's fields.
    #[inline(always)]
    pub(super) fn without_totals(self) -> Self {
        Self { skips_totals: true, ..self }
    }
}

pub(super) struct AccountTable {
    fields: AppendOnlyColumn<AccountFields>,
    totals: Column<Totals>,
    index: HashIndex,
    index_pool: IndexPool,
    /// Postings of the current request that are not yet in `totals`.
    deferred_postings: Vec<Posting>,
}

impl AccountTable {
    pub(super) fn new(capacity: usize) -> io::Result<Self> {
        let mut index_pool = IndexPool::new(capacity, 1)?;
        Ok(Self {
            fields: AppendOnlyColumn::new(capacity)?,
            totals: Column::new(capacity)?,
            index: HashIndex::new(&mut index_pool, capacity),
            index_pool,
            deferred_postings: Vec::new(),
        })
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.fields.len()
    }

    /// Returns the fields of the current accounts, for another thread.
    pub(super) fn share_fields(&self) -> SharedRows<AccountFields> {
        self.fields.share_rows()
    }

    /// Fills an empty table with `account_count` accounts. The two columns are loaded in parallel with
    /// each other and with the work on the index. After an error, the table must not be used.
    pub(super) fn load_accounts<E: Send>(
        &mut self,
        account_count: usize,
        hasher: &IdHasher,
        load_fields: impl FnOnce(&mut [AccountFields]) -> Result<(), E> + Send,
        load_totals: impl FnOnce(&mut [Totals]) -> Result<(), E> + Send,
    ) -> Result<(), E> {
        let Self { fields, totals, index, index_pool, .. } = self;
        // Memory is committed one table after the other, while the earlier tables are being read.
        let fields = fields.append_rows(account_count);
        thread::scope(|scope| {
            let fields_thread = scope.spawn(|| load_fields(fields).map(|()| fields));
            let totals = totals.append_rows(account_count);
            let totals_thread = scope.spawn(|| load_totals(totals));
            index.reserve_entries(index_pool, account_count);
            let fields = fields_thread.join().expect("load_fields panicked")?;
            index.insert_rows(index_pool, fields.iter().map(|account| hasher.hash_id(account.id)));
            totals_thread.join().expect("load_totals panicked")
        })
    }

    /// The first stage of a lookup: starts loading the index bucket.
    #[inline(always)]
    pub(super) fn begin_lookup(&self, hash: IdHash, queue: &mut PrefetchQueue) -> AccountLookup {
        self.index.prefetch_bucket(&self.index_pool, hash, queue);
        AccountLookup { hash, ..AccountLookup::default() }
    }

    /// The second stage: reads the bucket, and starts loading the row or the next bucket.
    #[inline(always)]
    pub(super) fn probe_first_bucket(&self, lookup: &mut AccountLookup, queue: &mut PrefetchQueue) {
        lookup.candidate =
            self.index.probe_first_bucket(&self.index_pool, lookup.hash, queue, |row, queue| {
                self.prefetch_row(row, lookup.skips_totals, queue)
            });
    }

    /// The third stage, for the few accounts that are not in their first bucket.
    #[inline(always)]
    pub(super) fn probe_later_buckets(
        &self,
        lookup: &mut AccountLookup,
        queue: &mut PrefetchQueue,
    ) {
        if lookup.candidate.is_none() {
            lookup.candidate = self.index.find_row(&self.index_pool, lookup.hash, |row| {
                self.prefetch_row(row, lookup.skips_totals, queue);
                true
            });
        }
    }

    /// The last stage: returns the account `id`. No account may have been created since the second.
    #[inline(always)]
    pub(super) fn finish_lookup(&self, id: u128, lookup: &AccountLookup) -> Option<FoundAccount> {
        let mut row = lookup.candidate?;
        if { self.get_fields(row).id } != id {
            row = self.find_row(id, lookup.hash)?;
        }
        Some(FoundAccount { fields: *self.get_fields(row), row })
    }

    #[inline(always)]
    pub(super) fn prefetch_totals(&self, row: AccountRow, queue: &mut PrefetchQueue) {
        queue.push_address(self.totals.as_ptr().wrapping_add(row as usize));
    }

    #[inline(always)]
    fn prefetch_row(&self, row: AccountRow, skips_totals: bool, queue: &mut PrefetchQueue) {
        let fields = self.fields.as_ptr().wrapping_add(row as usize);
        queue.push_address(fields);
        // A quarter of the rows end in the next cache line.
        queue.push_address(fields.wrapping_byte_add(size_of::<AccountFields>() - 1));
        if !skips_totals {
            self.prefetch_totals(row, queue);
        }
    }

    pub(super) fn find_row(&self, id: u128, hash: IdHash) -> Option<AccountRow> {
        self.index.find_row(&self.index_pool, hash, |row| { self.get_fields(row).id } == id)
    }

    /// Adds an account whose id is not in the table.
    pub(super) fn insert_account(&mut self, account: &Account, hash: IdHash) {
        let &Account { id, ledger, code, flags, .. } = account;
        let row = self.count_accounts();
        self.fields.append_rows(1)[0] = AccountFields { id, ledger, code, flags };
        self.totals.append_rows(1);
        self.index.insert_row(&mut self.index_pool, hash, row as AccountRow);
    }

    #[inline]
    pub(super) fn get_fields(&self, row: AccountRow) -> &AccountFields {
        &self.fields[row as usize]
    }

    #[inline]
    pub(super) fn get_totals(&self, row: AccountRow) -> &Totals {
        &self.totals[row as usize]
    }

    /// No total can overflow, because the caller has checked the sum of all amounts.
    #[inline]
    pub(super) fn apply_posting(&mut self, Posting { row, is_debit, amount }: Posting) {
        let totals = &mut self.totals[row as usize];
        let total = if is_debit { &mut totals.debits } else { &mut totals.credits };
        *total =
            total.checked_add(amount.into()).expect("a total is at most the sum of all amounts");
    }

    #[inline]
    pub(super) fn defer_posting(&mut self, posting: Posting) {
        self.deferred_postings.push(posting);
    }

    pub(super) fn apply_deferred_postings(&mut self) {
        if self.deferred_postings.is_empty() {
            return;
        }
        let (mut postings, mut queue) =
            (std::mem::take(&mut self.deferred_postings), PrefetchQueue::new());
        for group in postings.chunks(POSTING_GROUP_SIZE) {
            group.iter().for_each(|posting| self.prefetch_totals(posting.row, &mut queue));
            queue.issue_prefetches();
            group.iter().for_each(|&posting| self.apply_posting(posting));
        }
        postings.clear();
        self.deferred_postings = postings;
    }

    pub(super) fn get_account(&self, row: AccountRow) -> Account {
        let &AccountFields { id, ledger, code, flags } = self.get_fields(row);
        Account { id, ledger, code, flags, reserved: 0 }
    }

    pub(super) fn get_state(&self, row: AccountRow) -> AccountState {
        let &Totals { debits, credits } = self.get_totals(row);
        AccountState { account: self.get_account(row), debits, credits }
    }
}
