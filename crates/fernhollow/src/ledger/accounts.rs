//! The account table: two dense columns in creation order, and an index from ids to their rows.
//!
//! The columns are the state, and are the same on every replica. Only the totals change, so a
//! snapshot can share the other column. The index depends on the hash key, and a restore rebuilds it.

use std::{io, thread};

use zerocopy::FromZeros;

use crate::records::{Account, AccountState};
use crate::table::{
    AppendOnlyColumn, Column, HashIndex, IdHash, IdHasher, IndexPool, PrefetchQueue, SharedRows,
    prefetch,
};

/// A lookup is a chain of dependent misses: an index bucket, sometimes the next bucket, then a row. This
/// many lookups take each step together, and their cache lines stay in the L1 cache.
pub(super) const GROUP_SIZE: usize = 128;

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

/// What a transfer needs of an account.
#[derive(Clone, Copy)]
pub(super) struct FoundAccount {
    pub(super) row: AccountRow,
    pub(super) ledger: u32,
    pub(super) is_limited: bool,
}

pub(super) struct AccountTable {
    fields: AppendOnlyColumn<AccountFields>,
    totals: Column<Totals>,
    index: HashIndex,
    index_pool: IndexPool,
}

impl AccountTable {
    pub(super) fn new(capacity: usize) -> io::Result<Self> {
        let mut index_pool = IndexPool::new(capacity, 1)?;
        Ok(Self {
            fields: AppendOnlyColumn::new(capacity)?,
            totals: Column::new(capacity)?,
            index: HashIndex::new(&mut index_pool, capacity),
            index_pool,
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

    /// Stores the account of each of `ids` in `accounts`, and overlaps their cache misses.
    pub(super) fn find_accounts(
        &self,
        hasher: &IdHasher,
        ids: &[u128],
        accounts: &mut [Option<FoundAccount>],
        prefetches_totals: bool,
    ) {
        let (index, pool) = (&self.index, &self.index_pool);
        let prefetch_row = |row: AccountRow, queue: &mut PrefetchQueue| {
            let fields = self.fields.as_ptr().wrapping_add(row as usize);
            queue.push_address(fields);
            // A quarter of the rows end in the next cache line.
            queue.push_address(fields.wrapping_byte_add(size_of::<AccountFields>() - 1));
            if prefetches_totals {
                queue.push_address(self.totals.as_ptr().wrapping_add(row as usize));
            }
        };
        // The hash of each id, and a row whose id has that hash.
        let mut lookups = [(IdHash::default(), None); GROUP_SIZE];
        let queue = &mut PrefetchQueue::new();
        for (ids, accounts) in ids.chunks(GROUP_SIZE).zip(accounts.chunks_mut(GROUP_SIZE)) {
            let lookups = &mut lookups[..ids.len()];
            for ((hash, _), &id) in lookups.iter_mut().zip(ids) {
                *hash = hasher.hash_id(id);
                queue.push_address(index.locate_bucket(pool, *hash));
            }
            queue.issue_prefetches();
            for (hash, candidate) in lookups.iter_mut() {
                *candidate = index.probe_first_bucket(pool, *hash, queue, prefetch_row);
            }
            queue.issue_prefetches();
            for (hash, candidate) in lookups.iter_mut().filter(|lookup| lookup.1.is_none()) {
                *candidate = index.find_row(pool, *hash, |_| true);
                candidate.inspect(|&row| prefetch_row(row, queue));
            }
            queue.issue_prefetches();
            for ((account, &id), &(hash, candidate)) in accounts.iter_mut().zip(ids).zip(&*lookups)
            {
                *account = candidate.and_then(|row| self.confirm_account(id, hash, row));
            }
        }
    }

    /// Returns the account `id`, given a row whose id has the same `hash`.
    #[inline(always)]
    fn confirm_account(&self, id: u128, hash: IdHash, mut row: AccountRow) -> Option<FoundAccount> {
        if { self.get_fields(row).id } != id {
            row = self.find_row(id, hash)?;
        }
        let &AccountFields { ledger, flags, .. } = self.get_fields(row);
        let is_limited = flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0;
        Some(FoundAccount { row, ledger, is_limited })
    }

    /// Starts loading the index bucket of `hash`.
    #[inline(always)]
    pub(super) fn prefetch_bucket(&self, hash: IdHash) {
        prefetch(self.index.locate_bucket(&self.index_pool, hash));
    }

    /// Starts loading the totals of `row`, which need not exist.
    #[inline(always)]
    pub(super) fn prefetch_totals(&self, row: AccountRow) {
        prefetch(self.totals.as_ptr().wrapping_add(row as usize));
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
    fn get_fields(&self, row: AccountRow) -> &AccountFields {
        &self.fields[row as usize]
    }

    #[inline]
    pub(super) fn get_totals(&self, row: AccountRow) -> &Totals {
        &self.totals[row as usize]
    }

    #[inline]
    pub(super) fn get_totals_mut(&mut self, row: AccountRow) -> &mut Totals {
        &mut self.totals[row as usize]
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
