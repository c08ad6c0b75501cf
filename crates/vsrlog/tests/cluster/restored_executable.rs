//! A new cluster replays the requests of its predecessor only with the executable that executed them, unless the
//! operator accepts another one.

use std::path::{Path, PathBuf};
use std::process::Command;

use vsrlog::backup::{BackupOptions, Repository, Survivors, create_backup, restore_backup};
use vsrlog::status::WaitReason;
use vsrlog::{Config, ReplicaId};

use crate::fixture::{create_directory, get_count, wait_until};
use crate::forced_replay::{Total, create_crashed_cluster, keep_state, start_with_fee};
use crate::positions::{connect_client, create_locations};

const REPLICA: ReplicaId = ReplicaId(0);
const DIRECTORY_VARIABLE: &str = "VSRLOG_TEST_SOURCE_DIRECTORY";
const TEST_NAME: &str = "restored_executable::other_executable_needs_consent_to_replay";

/// Creates the clusters `forced`, `restored` and `partial`, which replay a request of 100, and `empty`, which is
/// restored to the op before that request. `partial` is restored to its op, without its digest, from a backup with a later
/// request.
async fn create_clusters(directory: &Path) {
    let (location, locations) = (directory.join("backups"), create_locations(1));
    let mut cluster = create_crashed_cluster(true, Some(&location)).await;
    let source = cluster.get_data_directory(REPLICA).to_owned();
    let source_directories =
        Survivors::read_directories(cluster.get_config(), std::slice::from_ref(&source));
    source_directories.unwrap().create_cluster(directory.join("forced"), &locations).unwrap();
    let restore_cluster = |name, last_op| {
        let repository = Repository::open(&location).unwrap();
        restore_backup(&repository, last_op, directory.join(name), &create_locations(1)).unwrap();
        repository.list_ranges().pop().unwrap()
    };
    let range = restore_cluster("restored", None);

    crate::survivors::remove_retirement_markers(&source);
    cluster.start_stopped_replicas_with(|_| Total::default()).unwrap();
    cluster.connect_client().await.unwrap().submit(vec![50]).await.unwrap();
    create_backup(cluster.get_config(), &source, &location, &BackupOptions::default()).unwrap();
    cluster.stop_all_replicas().unwrap();
    let mut entries = vsrlog::read_log(&source).unwrap().map(Result::unwrap);
    let request = entries.find(|entry| entry.get_body()[..] == [100]).unwrap();
    restore_cluster("partial", Some(request.get_header().op));
    restore_cluster("empty", Some(range.checkpoint.head.op));
}

async fn read_total(config: &Config, fee: u8) -> u64 {
    let _replica = start_with_fee(config, fee);
    let client = connect_client(config).await;
    let total = get_count(&client.read("").await.unwrap());
    // The replica stops as in a crash.
    client.submit(vec![fee]).await.unwrap();
    total
}

/// Runs in an executable other than the one that created the clusters in `directory`.
async fn assert_consent_is_required(directory: &Path) {
    let load_config = |name| Config::load(directory.join(name)).unwrap();
    assert_eq!(read_total(&load_config("empty"), 7).await, 0);
    for name in ["restored", "forced", "partial"] {
        let config = load_config(name);
        let replica = start_with_fee(&config, 0);
        wait_until("the whole replay is applied and unconfirmed", || {
            let status = replica.get_status();
            status.wait_reason == Some(WaitReason::ReplayCheck)
                && status.applied_op == status.head.op
        })
        .await;
        // It fails unless the replay waits for the operator.
        keep_state(&config).await;
        assert_eq!(get_count(&connect_client(&config).await.read("").await.unwrap()), 100);
        drop(replica);
        assert_eq!(read_total(&config, 0).await, 100);
    }
}

#[tokio::test]
async fn other_executable_needs_consent_to_replay() {
    if let Some(directory) = std::env::var_os(DIRECTORY_VARIABLE) {
        return assert_consent_is_required(&PathBuf::from(directory)).await;
    }
    let directory = create_directory();
    create_clusters(directory.path()).await;
    let config = Config::load(directory.path().join("restored")).unwrap();
    assert_eq!(read_total(&config, 0).await, 100);

    let executable_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let executable = executable_directory.path().join("other");
    // A child process writes the copy. A descriptor of this process could leak into a concurrent fork, and cause ETXTBSY.
    let script = r#"cp "$0" "$1" && echo >> "$1" && exec "$1" --exact "$2""#;
    let output = Command::new("sh")
        .args(["-c", script])
        .args([std::env::current_exe().unwrap(), executable])
        .arg(TEST_NAME)
        .env(DIRECTORY_VARIABLE, directory.path())
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains("1 passed"), "{output:?}");
}
