//! The commands of `docs/payments.md`.

use fernhollow::generate_transfer_id;
use serde_json::Value;

use crate::fixture::{TestCluster, expect_error, wait_until};

impl TestCluster {
    /// Returns the id that a `transfer` with `arguments` prints.
    fn submit_transfer(&self, arguments: &str) -> String {
        self.run_client(&format!("transfer {arguments}")).split(' ').nth(1).unwrap().to_owned()
    }

    fn get_pending_debits(&self, id: u128) -> u128 {
        let table = self.run_client(&format!("balance {id} --details"));
        table.lines().last().unwrap().split_whitespace().nth(5).unwrap().parse().unwrap()
    }

    fn expect_failure(&self, arguments: &str, expected: &str) {
        expect_error(&mut self.build_client_command(arguments), expected);
    }
}

#[test]
fn repeated_post_has_its_first_amount_inside_and_outside_the_id_window() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let hold = cluster.submit_transfer("--from 2 --to 1 --amount 60 --pending");
    let hour_old_id = generate_transfer_id() - (3_600_000 << 80);
    let post = format!("post {hold} --id {hour_old_id}");
    assert!(cluster.run_client(&post).ends_with(" with the amount 60\n"));
    let expected = "was committed earlier with the amount 60\n";
    assert!(cluster.run_client(&post).ends_with(expected));
    cluster.run_client("delete-history --before-op 2 --shorten-id-window");
    cluster.expect_failure(
        &format!("post {hold} --id {}", hour_old_id + 1),
        "is outside the id window",
    );
    assert!(cluster.run_client(&post).ends_with(expected));
}

#[test]
fn hold_is_posted_in_parts_voided_or_expired_across_a_restart() {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let hold =
        cluster.submit_transfer("--from 2 --to 1 --amount 60 --pending --expires-after 7days");
    cluster.expect_failure("transfer --from 2 --to 1 --amount 41", "exceeds_credits");
    assert!(
        cluster.run_client(&format!("post {hold} --amount 20 --keep-open")).contains("amount 20")
    );
    let voided = cluster.submit_transfer("--from 2 --to 1 --amount 5 --pending");
    cluster.submit_transfer("--from 2 --to 1 --amount 7 --pending --expires-after 2s");
    drop(processes);

    let _processes = cluster.start_replicas();
    wait_until("the third hold expires", || (cluster.get_pending_debits(2) == 45).then_some(()));
    assert!(cluster.run_client(&format!("lookup-hold {hold} --csv")).contains(",2,1,1,40,"));
    cluster.expect_failure(&format!("post {hold} --amount 41"), "exceeds_pending_amount");
    assert!(cluster.run_client(&format!("post {hold}")).contains("amount 40"));
    assert!(cluster.run_client(&format!("void {voided}")).contains("amount 5"));
    cluster.expect_failure(&format!("void {hold}"), "pending_not_open");
    assert_eq!((cluster.get_balance("2"), cluster.get_pending_debits(2)), (40, 0));
    let lines = cluster.run_client("export");
    let released_amounts =
        lines.lines().filter_map(|line| line.parse::<Value>().unwrap()["released_amount"].as_u64());
    assert_eq!(released_amounts.sum::<u64>(), 60 + 5 + 7);
    assert!(cluster.run_client("limits").contains("Expired holds: 1"));
}

#[test]
fn reference_is_paid_once_and_limits_refuse_new_ones() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let (payment, uetr) = (
        "transfer --from 1 --to 2 --amount 5 --unique-reference",
        "eb6305c9-1f7f-49de-aed0-16487c27b42d",
    );
    cluster.run_client(&format!("{payment} {uetr} --value-date 2027-01-31"));
    cluster.expect_failure(&format!("{payment} {uetr}"), "duplicate_reference");
    let line: Value =
        cluster.run_client(&format!("lookup-transfer --by-reference {uetr}")).parse().unwrap();
    assert_eq!(line["value_date"], 20_270_131);
    cluster.run_client("limits --max-references 1 --max-holds 0");
    cluster.expect_failure(&format!("{payment} 7"), "reference_limit_reached");
    cluster.expect_failure("transfer --from 1 --to 2 --amount 5 --pending", "hold_limit_reached");
    assert_eq!(cluster.get_balance("2"), 105);
}

