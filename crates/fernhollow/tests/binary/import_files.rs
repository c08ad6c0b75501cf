//! The files that `fernhollow import` refuses as ambiguous or possibly damaged, and the similar ones that it accepts.

use std::process::Stdio;

use crate::fixture::TestCluster;

/// Checks that each file is refused with its message and pays nothing, and that each accepted file pays its amount to account 2.
fn check_transfers(refused: &[(&str, &str, &str)], accepted: &[(&str, &str, i128)]) {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n23\n");
    for (options, content, expected) in refused {
        cluster.expect_import_error(
            &format!("transfers --name refused {options}"),
            content,
            expected,
        );
    }
    assert_eq!(cluster.get_balance("1"), 0);
    for (index, (options, content, expected)) in accepted.iter().enumerate() {
        let balance = cluster.get_balance("2");
        cluster.import_file(&format!("transfers --name {index} {options}"), content);
        assert_eq!(cluster.get_balance("2") - balance, *expected, "{content:?}");
    }
}

#[test]
fn last_line_that_may_be_cut_off_is_refused() {
    let expected = "it has no line end";
    check_transfers(
        &[
            ("--control-sum 5", "amount,from,to\n5,1,2", expected),
            ("--control-sum 5", "from,to,amount,unique_reference\n1,2,5,INV-00", expected),
            ("--control-sum 5", "from,to,amount,reference\n1,2,5,", expected),
            ("--control-sum 5", "from,to,amount,unique_reference\n1,2,5,=\"", expected),
            ("--control-sum 5", "from,to,amount,unique_reference\n1,2,5,\"=\"", expected),
            ("--control-sum 5", "from,to,amount,unique_reference\n1,2,5,\"=\"\"012\"", expected),
            ("", "from,to,amount,date\n1,2,5,2027-01-3", expected),
            ("--decimals 2", "from,to,amount\n1,2,123", expected),
            ("--decimals 3 --decimal-mark ,", "from;to;amount\n1;2;1.000\n1;2;7.000", expected),
            ("--decimals 2", "from,to,amount\n1,2,1.00\n1,2,12.3", expected),
            ("--decimals 2", "from;to;amount\n1;2;1.00\n1;2;1,23", expected),
        ],
        &[
            ("--assume-intact", "amount,from,to\n5,1,2", 5),
            ("", "amount,from,to\n5,1,\"2\"", 5),
            ("", "from,to,amount,unique_reference\n1,2,5,=\"012\"", 5),
            ("", "from,to,amount,unique_reference\n1,2,5,\"=\"\"013\"\"\"", 5),
            ("--control-sum 5", "from,to,amount\n1,2,5", 5),
            ("--decimals 2", "from,to,amount\n1,2,1.00\n1,2,12.30", 1_330),
            ("", "from,to,amount,date\n1,2,5,2027-01-31", 5),
            ("", "from,to,amount,memo\n1,2,5,rent", 5),
        ],
    );
}

#[test]
fn split_amount_and_stray_quotes_are_refused() {
    check_transfers(
        &[
            ("--decimals 2", "from,to,amount,memo\n1,2,1,234.56\n", "1,234.56 may be one amount"),
            (
                "--decimals 2",
                "from,to,amount,memo\n1,2,7,rent\n1,2,12,50\n",
                "line 3: 12,50 may be",
            ),
            ("--decimals 2", "from,to,amount,reference\n1,2,1,234.56\n", "may be one amount"),
            (
                "--decimals 2",
                "from,to,amount,invoice\n1,2,5.00,77123\n1,2,1,234.56\n",
                "line 3: 1,234.56 may be",
            ),
            (
                "--decimals 2",
                "from,to,amount,reference\n1,2,5,INV-7\n1,2,12,50\n",
                "line 3: 12,50 may be",
            ),
            ("", "from,to,amount,memo\n1,2,1,\"rent\n1,2,2,tax\"\n", "lines that resemble rows"),
            ("", "from,to,amount,\"memo\n1,2,1,tax\"\n1,2,2,\n", "lines that resemble rows"),
            ("", "name,from,to,amount\n\"Ann,1,2,1\nBob\",1,2,2\n", "lines that resemble rows"),
            (
                "",
                "name,memo,from,to,amount\n\"Lee, Ann\",\",1,2,1\nBob,\",1,2,2\n",
                "lines that resemble rows",
            ),
            (
                "",
                "name,from,to,amount,memo\n\"Lee, Ann\",1,2,1,\"rent\nBob,1,2,2,tax\"\n",
                "lines that resemble rows",
            ),
            (
                "--decimals 2",
                "from,to,amount,memo\n1,2,7,rent\n1,2,1234,5600\n",
                "1234,5600 may be",
            ),
            (
                "--decimals 2 --decimal-mark ,",
                "from,to,amount,memo\n1,2,7,rent\n1,2,1234,5600\n",
                "1234,5600 may be",
            ),
            ("--decimals 2", "from,to,amount,memo\n1,2,12,00\n1,2,+ 13,50\n", "+ 13,50 may be"),
            (
                "",
                "from,to,amount,invoice,memo\n1,2,5,7001\n1,2,7002,rent\n",
                "line 3: it has fewer fields",
            ),
            (
                "",
                "from,to,amount,invoice,memo\n1,2,5,7001\n1,2,7002\n",
                "line 3: it has fewer fields",
            ),
            (
                "",
                "from,to,amount,invoice\n1,2,5,=\"07001\"\n1,2,=\"07002\"\n",
                "line 3: it has fewer fields",
            ),
        ],
        &[
            ("--decimals 3 --decimal-mark .", "from,to,amount,quantity\n1,2,1.250,3\n", 1_250),
            ("", "from,to,amount,fee\n1,2,5,0\n", 5),
            ("", "from,to,amount,invoice,memo\n1,2,5,7001\n1,2,6,7002\n", 11),
            ("--control-sum 1", "from,to,amount,memo\n1,2,1,234\n", 1),
            ("", "from,to,amount,invoice\n1,2,1,999\n1,2,2,1000\n", 3),
            ("", "from,to,amount,code\n1,2,1,234\n", 1),
            ("", "from,to,amount,address\n1,2,4,\"Ann Lee\n12, Main St, 83701\"\n", 4),
        ],
    );
}

