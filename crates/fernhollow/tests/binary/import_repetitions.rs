//! Repetitions of `fernhollow import` with edited files, after faults, and after release 0.2.0.

use std::io::Write;
use std::process::{Child, Command, Output, Stdio};

use fernhollow::{
    Account, LedgerClient, Transfer, compose_transfer_id, generate_transfer_id, get_id_time_ms,
};
use rustix::process::Signal;
use vsrlog::Wait;
use vsrlog_harness::launcher::ReplicaProcesses;
use zerocopy::IntoBytes;

use crate::clock_fixture::OffsetClock;
use crate::fixture::{TestCluster, expect_success, send_signal, wait_until};

pub(crate) const DAY_S: i64 = 86_400;
const ARGUMENTS: &str = "transfers --name rent";
const LIMITED_ACCOUNTS: &str = "account,flags\n1,\n2,debits_must_not_exceed_credits\n3,\n4,\n";

/// An import that runs in the background, and is killed when it is dropped.
pub(crate) struct ImportProcess {
    child: Option<Child>,
    _file: tempfile::NamedTempFile,
    /// A pipe would be full before the import ends.
    error_output: tempfile::NamedTempFile,
}

impl ImportProcess {
    /// Returns once the import has paid a row from account 1, or has ended.
    pub(crate) fn start(
        client: &LedgerClient,
        (mut command, file): (Command, tempfile::NamedTempFile),
    ) -> Self {
        let get_debits = || client.lookup_accounts(&[1]).wait().unwrap().results[0].unwrap().debits;
        let debits = get_debits();
        let error_output = tempfile::NamedTempFile::new().unwrap();
        let mut child =
            command.stdout(Stdio::piped()).stderr(error_output.reopen().unwrap()).spawn().unwrap();
        while get_debits() == debits && child.try_wait().unwrap().is_none() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        Self { child: Some(child), _file: file, error_output }
    }

    pub(crate) fn send_signal(&mut self, signal: Signal) {
        let child = self.child.as_mut().unwrap();
        if child.try_wait().unwrap().is_none() {
            send_signal(child.id(), signal);
        }
    }

    pub(crate) fn resume_to_end(mut self) -> Output {
        self.send_signal(Signal::CONT);
        let output = self.child.take().unwrap().wait_with_output().unwrap();
        Output { stderr: std::fs::read(&self.error_output).unwrap(), ..output }
    }
}

impl Drop for ImportProcess {
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }
}

impl TestCluster {
    /// Sets `clock`, which the replicas use, and makes log time follow.
    pub(crate) fn move_time(&self, clock: &OffsetClock, offset_s: i64) {
        clock.set_offset(offset_s);
        wait_until("log time is reset", || {
            let output = clock.attach_to(self.build_client_command("reset-time")).output();
            output.unwrap().status.success().then_some(())
        });
    }

    /// Creates a cluster in which an import has a batch for every few rows.
    pub(crate) fn create_with_small_batches(replica_count: usize) -> Self {
        let mut cluster = Self::create(replica_count);
        cluster.edit_config(|config| config.protocol.max_request_bytes = 4_096);
        cluster
    }

    pub(crate) fn delete_all_history(&self, clock: &OffsetClock) {
        let transfer = "transfer --from 1 --to 4 --amount 1 --json";
        let output = expect_success(&mut clock.attach_to(self.build_client_command(transfer)));
        let op = &output.parse::<serde_json::Value>().unwrap()["op"];
        self.run_client(&format!("delete-history --before-op {op}"));
    }

    fn pause_import(&self, content: &str) -> ImportProcess {
        let client = self.connect_ledger().wait();
        let mut process = ImportProcess::start(&client, self.build_import(ARGUMENTS, content));
        process.send_signal(Signal::STOP);
        process
    }
}

fn start_cluster() -> (TestCluster, OffsetClock, ReplicaProcesses) {
    let (cluster, clock) = (TestCluster::create_with_small_batches(1), OffsetClock::create());
    let processes = clock.start_replicas(&cluster, 1);
    cluster.import_file("accounts", LIMITED_ACCOUNTS);
    (cluster, clock, processes)
}

