//! The reference ledger against examples of `docs/ledger.md`, since the fixture is derived from it.

use fernhollow::Transfer;
use fernhollow::TransferResult::{self, *};

use crate::checker::ledger::ReferenceLedger;
use crate::history::Position;
use crate::workload::{LONG_LIVED_ID_BIT, create_account};

/// The index of an account that may overdraw. The lower ones may not.
const BANK: u32 = 7;

fn create_transfer(id: u128, payer: u32, payee: u32, amount: u64, is_linked: bool) -> Transfer {
    Transfer {
        id,
        debit_account_id: create_account(payer).id,
        credit_account_id: create_account(payee).id,
        amount,
        ledger: 1,
        code: 0,
        flags: is_linked.into(),
        ..Transfer::default()
    }
}

fn execute_request(ledger: &mut ReferenceLedger, transfers: &[Transfer]) -> Vec<TransferResult> {
    ledger.start_request(transfers.len() as u64);
    ledger
        .execute_call(Position { op: 1, item_index: 0 }, 1, transfers)
        .iter()
        .filter_map(|row| row.result)
        .collect()
}

#[test]
fn chain_is_atomic_and_ids_are_decided_once() {
    let mut ledger = ReferenceLedger::new(8, 100);
    let initial_digest = ledger.get_summary().balance_digest;
    let failing_chain = [create_transfer(1, BANK, 0, 5, true), create_transfer(2, 0, 1, 6, false)];
    assert_eq!(
        execute_request(&mut ledger, &failing_chain),
        [LinkedTransferFailed, ExceedsCredits]
    );
    assert_eq!(execute_request(&mut ledger, &failing_chain), [IdAlreadyFailed, IdAlreadyFailed]);
    assert_eq!(ledger.get_summary().balance_digest, initial_digest);

    let chain = [create_transfer(3, BANK, 0, 5, true), create_transfer(4, 0, 1, 5, false)];
    assert_eq!(execute_request(&mut ledger, &chain), [Ok, Ok]);
    let retries =
        [chain[0], create_transfer(5, BANK, 0, 1, false), create_transfer(4, 0, 1, 6, false)];
    assert_eq!(
        execute_request(&mut ledger, &retries),
        [Exists, LinkedTransferFailed, ExistsWithDifferentFields]
    );
    assert_eq!(
        execute_request(&mut ledger, &[create_transfer(6, BANK, 0, 1, true)]),
        [LinkedChainOpen]
    );
    assert_eq!(ledger.get_summary().total_debits, 10);
}

#[test]
fn id_below_the_window_gets_its_first_answer_unless_it_is_new() {
    let mut ledger = ReferenceLedger::new(8, 2);
    let transfers = [1, 2, 3].map(|period| {
        create_transfer((period * 4_096) << 80 | LONG_LIVED_ID_BIT, BANK, 0, 1, false)
    });
    for transfer in transfers {
        assert_eq!(execute_request(&mut ledger, &[transfer]), [Ok]);
    }
    assert_eq!(ledger.find_decision(transfers[0].id).map(|decision| decision.result), Some(Ok));
    assert_eq!(ledger.get_summary().remembered_id_count, 2);
    let old = transfers[0];
    let retries = [old, Transfer { code: 1, ..old }, Transfer { id: old.id + 1, ..old }];
    assert_eq!(
        execute_request(&mut ledger, &retries),
        [Exists, ExistsWithDifferentFields, IdOutOfWindow]
    );
}
