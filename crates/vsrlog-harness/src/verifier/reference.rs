//! The reference ledger: the rules of `docs/ledger.md`, written from that page alone and in its
//! order, so that a mistake in the real ledger is unlikely to be repeated here.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use super::table::{IdTable, Row};
use crate::records::{
    Account, AccountResult, AccountState, Batch, Summary, Transfer, TransferResult,
};

const MAX_ACCOUNT_COUNT: usize = 500_000_000;
const ID_BUDGET: usize = 13_000_000_000;
const PERIOD_MS: u64 = 4096;
const WINDOW_PAST_MS: u64 = 86_400_000;
const WINDOW_FUTURE_MS: u64 = 60_000;

/// Enough items to overlap their cache misses, and few enough that their pages stay in the TLB.
pub(super) const PREFETCH_ITEM_COUNT: usize = 64;

impl Row for AccountState {
    fn get_id(&self) -> u128 {
        self.account.id
    }
}

/// Packed to 24 bytes, because there are 40 million.
#[repr(Rust, packed(8))]
struct RememberedId {
    id: u128,
    /// [`FAILED`], or the fingerprint of a transfer whose result was `ok`.
    fingerprint: u64,
}

const FAILED: u64 = 0;

impl Row for RememberedId {
    fn get_id(&self) -> u128 {
        self.id
    }
}

/// Never [`FAILED`]. Two different transfers are taken as equal with a probability of 2^-63.
fn compute_fingerprint(transfer: &Transfer) -> u64 {
    FixedState::default().hash_one(transfer) | 1
}

fn get_id_time_ms(transfer: &Transfer) -> u64 {
    (transfer.id >> 80) as u64
}

/// A single-threaded, in-memory ledger.
pub struct ReferenceLedger {
    accounts: IdTable<AccountState>,
    ids_by_period: BTreeMap<u64, IdTable<RememberedId>>,
    /// The last forgotten table. Reusing it is much cheaper than faulting in new memory.
    spare_ids: IdTable<RememberedId>,
    id_budget: usize,
    remembered_id_count: usize,
    window_start_ms: u64,
    window_end_ms: u64,
    total_debits: u128,
    batch_count: u64,
    transfer_count: u64,
    ok_transfer_count: u64,
}

impl Default for ReferenceLedger {
    fn default() -> Self {
        Self::with_id_budget(ID_BUDGET)
    }
}

impl ReferenceLedger {
    /// Creates an empty ledger that remembers at most `id_budget` transfer ids.
    pub fn with_id_budget(id_budget: usize) -> Self {
        Self {
            accounts: IdTable::default(),
            ids_by_period: BTreeMap::new(),
            spare_ids: IdTable::default(),
            id_budget,
            remembered_id_count: 0,
            window_start_ms: 0,
            window_end_ms: 0,
            total_debits: 0,
            batch_count: 0,
            transfer_count: 0,
            ok_transfer_count: 0,
        }
    }

    /// Applies a batch of 1 to 8,000 items at the log time `timestamp_ns`, and appends the result
    /// code of each item to `result_codes`.
    pub fn apply_batch(&mut self, batch: &Batch, timestamp_ns: u64, result_codes: &mut Vec<u8>) {
        match batch {
            Batch::Accounts(accounts) => {
                for group in accounts.chunks(PREFETCH_ITEM_COUNT) {
                    group.iter().for_each(|account| self.accounts.prefetch_slot(account.id));
                    result_codes.extend(group.iter().map(|item| self.create_account(item) as u8));
                }
            }
            Batch::Transfers(transfers) => {
                self.move_window(timestamp_ns / 1_000_000, transfers.len());
                self.batch_count += 1;
                self.transfer_count += transfers.len() as u64;
                for group in transfers.chunks(PREFETCH_ITEM_COUNT) {
                    self.prefetch_transfers(group.iter());
                    result_codes.extend(group.iter().map(|item| self.create_transfer(item) as u8));
                }
            }
        }
    }

