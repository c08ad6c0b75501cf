//! Backups at a URL.

use std::process::Command;

use crate::backup::read_new_cluster;
use crate::fixture::{TestCluster, create_command, expect_error, expect_success, wait_until};
use crate::store_fixture::{Availability, run_on_each_store};

pub(crate) fn build_url_command(arguments: &str, url: &str) -> Command {
    let mut command = create_command();
    command.args(arguments.split(' ')).arg(url);
    command
}

/// Returns the ranges in a command's line about gaps.
fn parse_gaps(output: &str) -> Vec<(u64, u64)> {
    let line =
        output.lines().find_map(|line| line.strip_prefix("The backups cannot be restored to ops "));
    let gaps = line.into_iter().flat_map(|line| line.split(", "));
    let parse = |(first, last): (&str, &str)| (first.parse().unwrap(), last.parse().unwrap());
    gaps.map(|gap| parse(gap.split_once(" to ").unwrap())).collect()
}

#[test]
fn every_command_names_the_ops_that_cannot_be_restored() {
    run_on_each_store(|store| {
        let mut cluster = TestCluster::create(1);
        cluster.trim_log_early();
        let _processes = cluster.start_replicas();
        let back_up = || expect_success(&mut cluster.build_backup_command(0, store.url.as_ref()));
        let first_op = cluster.append_record("a");
        assert_eq!(parse_gaps(&back_up()), []);
        let mut expected = "a\n".to_owned();
        wait_until("the log is trimmed", || {
            expected += &cluster.append_lines("b", 2_000);
            let trimmed_op = cluster.get_status()["replicas"][0]["status"]["trimmed_op"].as_u64();
            (trimmed_op > Some(first_op + 10)).then_some(())
        });
        let gaps = parse_gaps(&back_up());
        assert!(matches!(gaps[..], [(first, last)] if first > first_op && last > first_op + 9));
        for arguments in ["backup list", "backup verify", "backup prune --keep 2"] {
            let output = expect_success(&mut build_url_command(arguments, &store.url));
            assert_eq!(parse_gaps(&output), gaps, "{arguments}");
        }
        let (first, last) = gaps[0];
        for (op, is_restorable) in
            [(first - 1, true), (first, false), (last, false), (last + 1, true)]
        {
            let mut command = build_url_command(&format!("restore --to-op {op}"), &store.url);
            command.arg(cluster.get_directory().join(format!("at-{op}")));
            if is_restorable {
                assert_eq!(parse_gaps(&expect_success(&mut command)), gaps);
            } else {
                expect_error(&mut command, "is not in the backup");
            }
        }
        assert!(read_new_cluster(1, &mut build_url_command("restore", &store.url)) == expected);

        let object_count = store.list_objects("chunks").len();
        let output = expect_success(&mut build_url_command("backup prune --keep 1", &store.url));
        assert_eq!(parse_gaps(&output), [(0, last)]);
        assert!(store.list_objects("chunks").len() < object_count);
        assert!(read_new_cluster(1, &mut build_url_command("restore", &store.url)) == expected);
    });
}

#[test]
fn verify_names_the_ops_that_damage_makes_unrestorable() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create(1);
        let _processes = cluster.start_replicas();
        let back_up = || expect_success(&mut cluster.build_backup_command(0, store.url.as_ref()));
        let first_op = cluster.append_record("a");
        back_up();
        let first_objects = store.list_objects("chunks");
        let second_op = cluster.append_record("b");
        back_up();
        let mut names = store.list_objects("chunks").into_keys();
        let name = names.find(|name| !first_objects.contains_key(name)).unwrap();
        store.flip_bit(&name);
        let output = build_url_command("backup verify", &store.url).output().unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && report.contains(&name), "{report}");
        let [(first, last)] = parse_gaps(&report)[..] else { panic!("{report}") };
        assert!(first_op < first && (first..=last).contains(&second_op), "{report}");
        let mut command = build_url_command(&format!("restore --to-op {}", first - 1), &store.url);
        assert_eq!(read_new_cluster(1, &mut command), "a\n");
        store.delete_object(&name);
        expect_error(&mut build_url_command("backup verify", &store.url), "1 of 2 files");
        expect_error(&mut build_url_command("backup prune --keep 1", &store.url), "missing");
    });
}

#[test]
fn unusable_location_is_reported_and_changes_nothing() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create(1);
        let build_backup = |url: &str| {
            let mut command = cluster.build_backup_command(0, url.as_ref());
            command.arg("--offline");
            command
        };
        expect_error(&mut build_url_command("backup list", &store.url), "holds no backup");
        expect_error(&mut build_backup("s4://bucket"), "expected file, s3, gs or az");
        store.write_object("foreign/chunks/00/data", b"data");
        expect_error(&mut build_backup(&store.join_url("foreign")), "neither empty nor");
        assert_eq!(store.list_objects("").len(), 1);
        let url = store.join_url("backups");
        expect_success(&mut build_backup(&url));
        if !store.is_s3() {
            return;
        }
        let objects = store.list_objects("");
        assert!(!objects.contains_key("backups/lock"));
        store.run_during(Availability::Down, || {
            expect_error(&mut build_backup(&url), "cannot list")
        });
        expect_error(build_backup(&url).env("AWS_SECRET_ACCESS_KEY", "wrong"), "403");
        assert_eq!(store.list_objects(""), objects);
    });
}

#[test]
fn running_writer_excludes_others_and_a_killed_one_does_not() {
    run_on_each_store(|store| {
        let cluster = TestCluster::create(1);
        let _processes = cluster.start_replicas();
        let build_backup = || cluster.build_backup_command(0, store.url.as_ref());
        cluster.append_lines("a", 30_000);
        let mut slow_backup = build_backup().arg("--rate-mib-s=1").spawn().unwrap();
        wait_until("the slow backup has the lock", || store.read_object("cluster.toml"));
        expect_error(&mut build_backup(), "another process");
        slow_backup.kill().unwrap();
        slow_backup.wait().unwrap();
        assert!(store.read_object("lock").is_some());
        expect_success(&mut build_backup());
        expect_success(&mut build_url_command("backup verify", &store.url));
    });
}
