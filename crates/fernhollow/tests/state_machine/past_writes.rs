//! The conditions under which another ledger's history is loaded.

use fernhollow::wire::{Operation, ReplyError, decode_results, encode_request, encode_transfers};
use fernhollow::{LedgerLimits, PastWrite, Refusal, TransferResult};

use crate::fixture::{DAY_MS, START_MS, TestLedger, build_account, build_transfer};

const PAST_MS: u64 = START_MS - 1_000 * DAY_MS;

impl TestLedger {
    /// Returns the result code of the only item of `batch`.
    fn load_batch(
        &mut self,
        time_ms: u64,
        expected_transfer_count: u64,
        batch: &[u8],
    ) -> Result<u8, Refusal> {
        let write = PastWrite { timestamp_ns: time_ms * 1_000_000, expected_transfer_count };
        let reply = self
            .apply_request(&[&encode_request(Operation::LoadHistory, &[write]), batch].concat());
        match decode_results(&reply, 1, Some) {
            Err(ReplyError::Refused(refusal)) => Err(refusal),
            result => Ok(result.unwrap().1[0]),
        }
    }
}

#[test]
fn only_an_operator_loads_history_in_order_and_before_any_other_write() {
    let mut ledger = TestLedger::with_limits(LedgerLimits::default()).with_id_cache_size(0);
    let [first_account, second_account] =
        [1, 2].map(|id| encode_request(Operation::CreateAccounts, &[build_account(id)]));
    let [first, second] = [1, 2].map(|suffix| encode_transfers(&[build_transfer(PAST_MS, suffix)]));
    (ledger.version, ledger.format) = (2, 6);
    assert_eq!(ledger.load_batch(PAST_MS, 0, &first_account), Err(Refusal::UnsupportedOperation));
    (ledger.version, ledger.is_operator) = (3, false);
    assert_eq!(ledger.load_batch(PAST_MS, 0, &first_account), Err(Refusal::OperatorRequired));
    ledger.is_operator = true;
    assert_eq!(ledger.load_batch(START_MS + 1, 0, &first_account), Err(Refusal::FutureTime));
    for batch in [&first_account, &second_account, &first] {
        assert_eq!(ledger.load_batch(PAST_MS, 0, batch), Ok(0));
    }
    ledger.take_checkpoint();
    ledger.restore_checkpoint();

    assert_eq!(ledger.load_batch(PAST_MS, 0, &second), Err(Refusal::HistoryOutOfOrder));
    assert_eq!(ledger.load_batch(PAST_MS - 1, 1, &second), Err(Refusal::HistoryOutOfOrder));
    assert_eq!(ledger.load_batch(PAST_MS + 1, 1, &first), Ok(TransferResult::Exists as u8));
    ledger.create_accounts(&[build_account(3)]);
    assert_eq!(ledger.load_batch(START_MS, 2, &second), Err(Refusal::HistoryOutOfOrder));
    assert_eq!(ledger.get_totals(2), (0, 10));
}
