//! Machines that return with a directory and a configuration from before the cluster grew.

use std::process::Command;
use std::time::Duration;

use vsrlog::status::WaitReason;
use vsrlog::{PlainLog, Replica, ReplicaId};

use crate::fixture::{TestCluster, expect_success, wait_until};
use crate::member::add_replica;

/// After the first, the peers still have their connections to the killed processes. The second outlasts those.
const OUTAGES: [Duration; 2] = [Duration::ZERO, Duration::from_secs(12)];

fn check_restored_voters(voter_count: usize, is_snapshot_initial: bool) {
    let mut cluster = TestCluster::create(voter_count);
    if !is_snapshot_initial {
        let _processes = cluster.start_replicas();
        cluster.append_record("before-growth");
    }
    let snapshots = OUTAGES.map(|outage| {
        let mut config = cluster.config.clone();
        for replica in &mut config.replicas {
            let copy = replica.data_directory.with_extension(outage.as_secs().to_string());
            expect_success(Command::new("cp").arg("-a").arg(&replica.data_directory).arg(&copy));
            replica.data_directory = copy;
        }
        (outage, config)
    });
    let processes = cluster.start_replicas();
    let add_voter = |id| {
        let arguments = format!("member add --allow-single-point-of-failure --zone {id}");
        add_replica(&mut cluster, &arguments, id)
    };
    let _peers: Vec<_> = (voter_count..voter_count + 2).map(add_voter).collect();
    cluster.append_record("after-growth");
    for replica in 0..voter_count {
        processes.kill_replica(replica);
        processes.reap_replica(replica);
    }

    for (outage, config) in snapshots {
        std::thread::sleep(outage);
        let start_replica =
            |id| Replica::start(&config, id, Default::default(), PlainLog::default()).unwrap();
        let replicas: Vec<_> = config.iter_replica_ids().map(start_replica).collect();
        let is_outdated = |replica: &&Replica| {
            let status = replica.get_status();
            let is_outdated = status.membership.get_voter_count() == voter_count;
            assert!(!(is_outdated && status.is_serving), "old voters serve after {outage:?}");
            is_outdated
        };
        wait_until("the old voters have the current membership", || {
            (replicas.iter().filter(is_outdated).count() == 0).then_some(())
        });
    }
}

#[test]
fn restored_sole_voter_does_not_serve_before_its_running_peers_connect() {
    check_restored_voters(1, false);
}

#[test]
fn two_restored_voters_do_not_serve_before_their_running_peers_connect() {
    check_restored_voters(2, false);
}

#[test]
fn sole_voter_that_is_restored_to_before_its_first_start_waits_too() {
    check_restored_voters(1, true);
}

#[test]
fn restored_sole_voter_does_not_serve_after_its_removal() {
    let mut cluster = TestCluster::create(1);
    let mut old_config = cluster.config.clone();
    let directory = &mut old_config.replicas[0].data_directory;
    let copy = directory.with_extension("snapshot");
    expect_success(Command::new("cp").arg("-a").arg(&directory).arg(&copy));
    *directory = copy;
    let processes = cluster.start_replicas();
    let (peer, _) = add_replica(&mut cluster, "member replace 0", 1);
    // The only other replica restarts, so it has the removed address from its file alone.
    drop((processes, peer));
    let start_replica = |config, id| {
        Replica::start(config, ReplicaId(id), Default::default(), PlainLog::default()).unwrap()
    };
    let _peer = start_replica(&cluster.config, 1);
    cluster.append_record("after-removal");

    let restored = start_replica(&old_config, 0);

    wait_until("the removed voter has stopped", || {
        let status = restored.get_status();
        assert!(!status.is_serving, "the removed voter serves");
        (status.wait_reason == Some(WaitReason::Stopped)).then_some(())
    });
    let message = restored.wait().unwrap_err().to_string();
    assert!(message.contains("was removed from the cluster"), "{message}");
}
