//! Repetitions of `fernhollow import` with edited files, beside other commands, after faults, and after release 0.2.0.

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
const ARGUMENTS: &str = "transfers --name rent --no-control-sum";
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

    /// Commits a transfer, and returns its op.
    fn commit_transfer(&self, clock: &OffsetClock, options: &str) -> u64 {
        let transfer = format!("transfer --from 1 --to 4 --amount 1 --json{options}");
        let output = expect_success(&mut clock.attach_to(self.build_client_command(&transfer)));
        output.parse::<serde_json::Value>().unwrap()["op"].as_u64().unwrap()
    }

    pub(crate) fn delete_all_history(&self, clock: &OffsetClock) {
        self.run_client(&format!("delete-history --before-op {}", self.commit_transfer(clock, "")));
    }

    fn get_balances<const N: usize>(&self, ids: [u32; N]) -> [i128; N] {
        ids.map(|id| self.get_balance(&id.to_string()))
    }

    fn start_import(&self, arguments: &str, content: &str) -> ImportProcess {
        ImportProcess::start(&self.connect_ledger().wait(), self.build_import(arguments, content))
    }
}

fn start_cluster() -> (TestCluster, OffsetClock, ReplicaProcesses) {
    let (cluster, clock) = (TestCluster::create(1), OffsetClock::create());
    let processes = clock.start_replicas(&cluster, 1);
    cluster.import_file("accounts", LIMITED_ACCOUNTS);
    (cluster, clock, processes)
}

/// The id of the bug, a file that pays 100 to account 3, a later file with its name, and a part of the later one's error.
#[rustfmt::skip]
const REFUSED_REPETITIONS: &[(&str, &str, &str, &str)] = &[
    ("files-19", "amount,value_date\n3,100,2027-01-08", "amount,value_date\n3,100,2027-01-11", "line 2 was paid"),
    ("files-19", "amount\n3,100", "amount,value_date\n3,100,2027-01-11", "line 2 was paid"),
    ("files-19", "amount,reference\n3,100,4711", "amount,reference\n3,100,4711.0", "line 2 was paid"),
    ("files-17", "amount,invoice\n3,100,7001\n33,100,7002", "amount,invoice\n3,100,7002", "has 2 rows"),
    ("break-import-7", "amount,invoice\n3,100,7001\n33,100,7002", "amount,invoice\n3,100,7002", "has 2 rows"),
    ("break-import-10", "amount,invoice\n3,100,7001\n33,100,7002", "amount,invoice\n3,100,7002\n4,5,7003", "the ignored columns differ"),
    ("break-import-10", "amount\n3,100\n33,100\n44,5", "amount\n3,100\n4,5", "has 3 rows"),
    ("clients3x-7b", "amount\n3,100", "amount\n3,100\n4,1\n4,1", "has 1 rows"),
    ("", "amount\n3,100\n33,5", "amount\n4,5\n3,100", "line 2 was paid"),
];

#[test]
fn file_in_which_a_paid_row_has_changed_or_moved_is_refused() {
    let (cluster, _clock, _processes) = start_cluster();
    let build_file = |text: &str| format!("from,to,{}\n", text.replace('\n', "\n1,"));
    for (count, (bug_id, first_text, second_text, expected)) in (1..).zip(REFUSED_REPETITIONS) {
        println!("{bug_id}: {second_text:?}");
        let arguments =
            format!("transfers --no-control-sum --ignore-column invoice --name {count}");
        let (mut command, _file) = cluster.build_import(&arguments, build_file(first_text));
        command.output().unwrap();
        cluster.expect_import_error(&arguments, &build_file(second_text), expected);
        assert_eq!(cluster.get_balances([3, 4]), [100 * count, 0]);
    }
}

#[test]
fn repetition_with_another_notation_pays_nothing_twice() {
    let (cluster, _clock, _processes) = start_cluster();
    let content =
        "from; to; amount; date; reference; memo\n1; \"2\"; 1.200; 01/02/2027; \"INV 1\"; 1.5\n";
    let arguments = format!("{ARGUMENTS} --ignore-column memo --decimals 2");
    let first_arguments = format!("{arguments} --decimal-mark . --date-order mdy");
    cluster.import_file(&first_arguments, content);
    for (value, other_value) in [
        ("2", "1"),
        (".", ","),
        ("mdy", "dmy"),
        ("rent", "rent --ledger 2"),
        ("rent", "rent --skip-line 2 --assume-intact"),
    ] {
        cluster.expect_import_error(
            &first_arguments.replace(value, other_value),
            content,
            "differs under these options",
        );
    }
    let content = "from,to,amount,date,reference,memo\n1,2,1.2,2027-01-02,INV 1,1.50\n";
    cluster.expect_import_error(&arguments, content, "--allow-changed-ignored-cells");
    cluster.import_file(&format!("{arguments} --allow-changed-ignored-cells"), content);
    assert_eq!(cluster.get_balance("2"), 120);
}

