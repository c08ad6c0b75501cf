//! The ledgers of earlier releases open whole. A failure means that existing data would no longer open, or would
//! change its meaning.

use std::process::Command;

use fernhollow::wire::old_index::IndexPage;
use fernhollow::wire::{Operation, encode_request};
use fernhollow::{MAX_BATCH_SIZE, StatementQuery, Transfer, TransferResult};
use serde_json::Value;
use vsrlog::Wait;
use vsrlog_harness::SmallFileSystem;

use crate::disk_format::parse_lines;
use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};
use crate::migration_fixture::check_kill_at_every_write;
use crate::release_fixture::{
    Layout, RELEASES, extract_both_layouts, extract_release, extract_releases,
};

/// The number of releases before 0.2.0, which have no index of statements.
const EARLY_RELEASE_COUNT: usize = 2;

/// Returns the transfer of an exported `line`, and the result of its repetition.
fn parse_transfer(line: &Value) -> (Transfer, TransferResult) {
    let parse_id = |name: &str| line[name].as_str().unwrap().parse().unwrap();
    let get_number = |name: &str| line[name].as_u64().unwrap();
    let transfer = Transfer {
        id: parse_id("id"),
        debit_account_id: parse_id("debit_account_id"),
        credit_account_id: parse_id("credit_account_id"),
        amount: get_number("amount"),
        ledger: get_number("ledger").try_into().unwrap(),
        code: get_number("code").try_into().unwrap(),
        flags: get_number("flags").try_into().unwrap(),
        ..Transfer::default()
    };
    match line["result"] == "ok" {
        true => (transfer, TransferResult::Exists),
        false => (transfer, TransferResult::IdAlreadyFailed),
    }
}

fn check_ledgers(layout: Layout) {
    for mut cluster in extract_releases("fernhollow", layout) {
        let balances = cluster.read_expected_output("balances.txt");
        let lines = parse_lines(&cluster.read_expected_output("transfers.jsonl"));
        let (transfers, results): (Vec<_>, Vec<_>) = lines.iter().map(parse_transfer).unzip();
        let check_ledger = |cluster: &TestCluster| {
            let ledger = cluster.connect_ledger().wait();
            assert_eq!(ledger.create_transfers(&transfers).wait().unwrap().results, results);
            assert_eq!(cluster.run_client("balance 1 2 3 4 5"), balances);
            for replica in cluster.config.iter_replica_ids() {
                let export = format!("export --from-op {} --replica {replica}", lines[0]["op"]);
                assert_eq!(parse_lines(&cluster.run_client(&export)), lines, "replica {replica}");
            }
            if let Layout::Stopped = layout {
                expect_error(&mut cluster.build_client_command("export --from-op 1"), "is trimmed");
            }
        };
        cluster.check_directories_and_backup(check_ledger);
        cluster.replace_release_log(|cluster| _ = cluster.run_client("create-account 1"));
        let _processes = cluster.start_replicas();
        check_ledger(&cluster);
    }
}

#[test]
fn killed_ledger_opens_with_its_archive_and_backup() {
    check_ledgers(Layout::Killed);
}

#[test]
fn stopped_ledger_opens_with_its_deletion_and_backup() {
    check_ledgers(Layout::Stopped);
}

/// Asserts that the JSON Lines `text` have the lines and the fields of `expected_text`. They may have more fields.
#[track_caller]
fn assert_fields(text: &str, expected_text: &str) {
    let (lines, expected_lines) = (parse_lines(text), parse_lines(expected_text));
    assert!(!lines.is_empty() && lines.len() == expected_lines.len(), "{text}");
    for (line, expected_line) in lines.iter().zip(&expected_lines) {
        for (name, expected) in expected_line.as_object().unwrap() {
            assert_eq!(&line[name], expected, "{name} of {expected_line}");
        }
    }
}

fn check_kills_of_ledger(release: &str, layout: Layout) {
    let check_ledger = |cluster: &TestCluster| {
        let transfers = cluster.read_expected_output("transfers.jsonl");
        let export = format!("export --replica 0 --from-op {}", parse_lines(&transfers)[0]["op"]);
        assert_fields(&cluster.run_client(&export), &transfers);
        let balances = cluster.run_client("balance 1 2 3 4 5");
        assert_eq!(balances, cluster.read_expected_output("balances.txt"));
    };
    check_kill_at_every_write(|| extract_release(release, "fernhollow", layout), check_ledger);
}

#[test]
fn killed_ledger_survives_a_kill_at_every_write_of_its_migration() {
    check_kills_of_ledger(RELEASES[RELEASES.len() - 1], Layout::Killed);
}