#[test]
fn concurrent_changes_of_different_limits_all_take_effect() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    wait_until("version 2 is active", || {
        (!cluster.run_client("status").contains("1 is active")).then_some(())
    });
    for value in 1..=30 {
        std::thread::scope(|scope| {
            for option in [
                format!("--max-holds {value}"),
                format!("--max-references {value}"),
                format!("--reference-age {value}s"),
            ] {
                let cluster = &cluster;
                scope.spawn(move || cluster.run_client(&format!("limits {option}")));
            }
        });
        let usage: Value = cluster.run_client("limits --json").parse().unwrap();
        for column in ["max_holds", "max_references", "reference_age_s"] {
            assert_eq!(usage[column], value.to_string(), "{usage}");
        }
    }
}

#[test]
fn account_is_frozen_swept_and_closed() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("update-account 2 --overdraft-limit 50 --operator");
    cluster.run_client("transfer --from 2 --to 1 --amount 150");
    cluster.expect_failure("transfer --from 2 --to 1 --amount 1", "exceeds_credits");
    cluster.run_client("transfer --from 1 --to 2 --amount 80");
    cluster.run_client("update-account 2 --credits-frozen true");
    cluster.expect_failure("transfer --from 1 --to 2 --amount 1", "credits_frozen");
    cluster.expect_failure("update-account 2 --closed true", "balance_must_be_zero");
    assert!(
        cluster
            .run_client("transfer --from 2 --to 1 --amount 999 --balancing-debit")
            .contains("amount 30")
    );
    cluster
        .expect_failure("update-account 2 --closed true --expected-version 0", "version_mismatch");
    cluster.run_client("update-account 2 --closed true");
    cluster.expect_failure(
        "transfer --from 2 --to 1 --amount 1 --allow-overdraft",
        "debit_account_closed",
    );
}

#[test]
fn statement_and_trial_balance_read_stored_and_unsaved_transfers() {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("create-account 3 --ledger 392");
    cluster.submit_transfer("--from 2 --to 1 --amount 30 --reference 9");
    tokio::runtime::Runtime::new().unwrap().block_on(cluster.take_checkpoint());
    drop(processes);
    let _processes = cluster.start_replicas();
    cluster.submit_transfer("--from 2 --to 1 --amount 5 --pending");
    cluster.submit_transfer(&format!("--from 1 --to 2 --amount {}", u64::MAX));
    let read_rows = |arguments: &str| -> Vec<Value> {
        cluster
            .run_client(&format!("{arguments} --json"))
            .lines()
            .map(|line| line.parse().unwrap())
            .collect()
    };
    let rows = read_rows("statement 2");
    let summaries = rows.iter().map(|value| {
        format!("{} {} {}", value["kind"], value["debit"], value["balance"]).replace('"', "")
    });
    assert_eq!(
        Vec::from_iter(summaries),
        ["transfer 0 100", "transfer 30 70", "hold 0 70", "transfer 0 18446744073709551685"]
    );
    assert_eq!(
        read_rows("statement 2 --newest-first --limit 2"),
        [rows[3].clone(), rows[2].clone()]
    );
    let [from_time, to_time] = [1, 3].map(|index| rows[index]["time"].as_str().unwrap());
    assert_eq!(
        read_rows(&format!("statement 2 --from-time {from_time} --to-time {to_time}")),
        rows[1..3]
    );
    cluster.expect_failure("statement 4", "account 4 does not exist");

    let accounts = read_rows(&format!("export-accounts --at-time {to_time}"));
    assert_eq!(Vec::from_iter(accounts.iter().map(|value| &value["balance"])), ["-70", "70", "0"]);
    assert_eq!(read_rows(&format!("balance 1 2 3 --at-time {to_time}")), accounts);
    let mut exported = read_rows("export");
    let position = exported[2]["position"].take();
    assert_eq!(
        read_rows(&format!("export --after {}", position.as_str().unwrap()))[0],
        exported[3]
    );
    assert_eq!(
        [&exported[3]["id"], &exported[3]["time"], &exported[3]["amount"]],
        [&rows[3]["id"], &rows[3]["time"], &rows[3]["credit"]]
    );
    assert_eq!(
        read_rows(&format!("lookup-transfer {}", rows[2]["id"].as_str().unwrap())),
        exported[2..3]
    );
    assert!(
        cluster
            .run_client("export --csv")
            .lines()
            .nth(3)
            .unwrap()
            .ends_with(&format!(",ok,2,1,5,1,0,pending,0,5,0,,,,,,{}", position.as_str().unwrap()))
    );
    assert_eq!(
        read_rows(&format!("void {}", rows[2]["id"].as_str().unwrap()))[0]["computed_amount"],
        "5"
    );
    let op = &rows[2]["op"];
    let expected = format!("{op},1,2,130,130,5,5,70,70\n{op},392,1,0,0,0,0,0,0\n");
    assert!(cluster.run_client(&format!("trial-balance --at-op {op} --csv")).ends_with(&expected));
}

