//! `init --in-place` and `bootstrap`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use vsrlog::{ClusterId, Config};
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::fixture::{
    TestCluster, build_command_for, compute_checksums, expect_error, expect_success, wait_until,
};

/// A cluster whose replicas have their own configuration file, which never gets the cluster id.
struct InPlaceCluster {
    processes: ReplicaProcesses,
    cluster: TestCluster,
    replica_config_path: PathBuf,
}

impl InPlaceCluster {
    fn start(replica_count: usize, archive: Option<&Path>) -> Self {
        let mut options = vec!["--in-place"];
        if let Some(archive) = archive {
            options.extend(["--archive", archive.to_str().unwrap(), "--local-budget-mib=6"]);
        }
        let mut cluster = TestCluster::create_with_options(replica_count, &options);
        cluster.trim_log_early();
        assert!(!cluster.config.replicas[0].data_directory.exists());
        Self::start_with(cluster, |_| {})
    }

    /// Starts replicas that load `formation_faults.c`, which looks for its files in `directory`.
    fn start_with_faults(replica_count: usize, directory: &Path) -> Self {
        let cluster = TestCluster::create_with_options(replica_count, &["--in-place"]);
        let library_path = directory.join("formation_faults.so");
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/formation_faults.c");
        expect_success(
            Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path),
        );
        Self::start_with(cluster, |command| {
            command.env("LD_PRELOAD", &library_path).env("FAULT_DIRECTORY", directory);
        })
    }

    fn start_with(cluster: TestCluster, edit_command: impl Fn(&mut Command)) -> Self {
        let replica_config_path = cluster.get_directory().join("replicas.toml");
        let mut config = cluster.config.clone();
        config.cluster_id = ClusterId::UNASSIGNED;
        config.save(&replica_config_path).unwrap();
        let commands = (0..config.replicas.len()).map(|id| {
            let mut command =
                build_command_for(&replica_config_path, &format!("start --replica {id}"));
            edit_command(&mut command);
            command
        });
        let processes =
            ReplicaProcesses::start_all(commands.collect(), cluster.get_directory()).unwrap();
        Self { processes, cluster, replica_config_path }
    }

    fn build_bootstrap(&self) -> Command {
        self.cluster.build_client_command("bootstrap")
    }

    /// Returns the id that `bootstrap` has printed and saved.
    #[track_caller]
    fn run_bootstrap(&mut self, expected_summary: &str) -> ClusterId {
        let output = expect_success(&mut self.build_bootstrap());
        self.cluster.config = Config::load(self.cluster.get_directory()).unwrap();
        let cluster_id = self.cluster.config.cluster_id;
        assert!(output.starts_with(expected_summary), "{output}");
        assert!(output.ends_with(&format!("\ncluster_id = \"{cluster_id}\"\n")), "{output}");
        cluster_id
    }

    /// Waits until `status` prints `expected` for a cluster that is not formed, and returns its output.
    fn wait_for_unformed_status(&self, expected: &str) -> String {
        wait_until("status has the expected output", || {
            let output = build_command_for(&self.replica_config_path, "status").output().unwrap();
            let error = String::from_utf8(output.stderr).unwrap();
            assert!(error.contains("the cluster is not formed"), "{error}");
            Some(String::from_utf8(output.stdout).unwrap()).filter(|text| text.contains(expected))
        })
    }

    fn wait_for_log(&self, replica: usize, expected: &str) {
        wait_until("the replica has logged the expected text", || {
            let log = fs::read_to_string(self.processes.get_log_path(replica)).unwrap();
            log.contains(expected).then_some(())
        });
    }

    fn kill_replica(&self, replica: usize) {
        self.processes.kill_replica(replica);
        self.processes.reap_replica(replica);
    }

    fn get_data_directory(&self, replica: usize) -> &Path {
        &self.cluster.config.replicas[replica].data_directory
    }

    /// Kills `replicas`, exchanges each one's data directory with its spare, which is initially empty, and restarts them.
    fn swap_volumes(&self, replicas: &[usize]) {
        for &replica in replicas {
            self.kill_replica(replica);
            let path = self.get_data_directory(replica);
            let (spare, temporary) = (path.with_extension("spare"), path.with_extension("moved"));
            fs::create_dir_all(&spare).unwrap();
            fs::rename(path, &temporary).unwrap();
            fs::rename(&spare, path).unwrap();
            fs::rename(temporary, spare).unwrap();
        }
        replicas.iter().for_each(|&replica| self.processes.start_replica(replica).unwrap());
    }
}

const NEW_SUMMARY: &str = "Formed a new cluster";
const REPEATED_SUMMARY: &str = "The cluster is already formed";

