//! Backups under damage, delayed requests, a second writer and a lost quorum.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use vsrlog::LogClient;
use vsrlog_harness::launcher::ReplicaProcesses;
use vsrlog_storage::{BLOCK_SIZE, BlockContent, FileDisk, list_used_blocks};

use crate::backup::read_new_cluster;
use crate::backup_store::build_url_command;
use crate::fixture::{TestCluster, expect_error, expect_success, wait_until};
use crate::log_fixture::terminate_replica;
use crate::store_fixture::{TestStore, run_on_each_store};
use crate::upgrade::FIXTURE_PATH;
use crate::verify::damage_entry;

/// A running cluster of one replica, and the location of its backups.
struct BackupFixture<'a> {
    processes: ReplicaProcesses,
    cluster: TestCluster,
    store: &'a TestStore,
}

impl<'a> BackupFixture<'a> {
    fn start_cluster(store: &'a TestStore) -> Self {
        Self::start_with(TestCluster::create(1), store)
    }

    fn start_with(cluster: TestCluster, store: &'a TestStore) -> Self {
        Self { processes: cluster.start_replicas(), cluster, store }
    }

    fn build_create(&self) -> Command {
        self.cluster.build_backup_command(0, self.store.url.as_ref())
    }

    fn build_command(&self, arguments: &str) -> Command {
        build_url_command(arguments, &self.store.url)
    }

    fn back_up_record(&self, record: &str) -> u64 {
        let op = self.cluster.append_record(record);
        expect_success(&mut self.build_create());
        op
    }

    /// Trims the records before `op`, and returns the op of the checkpoint that this starts.
    fn trim_records(&self, op: u64) -> u64 {
        let get_op = || {
            self.cluster.get_status()["replicas"][0]["status"]["checkpoint"]["head"]["op"].as_u64()
        };
        let previous_op = wait_until("the replica answers", get_op);
        self.cluster.run_client(&format!("trim --before-op {op}"));
        wait_until("there is a new checkpoint", || get_op().filter(|&op| op > previous_op))
    }

    fn find_chunk(&self, text: &str) -> Option<String> {
        self.store.list_objects("chunks").into_keys().find(|name| {
            self.store
                .read_object(name)
                .unwrap()
                .windows(text.len())
                .any(|window| window == text.as_bytes())
        })
    }

    fn restore_records(&self, options: &str) -> String {
        read_new_cluster(1, &mut self.build_command(&format!("restore{options}")))
    }

    #[track_caller]
    fn expect_repair(&self) {
        expect_error(&mut self.build_command("backup verify"), "--repair");
        expect_success(self.build_create().arg("--repair"));
        expect_success(&mut self.build_command("backup verify"));
    }
}

#[test]
fn repair_replaces_a_log_range() {
    run_on_each_store(|store| {
        let fixture = BackupFixture::start_cluster(store);
        fixture.back_up_record("first");
        fixture.back_up_record("second");
        store.flip_bit(&fixture.find_chunk("first").unwrap());
        store.delete_object(&fixture.find_chunk("second").unwrap());
        fixture.expect_repair();
        assert_eq!(fixture.restore_records(""), "first\nsecond\n");
    });
}

#[test]
fn repair_fails_if_damage_remains() {
    let (store, mut cluster) = (TestStore::create_in_directory(), TestCluster::create(1));
    cluster.trim_log_early();
    let fixture = BackupFixture::start_with(cluster, &store);
    let op = fixture.back_up_record("first");
    store.flip_bit(&fixture.find_chunk("first").unwrap());
    wait_until("the log is trimmed", || {
        fixture.cluster.append_lines("b", 2_000);
        let trimmed_op =
            fixture.cluster.get_status()["replicas"][0]["status"]["trimmed_op"].as_u64();
        (trimmed_op > Some(op + 10)).then_some(())
    });
    expect_error(fixture.build_create().arg("--repair"), "have no copy in this replica");
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    expect_success(&mut fixture.build_command("backup verify"));
}

#[test]
fn checkpoint_is_restored_without_the_log_range_that_spans_it() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    let op = fixture.trim_records(1);
    fixture.back_up_record("second");
    store.flip_bit(&fixture.find_chunk("second").unwrap());
    assert_eq!(fixture.restore_records(&format!(" --to-op {op}")), "first\n");
}