#[test]
fn each_cell_of_a_split_amount_is_compared_with_its_column() {
    let build_file = |columns: &str, [first_row, second_row]: [&str; 2]| {
        format!("from,to,amount,{columns}\n1,2,{first_row}\n1,2,{second_row}\n")
    };
    let refused_files = [
        ("reference,memo", ["500,7001,rent", "1,234,567.89"]),
        ("reference,memo", ["500,7001,", "1,234,567.89"]),
        ("reference,memo", ["500,7001,rent", "1,234,567"]),
        ("code,reference", ["500,7,7001", "1,23,456.78"]),
        ("fee,memo", ["500,2.50,rent", "1,234,567.89"]),
        ("memo", ["500.00,rent", "1234,5600"]),
        ("fee", ["500.00,2.50", "1,234.56"]),
        ("centre,tax", ["500.00,410,95.00", "1,234,567.89"]),
    ]
    .map(|(columns, rows)| (build_file(columns, rows), format!("line 3: {} may be", rows[1])));
    let accepted_files = [
        ("centre,tax", ["7000,410,1330.00", "800,410,152.00"], 780_000),
        ("centre,tax", ["7000,410,\"1,330.00\"", "800,410,152.00"], 780_000),
        ("code,centre", ["500,100,410", "800,100,420"], 130_000),
        ("code,reference", ["500,10,INV-7", "50,10,123"], 55_000),
        ("tax", ["99.5,18.91", "801,152.19"], 90_050),
        ("centre", ["500,4100", "750,4200"], 125_000),
        ("reference", ["7.5,INV-7", "1234,5600"], 124_150),
    ]
    .map(|(columns, rows, expected)| (build_file(columns, rows), expected));
    check_transfers(
        &refused_files.each_ref().map(|(file, expected)| ("--decimals 2", &**file, &**expected)),
        &accepted_files.each_ref().map(|(file, expected)| ("--decimals 2", &**file, *expected)),
    );
}

#[test]
fn amount_with_a_decimal_mark_needs_the_number_of_decimals() {
    let content = "from,to,amount\n1,2,\"2,500.00\"\n";
    check_transfers(
        &[
            ("", content, "pass --decimals"),
            ("--control-sum 5.00", "from,to,amount\n1,2,5\n", "pass --decimals"),
        ],
        &[
            ("--decimals 2", content, 250_000),
            ("--decimals 0", content, 2_500),
            ("", "from,to,amount\n1,2,\"2,500,000\"\n", 2_500_000),
        ],
    );
}

#[test]
fn rows_above_the_header_and_a_file_without_rows_are_refused() {
    check_transfers(
        &[
            ("", "1,2,5\nfrom,to,amount\n1,2,7\n", "precedes the header"),
            ("", "from,to,amount\n", "no row after its header"),
        ],
        &[
            ("", "Payroll,2027,1\nfrom,to,amount\n1,2,7\n", 7),
            ("--control-sum 0", "from,to,amount\n", 0),
        ],
    );
}

