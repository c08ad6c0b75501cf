//! Deployments of `vsrlog` processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use vsrlog::testing::find_free_address;
use vsrlog::{ArchiveConfig, CallError, ClientError, Config, OpNumber, TypedClient, Wait};
use vsrlog_catalog::{Answer, Catalog, CatalogError, Query};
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
        Self::start_with_config(zones, |_, _| {})
    }

    /// `edit_config` also gets the directory of the deployment.
    fn start_with_config(zones: &[u8], edit_config: impl FnOnce(&mut Config, &Path)) -> Self {
        let directory = tempfile::Builder::new().prefix("deployment test").tempdir().unwrap();
        let locations =
            zones.iter().map(|zone| format!("--node={},zone={zone}", find_free_address().unwrap()));
        expect_success(
            create_command().args(["deployment", "init"]).arg(directory.path()).args(locations),
        );
        let mut config = Config::load(directory.path()).unwrap();
        edit_config(&mut config, directory.path());
        config.save(directory.path().join(vsrlog::CONFIG_FILE_NAME)).unwrap();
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
        ("far-region attach 2 --max-lag-ops 9 --group orders", "cannot have a far region"),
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
fn backup_is_restored_as_a_group() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    deployment.run_command("group create orders");
    deployment.run_command("append --group orders first second");
    let backups = deployment.directory.path().join("backups");
    expect_success(deployment.build_command("backup create --group orders --node 1").arg(&backups));
    for (arguments, expected) in [
        ("orders --node 2", "the group \"orders\" already exists"),
        ("/copy --node 2", "the group name \"/copy\" is invalid"),
        ("copy --node 2 --replica-count 4", "it needs 4 usable nodes"),
        ("copy --node 3", "node 3 cannot take a replica"),
        ("copy --node 2 --to-op 1000000", "op 1000000"),
    ] {
        let mut command = deployment.build_command(&format!("group restore {arguments}"));
        expect_error(command.arg(&backups), expected);
    }
    assert_eq!(deployment.list_objects("group list --json").len(), 1);
    deployment.run_command("group delete orders");
    expect_success(deployment.build_command("group restore orders --node 2").arg(&backups));
    deployment.processes.kill_replica(2);
    deployment.run_command("append --group orders third");
    assert_eq!(deployment.run_command("tail --group orders"), "first\nsecond\nthird\n");
}

#[test]
fn cluster_becomes_a_group() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    let cluster = deployment.directory.path().join("cluster");
    let location = format!("--replica={}", find_free_address().unwrap());
    expect_success(create_command().arg("init").arg(&cluster).arg(location));
    let build_start = || build_command_for(&cluster, "start --replica 0");
    let processes = ReplicaProcesses::start_all(vec![build_start()], &cluster).unwrap();
    let append = format!("append first --timeout-ms {}", TIMEOUT.as_millis());
    expect_success(&mut build_command_for(&cluster, &append));
    (0..3).for_each(|id| deployment.wait_until_ready(id));
    let mut import = deployment.build_command("group import orders --node 0 --timeout-ms 3000");
    import.arg(&cluster).arg("--data-directory").arg(cluster.join("replica-0"));
    expect_error(&mut import, "these replicas are running");
    processes.kill_replica(0);
    expect_success(&mut import);
    expect_error(&mut build_start(), "retired");
    deployment.run_command("append --group orders second");
    assert_eq!(deployment.run_command("tail --group orders"), "first\nsecond\n");
    assert_eq!(
        deployment.list_objects("group list --json")[0]["nodes"],
        serde_json::json!([0, 1, 2])
    );
}

#[test]
fn groups_use_the_archive_until_they_are_deleted() {
    let deployment = TestDeployment::start_with_config(&[0, 1, 2], |config, directory| {
        let path = directory.join("archive");
        fs::create_dir(&path).unwrap();
        config.archive = Some(ArchiveConfig::new(path.to_str().unwrap(), 1));
        config.storage.checkpoint_interval_mib = Some(1);
    });
    let count_objects = |group: &Value| {
        let mut find = Command::new("find");
        // A deletion may remove a directory during the search.
        let output =
            find.arg(deployment.directory.path().join("archive")).args(["-type", "f"]).output();
        String::from_utf8(output.unwrap().stdout)
            .unwrap()
            .matches(group["id"].as_str().unwrap())
            .count()
    };
    let input_path = deployment.directory.path().join("input");
    let input: String = (0..12_000).map(|index| format!("{index:01000}\n")).collect();
    fs::write(&input_path, &input).unwrap();
    deployment.run_command("group create earlier");
    assert!(deployment.run_command("mark-archive").contains("its 1 groups"));
    deployment.run_command("group create later");
    for name in ["earlier", "later"] {
        let mut append = deployment.build_command(&format!("append --group {name}"));
        expect_success(append.stdin(fs::File::open(&input_path).unwrap()));
    }
    let groups = deployment.list_objects("group list --json");
    wait_until("both have a marker and a segment", || {
        groups.iter().all(|group| count_objects(group) > 1).then_some(())
    });
    let backups = deployment.directory.path().join("backups");
    expect_success(deployment.build_command("backup create --group later --node 1").arg(&backups));
    deployment.run_command("group delete later");
    wait_until("its objects are deleted", || (count_objects(&groups[1]) == 0).then_some(()));
    expect_success(deployment.build_command("group restore restored --node 0").arg(&backups));
    assert!(count_objects(&deployment.list_objects("group list restored --json")[0]) > 1);
    for name in ["earlier", "restored"] {
        assert!(deployment.run_command(&format!("tail --group {name}")) == input, "{name}");
    }
}