#[test]
fn corrected_rows_execute_in_the_order_of_the_file_beside_equal_paid_rows() {
    let (cluster, clock, _processes) = start_cluster();
    cluster.run_client("transfer --from 1 --to 2 --amount 200");
    let build_file = |payee: u32| format!("from,to,amount\n2,{payee},100\n2,5,100\n2,3,100\n");
    cluster.expect_import_error(ARGUMENTS, &build_file(33), "2 rows failed");
    cluster.run_client("create-account 5");
    cluster.move_time(&clock, 3 * DAY_S);
    cluster.expect_import_error(ARGUMENTS, &build_file(3), "line 3 failed: exceeds_credits");
    assert_eq!(cluster.get_balances([3, 5]), [200, 0]);
    let output = cluster.import_file(&format!("{ARGUMENTS} --skip-line 3"), build_file(3));
    assert!(output.contains("Imported 0 rows; 2 were"), "{output}");
}

/// Each of these has once blocked a correction, or made it pay a row again.
#[test]
fn wrong_clocks_resets_and_deletions_neither_block_nor_repeat_a_correction() {
    let (cluster, clock, _processes) = start_cluster();
    let accounts = String::from_iter((11..15).chain(21..25).map(|id| format!("{id}\n")));
    cluster.import_file("accounts", format!("account\n{accounts}"));
    cluster.commit_transfer(&clock, " --unique-reference 9");
    let command_clock = OffsetClock::create();
    // The rows after `count` have accounts that do not exist.
    let check_imports = |count: u32| {
        let get_id =
            |first_id: u32, number: u32| first_id + number + if number > count { 80 } else { 0 };
        let transfers =
            String::from_iter((1..5).map(|number| format!("1,{},7,\n", get_id(10, number))));
        let balances =
            String::from_iter((1..5).map(|number| format!("{},7\n", get_id(20, number))));
        for (arguments, content, duplicate_count) in [
            (ARGUMENTS, format!("from,to,amount,unique_reference\n1,3,7,9\n{transfers}"), 1),
            (
                "balances --against 1 --name opening --control-sum 28",
                format!("account,balance\n{balances}"),
                0,
            ),
        ] {
            let (command, _file) = cluster.build_import(&format!("{arguments} --csv"), content);
            let output = command_clock.attach_to(command).output().unwrap();
            let expected = format!("\n1,{},{},0\n", count - 1, 4 - count + duplicate_count);
            assert!(String::from_utf8_lossy(&output.stdout).ends_with(&expected), "{output:?}");
        }
        let expected = [1, 2, 3, 4].map(|number| if number <= count { 7 } else { 0 });
        assert_eq!(
            [[11, 12, 13, 14], [21, 22, 23, 24]].map(|ids| cluster.get_balances(ids)),
            [expected; 2]
        );
        assert_eq!(cluster.get_balance("3"), 0);
    };

    cluster.move_time(&clock, 30 * DAY_S);
    check_imports(1);
    cluster.move_time(&clock, 0);
    let first_retained_op = cluster.commit_transfer(&clock, "");
    command_clock.set_offset(30 * DAY_S);
    check_imports(2);
    command_clock.set_offset(0);
    cluster.run_client("limits --reference-age 1s");
    cluster.move_time(&clock, 7 * DAY_S);
    cluster.run_client(&format!("delete-history --before-op {first_retained_op}"));
    check_imports(3);
    cluster.delete_all_history(&clock);
    cluster.move_time(&clock, 0);
    check_imports(4);
}

#[test]
fn import_ends_without_its_command_and_across_a_restart_of_the_cluster() {
    const ROW_COUNT: usize = 200_000;
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.import_file("accounts", LIMITED_ACCOUNTS);
    let content = format!("from,to,amount\n{}", "1,3,1\n".repeat(ROW_COUNT));
    drop(cluster.start_import(ARGUMENTS, &content));
    cluster.take_checkpoint().wait();
    (0..3).for_each(|replica| processes.kill_replica(replica));
    (0..3).for_each(|replica| processes.start_replica(replica).unwrap());

    wait_until("the import has ended", || {
        cluster.run_client("import status rent").contains("(ended)").then_some(())
    });
    assert_eq!(cluster.get_balance("3"), ROW_COUNT as i128);
    assert!(cluster.import_file(ARGUMENTS, content).contains("Imported 0 rows; 200000 were"));
}

