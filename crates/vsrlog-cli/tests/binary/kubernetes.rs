//! The certificates that a pod of `deploy/statefulset.yaml` gets, with directories in place of its mounts.

use std::fs;
use std::process::Command;

use vsrlog_transport::Credentials;

use crate::fixture::TestCluster;

const MANIFEST: &str = include_str!("../../../../deploy/statefulset.yaml");
const MANUAL: &str = include_str!("../../../../docs/deployment.md");

fn find_line(text: &'static str, part: &str) -> &'static str {
    text.lines().find(|line| line.contains(part)).unwrap_or_else(|| panic!("no line has {part:?}"))
}

#[test]
fn pod_gets_only_its_own_replica_key() {
    let mut key_mounts = MANIFEST.lines().filter(|line| line.contains("{name: replica-keys,"));
    let expected_mount = r#"/etc/vsrlog/replica.key, subPathExpr: "replica-$(REPLICA_ID).key"}"#;
    assert!(key_mounts.next().is_some_and(|line| line.ends_with(expected_mount)));
    assert_eq!(key_mounts.next(), None);

    let (cluster, root) = (TestCluster::create(3), tempfile::tempdir().unwrap());
    let (_, shared_files) = find_line(MANUAL, "secret generic vsrlog ").rsplit_once(' ').unwrap();
    let (root_text, shared_files) =
        (root.path().to_str().unwrap(), shared_files.trim_end_matches(')'));
    let init_command = (find_line(MANIFEST, "- ln ").trim_start_matches([' ', '-']))
        .replace(" /", &format!(" {root_text}/"));
    let script = format!(
        "mkdir -p {root_text}/etc/vsrlog/shared {root_text}/certificates
        cp {shared_files} {root_text}/etc/vsrlog/shared
        cp certificates/replica-1.key {root_text}/etc/vsrlog/replica.key
        {init_command}"
    );
    let mut command = Command::new("bash");
    command.args(["-ec", &script]).env("REPLICA_ID", "1").current_dir(cluster.get_directory());
    assert!(command.status().unwrap().success());

    let directory = root.path().join("certificates");
    let [authority, certificate, key] =
        ["authority.pem", "replica-1.pem", "replica-1.key"].map(|name| directory.join(name));
    Credentials::load(authority, certificate, key).unwrap();
    let names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
    let mut keys = Vec::from_iter(names.filter(|name| name.to_string_lossy().ends_with(".key")));
    keys.sort();
    assert_eq!(keys, ["client.key", "replica-1.key"]);
}
