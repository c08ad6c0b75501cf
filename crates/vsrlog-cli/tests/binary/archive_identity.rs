//! Stores that are mistaken for the archive, and files in it that the product did not finish or write.

use std::fs;
use std::path::Path;

use serde_json::Value;
use vsrlog_harness::launcher::ReplicaProcesses;

use crate::archive_fixture::BUDGET_MIB;
use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};
use crate::store_fixture::{TestStore, run_on_each_store};

#[test]
fn empty_mount_point_is_an_outage_also_after_a_restart() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(3, &store.url);
    let processes = cluster.start_replicas();
    let mut expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
    cluster.wait_until_archived();

    let mount_point = Path::new(store.url.strip_prefix("file://").unwrap());
    let volume = mount_point.with_extension("volume");
    fs::rename(mount_point, &volume).unwrap();
    fs::create_dir(mount_point).unwrap();
    expected += &cluster.append_history("b", BUDGET_MIB as usize);
    drop(processes);
    let _processes = cluster.start_replicas();
    expected += &cluster.append_history("c", BUDGET_MIB as usize);
    wait_until("the status names the marker", || {
        assert_eq!(mount_point.read_dir().unwrap().count(), 0);
        cluster.run_client("status").contains("not the cluster's archive").then_some(())
    });

    fs::rename(volume, mount_point).unwrap();
    cluster.wait_until_archived();
    cluster.check_records(&expected);
}

#[test]
fn archive_without_a_marker_is_adopted_and_ends_the_report_of_a_loss() {
    let store = TestStore::create_in_directory();
    let mut cluster = TestCluster::create_with_archive(3, &store.url);
    let processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 3 * BUDGET_MIB as usize);
    cluster.wait_until_archived();
    let mut objects = cluster.list_archived_objects(&store);
    objects.retain(|_, size| *size > 0);
    for name in objects.keys() {
        store.write_object(&format!("moved/{name}"), &store.read_object(name).unwrap());
    }
    store.delete_object(objects.keys().nth(1).unwrap());
    let has_loss = |history: &Value| history["lost_segment_count"] != 0;
    wait_until("every replica reports the loss", || {
        for replica in 0..3 {
            cluster
                .build_command(&format!("tail --replica {replica} --timeout-ms 1000"))
                .output()
                .unwrap();
        }
        cluster.list_history_statuses().iter().all(has_loss).then_some(())
    });
    let expected = expected + &cluster.append_history("b", 1);
    drop(processes);

    cluster.edit_config(|config| config.archive.as_mut().unwrap().url = store.join_url("moved"));
    let _processes = cluster.start_replicas();
    cluster.wait_until_archived();
    wait_until("no replica reports a loss", || {
        (!cluster.list_history_statuses().iter().any(has_loss)).then_some(())
    });
    cluster.check_records(&expected);
}

#[test]
fn object_with_further_bytes_is_backed_up() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(1, &store.url);
    let _processes = cluster.start_replicas();
    cluster.append_history("a", 2 * BUDGET_MIB as usize);
    cluster.wait_until_archived();
    let name = cluster.list_archived_objects(&store).into_keys().next().unwrap();
    store.write_object(&name, &[store.read_object(&name).unwrap(), vec![b'\n']].concat());
    expect_success(&mut cluster.build_backup_command(0, &cluster.get_directory().join("backups")));
}

#[test]
fn init_marks_the_archive() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let names: Vec<_> = cluster.list_archived_objects(store).into_keys().collect();
        assert_eq!(names, [format!("{}/marker", cluster.config.cluster_id)]);
    });
}

#[test]
fn added_archive_is_used_once_it_is_marked() {
    let mut cluster = TestCluster::create(1);
    expect_error(&mut cluster.build_command("mark-archive"), "[archive] is missing");
    let directory = cluster.get_directory().join("archive");
    let archive = vsrlog::ArchiveConfig::new(directory.to_str().unwrap(), BUDGET_MIB);
    cluster.edit_config(|config| config.archive = Some(archive));
    cluster.trim_log_early();
    expect_error(&mut cluster.build_command("mark-archive"), "cannot mark the archive");
    fs::create_dir(&directory).unwrap();
    let _processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 1);
    wait_until("the status names the command", || {
        assert_eq!(directory.read_dir().unwrap().count(), 0);
        cluster.run_client("status").contains("mark-archive").then_some(())
    });

    expect_success(&mut cluster.build_command("mark-archive"));

    cluster.wait_until_archived();
    cluster.check_records(&expected);
}

