//! A plain log whose history moves to a [`TestStore`].

use std::collections::BTreeMap;

use serde_json::Value;

use crate::fixture::{TestCluster, create_command, wait_until};
use crate::store_fixture::TestStore;

pub(crate) const BUDGET_MIB: u64 = 6;
/// The file that lists a replica's segments is not part of the budget.
const INVENTORY_BYTES: u64 = 8 << 10;

impl TestCluster {
    /// Creates a cluster that writes a segment after at least one MiB of requests, and starts nothing.
    pub(crate) fn create_with_archive(replica_count: usize, url: &str) -> Self {
        let mut command = create_command();
        command.args(["init", "--archive", url, "--local-budget-mib", &BUDGET_MIB.to_string()]);
        let mut cluster = Self::create_with(replica_count, &mut command);
        cluster.edit_config(|config| {
            (config.storage.segment_size_mib, config.storage.spare_segment_count) = (2, 1);
        });
        cluster.trim_log_early();
        cluster
    }

    /// Appends at least `size_mib` MiB of lines, and waits until checkpoints hold that many.
    pub(crate) fn append_history(&self, prefix: &str, size_mib: usize) -> String {
        let mut lines = String::new();
        for index in 0..size_mib {
            lines += &self.append_lines(&format!("{prefix}{index}-"), 1_024);
        }
        let op = self.append_record(prefix);
        lines += &format!("{prefix}\n{}", self.append_lines(prefix, 1_100));
        self.wait_for_checkpoint(op);
        lines
    }

    /// Appends about `segment_count` MiB to an empty history, and waits until the archive has at least
    /// `segment_count` segments. A primary postpones a checkpoint while it saves the previous one, so the
    /// size of an append does not determine the number of its segments.
    pub(crate) fn archive_segments(&self, store: &TestStore, segment_count: usize) -> String {
        let lines =
            (0..segment_count).map(|index| self.append_history(&format!("s{index}-"), 0)).collect();
        wait_until("the archive has segment_count segments", || {
            let names = self.list_archived_objects(store).into_keys();
            (names.filter(|name| !name.ends_with("/marker")).count() >= segment_count).then_some(())
        });
        self.wait_until_archived();
        lines
    }

    /// Returns the size of the files of a replica's history.
    pub(crate) fn measure_local_history(&self, replica: usize) -> u64 {
        let mut paths = vec![self.config.replicas[replica].data_directory.join("history")];
        let mut size_bytes = 0;
        // The replica may delete a file meanwhile.
        while let Some(path) = paths.pop() {
            match path.read_dir() {
                Ok(entries) => paths.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => size_bytes += path.metadata().map_or(0, |metadata| metadata.len()),
            }
        }
        size_bytes
    }

    /// Returns the `history` of each replica's status.
    pub(crate) fn list_history_statuses(&self) -> Vec<Value> {
        let status = self.get_status();
        let replicas = status["replicas"].as_array().unwrap().iter();
        replicas.map(|replica| replica["status"]["history"].clone()).collect()
    }

    /// Waits until the archive has the whole history, and every replica is within its budget.
    pub(crate) fn wait_until_archived(&self) {
        wait_until("the history is archived", || {
            let is_done = |(replica, history): (usize, &Value)| {
                history["archived_bytes"]
                    .as_u64()
                    .is_some_and(|archived_bytes| archived_bytes == history["total_bytes"])
                    && history["missing_bytes"] == 0
                    && history["archive_error"].is_null()
                    && self.measure_local_history(replica) <= (BUDGET_MIB << 20) + INVENTORY_BYTES
            };
            self.list_history_statuses().iter().enumerate().all(is_done).then_some(())
        });
    }

    pub(crate) fn list_archived_objects(&self, store: &TestStore) -> BTreeMap<String, u64> {
        store.list_objects(&self.config.cluster_id.to_string())
    }

    /// Checks that each replica returns exactly `expected`.
    #[track_caller]
    pub(crate) fn check_records(&self, expected: &str) {
        for replica in self.config.iter_replica_ids() {
            let records = self.run_client(&format!("tail --replica {replica}"));
            let sizes = (records.len(), expected.len());
            assert!(
                records == expected,
                "replica {replica}: (actual, expected) sizes are {sizes:?}"
            );
        }
    }

    /// Removes all records, and returns those that it appends until a checkpoint has freed them.
    pub(crate) fn trim_history(&self) -> String {
        let op = self.append_record("last");
        self.run_client(&format!("trim --before-op {}", op + 1));
        self.append_history("after-trim", 1)
    }
}
