//! The history in backups, in restored clusters and after a lost quorum.

use std::fs;
use std::path::Path;
use std::process::Command;

use vsrlog_storage::format_history_file_name;

use crate::archive_fixture::BUDGET_MIB;
use crate::backup::read_new_cluster;
use crate::backup_store::build_url_command;
use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};
use crate::log_fixture::terminate_replica;
use crate::store_fixture::{TestStore, run_on_each_store};

#[test]
fn backup_has_the_archived_history_and_neither_cluster_can_harm_the_other() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(2, &store.url);
        let _processes = cluster.start_replicas();
        let url = store.join_url("backups");
        let mut expected = cluster.archive_segments(store, 5);
        expected += &cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        expect_success(&mut cluster.build_backup_command(0, url.as_ref()));

        // A backup that touched old history, in the archive or in the repository, would fail or copy it.
        let old_names = cluster.list_archived_objects(store).into_keys().take(5);
        let old_names = old_names.chain(store.list_objects("backups/history").into_keys().take(5));
        let old: Vec<_> = old_names.map(|name| (store.read_object(&name).unwrap(), name)).collect();
        expected += &cluster.append_history("b", 2);
        old.iter().for_each(|(_, name)| store.delete_object(name));
        expect_success(&mut cluster.build_backup_command(1, url.as_ref()));
        assert!(old[5..].iter().all(|(_, name)| store.read_object(name).is_none()));
        old.iter().for_each(|(bytes, name)| store.write_object(name, bytes));
        cluster.wait_until_archived();

        let [first, second] = [1, 3].map(|replica_count| {
            TestCluster::create_with(replica_count, &mut build_url_command("restore", &url))
        });
        assert!(first.measure_local_history(0) <= BUDGET_MIB << 20);
        let list_originals =
            || (cluster.list_archived_objects(store), store.list_objects("backups"));
        let originals = list_originals();
        let _first_processes = first.start_replicas();
        first.check_records(&expected);
        expect_error(&mut first.build_backup_command(0, url.as_ref()), "belongs to cluster");
        first.trim_history();
        wait_until("the restored cluster has deleted its objects", || {
            (first.list_archived_objects(store).len() < 6).then_some(())
        });
        assert_eq!(list_originals(), originals);
        cluster.check_records(&expected);

        cluster.trim_history();
        wait_until("the original cluster has deleted its objects", || {
            (cluster.list_archived_objects(store).len() < 6).then_some(())
        });
        let _second_processes = second.start_replicas();
        second.check_records(&expected);
        second.wait_until_archived();
        let objects = store.list_objects("").into_keys().filter(|name| name.starts_with("backups"));
        assert!(objects.eq(originals.1.keys().cloned()));
        let mut command = build_url_command("restore --no-archive", &url);
        assert!(read_new_cluster(2, &mut command) == expected);
    });
}

#[test]
fn prune_deletes_history_only_once_no_backup_needs_it() {
    run_on_each_store(|store| {
        let mut cluster = TestCluster::create(1);
        cluster.trim_log_early();
        let _processes = cluster.start_replicas();
        let back_up = || expect_success(&mut cluster.build_backup_command(0, store.url.as_ref()));
        let prune =
            |count: usize| build_url_command(&format!("backup prune --keep {count}"), &store.url);
        let mut old_records = cluster.append_history("a", 4);
        back_up();
        old_records += &(cluster.append_history("b", 4) + "end\n");
        let op = cluster.append_record("end");
        back_up();
        let old_objects = store.list_objects("history");
        let new_records = cluster.trim_history();
        back_up();

        let (last_name, _) = old_objects.last_key_value().unwrap();
        let last_object = store.read_object(last_name).unwrap();
        store.delete_object(last_name);
        expect_error(&mut prune(2), "of the history is missing");
        store.write_object(last_name, &last_object);
        expect_success(&mut prune(2));
        let mut command = build_url_command(&format!("restore --to-op {op}"), &store.url);
        assert!(read_new_cluster(1, &mut command) == old_records);

        expect_success(&mut prune(1));
        assert!(store.list_objects("history").keys().all(|name| !old_objects.contains_key(name)));
        expect_success(&mut build_url_command("backup verify", &store.url));
        assert!(read_new_cluster(1, &mut build_url_command("restore", &store.url)) == new_records);
    });
}

