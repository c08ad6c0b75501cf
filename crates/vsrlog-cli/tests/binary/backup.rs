//! `backup`, `restore` and `force-new-cluster`.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use vsrlog::backup::Repository;
use vsrlog::{Config, read_log};

use crate::fixture::{
    TestCluster, compute_checksums, create_command, expect_error, expect_success, wait_until,
};
use crate::log_fixture::terminate_replica;
use crate::verify::{damage_entry, flip_bit};

fn build_repository_command(arguments: &str, directory: &Path) -> Command {
    let mut command = create_command();
    command.args(arguments.split(' ')).arg(directory);
    command
}

/// Creates a cluster with `command`, checks that it commits, and returns the records that it had.
pub(crate) fn read_new_cluster(replica_count: usize, command: &mut Command) -> String {
    let cluster = TestCluster::create_with(replica_count, command);
    expect_success(&mut cluster.build_command("verify --replica 0"));
    let _processes = cluster.start_replicas();
    cluster.append_record("new");
    cluster.run_client("tail").strip_suffix("new\n").unwrap().to_owned()
}

fn list_chunk_files(directory: &Path) -> Vec<PathBuf> {
    let list = |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let segments = list(directory.join("history")).flat_map(list).flat_map(list);
    list(directory.join("chunks")).flat_map(list).chain(segments).collect()
}

#[test]
fn backup_of_an_idle_cluster_has_the_last_record_and_restores_any_op() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let directory = cluster.get_directory().join("backup");
    let mut ops = Vec::new();
    for (replica, record) in ["a", "b", "c"].into_iter().enumerate() {
        ops.push(cluster.append_record(record));
        expect_success(&mut cluster.build_backup_command(replica, &directory));
    }
    drop(processes);
    let build_restore =
        |options: &str| build_repository_command(&format!("restore{options}"), &directory);
    assert_eq!(read_new_cluster(2, &mut build_restore("")), "a\nb\nc\n");
    assert_eq!(read_new_cluster(1, &mut build_restore(&format!(" --to-op {}", ops[1]))), "a\nb\n");
    assert_eq!(read_new_cluster(1, &mut build_restore(&format!(" --to-op {}", ops[1] - 1))), "a\n");

    let new_directory = cluster.get_directory().join("new");
    expect_error(build_restore(" --to-op 1000").arg(&new_directory), "which can restore ops 0 to");
    expect_error(build_restore("").arg(cluster.get_directory()), "already exists");
    expect_success(build_restore("").arg(&new_directory));
    let config = Config::load(new_directory.join("cluster.toml")).unwrap();
    assert_eq!(config.replicas[2].address, cluster.config.replicas[2].address);
    assert_eq!(config.storage, cluster.config.storage);

    let mut command = cluster.build_command("backup create --replica 0 --timeout-ms 0");
    expect_error(command.arg(&directory), "--offline");
    expect_success(cluster.build_backup_command(0, &directory).arg("--offline"));
    assert!(Repository::open(&directory).unwrap().list_ranges()[0].head.op.0 >= ops[2]);
}

#[test]
fn other_users_cannot_read_a_backup_in_an_existing_directory() {
    let cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let directory = cluster.get_directory().join("backup");
    fs::create_dir(&directory).unwrap();
    for _ in 0..2 {
        cluster.append_record("secret");
        expect_success(&mut cluster.build_backup_command(0, &directory));
        for path in ["chunks", "history"].map(|name| directory.join(name)) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o007, 0, "{path:?}");
            // This is the mode that release 0.2.0 has left.
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
    }
}

