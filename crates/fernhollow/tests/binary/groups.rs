//! A deployment with a ledger in each group, and payments between two of them.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use fernhollow::{LedgerClient, Transfer, generate_transfer_id};
use rustix::process::Signal;
use serde_json::Value;
use vsrlog::testing::find_free_address;
use vsrlog::{ClientOptions, Config, DeploymentClient};
use vsrlog_harness::Schedule;
use vsrlog_harness::launcher::ReplicaProcesses;
use vsrlog_harness::scenario::Scenario;

use crate::fixture::{TIMEOUT, build_command_for, create_command, expect_success, send_signal};
use crate::two_ledgers::{CLEARING_ACCOUNT_ID, move_money};

fn start_deployment(directory: &Path) -> ReplicaProcesses {
    let locations =
        (0..3).map(|zone| format!("--node={},zone={zone}", find_free_address().unwrap()));
    expect_success(create_command().args(["deployment", "init"]).arg(directory).args(locations));
    let build_command = |id| build_command_for(directory, &format!("node start --node {id}"));
    ReplicaProcesses::start_all((0..3).map(build_command).collect(), directory).unwrap()
}

#[test]
fn bench_verifies_the_groups_of_two_processes_and_names_the_one_with_a_foreign_write() {
    let directory = tempfile::tempdir().unwrap();
    let processes = start_deployment(directory.path());
    let [scenario_path, report_path] =
        ["scenario.toml", "report.json"].map(|name| directory.path().join(name));
    let build_command = |arguments: &str| {
        let mut command = build_command_for(directory.path(), &format!("bench {arguments}"));
        command.arg(&scenario_path).stdout(Stdio::null());
        command
    };
    let run_with_fault = |prefix: &str, inject_fault: &dyn Fn()| {
        let scenario = format!(
            "warmup_s = 0\nduration_s = 2\nreplicas = 3\ngroups = {{ count = 4, name_prefix = '{prefix}' }}\n\
             load = {{ accounts = 100, transfers_per_s = 2000, clients = 8, batch_sizes = [[1, 20, 1]], duplicate_fraction = 0.1 }}"
        );
        std::fs::write(&scenario_path, scenario).unwrap();
        let mut command = build_command("--listen 127.0.0.1:0 --processes 2");
        let mut coordinator =
            command.arg("--json").arg(&report_path).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(coordinator.stderr.take().unwrap()).lines();
        let line = lines.next().unwrap().unwrap();
        let address = line.split_once("more processes on ").expect(&line).1;
        let mut worker =
            build_command(&format!("--join {address}")).stderr(Stdio::piped()).spawn().unwrap();
        let mut worker_lines = BufReader::new(worker.stderr.take().unwrap()).lines();
        assert!(worker_lines.any(|line| line.unwrap().contains("offering")));
        // A stopped worker cannot verify its groups before the fault has ended.
        send_signal(worker.id(), Signal::STOP);
        inject_fault();
        send_signal(worker.id(), Signal::CONT);
        let status = coordinator.wait().unwrap();
        assert!(worker.wait().unwrap().success());
        let report: Value = serde_json::from_slice(&std::fs::read(&report_path).unwrap()).unwrap();
        assert_eq!(report["passed"], status.success(), "{report}");
        report
    };

    let report = run_with_fault("first/", &|| {
        processes.kill_replica(0);
        processes.start_replica(0).unwrap();
    });
    assert_eq!([&report["passed"], &report["verified"]], [true; 2], "{report}");
    let arrivals = Schedule::new(&Scenario::load(&scenario_path).unwrap(), 0, 1);
    let transfer_count: u32 = arrivals.map(|arrival| arrival.transfer_count).sum();
    let coverage = &report["coverage"];
    assert_eq!([&coverage["accounts"], &coverage["transfers"]], [400, transfer_count]);

    let arguments =
        format!("create-account 1 --group second/3 --timeout-ms {}", TIMEOUT.as_millis());
    let report = run_with_fault("second/", &|| {
        expect_success(&mut build_command_for(directory.path(), &arguments));
    });
    let failures = report["failures"].to_string();
    assert!(failures.contains("group second/3: verification failed"), "{report}");
    assert!(
        failures.contains("3 of 4 groups are verified") && report["verified"] == false,
        "{report}"
    );

    let output = build_command("--answers-only").stdout(Stdio::piped()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("expected a new"), "{output:?}");
}

#[tokio::test]
async fn interrupted_payments_between_two_ledgers_move_money_once() {
    let directory = tempfile::tempdir().unwrap();
    let processes = start_deployment(directory.path());
    let build_command = |arguments: &str| build_command_for(directory.path(), arguments);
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
    let (backups, timeout_ms) = (directory.path().join("backups"), TIMEOUT.as_millis());
    processes.start_replica(0).unwrap();
    for arguments in [
        "status --group east --wait-s 60",
        "backup create --group east --node 1",
        "group restore copy --node 1",
    ] {
        let mut command = build_command(&format!("{arguments} --timeout-ms {timeout_ms}"));
        expect_success(command.args((!arguments.starts_with("status")).then_some(&backups)));
    }
    let copy = LedgerClient::new(deployment.open_group("copy").await.unwrap());
    for (ledger, account_id, expected) in [
        (&east, 2, [100, 1_000, 0]),
        (&copy, 2, [100, 1_000, 0]),
        (&east, CLEARING_ACCOUNT_ID, [0, 100, 0]),
        (&west, CLEARING_ACCOUNT_ID, [100, 0, 0]),
        (&west, 3, [0, 100, 0]),
    ] {
        let account = ledger.lookup_accounts(&[account_id]).await.unwrap().results[0].unwrap();
        assert_eq!([account.debits, account.credits, account.debits_pending], expected);
    }
}
