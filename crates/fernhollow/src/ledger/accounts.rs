//! What a transfer needs of each account, in a hash table by id that other threads can search.
//!
//! Where an account is in that table depends on the hash key. What is the same on every replica is its
//! *row*, its position in creation order, by which totals, records and checkpoints name it.

use std::io;
use std::sync::{Arc, RwLock, RwLockWriteGuard};

use zerocopy::FromZeros;

use super::account_fields::{FieldAppender, FieldTable};
use super::user_data::UserDataTable;
use crate::records::Account;
use crate::table::{KeyedRow, RowLoader, RowMap};

/// The position of an account in creation order.
pub(super) type AccountRow = u32;

/// A row leaves one bit of its integer unused. This many accounts would take 150 GB of memory.
pub(super) const MAX_ACCOUNT_COUNT: u32 = 1 << 31;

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
    /// Returns whether the debits must not exceed the credits, or the reverse.
    #[inline(always)]
    pub(super) fn has_limit(&self) -> bool {
        self.flags & Account::LIMIT_FLAGS != 0
    }

    pub(super) fn to_account(self, user_data: u64) -> Account {
        let Self { id, ledger, code, flags } = self;
        Account { id, ledger, code, flags, user_data }
    }
}

/// An entry of the hash table, in 24 bytes. The [`FieldTable`] has all fields.
#[derive(Clone, Copy, FromZeros)]
#[repr(C, packed(8))]
pub(super) struct StoredAccount {
    id: u128,
    pub(super) ledger: u32,
    /// The row, and below it [`AccountFields::has_limit`].
    row_and_limit: u32,
}

impl StoredAccount {
    #[inline(always)]
    pub(super) fn new(fields: AccountFields, row: AccountRow) -> Self {
        Self {
            id: fields.id,
            ledger: fields.ledger,
            row_and_limit: row << 1 | u32::from(fields.has_limit()),
        }
    }

    #[inline(always)]
    pub(super) fn get_row(&self) -> AccountRow {
        self.row_and_limit >> 1
    }

    #[inline(always)]
    pub(super) fn is_limited(&self) -> bool {
        self.row_and_limit & 1 != 0
    }
}

impl KeyedRow for StoredAccount {
    #[inline(always)]
    fn get_id(&self) -> u128 {
        self.id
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

    /// Fills an empty directory with the `account_count` accounts that `load` passes to the loader. If
    /// that passes fewer, the directory must not be used.
    pub(super) fn load_accounts(
        &self,
        account_count: usize,
        load: impl FnOnce(&RowLoader<'_, StoredAccount>),
    ) -> io::Result<()> {
        self.lock_for_insertion().begin_load(account_count).map(|loader| load(&loader))
    }

    pub(super) fn is_same_table(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    fn lock_for_insertion(&self) -> RwLockWriteGuard<'_, RowMap<StoredAccount>> {
        self.0.write().expect("no insertion has panicked")
    }
}

pub(super) struct AccountTable {
    directory: AccountDirectory,
    fields: FieldTable,
    user_data: UserDataTable,
}

impl AccountTable {
    pub(super) fn new() -> io::Result<Self> {
        let directory = AccountDirectory(Arc::new(RowMap::new()?.into()));
        Ok(Self { directory, fields: FieldTable::default(), user_data: UserDataTable::default() })
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.fields.count_accounts()
    }

    pub(super) fn get_directory(&self) -> &AccountDirectory {
        &self.directory
    }

    pub(super) fn get_fields(&self) -> &FieldTable {
        &self.fields
    }

    pub(super) fn get_user_data(&self) -> &UserDataTable {
        &self.user_data
    }

    /// Returns an account that exists.
    pub(super) fn get_account(&self, row: AccountRow) -> Account {
        self.fields.get_fields(row).to_account(self.user_data.get_value(row))
    }

    /// Sets the `fields` of the accounts that were [loaded](AccountDirectory::load_accounts).
    pub(super) fn restore_fields(&mut self, fields: FieldTable, user_data: UserDataTable) {
        (self.fields, self.user_data) = (fields, user_data);
    }

    /// Waits for the lookups that other threads have begun, and blocks further ones.
    pub(super) fn begin_insertions(&mut self) -> AccountInserter<'_> {
        AccountInserter {
            rows: self.directory.lock_for_insertion(),
            fields: self.fields.begin_appends(),
            user_data: &mut self.user_data,
        }
    }
}

pub(super) struct AccountInserter<'a> {
    rows: RwLockWriteGuard<'a, RowMap<StoredAccount>>,
    fields: FieldAppender<'a>,
    user_data: &'a mut UserDataTable,
}

impl AccountInserter<'_> {
    pub(super) fn count_accounts(&self) -> usize {
        self.fields.count_accounts()
    }

    /// Loads what finding and inserting `ids` will need.
    pub(super) fn prefetch_accounts(&self, ids: impl Iterator<Item = u128>) {
        self.rows.prefetch_insertions(ids);
    }

    pub(super) fn find_account(&self, id: u128) -> Option<Account> {
        let row = self.rows.find_row(id)?.get_row();
        Some(self.fields.get_fields(row).to_account(self.user_data.get_value(row)))
    }

    /// Adds an account whose id is not in the table, and returns its row.
    pub(super) fn insert_account(&mut self, account: &Account) -> AccountRow {
        let &Account { id, ledger, code, flags, user_data } = account;
        let (row, fields) =
            (self.count_accounts() as AccountRow, AccountFields { id, ledger, code, flags });
        self.rows.insert_row(&StoredAccount::new(fields, row));
        self.fields.append_fields(fields);
        self.user_data.append_value(row, user_data);
        row
    }
}
