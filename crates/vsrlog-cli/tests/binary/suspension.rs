//! A client whose machine is suspended for longer than the session timeout.

use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;

use crate::fixture::{TestCluster, expect_success, send_signal, wait_until};

const SUSPENSION_S: usize = 12;

#[test]
fn idle_client_renews_its_session_after_a_suspension() {
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.protocol.session_timeout_ms = 6_000);
    let _processes = cluster.start_replicas();
    // The path of the cluster contains a space, which is a separator in `LD_PRELOAD`.
    let directory = tempfile::tempdir().unwrap();
    let [library_path, offset_path] =
        ["clock.so", "offset"].map(|name| directory.path().join(name));
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/suspended_clock.c");
    expect_success(
        Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path),
    );
    let mut command = cluster.build_client_command("append");
    command.env("LD_PRELOAD", library_path).env("CLOCK_OFFSET_FILE", &offset_path);
    let mut client = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let mut input = client.stdin.take().unwrap();
    writeln!(input, "first").unwrap();
    wait_until("the log has a record", || (cluster.run_client("tail") == "first\n").then_some(()));

    send_signal(client.id(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(SUSPENSION_S as u64));
    std::fs::write(offset_path, [0; SUSPENSION_S]).unwrap();
    send_signal(client.id(), Signal::CONT);
    writeln!(input, "second").unwrap();
    drop(input);

    assert!(client.wait().unwrap().success());
    assert_eq!(cluster.run_client("tail"), "first\nsecond\n");
}