#[test]
fn empty_replicas_wait_and_one_command_forms_the_cluster() {
    for replica_count in [1, 2, 6] {
        let mut test = InPlaceCluster::start(replica_count, None);
        test.wait_for_unformed_status("replica 0 is empty");
        expect_error(&mut test.cluster.build_command("append a"), "cluster_id is missing");

        let cluster_id = test.run_bootstrap(NEW_SUMMARY);

        assert_eq!(test.cluster.run_client("tail"), "");
        test.cluster.append_record("a");
        assert_eq!(test.run_bootstrap(REPEATED_SUMMARY), cluster_id);
        test.cluster.edit_config(|config| config.cluster_id = ClusterId::UNASSIGNED);
        assert_eq!(test.run_bootstrap(REPEATED_SUMMARY), cluster_id);
        for arguments in ["tail", "tail --from 0", "tail --from 1"] {
            assert_eq!(test.cluster.run_client(arguments), "a\n");
        }
        expect_success(&mut build_command_for(&test.replica_config_path, "status --wait-s 120"));
    }
}

#[test]
fn replicas_without_a_configured_id_restart_replace_a_disk_and_are_restored() {
    let mut test = InPlaceCluster::start(3, None);
    test.run_bootstrap(NEW_SUMMARY);
    test.cluster.append_record("a");

    test.swap_volumes(&[0]);
    test.cluster.wait_until_ready(&test.processes, 3);
    test.cluster.append_record("b");
    (0..3).for_each(|replica| test.kill_replica(replica));
    (0..3).for_each(|replica| test.processes.start_replica(replica).unwrap());
    test.cluster.wait_until_ready(&test.processes, 3);

    assert_eq!(test.cluster.run_client("tail"), "a\nb\n");
    let backup = test.cluster.get_directory().join("backup");
    expect_success(&mut test.cluster.build_backup_command(0, &backup));
    let restored =
        TestCluster::create_with(1, crate::fixture::create_command().arg("restore").arg(backup));
    let _processes = restored.start_replicas();
    assert_eq!(restored.run_client("tail --from 1"), "a\nb\n");
}

#[test]
fn unreachable_replica_prevents_the_formation() {
    let mut test = InPlaceCluster::start(3, None);
    test.kill_replica(0);

    let mut command = test.cluster.build_command("bootstrap --timeout-ms 100");
    expect_error(&mut command, "replica 0 is unreachable");

    test.wait_for_unformed_status("replica 1 is empty\nreplica 2 is empty");
    test.processes.start_replica(0).unwrap();
    test.run_bootstrap(NEW_SUMMARY);
}

#[test]
fn client_certificate_and_other_layout_are_refused() {
    let test = InPlaceCluster::start(3, None);
    let expect_refusal = |edit: fn(&mut Config), expected| {
        let arguments = "bootstrap --timeout-ms 120000";
        expect_error(&mut test.cluster.build_misconfigured_command(arguments, edit), expected);
    };

    let use_client_certificate = |config: &mut Config| {
        config.operator_certificate = config.client_certificate.clone();
        config.operator_key = config.client_key.clone();
    };
    expect_refusal(use_client_certificate, "expected an operator");
    expect_refusal(|config| config.replicas.truncate(1), "zones {0: 0, 1: 1, 2: 2}");

    test.wait_for_unformed_status("replica 0 is empty\nreplica 1 is empty\nreplica 2 is empty");
}

#[test]
fn concurrent_commands_form_one_cluster() {
    for _ in 0..3 {
        let test = InPlaceCluster::start(3, None);
        let spawn_command = |_| test.build_bootstrap().stdout(Stdio::piped()).spawn().unwrap();

        let outputs = [0, 1, 2].map(spawn_command).map(|child| child.wait_with_output().unwrap());

        assert!(outputs.iter().all(|output| output.status.success()));
        let texts = outputs.map(|output| String::from_utf8(output.stdout).unwrap());
        assert_eq!(texts.iter().filter(|text| text.starts_with(NEW_SUMMARY)).count(), 1);
        assert_eq!(texts.iter().map(|text| text.lines().last()).collect::<BTreeSet<_>>().len(), 1);
        test.cluster.append_record("a");
    }
}

/// Starts a formation that fails after every replica is prepared, and returns the id of that formation.
fn interrupt_before_decision(archive: &Path) -> (InPlaceCluster, String) {
    let test = InPlaceCluster::start(3, Some(archive));
    expect_error(&mut test.build_bootstrap(), "cannot mark the archive");
    let prefix = "replica 2 has an unfinished formation of cluster ";
    let status = test.wait_for_unformed_status(prefix);
    fs::create_dir(archive).unwrap();
    (test, status.split(prefix).nth(1).unwrap().trim().to_owned())
}

