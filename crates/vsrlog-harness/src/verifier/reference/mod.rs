//! The reference ledger: the rules of `docs/ledger.md`, written from that page alone and in its
//! order, so that a mistake in the real ledger is unlikely to be repeated here.
//!
//! Whether an id is new depends on no balance and no result. The ledger therefore has two halves,
//! which a replay runs on two threads: the id window classifies ids, and the balances do the rest.

mod accounts;
mod balances;
mod ids;
mod transfers;

pub(super) use self::balances::Balances;
pub use self::balances::compute_balance_digest;
pub(super) use self::ids::{IdClass, IdWindow};
use crate::records::{
    AccountControls, AccountResult, AccountState, Batch, Caller, Summary, TableLimits, Transfer,
};

const ID_BUDGET: usize = 13_000_000_000;

/// Enough items to overlap their cache misses, and few enough that their pages stay in the TLB.
pub(super) const PREFETCH_ITEM_COUNT: usize = 64;

/// A single-threaded, in-memory ledger.
pub struct ReferenceLedger {
    ids: IdWindow,
    balances: Balances,
}

impl Default for ReferenceLedger {
    fn default() -> Self {
        Self::with_id_budget(ID_BUDGET)
    }
}

impl ReferenceLedger {
    /// Creates an empty ledger that remembers at most `id_budget` transfer ids.
    pub fn with_id_budget(id_budget: usize) -> Self {
        Self { ids: IdWindow::new(id_budget), balances: Balances::default() }
    }

    /// Applies a batch of 1 to 8,000 items at the log time `timestamp_ns`, and appends the result
    /// code of each item to `result_codes`.
    pub fn apply_batch(&mut self, batch: &Batch, timestamp_ns: u64, result_codes: &mut Vec<u8>) {
        let mut classes = Vec::new();
        self.ids.classify_ids(batch.get_transfers(), timestamp_ns, true, &mut classes);
        self.balances.apply_batch(batch, &classes, result_codes);
    }

    /// Sets the cluster's running time for the following calls.
    pub fn set_running_time(&mut self, running_time_ns: u64) {
        self.balances.tables.running_time_ns = running_time_ns;
    }

    /// Sets the sender of the following requests.
    pub fn set_caller(&mut self, caller: Caller) {
        self.balances.caller = caller;
    }

    /// Applies an op of the timer, and returns each hold that it releases, with its remaining amount.
    pub fn apply_timer(&mut self, timestamp_ns: u64) -> Vec<Transfer> {
        self.balances.tables.forget_old_references();
        let holds = self.balances.tables.list_expired_holds();
        if holds.is_empty() || !self.ids.add_expiry_ids(timestamp_ns, holds.len()) {
            return Vec::new();
        }
        holds.iter().for_each(|hold| _ = self.balances.tables.replace_hold(hold.id, None));
        holds
    }

    /// Applies one item of `update_accounts`. `update` has the expected version.
    pub fn update_account(&mut self, id: u128, update: AccountControls) -> AccountResult {
        self.balances.update_account(id, update)
    }

    /// Applies a valid `set_table_limits`.
    pub fn set_table_limits(&mut self, limits: TableLimits) {
        self.balances.tables.limits = limits;
        self.balances.tables.forget_old_references();
    }

    /// Yields the pending transfer of each open hold, with its remaining amount.
    pub fn iter_holds(&self) -> impl Iterator<Item = Transfer> {
        self.balances.tables.holds.values().map(|hold| hold.transfer)
    }

    /// Yields the ledger and the value of each remembered reference, and the id of its transfer.
    pub fn iter_references(&self) -> impl Iterator<Item = ((u32, u128), u128)> {
        self.balances.tables.references.iter().map(|(&key, &id)| (key, id))
    }

    /// Returns the account with `id`, if there is one.
    pub fn lookup_account(&self, id: u128) -> Option<AccountState> {
        self.balances.lookup_account(id)
    }

    /// Computes the summary from the balance of every account.
    pub fn compute_summary(&self) -> Summary {
        self.balances.compute_summary(self.ids.count_remembered())
    }
}

#[cfg(test)]
mod tests {
    use super::ids::PERIOD_MS;
    use super::*;
    use crate::records::{Account, TransferResult};

    const NOW_MS: u64 = 1_000_000 * PERIOD_MS;

    fn create_ledger(id_budget: usize) -> ReferenceLedger {
        let mut ledger = ReferenceLedger::with_id_budget(id_budget);
        let accounts = [(1, 840, 0), (2, 840, 1), (3, 978, 0)].map(|(id, ledger, flags)| Account {
            id,
            ledger,
            code: 0,
            flags,
            ..Account::default()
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
            ..Transfer::default()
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
            (1, 0, 16, AccountResult::ReservedField),
            (1, 0, 0, AccountResult::Exists),
            (1, 9, 0, AccountResult::ExistsWithDifferentFields),
            (4, 9, 1, AccountResult::Ok),
        ] {
            assert_eq!(
                ledger.balances.create_account(&Account {
                    id,
                    ledger: 840,
                    code,
                    flags,
                    ..Account::default()
                }),
                expected
            );
        }
        assert_eq!(ledger.compute_summary().account_count, 4);
    }

    #[test]
    fn first_matching_condition_decides_a_transfer_and_its_retry() {
        use TransferResult::*;
        let mut ledger = create_ledger(ID_BUDGET);
        let cases = [
            (8, 8, 0, 1 << 15, ReservedFlag),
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
        ledger.balances.total_debits = u128::MAX - 4;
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
    fn client_gets_the_first_answer_below_a_window_that_a_disk_budget_shortens_to_10_s() {
        use TransferResult::*;
        let mut ledger =
            ReferenceLedger { ids: IdWindow::create_for_client(Some(1)), ..create_ledger(0) };
        let [old, recent] = [20_000, 10_000].map(|age_ms| create_transfer(NOW_MS - age_ms, 0));
        let declined = Transfer { amount: 0, id: old.id + 1, ..old };
        let filler = (1..30_000).map(|number| create_transfer(NOW_MS - 10_000, number));
        let batch = Batch::Transfers([old, declined].into_iter().chain(filler).collect());
        ledger.apply_batch(&batch, NOW_MS * 1_000_000, &mut Vec::new());
        let items = [
            old,
            Transfer { code: 1, ..old },
            declined,
            Transfer { id: old.id + 2, ..old },
            recent,
        ];
        let results = items.map(|item| apply_transfer(&mut ledger, NOW_MS, item));
        assert_eq!(
            results,
            [Exists, ExistsWithDifferentFields, IdAlreadyFailed, IdOutOfWindow, Ok]
        );
        assert_eq!(ledger.compute_summary().remembered_id_count, 30_000);
    }

    #[test]
    fn digest_matches_the_documented_formula() {
        let account = Account { id: 7 << 64 | 9, ..Account::default() };
        let state =
            AccountState { account, debits: 1 << 64 | 3, credits: 4, ..AccountState::default() };
        assert_eq!(compute_balance_digest(&[state]), 0x9dbd_3c81_e348_4d54);
    }
}
