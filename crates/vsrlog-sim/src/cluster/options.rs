//! The settings of a simulated cluster.

use std::ops::RangeInclusive;
use std::time::Duration;

use vsrlog_client_core::ClientConfig;
use vsrlog_core::ProtocolConfig;
use vsrlog_format::entry::ENTRY_HEADER_SIZE;
use vsrlog_storage::StorageOptions;

use crate::application::Application;
use crate::network::NetworkOptions;
use crate::records::HistoryOptions;
use crate::state_machine::MIN_PAYLOAD_SIZE;

/// The settings of a [`Cluster`](super::Cluster). The default is six replicas in the zones AB, CD
/// and EF, with the production timeouts and no faults.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// Determines every delay and random fault.
    pub seed: u64,
    /// The zone of each replica.
    pub zones: Vec<u8>,
    /// The zones of further machines. Their replicas run with empty disks, and may be added.
    pub spare_zones: Vec<u8>,
    /// The configuration of every replica.
    pub protocol: ProtocolConfig,
    /// The storage options of every replica. The salt is sampled from `seed`.
    pub storage: StorageOptions,
    /// The configuration of every client.
    pub client: ClientConfig,
    /// The initial delays and faults of the network.
    pub network: NetworkOptions,
    /// The delays of every replica's threads.
    pub delays: HostDelays,
    /// Whether a replica may boot from a rolled-back disk beyond what the guarantees allow. Only
    /// tests of the checkers set it.
    pub allows_excess_rollbacks: bool,
    /// The application that runs beside the simulator's own state machine.
    pub application: Option<Application>,
    /// How the state machine uses the history, if it does.
    pub history: Option<HistoryOptions>,
    /// The delay of the timer that each request starts, if it does. An `application` has its own timers instead.
    pub timer_delay: Option<Duration>,
    /// Whether to print every event. The default is true if `VSRLOG_SIM_TRACE` is set. It is otherwise off because
    /// the output is large. Turn it on to debug one seed, as in `journal/simulator-findings.md`.
    pub is_tracing: bool,
    /// Whether the trace includes heartbeats. The default is true if `VSRLOG_SIM_TRACE` is `all`.
    pub is_tracing_heartbeats: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        let trace_level = std::env::var_os("VSRLOG_SIM_TRACE");
        Self {
            seed: 1,
            zones: vec![0, 0, 1, 1, 2, 2],
            spare_zones: Vec::new(),
            protocol: ProtocolConfig::default(),
            storage: StorageOptions {
                segment_size: 256 << 10,
                reserve_margin: 256 << 10,
                ..StorageOptions::default()
            },
            client: ClientConfig::default(),
            network: NetworkOptions::default(),
            delays: HostDelays::default(),
            allows_excess_rollbacks: false,
            application: None,
            history: None,
            timer_delay: None,
            is_tracing: trace_level.is_some(),
            is_tracing_heartbeats: trace_level.is_some_and(|level| level == "all"),
        }
    }
}

impl ClusterOptions {
    /// Sets a checkpoint about every five small requests, and trims the log up to each checkpoint.
    /// A replica that misses a checkpoint's entry then needs a state transfer.
    pub fn with_checkpoints(mut self) -> Self {
        self.protocol.checkpoint_interval_bytes = 5 * (ENTRY_HEADER_SIZE + MIN_PAYLOAD_SIZE);
        (self.storage.log_retention, self.storage.segment_size) = (0, 32 << 10);
        self
    }
}

/// How long the work of a replica's threads takes.
#[derive(Clone, Debug)]
pub struct HostDelays {
    /// From the first event of a batch until the protocol thread handles the batch. Zero handles
    /// each event alone, in the step in which it occurs.
    pub batch: RangeInclusive<Duration>,
    /// One group commit.
    pub write: RangeInclusive<Duration>,
    /// From a read command to the disk access, and again from there to the completion.
    pub read: RangeInclusive<Duration>,
    /// One command of the executor.
    pub apply: RangeInclusive<Duration>,
    /// One attempt to write a checkpoint.
    pub checkpoint: RangeInclusive<Duration>,
    /// One command of the chunk worker.
    pub chunk: RangeInclusive<Duration>,
    /// The time without writes after which the log is sealed, and the period of other background work.
    pub idle: Duration,
}

impl Default for HostDelays {
    fn default() -> Self {
        let to_range =
            |min_us, max_us| Duration::from_micros(min_us)..=Duration::from_micros(max_us);
        Self {
            batch: to_range(0, 0),
            write: to_range(200, 400),
            read: to_range(50, 100),
            apply: to_range(1, 10),
            checkpoint: to_range(500, 1000),
            chunk: to_range(100, 300),
            idle: Duration::from_millis(10),
        }
    }
}
