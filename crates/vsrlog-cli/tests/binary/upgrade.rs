//! A plain log and its backups as release 0.1.0 wrote them: `replica-0/` and `b/` in the fixture. Both
//! have checkpoints and a log after them.

use std::process::Command;
use std::sync::Arc;

use vsrlog::backup::Survivors;
use vsrlog::{
    ArchiveConfig, PlainLog, Replica, ReplicaId, StateMachine, StateMachineName, read_log,
};
use vsrlog_harness::SmallFileSystem;
use vsrlog_storage::{FileDisk, Storage, StorageOptions};

use crate::backup::read_new_cluster;
use crate::backup_store::build_url_command;
use crate::fixture::{TestCluster, compute_checksums, expect_success, wait_until};
use crate::migration_fixture::check_kill_at_every_write;
use crate::store_fixture::TestStore;

pub(crate) const FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/plain-log-format-1.tar.gz");

fn format_records() -> String {
    let lines = [("a", 1_500), ("b", 2_500), ("c", 10)].into_iter().flat_map(|(prefix, count)| {
        (0..count).map(move |index| format!("{:1023}\n", format!("{prefix}{index}")))
    });
    lines.collect()
}

/// Returns a stopped cluster with the fixture's data directory.
fn extract_cluster() -> TestCluster {
    let mut cluster = TestCluster::create(1);
    let data_directory = cluster.config.replicas[0].data_directory.clone();
    std::fs::remove_dir_all(&data_directory).unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", FIXTURE_PATH]);
    expect_success(command.arg("--directory").arg(cluster.get_directory()).arg("replica-0"));
    let cluster_id = read_log(&data_directory).unwrap().get_identity().unwrap().cluster;
    cluster.edit_config(|config| config.cluster_id = cluster_id);
    cluster
}

#[test]
#[ignore = "takes several minutes"]
fn records_of_the_first_release_survive_a_kill_at_every_write_of_their_migration() {
    let expected = format_records();
    check_kill_at_every_write(extract_cluster, |cluster| cluster.check_records(&expected));
}

#[test]
fn records_and_backups_of_the_first_release_open_and_move_to_the_archive() {
    let mut expected = format_records();
    let (mut cluster, store) = (TestCluster::create(1), TestStore::create_in_directory());
    let data_directory = cluster.config.replicas[0].data_directory.clone();
    std::fs::remove_dir_all(&data_directory).unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", FIXTURE_PATH]);
    expect_success(command.arg("--directory").arg(cluster.get_directory()));
    let backups = cluster.get_directory().join("b").display().to_string();
    let restore = |options: &str| {
        read_new_cluster(1, &mut build_url_command(&format!("restore{options}"), &backups))
    };
    let report = expect_success(&mut build_url_command("backup verify", &backups));
    assert!(report.contains("cannot be restored to ops 0 to 9, 15 to 41"), "{report}");
    assert!(restore("") == expected);

    let cluster_id = read_log(&data_directory).unwrap().get_identity().unwrap().cluster;
    cluster.trim_log_early();
    cluster.edit_config(|config| {
        (config.cluster_id, config.archive) = (cluster_id, Some(ArchiveConfig::new(&store.url, 1)));
    });
    expect_success(&mut cluster.build_command("mark-archive"));
    let processes = cluster.start_replicas();
    cluster.check_records(&expected);
    expected += &cluster.append_history("d", 1);
    // The checkpoint may precede the last 1,100 KiB that `append_history` has appended.
    let min_bytes = expected.len() as u64 - (1_100 << 10);
    wait_until("the archive has the records of the checkpoint", || {
        (cluster.list_archived_objects(&store).values().sum::<u64>() > min_bytes).then_some(())
    });
    cluster.wait_until_archived();
    drop(processes);
    let _processes = cluster.start_replicas();
    cluster.check_records(&expected);

    expect_success(&mut cluster.build_backup_command(0, backups.as_ref()));
    assert!(restore(" --to-op 14") == expected[..1_500 << 10]);
    expect_success(&mut build_url_command("backup prune --keep 1", &backups));
    assert!(restore("") == expected);
}