#[test]
fn file_that_lacks_a_paid_row_is_refused() {
    let (cluster, _clock, _processes) = start_cluster();
    let header = "from,to,amount,value_date,reference\n";
    cluster.import_file(ARGUMENTS, format!("{header}1,3,100,2027-01-08,4711\n"));
    for row in [
        "1,3,100,2027-01-11,4711",
        "1,3,100,,4711",
        "1,3,100,2027-01-08,4711.0",
        "1,4,100,2027-01-08,4711",
    ] {
        cluster.expect_import_error(ARGUMENTS, &format!("{header}{row}\n"), "that this file lacks");
    }
    // Neither the format of the file nor the position of a paid row matters.
    let output = cluster.import_file(
        ARGUMENTS,
        "Reference;Date;Amount;To;From\r\n;;7;4;1\r\n4711;20270108;100;3;1\r\n",
    );
    assert!(output.contains("Imported 1 rows; 1 were"), "{output}");
    assert_eq!(["3", "4"].map(|id| cluster.get_balance(id)), [100, 7]);
}

#[test]
fn unpaid_row_is_not_taken_for_an_equal_paid_row() {
    let (cluster, _clock, _processes) = start_cluster();
    let fund_payer = || cluster.run_client("transfer --from 1 --to 2 --amount 100");
    let header = "id,from,to,amount\n";
    let content = format!("{header}7001,2,3,100\n7002,2,3,100\n7003,1,9,1\n");
    fund_payer();
    cluster.expect_import_error(ARGUMENTS, &content, "line 3 failed");
    fund_payer();
    for rows in
        ["7003,2,3,100\n7002,2,3,100\n", "7002,2,3,100\n", "7002,2,3,100\n7003,1,4,1\n7004,1,4,1\n"]
    {
        cluster.expect_import_error(ARGUMENTS, &format!("{header}{rows}"), "either a paid row or");
    }
    cluster.import_file(ARGUMENTS, format!("{header}7001,2,3,100\n7002,2,3,100\n7003,1,4,1\n"));
    assert_eq!(cluster.get_balance("3"), 200);

    let arguments = "transfers --name typo";
    cluster.expect_import_error(
        arguments,
        &format!("{header}1,1,4,5\n2,1,44,5\n"),
        "line 3 failed",
    );
    cluster.expect_import_error(arguments, &format!("{header}2,1,4,5\n"), "either a paid row or");
}

#[test]
fn file_that_may_have_only_corrected_rows_is_refused_without_an_ignored_column() {
    let (cluster, _clock, _processes) = start_cluster();
    let header = "from,to,amount\n";
    let content = format!("{header}1,3,100\n1,33,100\n1,44,5\n");
    cluster.expect_import_error(ARGUMENTS, &content, "2 rows failed");
    let corrected_rows = "1,3,100\n1,4,5\n";
    cluster.expect_import_error(
        ARGUMENTS,
        &format!("{header}{corrected_rows}"),
        "line 2 can be either a paid row or",
    );
    cluster.import_file(ARGUMENTS, format!("{header}1,3,100\n{corrected_rows}"));
    assert_eq!(["3", "4"].map(|id| cluster.get_balance(id)), [200, 5]);
}

#[test]
fn corrected_row_executes_at_its_own_line_at_any_age() {
    for (offset_s, inserted_row) in [(0, ""), (3 * DAY_S, ""), (0, "1,3,0001\n")] {
        let (cluster, clock, _processes) = start_cluster();
        cluster.run_client("transfer --from 1 --to 2 --amount 200");
        let content = "from,to,amount\n2,33,100\n2,5,100\n1,4,7\n2,3,100\n";
        cluster.expect_import_error(ARGUMENTS, content, "2 rows failed");
        cluster.run_client("create-account 5");
        cluster.move_time(&clock, offset_s);
        let content = content.replace("2,33,", &format!("{inserted_row}2,3,"));
        let (command, _file) = cluster.build_import(ARGUMENTS, content);
        let error = String::from_utf8(clock.attach_to(command).output().unwrap().stderr).unwrap();
        let line = 3 + inserted_row.lines().count();
        assert!(error.starts_with(&format!("line {line} failed: exceeds_credits")), "{error}");
        assert_eq!(["2", "5"].map(|id| cluster.get_balance(id)), [0, 0]);
    }
}