#[test]
fn backups_share_chunks_and_survive_pruning_and_report_damage() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    let _processes = cluster.start_replicas();
    let directory = cluster.get_directory().join("backup");
    let (mut expected, mut summary, mut ops) = (String::new(), String::new(), Vec::new());
    for round in ["a", "b"] {
        expected += &cluster.append_lines(round, 4_000);
        ops.push(cluster.append_record(round));
        expected += &format!("{round}\n{}", cluster.append_lines(round, 1_100));
        cluster.wait_for_checkpoint(ops[ops.len() - 1]);
        summary = expect_success(&mut cluster.build_backup_command(0, &directory));
    }
    let reused_mib: f64 = summary.rsplit(' ').nth(1).unwrap().parse().unwrap();
    assert!(reused_mib > 3.0, "{summary}");
    let new_directory = cluster.get_directory().join("new");
    let mut command = build_repository_command(&format!("restore --to-op {}", ops[1]), &directory);
    expect_error(command.arg(&new_directory), "is not in the backup");

    let file_count = list_chunk_files(&directory).len();
    let ranges = expect_success(&mut build_repository_command("backup prune --keep 1", &directory));
    assert_eq!(ranges, expect_success(&mut build_repository_command("backup list", &directory)));
    let paths = list_chunk_files(&directory);
    assert!(paths.len() < file_count && ranges.lines().count() == 4, "{ranges}");
    let build_verify = || build_repository_command("backup verify", &directory);
    let report = format!("{}\n{} files are intact\n", ranges.lines().last().unwrap(), paths.len());
    assert_eq!(expect_success(&mut build_verify()), report);
    assert!(read_new_cluster(1, &mut build_repository_command("restore", &directory)) == expected);

    for path in paths.iter().filter(|path| path.metadata().unwrap().len() > 0) {
        flip_bit(path, 0);
        expect_error(&mut build_verify(), "1 of ");
        expect_error(
            build_repository_command("restore", &directory).arg(&new_directory),
            "damaged",
        );
        assert!(!new_directory.exists());
        flip_bit(path, 0);
    }
}

#[test]
fn backup_refuses_a_directory_that_is_foreign_locked_or_of_another_cluster() {
    let (cluster, other) = (TestCluster::create(1), TestCluster::create(1));
    let directory = cluster.get_directory().join("backup");
    let build_backup = |cluster: &TestCluster, directory: &Path| {
        let mut command = cluster.build_backup_command(0, directory);
        command.arg("--offline");
        command
    };
    expect_error(&mut build_repository_command("backup list", &directory), "holds no backup");
    let data_directory = &cluster.config.replicas[0].data_directory;
    let checksums = compute_checksums(data_directory);
    expect_error(&mut build_backup(&cluster, data_directory), "neither empty nor");
    expect_success(&mut build_backup(&cluster, &directory));
    assert_eq!(compute_checksums(data_directory), checksums);
    expect_error(&mut build_backup(&other, &directory), "belongs to cluster");
    let lock = File::open(directory.join("lock")).unwrap();
    lock.lock().unwrap();
    expect_error(&mut build_backup(&cluster, &directory), "another process");
}

#[test]
fn new_cluster_after_a_lost_quorum_is_guarded_and_keeps_the_best_log() {
    let cluster = TestCluster::create(3);
    let processes = cluster.start_replicas();
    let get_directory = |replica: usize| &cluster.config.replicas[replica].data_directory;
    let build_command = |options: &str, replicas: &[usize]| {
        let mut command = cluster.build_command(&format!("force-new-cluster {options}"));
        for &replica in replicas {
            command.arg("--data-directory").arg(get_directory(replica));
        }
        command
    };
    let new_directory = cluster.get_directory().join("new");
    let op = cluster.append_record("a");
    wait_until("replica 0 has synced the record", || {
        (cluster.get_status()["replicas"][0]["status"]["synced_op"].as_u64() >= Some(op))
            .then_some(())
    });
    let error = expect_error(build_command("--timeout-ms=120000", &[0]).arg(&new_directory), "");
    assert!(error.contains("is not needed") || error.contains("are running"), "{error}");
    terminate_replica(&processes, 0);
    let op = cluster.append_record("b");
    // The entries of a later session prove that the record was synced.
    cluster.append_record("c");
    drop(processes);

    let quick = "--timeout-ms=50";
    let checksums = compute_checksums(get_directory(1));
    assert_eq!(read_new_cluster(3, &mut build_command(quick, &[1, 0])), "a\nb\nc\n");
    let mut new_checksums = compute_checksums(get_directory(1));
    let marker = crate::lost_quorum::list_retirement_markers(get_directory(1)).pop().unwrap();
    new_checksums.remove(&marker);
    assert_eq!(new_checksums, checksums);
    expect_error(build_command(quick, &[0, 0]).arg(&new_directory), "the same replica");
    let head_op = read_log(get_directory(0)).unwrap().get_head().op;
    let option = format!("--accept-loss-after-op {head_op}");
    for options in [quick.to_owned(), format!("{quick} --accept-loss-after-op {op}")] {
        expect_error(build_command(&options, &[0]).arg(&new_directory), &option);
    }
    assert_eq!(read_new_cluster(1, &mut build_command(&format!("{quick} {option}"), &[0])), "a\n");

    damage_entry(get_directory(1), op);
    let option = format!("--accept-loss-after-op {}", op - 1);
    expect_error(build_command(quick, &[0, 1]).arg(&new_directory), &option);
    assert!(!new_directory.exists());
}