#[test]
fn damaged_history_in_a_backup_is_found_and_repaired() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(1, &store.url);
        let _processes = cluster.start_replicas();
        let url = store.join_url("backups");
        let expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        expect_success(&mut cluster.build_backup_command(0, url.as_ref()));
        let names: Vec<_> = store.list_objects("backups/history").into_keys().collect();
        store.flip_bit(&names[1]);
        store.delete_object(&names[names.len() - 1]);
        expect_error(&mut build_url_command("backup verify", &url), "2 of ");
        let (objects, directory) = (store.list_objects(""), cluster.get_directory().join("new"));
        expect_error(
            build_url_command("restore", &url).arg(&directory),
            "of the history is missing",
        );
        assert!(!directory.exists() && store.list_objects("") == objects);
        expect_success(cluster.build_backup_command(0, url.as_ref()).arg("--repair"));
        expect_success(&mut build_url_command("backup verify", &url));
        assert!(read_new_cluster(1, &mut build_url_command("restore", &url)) == expected);
    });
}

#[test]
fn restore_falls_back_to_an_earlier_checkpoint_and_the_log() {
    let store = TestStore::create_in_directory();
    let mut cluster = TestCluster::create(1);
    cluster.edit_config(|config| config.storage.checkpoint_interval_mib = Some(1));
    let _processes = cluster.start_replicas();
    let mut expected = String::new();
    for prefix in ["a", "b"] {
        expected += &cluster.append_history(prefix, 2);
        expect_success(&mut cluster.build_backup_command(0, store.url.as_ref()));
    }
    store.flip_bit(store.list_objects("history").last_key_value().unwrap().0);
    expect_error(&mut build_url_command("backup verify", &store.url), "1 of ");
    assert!(read_new_cluster(1, &mut build_url_command("restore", &store.url)) == expected);
}

#[test]
fn new_cluster_after_a_lost_quorum_has_the_archived_history() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create_with_archive(3, &store.url);
        let processes = cluster.start_replicas();
        let expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        (0..3).for_each(|replica| terminate_replica(&processes, replica));
        let objects = cluster.list_archived_objects(store);
        let mut command = cluster.build_command("force-new-cluster --timeout-ms=50");
        for replica in &cluster.config.replicas[1..] {
            command.arg("--data-directory").arg(&replica.data_directory);
        }
        let new_cluster = TestCluster::create_with(1, &mut command);
        assert_eq!(cluster.list_archived_objects(store), objects);
        objects.keys().for_each(|name| store.delete_object(name));
        let _processes = new_cluster.start_replicas();
        new_cluster.check_records(&expected);
    });
}

#[test]
fn new_cluster_takes_the_best_log_and_each_segment_from_any_survivor() {
    let mut cluster = TestCluster::create(3);
    cluster.trim_log_early();
    let processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 3) + "last\n";
    terminate_replica(&processes, 0);
    cluster.append_record("last");
    (1..3).for_each(|replica| terminate_replica(&processes, replica));
    let get_directory = |replica: usize| &cluster.config.replicas[replica].data_directory;
    let delete_segment = |replica, number| {
        std::fs::remove_file(get_directory(replica).join(format_history_file_name(number)))
            .unwrap();
    };
    let build_command = || {
        let mut command = cluster.build_command("force-new-cluster --timeout-ms=50");
        command.args(
            [0, 1]
                .iter()
                .flat_map(|&index| ["--data-directory".into(), get_directory(index).clone()]),
        );
        command
    };
    delete_segment(0, 0);
    delete_segment(1, 1);
    assert!(read_new_cluster(1, &mut build_command()) == expected);
    delete_segment(1, 0);
    let directory = cluster.get_directory().join("new");
    expect_error(build_command().arg(&directory), "segment 000000000000 of the history is missing");
}

fn build_force_command(cluster: &TestCluster) -> Command {
    let mut command = cluster.build_command("force-new-cluster --timeout-ms=50");
    command.arg("--data-directory").arg(&cluster.config.replicas[0].data_directory);
    // `expect_error` accepts only one line, and an unmounted archive also causes a warning.
    command.env("RUST_LOG", "error");
    command
}

