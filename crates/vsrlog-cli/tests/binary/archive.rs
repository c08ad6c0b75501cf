//! A history that moves to an archive, also one that is down, hung or damaged.

use serde_json::Value;

use crate::archive_fixture::BUDGET_MIB;
use crate::fixture::{TestCluster, create_command, expect_error, expect_success, wait_until};
use crate::store_fixture::{Availability, run_on_each_store};

#[test]
fn history_is_uploaded_once_and_read_back_also_by_a_replaced_replica() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let processes = cluster.start_replicas();
        let mut expected = cluster.append_history("a", 4 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        let archived_bytes: u64 = cluster.list_archived_objects(store).values().sum();
        assert!(
            (4 * (BUDGET_MIB << 20)..expected.len() as u64 * 11 / 10).contains(&archived_bytes)
        );
        if store.is_s3() {
            let uploaded_bytes = store.get_uploaded_bytes();
            assert!(
                (archived_bytes..archived_bytes * 3 / 2).contains(&uploaded_bytes),
                "{uploaded_bytes}"
            );
        }
        cluster.check_records(&expected);

        for replica in 0..3 {
            processes.terminate_replica(replica);
            std::fs::remove_dir_all(&cluster.config.replicas[replica].data_directory).unwrap();
            processes.start_replica(replica).unwrap();
            cluster.wait_until_ready(&processes, 3);
            expected += &cluster.append_history(&format!("b{replica}"), 1);
            cluster.wait_until_archived();
        }
        cluster.check_records(&expected);
        drop(processes);
        expect_success(&mut cluster.build_command("verify --replica 0"));
        let _processes = cluster.start_replicas();
        cluster.check_records(&expected);
    });
}

#[test]
fn outage_of_the_archive_stops_no_commit_shutdown_or_start_and_frees_nothing() {
    for outage in [Availability::Down, Availability::Hung] {
        run_on_each_store(|store| {
            let cluster = TestCluster::create_with_archive(3, &store.url);
            let processes = cluster.start_replicas();
            let mut expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
            cluster.wait_until_archived();
            store.run_during(outage, || {
                let output = cluster.build_command("tail --timeout-ms 1000").output().unwrap();
                assert!(!output.status.success() && output.stdout.is_empty());
                let first_op = cluster.append_record("b");
                let recent = format!("b\n{}", cluster.append_history("b", 2 * BUDGET_MIB as usize));
                expected += &recent;
                for replica in 0..3 {
                    processes.terminate_replica(replica);
                    processes.start_replica(replica).unwrap();
                    cluster.wait_until_ready(&processes, 3);
                }
                assert!(cluster.run_client(&format!("tail --from {first_op}")) == recent);
                if outage == Availability::Down {
                    wait_until("the status names the failure", || {
                        cluster.run_client("status").contains("the archive fails").then_some(())
                    });
                    let mut sizes = (0..3).map(|replica| cluster.measure_local_history(replica));
                    assert!(sizes.all(|size| size >= 2 * (BUDGET_MIB << 20)));
                }
            });
            cluster.wait_until_archived();
            cluster.check_records(&expected);
        });
    }
}

#[test]
fn damaged_object_is_replaced_before_the_last_local_copy_is_freed() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let _processes = cluster.start_replicas();
        let mut expected = cluster.archive_segments(store, 3);
        let names: Vec<_> = cluster.list_archived_objects(store).into_keys().collect();
        let originals: Vec<_> = names.iter().map(|name| store.read_object(name)).collect();
        store.flip_bit(&names[0]);
        store.delete_object(&names[1]);
        store.write_object(&names[2], b"truncated");
        expected += &cluster.append_history("b", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        for (name, original) in names.iter().zip(originals) {
            assert!(store.read_object(name) == original, "object {name} differs from its original");
        }
        cluster.check_records(&expected);
    });
}

