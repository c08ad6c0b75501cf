//! The commands that read and delete the history.

use serde_json::Value;

use crate::fixture::{TestCluster, expect_error};

#[test]
fn history_is_read_by_op_time_and_id_until_an_operator_deletes_it() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    for amount in [20, 3, 4] {
        cluster.run_client(&format!("transfer --from 1 --to 2 --amount {amount}"));
    }
    let output = cluster.run_client("export");
    let lines: Vec<_> = output.split_inclusive('\n').collect();
    let get_field = |index: usize, name: &str| {
        lines[index].parse::<Value>().unwrap()[name].to_string().replace('"', "")
    };
    let expect_failure = |arguments: String, expected: &str| {
        expect_error(&mut cluster.build_client_command(&arguments), expected);
    };
    let range = format!(
        "export --from-time {} --to-op {}",
        get_field(1, "timestamp_ns"),
        get_field(2, "op")
    );
    assert_eq!(cluster.run_client(&range), lines[1..3].concat());
    assert_eq!(cluster.run_client("export --from-time 2200-01-01T00:00:00Z"), "");
    assert_eq!(cluster.run_client(&format!("lookup-transfer {}", get_field(0, "id"))), lines[0]);
    expect_failure("lookup-transfer 5".to_owned(), "does not exist");
    expect_failure("delete-history --before-op 100000".to_owned(), "has not reached");
    expect_failure("delete-history --before-time 2200-01-01T00:00:00Z".to_owned(), "in the future");
    assert_eq!(cluster.run_client("export"), output);

    cluster.run_client(&format!("delete-history --before-op {}", get_field(1, "op")));
    assert_eq!(
        cluster.run_client(&format!("export --from-op {}", get_field(1, "op"))),
        lines[1..].concat()
    );
    cluster.run_client(&format!("delete-history --before-time {}", get_field(2, "timestamp_ns")));
    drop(processes);
    let _processes = cluster.start_replicas();
    let from_time = |index| format!("export --from-time {}", get_field(index, "timestamp_ns"));
    assert_eq!(cluster.run_client(&from_time(2)), lines[2..].concat());
    let first_available = format!("the first available op is {}", get_field(2, "op"));
    for arguments in
        ["export".to_owned(), from_time(1), format!("balance 2 --at-op {}", get_field(0, "op"))]
    {
        expect_failure(arguments, &first_available);
    }
    expect_failure(format!("lookup-transfer {}", get_field(1, "id")), "is deleted");
    assert_eq!(cluster.get_balance(&format!("2 --at-op {}", get_field(2, "op"))), 123);
    let retry = format!("transfer --from 1 --to 2 --amount 100 --id {}", get_field(0, "id"));
    assert!(cluster.run_client(&retry).contains("committed earlier"));
    assert_eq!(cluster.get_balance("2"), 127);
}

#[test]
fn deletion_says_whether_it_deleted_a_transfer() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    assert!(
        cluster
            .run_client("delete-history --before-time 2000-01-01T00:00:00Z")
            .starts_with("Nothing was deleted")
    );
    let op = cluster.run_client("export").parse::<Value>().unwrap()["op"].as_u64().unwrap();
    for expected in ["Deleted the transfers", "Nothing was deleted"] {
        let output = cluster.run_client(&format!("delete-history --before-op {}", op + 1));
        assert!(output.starts_with(expected), "{output}");
    }
}