#[test]
fn limited_certificate_sees_only_its_groups() {
    let deployment = TestDeployment::start(&[0]);
    deployment.run_command("group create a/first b/second c/third --replica-count 1");
    let create_config = |role: &str, name: &str, options: &str| {
        deployment.run_command(&format!("certificate issue --{role} {name}{options}"));
        let mut config = deployment.load_config();
        let path = config.client_certificate.with_file_name(format!("{role}-{name}"));
        (config.client_certificate, config.client_key) =
            (path.with_extension("pem"), path.with_extension("key"));
        config
    };
    let list_names = |config: &Config| {
        let groups = connect_client(config).list_groups("").wait().unwrap();
        Vec::from_iter(groups.into_iter().map(|group| group.route.name))
    };
    assert_eq!(list_names(&create_config("reader", "all", "")), ["a/first", "b/second", "c/third"]);
    let config = create_config("client", "some", " --group-prefix a/ --group-prefix c/");
    assert_eq!(list_names(&config), ["a/first", "c/third"]);
    let client = connect_client(&config);
    client.open_group("c/third").wait().unwrap();
    let catalog = TypedClient::<Catalog>::new(client.get_catalog_client().wait().unwrap());
    let list_all = Query::ListGroups { prefix: String::new(), after_name: String::new() };
    for query in [list_all.clone(), list_all.limit_to_prefixes(vec!["b/".to_owned()])] {
        let answer = catalog.read(&query).wait().unwrap().value;
        assert_eq!(answer, Answer::Refusal(CatalogError::OutsidePrefixes));
    }
    for name in ["b/second", "b/unknown"] {
        let message = client.open_group(name).wait().unwrap_err().to_string();
        assert!(message.contains("limited to prefixes"), "{message}");
    }
    assert!(client.list_nodes().wait().is_err());
    let error = catalog.get_client().subscribe(OpNumber(1)).next_record().wait().unwrap_err();
    assert!(matches!(error, ClientError::Call(CallError::NotGranted)), "{error}");
}

#[test]
fn lost_catalog_is_rebuilt_from_the_nodes() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    deployment.run_command("group create orders invoices");
    deployment.run_command("append --group orders first");
    assert!(deployment.run_command("catalog status").contains("primary"));
    let expected_groups = deployment.list_objects("group list --json");
    let config = deployment.load_config();
    (0..3).for_each(|id| deployment.wait_until_ready(id));
    for (id, node) in config.nodes.iter().enumerate() {
        deployment.processes.kill_replica(id);
        let path = node.data_directory.join("groups").join(config.derive_catalog_id().to_string());
        fs::remove_dir_all(path).unwrap();
    }
    deployment.run_command("catalog rebuild --node 0");
    (0..2).for_each(|id| deployment.processes.start_replica(id).unwrap());
    wait_until("only node 2 is awaited", || {
        let output = deployment.build_command("catalog status").output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("awaits the nodes [2]").then_some(())
    });
    for arguments in ["group create orders", "group delete orders", "tail --group other"] {
        expect_error(&mut deployment.build_command(arguments), "the catalog is being rebuilt");
    }
    deployment.processes.start_replica(2).unwrap();
    (0..3).for_each(|id| deployment.wait_until_ready(id));
    let groups = deployment.list_objects("group list --json");
    assert!(
        groups
            .iter()
            .map(|group| &group["id"])
            .eq(expected_groups.iter().map(|group| &group["id"]))
    );
    deployment.run_command("append --group orders second");
    assert_eq!(deployment.run_command("tail --group orders"), "first\nsecond\n");
    wait_until("the catalog has three ready replicas", || {
        let status: Value =
            serde_json::from_str(&deployment.run_command("catalog status --json")).unwrap();
        (status["stoppable_voter_count"] == 1).then_some(())
    });
}

#[test]
fn rebuilt_catalog_omits_a_group_that_was_deleted_while_a_node_was_down() {
    let deployment = TestDeployment::start(&[0, 1, 2]);
    deployment.run_command("group create orders invoices");
    (0..3).for_each(|id| deployment.wait_until_ready(id));
    deployment.processes.kill_replica(0);
    deployment.run_command("group delete orders");
    (1..3).for_each(|id| deployment.processes.kill_replica(id));
    deployment.run_command("catalog rebuild --node 0");
    (0..3).for_each(|id| deployment.processes.start_replica(id).unwrap());
    (0..3).for_each(|id| deployment.wait_until_ready(id));
    let groups = deployment.list_objects("group list --json");
    assert_eq!(Vec::from_iter(groups.iter().map(|group| &group["name"])), ["invoices"]);
}

#[test]
fn directory_of_a_group_is_read_without_a_catalog() {
    let deployment = TestDeployment::start(&[0]);
    deployment.run_command("group create orders --replica-count 1");
    deployment.run_command("append --group orders first");
    deployment.processes.kill_replica(0);
    assert!(deployment.run_command("verify --group orders --node 0").contains("are intact"));
    assert!(
        deployment.run_command("inspect --group orders --node 0 --entries").contains("Request")
    );
    for source in ["--node", "--replica"] {
        let mut command =
            deployment.build_command(&format!("backup create --offline --group orders {source} 0"));
        let output = expect_success(command.arg(deployment.directory.path().join("backups")));
        assert!(output.contains("Backed up to"), "{output}");
    }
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