#[test]
fn prune_deletes_nothing_if_a_kept_object_is_damaged() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    fixture.cluster.append_lines("a", 10_000);
    fixture.trim_records(1);
    fixture.back_up_record("second");
    let objects = store.list_objects("");
    assert!(!store.list_objects("history").is_empty());
    for name in store.list_objects("history").keys().chain([&fixture.find_chunk("second").unwrap()])
    {
        store.flip_bit(name);
        expect_error(&mut fixture.build_command("backup prune --keep 1"), "damaged");
        assert_eq!(store.list_objects(""), objects);
        store.flip_bit(name);
    }
}

#[test]
fn prune_removes_trimmed_records() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    fixture.trim_records(fixture.cluster.append_record("SECRET") + 1);
    fixture.back_up_record("second");
    assert!(fixture.find_chunk("SECRET").is_some());
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    assert_eq!(fixture.find_chunk("SECRET"), None);
    assert_eq!(fixture.restore_records(""), "second\n");
}

#[test]
fn delayed_deletions_of_a_prune_spare_a_later_backup() {
    run_on_each_store(|store| {
        let fixture = BackupFixture::start_cluster(store);
        fixture.back_up_record("first");
        // With the previous catalog, the next backup looks interrupted, and its chunks are unused.
        let names = store.list_objects("").into_keys().filter(|name| name.starts_with("catalog"));
        let catalogs: Vec<_> =
            names.map(|name| (store.read_object(&name).unwrap(), name)).collect();
        fixture.trim_records(1);
        fixture.back_up_record("second");
        catalogs.iter().for_each(|(bytes, name)| store.write_object(name, bytes));
        let mut deleted = store.list_objects("chunks");
        expect_success(&mut fixture.build_command("backup prune --keep 1"));
        deleted.retain(|name, _| store.read_object(name).is_none());
        assert!(!deleted.is_empty());
        expect_success(&mut fixture.build_create());
        deleted.keys().for_each(|name| assert_eq!(store.read_object(name), None, "{name}"));
        expect_success(&mut fixture.build_command("backup prune --keep 1"));
        assert_eq!(fixture.restore_records(""), "first\nsecond\n");
    });
}

#[test]
fn damaged_or_missing_metadata_is_found_avoided_and_repaired() {
    run_on_each_store(|store| {
        let fixture = BackupFixture::start_cluster(store);
        let options = format!(" --to-op {}", fixture.back_up_record("first"));
        fixture.trim_records(1);
        fixture.back_up_record("second");
        for name in ["state-machine", "cluster.toml", "catalog", "catalog-copy"] {
            for damage_object in [TestStore::flip_bit, TestStore::delete_object] {
                damage_object(store, name);
                assert_eq!(fixture.restore_records(&options), "first\n", "{name}");
                fixture.expect_repair();
            }
        }
    });
}

#[test]
fn only_a_repair_by_the_same_cluster_replaces_a_lost_catalog() {
    run_on_each_store(|store| {
        let (fixture, other) = (BackupFixture::start_cluster(store), TestCluster::create(1));
        fixture.back_up_record("first");
        for damage_object in [TestStore::flip_bit, TestStore::delete_object] {
            let names =
                store.list_objects("").into_keys().filter(|name| name.starts_with("catalog"));
            names.for_each(|name| damage_object(store, &name));
            let objects = store.list_objects("");
            expect_error(&mut fixture.build_create(), "catalog");
            expect_error(&mut fixture.build_command("backup prune --keep 1"), "");
            let mut command = other.build_backup_command(0, store.url.as_ref());
            expect_error(command.args(["--offline", "--repair"]), "belongs to cluster");
            assert_eq!(store.list_objects(""), objects);
            expect_success(fixture.build_create().arg("--repair"));
            assert_eq!(fixture.restore_records(""), "first\n");
        }
    });
}

