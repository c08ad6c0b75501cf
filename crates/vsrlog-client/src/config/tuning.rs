//! The optional `[protocol]`, `[storage]` and `[network]` tables.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use serde::ser::Error;
use serde::{Deserialize, Serialize, Serializer};
use vsrlog_core::ProtocolConfig;
use vsrlog_core::config::MAX_ROLLBACK_TOLERANCE;
use vsrlog_transport::{CongestionControl, NetworkOptions};

/// The sizes of a replica's log and the rates of its checkpoints. They may differ between replicas and between starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[non_exhaustive]
pub struct StorageConfig {
    /// The size of each new file of the log.
    pub segment_size_mib: u64,
    /// The number of files that are prepared ahead of the log.
    pub spare_segment_count: u64,
    /// The size of the log at which the primary stops admitting requests.
    pub max_log_size_mib: u64,
    /// The size of the log that is kept before the latest checkpoint, for peers that lag.
    pub log_retention_mib: u64,
    /// The size of the log between two checkpoints: `protocol.checkpoint_interval_bytes` in MiB.
    pub checkpoint_interval_mib: Option<u64>,
    /// The rate at which a checkpoint is written while the log is idle. Under load, a checkpoint is spread over the
    /// interval, at no less than an eighth of this rate.
    pub checkpoint_rate_mib_s: u64,
    /// The rate while the log is idle for chunks that are served to peers or fetched from them, for log reads, and for
    /// large reads of the history.
    pub transfer_rate_mib_s: u64,
    /// The fixed rate of the reads at a start. A restore is not paced while the log is idle.
    pub restore_rate_mib_s: u64,
    /// The number of threads that help with one `Checkpoint::read_ranges` call. A configuration file does not store it.
    #[serde(skip)]
    pub chunk_read_thread_count: usize,
    /// The memory that a replica may use. The default is the limit of its control group, or else the machine's memory.
    pub memory_limit_mib: Option<u64>,
    /// Whether a replica starts although its cluster stores a rollback tolerance above 1, from an earlier release.
    /// The primary then lowers that to 1. It is off so that no guarantee is weakened without an operator's consent
    /// (`journal/restart-evidence.md`). Turn it on for the upgrade of such a cluster, if a tolerance of 1 suffices.
    pub accepts_lower_rollback_tolerance: bool,
    /// A directory on tmpfs that outlives the process. A file in it lets a crashed process prove that
    /// its disk is current, so that its vote counts in full.
    pub runtime_directory: PathBuf,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            segment_size_mib: 64,
            spare_segment_count: 2,
            max_log_size_mib: 64 << 10,
            log_retention_mib: 512,
            checkpoint_interval_mib: None,
            checkpoint_rate_mib_s: 32,
            transfer_rate_mib_s: 128,
            restore_rate_mib_s: 1024,
            chunk_read_thread_count: 16,
            memory_limit_mib: None,
            accepts_lower_rollback_tolerance: false,
            runtime_directory: "/dev/shm".into(),
        }
    }
}

impl StorageConfig {
    pub(super) fn check_values(&self, protocol: &ProtocolConfig) -> Result<(), String> {
        check_range("storage.segment_size_mib", self.segment_size_mib, 1..=1024)?;
        check_range("storage.spare_segment_count", self.spare_segment_count, 1..=1024)?;
        check_range("storage.max_log_size_mib", self.max_log_size_mib, 1..=1 << 40)?;
        check_range("storage.log_retention_mib", self.log_retention_mib, 0..=1 << 40)?;
        check_range("storage.checkpoint_rate_mib_s", self.checkpoint_rate_mib_s, 1..=1 << 20)?;
        check_range("storage.restore_rate_mib_s", self.restore_rate_mib_s, 1..=1 << 20)?;
        // At a lower rate, requests for chunks would time out while they wait.
        check_range("storage.transfer_rate_mib_s", self.transfer_rate_mib_s, 16..=1 << 20)?;
        check_range("storage.chunk_read_thread_count", self.chunk_read_thread_count, 0..=256)?;
        check_range("storage.memory_limit_mib", self.memory_limit_mib.unwrap_or(64), 64..=1 << 30)?;
        if !self.runtime_directory.is_absolute() {
            let path = &self.runtime_directory;
            return Err(format!(
                "storage.runtime_directory is {path:?}, expected an absolute path"
            ));
        }
        let Some(interval_mib) = self.checkpoint_interval_mib else { return Ok(()) };
        let interval_bytes = protocol.checkpoint_interval_bytes;
        if interval_bytes != ProtocolConfig::default().checkpoint_interval_bytes {
            return Err(format!(
                "storage.checkpoint_interval_mib is {interval_mib} and \
                 protocol.checkpoint_interval_bytes is {interval_bytes}, expected only one of them"
            ));
        }
        check_range("storage.checkpoint_interval_mib", interval_mib, 1..=1 << 20)
    }

    #[doc(hidden)]
    pub fn apply_to(&self, protocol: &mut ProtocolConfig) {
        if let Some(interval_mib) = self.checkpoint_interval_mib {
            protocol.checkpoint_interval_bytes = (interval_mib << 20) as usize;
        }
    }

    /// Returns the highest stored rollback tolerance with which a replica starts.
    #[doc(hidden)]
    pub fn get_max_stored_tolerance(&self) -> u8 {
        if self.accepts_lower_rollback_tolerance { u8::MAX } else { MAX_ROLLBACK_TOLERANCE as u8 }
    }
}

/// Properties of the network and of the hosts. They may differ between processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[non_exhaustive]
pub struct NetworkConfig {
    /// The size that is requested for each socket's send buffer and receive buffer.
    pub socket_buffer_bytes: usize,
    /// The number of a replica's threads for client connections. The default depends on the cores.
    pub client_thread_count: Option<u8>,
    /// Whether a replica gives the threads of its commit path their own cores, while no other program uses those. Turn it
    /// off to set the affinities of single threads yourself.
    pub places_threads: bool,
    /// Has no effect, because `places_threads` replaces it.
    #[doc(hidden)]
    #[serde(skip_serializing)]
    pub pins_event_loop: bool,
    /// The algorithm that limits what this process sends.
    pub congestion_control: CongestionControl,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        let options = NetworkOptions::default();
        Self {
            socket_buffer_bytes: options.socket_buffer_size,
            client_thread_count: None,
            places_threads: true,
            pins_event_loop: false,
            congestion_control: options.congestion_control,
        }
    }
}

impl NetworkConfig {
    pub(super) fn check_values(&self) -> Result<(), String> {
        check_range("network.socket_buffer_bytes", self.socket_buffer_bytes, 1 << 16..=1 << 30)?;
        check_range("network.client_thread_count", self.client_thread_count.unwrap_or(1), 1..=16)
    }

    #[doc(hidden)]
    pub fn apply_to(&self, options: &mut NetworkOptions) {
        options.socket_buffer_size = self.socket_buffer_bytes;
        options.congestion_control = self.congestion_control;
    }
}

pub(super) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), String> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!("{key} is {value}, expected {} to {}", range.start(), range.end()))
}

/// Writes only the keys that differ from their defaults, so that a saved file follows later changes
/// of the defaults.
pub(super) fn serialize_overrides<T: Serialize + Default, S: Serializer>(
    value: &T,
    output: S,
) -> Result<S::Ok, S::Error> {
    let defaults = toml::Table::try_from(T::default()).map_err(Error::custom)?;
    let table = toml::Table::try_from(value).map_err(Error::custom)?;
    output.collect_map(table.iter().filter(|&(key, value)| defaults.get(key) != Some(value)))
}
