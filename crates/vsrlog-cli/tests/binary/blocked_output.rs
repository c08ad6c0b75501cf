//! A server works, and stops, while nobody reads its standard output and standard error.

use std::io::{PipeReader, Write};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;
use vsrlog_harness::launcher::ProcessGroup;

use crate::fixture::{TestCluster, send_signal, wait_until};
use crate::monitoring::{read_metric, wait_for_response};

/// Starts `command` with a full pipe as both outputs. The pipe stays full while its reader exists.
fn spawn_with_full_pipe(group: &ProcessGroup, mut command: Command) -> (Child, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&writer, true).unwrap();
    while writer.write(&[0]).is_ok() {}
    rustix::io::ioctl_fionbio(&writer, false).unwrap();
    group.add_command(&mut command);
    command.stdin(Stdio::null()).stdout(writer.try_clone().unwrap()).stderr(writer);
    (command.spawn().unwrap(), reader)
}

fn wait_for_exit_code(child: &mut Child) -> Option<i32> {
    wait_until("the process exits", || child.try_wait().unwrap()).code()
}

#[test]
fn replicas_connect_serve_count_dropped_lines_and_stop() {
    let (cluster, group) = (TestCluster::create(2), ProcessGroup::create().unwrap());
    let start_replica = |replica: usize| {
        let mut command = cluster.build_command(&format!("start --replica {replica}"));
        command.env("RUST_LOG", "trace");
        spawn_with_full_pipe(&group, command)
    };
    let mut replicas = [0, 1].map(start_replica);

    // The QUIC library traces every packet, on the network threads.
    let address = &cluster.config.replicas[0].address;
    wait_until("lines are dropped", || {
        (read_metric(address, "vsrlog_dropped_log_lines_total") > 0).then_some(())
    });
    cluster.append_record("a");
    let (mut duplicate, _pipe) = start_replica(0);

    assert_eq!(wait_for_exit_code(&mut duplicate), Some(1));
    for (child, _) in &mut replicas {
        send_signal(child.id(), Signal::TERM);
        assert_eq!(wait_for_exit_code(child), Some(0));
    }
}

#[test]
fn cluster_command_starts_and_stops_its_replicas() {
    let (cluster, group) = (TestCluster::create(2), ProcessGroup::create().unwrap());
    let (mut child, _pipe) = spawn_with_full_pipe(&group, cluster.build_command("cluster"));
    for replica in &cluster.config.replicas {
        wait_for_response(&replica.address, "/ready", 200, "ready");
    }
    send_signal(child.id(), Signal::TERM);
    assert_eq!(wait_for_exit_code(&mut child), Some(0));
}
