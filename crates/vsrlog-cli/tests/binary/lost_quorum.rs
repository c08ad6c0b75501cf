//! The guards of `force-new-cluster`, its checkpoint, and the members of a new cluster.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use vsrlog::operator::MemberRole;
use vsrlog::{Config, read_log};
use vsrlog_checkpoint::checkpoint::{ChunkStore, Manifest};
use vsrlog_format::entry::EntryRange;
use vsrlog_format::storage::{DurableState, WriteCommand, WriteOperation};
use vsrlog_format::types::Checksum;
use vsrlog_storage::{DirectoryMetadata, FileDisk, Storage, format_directory};

use crate::backup::read_new_cluster;
use crate::fixture::{TestCluster, create_command, expect_error, expect_success};
use crate::log_fixture::terminate_replica;
use crate::member::add_replica;

fn build_force_command(cluster: &TestCluster, timeout_ms: u32, replicas: &[usize]) -> Command {
    let mut command =
        cluster.build_command(&format!("force-new-cluster --timeout-ms={timeout_ms}"));
    for &replica in replicas {
        command.arg("--data-directory").arg(&cluster.config.replicas[replica].data_directory);
    }
    command
}

pub(crate) fn list_retirement_markers(directory: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(directory).unwrap().map(Result::unwrap);
    let markers =
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("retired-"));
    markers.map(|entry| entry.path()).collect()
}

#[test]
fn replaced_directory_does_not_start_and_remains_a_source() {
    let cluster = TestCluster::create(1);
    let directory = &cluster.config.replicas[0].data_directory;
    let processes = cluster.start_replicas();
    cluster.append_record("a");
    terminate_replica(&processes, 0);
    expect_error(build_force_command(&cluster, 50, &[0]).arg(cluster.get_directory()), "exists");
    assert_eq!(list_retirement_markers(directory), Vec::<PathBuf>::new());
    // Release 0.2.0 fails to sync it.
    let retirement_directory = directory.join("wal-0000000000");
    assert!(!retirement_directory.exists());

    for _ in 0..2 {
        assert_eq!(read_new_cluster(1, &mut build_force_command(&cluster, 50, &[0])), "a\n");
        let (options, log) = (Default::default(), vsrlog::PlainLog::default());
        let result = vsrlog::Replica::start(&cluster.config, vsrlog::ReplicaId(0), options, log);
        assert!(result.is_err_and(|error| error.to_string().contains("has retired")));
        assert!(retirement_directory.is_dir());
    }

    // The files of the new cluster may replace the old ones beside a marker.
    let forced = TestCluster::create_with(1, &mut build_force_command(&cluster, 50, &[0]));
    for marker in list_retirement_markers(directory) {
        let target = forced.config.replicas[0].data_directory.join(marker.file_name().unwrap());
        std::fs::rename(marker, target).unwrap();
    }
    for cluster in [&forced, &cluster] {
        let _processes = cluster.start_replicas();
        assert_eq!(cluster.run_client("tail"), "a\n");
    }
}

#[test]
fn replica_whose_handshake_fails_counts_as_running() {
    let (mut cluster, other) = (TestCluster::create(3), TestCluster::create(1));
    let processes = cluster.start_replicas();
    terminate_replica(&processes, 2);
    cluster.edit_config(|config| {
        config.authority_certificate = other.config.authority_certificate.clone();
    });
    let directory = cluster.get_directory().join("new");
    expect_error(build_force_command(&cluster, 5_000, &[2]).arg(directory), "are running");
}

#[test]
fn member_that_only_a_directory_names_counts_as_running() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    let _standby = add_replica(&mut cluster, "member add --standby --zone 0", 1);
    terminate_replica(&processes, 0);
    cluster.edit_config(|config| config.replicas.truncate(1));
    let directory = cluster.get_directory().join("new");
    expect_error(build_force_command(&cluster, 5_000, &[0]).arg(directory), "are running: 1 ");
}

#[test]
fn old_host_names_and_client_certificates_are_not_needed() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    cluster.append_record("a");
    terminate_replica(&processes, 0);
    // The resolver rejects a label of over 63 bytes as an unknown name, without a query.
    cluster.edit_config(|config| config.replicas[0].address = format!("{}:1", "a".repeat(70)));
    std::fs::remove_file(&cluster.config.client_key).unwrap();
    assert_eq!(read_new_cluster(1, &mut build_force_command(&cluster, 50, &[0])), "a\n");
}

