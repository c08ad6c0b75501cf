//! The commands in normal use.

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::Stdio;

use fernhollow::generate_transfer_id;
use rustix::process::Signal;
use serde_json::Value;
use vsrlog::Config;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{
    TestCluster, create_command, expect_error, expect_success, send_signal, wait_until,
};

#[test]
fn init_creates_six_replicas_in_three_zones_and_overwrites_nothing() {
    let directory = tempfile::tempdir().unwrap();
    expect_success(create_command().arg("init").current_dir(&directory));
    let path = directory.path().join("fernhollow-cluster/cluster.toml");
    let config = Config::load(&path).unwrap();
    let zones: Vec<_> = config.replicas.iter().map(|replica| replica.zone).collect();
    assert_eq!(zones, [0, 0, 1, 1, 2, 2]);
    assert_eq!(config.replicas[5].address, "127.0.0.1:7405");
    assert!(config.replicas.iter().all(|replica| replica.data_directory.is_dir()));

    expect_error(create_command().arg("init").current_dir(&directory), "already exists");
    assert_eq!(Config::load(&path).unwrap(), config);
}

#[test]
fn init_accepts_every_cluster_size() {
    let directory = tempfile::tempdir().unwrap();
    for replica_count in 1..=9 {
        let path = directory.path().join(replica_count.to_string());
        expect_success(
            create_command().arg("init").arg(&path).arg(format!("--replica-count={replica_count}")),
        );
        assert_eq!(Config::load(path.join("cluster.toml")).unwrap().replicas.len(), replica_count);
    }
}

#[test]
fn accounts_transfers_and_balances_work_from_the_command_line() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    assert_eq!((cluster.get_balance("1"), cluster.get_balance("0x2")), (-100, 100));
    assert!(cluster.run_client("create-account 1").contains("already exists"));

    let transfer = format!("transfer --from 2 --to 1 --id {}", generate_transfer_id());
    assert!(cluster.run_client(&format!("{transfer} --amount 30")).contains("committed at op"));
    assert!(cluster.run_client(&format!("{transfer} --amount 30")).contains("committed earlier"));
    for (arguments, expected) in [
        (&*format!("{transfer} --amount 31"), "exists_with_different_fields"),
        ("transfer --from 2 --to 1 --amount 71", "exceeds_credits"),
        ("transfer --from 2 --to 3 --amount 1", "credit_account_not_found"),
        ("transfer --from 2 --to 1 --amount 1 --id 5", "id_out_of_window"),
        ("create-account 1 --ledger 2", "exists_with_different_fields"),
        ("balance 1 3", "account 3 does not exist"),
        ("balance 1 --replica 7", "replica 7 is not a member"),
    ] {
        expect_error(&mut cluster.build_client_command(arguments), expected);
    }
    assert_eq!(cluster.get_balance("2"), 70);
}

#[test]
fn chain_is_atomic_and_export_and_audit_reads_show_the_past() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    assert_eq!(cluster.run_client("export"), "");
    cluster.create_initial_balance();
    let chain = "transfer --from 2 --to 1 --amount 60 --link from=2,to=1,amount=";
    let expected = "number 2 of the chain, failed: exceeds_credits";
    expect_error(&mut cluster.build_client_command(&format!("{chain}41")), expected);
    assert_eq!(cluster.get_balance("2"), 100);
    let chain = format!("{chain}30,code=7 --id {}", generate_transfer_id());
    assert_eq!(cluster.run_client(&chain).matches("committed at op").count(), 2);
    // The export must end although the last write decides no transfer.
    assert_eq!(cluster.run_client(&chain).matches("committed earlier").count(), 2);

    let lines = cluster.run_client("export");
    let transfers: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    let summarize =
        |value: &Value| format!("{} {} {}", value["amount"], value["code"], value["result"]);
    assert_eq!(
        Vec::from_iter(transfers.iter().map(summarize)).join(", ").replace('"', ""),
        "100 0 ok, 60 0 linked_transfer_failed, 41 0 exceeds_credits, 60 0 ok, 30 7 ok"
    );
    let op = transfers[4]["op"].as_u64().unwrap();
    assert_eq!(
        cluster.run_client(&format!("export --from-op {op} --replica 0")).lines().count(),
        2
    );
    assert_eq!(cluster.get_balance(&format!("2 --replica 0 --at-op {}", op - 1)), 100);
    assert_eq!(cluster.get_balance(&format!("2 --at-op {op}")), 10);

    let mut command =
        cluster.build_client_command(&format!("export --follow --from-op {}", op + 1));
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    cluster.run_client("transfer --from 1 --to 2 --amount 5");
    let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(line.parse::<Value>().unwrap()["amount"], 5);
    assert_eq!(wait_until("the export exits", || child.try_wait().unwrap()).code(), Some(141));
}

#[test]
fn start_exits_cleanly_on_sigterm_and_keeps_its_state() {
    let cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.create_initial_balance();
    send_signal(processes.get_process_id(0).unwrap(), Signal::TERM);
    let exit = wait_until("the replica exits", || processes.check_for_exit().err());
    assert!(exit.status.success(), "{exit}");

    let _processes = cluster.start_replicas();
    assert_eq!(cluster.get_balance("2"), 100);
}