#[test]
fn formation_that_was_not_decided_is_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let (mut test, abandoned_id) = interrupt_before_decision(&directory.path().join("archive"));
    test.swap_volumes(&[1]);

    assert_ne!(test.run_bootstrap(NEW_SUMMARY).to_string(), abandoned_id);
    test.cluster.append_record("a");
}

#[test]
fn formation_that_was_decided_is_finished() {
    let directory = tempfile::tempdir().unwrap();
    let (mut test, expected_id) = interrupt_before_decision(&directory.path().join("archive"));
    (0..3).for_each(|replica| test.kill_replica(replica));
    // This is the state after a crash during the commit of the first replica.
    let join_path = |name| test.get_data_directory(0).join(name);
    fs::rename(join_path("formation-prepared"), join_path("formation-committed")).unwrap();
    fs::rename(join_path("formation-committed/superblock-a"), join_path("superblock-a")).unwrap();
    (0..2).for_each(|replica| test.processes.start_replica(replica).unwrap());

    wait_until("the error names the cluster and the missing replica", || {
        let error = expect_error(&mut test.cluster.build_command("bootstrap --timeout-ms 1"), "");
        error.contains(&format!("{expected_id} exists, but replica 2 is unreachable")).then_some(())
    });
    test.processes.start_replica(2).unwrap();

    assert_eq!(test.run_bootstrap(REPEATED_SUMMARY).to_string(), expected_id);
    test.cluster.append_record("a");
}

#[test]
fn formation_survives_a_kill_of_every_process_at_each_step() {
    for (replica, name) in [
        (0, "formation-incomplete"),
        (1, "formation-prepared"),
        (2, "formation-prepared"),
        (0, "formation-committed"),
        (1, "superblock-a"),
    ] {
        let mut test = InPlaceCluster::start(3, None);
        let mut command = test.build_bootstrap().stdout(Stdio::null()).spawn().unwrap();
        let has_file = |name| test.get_data_directory(replica).join(name).exists();
        while !has_file(name) && !has_file("superblock-a") {
            assert!(command.try_wait().unwrap().is_none_or(|status| status.success()));
            std::thread::yield_now();
        }
        command.kill().unwrap();
        (0..3).for_each(|replica| test.kill_replica(replica));
        command.wait().unwrap();
        (0..3).for_each(|replica| test.processes.start_replica(replica).unwrap());

        test.run_bootstrap("");

        test.cluster.append_record("a");
        assert_eq!(test.cluster.run_client("tail"), "a\n");
    }
}

#[test]
fn formation_after_every_volume_was_unmounted_refuses_old_disks_clients_and_positions() {
    let archive = tempfile::tempdir().unwrap();
    let mut test = InPlaceCluster::start(3, Some(archive.path()));
    let old_id = test.run_bootstrap(NEW_SUMMARY);
    let old_op = test.cluster.append_record("old");
    let old_lines = format!("old\n{}", test.cluster.append_history("old", 2));
    let old_prefix = archive.path().join(old_id.to_string());
    wait_until("the archive has a segment", || {
        (old_prefix.read_dir().ok()?.count() > 1).then_some(())
    });
    test.swap_volumes(&[0, 1, 2]);
    let old_objects = compute_checksums(&old_prefix);

    expect_error(&mut test.build_bootstrap(), "is never formed twice");
    wait_until("status names the cause", || {
        test.cluster.get_status().to_string().contains("has no cluster id").then_some(())
    });
    test.cluster.edit_config(|config| config.cluster_id = ClusterId::UNASSIGNED);
    test.swap_volumes(&[1]);
    expect_error(&mut test.build_bootstrap(), "replica 1 is not empty");
    test.swap_volumes(&[1]);
    assert_ne!(test.run_bootstrap(NEW_SUMMARY), old_id);

    let new_lines = test.cluster.append_history("new", 3);
    test.cluster.wait_until_archived();
    assert_eq!(compute_checksums(&old_prefix), old_objects);
    let mut old_client = (test.cluster)
        .build_misconfigured_command("append a --timeout-ms 120000", |config| {
            config.cluster_id = old_id
        });
    expect_error(&mut old_client, &format!("expected cluster {old_id}"));
    for options in ["", " --follow"] {
        let arguments = format!("tail{options} --from {old_op}");
        expect_error(&mut test.cluster.build_client_command(&arguments), "another cluster");
    }

    test.swap_volumes(&[2]);
    expect_error(&mut test.build_bootstrap(), &format!("replica 2 belongs to cluster {old_id}"));
    test.cluster.wait_until_ready(&test.processes, 2);
    assert!(test.cluster.run_client("tail --from 1") == new_lines);

    test.swap_volumes(&[0, 1]);
    test.cluster.edit_config(|config| config.cluster_id = old_id);
    test.cluster.wait_until_ready(&test.processes, 3);
    assert!(test.cluster.run_client("tail --from 1") == old_lines);
}