#[test]
#[ignore = "takes several minutes"]
fn ledger_of_each_release_survives_a_kill_at_every_write_of_its_migration() {
    for release in RELEASES {
        check_kills_of_ledger(release, Layout::Killed);
        check_kills_of_ledger(release, Layout::Stopped);
    }
}

#[test]
fn payments_open_with_their_holds_references_controls_and_imports() {
    for mut cluster in extract_both_layouts("payments") {
        let [transfers, accounts, holds] = ["transfers.jsonl", "accounts.jsonl", "holds.jsonl"]
            .map(|name| cluster.read_expected_output(name));
        let (transfer_lines, hold_lines) = (parse_lines(&transfers), parse_lines(&holds));
        let hold_ids = Vec::from_iter(hold_lines.iter().map(|line| line["hold"].as_str().unwrap()));
        let check_ledger = |cluster: &TestCluster| {
            let export = format!("export --json --from-op {}", transfer_lines[0]["op"]);
            assert_fields(&cluster.run_client(&export), &transfers);
            assert_fields(&cluster.run_client("export-accounts --json"), &accounts);
            let lookup = format!("lookup-hold --json {}", hold_ids.join(" "));
            assert_fields(&cluster.run_client(&lookup), &holds);
        };
        cluster.check_directories_and_backup(check_ledger);
        cluster.replace_release_log(|cluster| _ = cluster.run_client("create-account 1"));
        let _processes = cluster.start_replicas();
        check_ledger(&cluster);

        let balance_command = "balance 1 2 3 12 13 22 23 32 33";
        let balances = cluster.run_client(balance_command);
        for round in 0..4 {
            let payment = "transfer --from 1 --to 2 --amount 1 --unique-reference";
            let mut command = cluster.build_client_command(&format!("{payment} {}", 100 + round));
            expect_error(&mut command, "reference");
        }
        // Each file has a declined row, so its repetition fails whether or not it is submitted.
        for round in 0..4 {
            let options = format!("--name payroll-{round} --decimals 2 --control-sum 4.50");
            let mut command = cluster.build_client_command(&format!("import transfers {options}"));
            command.arg(cluster.get_directory().join(format!("payroll-{round}.csv")));
            assert_eq!(command.output().unwrap().status.code(), Some(1));
        }
        assert_eq!(cluster.run_client(balance_command), balances);
        for hold_id in &hold_ids {
            cluster.run_client(&format!("post {hold_id}"));
        }
        let account = &parse_lines(&cluster.run_client("balance --json 33"))[0];
        assert_eq!(
            (&account["credits"], &account["credits_pending"]),
            (&"105".into(), &"0".into())
        );
    }
}

#[test]
fn overdrafts_keep_their_results_and_imports_pay_each_row_once() {
    // The sum of the amounts of each `interrupted-N.csv`.
    const INTERRUPTED_SUM: u64 = 400 * 401 / 2;
    for cluster in extract_both_layouts("imports") {
        let [transfers, accounts] =
            ["transfers.jsonl", "accounts.jsonl"].map(|name| cluster.read_expected_output(name));
        let export = format!("export --json --from-op {}", parse_lines(&transfers)[0]["op"]);
        cluster.check_directories_and_backup(|cluster| {
            assert_fields(&cluster.run_client(&export), &transfers);
            assert_fields(&cluster.run_client("export-accounts --json"), &accounts);
        });

        let _processes = cluster.start_replicas();
        let get_credits = |account_id: u64| -> u64 {
            let lines = parse_lines(&cluster.run_client(&format!("balance --json {account_id}")));
            lines[0]["credits"].as_str().unwrap().parse().unwrap()
        };
        let repeat_import = |kind: &str, name: String| {
            let mut command = cluster
                .build_client_command(&format!("import {kind} --no-control-sum --name {name}"));
            command.arg(cluster.get_directory().join(format!("{name}.csv"))).output().unwrap()
        };
        for round in 0..4 {
            // The stopped layout has deleted the history of round 0, so its imports may fail.
            let has_history = round > 0 || cluster.config.archive.is_some();
            let account_id = 10 * round + 2;
            let balance_command = format!("balance {account_id} {}", account_id + 1);
            let balances = cluster.run_client(&balance_command);
            let paid_sum = get_credits(account_id + 2);
            assert!((1..INTERRUPTED_SUM).contains(&paid_sum), "round {round} paid {paid_sum}");
            for _ in 0..2 {
                let outputs = [
                    repeat_import("balances --against 1", format!("balances-{round}")),
                    repeat_import("transfers", format!("finished-{round}")),
                    repeat_import("transfers", format!("interrupted-{round}")),
                ];
                for output in &outputs {
                    assert!(output.status.success() || !has_history, "{output:?}");
                }
                let sum = get_credits(account_id + 2);
                let is_refused = !outputs[2].status.success() && sum == paid_sum;
                assert!(sum == INTERRUPTED_SUM || is_refused, "round {round} has paid {sum}");
                assert_eq!(cluster.run_client(&balance_command), balances, "round {round}");
            }
        }
    }
}

