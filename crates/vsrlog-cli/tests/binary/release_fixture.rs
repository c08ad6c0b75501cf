//! Opens the data that `fixtures/write.py` wrote with earlier releases. The tests of `fernhollow` include this
//! file too.

use std::path::Path;
use std::process::Command;

use vsrlog::{ArchiveConfig, read_log};

use crate::fixture::{TestCluster, create_command, expect_success, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
pub(crate) const RELEASES: [&str; 4] = ["a31b98e", "da86d9a9", "e037aad9", "0230f188"];

#[derive(Clone, Copy)]
pub(crate) enum Layout {
    /// Three replicas with an archive, after SIGKILL. Replica 2 lacks the last requests.
    Killed,
    /// One replica without an archive, after SIGTERM. Its oldest history is deleted.
    Stopped,
}

/// Returns, for each release that has the `workload`, a stopped cluster with its data. The oldest format is first.
pub(crate) fn extract_releases(
    workload: &str,
    layout: Layout,
) -> impl Iterator<Item = TestCluster> {
    let first_index = match workload {
        "imports" | "restored_ledger" | "restored_log" => 3,
        "fenced_log" | "job_queue" | "payments" => 2,
        _ => 0,
    };
    RELEASES[first_index..].iter().map(move |release| extract_release(release, workload, layout))
}

/// Returns the clusters of [`extract_releases`] in both layouts.
pub(crate) fn extract_both_layouts(workload: &str) -> impl Iterator<Item = TestCluster> {
    extract_releases(workload, Layout::Killed).chain(extract_releases(workload, Layout::Stopped))
}

/// Returns a stopped cluster with the data of one of [`RELEASES`].
pub(crate) fn extract_release(release: &str, workload: &str, layout: Layout) -> TestCluster {
    let (suffix, replica_count) = match layout {
        Layout::Killed => ("killed", 3),
        Layout::Stopped => ("stopped", 1),
    };
    let path = Path::new(FIXTURE_DIRECTORY).join(format!("{release}/{workload}-{suffix}.tar.xz"));
    println!("extracting {}", path.display());
    let mut cluster = TestCluster::create(replica_count);
    let mut command = Command::new("tar");
    command.args(["--extract", "--xz", "--no-same-owner", "--file"]).arg(path);
    expect_success(command.arg("--directory").arg(cluster.get_directory()));
    let log = read_log(&cluster.config.replicas[0].data_directory).unwrap();
    let archive = cluster.get_directory().join("archive");
    cluster.edit_config(|config| {
        config.cluster_id = log.get_identity().unwrap().cluster;
        config.storage.segment_size_mib = 1;
        config.archive = archive.exists().then(|| ArchiveConfig::new(archive.to_str().unwrap(), 1));
    });
    cluster
}

impl TestCluster {
    /// Returns the output `name` of the release that wrote this cluster.
    pub(crate) fn read_expected_output(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_directory().join("expected").join(name)).unwrap()
    }

    /// Calls `check` with three running clusters: the one that the release's backup restores, this one, and the one
    /// that the backup restores after this build has extended it.
    pub(crate) fn check_directories_and_backup(&self, check: impl Fn(&Self)) {
        let backup = self.get_directory().join("backup");
        let check_backup = || {
            expect_success(create_command().args(["backup", "verify"]).arg(&backup));
            let mut command = create_command();
            let restored =
                Self::create_with(1, command.args(["restore", "--no-archive"]).arg(&backup));
            let _processes = restored.start_replicas();
            check(&restored);
        };
        check_backup();
        for replica in self.config.iter_replica_ids() {
            expect_success(&mut self.build_command(&format!("verify --replica {replica}")));
        }
        let processes = self.start_replicas();
        check(self);
        expect_success(&mut self.build_backup_command(0, &backup));
        drop(processes);
        check_backup();
    }

    /// Calls `submit_request` until no replica has the release's log any more, and stops the replicas.
    pub(crate) fn replace_release_log(&mut self, submit_request: impl Fn(&Self)) {
        self.edit_config(|config| {
            config.protocol.checkpoint_interval_bytes = 3_000;
            config.storage.log_retention_mib = 0;
        });
        let _processes = self.start_replicas();
        let list_ops = |name: &str| -> Vec<_> {
            let status = self.get_status();
            let replicas = status["replicas"].as_array().unwrap().iter();
            replicas.map(|replica| replica["status"][name].as_u64()).collect()
        };
        let last_op =
            wait_until("a replica answers", || list_ops("applied_op").into_iter().flatten().max());
        wait_until("the release's log is trimmed", || {
            submit_request(self);
            list_ops("trimmed_op").iter().all(|&op| op >= Some(last_op)).then_some(())
        });
    }
}
