//! `fernhollow import`.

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

#[test]
fn files_are_imported_once_as_spreadsheets_save_them() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let accounts = "\u{feff}Accounts of January\r\n\r\nAccount ID;Name;Flags\r\n1;Equity;\r\n2;\"Müller; A.\";debits_must_not_exceed_credits\r\n;;\r\n3;B;\r\n";
    let utf16 = Vec::from_iter(accounts.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(cluster.import_file("accounts", utf16).contains("Imported 3 rows"));
    assert!(
        cluster
            .import_file("accounts", cluster.run_client("export-accounts --csv"))
            .contains("3 were imported earlier")
    );

    let opening = "balances --against 1 --name opening --decimals 2";
    cluster.import_file(opening, "account,balance\n2,(5.00)\n3,\"1,000.25\"\n");
    cluster.expect_import_error(opening, "account,balance\n2,-6\n", "exists_with_different_fields");
    assert_eq!(["2", "3"].map(|id| cluster.get_balance(id)), [-500, 100_025]);

    let (payroll, rows) = (
        "transfers --name payroll",
        "from\tto\tamount\tdate\n3\t2\t300\t31.01.2027\n3\t2\t300\t31.01.2027\n2\t1\t150\t\n",
    );
    cluster.expect_import_error(payroll, &format!("{rows}\n3\t2\t1,000\t\n"), "line 6 of");
    cluster.expect_import_error(payroll, &format!("{rows}3\t2\t1\t01/02/2027\n"), "--date-order");
    cluster.expect_import_error(payroll, "from,to,amount\n3,2,1,000\n", "it has 4 fields");
    assert_eq!(cluster.get_balance("2"), -500);
    cluster.expect_import_error(payroll, rows, "line 4 failed: exceeds_credits");
    assert_eq!(cluster.get_balance("2"), 100);
    cluster.run_client("transfer --from 1 --to 2 --amount 50");
    assert!(cluster.import_file(payroll, rows).contains("Imported 1 rows; 2 were"));
    assert!(cluster.import_file(payroll, rows).contains("Imported 0 rows; 3 were"));
    assert_eq!(cluster.get_balance("2"), 0);
}

#[test]
fn correction_of_a_declined_row_does_not_repeat_an_equal_row() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account,flags\n1,\n2,debits_must_not_exceed_credits\n3,\n");
    let build_rows = |[first_payer, second_payer]: [u8; 2]| {
        format!("from,to,amount\n{first_payer},3,100\n{second_payer},3,100\n1,2,900\n2,3,100\n")
    };
    let arguments = "transfers --name payroll";
    cluster.expect_import_error(arguments, &build_rows([2, 2]), "2 rows failed");
    for expected in ["Imported 2 rows; 2 were", "Imported 0 rows; 4 were"] {
        let output = cluster.import_file(arguments, build_rows([1, 1]));
        assert!(output.contains(expected), "{output}");
        assert_eq!(cluster.get_balance("3"), 300);
    }
    // This file lacks one of the paid rows.
    cluster.expect_import_error(arguments, &build_rows([1, 2]), "that this file lacks");
    assert_eq!(cluster.get_balance("3"), 300);
}

#[test]
fn repetition_executes_declined_and_new_rows_in_the_order_of_the_file() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let limit = "debits_must_not_exceed_credits";
    cluster.import_file("accounts", format!("account,flags\n1,\n2,{limit}\n3,{limit}\n4,\n"));
    let (arguments, rows) = ("transfers --name payroll", "from,to,amount\n2,3,100\n");
    cluster.expect_import_error(arguments, rows, "exceeds_credits");
    cluster.run_client("transfer --from 1 --to 2 --amount 100");
    let rows = format!("{rows}3,4,60\n2,4,100\n");
    for _ in 0..2 {
        cluster.expect_import_error(arguments, &rows, "line 4 failed: exceeds_credits");
        assert_eq!(["2", "3", "4"].map(|id| cluster.get_balance(id)), [0, 40, 60]);
    }
}

#[test]
fn zero_balances_and_repeated_accounts_are_checked() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.expect_import_error("accounts", "account\n1\n2\n1\n", "line 2 has the same account");
    cluster.import_file("accounts", "account,ledger\n1,\n2,\n3,\n4,2\n");
    let arguments = "balances --against 1 --name opening";
    cluster.import_file(arguments, "account,balance\n2,5\n3,0\n");
    for (row, expected) in [
        ("2,0", "exists_with_different_fields"),
        ("9,0", "account_not_found"),
        ("4,0", "ledger_mismatch"),
    ] {
        cluster.expect_import_error(arguments, &format!("account,balance\n{row}\n"), expected);
    }
    assert_eq!(cluster.get_balance("2"), 5);
}

#[test]
fn control_sum_detects_damage_that_leaves_valid_csv() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let arguments = "transfers --name rent --decimals 2 --control-sum 1234.56";
    for content in [
        "from,to,amount\n1,2,123",
        "from,to,amount,memo\n1,2,1,234.56\n",
        "from,to,amount,memo\n1,2,1000,\"a\n1,2,234.56,b\"\n",
    ] {
        cluster.expect_import_error(arguments, content, "--control-sum is 123456");
    }
    cluster.import_file(arguments, "from,to,amount\n1,2,1000\n1,2,234.56");
    cluster.import_file(
        "balances --against 1 --name opening --control-sum -6",
        "account,balance\n2,-6\n",
    );
    assert_eq!(cluster.get_balance("2"), 123_450);
}

