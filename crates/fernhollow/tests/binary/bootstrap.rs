//! A ledger that `bootstrap` has formed, whose ops start at a random number.

use serde_json::Value;
use vsrlog::{Config, Wait};

use crate::fixture::{TestCluster, expect_error};

#[test]
fn formed_ledger_serves_its_history_and_refuses_ops_of_another_cluster() {
    let mut cluster = TestCluster::create_with_options(3, &["--in-place"]);
    let processes = cluster.launch_replicas();
    cluster.run_client("bootstrap");
    cluster.config = Config::load(cluster.get_directory()).unwrap();
    assert_eq!(cluster.run_client("export"), "");
    cluster.create_initial_balance();
    cluster.run_client("transfer --from 2 --to 1 --amount 7");
    let check_history = || {
        let export = cluster.run_client("export --from-op 1");
        let transfers: Vec<Value> = export.lines().map(|line| line.parse().unwrap()).collect();
        assert_eq!((transfers.len(), &transfers[1]["amount"]), (2, &7.into()));
        let first_balance = cluster.get_balance(&format!("2 --at-op {}", transfers[0]["op"]));
        assert_eq!(cluster.get_balance("2"), first_balance - 7);
        assert_eq!(cluster.run_client("statement 2").lines().count(), 3);
        for arguments in ["export --from-op 5", "balance 2 --at-op 5"] {
            expect_error(&mut cluster.build_client_command(arguments), "another cluster");
        }
    };

    check_history();
    cluster.take_checkpoint().wait();
    drop(processes);
    let _processes = cluster.start_replicas();
    check_history();
}