#[test]
fn forced_cluster_without_space_for_the_migration_is_refused_although_its_source_has_a_name() {
    let (mut cluster, disk) = (TestCluster::create(1), SmallFileSystem::mount(256).unwrap());
    let source = cluster.config.replicas[0].data_directory.clone();
    std::fs::remove_dir_all(&source).unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", FIXTURE_PATH]);
    expect_success(command.arg("--directory").arg(cluster.get_directory()).arg("replica-0"));
    let identity = read_log(&source).unwrap().get_identity().unwrap().clone();
    cluster.edit_config(|config| config.cluster_id = identity.cluster);
    // This is the first step of a start, which precedes the first checkpoint of the migration.
    let state_machine = Some(StateMachineName::new(PlainLog::get_name()));
    let options = StorageOptions { state_machine, ..Default::default() };
    Storage::open(Arc::new(FileDisk::open(&source).unwrap()), &identity, &options).unwrap();
    let source_directories = Survivors::read_directories(&cluster.config, &[source]).unwrap();
    let locations = source_directories.list_locations();
    let config =
        source_directories.create_cluster(disk.get_path().join("forced"), &locations).unwrap();
    disk.fill().unwrap();
    let start_replica =
        || Replica::start(&config, ReplicaId(0), Default::default(), PlainLog::default());

    let error = start_replica().unwrap_err().to_string();

    assert!(error.contains("the migration of the records of release 0.1.0 needs"), "{error}");
    disk.remove_filler().unwrap();
    start_replica().unwrap();
}

#[test]
fn upgrade_without_space_for_the_migration_is_refused_and_changes_nothing() {
    let (mut cluster, disks) = TestCluster::create_on_small_disks(&[64]);
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", FIXTURE_PATH]);
    expect_success(command.arg("--directory").arg(disks[0].get_path()).arg("replica-0"));
    let directory = disks[0].get_path().join("replica-0");
    let cluster_id = read_log(&directory).unwrap().get_identity().unwrap().cluster;
    cluster.edit_config(|config| {
        (config.cluster_id, config.replicas[0].data_directory) = (cluster_id, directory.clone());
    });
    disks[0].fill().unwrap();

    let checksums = compute_checksums(&directory);
    let result =
        Replica::start(&cluster.config, ReplicaId(0), Default::default(), PlainLog::default());
    let error = result.unwrap_err().to_string();
    assert!(error.contains("the migration of the records of release 0.1.0 needs"), "{error}");
    assert_eq!(compute_checksums(&directory), checksums);
}

#[tokio::test]
async fn last_position_of_a_batch_of_the_first_release_is_exact() {
    let cluster = extract_cluster();
    let _processes = cluster.start_replicas();
    let client = vsrlog::Client::connect(&cluster.config).await.unwrap();
    let client = client.with_timeout(std::time::Duration::from_secs(120));
    // Each of these asks the log again.
    let create_log = || vsrlog::LogClient::new(client.clone());
    let mut records = create_log().read_records(vsrlog::OpNumber(1), usize::MAX).await.unwrap();
    let last = records.pop().unwrap().position;
    assert!(last.index > 0);

    assert_eq!(create_log().find_last_position().await.unwrap(), Some(last));
    let writer = create_log().acquire_writer().await.unwrap();
    assert_eq!(writer.get_previous_position(), Some(last));
    writer.release_log().await.unwrap();
    for index in [0, last.index + 1] {
        let result =
            create_log().append_after(Some(vsrlog::Position { index, ..last }), ["stale"]).await;
        assert!(
            matches!(result, Err(vsrlog::ClientError::PositionMismatch { last: actual }) if actual == Some(last)),
            "{result:?}"
        );
    }
    let log = create_log();
    let (first, second) = (log.append_after(Some(last), ["first"]), log.append("second"));
    assert!(second.await.unwrap() > first.await.unwrap());
}