#[test]
fn clock_of_the_command_has_no_effect() {
    let (cluster, _clock, _processes) = start_cluster();
    let command_clock = OffsetClock::create();
    for (offset_s, row_count) in [(30 * DAY_S, 1), (-30 * DAY_S, 2), (0, 3)] {
        command_clock.set_offset(offset_s);
        let content = format!("from,to,amount\n{}", "1,3,1\n".repeat(row_count));
        let (command, _file) = cluster.build_import(ARGUMENTS, content);
        let output = command_clock.attach_to(command).output().unwrap();
        // A clock that is this far behind can fail the check of the certificates, but must not block the name.
        assert!(output.status.success() || offset_s < 0, "{output:?}");
    }
    assert_eq!(cluster.get_balance("3"), 3);
}

#[test]
fn duplicate_reference_is_not_paid_after_it_has_expired() {
    let (cluster, _clock, _processes) = start_cluster();
    cluster.run_client("limits --reference-age 2s");
    let content = "from,to,unique_reference,amount\n1,3,7,100\n1,3,7,100\n1,9,7,100\n";
    cluster.expect_import_error(ARGUMENTS, content, "line 3 failed: duplicate_reference");
    let client = cluster.connect_ledger().wait();
    wait_until("the reference has expired", || {
        client.create_transfers(&[Transfer::default()]).wait().unwrap();
        client.lookup_references(1, &[7]).wait().unwrap().results[0].is_none().then_some(())
    });
    for content in [content, &content.replace("1,9,", "1,4,")] {
        cluster.expect_import_error(ARGUMENTS, content, "line 4 failed: duplicate_reference");
    }
    assert_eq!(cluster.get_balance("1"), -100);
}

#[test]
fn deleted_success_is_not_paid_again_after_a_reset() {
    let (cluster, clock, _processes) = start_cluster();
    cluster.expect_import_error(ARGUMENTS, "from,to,amount\n1,33,100\n", "account_not_found");
    cluster.move_time(&clock, 3 * DAY_S);
    expect_success(
        &mut clock.attach_to(cluster.build_client_command("transfer --from 1 --to 4 --amount 1")),
    );
    cluster.move_time(&clock, 0);
    cluster.import_file(ARGUMENTS, "from,to,amount\n1,3,100\n");
    cluster.delete_all_history(&clock);
    for content in ["from,to,amount\n1,3,100\n", "from,to,amount,code\n1,3,100,1\n"] {
        cluster.expect_import_error(ARGUMENTS, content, "line 2 failed: id_history_deleted");
    }
    assert_eq!(cluster.get_balance("3"), 100);
}

#[test]
fn paused_import_pays_nothing_after_a_repetition_and_a_reset() {
    let (cluster, clock, _processes) = start_cluster();
    let content = format!("from,to,amount\n{}", "1,3,1\n".repeat(10_000));
    let process = cluster.pause_import(&content);
    cluster.move_time(&clock, 3 * DAY_S);
    let (command, _file) = cluster.build_import(ARGUMENTS, &content);
    expect_success(&mut clock.attach_to(command));
    cluster.move_time(&clock, 0);
    process.resume_to_end();
    assert_eq!(cluster.get_balance("3"), 10_000);
}

#[test]
fn import_continues_when_its_ids_leave_the_window() {
    let (cluster, clock, _processes) = start_cluster();
    let content = format!("from,to,amount\n{}", "1,3,1\n".repeat(10_000));
    let process = cluster.pause_import(&content);
    cluster.move_time(&clock, 3 * DAY_S);
    let output = process.resume_to_end();
    assert!(output.status.success(), "{output:?}");
    assert!(cluster.import_file(ARGUMENTS, &content).contains("Imported 0 rows; 10000 were"));
    assert_eq!(cluster.get_balance("3"), 10_000);
}

