//! Exports and past balances of a ledger that was restored.

use serde_json::Value;
use vsrlog::Wait;

use crate::fixture::{TestCluster, create_command, expect_error, expect_success};

/// Returns the op and the amount of each transfer from `first_op` on.
fn export_transfers(cluster: &TestCluster, first_op: u64) -> Vec<(u64, u64)> {
    let output = cluster.run_client(&format!("export --from-op {first_op}"));
    let transfers = output.lines().map(|line| line.parse::<Value>().unwrap());
    transfers
        .map(|value| (value["op"].as_u64().unwrap(), value["amount"].as_u64().unwrap()))
        .collect()
}

#[test]
fn ops_of_the_lost_history_fail_and_kept_ones_have_their_answers() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    cluster.run_client("transfer --from 2 --to 1 --amount 7");
    // An idle cluster may take this checkpoint by itself, and the earlier ops must stay restorable.
    cluster.take_checkpoint().wait();
    let backup = cluster.get_directory().join("backup");
    expect_success(&mut cluster.build_backup_command(0, &backup));
    let [kept, (lost_op, 7)] = export_transfers(&cluster, 1)[..] else { panic!("two transfers") };
    let show_balance = format!("balance 2 --at-op {}", kept.0);
    let kept_balance = cluster.run_client(&show_balance);

    let mut restore = create_command();
    restore.arg("restore").arg(format!("--to-op={}", kept.0)).arg(&backup);
    let mut restored = TestCluster::create_with(1, &mut restore);
    restored.edit_config(|config| config.protocol.checkpoint_interval_bytes = 3_000);
    let processes = restored.start_replicas();
    let expect_lost_ops = || {
        let expected_message = format!("the histories part after op {};", kept.0);
        for arguments in
            ["export --from-op", "export --follow --from-op", "export --to-op", "balance 2 --at-op"]
        {
            expect_error(
                &mut restored.build_client_command(&format!("{arguments} {lost_op}")),
                &expected_message,
            );
        }
    };
    expect_lost_ops();
    restored.run_client("transfer --from 2 --to 1 --amount 9");
    expect_lost_ops();
    let [first, new @ (_, 9)] = export_transfers(&restored, 1)[..] else { panic!("two transfers") };
    assert_eq!((first, export_transfers(&restored, kept.0 + 1)), (kept, vec![new]));
    assert_eq!(restored.run_client(&show_balance), kept_balance);
    let export_kept = format!("export --to-op {}", kept.0);
    assert_eq!(restored.run_client(&export_kept), cluster.run_client(&export_kept));

    // A checkpoint packs the ops on both sides of the gap together.
    for _ in 0..10 {
        restored.run_client("transfer --from 1 --to 2 --amount 1");
    }
    restored.wait_for_checkpoint(new.0);
    drop(processes);
    let _processes = restored.start_replicas();
    expect_lost_ops();
    assert_eq!(export_transfers(&restored, 1)[..2], [kept, new]);
    assert_eq!(restored.run_client(&show_balance), kept_balance);

    // The totals at the restored op are the opening balances of the history after it.
    restored.run_client(&format!("delete-history --before-op {}", kept.0 + 1));
    assert_eq!(restored.run_client(&show_balance), kept_balance);
    expect_error(
        &mut restored.build_client_command("export --from-time 2000-01-01T00:00:00Z"),
        "first available op",
    );
    assert_eq!(export_transfers(&restored, kept.0 + 1)[0], new);
}
