//! The account table: one row for each account, with its fields and totals, in a hash table by id.
//!
//! Where a row is depends on the hash key. What is the same on every replica is an account's *row
//! number*, its position in creation order, by which records and checkpoints name it.

use std::io;
use std::sync::{Arc, Mutex};

use memmap2::{MmapMut, MmapOptions};
use zerocopy::{FromBytes, FromZeros};

use crate::records::{Account, AccountState};
use crate::table::{KeyedRow, RowLoader, RowMap, Slot, prefetch};

/// The accounts whose fields a checkpoint stores in one chunk.
pub(super) const CHUNK_ACCOUNTS: usize = 40_000;
/// Indexes of an account's two totals, and of a transfer's two accounts.
pub(super) const DEBIT: usize = 0;
pub(super) const CREDIT: usize = 1;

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

#[derive(Clone, Copy, FromZeros)]
#[repr(C, packed(4))]
struct StoredAccount {
    id: u128,
    row: AccountRow,
    ledger: u32,
    code: u16,
    is_limited: bool,
    /// Whether a total has ever needed more than 64 bits.
    has_high_halves: bool,
    low_halves: [u64; 2],
}

impl KeyedRow for StoredAccount {
    #[inline(always)]
    fn get_id(&self) -> u128 {
        self.id
    }
}

impl StoredAccount {
    fn new(row: usize, &AccountFields { id, ledger, code, flags }: &AccountFields) -> Self {
        let is_limited = flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0;
        Self { id, row: row as AccountRow, ledger, code, is_limited, ..Self::new_zeroed() }
    }
}

/// The high 64 bits of both totals, by row number. Only the pages that are written take memory.
struct HighHalves(MmapMut);

impl HighHalves {
    const ROW_BYTES: usize = size_of::<[u64; 2]>();

    fn new(capacity: usize) -> io::Result<Self> {
        let size = capacity.max(1) * Self::ROW_BYTES;
        MmapOptions::new().len(size).no_reserve_swap().map_anon().map(Self)
    }

    fn get_halves(&self, row: AccountRow) -> [u64; 2] {
        let bytes = &self.0[row as usize * Self::ROW_BYTES..][..Self::ROW_BYTES];
        FromBytes::read_from_bytes(bytes).expect("the range has the size of a row")
    }

    /// Adds `difference` modulo 2^64 to the high half of a total of `account`.
    #[cold]
    fn add_difference(&mut self, account: &mut StoredAccount, side: usize, difference: u64) {
        account.has_high_halves = true;
        let bytes = &mut self.0[account.row as usize * Self::ROW_BYTES..][..Self::ROW_BYTES];
        let halves = <[u64; 2]>::mut_from_bytes(bytes).expect("a row is aligned");
        halves[side] = halves[side].wrapping_add(difference);
    }
}

/// What a transfer needs of an account.
#[derive(Clone, Copy)]
pub(super) struct FoundAccount {
    /// Valid until [`AccountTable::get_layout_version`] changes.
    pub(super) slot: Slot,
    pub(super) row: AccountRow,
    pub(super) ledger: u32,
    pub(super) is_limited: bool,
}

/// The fields of the latest accounts in creation order, in chunks of [`CHUNK_ACCOUNTS`].
#[derive(Default)]
pub(super) struct FieldChunks {
    pub(super) first_index: usize,
    pub(super) chunks: Vec<Arc<Vec<AccountFields>>>,
}

pub(super) struct AccountTable {
    rows: RowMap<StoredAccount>,
    high_halves: HighHalves,
    /// The chunks that were not full at the latest capture or restore.
    new_fields: FieldChunks,
}

impl AccountTable {
    pub(super) fn new(capacity: usize) -> io::Result<Self> {
        Ok(Self {
            rows: RowMap::new(capacity)?,
            high_halves: HighHalves::new(capacity)?,
            new_fields: FieldChunks::default(),
        })
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.rows.count_rows()
    }

    /// Returns a number that changes whenever rows move.
    pub(super) fn get_layout_version(&self) -> usize {
        self.rows.count_pages()
    }