#[test]
fn running_import_refuses_another_file_until_it_is_cancelled() {
    const ROW_COUNT: i128 = 2_000_000;
    let (cluster, _clock, _processes) = start_cluster();
    let build_file = |count: i128, payee: u32| {
        format!(
            "from,to,amount\n{}{}",
            "1,3,1\n".repeat(count as usize),
            format!("1,{payee},1\n").repeat((ROW_COUNT - count) as usize)
        )
    };
    let process = cluster.start_import(ARGUMENTS, &build_file(ROW_COUNT, 3));
    // The run takes at least 10 s, because the library limits the rate of timers.
    cluster.expect_import_error(
        ARGUMENTS,
        "from,to,amount\n1,4,1\n",
        "another file with this --name is running",
    );
    assert!(cluster.run_client("import cancel rent").contains("(ended)"));
    let paid_count = cluster.get_balance("3");

    let error = String::from_utf8(process.resume_to_end().stderr).unwrap();
    assert!(
        error.contains(&format!("cancelled before {} rows", ROW_COUNT - paid_count)),
        "{error}"
    );
    cluster.expect_import_error(
        ARGUMENTS,
        &build_file(paid_count - 1, 4),
        "was paid under this --name",
    );
    cluster.import_file(ARGUMENTS, build_file(paid_count, 4));
    assert_eq!(cluster.get_balances([3, 4]), [paid_count, ROW_COUNT - paid_count]);
}

/// Returns a command that has read the state of its job, and then `content` but not the end of its file.
fn start_stale_command(cluster: &TestCluster, arguments: &str, content: &str) -> Child {
    let mut command = cluster.build_client_command(&format!("import {arguments} /dev/stdin"));
    let mut child = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    // The empty lines exceed the capacity of a pipe.
    write!(child.stdin.as_mut().unwrap(), "{content}{}", "\n".repeat(2 << 20)).unwrap();
    child
}

#[test]
fn command_that_read_its_file_before_a_later_import_pays_nothing() {
    let (cluster, _clock, _processes) = start_cluster();
    let balances = "balances --against 1 --allow-used-accounts";
    for (name, (kind, stale_text, option, later_text)) in [
        ("transfers", "from,to,amount\n1,3,1\n1,4,1\n1,4,1\n", "", "from,to,amount\n1,3,1\n"),
        (
            "transfers",
            "from,to,amount\n1,3,1\n1,4,1\n",
            " --skip-line 3",
            "from,to,amount\n1,3,1\n1,4,1\n",
        ),
        (balances, "account,balance\n3,1\n4,900\n", "", "account,balance\n3,1\n4,0\n"),
    ]
    .into_iter()
    .enumerate()
    {
        let arguments = format!("{kind} --no-control-sum --name {name}");
        // In the second round, the later command has no row left to pay.
        for _ in 0..2 {
            let mut child = start_stale_command(&cluster, &arguments, stale_text);
            cluster.import_file(&format!("{arguments}{option}"), later_text);
            assert_eq!(child.wait().unwrap().code(), Some(1));
        }
    }
    assert_eq!(cluster.get_balances([3, 4]), [3, 0]);
}

#[test]
fn repeated_command_does_not_restart_a_job_that_is_cancelled_meanwhile() {
    let (cluster, _clock, _processes) = start_cluster();
    let content = format!("from,to,amount\n{}", "1,3,1\n".repeat(2_000_000));
    drop(cluster.start_import(ARGUMENTS, &content));
    let mut child = start_stale_command(&cluster, ARGUMENTS, &content);
    cluster.run_client("import cancel rent");
    let balance = cluster.get_balance("3");
    assert_eq!(child.wait().unwrap().success(), balance == 2_000_000);
    assert_eq!(cluster.get_balance("3"), balance);
}

#[test]
fn row_with_a_duplicate_reference_cannot_move_to_where_it_would_be_paid() {
    let (cluster, clock, _processes) = start_cluster();
    cluster.commit_transfer(&clock, " --unique-reference 7");
    let build_file = |rows: &str| format!("from,to,amount,unique_reference\n{rows}");
    cluster.expect_import_error(ARGUMENTS, &build_file("1,3,5,7\n1,44,6,8\n"), "2 rows failed");
    cluster.expect_import_error(
        ARGUMENTS,
        &build_file("1,4,6,8\n1,3,5,7\n"),
        "changed, moved or skipped",
    );
    cluster.expect_import_error(
        ARGUMENTS,
        &build_file("1,3,5,7\n1,4,6,8\n1,4,6,9\n"),
        "has 2 rows",
    );
    cluster.expect_import_error(ARGUMENTS, &build_file("1,3,5,7\n1,4,6,8\n"), "1 rows failed");
    assert_eq!(cluster.get_balances([3, 4]), [0, 7]);
}