/// Without its sixth member, the cluster does not activate the version that has guards.
#[test]
fn corrected_file_fences_a_running_import_with_and_without_guards() {
    for replica_count in [1, 6] {
        let cluster = TestCluster::create_with_small_batches(replica_count);
        let commands = (0..replica_count.min(5))
            .map(|replica| cluster.build_command(&format!("start --replica {replica}")));
        let _processes =
            ReplicaProcesses::start_all(commands.collect(), cluster.get_directory()).unwrap();
        cluster.import_file("accounts", LIMITED_ACCOUNTS);
        let rows = format!("1,2,1000\n{}2,3,100\n", "1,4,1\n".repeat(10_000));
        let process = cluster.pause_import(&format!("from,to,amount\n2,3,100\n{rows}"));
        cluster.import_file(ARGUMENTS, format!("from,to,amount\n1,3,100\n{rows}"));
        process.resume_to_end();
        assert_eq!(["3", "4"].map(|id| cluster.get_balance(id)), [200, 10_000]);
    }
}

#[test]
fn command_that_read_its_file_before_a_later_import_pays_no_removed_row() {
    let (cluster, _clock, _processes) = start_cluster();
    let content = "from,to,amount\n1,3,1\n";
    for (name, other_row, expected_code) in [("edited", "1,4,1\n", 1), ("unchanged", "", 0)] {
        let arguments = format!("transfers --name {name}");
        let mut command = cluster.build_client_command(&format!("import {arguments} /dev/stdin"));
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        // The empty lines exceed the pipe's capacity, so this returns while the command reads its file.
        let first_content = format!("{content}{other_row}{}", "\n".repeat(2 << 20));
        child.stdin.as_mut().unwrap().write_all(first_content.as_bytes()).unwrap();
        cluster.import_file(&arguments, content);
        let output = child.wait_with_output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{error}");
        assert_eq!(error.contains("either file may be outdated"), expected_code == 1, "{error}");
        assert!(cluster.import_file(&arguments, content).contains("Imported 0 rows; 1 were"));
    }
    assert_eq!(["3", "4"].map(|id| cluster.get_balance(id)), [2, 0]);
    cluster.import_file("transfers --name edited", format!("{content}1,4,1\n"));
    assert_eq!(cluster.get_balance("4"), 1);
}

#[test]
fn stopped_import_reports_its_counts_and_executes_no_later_row() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(128));
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", LIMITED_ACCOUNTS);
    // Only the batches with references are refused at the memory limit.
    let rows = (1..=1_200_000).map(|number| match (number - 1) / 8_000 % 2 {
        0 => format!("1,3,{number},1\n"),
        _ => "1,3,,1\n".to_owned(),
    });
    let content = format!("from,to,unique_reference,amount\n{}", String::from_iter(rows));
    let (mut command, _file) = cluster.build_import(ARGUMENTS, content);
    let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
    let paid_count = cluster.get_balance("3");
    let expected = format!(
        "stopped at line {}: it imported {paid_count} rows, 0 were imported earlier, 0 failed, and it did not execute the last {}",
        paid_count + 2,
        1_200_000 - paid_count
    );
    assert!(error.contains(&expected) && error.contains("memory_limit_reached"), "{error}");
}

fn compute_hash(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().unwrap())
}

/// Begins an import as release 0.2.0 did, and returns its transfer for each payer, payee, amount and ordinal of `rows`.
fn begin_legacy_import(client: &LedgerClient, rows: &[(u128, u128, u64, u128)]) -> Vec<Transfer> {
    let (id, time_ms) =
        (compute_hash(b"fernhollow import 0 rent"), get_id_time_ms(generate_transfer_id()));
    let marker = Account { id, ledger: u32::MAX, user_data: time_ms, ..Account::default() };
    client.create_accounts(&[marker]).wait().unwrap();
    Vec::from_iter(rows.iter().map(|&(debit_account_id, credit_account_id, amount, ordinal)| {
        let row = Transfer {
            debit_account_id,
            credit_account_id,
            amount,
            ledger: 1,
            ..Transfer::default()
        };
        let suffix = ((compute_hash(row.as_bytes()) + ordinal) ^ id) & 0x0fff_3fff_ffff_ffff_ffff;
        Transfer { id: compose_transfer_id(time_ms, suffix | 0x7000_8000_0000_0000_0000), ..row }
    }))
}