#[test]
fn backup_fails_unless_a_quorum_confirms_the_primary() {
    let (store, mut cluster) = (TestStore::create_in_directory(), TestCluster::create(3));
    cluster.edit_config(|config| config.protocol.suspicion_timeout_ms = 10_000);
    let BackupFixture { processes, cluster, .. } = &BackupFixture::start_with(cluster, &store);
    let primary = cluster.wait_until_ready(processes, 3);
    for replica in (0..3).filter(|&replica| replica != primary) {
        processes.set_paused(replica, true);
    }
    let mut command =
        cluster.build_command(&format!("backup create --replica {primary} --timeout-ms 0"));
    expect_error(command.arg(&store.url), "cannot learn what is committed");
}

#[test]
fn unreadable_file_is_found_avoided_and_repaired() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    let expected = format!("first\n{}second\n", fixture.cluster.append_lines("a", 10_000));
    fixture.trim_records(1);
    fixture.back_up_record("second");
    let directory = tempfile::tempdir().unwrap();
    let library_path = directory.path().join("failing_read.so");
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/binary/failing_read.c");
    expect_success(
        Command::new("cc").args(["-shared", "-fPIC", source_path, "-o"]).arg(&library_path),
    );
    let url = store.join_url(store.list_objects("history").first_key_value().unwrap().0);
    let inode = fs::metadata(url.strip_prefix("file://").unwrap()).unwrap().ino();
    let inject_error = |mut command: Command| {
        command.env("LD_PRELOAD", &library_path).env("UNREADABLE_INODE", inode.to_string());
        command
    };
    expect_error(&mut inject_error(fixture.build_command("backup verify")), "1 of ");
    assert!(read_new_cluster(1, &mut inject_error(fixture.build_command("restore"))) == expected);
    expect_success(inject_error(fixture.build_create()).arg("--repair"));
    expect_success(&mut inject_error(fixture.build_command("backup verify")));
}

#[test]
fn backup_of_the_first_release_may_have_removed_keys() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--no-same-owner", "--file", FIXTURE_PATH]);
    expect_success(command.arg("--directory").arg(directory.path()));
    let (path, url) =
        (directory.path().join("b/cluster.toml"), format!("{}/b", directory.path().display()));
    let text = fs::read_to_string(&path).unwrap();
    let protocol = "[protocol]\nrelays_in_zones = true\nlight_load_ops_per_s = 1\n";
    fs::write(path, text + protocol + "[network]\nudp_payload_bytes = 1350\n").unwrap();
    let report = expect_success(&mut build_url_command("backup verify", &url));
    assert!(report.contains("Not checked"), "{report}");
    assert_eq!(read_new_cluster(1, &mut build_url_command("restore", &url)).lines().count(), 4_010);
}

#[test]
fn offline_backups_have_the_last_acknowledged_request() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_with(TestCluster::create(3), &store);
    let BackupFixture { processes, cluster, .. } = &fixture;
    cluster.append_record("first");
    terminate_replica(processes, 2);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        // The session stays open, so no later entry records the commit.
        let client = LogClient::new(cluster.connect_client().await);
        client.append("second").await.unwrap();
        (0..2).for_each(|replica| processes.kill_replica(replica));
        (0..2).for_each(|replica| processes.reap_replica(replica));
    });
    for replica in 0..3 {
        expect_success(cluster.build_backup_command(replica, store.url.as_ref()).arg("--offline"));
    }
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    assert_eq!(fixture.restore_records(""), "first\nsecond\n");
    (0..3).for_each(|replica| processes.start_replica(replica).unwrap());
    fixture.back_up_record("third");
    assert_eq!(fixture.restore_records(""), "first\nsecond\nthird\n");
}

#[test]
fn damaged_entry_before_the_checkpoint_adds_a_gap() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    let damaged_op = fixture.cluster.append_record("second");
    let checkpoint_op = fixture.trim_records(1);
    fixture.cluster.append_record("third");
    terminate_replica(&fixture.processes, 0);
    damage_entry(&fixture.cluster.config.replicas[0].data_directory, damaged_op);
    let report = expect_success(fixture.build_create().arg("--offline"));
    assert!(report.contains(&format!("ops {damaged_op} to {}\n", checkpoint_op - 1)), "{report}");
    assert_eq!(fixture.restore_records(""), "first\nsecond\nthird\n");
}