    /// Returns the chunks of fields that were not full at the previous capture or restore.
    pub(super) fn capture_fields(&mut self) -> FieldChunks {
        let last_chunk = self.new_fields.chunks.last().filter(|chunk| chunk.len() < CHUNK_ACCOUNTS);
        let remainder = FieldChunks {
            first_index: self.count_accounts() / CHUNK_ACCOUNTS,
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
        load: impl FnOnce(&AccountLoader<'_, '_>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.new_fields.first_index = account_count / CHUNK_ACCOUNTS;
        self.new_fields.chunks.extend((!last_fields.is_empty()).then(|| last_fields.into()));
        let high_halves = &mut self.high_halves;
        self.rows.load_rows(account_count, |rows| {
            load(&AccountLoader { rows, high_halves: Mutex::new(high_halves) })
        })
    }

    /// Replaces `accounts` with the account of each of `ids`, and overlaps their cache misses.
    pub(super) fn find_accounts(&self, ids: &[u128], accounts: &mut Vec<Option<FoundAccount>>) {
        accounts.clear();
        self.rows.find_rows(ids, |found| {
            accounts.push(found.map(|(slot, &StoredAccount { row, ledger, is_limited, .. })| {
                FoundAccount { slot, row, ledger, is_limited }
            }));
        });
    }

    /// Starts loading what [`AccountTable::find_account`] reads first.
    #[inline(always)]
    pub(super) fn prefetch_account(&self, id: u128) {
        self.rows.prefetch_tags(id);
    }

    /// Starts loading the totals in `slot`.
    #[inline(always)]
    pub(super) fn prefetch_totals(&self, slot: Slot, side: usize) {
        let offset = std::mem::offset_of!(StoredAccount, low_halves) + side * size_of::<u64>();
        prefetch(self.rows.locate_row(slot).wrapping_byte_add(offset));
    }

    pub(super) fn find_account(&self, id: u128) -> Option<Account> {
        self.rows.find_row(id).map(|slot| self.get_state(slot).account)
    }

    /// Adds a valid account whose id is not in the table.
    pub(super) fn insert_account(&mut self, account: &Account) {
        let &Account { id, ledger, code, flags, .. } = account;
        let (row, fields) = (self.count_accounts(), AccountFields { id, ledger, code, flags });
        self.rows.insert_row(&StoredAccount::new(row, &fields));
        let chunks = &mut self.new_fields.chunks;
        if row.is_multiple_of(CHUNK_ACCOUNTS) {
            chunks.push(Vec::with_capacity(CHUNK_ACCOUNTS).into());
        }
        // This copies a chunk that a snapshot shares.
        Arc::make_mut(chunks.last_mut().expect("the last chunk is not full")).push(fields);
    }

    #[inline(always)]
    pub(super) fn get_totals(&self, slot: Slot) -> Totals {
        let &StoredAccount { row, has_high_halves, low_halves, .. } = &self.rows[slot];
        let high_halves = if has_high_halves { self.high_halves.get_halves(row) } else { [0; 2] };
        let join_halves = |side| u128::from(high_halves[side]) << 64 | u128::from(low_halves[side]);
        Totals { debits: join_halves(DEBIT), credits: join_halves(CREDIT) }
    }

    /// Adds `amount` modulo 2^128 to a total, so that the negation of an amount undoes it.
    #[inline(always)]
    pub(super) fn add_amount(&mut self, slot: Slot, side: usize, amount: u128) {
        let account = &mut self.rows[slot];
        let sum = u128::from(account.low_halves[side]).wrapping_add(amount);
        account.low_halves[side] = sum as u64;
        if sum >> 64 != 0 {
            self.high_halves.add_difference(account, side, (sum >> 64) as u64);
        }
    }

    pub(super) fn get_state(&self, slot: Slot) -> AccountState {
        let &StoredAccount { id, ledger, code, is_limited, .. } = &self.rows[slot];
        let flags = u16::from(is_limited) * Account::DEBITS_MUST_NOT_EXCEED_CREDITS;
        let Totals { debits, credits } = self.get_totals(slot);
        AccountState { account: Account { id, ledger, code, flags, reserved: 0 }, debits, credits }
    }
}

/// Inserts the accounts of [`AccountTable::load_accounts`], from any number of threads.
pub(super) struct AccountLoader<'a, 'b> {
    rows: RowLoader<'a, StoredAccount>,
    high_halves: Mutex<&'b mut HighHalves>,
}

impl AccountLoader<'_, '_> {
    /// Adds the accounts with consecutive row numbers from `first_row` on.
    pub(super) fn insert_accounts(
        &self,
        first_row: usize,
        fields: &[AccountFields],
        totals: &[Totals],
    ) {
        let build_account = |(row, (fields, totals)): (usize, (_, &Totals))| {
            let mut account = StoredAccount::new(row, fields);
            for (side, total) in [(DEBIT, totals.debits), (CREDIT, totals.credits)] {
                account.low_halves[side] = total as u64;
                if total >> 64 != 0 {
                    let mut halves = self.high_halves.lock().expect("no load thread has panicked");
                    halves.add_difference(&mut account, side, (total >> 64) as u64);
                }
            }
            account
        };
        let accounts: Vec<_> =
            (first_row..).zip(fields.iter().zip(totals)).map(build_account).collect();
        self.rows.insert_rows(&accounts);
    }
}