#[test]
fn configured_id_is_not_formed_again_on_empty_directories() {
    let cluster = TestCluster::create(3);
    for replica in &cluster.config.replicas {
        fs::remove_dir_all(&replica.data_directory).unwrap();
    }
    let _processes = cluster.launch_replicas();

    wait_until("every replica is reachable", || {
        let error = expect_error(&mut cluster.build_command("bootstrap --timeout-ms 1000"), "");
        error.contains("is never formed twice, and it does not serve").then_some(())
    });

    assert_eq!(cluster.get_status()["is_serving"], false);
}

#[test]
fn waiting_replica_starts_when_its_volume_appears() {
    let mut test = InPlaceCluster::start(1, None);
    test.run_bootstrap(NEW_SUMMARY);
    test.cluster.append_record("a");
    test.swap_volumes(&[0]);
    test.wait_for_unformed_status("replica 0 is empty");

    let path = test.get_data_directory(0);
    fs::rename(path.with_extension("spare"), path).unwrap();

    assert_eq!(test.cluster.run_client("tail"), "a\n");
}

#[test]
fn restored_directories_are_deployed_one_after_another() {
    deploy_restored_directories(|_| {});
}

#[test]
fn restored_directories_that_have_run_once_are_deployed_one_after_another() {
    deploy_restored_directories(|cluster| {
        drop(cluster.start_replicas());
        // The other machines have no restart records.
        let directory = cluster.get_directory().join("missing");
        cluster.edit_config(|config| config.storage.runtime_directory = directory);
    });
}

fn deploy_restored_directories(prepare_cluster: fn(&mut TestCluster)) {
    let original = TestCluster::create(1);
    let _processes = original.start_replicas();
    original.append_record("a");
    let backup = original.get_directory().join("backup");
    expect_success(&mut original.build_backup_command(0, &backup));
    let mut cluster =
        TestCluster::create_with(3, crate::fixture::create_command().arg("restore").arg(backup));
    prepare_cluster(&mut cluster);
    let paths = Vec::from_iter(
        cluster.config.replicas.iter().map(|replica| replica.data_directory.clone()),
    );
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("copy")).unwrap());
    let test = InPlaceCluster::start_with(cluster, |_| {});
    (0..3).for_each(|replica| test.wait_for_log(replica, "waits for its peers"));
    let deploy_directory = |path: &PathBuf| fs::rename(path.with_extension("copy"), path).unwrap();

    paths[..2].iter().for_each(deploy_directory);
    wait_until("two replicas are running", || {
        let status = test.cluster.get_status();
        (0..2).all(|replica| status["replicas"][replica]["status"].is_object()).then_some(())
    });
    // The new process gets its first answers from running peers.
    test.kill_replica(2);
    fs::write(test.processes.get_log_path(2), "").unwrap();
    test.processes.start_replica(2).unwrap();
    test.wait_for_log(2, "waits for its initial data directory");
    deploy_directory(&paths[2]);

    test.cluster.wait_until_ready(&test.processes, 3);
    assert_eq!(test.cluster.run_client("tail"), "a\n");
}

#[test]
fn failed_commit_stops_the_replica_and_is_finished_at_its_next_start() {
    let directory = tempfile::tempdir().unwrap();
    let mut test = InPlaceCluster::start_with_faults(3, directory.path());
    let fault_path = directory.path().join("rename");
    fs::write(&fault_path, "").unwrap();
    assert!(!test.build_bootstrap().output().unwrap().status.success());
    wait_until("replica 0 has exited", || test.processes.check_for_exit().err());
    fs::remove_file(fault_path).unwrap();
    test.kill_replica(0);
    test.processes.start_replica(0).unwrap();

    test.run_bootstrap(REPEATED_SUMMARY);
    test.cluster.append_record("a");
}

#[test]
fn replica_without_a_configured_id_repeats_a_failed_read_at_its_start() {
    let directory = tempfile::tempdir().unwrap();
    let mut test = InPlaceCluster::start_with_faults(1, directory.path());
    test.run_bootstrap(NEW_SUMMARY);
    test.cluster.append_record("a");
    test.kill_replica(0);
    let fault_path = directory.path().join("pread64");
    fs::write(&fault_path, "").unwrap();
    test.processes.start_replica(0).unwrap();
    test.wait_for_log(0, "retrying");
    fs::remove_file(fault_path).unwrap();

    assert_eq!(test.cluster.run_client("tail"), "a\n");
}