#[test]
fn verification_reports_no_file_that_a_concurrent_prune_has_deleted() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.trim_records(fixture.back_up_record("first") + 1);
    fixture.back_up_record("second");
    let repository = vsrlog::backup::Repository::open(&store.url).unwrap();
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    assert!(repository.verify_files().unwrap().damaged_paths.is_empty());
}

/// Zeroes the blocks of the first log segment from the one with `first_text` to the one with `last_text`.
fn zero_log_blocks(data_directory: &Path, first_text: &str, last_text: &str) {
    let used = list_used_blocks(&FileDisk::open_unlocked(data_directory).unwrap()).unwrap();
    let segment = used.iter().find(|blocks| blocks.content == BlockContent::Log).unwrap();
    let path = data_directory.join(&segment.file_name);
    let mut bytes = fs::read(&path).unwrap();
    let [first_block, last_block] = [first_text, last_text].map(|text| {
        bytes.windows(text.len()).position(|window| window == text.as_bytes()).unwrap() / BLOCK_SIZE
    });
    bytes[first_block * BLOCK_SIZE..(last_block + 1) * BLOCK_SIZE].fill(0);
    fs::write(path, bytes).unwrap();
}

/// Segments that the replica reuses during a backup also read as one such damaged range.
fn check_damage_across_checkpoint(has_backup_after_checkpoint: bool) {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.cluster.append_record("before-checkpoint");
    fixture.trim_records(1);
    if has_backup_after_checkpoint {
        fixture.back_up_record("second");
    }
    fixture.cluster.append_record("after-checkpoint");
    fixture.cluster.append_record("last");
    terminate_replica(&fixture.processes, 0);
    let data_directory = &fixture.cluster.config.replicas[0].data_directory;
    zero_log_blocks(data_directory, "before-checkpoint", "after-checkpoint");
    expect_error(fixture.build_create().arg("--offline"), "damaged");
}

#[test]
fn damage_across_the_checkpoint_fails_a_first_backup() {
    check_damage_across_checkpoint(false);
}

#[test]
fn damage_across_the_checkpoint_fails_an_incremental_backup() {
    check_damage_across_checkpoint(true);
}

#[test]
fn restore_of_a_kept_backup_survives_a_concurrent_prune() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    fixture.trim_records(1);
    fixture.back_up_record("second");
    let repository = vsrlog::backup::Repository::open(&store.url).unwrap();
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    let (directory, locations) = (tempfile::tempdir().unwrap(), repository.list_locations());
    let path = directory.path().join("restored");
    let result = vsrlog::backup::restore_backup(&repository, None, path, &locations.unwrap());
    assert_eq!(result.unwrap().1, repository.list_ranges().last().unwrap().head);
}

#[test]
fn prune_deletes_the_objects_of_a_lost_catalog() {
    run_on_each_store(|store| {
        let fixture = BackupFixture::start_cluster(store);
        fixture.back_up_record("first");
        for _ in 0..3 {
            expect_success(&mut fixture.build_command("backup prune --keep 1"));
        }
        fixture.trim_records(fixture.back_up_record("SECRET") + 1);
        ["catalog", "catalog-copy"].into_iter().for_each(|name| store.delete_object(name));
        fixture.cluster.append_record("second");
        expect_success(fixture.build_create().arg("--repair"));
        expect_success(&mut fixture.build_command("backup prune --keep 1"));
        assert_eq!(fixture.find_chunk("SECRET"), None);
        assert_eq!(fixture.restore_records(""), "second\n");
    });
}

#[test]
fn backup_continues_after_a_lost_segment() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    let expected = fixture.cluster.append_lines("a", 10_000) + "last\n";
    fixture.trim_records(1);
    let last_op = fixture.cluster.append_record("last");
    terminate_replica(&fixture.processes, 0);
    let data_directory = &fixture.cluster.config.replicas[0].data_directory;
    let path = data_directory.join(vsrlog_storage::format_history_file_name(0));
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    for _ in 0..2 {
        let error = "the backup is stored, but segment 000000000000 of the history is missing";
        expect_error(fixture.build_create().arg("--offline"), error);
    }
    let list_backups = || expect_success(&mut fixture.build_command("backup list"));
    assert!(list_backups().contains("lack 1 of the history's segments"));
    expect_error(&mut fixture.build_command("backup verify"), "1 of ");
    expect_error(&mut fixture.build_command("backup prune --keep 1"), "nothing was pruned");
    let restored =
        TestCluster::create_with(1, fixture.build_command("restore").arg("--allow-history-loss"));
    let _processes = restored.start_replicas();
    assert_eq!(restored.run_client(&format!("tail --from {last_op}")), "last\n");

    fs::write(&path, content).unwrap();
    expect_success(fixture.build_create().arg("--offline"));
    assert!(!list_backups().contains("lack"));
    assert!(fixture.restore_records("") == expected);
}

