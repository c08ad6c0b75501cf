//! Archives and backups whose URL has a `key_file`.

use std::fs;
use std::path::Path;

use crate::archive_fixture::BUDGET_MIB;
use crate::backup_store::build_url_command;
use crate::fixture::{TestCluster, expect_error, expect_success};
use crate::store_fixture::{TestStore, run_on_each_store};

/// Writes one key for each of `digits`.
fn write_keys(path: &Path, digits: &str) {
    let lines = digits.chars().map(|digit| digit.to_string().repeat(64) + "\n");
    fs::write(path, String::from_iter(lines)).unwrap();
}

fn add_key_file(url: &str, path: &Path) -> String {
    format!("{url}{}key_file={}", if url.contains('?') { '&' } else { '?' }, path.display())
}

/// Returns the names of the objects that have the padding of the fixture's records.
fn list_readable_objects(store: &TestStore) -> Vec<String> {
    let has_padding =
        |name: &String| store.read_object(name).unwrap().chunks(64).any(|part| part == [b' '; 64]);
    store.list_objects("").into_keys().filter(has_padding).collect()
}

#[test]
fn archive_and_backup_restore_whole_after_a_rotation_and_show_no_record() {
    run_on_each_store(|store| {
        let directory = tempfile::tempdir().unwrap();
        let key_path = directory.path().join("keys");
        write_keys(&key_path, "a");
        let cluster = TestCluster::create_with_archive(1, &add_key_file(&store.url, &key_path));
        let _processes = cluster.start_replicas();
        let url = add_key_file(&store.join_url("backups"), &key_path);
        let mut expected = cluster.archive_segments(store, 3);
        expect_success(&mut cluster.build_backup_command(0, url.as_ref()));

        write_keys(&key_path, "ab");
        expected += &cluster.append_history("a", 2 * BUDGET_MIB as usize);
        cluster.wait_until_archived();
        expect_success(&mut cluster.build_backup_command(0, url.as_ref()));

        cluster.check_records(&expected);
        expect_success(&mut build_url_command("backup prune --keep 1", &url));
        expect_success(&mut build_url_command("backup verify", &url));
        let restored = TestCluster::create_with(1, &mut build_url_command("restore", &url));
        let _restored_processes = restored.start_replicas();
        restored.check_records(&expected);
        restored.wait_until_archived();
        assert_eq!(list_readable_objects(store), [""; 0]);
        let names = cluster.list_archived_objects(store).into_keys();
        assert_eq!(names.filter(|name| name.contains("/key-")).count(), 2);
    });
}

#[test]
fn missing_key_is_an_error_and_never_counts_as_damage() {
    run_on_each_store(|store| {
        let directory = tempfile::tempdir().unwrap();
        let key_path = directory.path().join("keys");
        write_keys(&key_path, "a");
        let cluster = TestCluster::create_with_archive(1, &store.url);
        let _processes = cluster.start_replicas();
        let mut expected = cluster.archive_segments(store, 2);
        let plain_url = store.join_url("backups");
        let url = add_key_file(&plain_url, &key_path);
        expect_success(&mut cluster.build_backup_command(0, plain_url.as_ref()));
        assert!(list_readable_objects(store).iter().any(|name| name.starts_with("backups/")));
        expected += &cluster.append_history("a", 1);
        expect_success(&mut cluster.build_backup_command(0, url.as_ref()));
        let list_contents =
            || ["backups/chunks", "backups/history"].map(|prefix| store.list_objects(prefix));
        let contents = list_contents();

        write_keys(&key_path, "b");
        for (url, message) in [(&plain_url, "needs the query key key_file"), (&url, "needs key ")] {
            expect_error(cluster.build_backup_command(0, url.as_ref()).arg("--repair"), message);
            expect_error(&mut build_url_command("backup verify", url), message);
            expect_error(&mut build_url_command("backup prune --keep 1", url), message);
            let mut command = build_url_command("restore --allow-history-loss", url);
            expect_error(command.arg(directory.path().join("restored")), message);
        }

        assert_eq!(list_contents(), contents);
        write_keys(&key_path, "ab");
        let damaged_name = contents[1].keys().rfind(|name| !name.contains("/key-")).unwrap();
        store.flip_bit(damaged_name);
        expect_error(&mut build_url_command("backup verify", &url), "damaged");
        expect_success(cluster.build_backup_command(0, url.as_ref()).arg("--repair"));
        let restored = TestCluster::create_with(1, &mut build_url_command("restore", &url));
        let _restored_processes = restored.start_replicas();
        restored.check_records(&expected);
    });
}