    /// Returns the account with `id`, if there is one.
    pub fn lookup_account(&self, id: u128) -> Option<AccountState> {
        self.accounts.find_row(id).copied()
    }

    /// Computes the summary from the balance of every account.
    pub fn compute_summary(&self) -> Summary {
        let accounts = self.accounts.get_rows();
        Summary {
            total_debits: accounts.iter().map(|state| state.debits).sum(),
            total_credits: accounts.iter().map(|state| state.credits).sum(),
            account_count: accounts.len() as u64,
            batch_count: self.batch_count,
            transfer_count: self.transfer_count,
            ok_transfer_count: self.ok_transfer_count,
            remembered_id_count: self.remembered_id_count as u64,
            balance_digest: compute_balance_digest(accounts),
        }
    }

    /// Loads what `transfers` will access into the cache. It has no other effect.
    pub(super) fn prefetch_transfers<'a>(
        &self,
        transfers: impl Iterator<Item = &'a Transfer> + Clone,
    ) {
        for transfer in transfers.clone() {
            self.accounts.prefetch_slot(transfer.debit_account_id);
            self.accounts.prefetch_slot(transfer.credit_account_id);
            if let Some(ids) = self.ids_by_period.get(&(get_id_time_ms(transfer) / PERIOD_MS)) {
                ids.prefetch_slot(transfer.id);
            }
        }
        for transfer in transfers {
            self.accounts.prefetch_row(transfer.debit_account_id);
            self.accounts.prefetch_row(transfer.credit_account_id);
        }
    }

    fn create_account(&mut self, account: &Account) -> AccountResult {
        if account.id == 0 {
            return AccountResult::IdMustNotBeZero;
        }
        if account.flags & !Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0 {
            return AccountResult::ReservedField;
        }
        match self.accounts.find_row(account.id) {
            Some(existing) if existing.account == *account => AccountResult::Exists,
            Some(_) => AccountResult::ExistsWithDifferentFields,
            None if self.accounts.get_rows().len() >= MAX_ACCOUNT_COUNT => {
                AccountResult::AccountLimitReached
            }
            None => {
                self.accounts.insert_row(AccountState { account: *account, debits: 0, credits: 0 });
                AccountResult::Ok
            }
        }
    }

    fn move_window(&mut self, now_ms: u64, item_count: usize) {
        self.window_end_ms = now_ms + WINDOW_FUTURE_MS;
        self.window_start_ms = self.window_start_ms.max(now_ms.saturating_sub(WINDOW_PAST_MS));
        while let Some(lowest) = self.ids_by_period.first_entry() {
            let period = *lowest.key();
            if period >= self.window_start_ms / PERIOD_MS {
                if self.remembered_id_count + item_count <= self.id_budget {
                    break;
                }
                self.window_start_ms = (period + 1) * PERIOD_MS;
            }
            self.spare_ids = lowest.remove();
            self.remembered_id_count -= self.spare_ids.get_rows().len();
            self.spare_ids.clear_rows();
        }
    }

    fn create_transfer(&mut self, transfer: &Transfer) -> TransferResult {
        let id_time_ms = get_id_time_ms(transfer);
        if id_time_ms < self.window_start_ms || id_time_ms > self.window_end_ms {
            return TransferResult::IdOutOfWindow;
        }
        let (period, fingerprint) = (id_time_ms / PERIOD_MS, compute_fingerprint(transfer));
        let remembered = self.ids_by_period.get(&period).and_then(|ids| ids.find_row(transfer.id));
        match remembered.map(|remembered| remembered.fingerprint) {
            Some(FAILED) => return TransferResult::IdAlreadyFailed,
            Some(first) if first == fingerprint => return TransferResult::Exists,
            Some(_) => return TransferResult::ExistsWithDifferentFields,
            None => {}
        }
        let result = self.move_money(transfer);
        let fingerprint = if result == TransferResult::Ok { fingerprint } else { FAILED };
        let ids =
            self.ids_by_period.entry(period).or_insert_with(|| std::mem::take(&mut self.spare_ids));
        ids.insert_row(RememberedId { id: transfer.id, fingerprint });
        self.remembered_id_count += 1;
        result
    }

    fn move_money(&mut self, transfer: &Transfer) -> TransferResult {
        if transfer.flags != 0 {
            return TransferResult::ReservedFlag;
        }
        if transfer.debit_account_id == transfer.credit_account_id {
            return TransferResult::AccountsMustBeDifferent;
        }
        if transfer.amount == 0 {
            return TransferResult::AmountMustNotBeZero;
        }
        let Some(debit_index) = self.accounts.find_index(transfer.debit_account_id) else {
            return TransferResult::DebitAccountNotFound;
        };
        let Some(credit_index) = self.accounts.find_index(transfer.credit_account_id) else {
            return TransferResult::CreditAccountNotFound;
        };
        let rows = self.accounts.get_rows();
        let (payer, payee) = (&rows[debit_index], &rows[credit_index]);
        if payer.account.ledger != transfer.ledger || payee.account.ledger != transfer.ledger {
            return TransferResult::LedgerMismatch;
        }
        let amount = u128::from(transfer.amount);
        // No account's total exceeds this sum, so the additions below cannot overflow.
        let Some(total_debits) = self.total_debits.checked_add(amount) else {
            return TransferResult::Overflow;
        };
        if payer.account.flags & Account::DEBITS_MUST_NOT_EXCEED_CREDITS != 0
            && payer.debits + amount > payer.credits
        {
            return TransferResult::ExceedsCredits;
        }
        self.total_debits = total_debits;
        self.accounts.get_row_mut(debit_index).debits += amount;
        self.accounts.get_row_mut(credit_index).credits += amount;
        self.ok_transfer_count += 1;
        TransferResult::Ok
    }
}