#[test]
fn damage_to_the_only_copy_is_reported_and_never_read() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(1, &store.url);
        let processes = cluster.start_replicas();
        let mut expected = cluster.archive_segments(store, 3);
        expected += &cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        let names: Vec<_> = cluster.list_archived_objects(store).into_keys().collect();
        let original = store.read_object(&names[2]).unwrap();
        let mut flipped = original.clone();
        flipped[100_000] ^= 1;
        let count_damaged = || cluster.list_history_statuses()[0]["damaged_object_count"].clone();
        for damaged in [flipped, Vec::new(), store.read_object(&names[1]).unwrap()] {
            store.write_object(&names[2], &damaged);
            wait_until("a read finds the damage", || {
                let output = cluster.build_command("tail --timeout-ms 1000").output().unwrap();
                assert!(
                    !output.status.success() && expected.as_bytes().starts_with(&output.stdout)
                );
                (count_damaged() == 1).then_some(())
            });
            processes.check_for_exit().unwrap();
            store.write_object(&names[2], &original);
            cluster.check_records(&expected);
            wait_until("the damage is no longer reported", || (count_damaged() == 0).then_some(()));
        }
    });
}

#[test]
fn trim_frees_the_archive_and_the_disks_of_an_idle_cluster() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let _processes = cluster.start_replicas();
        cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        let foreign_name = format!("{}/000000/000/notes", cluster.config.cluster_id);
        store.write_object(&foreign_name, b"");
        let op = cluster.append_record("kept");
        cluster.run_client(&format!("trim --before-op {op}"));
        wait_until("the space is freed", || {
            let archived_bytes = cluster.list_archived_objects(store).values().sum();
            let mut sizes =
                (0..3).map(|index| cluster.measure_local_history(index)).chain([archived_bytes]);
            sizes.all(|size| size < 2 << 20).then_some(())
        });
        cluster.check_records("kept\n");
        assert!(store.read_object(&foreign_name).is_some());
    });
}

#[test]
fn archive_can_be_moved_and_an_empty_one_is_not_taken_as_complete() {
    run_on_each_store(|store| {
        let mut cluster = TestCluster::create_with_archive(2, &store.url);
        let processes = cluster.start_replicas();
        let mut expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        drop(processes);
        store.write_object("moved/notes", b"");
        cluster
            .edit_config(|config| config.archive.as_mut().unwrap().url = store.join_url("moved"));
        let _processes = cluster.start_replicas();
        wait_until("the status reports the missing history", || {
            let is_reported = |value: &Value| {
                value["missing_bytes"].as_u64() > Some(0) && value["copy_count"] == 0
            };
            cluster.list_history_statuses().iter().all(is_reported).then_some(())
        });
        for name in cluster.list_archived_objects(store).into_keys() {
            store.write_object(&format!("moved/{name}"), &store.read_object(&name).unwrap());
            store.delete_object(&name);
        }
        expected += &cluster.append_history("b", 1);
        cluster.wait_until_archived();
        cluster.check_records(&expected);
        assert!(cluster.list_archived_objects(store).is_empty());
    });
}

#[test]
fn init_refuses_an_invalid_archive_and_creates_a_missing_directory() {
    let directory = tempfile::tempdir().unwrap();
    let build_init = |url: &str, budget_mib: &str| {
        let mut command = create_command();
        command.current_dir(&directory).args(["init", "cluster", "--archive", url]);
        command.args(["--local-budget-mib", budget_mib]);
        command
    };
    expect_error(&mut build_init("s3://bucket?secret_access_key=a", "1"), "from the environment");
    expect_error(&mut build_init("archive", "0"), "archive.local_budget_mib is 0");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    expect_success(&mut build_init("archive", "1"));
    let archive = vsrlog::Config::load(directory.path().join("cluster")).unwrap().archive.unwrap();
    assert!(archive.url.starts_with('/') && std::path::Path::new(&archive.url).is_dir());
}
