//! `fernhollow import`: its results, dry runs, result files and exports.

use std::process::Stdio;

use crate::fixture::{TestCluster, expect_error, expect_success};

impl TestCluster {
    pub(crate) fn build_import(
        &self,
        arguments: &str,
        content: impl AsRef<[u8]>,
    ) -> (std::process::Command, tempfile::NamedTempFile) {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        let mut command = self.build_client_command(format!("import {arguments}").trim_end());
        command.arg(file.path());
        (command, file)
    }

    pub(crate) fn import_file(&self, arguments: &str, content: impl AsRef<[u8]>) -> String {
        let (mut command, _file) = self.build_import(arguments, content);
        expect_success(&mut command)
    }

    pub(crate) fn expect_import_error(&self, arguments: &str, content: &str, expected: &str) {
        let (mut command, _file) = self.build_import(arguments, content);
        let output = command.output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && error.contains(expected), "{error}");
    }
}

fn start_cluster() -> (TestCluster, impl Sized) {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    (cluster, processes)
}

#[test]
fn files_are_imported_once_as_spreadsheets_save_them() {
    let (cluster, _processes) = start_cluster();
    let accounts = "\u{feff}Accounts of January\r\n\r\nAccount ID;Name;Flags\r\n1;Equity;\r\n2;\"Müller; A.\";debits_must_not_exceed_credits\r\n;;\r\n3;B;\r\n";
    let utf16 = Vec::from_iter(accounts.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(
        cluster.import_file("accounts --ignore-column name", utf16).contains("Imported 3 rows")
    );
    let output = cluster.import_file("accounts", cluster.run_client("export-accounts --csv"));
    assert!(output.contains("3 were imported earlier"));

    let opening = "balances --against 1 --name opening --decimals 2 --control-sum 995.25";
    let balances = "account,balance\n2,(5.00)\n3,\"1,000.25\"\n";
    cluster.expect_import_error(opening, balances, "line 2 failed: exceeds_credits");
    cluster.import_file(&format!("{opening} --operator"), balances);
    cluster.expect_import_error(opening, "account,balance\n2,-6\n3,1001.25\n", "line 2 was paid");
    assert_eq!(["2", "3"].map(|id| cluster.get_balance(id)), [-500, 100_025]);

    let payroll = "transfers --name payroll --control-sum 750";
    let rows =
        "from\tto\tamount\tdate\n3\t2\t300\t31.01.2027\n3\t2\t300\t31.01.2027\n2\t1\t150\t\n";
    cluster.expect_import_error(payroll, &format!("{rows}\n3\t2\t1,000\t\n"), "line 6 of");
    cluster.expect_import_error(payroll, &format!("{rows}3\t2\t1\t01/02/2027\n"), "--date-order");
    assert_eq!(cluster.get_balance("2"), -500);
    cluster.expect_import_error(payroll, rows, "line 4 failed: exceeds_credits");
    assert_eq!(cluster.get_balance("2"), 100);
    cluster.run_client("transfer --from 1 --to 2 --amount 50");
    assert!(cluster.import_file(payroll, rows).contains("Imported 1 rows; 2 were"));
    assert!(cluster.import_file(payroll, rows).contains("Imported 0 rows; 3 were"));
    assert_eq!(cluster.get_balance("2"), 0);
}

#[test]
fn each_account_gets_one_opening_balance_and_zeros_are_checked() {
    let (cluster, _processes) = start_cluster();
    cluster.expect_import_error("accounts", "account\n1\n2\n1\n", "line 2 has the same account");
    cluster.import_file("accounts", "account,ledger\n1,\n2,\n3,\n4,2\n");
    let build_arguments =
        |name: &str| format!("balances --against 1 --no-control-sum --name {name}");
    cluster.import_file(&build_arguments("north"), "account,balance\n2,5\n3,0\n");
    cluster.expect_import_error(
        &build_arguments("north"),
        "account,balance\n2,0\n3,0\n",
        "line 2 was paid",
    );
    cluster.import_file(&build_arguments("north"), "account,balance\n2,5\n3,4\n");
    for (row, expected) in [
        ("2,5", "account_has_transfers"),
        ("3,-5", "account_has_transfers"),
        ("9,0", "account_not_found"),
        ("4,0", "ledger_mismatch"),
    ] {
        cluster.expect_import_error(
            &build_arguments("south"),
            &format!("account,balance\n{row}\n"),
            expected,
        );
    }
    assert_eq!(["2", "3"].map(|id| cluster.get_balance(id)), [5, 4]);
    cluster.import_file(&build_arguments("south --allow-used-accounts"), "account,balance\n2,5\n");
    assert_eq!(cluster.get_balance("2"), 10);
}

#[test]
fn dry_run_predicts_the_result_file_and_changes_nothing() {
    let (cluster, _processes) = start_cluster();
    cluster.create_initial_balance();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("results.csv");
    let read_results = || {
        Vec::from_iter(
            std::fs::read_to_string(&path)
                .unwrap()
                .lines()
                .map(|line| Vec::from_iter(line.split(',').map(str::to_owned))),
        )
    };
    let accounts = "account,code\n2,7\n1,\n3,\n4,\n";
    cluster.expect_import_error(
        "accounts --dry-run",
        accounts,
        "line 2 would fail: exists_with_different_fields",
    );
    assert!(
        cluster.import_file("accounts --skip-line 2", accounts).contains("Imported 2 rows; 1 were")
    );
    cluster.run_client("transfer --from 2 --to 1 --amount 30 --pending --unique-reference 8");
    cluster.run_client("update-account 4 --credits-frozen true");
    let rows = "from,to,amount,unique_reference\n2,3,71,\n2,3,70,7\n\n1,3,1,8\n1,4,1,\n1,9,1,\n1,2,5,\n2,3,5,\nTotal,,154,\n";
    let arguments = format!(
        "transfers --name rent --control-sum 154 --skip-line 10 --result-file {}",
        path.display()
    );
    let expected = [
        "row,line,result",
        "1,2,exceeds_credits",
        "2,3,ok",
        "3,5,duplicate_reference",
        "4,6,credits_frozen",
        "5,7,credit_account_not_found",
        "6,8,ok",
        "7,9,ok",
        "8,10,skipped",
    ];

    for (option, message, balance) in
        [(" --dry-run", "4 rows would fail", 0), ("", "4 rows failed", 75)]
    {
        cluster.expect_import_error(&format!("{arguments}{option}"), rows, message);
        assert_eq!(
            Vec::from_iter(read_results().iter().map(|cells| cells[..3].join(","))),
            expected
        );
        assert_eq!(cluster.get_balance("3"), balance);
    }

    let results = read_results();
    for cells in &results[1..8] {
        let transfer = cluster.run_client(&format!("lookup-transfer --csv {}", cells[3]));
        assert!(transfer.contains(&format!("{},{},", cells[3], cells[2])), "{transfer}");
    }
    let status =
        cluster.run_client(&format!("import status rent --csv --result-file {}", path.display()));
    assert_eq!(status, "state,rows,paid,paid_sum,waiting\nended,8,3,80,0\n");
    assert!(
        read_results()[..8].iter().zip(&results).all(|(stored, cells)| stored[2..] == cells[2..])
    );
    expect_error(&mut cluster.build_client_command("import status other"), "no import job");
    let (mut command, file) = cluster.build_import("accounts", accounts);
    expect_error(command.arg("--result-file").arg(file.path()), "would overwrite");
}

#[test]
fn exported_hold_declined_transfer_and_controls_are_refused() {
    let (cluster, _processes) = start_cluster();
    cluster.create_initial_balance();
    cluster.run_client("transfer --from 1 --to 2 --amount 60 --pending");
    expect_error(
        &mut cluster.build_client_command("transfer --from 1 --to 9 --amount 7"),
        "not_found",
    );
    let export = cluster.run_client("export --csv");
    let lines = Vec::from_iter(export.lines());
    let [plain, hold, declined] =
        [1, 2, 3].map(|index| format!("{}\n{}\n", lines[0], lines[index]));
    let arguments = "transfers --name copy --no-control-sum";
    cluster.expect_import_error(arguments, &hold, "invalid flags \"pending\"");
    cluster.expect_import_error(arguments, &declined, "declined transfer");
    cluster.import_file(arguments, plain);
    assert_eq!(cluster.get_balance("2"), 200);

    for (update, expected) in [
        ("--overdraft-limit 500 --operator", "invalid overdraft_limit"),
        ("--debits-frozen true", "invalid controls"),
    ] {
        cluster.run_client(&format!("update-account 2 {update}"));
        cluster.expect_import_error(
            "accounts",
            &cluster.run_client("export-accounts --csv"),
            expected,
        );
    }
}

#[test]
fn export_of_accounts_becomes_accounts_and_balances_without_markers() {
    let [(source, _source_processes), (target, _target_processes)] =
        [(); 2].map(|()| start_cluster());
    source.create_initial_balance();
    source.run_client("create-account 3 --no-overdraft --accepts-overdraft");
    source.run_client("create-account 4 --ledger 4294967295");
    let accounts = source.run_client("export-accounts --csv");
    assert!(target.import_file("accounts", &accounts).contains("Imported 3 rows"));
    target.import_file(
        "balances --against 1 --name opening --control-sum 0 --row-count 4",
        &accounts,
    );
    assert_eq!(target.run_client("balance --csv 1 2 3"), source.run_client("balance --csv 1 2 3"));
}

#[test]
fn every_declined_row_is_reported_and_a_closed_pipe_stops_none() {
    let (cluster, _processes) = start_cluster();
    cluster.import_file("accounts", "account\n1\n2\n");
    let arguments = "transfers --name rent --control-sum 50150";
    let content = format!("from,to,amount\n{}{}", "1,9,1\n".repeat(150), "1,2,1\n".repeat(50_000));
    let (mut command, _file) = cluster.build_import(arguments, &content);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(command.stdout(Stdio::null()).stderr(writer).status().unwrap().code(), Some(1));
    assert_eq!(cluster.get_balance("2"), 50_000);
    cluster.expect_import_error(arguments, &content, "line 151 failed");
}

#[test]
fn file_that_exceeds_the_memory_limit_pays_nothing_and_frees_its_rows() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.memory_limit_mib = Some(128));
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let rows = String::from_iter((1..=600_000).map(|number| format!("1,2,{number},1\n")));
    let content = format!("from,to,unique_reference,amount\n{rows}");
    let arguments = "transfers --name rent --no-control-sum";
    cluster.expect_import_error(
        arguments,
        &content,
        "nothing was imported by this command: the ledger refused the rows: memory_limit_reached",
    );
    assert_eq!(cluster.get_balance("2"), 0);
    cluster.import_file(arguments, &content[..content.find("1,2,100001,").unwrap()]);
    assert_eq!(cluster.get_balance("2"), 100_000);
}