#[test]
fn archive_that_is_unmounted_before_the_first_start_gets_no_marker() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(1, &store.url);
    let mount_point = Path::new(store.url.strip_prefix("file://").unwrap());
    fs::rename(mount_point, mount_point.with_extension("volume")).unwrap();
    fs::create_dir(mount_point).unwrap();
    let _processes = cluster.start_replicas();
    cluster.append_history("a", 1);
    wait_until("the status names the marker", || {
        assert_eq!(mount_point.read_dir().unwrap().count(), 0, "the mount point has a marker");
        cluster.run_client("status").contains("not the cluster's archive").then_some(())
    });
}

#[test]
fn primary_with_an_empty_store_writes_no_second_marker() {
    check_absence_of_second_marker(false);
}

#[test]
fn primary_with_a_stray_object_writes_no_second_marker() {
    check_absence_of_second_marker(true);
}

#[test]
fn no_second_marker_is_written_after_the_only_replica_with_the_mount_has_stopped() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(3, &store.url);
    let start_replica = |command| {
        let log_directory = tempfile::tempdir_in(cluster.get_directory()).unwrap().keep();
        ReplicaProcesses::start_all(vec![command], &log_directory).unwrap()
    };
    let [mounted, second, third] = [0, 1, 2]
        .map(|replica| start_replica(cluster.build_command(&format!("start --replica {replica}"))));
    cluster.wait_until_ready(&mounted, 3);
    cluster.append_history("a", 1);
    cluster.wait_until_archived();
    let mount_point = cluster.get_directory().join("mount-point");
    fs::create_dir(&mount_point).unwrap();
    let has_archive_error = |replica: usize| {
        !cluster.get_status()["replicas"][replica]["status"]["history"]["archive_error"].is_null()
    };
    let unmounted = [(1, second), (2, third)].map(|(replica, process)| {
        drop(process);
        let arguments = format!("start --replica {replica}");
        let process = start_replica(cluster.build_misconfigured_command(&arguments, |config| {
            config.archive.as_mut().unwrap().url = mount_point.display().to_string();
        }));
        cluster.wait_until_ready(&process, 3);
        wait_until("the status names the marker", || has_archive_error(replica).then_some(()));
        process
    });

    drop(mounted);
    cluster.wait_until_ready(&unmounted[0], 2);
    cluster.append_lines("b", 10);

    wait_until("both replicas name the marker", || {
        assert_eq!(mount_point.read_dir().unwrap().count(), 0);
        (1..3).all(has_archive_error).then_some(())
    });
}

fn check_absence_of_second_marker(has_stray_object: bool) {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(3, &store.url);
    let start_replica = |command| {
        let log_directory = tempfile::tempdir_in(cluster.get_directory()).unwrap().keep();
        ReplicaProcesses::start_all(vec![command], &log_directory).unwrap()
    };
    let [_first, _second, third] = [0, 1, 2]
        .map(|replica| start_replica(cluster.build_command(&format!("start --replica {replica}"))));
    cluster.wait_until_ready(&third, 3);
    drop(third);
    let mount_point = cluster.get_directory().join("mount-point");
    fs::create_dir(&mount_point).unwrap();
    let prefix = mount_point.join(cluster.config.cluster_id.to_string());
    if has_stray_object {
        fs::create_dir(&prefix).unwrap();
        fs::write(prefix.join("stray"), "stray").unwrap();
    }
    let third = start_replica(cluster.build_misconfigured_command("start --replica 2", |config| {
        config.archive.as_mut().unwrap().url = mount_point.display().to_string();
    }));
    wait_until("replica 2 is the primary", || {
        cluster.build_command("handover --to 2").output().unwrap();
        (cluster.wait_until_ready(&third, 3) == 2).then_some(())
    });

    cluster.append_history("a", 1);

    wait_until("the status names the marker", || {
        assert_eq!(mount_point.read_dir().unwrap().count(), usize::from(has_stray_object));
        assert!(!prefix.join("marker").exists());
        cluster.run_client("status").contains("not the cluster's archive").then_some(())
    });
}
