//! Deployments of `vsrlog` processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use vsrlog::Config;
use vsrlog::testing::find_free_address;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{
    TIMEOUT, build_command_for, create_command, expect_error, expect_success, wait_until,
};
use crate::load::{Load, connect_client};

struct TestDeployment {
    processes: ReplicaProcesses,
    directory: TempDir,
}

impl TestDeployment {
    fn start(zones: &[u8]) -> Self {
        let directory = tempfile::Builder::new().prefix("deployment test").tempdir().unwrap();
        let locations =
            zones.iter().map(|zone| format!("--node={},zone={zone}", find_free_address().unwrap()));
        expect_success(
            create_command().args(["deployment", "init"]).arg(directory.path()).args(locations),
        );
        let deployment =
            Self { processes: ReplicaProcesses::new(directory.path()).unwrap(), directory };
        zones.iter().for_each(|_| deployment.start_next_node());
        deployment
    }

    fn start_next_node(&self) {
        let id = self.processes.get_replica_count();
        self.processes.add_replica(self.build_command(&format!("node start --node {id}")));
        self.processes.start_replica(id).unwrap();
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = build_command_for(self.directory.path(), arguments);
        command
            .env("VSRLOG_TIMEOUT_MS", TIMEOUT.as_millis().to_string())
            .env_remove("VSRLOG_GROUP");
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        expect_success(&mut self.build_command(arguments))
    }

    fn list_objects(&self, arguments: &str) -> Vec<Value> {
        self.run_command(arguments)
            .lines()
            .map(|line| serde_json::from_str(line).unwrap())
            .collect()
    }

    fn load_config(&self) -> Config {
        Config::load(self.directory.path()).unwrap()
    }

    fn wait_until_ready(&self, id: usize) {
        let url = format!("http://{}/ready", self.load_config().nodes[id].address);
        wait_until("the node is ready", || {
            let output =
                Command::new("curl").args(["--silent", "--noproxy", "*", &url]).output().unwrap();
            (output.stdout == b"ready\n").then_some(())
        });
    }
}

#[test]
fn examples_of_the_manual_run() {
    let page =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/groups.md")).unwrap();
    let blocks =
        page.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix("sh\n"));
    let [first, second, third, fourth] = [(); 4].map(|()| find_free_address().unwrap());
    // The default ports may be in use.
    let script = format!(
        "vsrlog deployment init --node {first} --node {second},zone=1 --node {third},zone=2\n{}",
        blocks
            .collect::<String>()
            .replace("127.0.0.1:7403", &fourth.to_string())
            .replace("127.0.0.1:7401", &second.to_string())
    );
    let directory = tempfile::tempdir().unwrap();
    let program_directory = Path::new(crate::PROGRAM_PATH).parent().unwrap().display();
    let mut command = Command::new("bash");
    command
        .args(["-eux", "-o", "pipefail", "-c", &script])
        .current_dir(&directory)
        .env_clear()
        .envs([
            ("PATH", format!("{program_directory}:{}", std::env::var("PATH").unwrap())),
            ("VSRLOG_TIMEOUT_MS", TIMEOUT.as_millis().to_string()),
        ]);
    let processes = ReplicaProcesses::start_all(vec![command], directory.path()).unwrap();
    let exit = wait_until("the examples end", || processes.check_for_exit().err());
    assert!(exit.status.success(), "{exit}");
    let output = fs::read_to_string(processes.get_log_path(0)).unwrap();
    assert!(
        output.matches("\nhello\n").count() >= 2 && output.contains("Node 0 is removed"),
        "{output}"
    );
    let words = page.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for metric in words.filter(|word| word.starts_with("vsrlog_node")) {
        assert!(output.contains(&format!("\n{metric} ")), "{metric} is not in /metrics");
    }
}

