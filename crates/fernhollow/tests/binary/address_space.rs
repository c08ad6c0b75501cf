//! A replica under a limit on its address space.

use std::process::Command;

use vsrlog_harness::launcher::ReplicaProcesses;

use crate::PROGRAM_PATH;
use crate::fixture::TestCluster;

#[test]
fn small_ledger_runs_and_restores_within_3_gib_of_address_space() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.protocol.checkpoint_interval_bytes = 1);
    let start = cluster.build_command("start --replica 0");
    let mut command = Command::new("sh");
    command
        .args(["-c", "ulimit -v 3145728 && exec \"$@\"", "sh", PROGRAM_PATH])
        .args(start.get_args());
    command.envs(start.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let processes = ReplicaProcesses::start_all(vec![command], cluster.get_directory()).unwrap();
    cluster.wait_until_ready(&processes, 1);
    cluster.create_initial_balance();
    cluster.wait_for_checkpoint(3);
    processes.kill_replica(0);
    processes.start_replica(0).unwrap();
    assert_eq!(cluster.get_balance("2"), 100);
}
