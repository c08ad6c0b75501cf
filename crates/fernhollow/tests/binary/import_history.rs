//! `fernhollow import history`.

use fernhollow::compose_transfer_id;
use vsrlog::Wait;

use crate::fixture::TestCluster;

const ACCOUNTS: &str = "account,flags\n1,\n2,debits_must_not_exceed_credits\n";
/// 2024-01-01T00:00:00Z.
const START_MS: u64 = 1_704_067_200_000;

#[test]
fn statements_balances_and_lookups_of_a_loaded_history_have_its_dates_and_ids() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let times_ms = Vec::from_iter(
        (0..3_000).map(|index| START_MS - 500 * 43_200_000 + index / 2 * 43_200_000),
    );
    let get_id = |index: usize| {
        compose_transfer_id(times_ms[index] - 5_000 * (index as u64 % 7), index as u128)
    };
    let format_row = |index: usize| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(times_ms[index]);
        format!("{},{},2,1,1\n", humantime::format_rfc3339(time), get_id(index))
    };
    let build_file = |count: usize| {
        format!("time,id,from,to,amount\n{}", String::from_iter((0..count).map(format_row)))
    };
    cluster.import_file("accounts --created-at 2020-01-01", ACCOUNTS);
    cluster.import_file("history --control-sum 1201", build_file(1_201));
    cluster.take_checkpoint().wait();
    (0..3).for_each(|replica| processes.kill_replica(replica));
    (0..3).for_each(|replica| processes.start_replica(replica).unwrap());

    // The last loaded row is 50 days after `START_MS`.
    assert_eq!(cluster.get_balance("2 --at-time 2024-01-01T00:00:00Z"), -1_000);
    for command in ["balance 2 --at-time", "trial-balance --at-time", "statement 2 --to-time"] {
        let command = format!("{command} 2025-01-01T00:00:00Z");
        let output = cluster.build_client_command(&command).output().unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && error.contains("has loaded a history"), "{error}");
    }

    let (arguments, content) = ("history --control-sum 3000", build_file(3_000));
    cluster.expect_import_error(
        arguments,
        &content.replacen(",2,1,1", ",1,2,1", 1),
        "line 2 is not among them",
    );
    assert!(cluster.import_file(arguments, &content).contains("Imported 1799 rows; 1201 were"));
    cluster.run_client("transfer --from 1 --to 2 --amount 5000");
    assert!(cluster.import_file(arguments, &content).contains("Imported 0 rows; 3000 were"));

    for _ in 0..2 {
        assert_eq!(cluster.get_balance("2 --at-time 2024-01-01T00:00:00Z"), -1_000);
        let statement = cluster.run_client(
            "statement 2 --from-time 2024-01-01T00:00:00Z --to-time 2025-01-01T00:00:00Z --csv",
        );
        assert_eq!(statement.lines().count(), 1 + 4 * 366);
        assert!(statement.lines().skip(1).all(|line| line.starts_with("2024-")), "{statement}");
        let transfer = cluster.run_client(&format!("lookup-transfer --csv {}", get_id(1_000)));
        assert!(transfer.contains("\n2024-01-01T00:00:00.000000000Z,"), "{transfer}");
        assert_eq!(cluster.run_client("export --from-op 1").lines().count(), 3_001);
        assert_eq!(cluster.get_balance("2"), 2_000);
        cluster.take_checkpoint().wait();
    }
}

#[test]
fn history_that_cannot_be_loaded_whole_is_refused_before_its_first_row() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.import_file("accounts --created-at 2020-01-01", ACCOUNTS);
    let arguments = "history --no-control-sum --ids-as-references";
    let build_file = |row: &str| format!("time,id,from,to,amount\n2024-03-01,41,1,2,5\n{row}\n");
    cluster.expect_import_error("history --no-control-sum", &build_file(""), "--ids-as-references");
    for (row, expected) in [
        ("2024-02-01,42,1,2,5", "sort the file"),
        ("2024-03-01,41,1,2,5", "the same id"),
        ("2024-03-01,42,1,3,5", "line 3 would fail: credit_account_not_found"),
        ("2124-03-01,42,1,2,5", "in the future"),
        ("2024-03-01 10:00:00,42,1,2,5", "with its zone"),
    ] {
        cluster.expect_import_error(arguments, &build_file(row), expected);
    }
    assert_eq!(cluster.run_client("export --from-op 1"), "");

    cluster.import_file(arguments, build_file(""));
    assert!(cluster.run_client("export --from-op 1 --json").contains(r#""reference":"41""#));
    cluster.run_client("create-account 3");
    cluster.expect_import_error(
        arguments,
        &build_file("2024-03-02,42,1,2,5"),
        "has a write after the time",
    );
    cluster.expect_import_error(
        "accounts --created-at 2024-04-01",
        "account\n4\n",
        "history_out_of_order",
    );
}