/// Computes the `balance_digest` of `accounts`. The digests of disjoint sets add, modulo 2^64.
pub fn compute_balance_digest(accounts: &[AccountState]) -> u64 {
    fn mix_bits(value: u64) -> u64 {
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    }
    accounts.iter().fold(0, |digest: u64, state| {
        let id = state.account.id;
        let weight = mix_bits(id as u64 ^ mix_bits((id >> 64) as u64)) | 1;
        let totals = 1_u64
            .wrapping_add((state.debits as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
            .wrapping_add((state.credits as u64).wrapping_mul(0xc2b2_ae3d_27d4_eb4f));
        digest.wrapping_add(weight.wrapping_mul(totals))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 1_000_000 * PERIOD_MS;

    fn create_ledger(id_budget: usize) -> ReferenceLedger {
        let mut ledger = ReferenceLedger::with_id_budget(id_budget);
        let accounts = [(1, 840, 0), (2, 840, 1), (3, 978, 0)].map(|(id, ledger, flags)| Account {
            id,
            ledger,
            code: 0,
            flags,
        });
        ledger.apply_batch(&Batch::Accounts(accounts.into()), 0, &mut Vec::new());
        ledger
    }

    fn create_transfer(id_time_ms: u64, number: u128) -> Transfer {
        let id = u128::from(id_time_ms) << 80 | number;
        let (debit_account_id, credit_account_id) = (1, 2);
        Transfer {
            id,
            debit_account_id,
            credit_account_id,
            amount: 5,
            ledger: 840,
            code: 0,
            flags: 0,
        }
    }

    fn apply_transfer(ledger: &mut ReferenceLedger, now_ms: u64, item: Transfer) -> TransferResult {
        let mut codes = Vec::new();
        ledger.apply_batch(&Batch::Transfers(vec![item]), now_ms * 1_000_000, &mut codes);
        TransferResult::decode_code(codes[0]).unwrap()
    }

    #[test]
    fn first_matching_condition_decides_an_account() {
        let mut ledger = create_ledger(ID_BUDGET);
        for (id, code, flags, expected) in [
            (0, 0, 2, AccountResult::IdMustNotBeZero),
            (1, 0, 2, AccountResult::ReservedField),
            (1, 0, 0, AccountResult::Exists),
            (1, 9, 0, AccountResult::ExistsWithDifferentFields),
            (4, 9, 1, AccountResult::Ok),
        ] {
            assert_eq!(ledger.create_account(&Account { id, ledger: 840, code, flags }), expected);
        }
        assert_eq!(ledger.compute_summary().account_count, 4);
    }

    #[test]
    fn first_matching_condition_decides_a_transfer_and_its_retry() {
        use TransferResult::*;
        let mut ledger = create_ledger(ID_BUDGET);
        let cases = [
            (8, 8, 0, 1, ReservedFlag),
            (8, 8, 0, 0, AccountsMustBeDifferent),
            (8, 9, 0, 0, AmountMustNotBeZero),
            (8, 9, 5, 0, DebitAccountNotFound),
            (3, 9, 5, 0, CreditAccountNotFound),
            (2, 3, 5, 0, LedgerMismatch),
            (3, 1, 5, 0, LedgerMismatch),
            (1, 2, 5, 0, Ok),
            (2, 1, 6, 0, ExceedsCredits),
            (2, 1, 5, 0, Ok),
            (2, 1, 1, 0, ExceedsCredits),
        ];
        for (number, (debit_account_id, credit_account_id, amount, flags, expected)) in
            (0..).zip(cases)
        {
            let valid = create_transfer(NOW_MS, number);
            let transfer = Transfer { debit_account_id, credit_account_id, amount, flags, ..valid };
            let results = [transfer, transfer, Transfer { code: 1, ..valid }]
                .map(|transfer| apply_transfer(&mut ledger, NOW_MS, transfer));
            match expected {
                Ok => assert_eq!(results, [Ok, Exists, ExistsWithDifferentFields]),
                failure => assert_eq!(results, [failure, IdAlreadyFailed, IdAlreadyFailed]),
            }
        }
        let state = ledger.lookup_account(2).unwrap();
        assert_eq!((state.debits, state.credits), (5, 5));
        ledger.total_debits = u128::MAX - 4;
        assert_eq!(apply_transfer(&mut ledger, NOW_MS, create_transfer(NOW_MS, 99)), Overflow);
    }

    #[test]
    fn window_edges_are_inclusive_and_follow_log_time() {
        use TransferResult::*;
        let mut ledger = create_ledger(ID_BUDGET);
        let (start_ms, end_ms) = (NOW_MS - 86_400_000, NOW_MS + 60_000);
        let transfers =
            [start_ms - 1, start_ms, end_ms, end_ms + 1].map(|ms| create_transfer(ms, 1));
        let mut apply_all =
            |now_ms| transfers.map(|item| apply_transfer(&mut ledger, now_ms, item));
        assert_eq!(apply_all(NOW_MS), [IdOutOfWindow, Ok, Ok, IdOutOfWindow]);
        assert_eq!(apply_all(NOW_MS + PERIOD_MS), [IdOutOfWindow, IdOutOfWindow, Exists, Ok]);
        assert_eq!(ledger.compute_summary().remembered_id_count, 2);
    }

    #[test]
    fn budget_forgets_the_lowest_period_and_raises_the_window() {
        use TransferResult::*;
        let mut ledger = create_ledger(3);
        let period_ms = NOW_MS - 10 * PERIOD_MS;
        let id_times_ms = [period_ms, period_ms + 1, NOW_MS, period_ms + 4095, period_ms + 4096];
        let results =
            id_times_ms.map(|ms| apply_transfer(&mut ledger, NOW_MS, create_transfer(ms, 1)));
        assert_eq!(results, [Ok, Ok, Ok, IdOutOfWindow, Ok]);
        assert_eq!(ledger.compute_summary().remembered_id_count, 2);
    }

    #[test]
    fn digest_matches_the_documented_formula() {
        let account = Account { id: 7 << 64 | 9, ..Account::default() };
        let state = AccountState { account, debits: 1 << 64 | 3, credits: 4 };
        assert_eq!(compute_balance_digest(&[state]), 0x9dbd_3c81_e348_4d54);
    }
}
