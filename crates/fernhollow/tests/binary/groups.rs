//! A deployment with a ledger in each group, and payments between two of them.

use std::time::Duration;

use fernhollow::{LedgerClient, Transfer, generate_transfer_id};
use vsrlog::testing::find_free_address;
use vsrlog::{ClientOptions, Config, DeploymentClient};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{TIMEOUT, build_command_for, create_command, expect_success};
use crate::two_ledgers::{CLEARING_ACCOUNT_ID, move_money};

#[tokio::test]
async fn interrupted_payments_between_two_ledgers_move_money_once() {
    let directory = tempfile::tempdir().unwrap();
    let locations =
        (0..3).map(|zone| format!("--node={},zone={zone}", find_free_address().unwrap()));
    expect_success(
        create_command().args(["deployment", "init"]).arg(directory.path()).args(locations),
    );
    let build_command = |arguments: &str| build_command_for(directory.path(), arguments);
    let commands = (0..3).map(|id| build_command(&format!("node start --node {id}"))).collect();
    let processes = ReplicaProcesses::start_all(commands, directory.path()).unwrap();
    for arguments in [
        "group create east west",
        "create-account 1 --group east",
        "create-account 2 --no-overdraft --group east",
        "create-account 9 --group east",
        "transfer --from 9 --to 2 --amount 1000 --group east",
        "create-account 1 --group west",
        "create-account 3 --group west",
    ] {
        expect_success(&mut build_command(&format!(
            "{arguments} --timeout-ms {}",
            TIMEOUT.as_millis()
        )));
    }
    let options =
        ClientOptions { timeout: TIMEOUT, connect_timeout: TIMEOUT, ..Default::default() };
    let deployment =
        DeploymentClient::new(&Config::load(directory.path()).unwrap(), options).unwrap();
    let east = LedgerClient::new(deployment.open_group("east").await.unwrap());
    let west = LedgerClient::new(deployment.open_group("west").await.unwrap());

    // The payee 4 does not exist, and the payer cannot afford 2,000.
    let cases = [(3, 10, true), (4, 10, false), (3, 2_000, false)].into_iter().cycle().take(30);
    for (index, (credit_account_id, amount, expected)) in cases.enumerate() {
        let (id, ledger) = (generate_transfer_id(), 1);
        let payment = Transfer {
            id,
            debit_account_id: 2,
            credit_account_id,
            amount,
            ledger,
            ..Transfer::default()
        };
        if index == 15 {
            processes.kill_replica(0);
        }
        // Each attempt is abandoned later than the one before, until one finishes.
        for timeout in (0..).map(|exponent| Duration::from_micros(100 << exponent)) {
            if let Ok(result) =
                tokio::time::timeout(timeout, move_money(&east, &west, payment)).await
            {
                assert_eq!(result.unwrap(), expected);
                break;
            }
        }
        assert_eq!(move_money(&east, &west, payment).await.unwrap(), expected);
    }
    for (ledger, account_id, expected) in [
        (&east, 2, [100, 1_000, 0]),
        (&east, CLEARING_ACCOUNT_ID, [0, 100, 0]),
        (&west, CLEARING_ACCOUNT_ID, [100, 0, 0]),
        (&west, 3, [0, 100, 0]),
    ] {
        let account = ledger.lookup_accounts(&[account_id]).await.unwrap().results[0].unwrap();
        assert_eq!([account.debits, account.credits, account.debits_pending], expected);
    }
}