#[test]
fn stored_positions_of_a_restored_ledger_stay_valid_and_lost_ones_are_refused() {
    for cluster in extract_both_layouts("restored_ledger") {
        let transfers = cluster.read_expected_output("transfers.jsonl");
        let text_lines = Vec::from_iter(transfers.lines());
        let (lines, lost_lines) =
            (parse_lines(&transfers), parse_lines(&cluster.read_expected_output("lost.jsonl")));
        let format_command =
            |line: &Value| format!("export --from-op {}.{}", line["op"], line["item_index"]);
        cluster.check_directories_and_backup(|cluster| {
            for index in [0, 2, 3, 4, lines.len() - 1] {
                let output = cluster.run_client(&format_command(&lines[index]));
                assert_fields(&output, &text_lines[index..].join("\n"));
            }
            for line in [&lost_lines[0], lost_lines.last().unwrap()] {
                expect_error(&mut cluster.build_client_command(&format_command(line)), "restore");
            }
        });
    }
}

#[test]
fn replicas_index_the_history_of_each_release_in_the_background() {
    for layout in [Layout::Killed, Layout::Stopped] {
        for cluster in extract_releases("fernhollow", layout).take(EARLY_RELEASE_COUNT) {
            let _processes = cluster.start_replicas();
            let ledger = cluster.connect_ledger().wait();
            wait_until("the history is indexed", || {
                let query = encode_request(Operation::ListIndexEntries, &[0_u64]);
                let reply = ledger.get_log_client().read(query).wait().unwrap();
                let status = IndexPage::decode(&reply.body).unwrap().status;
                (status.first_indexed_op == 1 && status.last_part.is_last != 0).then_some(())
            });
            assert_eq!(cluster.run_client("index-history --json").trim(), r#"{"result":"ok"}"#);
            let lines = parse_lines(&cluster.read_expected_output("transfers.jsonl"));
            for account_id in 1..=5 {
                let expected_ids =
                    lines.iter().map(parse_transfer).filter_map(|(transfer, result)| {
                        let account_ids = [transfer.debit_account_id, transfer.credit_account_id];
                        (result == TransferResult::Exists && account_ids.contains(&account_id))
                            .then_some(transfer.id)
                    });
                let query = StatementQuery { account_id, ..StatementQuery::default() };
                let rows = ledger.get_statement(query, MAX_BATCH_SIZE).wait().unwrap().rows;
                let ids = rows.iter().map(|row| row.exported.transfer.id);
                assert_eq!(Vec::from_iter(ids), Vec::from_iter(expected_ids));
            }
        }
    }
}

#[test]
fn history_is_indexed_only_while_each_disk_has_space() {
    let mut cluster = extract_releases("fernhollow", Layout::Killed).next().unwrap();
    let (disk, operator_key) =
        (SmallFileSystem::mount(128).unwrap(), cluster.config.operator_key.clone());
    cluster.edit_config(|config| {
        let (directory, copy) =
            (&mut config.replicas[1].data_directory, disk.get_path().join("data"));
        expect_success(Command::new("cp").arg("--recursive").args([&*directory, &copy]));
        *directory = copy;
        config.operator_key.set_extension("absent");
    });
    let _processes = cluster.start_replicas();
    cluster.edit_config(|config| config.operator_key = operator_key);
    let is_space_low = || {
        let disk = &cluster.get_status()["replicas"][1]["status"]["disk"];
        Some(disk["available_bytes"].as_u64()? < disk["total_bytes"].as_u64()? / 10)
    };
    let fill_disk = || {
        wait_until("replica 1 lacks space", || {
            disk.fill().unwrap();
            is_space_low()?.then_some(())
        })
    };
    fill_disk();
    expect_error(&mut cluster.build_client_command("index-history"), "the disk of replica 1");

    disk.remove_filler().unwrap();
    wait_until("replica 1 has space", || (!is_space_low()?).then_some(()));
    assert_eq!(cluster.run_client("index-history").trim(), "The history is indexed");
    fill_disk();
    assert_eq!(cluster.run_client("index-history").trim(), "The history is indexed");
}
