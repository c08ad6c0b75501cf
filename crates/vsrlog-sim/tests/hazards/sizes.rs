//! Checks the table of cluster sizes in `docs/guarantees.md`, at each limit and one beyond it.

use vsrlog_format::message::RecoveryState;
use vsrlog_format::types::ReplicaId;
use vsrlog_sim::{ClientId, Cluster, ClusterOptions};

use crate::script::*;

/// One row of the table. The replicas are spread evenly over three zones.
struct Row {
    replica_count: u8,
    quorums: (usize, usize),
    max_down_count: usize,
    survives_any_zone: bool,
    restart_count: usize,
    max_rollback_count: usize,
}

fn read_rows() -> Vec<Row> {
    let page = include_str!("../../../../docs/guarantees.md");
    let (_, section) = page.split_once("## Cluster sizes").expect("the page has the section");
    let parse_row = |line: &str| {
        let cells: Vec<&str> = line.split('|').map(str::trim).collect();
        let parse_cell = |index: usize| cells.get(index)?.parse::<usize>().ok();
        Some(Row {
            replica_count: parse_cell(1)? as u8,
            quorums: (parse_cell(2)?, parse_cell(3)?),
            max_down_count: parse_cell(4)?,
            survives_any_zone: cells[5] == "yes",
            restart_count: parse_cell(6)?,
            max_rollback_count: parse_cell(7)?,
        })
    };
    let rows: Vec<Row> = section.lines().filter_map(parse_row).collect();
    assert!(rows.iter().map(|row| row.replica_count).eq(1..=9));
    rows
}

/// Returns the cluster, its client and its replicas. The first replica is the primary.
fn start_row(row: &Row) -> (Cluster, ClientId, Vec<ReplicaId>) {
    let zones = (0..row.replica_count).map(|replica| replica % 3).collect();
    let (cluster, client) = start_with_options(ClusterOptions { zones, ..Default::default() });
    let mut replicas: Vec<_> = cluster.iter_replicas().collect();
    // Either of two replicas can win the first election.
    replicas.sort_by_key(|&replica| Some(replica) != cluster.find_primary());
    (cluster, client, replicas)
}

/// Returns whether a second request commits. The first one must have survived if it does.
#[track_caller]
fn can_commit(cluster: &mut Cluster, client: ClientId) -> bool {
    let call = cluster.submit_request(client);
    let timeout = 100 * cluster.get_suspicion_timeout();
    cluster.run_until(timeout, |cluster| cluster.get_result(call).is_some());
    let result = cluster.get_result(call);
    result.inspect(|result| assert_eq!(result.clone().map(|a| a.state.version), Ok(2))).is_some()
}

#[test]
fn sizes_have_the_documented_quorums() {
    for row in read_rows() {
        let membership = start_row(&row).0.get_membership().clone();
        let quorums = (membership.get_replication_quorum(), membership.get_view_change_quorum());
        assert_eq!(quorums, row.quorums);
    }
}

#[test]
fn sizes_continue_with_the_documented_number_of_replicas_down_or_erased() {
    for row in read_rows() {
        for count in [row.max_down_count, row.max_down_count + 1] {
            for is_erased in [false, true] {
                let (mut cluster, client, replicas) = start_row(&row);
                for &replica in &replicas[..count] {
                    cluster.crash_replica(replica);
                    if is_erased {
                        cluster.erase_disk(replica);
                        cluster.restart_replica(replica);
                    }
                }
                let is_available = can_commit(&mut cluster, client);
                assert_eq!(is_available, count == row.max_down_count, "{cluster}");
                if is_available {
                    cluster.wait_for_convergence();
                }
            }
        }
    }
}

#[test]
fn sizes_survive_the_loss_of_their_largest_zone_as_documented() {
    for row in read_rows() {
        let (mut cluster, client, _) = start_row(&row);
        cluster.iter_replicas().step_by(3).for_each(|replica| cluster.crash_replica(replica));
        assert_eq!(can_commit(&mut cluster, client), row.survives_any_zone, "{cluster}");
    }
}

#[test]
fn sizes_resume_after_a_total_power_loss_with_the_documented_number_of_replicas() {
    for row in read_rows() {
        for count in [row.restart_count, row.restart_count - 1] {
            let (mut cluster, client, replicas) = start_row(&row);
            replicas.iter().for_each(|&replica| cluster.crash_replica(replica));
            replicas[..count].iter().for_each(|&replica| cluster.restart_replica(replica));
            assert_eq!(can_commit(&mut cluster, client), count == row.restart_count, "{cluster}");
        }
    }
}

/// The entry has R copies. One is rolled back, and the others are the last to be reconnected.
#[test]
fn sizes_keep_a_committed_entry_through_the_documented_rollback() {
    for row in read_rows().iter().filter(|row| row.max_rollback_count == 1) {
        let (mut cluster, client, replicas) = start_row(row);
        let (source_replicas, old_image) =
            (&replicas[..row.quorums.0], cluster.copy_disk(replicas[0]));
        let (answer, _) = cluster.commit_on(source_replicas, client);
        cluster.isolate_replicas(&source_replicas[1..]);
        cluster.restore_disk(replicas[0], &old_image);
        cluster.restart_replica(replicas[0]);
        cluster.run_for_timeouts(20);
        assert_eq!(cluster.count_started_views(), 1);

        cluster.recover_cluster();

        cluster.assert_state(client, answer);
    }
}

#[test]
fn size_two_recovers_an_erased_backup_while_the_primary_keeps_running() {
    let (mut cluster, client, replicas) = start_row(&read_rows()[1]);
    cluster.erase_disk(replicas[1]);
    cluster.restart_replica(replicas[1]);
    assert_eq!(cluster.get_status(replicas[1]).standing, RecoveryState::Empty);

    assert!(can_commit(&mut cluster, client), "{cluster}");
}

#[test]
#[should_panic(expected = "the erased primary stops commits")]
fn size_two_recovers_an_erased_primary() {
    let (mut cluster, client, replicas) = start_row(&read_rows()[1]);
    cluster.erase_disk(replicas[0]);
    cluster.restart_replica(replicas[0]);
    assert_eq!(cluster.get_status(replicas[1]).synced_op, cluster.get_commit());

    assert!(try_commit_request(&mut cluster, client), "the erased primary stops commits");
}