#[test]
fn overdraft_needs_the_consent_of_the_account_or_an_operator() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("create-account 3 --no-overdraft --accepts-overdraft");
    let overdraft = "transfer --to 1 --amount 1000 --allow-overdraft --from";
    cluster.expect_failure(&format!("{overdraft} 2"), "does not accept overdrafts");
    cluster.expect_failure("update-account 2 --overdraft-limit 1000", "overdraft_not_permitted");
    cluster.expect_failure("update-account 2 --overdraft-granted true", "overdraft_not_permitted");
    cluster
        .expect_failure("create-account 2 --no-overdraft --accepts-overdraft", "different_fields");
    assert_eq!(cluster.get_balance("2"), 100);

    cluster.run_client(&format!("{overdraft} 3"));
    cluster.run_client(&format!("{overdraft} 2 --operator"));
    cluster.run_client("update-account 2 --overdraft-granted true --operator");
    cluster.run_client("update-account 2 --credits-frozen true");
    cluster.run_client(&format!("{overdraft} 2"));
    cluster.run_client("update-account 2 --overdraft-granted false");
    cluster.expect_failure(&format!("{overdraft} 2"), "exceeds_credits");
    assert_eq!([cluster.get_balance("2"), cluster.get_balance("3")], [-1_900, -1_000]);
}

#[test]
fn open_hold_is_listed_after_its_history_is_deleted() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.run_client("create-account 1");
    cluster.run_client("create-account 2");
    let output = cluster.run_client("transfer --from 2 --to 1 --amount 60 --pending --json");
    let hold: serde_json::Value = serde_json::from_str(&output).unwrap();
    let (id, op) = (hold["id"].as_str().unwrap(), hold["op"].as_u64().unwrap());
    cluster.run_client(&format!("delete-history --before-op {}", op + 1));

    cluster.expect_failure("update-account 2 --closed true", "`list-holds 2` shows");
    let expected = format!("hold,from,to,ledger,remaining,expires\n{id},2,1,1,60,\n");
    for account in ["", "1", "2"] {
        assert_eq!(cluster.run_client(format!("list-holds --csv {account}").trim_end()), expected);
    }
    cluster.expect_failure("list-holds 3", "account 3 does not exist");
    cluster.run_client(&format!("void {id}"));
    cluster.run_client("update-account 2 --closed true");
}

