//! A cluster whose executable has never changed replaces all its disks during a replay.

use vsrlog_format::message::RecoveryState;
use vsrlog_sim::{A, B, C, Cluster, Stage};

use crate::replay::*;
use crate::script::*;

#[test]
fn unchanged_executable_needs_no_consent_after_every_disk_is_erased() {
    let (mut cluster, client) = start_with_large_state(3);
    [A, B, C].into_iter().for_each(|replica| cluster.kill_replica(replica));
    [A, B, C].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Apply));
    restart_replicas(&mut cluster, &[A, B, C], None);
    cluster.run_for(SECOND);
    for replica in [A, B, C] {
        cluster.kill_replica(replica);
        cluster.erase_disk(replica);
        restart_with_executable(&mut cluster, &[replica], 1);
        cluster
            .wait_until(|cluster| cluster.get_status(replica).standing == RecoveryState::Verified);
        cluster.run_for(SECOND);
    }
    [A, B, C].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Apply));

    let are_ready = |cluster: &Cluster| {
        [A, B, C].iter().all(|&id| cluster.is_running(id) && cluster.get_status(id).is_ready())
    };
    assert!(cluster.run_until(5 * SECOND, are_ready), "{cluster}");
    let answer = cluster.commit_request(client);
    cluster.assert_state(client, answer);
}