/// Starts `fernhollow cluster` as the only process of a launcher, and waits until it reports that the
/// cluster serves. Returns the launcher and the process id of each replica.
fn start_cluster_command(cluster: &TestCluster) -> (ReplicaProcesses, Vec<u32>) {
    let log_directory = tempfile::tempdir_in(cluster.get_directory()).unwrap().keep();
    let supervisor =
        ReplicaProcesses::start_all(vec![cluster.build_command("cluster")], &log_directory)
            .unwrap();
    let output = wait_until("the cluster command is ready", || {
        supervisor.check_for_exit().unwrap();
        let output = std::fs::read_to_string(supervisor.get_log_path(0)).unwrap();
        output.contains("Ctrl-C").then_some(output)
    });
    let parse_process_id =
        |line: &str| line.split_once("is process ")?.1.split_once(',')?.0.parse().ok();
    (supervisor, output.lines().filter_map(parse_process_id).collect())
}

fn are_ports_free(cluster: &TestCluster) -> bool {
    cluster.config.replicas.iter().all(|replica| UdpSocket::bind(&replica.address).is_ok())
}

#[test]
fn cluster_command_survives_a_replica_and_leaves_no_process_behind() {
    let cluster = TestCluster::create(6);
    let (supervisor, process_ids) = start_cluster_command(&cluster);
    assert_eq!(process_ids.len(), 6);
    send_signal(process_ids[0], Signal::KILL);
    wait_until("the exit is reported", || {
        supervisor.read_log_tail(0).contains("fernhollow start --replica 0").then_some(())
    });
    cluster.create_initial_balance();

    send_signal(supervisor.get_process_id(0).unwrap(), Signal::TERM);
    let exit = wait_until("the cluster command exits", || supervisor.check_for_exit().err());
    assert!(exit.status.success(), "{exit}");
    assert!(are_ports_free(&cluster));

    let (supervisor, _) = start_cluster_command(&cluster);
    assert_eq!(cluster.get_balance("2"), 100);
    supervisor.kill_replica(0);
    wait_until("the replicas have exited", || are_ports_free(&cluster).then_some(()));
}

/// With the backup paused, the primary prepares the command's session or request and cannot commit it.
#[test]
fn interrupted_transfer_names_the_id_with_which_it_executes_once() {
    let mut cluster = TestCluster::create(2);
    cluster.edit_config(|config| {
        let protocol = &mut config.protocol;
        (protocol.lag_timeout_ms, protocol.handover_interval_ms) = (3_600_000, 3_600_000);
        protocol.suspicion_timeout_ms = 30_000;
    });
    let processes = cluster.start_replicas();
    let primary = cluster.wait_until_ready(&processes, 2);
    cluster.create_initial_balance();
    let initial_balance = cluster.get_balance("2");
    let client =
        vsrlog::Wait::wait(vsrlog::Client::connect(&cluster.config.to_operator_config())).unwrap();
    let get_status =
        || vsrlog::Wait::wait(client.get_status(vsrlog::ReplicaId(primary as u8))).unwrap();
    let get_head_op = || get_status().head.op;
    // Otherwise the checkpoint of the idle cluster could be the next entry.
    let transfer: Value = cluster.run_client("export").parse().unwrap();
    cluster.wait_for_checkpoint(transfer["op"].as_u64().unwrap());

    processes.set_paused(1 - primary, true);
    let (arguments, head_op) = ("transfer --from 1 --to 2 --amount 5", get_head_op());
    let mut command = cluster.build_client_command(arguments);
    let child = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("the command has begun to submit", || (get_head_op() > head_op).then_some(()));
    send_signal(child.id(), rustix::process::Signal::INT);
    let output = child.wait_with_output().unwrap();
    processes.set_paused(1 - primary, false);

    let error = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(130), "{error}");
    let id = error.split_once("--id ").unwrap().1.split(' ').next().unwrap();
    cluster.run_client(&format!("{arguments} --id {id}"));
    assert_eq!(cluster.get_balance("2"), initial_balance + 5);
}

#[test]
fn transfer_names_its_result_when_the_output_fails() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    let mut command = cluster.build_client_command("transfer --from 1 --to 2 --amount 5");
    expect_error(command.stdout(std::fs::File::create("/dev/full").unwrap()), "committed at op");
}

#[test]
fn default_export_has_no_number_that_a_double_rounds() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    cluster.create_initial_balance();
    for options in ["", " --pending"] {
        cluster.run_client(&format!("transfer --from 1 --to 2 --amount 9007199254740993{options}"));
    }
    let export = cluster.run_client("export");
    let transfers = Vec::from_iter(export.lines().map(|line| line.parse::<Value>().unwrap()));
    for (transfer, line) in transfers.iter().zip(export.lines()) {
        let mut numbers = transfer.as_object().unwrap().values().filter_map(Value::as_u64);
        assert!(numbers.all(|number| number < 1 << 53), "{line}");
        let lookup = format!("lookup-transfer {}", transfer["id"].as_str().unwrap());
        let (fields, _) = line.split_once(r#","position":"#).unwrap();
        assert_eq!(cluster.run_client(&lookup), format!("{fields}}}\n"));
    }
    assert_eq!(transfers[0]["amount"], 100);
    assert_eq!([&transfers[1]["amount"], &transfers[2]["held_amount"]], ["9007199254740993"; 2]);
}