#[test]
fn import_that_release_0_2_0_began_pays_nothing_twice() {
    for offset_s in [0, 3 * DAY_S] {
        let (cluster, clock, _processes) = start_cluster();
        let client = cluster.connect_ledger().wait();
        let transfers = begin_legacy_import(
            &client,
            &[(2, 3, 100, 1), (1, 2, 900, 1), (2, 3, 100, 2), (1, 4, 7, 1)],
        );
        client.create_transfers(&transfers[..3]).wait().unwrap();
        cluster.move_time(&clock, offset_s);
        let content = "from,to,amount\n2,3,100\n1,2,900\n2,3,100\n1,4,7\n";
        cluster.expect_import_error(
            ARGUMENTS,
            &content.replace("900", "901"),
            "that this file lacks",
        );
        for expected in ["Imported 2 rows; 2 were", "Imported 0 rows; 4 were"] {
            let output = cluster.import_file(ARGUMENTS, content);
            assert!(output.contains(expected), "{output}");
        }
        // The last batch of the earlier import arrives late.
        client.create_transfers(&transfers[3..]).wait().unwrap();
        assert_eq!(["2", "3", "4"].map(|id| cluster.get_balance(id)), [700, 200, 7]);
    }
}

#[test]
fn corrected_file_fences_the_equal_row_of_a_running_import_of_release_0_2_0() {
    let (cluster, _clock, _processes) = start_cluster();
    let client = cluster.connect_ledger().wait();
    let transfers = begin_legacy_import(&client, &[(2, 3, 100, 1), (1, 2, 900, 1), (2, 3, 100, 2)]);
    client.create_transfers(&transfers[..2]).wait().unwrap();
    cluster.import_file(ARGUMENTS, "from,to,amount\n1,3,100\n1,2,900\n2,3,100\n");
    client.create_transfers(&transfers[2..]).wait().unwrap();
    assert_eq!(cluster.get_balance("3"), 200);
}

#[test]
fn row_that_release_0_2_0_declined_is_not_taken_for_an_equal_paid_row() {
    let (cluster, _clock, _processes) = start_cluster();
    let fund_payer = || cluster.run_client("transfer --from 1 --to 2 --amount 100");
    let client = cluster.connect_ledger().wait();
    fund_payer();
    client
        .create_transfers(&begin_legacy_import(&client, &[(2, 3, 100, 1), (2, 3, 100, 2)]))
        .wait()
        .unwrap();
    fund_payer();
    cluster.expect_import_error(
        ARGUMENTS,
        "invoice,from,to,amount\nB,2,3,100\n",
        "either a paid row or",
    );
    cluster.import_file(ARGUMENTS, "invoice,from,to,amount\nA,2,3,100\nB,2,3,100\n");
    assert_eq!(cluster.get_balance("3"), 200);
}

#[test]
fn attempt_without_a_guard_that_is_ahead_of_log_time_blocks_only_if_it_has_begun() {
    for (sent_count, is_blocked) in [(1, true), (0, false)] {
        let (cluster, clock, _processes) = start_cluster();
        let client = cluster.connect_ledger().wait();
        let transfers = begin_legacy_import(&client, &[(1, 3, 100, 1), (1, 3, 100, 2)]);
        if sent_count > 0 {
            client.create_transfers(&transfers[..sent_count]).wait().unwrap();
        }
        cluster.move_time(&clock, -1_800);
        let content = "from,to,amount\n1,3,100\n1,3,100\n";
        if is_blocked {
            cluster.expect_import_error(ARGUMENTS, content, "ahead of log time");
            cluster.move_time(&clock, 0);
        }
        cluster.import_file(ARGUMENTS, content);
        assert_eq!(cluster.get_balance("3"), 200);
    }
}

#[test]
fn each_concurrent_import_begins_one_attempt() {
    const PROCESS_COUNT: usize = 16;
    let (cluster, _clock, _processes) = start_cluster();
    let (mut command, _file) = cluster.build_import(ARGUMENTS, "from,to,amount\n1,3,100\n");
    let children = [(); PROCESS_COUNT]
        .map(|()| command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    let success_count = children
        .map(|mut child| child.wait().unwrap().success())
        .into_iter()
        .filter(|&is_success| is_success)
        .count();
    assert!(success_count > 0);
    assert_eq!(cluster.get_balance("3"), 100);
    let marker_count = cluster.run_client("export-accounts --csv").matches(",4294967295,").count();
    assert!(marker_count <= 3 * PROCESS_COUNT, "{marker_count} markers");
}
