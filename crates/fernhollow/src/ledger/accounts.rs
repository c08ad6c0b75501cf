//! The immutable fields of the accounts, in a hash table by id that other threads can search.
//!
//! Where an account is in that table depends on the hash key. What is the same on every replica is its
//! *row*, its position in creation order, by which totals, records and checkpoints name it.

use std::io;
use std::sync::{Arc, RwLock, RwLockWriteGuard};

use zerocopy::FromZeros;

use crate::records::Account;
use crate::table::{KeyedRow, RowLoader, RowMap};

/// The accounts whose fields a checkpoint stores in one chunk.
pub(super) const CHUNK_ACCOUNTS: usize = 40_000;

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

impl AccountFields {
    pub(super) fn to_account(self) -> Account {
        let Self { id, ledger, code, flags } = self;
        Account { id, ledger, code, flags, reserved: 0 }
    }
}

#[derive(Clone, Copy, FromZeros)]
pub(super) struct StoredAccount {
    pub(super) fields: AccountFields,
    pub(super) row: AccountRow,
}

impl KeyedRow for StoredAccount {
    #[inline(always)]
    fn get_id(&self) -> u128 {
        self.fields.id
    }
}

/// The accounts by id. A clone shares them, and sees those that are created later.
#[derive(Clone)]
pub(super) struct AccountDirectory(Arc<RwLock<RowMap<StoredAccount>>>);

impl AccountDirectory {
    /// Calls `visit` with the account of each of `ids` in order, and overlaps their cache misses.
    #[inline]
    pub(super) fn find_accounts(&self, ids: &[u128], visit: impl FnMut(Option<&StoredAccount>)) {
        self.0.read().expect("no insertion has panicked").find_rows(ids, visit);
    }

    fn lock_for_insertion(&self) -> RwLockWriteGuard<'_, RowMap<StoredAccount>> {
        self.0.write().expect("no insertion has panicked")
    }
}

/// The fields of the latest accounts in creation order. All chunks but the last have
/// [`CHUNK_ACCOUNTS`] accounts.
#[derive(Default)]
pub(super) struct FieldChunks {
    pub(super) first_index: usize,
    pub(super) chunks: Vec<Vec<AccountFields>>,
}

pub(super) struct AccountTable {
    directory: AccountDirectory,
    account_count: usize,
    /// The chunks that were not full at the latest capture or restore.
    new_fields: FieldChunks,
}

impl AccountTable {
    pub(super) fn new(capacity: usize) -> io::Result<Self> {
        let directory = AccountDirectory(Arc::new(RowMap::new(capacity)?.into()));
        Ok(Self { directory, account_count: 0, new_fields: FieldChunks::default() })
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.account_count
    }

    pub(super) fn get_directory(&self) -> &AccountDirectory {
        &self.directory
    }

    /// Returns the chunks that have changed since the previous capture or restore, which had
    /// `stored_count` accounts. Copies at most one of them.
    pub(super) fn capture_fields(&mut self, stored_count: usize) -> FieldChunks {
        if self.account_count == stored_count {
            return FieldChunks::default();
        }
        let last_chunk = self.new_fields.chunks.last().filter(|chunk| chunk.len() < CHUNK_ACCOUNTS);
        let remainder = FieldChunks {
            first_index: self.account_count / CHUNK_ACCOUNTS,
            chunks: last_chunk.cloned().into_iter().collect(),
        };
        std::mem::replace(&mut self.new_fields, remainder)
    }

    /// Fills an empty table with the `account_count` accounts that `load` passes to the loader.
    /// `last_fields` are those after the last full chunk. After an error, the table must not be used.
    pub(super) fn load_accounts<E>(
        &mut self,
        account_count: usize,
        last_fields: Vec<AccountFields>,
        load: impl FnOnce(RowLoader<'_, StoredAccount>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.account_count = account_count;
        self.new_fields.first_index = account_count / CHUNK_ACCOUNTS;
        self.new_fields.chunks.extend((!last_fields.is_empty()).then_some(last_fields));
        self.directory.lock_for_insertion().load_rows(account_count, load)
    }

    /// Waits for the lookups that other threads have begun, and blocks further ones.
    pub(super) fn begin_insertions(&mut self) -> AccountInserter<'_> {
        let Self { directory, account_count, new_fields } = self;
        AccountInserter { rows: directory.lock_for_insertion(), account_count, new_fields }
    }
}

pub(super) struct AccountInserter<'a> {
    rows: RwLockWriteGuard<'a, RowMap<StoredAccount>>,
    account_count: &'a mut usize,
    new_fields: &'a mut FieldChunks,
}

impl AccountInserter<'_> {
    pub(super) fn count_accounts(&self) -> usize {
        *self.account_count
    }

    /// Loads what finding and inserting `ids` will need.
    pub(super) fn prefetch_accounts(&self, ids: impl Iterator<Item = u128>) {
        self.rows.prefetch_insertions(ids);
    }

    pub(super) fn find_account(&self, id: u128) -> Option<Account> {
        self.rows.find_row(id).map(|account| account.fields.to_account())
    }

    /// Adds an account whose id is not in the table.
    pub(super) fn insert_account(&mut self, account: &Account) {
        let &Account { id, ledger, code, flags, .. } = account;
        let (row, fields) = (*self.account_count, AccountFields { id, ledger, code, flags });
        self.rows.insert_row(&StoredAccount { fields, row: row as AccountRow });
        let chunks = &mut self.new_fields.chunks;
        if row.is_multiple_of(CHUNK_ACCOUNTS) {
            chunks.push(Vec::with_capacity(CHUNK_ACCOUNTS));
        }
        chunks.last_mut().expect("the last chunk is not full").push(fields);
        *self.account_count += 1;
    }
}
