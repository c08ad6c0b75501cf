//! A run that cannot be made names the cause, and leaves no data behind.

use std::process::Command;

fn assert_failure(arguments: &str, expected_message: &str) {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_vsrlog-compare"));
    command.args(arguments.split(' ')).arg("--directory").arg(directory.path());
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && errors.contains(expected_message), "{output:?}");
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn load_that_the_system_cannot_run_is_refused() {
    assert_failure("etcd false closed:1x2", "exceeds the largest batch size of Etcd, which is 1");
    assert_failure("vsrlog false kill:10 open:10", "load kill:10 must be the last one");
    assert_failure("vsrlog false kill:10 --replicas=2", "needs --replicas 3 or more");
    assert_failure("ultima false open:10 --shared-memory", "needs the system ultima and closed");
}

#[test]
fn run_without_enough_disk_space_is_refused() {
    assert_failure("vsrlog false closed:1 --min-free-gib=1000000000", "of disk space in");
}

#[test]
fn server_that_is_missing_or_fails_ends_the_run() {
    assert_failure("vsrlog ./missing closed:1 --min-free-gib=0", "cannot run \"./missing\"");
    assert_failure("tigerbeetle false closed:1 --min-free-gib=0", "failed with exit status: 1");
    assert_failure("ultima false closed:1 --min-free-gib=0", "ended with exit status: 1");
}