#[test]
fn backup_succeeds_again_after_the_deletion_of_an_omitted_segment() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    let first_op = fixture.back_up_record("first");
    fixture.cluster.append_lines("a", 10_000);
    fixture.trim_records(1);
    let data_directory = &fixture.cluster.config.replicas[0].data_directory;
    terminate_replica(&fixture.processes, 0);
    fs::remove_file(data_directory.join(vsrlog_storage::format_history_file_name(0))).unwrap();
    expect_error(fixture.build_create().arg("--offline"), "the backup is stored");
    assert_eq!(fixture.restore_records(&format!(" --to-op {first_op}")), "first\n");

    let _processes = fixture.cluster.start_replicas();
    fixture.trim_records(fixture.cluster.append_record("last"));
    expect_success(&mut fixture.build_create());
    expect_success(&mut fixture.build_command("backup prune --keep 1"));
    assert!(!expect_success(&mut fixture.build_command("backup list")).contains("lack"));
    assert_eq!(fixture.restore_records(""), "last\n");
}

#[test]
fn restore_with_allowed_loss_recomputes_a_segment_from_an_earlier_checkpoint() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    let expected = "first\n".to_owned() + &fixture.cluster.append_lines("a", 10_000);
    fixture.trim_records(1);
    expect_success(&mut fixture.build_create());
    store.delete_object(store.list_objects("history").first_key_value().unwrap().0);
    assert!(fixture.restore_records(" --allow-history-loss") == expected);
}

#[test]
fn restore_recomputes_a_segment_although_an_earlier_one_is_lost() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.cluster.append_lines("a", 10_000);
    let first_op = fixture.trim_records(1) + 1;
    expect_success(&mut fixture.build_create());
    let mut earlier_objects = store.list_objects("history");
    let expected = fixture.cluster.append_lines("b", 10_000);
    fixture.trim_records(1);
    expect_success(&mut fixture.build_create());
    let objects = store.list_objects("history");
    store.delete_object(objects.keys().find(|name| !earlier_objects.contains_key(*name)).unwrap());
    store.delete_object(&earlier_objects.pop_first().unwrap().0);

    let tail = format!("tail --from {first_op}");
    for options in ["", " --omit-recomputable-segments"] {
        let mut command = fixture.build_command(&format!("restore --allow-history-loss{options}"));
        let restored = TestCluster::create_with(1, &mut command);
        let _processes = restored.start_replicas();
        if options.is_empty() {
            assert!(restored.run_client(&tail) == expected);
        } else {
            expect_error(&mut restored.build_client_command(&tail), "damaged or missing");
        }
    }
}

#[test]
fn whole_log_recomputes_a_lost_segment_in_a_first_backup_and_a_forced_cluster() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    let expected = fixture.cluster.append_lines("a", 10_000);
    fixture.trim_records(1);
    let (mut create, restore) = (fixture.build_create(), fixture.build_command("restore"));
    let BackupFixture { processes, cluster, .. } = fixture;
    drop(processes);
    let data_directory = &cluster.config.replicas[0].data_directory;
    fs::remove_file(data_directory.join(vsrlog_storage::format_history_file_name(0))).unwrap();
    expect_error(create.arg("--offline"), "the backup is stored");
    let mut force = cluster.build_command("force-new-cluster --timeout-ms 100");
    force.arg("--data-directory").arg(data_directory);

    for mut command in [restore, force] {
        let restored = TestCluster::create_with(1, &mut command);
        let _processes = restored.start_replicas();
        assert!(restored.run_client("tail") == expected);
    }
}