#[test]
fn new_cluster_does_not_take_the_segments_of_an_unmounted_archive_as_lost() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(1, &store.url);
    let processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
    cluster.wait_until_archived();
    terminate_replica(&processes, 0);
    let mount_point = Path::new(store.url.strip_prefix("file://").unwrap());
    let volume = mount_point.with_extension("volume");
    fs::rename(mount_point, &volume).unwrap();
    fs::create_dir(mount_point).unwrap();
    let directory = cluster.get_directory().join("new");
    for options in [&["--allow-history-loss"][..], &[]] {
        let mut command = build_force_command(&cluster);
        expect_error(command.args(options).arg(&directory), "not the cluster's archive");
        assert!(!directory.exists());
    }
    let backup = cluster.get_directory().join("backup");
    expect_error(cluster.build_backup_command(0, &backup).arg("--offline"), "cannot back up");

    let marker_name = format!("{}/marker", cluster.config.cluster_id);
    store.write_object(&marker_name, b"");
    expect_error(build_force_command(&cluster).arg(&directory), "--allow-history-loss omits it");
    expect_success(build_force_command(&cluster).arg("--allow-history-loss").arg(&directory));

    fs::remove_dir_all(mount_point).unwrap();
    fs::rename(volume, mount_point).unwrap();
    assert!(read_new_cluster(1, &mut build_force_command(&cluster)) == expected);
}

#[test]
fn backup_stores_the_log_while_the_archive_is_unmounted() {
    let store = TestStore::create_in_directory();
    let mut cluster = TestCluster::create_with_archive(1, &store.url);
    cluster.edit_config(|config| config.storage.log_retention_mib = 512);
    let processes = cluster.start_replicas();
    let backup = cluster.get_directory().join("backup");
    expect_success(&mut cluster.build_backup_command(0, &backup));
    let expected = cluster.append_history("a", 2 * BUDGET_MIB as usize);
    cluster.wait_until_archived();
    terminate_replica(&processes, 0);
    let mount_point = Path::new(store.url.strip_prefix("file://").unwrap());
    fs::remove_dir_all(mount_point).unwrap();
    fs::create_dir(mount_point).unwrap();

    expect_error(cluster.build_backup_command(0, &backup).arg("--offline"), "only its log");

    let mut restore = build_url_command("restore", backup.to_str().unwrap());
    assert!(read_new_cluster(1, &mut restore) == expected);
}

#[test]
fn new_cluster_combines_the_blocks_of_a_directory_and_of_the_archive() {
    let store = TestStore::create_in_directory();
    let cluster = TestCluster::create_with_archive(1, &store.url);
    let processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 1);
    cluster.wait_until_archived();
    terminate_replica(&processes, 0);
    let name = cluster.list_archived_objects(&store).into_keys().next().unwrap();
    let mut object = store.read_object(&name).unwrap();
    *object.last_mut().unwrap() ^= 1;
    store.write_object(&name, &object);
    let path = cluster.config.replicas[0].data_directory.join(format_history_file_name(0));
    let mut content = fs::read(&path).unwrap();
    content[100] ^= 1;
    fs::write(&path, content).unwrap();
    assert!(read_new_cluster(1, &mut build_force_command(&cluster)) == expected);
}

#[test]
fn prune_frees_a_disk_without_space_for_the_trimmed_log_range() {
    let mut cluster = TestCluster::create(1);
    cluster.trim_log_early();
    cluster.edit_config(|config| config.storage.log_retention_mib = 64);
    let [backups, mount_point, pruned] =
        ["backups", "disk", "pruned"].map(|name| cluster.get_directory().join(name));
    let processes = cluster.start_replicas();
    expect_success(&mut cluster.build_backup_command(0, &backups));
    let mut expected = cluster.append_history("a", 1);
    expect_success(&mut cluster.build_backup_command(0, &backups));
    expected += &cluster.append_history("b", 1);
    drop(processes);
    cluster.edit_config(|config| config.storage.checkpoint_interval_mib = Some(64));
    let _processes = cluster.start_replicas();
    expected += &cluster.append_lines("c", 256);
    expect_success(&mut cluster.build_backup_command(0, &backups));
    // A backup location resolves symbolic links, so it cannot be on a `SmallFileSystem`.
    let script = r#"set -e; mkdir "$2"; mount -t tmpfs -o size=64m tmpfs "$2"; cp -R "$1" "$2/backups"
        fallocate --length 64K "$2/spare"; cat /dev/zero > "$2/filler" || rm "$2/spare"
        "$0" backup prune --keep 1 "$2/backups"; cp -R "$2/backups" "$3""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_vsrlog")]);

    expect_success(command.args([&backups, &mount_point, &pruned]));

    let mut restore = build_url_command("restore", pruned.to_str().unwrap());
    assert!(read_new_cluster(1, &mut restore) == expected);
}