#[test]
fn unknown_column_that_may_change_a_payment_is_refused() {
    let expected = "pass --ignore-column";
    check_transfers(
        &[
            ("", "from,to,amount,Currency\n1,2,5,392\n", expected),
            ("", "from,to,amount,Unit\n1,2,5,JPY\n", expected),
            ("", "from,to,amount,Type\n1,2,5,Debit\n1,2,5,Credit\n", expected),
            ("", "from,to,amount,unique_ref\n1,2,5,INV-7\n", expected),
            ("", "from,to,amount,Payment Status\n1,2,5,cancelled\n", expected),
            ("", "from,to,amount,PaymentStatus\n1,2,5,7\n", expected),
            ("", "from,to,amount,State\n1,2,5,approved\n1,2,5,Cancelled\n", expected),
            ("", "from,to,amount,CreditDebitIndicator\n1,2,5,1\n", expected),
            ("", "from,to,amount,Valuta\n1,2,5,PHP\n1,2,5,EUR\n", expected),
            ("", "from,to,amount,Valuta\n1,2,5,PHP\n1,2,5,\n1,2,5,ISK\n", expected),
            ("", "from,to,amount,Side\n1,2,5,Dr.\n1,2,5,C\n1,2,5,-\n", expected),
            ("", "from,to,amount,amount\n1,2,5,7\n", "two columns for amount"),
        ],
        &[
            ("--ignore-column currency", "from,to,amount,Currency\n1,2,5,EUR\n", 5),
            ("", "Row,from,to,amount,Payee,Memo\n1,1,2,5,Ann,credit\n2,1,2,5,Bob,rent\n", 10),
            ("", "from,to,amount,Office\n1,2,5,MAD\n1,2,5,LHR\n1,2,5,MAD\n", 15),
            ("", "Date,Value Date,From,To,Amount\nyesterday,2027-01-11,1,2,5\n", 5),
        ],
    );
}

#[test]
fn accounts_are_read_from_the_documented_column_of_the_earliest_header() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let output = cluster
        .import_file("accounts", "account;address\n1;Salem, OR\n2;Salem, OR\n1001;Dover, ID\n");
    assert!(output.contains("Imported 3 rows"), "{output}");
    cluster.expect_import_error("accounts", "account\n47", "it has no line end");
    cluster.expect_import_error("accounts", "ID,Account Number\n3,1003\n", "--ignore-column");
    let arguments = "balances --against 1 --name opening";
    cluster.expect_import_error(arguments, "ID,Account Number,Balance\n2,1001,5\n", "no header");
    cluster.expect_import_error(
        arguments,
        "Account,Opening Balance,Balance\n2,5,3\n",
        "two columns of amounts",
    );
    cluster.expect_import_error(
        &format!("{arguments} --control-sum 0"),
        "account,balance\n",
        "no row after",
    );
    cluster.import_file(arguments, "ID,Account,Balance\n2,1001,5\n");
    assert_eq!(["2", "1001"].map(|id| cluster.get_balance(id)), [0, 5]);
}

#[test]
fn export_of_accounts_keeps_no_marker_and_loses_no_overdraft_limit() {
    let [source, target] = [(); 2].map(|()| TestCluster::create(1));
    let _processes = [source.start_replicas(), target.start_replicas()];
    source.import_file("accounts", "account,flags\n1,\n2,debits_must_not_exceed_credits\n");
    let (arguments, rows) = ("transfers --name rent", "from,to,amount\n1,2,5\n");
    source.import_file(arguments, rows);
    let accounts = source.run_client("export-accounts --csv");
    assert!(target.import_file("accounts", &accounts).contains("Imported 2 rows"));
    target.import_file("balances --against 1 --name opening", &accounts);
    target.import_file(&format!("{arguments} --decimals 2"), rows);
    assert_eq!(target.get_balance("2"), 505);

    source.run_client("update-account 2 --overdraft-limit 500 --operator");
    let accounts = source.run_client("export-accounts --csv");
    target.expect_import_error("accounts", &accounts, "invalid overdraft_limit");
}

#[test]
fn every_declined_row_is_reported_and_a_closed_pipe_stops_none() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts", "account\n1\n2\n");
    let content =
        format!("from,to,amount,memo\n{}{}", "1,9,1,\n".repeat(150), "1,2,1,\n".repeat(50_000));
    let (mut command, _file) = cluster.build_import("transfers --name rent", &content);
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert_eq!(command.stdout(Stdio::null()).stderr(writer).status().unwrap().code(), Some(1));
    assert_eq!(cluster.get_balance("2"), 50_000);
    cluster.expect_import_error("transfers --name rent", &content, "line 151 failed");
}

#[test]
fn unique_reference_that_may_be_a_formatted_number_is_refused() {
    let build_file = |cell: &str| format!("from,to,amount,unique_reference\n1,2,500,{cell}\n");
    let refused_files = ["4711.0", "\"4711,00\"", "\"4,711\"", "4.711", "4 711"].map(build_file);
    let accepted_files = ["4711", "2027.001", "47.11", "INV-4711.0", "4711-"].map(build_file);
    let mut accepted = Vec::from_iter(accepted_files.iter().map(|file| ("", file.as_str(), 500)));
    accepted.push(("--assume-intact", &refused_files[0], 500));
    check_transfers(
        &refused_files.each_ref().map(|file| ("", file.as_str(), "may be a formatted number")),
        &accepted,
    );
}

#[test]
fn rows_with_a_leading_field_that_the_header_lacks_are_refused() {
    let refused_files = ["\t", ";", ","]
        .map(|delimiter| "from,to,amount,memo\n1,2,23,500,\n".replace(',', delimiter));
    check_transfers(
        &refused_files.each_ref().map(|file| ("", file.as_str(), "the header has 4")),
        &[
            ("", "from;to;amount;memo\n1;2;500;rent;\n", 500),
            ("", "from;to;amount;code;\n1;2;500;7;\n", 500),
        ],
    );
}