#[test]
fn latest_checkpoint_is_used_although_another_directory_has_the_latest_log() {
    let cluster = TestCluster::create(3);
    let get_directory = |replica: usize| &cluster.config.replicas[replica].data_directory;
    let processes = cluster.start_replicas();
    cluster.append_lines("a", 2_000);
    cluster.run_client("trim --before-op 1");
    cluster.wait_for_checkpoint(1);
    let disk = Arc::new(FileDisk::open_unlocked(get_directory(1)).unwrap());
    let earlier = DirectoryMetadata::read_from(disk).unwrap();
    let manifest = Manifest::load_from(&*earlier.chunks, earlier.checkpoint.manifest).unwrap();
    let chunks = manifest.iter_chunks().map(|id| (id, earlier.chunks.read_chunk(id).unwrap()));
    let chunks: Vec<_> = chunks.collect();
    let op = cluster.append_record("kept");
    cluster.run_client(&format!("trim --before-op {op}"));
    cluster.wait_for_checkpoint(op);
    terminate_replica(&processes, 0);
    cluster.append_record("last");
    (1..3).for_each(|replica| terminate_replica(&processes, replica));

    // Replica 1 gets its whole log, and the earlier checkpoint without the trimmed segments.
    let log = read_log(get_directory(1)).unwrap();
    let identity = log.get_identity().unwrap().clone();
    let state = DurableState { view: log.get_view(), ..Default::default() };
    let entries = EntryRange::new(log.map(Result::unwrap).collect::<Vec<_>>()).unwrap();
    std::fs::remove_dir_all(get_directory(1)).unwrap();
    std::fs::create_dir(get_directory(1)).unwrap();
    let disk = FileDisk::open(get_directory(1)).unwrap();
    format_directory(&disk, &identity, state).unwrap();
    let mut storage = Storage::open(Arc::new(disk), &identity, &Default::default()).unwrap();
    chunks.iter().for_each(|(id, bytes)| storage.chunks.write_chunk(*id, bytes).unwrap());
    storage.chunks.sync_chunks().unwrap();
    let append = WriteOperation::Append { commit: entries.get_last_op(), entries };
    let operations = [append, WriteOperation::SaveCheckpoint(earlier.checkpoint)];
    let mut queue = VecDeque::from(operations.map(|operation| WriteCommand { id: 1, operation }));
    while !queue.is_empty() {
        storage.writer.write_batch(&mut queue).unwrap();
    }
    drop(storage);
    let records = read_new_cluster(1, &mut build_force_command(&cluster, 50, &[0, 1]));
    assert_eq!(records, "kept\nlast\n");
}

/// The content of format 2, which has no membership, is a prefix of the current one.
fn convert_catalog_to_format_2(backup: &Path) {
    let (line, bytes) = (b"vsrlog backup 2\n", std::fs::read(backup.join("catalog")).unwrap());
    let content = &bytes[line.len() + size_of::<Checksum>()..];
    let catalog = [&line[..], &Checksum::compute(content).0, content].concat();
    std::fs::write(backup.join("catalog"), catalog).unwrap();
    std::fs::remove_file(backup.join("catalog-copy")).unwrap();
}

#[test]
fn default_layout_has_the_members_and_roles_of_the_old_cluster() {
    let mut cluster = TestCluster::create(1);
    let processes = cluster.start_replicas();
    let standby = add_replica(&mut cluster, "member add --standby --zone 0", 1);
    cluster.append_record("a");
    terminate_replica(&processes, 0);
    drop(standby);
    // A failed `member add` leaves such an entry.
    cluster.edit_config(|config| {
        let mut entry = vsrlog::ReplicaConfig::default();
        entry.address = vsrlog::testing::find_free_address().unwrap().to_string();
        config.replicas.push(entry);
    });
    let build_restore_command = |name| {
        let backup = cluster.get_directory().join(name);
        expect_success(cluster.build_backup_command(0, &backup).arg("--offline"));
        let mut command = create_command();
        command.arg("restore").arg(backup);
        command
    };
    let commands = [
        ("restored", build_restore_command("backup")),
        ("forced", build_force_command(&cluster, 50, &[0])),
        ("restored-format-2", build_restore_command("format-2")),
    ];
    convert_catalog_to_format_2(&cluster.get_directory().join("format-2"));
    for (name, mut command) in commands {
        let directory = cluster.get_directory().join(name);
        let output = expect_success(command.arg(&directory));
        let config = Config::load(directory.join("cluster.toml")).unwrap();
        let log = read_log(&config.replicas[0].data_directory).unwrap();
        let members = log.get_identity().unwrap().membership.get_members();
        let roles = Vec::from_iter(members.iter().map(|member| member.role));
        assert_eq!(roles, [MemberRole::Voter, MemberRole::Standby], "{output}");
        assert_eq!(config.replicas[1].address, cluster.config.replicas[1].address);
    }
}
