//! `create_cluster`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use vsrlog::{CONFIG_FILE_NAME, Config, CreateError, ReplicaLocation, create_cluster};

use crate::fixture::{compute_checksums, create_directory};

fn create_locations() -> Vec<ReplicaLocation> {
    (0..3).map(|zone| ReplicaLocation::new(format!("localhost:700{zone}"), zone)).collect()
}

#[test]
fn created_cluster_has_its_own_id_and_private_keys() {
    let directory = create_directory();
    let path = directory.path().join("missing/parent");
    let config = create_cluster(&path, &create_locations()).unwrap();
    assert_eq!(Config::load(path.join(CONFIG_FILE_NAME)).unwrap(), config);
    assert_eq!(Config::load(&path).unwrap(), config);
    for key in
        [&config.client_key, &config.replicas[2].key, &path.join("certificates/authority.key")]
    {
        assert_eq!(fs::metadata(key).unwrap().permissions().mode() & 0o077, 0, "{key:?}");
    }
    let other = create_cluster(directory.path(), &create_locations()).unwrap();
    assert_ne!(other.cluster_id, config.cluster_id);
}

#[test]
fn existing_cluster_is_not_overwritten() {
    let directory = create_directory();
    create_cluster(directory.path(), &create_locations()).unwrap();
    let checksums = compute_checksums(directory.path());
    let error = create_cluster(directory.path(), &create_locations()).unwrap_err();
    assert!(error.to_string().contains("cluster.toml already exists"), "{error}");
    assert_eq!(compute_checksums(directory.path()), checksums);
}

#[test]
fn late_failure_removes_only_what_was_created() {
    let directory = create_directory();
    let existing_path = directory.path().join("replica-2");
    fs::create_dir(&existing_path).unwrap();
    fs::write(existing_path.join("file"), "content").unwrap();
    let checksums = compute_checksums(directory.path());
    let error = create_cluster(directory.path(), &create_locations()).unwrap_err();
    assert!(
        matches!(&error, CreateError::AlreadyExists(path) if *path == existing_path),
        "{error}"
    );
    assert_eq!(compute_checksums(directory.path()), checksums);
}

#[test]
fn invalid_locations_create_nothing() {
    let directory = create_directory();
    for locations in [vec![], vec![ReplicaLocation::new("localhost", 0)]] {
        let error = create_cluster(directory.path().join("cluster"), &locations).unwrap_err();
        assert!(matches!(error, CreateError::Config(_)), "{error}");
        assert!(compute_checksums(directory.path()).is_empty());
    }
}

#[test]
fn documented_configuration_loads_and_every_key_is_documented() {
    let page = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/configuration.md");
    let page = fs::read_to_string(page).unwrap();
    let example = page.split_once("```toml").unwrap().1.split_once("```").unwrap().0;
    let directory = create_directory();
    let path = directory.path().join(CONFIG_FILE_NAME);
    fs::write(&path, example).unwrap();
    let config = Config::load(path).unwrap();
    for table in [
        serde_json::to_value(&config.replicas[0]),
        serde_json::to_value(&config.protocol),
        serde_json::to_value(&config.storage),
        serde_json::to_value(&config.network),
        serde_json::to_value(&config.catalog),
    ] {
        for key in table.unwrap().as_object().unwrap().keys() {
            assert!(page.contains(&format!("| `{key}` |")), "{key} is not documented");
        }
    }
}
