//! Puts the data directories of a [`TestCluster`] on small file systems.

use vsrlog_harness::SmallFileSystem;

use crate::fixture::TestCluster;

/// The end of the error of a call that full disks have refused.
pub(crate) const DISK_FULL_ERROR: &str = "the cluster's disks are full";

impl TestCluster {
    /// Creates a cluster with the default configuration, and one replica for each of `sizes_mib`.
    pub(crate) fn create_on_small_disks(sizes_mib: &[u64]) -> (Self, Vec<SmallFileSystem>) {
        let mut cluster = Self::create(sizes_mib.len());
        let disks: Vec<_> =
            sizes_mib.iter().map(|&size_mib| SmallFileSystem::mount(size_mib).unwrap()).collect();
        cluster.edit_config(|config| {
            let runtime_directory = config.storage.runtime_directory.clone();
            config.storage = Default::default();
            config.storage.runtime_directory = runtime_directory;
            for (replica, disk) in config.replicas.iter_mut().zip(&disks) {
                let directory = disk.get_path().join("data");
                std::fs::create_dir(&directory).unwrap();
                for entry in replica.data_directory.read_dir().unwrap().map(Result::unwrap) {
                    std::fs::copy(entry.path(), directory.join(entry.file_name())).unwrap();
                }
                replica.data_directory = directory;
            }
        });
        (cluster, disks)
    }

    /// Returns the first replica that reports a full disk.
    pub(crate) fn find_full_replica(&self) -> Option<usize> {
        let status = self.get_status();
        let mut replicas = status["replicas"].as_array()?.iter();
        replicas.position(|value| value["status"]["wait_reason"]["kind"] == "disk_full")
    }
}