#[test]
fn concurrent_commands_all_succeed_and_pay_each_row_once() {
    let (cluster, _clock, _processes) = start_cluster();
    let ids = Vec::from_iter((10..20_010).map(|id| id.to_string()));
    cluster.import_file("accounts", format!("account\n{}\n", ids.join("\n")));
    let mut commands = vec![
        cluster.build_import(ARGUMENTS, format!("from,to,amount\n{}", "1,3,1\n".repeat(5_000))),
    ];
    for (name, branch_ids) in ids.chunks(5_000).enumerate() {
        let arguments = format!("balances --against 4 --control-sum 5000 --name {name}");
        commands.push(
            cluster.build_import(
                &arguments,
                format!("account,balance\n{},1\n", branch_ids.join(",1\n")),
            ),
        );
    }
    let mut children = Vec::new();
    for index in [0; 16].into_iter().chain(1..5).chain(1..5) {
        children.push(commands[index].0.stdout(Stdio::null()).spawn().unwrap());
    }
    assert!(children.into_iter().all(|mut child| child.wait().unwrap().success()));
    assert_eq!(cluster.get_balances([3, 4]), [5_000, -20_000]);
    assert_eq!(
        cluster.connect_ledger().wait().get_summary().wait().unwrap().summary.account_count,
        20_004
    );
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
    for offset_s in [0, 3 * DAY_S, -1_800] {
        let (cluster, clock, _processes) = start_cluster();
        let client = cluster.connect_ledger().wait();
        let transfers =
            begin_legacy_import(&client, &[(2, 3, 100, 1), (1, 2, 900, 1), (2, 3, 100, 2)]);
        client.create_transfers(&transfers).wait().unwrap();
        cluster.move_time(&clock, offset_s);
        let content = "from,to,amount\n2,3,100\n1,2,900\n2,3,100\n1,4,7\n";
        for other_content in [&content.replace("900", "901"), "from,to,amount\n1,2,900\n2,3,100\n"]
        {
            cluster.expect_import_error(ARGUMENTS, other_content, "this file lacks its row");
        }
        let output = cluster.import_file(&format!("{ARGUMENTS} --dry-run"), content);
        assert!(output.contains("Would import 2 rows; 2 were"), "{output}");
        for expected in ["Imported 2 rows; 2 were", "Imported 0 rows; 4 were"] {
            let output = cluster.import_file(ARGUMENTS, content);
            assert!(output.contains(expected), "{output}");
            cluster.delete_all_history(&clock);
        }
        assert_eq!(cluster.get_balances([2, 3, 4]), [700, 200, 9]);
    }
}

#[test]
fn import_of_release_0_2_0_whose_history_is_deleted_is_refused() {
    let (cluster, clock, _processes) = start_cluster();
    let client = cluster.connect_ledger().wait();
    client.create_transfers(&begin_legacy_import(&client, &[(1, 3, 100, 1)])).wait().unwrap();
    cluster.delete_all_history(&clock);
    cluster.expect_import_error(ARGUMENTS, "from,to,amount\n1,3,100\n", "only its transfers show");
    assert_eq!(cluster.get_balance("3"), 100);
}

#[test]
fn import_that_release_0_2_0_has_corrected_continues_with_its_last_file() {
    let (cluster, _clock, _processes) = start_cluster();
    let client = cluster.connect_ledger().wait();
    let transfers = begin_legacy_import(&client, &[(1, 3, 5, 1), (1, 44, 7, 1), (1, 4, 7, 1)]);
    client.create_transfers(&transfers).wait().unwrap();
    let content = "from,to,amount\n1,3,5\n1,4,7\n";
    cluster.expect_import_error(ARGUMENTS, content, "pass --assume-intact");
    let output = cluster.import_file(&format!("{ARGUMENTS} --assume-intact"), content);
    assert!(output.contains("Imported 0 rows; 2 were"), "{output}");
}

#[test]
fn balance_of_an_earlier_release_is_not_booked_again_after_another_file_with_its_name() {
    let (cluster, _clock, _processes) = start_cluster();
    let client = cluster.connect_ledger().wait();
    let transfer = begin_legacy_import(&client, &[(1, 3, 100, 0)])[0];
    let key = compute_hash(3_u128.as_bytes()) ^ compute_hash(b"fernhollow import 0 rent");
    let suffix = key & 0x0fff_3fff_ffff_ffff_ffff | 0x7000_8000_0000_0000_0000;
    let id = compose_transfer_id(get_id_time_ms(transfer.id), suffix);
    client
        .create_transfers(&[Transfer { id, flags: Transfer::ALLOW_OVERDRAFT, ..transfer }])
        .wait()
        .unwrap();
    let arguments = "balances --against 1 --name rent --no-control-sum --allow-used-accounts";
    cluster.expect_import_error(arguments, "account,balance\n9,7\n", "account_not_found");
    for expected in ["Imported 1 rows; 1 were", "Imported 0 rows; 2 were"] {
        let output = cluster.import_file(arguments, "account,balance\n3,100\n4,50\n");
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(cluster.get_balances([3, 4]), [100, 50]);
}