#[test]
fn mistakes_get_errors_that_name_the_remedy() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    deployment.run_command("group create orders");
    let address = find_free_address().unwrap();
    let used_address = &deployment.load_config().nodes[0].address;
    for (arguments, expected) in [
        ("append x", "that of a deployment; pass --group"),
        ("append x --group other", "the group \"other\" does not exist"),
        ("group create /orders", "the group name \"/orders\" is invalid"),
        ("group create wide --replica-count 4", "it needs 4 usable nodes"),
        ("group delete other", "the group \"other\" does not exist"),
        ("start --replica 0", "this command needs a cluster"),
        (&format!("member add {address} --group orders"), "this command needs a cluster"),
        ("node start --node 3", "nodes[3] is missing"),
        ("node start --node 0", "node-0"),
        (&format!("node add {used_address},zone=1"), "node 0 has the address"),
        ("node drain 7", "the deployment has no node 7"),
        ("node drain 0", "no other node can take 2 replicas of node 0"),
        ("group create other", "nodes [0] are draining"),
    ] {
        expect_error(&mut deployment.build_command(arguments), expected);
    }
    deployment.run_command("node drain 0 --cancel");
    deployment.run_command("group create other");
    let groups = deployment.list_objects("group list --json");
    assert_eq!(Vec::from_iter(groups.iter().map(|group| &group["name"])), ["orders", "other"]);
}

#[test]
fn drain_continues_through_kills_of_every_node() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    let names: Vec<_> = (0..12).map(|index| format!("topic-{index}")).collect();
    deployment.run_command(&format!("group create {}", names.join(" ")));
    let load = Load::start(&connect_client(&deployment.load_config()), &names);
    deployment.run_command(&format!("node add {},zone=0", find_free_address().unwrap()));
    // The drain starts when node 3 does.
    expect_error(&mut deployment.build_command("node drain 0"), "no other node can take");
    deployment.start_next_node();
    for (id, replica_count) in [(3, 1), (1, 4), (0, 6), (2, 9)] {
        wait_until("the drain advances", || {
            let nodes = deployment.list_objects("node list --json");
            (nodes.get(3)?["replica_count"].as_u64()? >= replica_count).then_some(())
        });
        deployment.processes.kill_replica(id);
        deployment.processes.start_replica(id).unwrap();
        if id != 0 {
            deployment.wait_until_ready(id);
        }
    }
    deployment.run_command("node drain 0");
    let groups = deployment.list_objects("group list --json");
    assert!(
        groups.iter().all(|group| group["nodes"] == serde_json::json!([1, 2, 3])),
        "{groups:?}"
    );
    assert!(deployment.load_config().nodes[0].is_removed);
    load.verify_records(&connect_client(&deployment.load_config()));
}

#[test]
fn backup_of_a_deleted_group_is_restored_as_a_cluster() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    deployment.run_command("group create orders");
    deployment.run_command("append --group orders first second");
    let [backups, restored] =
        ["backups", "restored"].map(|name| deployment.directory.path().join(name));
    expect_success(deployment.build_command("backup create --group orders --node 1").arg(&backups));
    deployment.run_command("group delete orders");
    let mut restore = create_command();
    expect_error(restore.arg("restore").args([&backups, &restored]), "the backup is of a group");
    expect_success(restore.arg(format!("--replica={}", find_free_address().unwrap())));
    let start = build_command_for(&restored, "start --replica 0");
    let _processes = ReplicaProcesses::start_all(vec![start], &restored).unwrap();
    let mut tail =
        build_command_for(&restored, &format!("tail --timeout-ms {}", TIMEOUT.as_millis()));
    assert_eq!(expect_success(&mut tail), "first\nsecond\n");
}

#[test]
fn authority_is_rotated_without_a_restart() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    for step in ["add-authority", "renew --force", "remove-old-authority --force"] {
        deployment.run_command(&format!("certificate {step}"));
        // A node reloads its files a moment after they have changed.
        wait_until("the nodes accept the client", || {
            deployment.build_command("node list").output().unwrap().status.success().then_some(())
        });
    }
    wait_until("a group commits", || {
        let mut commands = ["group create orders", "append --group orders first"].into_iter();
        commands
            .all(|command| deployment.build_command(command).output().unwrap().status.success())
            .then_some(())
    });
}
