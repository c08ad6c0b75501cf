//! Clients in a process that forks, as a pre-fork server does.
#![expect(unsafe_code, reason = "fork has no safe wrapper")]

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;

use vsrlog::testing::TestCluster;
use vsrlog::{ClientError, Config, Connector, Execution, LogClient, OpNumber, PlainLog, Wait};

const CONFIG_VARIABLE: &str = "VSRLOG_FORK_TEST_CONFIG";

/// Runs `action` in a forked child, and waits until that has succeeded.
fn run_in_child(action: impl FnOnce()) {
    // SAFETY: the other threads of this process are idle, and the child ends without unwinding.
    let child_id = unsafe { libc::fork() };
    assert!(child_id >= 0, "fork failed");
    if child_id == 0 {
        let is_failed = catch_unwind(AssertUnwindSafe(action)).is_err();
        // SAFETY: `_exit` has no precondition.
        unsafe { libc::_exit(is_failed.into()) };
    }
    let mut status = 0;
    // SAFETY: `status` is valid for the write.
    assert_eq!(unsafe { libc::waitpid(child_id, &raw mut status, 0) }, child_id);
    assert_eq!(status, 0, "the child failed");
}

#[track_caller]
fn expect_inherited<T>(result: Result<T, ClientError>, expected: Execution) {
    let error = result.err().expect("the call fails");
    assert!(matches!(error, ClientError::Inherited { .. }), "{error}");
    assert_eq!(error.get_execution(), expected);
}

fn run_server(config: &Config) {
    let connector = Connector::new(config, Default::default()).unwrap();
    let log = LogClient::new(connector.connect().wait().unwrap());
    log.append("parent").wait().unwrap();

    // Each child leaves its session open, and uses the same request number as the previous one.
    for record in ["first", "second", "second"] {
        run_in_child(|| {
            let own_log = LogClient::connect(config).wait().unwrap();
            own_log.append(record).wait().unwrap();
            std::mem::forget(own_log);
        });
    }

    let mut inherited = Some((connector, log.append("pending"), log.get_client().read(""), log));
    run_in_child(|| {
        let (connector, append, read, log) = inherited.take().unwrap();
        expect_inherited(append.wait(), Execution::Unknown);
        expect_inherited(read.wait(), Execution::Unknown);
        expect_inherited(connector.connect().wait(), Execution::NotExecuted);
        expect_inherited(log.append("inherited").wait(), Execution::NotExecuted);
        expect_inherited(log.get_client().enqueue("").wait().wait(), Execution::NotExecuted);
        expect_inherited(log.subscribe(OpNumber(1)).next_record().wait(), Execution::NotExecuted);
        log.get_client().close().wait();
    });
    let (_, append, _, log) = inherited.unwrap();
    append.wait().unwrap();
    log.append("last").wait().unwrap();
}

#[test]
fn forked_children_get_their_own_sessions_and_leave_the_parents_alone() {
    if let Some(config_path) = std::env::var_os(CONFIG_VARIABLE) {
        return run_server(&Config::load(config_path).unwrap());
    }
    let cluster = TestCluster::start(1, PlainLog::default).unwrap();
    let config_path = cluster.get_config().client_key.with_file_name("fork.toml");
    cluster.get_config().save(&config_path).unwrap();

    // The threads of other tests could hold locks at the fork, so the server is a process of its own.
    let test_name = "fork::forked_children_get_their_own_sessions_and_leave_the_parents_alone";
    let mut server = Command::new(std::env::current_exe().unwrap());
    server.args(["--exact", test_name, "--nocapture"]).env(CONFIG_VARIABLE, config_path);
    let output = server.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let log = LogClient::connect(cluster.get_config()).wait().unwrap();
    let mut subscription = log.subscribe(OpNumber(1));
    assert!(log.get_bounds().wait().unwrap().last_op > OpNumber(0), "the server did not run");
    for expected in ["parent", "first", "second", "second", "pending", "last"] {
        assert_eq!(subscription.next_record().wait().unwrap().body, expected);
    }
}