#[test]
fn unclosed_quote_and_unquoted_delimiter_are_refused() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let (arguments, header) = ("transfers --name rent --decimals 2", "from,to,amount,memo\n");
    for (rows, expected) in [
        ("1,2,1,\"Bonus\n1,2,2,rent\n", "quote that is not closed"),
        ("1,2,1,\"Bonus\n1,2,2,\"rent\n1,2,4,rent\n", "quote that is not closed"),
        ("1,2,1,rent\n1,2,1,234.56,\n", "it has 5 fields, and line 2 has 4"),
        ("1,2,1,234.56,\n1,2,1,rent\n", "it has 5 fields, and the header has 4"),
        ("1, 2, 2, \"\n1, 2, 4, \"\n", "quote that is not closed"),
        ("1,2,1,Smith,\n1,2,1,rent\n", "it has 4 fields, and line 2 has 5"),
    ] {
        cluster.expect_import_error(arguments, &format!("{header}{rows}"), expected);
    }
    let rows = "1,2,1,\"a \"\"b\"\"\r\nc\",\r\n\r\n1,2,2,5\" pipe,\r\n";
    cluster.import_file(arguments, format!("{header}{rows}"));
    assert_eq!(cluster.get_balance("2"), 300);
}

#[test]
fn truncated_file_and_malformed_header_are_refused() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let arguments = "transfers --name rent --decimals 2";
    for (content, expected) in [
        ("from,to,amount,memo\n1,2,1000,rent\n1,2,25", "it has 3 fields, and the header has 4"),
        ("from,to,amount,\n1,2,5,\n1,2,1,234.56\n", "it has 4 fields, and the header has 3"),
        ("from,to,amount,\n1,2,1,234.56,\n", "it has 5 fields, and the header has 3"),
        ("from,to,amount,memo\n1,2,12,50,\n", "it has 5 fields, and the header has 4"),
        ("from,to,amount\n\"1\",\"2\",\"25", "quote that is not closed"),
        ("from,to,amount,\"memo\n1,2,3,rent\n", "quote that is not closed"),
    ] {
        cluster.expect_import_error(arguments, content, expected);
    }
    cluster.import_file(arguments, "from,to,amount,memo,,\r\n1,2,1\r\n1,2,2,,,\r\n1,2,4,rent");
    assert_eq!(cluster.get_balance("2"), 700);
}

#[test]
fn exported_hold_declined_transfer_and_freeze_are_refused() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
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
    let arguments = "transfers --name copy";
    cluster.expect_import_error(arguments, &hold, "invalid flags \"pending\"");
    cluster.expect_import_error(arguments, &declined, "declined transfer");
    cluster.import_file(arguments, plain);
    assert_eq!(cluster.get_balance("2"), 200);

    cluster.run_client("update-account 2 --debits-frozen true");
    cluster.expect_import_error(
        "accounts",
        &cluster.run_client("export-accounts --csv"),
        "invalid controls",
    );
}

#[test]
fn repetition_with_another_notation_pays_nothing_twice() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let content = "from; to; amount; date; reference\n1; \"2\"; 1.200; 01/02/2027; \"INV 1\"\n";
    let arguments = "transfers --name rent --decimals 2 --decimal-mark . --date-order mdy";
    cluster.import_file(arguments, content);
    for (value, other_value) in
        [("2", "1"), (".", ","), ("mdy", "dmy"), ("rent", "rent --ledger 2")]
    {
        let arguments = arguments.replace(value, other_value);
        cluster.expect_import_error(&arguments, content, "differs under these options");
    }
    cluster.import_file(
        "transfers --name rent --decimals 2",
        "from,to,amount,date,reference\n1,2,1.2,2027-01-02,INV 1\n",
    );
    assert_eq!(cluster.get_balance("2"), 120);
}

#[test]
fn option_that_a_repetition_adds_cannot_change_later() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let mut content = "from;to;amount;date\n1;2;1;\n".to_owned();
    cluster.import_file("transfers --name rent --decimals 0", &content);
    for (row, option, other_option) in [
        ("1;2;10;01/02/2027", "--date-order dmy", "--date-order mdy"),
        ("1;2;2.000;", "--date-order dmy --decimal-mark .", "--date-order dmy --decimal-mark ,"),
    ] {
        content += &format!("{row}\n");
        cluster.import_file(&format!("transfers --name rent --decimals 0 {option}"), &content);
        let arguments = format!("transfers --name rent --decimals 0 {other_option}");
        cluster.expect_import_error(&arguments, &content, "differs under these options");
    }
    assert_eq!(cluster.get_balance("2"), 13);
}

#[test]
fn spaces_before_quotes_do_not_change_a_file() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let content = "from|to|\"amount\"|\"reference\"\n1|2|\"1,234.50\"|\"Smith, J\"\n1|2|1|\"a, \"\"b\"\" \"\n";
    for (separator, expected) in [(", ", "Imported 2 rows"), (",", "Imported 0 rows; 2 were")] {
        let content = content.replace('|', separator);
        let output = cluster.import_file("transfers --name rent --decimals 2", content);
        assert!(output.contains(expected), "{output}");
    }
    assert_eq!(cluster.get_balance("2"), 123_550);
}