#[test]
fn list_shows_no_time_for_a_restored_initial_state() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.back_up_record("first");
    let restored = TestCluster::create_with(1, &mut fixture.build_command("restore"));
    let backup = restored.get_directory().join("backup");
    expect_success(restored.build_backup_command(0, &backup).arg("--offline"));
    let output = expect_success(&mut build_url_command("backup list", backup.to_str().unwrap()));
    assert!(!output.contains("(1970-"), "{output}");
}

#[test]
fn restore_continues_after_a_lost_segment() {
    let store = TestStore::create_in_directory();
    let fixture = BackupFixture::start_cluster(&store);
    fixture.cluster.append_lines("a", 10_000);
    fixture.trim_records(1);
    fixture.back_up_record("last");
    store.delete_object(store.list_objects("history").first_key_value().unwrap().0);
    let directory = tempfile::tempdir().unwrap();
    let error = "segment 000000000000 of the history is missing or damaged";
    expect_error(fixture.build_command("restore").arg(directory.path().join("restored")), error);

    let restored =
        TestCluster::create_with(1, fixture.build_command("restore").arg("--allow-history-loss"));
    let _processes = restored.start_replicas();
    let op = restored.append_record("new");
    restored.run_client(&format!("trim --before-op {op}"));
    assert_eq!(restored.run_client("tail"), "new\n");
}

#[test]
fn archive_without_the_old_objects_does_not_get_the_only_copy_of_a_restored_history() {
    let directory = tempfile::tempdir().unwrap();
    let [archive, backup] = ["archive", "backup"].map(|name| directory.path().join(name));
    let cluster = TestCluster::create_with_archive(1, archive.to_str().unwrap());
    let processes = cluster.start_replicas();
    let expected = cluster.append_history("a", 1);
    expect_success(&mut cluster.build_backup_command(0, &backup));
    drop(processes);

    let volume = directory.path().join("volume");
    for is_archive_lost in [false, true] {
        fs::rename(&archive, &volume).unwrap();
        fs::create_dir(&archive).unwrap();
        let stray_prefix = archive.join(cluster.config.cluster_id.to_string());
        if !is_archive_lost {
            fs::create_dir(&stray_prefix).unwrap();
            fs::write(stray_prefix.join("stray"), "stray").unwrap();
        }
        let mut restore = build_url_command("restore", backup.to_str().unwrap());
        let output = restore.arg(tempfile::tempdir().unwrap().path()).output().unwrap();
        let warning = String::from_utf8(output.stderr).unwrap();
        assert!(warning.contains(&format!("{}/marker", cluster.config.cluster_id)), "{warning}");
        let mut restore = build_url_command("restore", backup.to_str().unwrap());
        let restored = TestCluster::create_with(1, &mut restore);
        let _processes = restored.start_replicas();
        wait_until("the status names the marker", || {
            assert_eq!(archive.read_dir().unwrap().count(), usize::from(!is_archive_lost));
            restored.run_client("status").contains("not the cluster's archive").then_some(())
        });
        restored.check_records(&expected);

        if !is_archive_lost {
            fs::remove_dir_all(&stray_prefix).unwrap();
            fs::rename(&volume, &archive).unwrap();
        }
        expect_success(&mut restored.build_command("mark-archive"));
        restored.wait_until_archived();
        restored.check_records(&expected);
    }
}

#[test]
fn interrupted_update_of_the_configuration_is_no_damage() {
    let mut cluster = TestCluster::create(1);
    let _processes = cluster.start_replicas();
    let backup = cluster.get_directory().join("backup");
    let path = backup.join("cluster.toml");
    expect_success(&mut cluster.build_backup_command(0, &backup));
    let old_text = fs::read(&path).unwrap();
    cluster.trim_log_early();
    fs::remove_file(&path).unwrap();
    fs::create_dir_all(path.join("child")).unwrap();
    expect_error(&mut cluster.build_backup_command(0, &backup), "cluster.toml");
    fs::remove_dir_all(&path).unwrap();
    fs::write(&path, &old_text).unwrap();
    let mut verify = build_url_command("backup verify", backup.to_str().unwrap());
    expect_success(&mut verify);

    expect_success(&mut cluster.build_backup_command(0, &backup));
    fs::write(&path, &old_text).unwrap();
    expect_error(&mut verify, "missing or damaged");
}