#[test]
fn lookup_of_a_hold_shows_its_deadline_or_its_end() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let [posted, voided, expired] = ["1h", "1h", "1s"].map(|timeout| {
        cluster.submit_transfer(&format!(
            "--from 2 --to 1 --amount 10 --pending --expires-after {timeout}"
        ))
    });
    let parse_time = |arguments: &str, field: &str| {
        let row: Value =
            serde_json::from_str(&cluster.run_client(&format!("{arguments} {posted} --json")))
                .unwrap();
        humantime::parse_rfc3339(row[field].as_str().unwrap()).unwrap()
    };
    let timeout = parse_time("lookup-hold", "expires")
        .duration_since(parse_time("lookup-transfer", "time"))
        .unwrap();
    // A long pause of the machine counts as an outage.
    assert!((3_600..3_700).contains(&timeout.as_secs()), "{timeout:?}");
    for arguments in [
        format!("post {posted} --amount 3 --keep-open"),
        format!("post {posted}"),
        format!("post {voided} --amount 3 --keep-open"),
        format!("void {voided}"),
    ] {
        cluster.run_client(&arguments);
    }
    wait_until("the hold expires", || (cluster.get_pending_debits(2) == 0).then_some(()));
    for (id, expected) in
        [(posted, "it was posted at"), (voided, "it was voided at"), (expired, "it expired at")]
    {
        cluster.expect_failure(&format!("lookup-hold {id}"), expected);
    }
}

#[test]
fn export_and_restore_end_at_a_time() {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let id = cluster.submit_transfer("--from 1 --to 2 --amount 7");
    let row: Value =
        serde_json::from_str(&cluster.run_client(&format!("lookup-transfer {id} --json"))).unwrap();
    let time = row["time"].as_str().unwrap();
    let rows = cluster.run_client(&format!("export --to-time {time} --csv --ids uuid"));
    assert!(
        rows.lines().count() == 2
            && rows.contains("00000000-0000-0000-0000-000000000002")
            && !rows.contains(&id),
        "{rows}"
    );
    for command in ["export", "statement 2", "audit"] {
        cluster.expect_failure(
            &format!("{command} --from-time {time} --to-time 2020-01-01T00:00:00Z"),
            "is before --from-time",
        );
    }

    let backups = cluster.get_directory().join("backups");
    crate::fixture::expect_success(&mut cluster.build_backup_command(0, &backups));
    drop(processes);
    let build_restore = |time: &str| {
        let mut command = crate::fixture::create_command();
        command.args(["restore", "--to-time", time]).arg(&backups);
        command
    };
    expect_error(
        build_restore("2200-01-01T00:00:00Z").arg(cluster.get_directory().join("unused")),
        "on both sides of",
    );
    let restored = TestCluster::create_with(1, &mut build_restore(time));
    let _processes = restored.start_replicas();
    assert_eq!(restored.get_balance("2"), 100);
}

#[test]
fn metrics_count_transfers_and_show_each_table_against_its_limit() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("limits --max-holds 1");
    cluster.submit_transfer("--from 2 --to 1 --amount 10 --pending --unique-reference 5");
    cluster.expect_failure("transfer --from 2 --to 1 --amount 10 --pending", "hold_limit_reached");
    let expected_samples = [
        ("fernhollow_transfers_total{result=\"ok\"}", 2.0),
        ("fernhollow_transfers_total{result=\"hold_limit_reached\"}", 1.0),
        ("fernhollow_accounts", 2.0),
        ("fernhollow_accounts_limit", 500e6),
        ("fernhollow_holds", 1.0),
        ("fernhollow_holds_limit", 1.0),
        ("fernhollow_references", 1.0),
        ("fernhollow_references_limit", 500e6),
        ("fernhollow_window_ids", 3.0),
        ("fernhollow_id_window_seconds", 86_400.0),
        ("vsrlog_sessions_limit", 65_536.0),
    ];
    wait_until("the metrics have the expected values", || {
        use std::io::{Read, Write};
        let (mut stream, mut text) = (
            std::net::TcpStream::connect(&cluster.config.replicas[0].address).ok()?,
            String::new(),
        );
        stream
            .write_all(b"GET /metrics HTTP/1.0\r\n\r\n")
            .and_then(|()| stream.read_to_string(&mut text))
            .ok()?;
        let find_value = |name: &str| {
            text.lines()
                .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse::<f64>().ok())
        };
        expected_samples.iter().all(|&(name, value)| find_value(name) == Some(value)).then_some(())
    });
}
