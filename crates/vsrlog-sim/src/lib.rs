//! The deterministic simulator and model checks of vsrlog.
//!
//! A [`Cluster`] runs the real replica, executor, storage and client code on simulated disks, links
//! and clocks, and checks the guarantees after every step. A test scripts its faults:
//!
//! ```
//! use vsrlog_sim::{A, Cluster, ClusterOptions};
//!
//! let mut cluster = Cluster::start(ClusterOptions::default());
//! let client = cluster.add_client();
//! let first = cluster.commit_request(client);
//! cluster.crash_replica(A);
//! let second = cluster.commit_request(client);
//! assert_eq!(second.state.version, first.state.version + 1);
//! ```
//!
//! [`run_seed`] samples a cluster, a workload and faults at random instead.
//!
//! Set `VSRLOG_SIM_TRACE=1` to print every event of a test. `docs/testing.md` has the fault model.

mod application;
mod archive;
mod bandwidth;
mod checker;
mod clock;
mod cluster;
mod coverage;
mod disk;
mod driver;
mod event_queue;
pub mod model;
mod network;
mod random;
mod records;
mod runner;
mod state_machine;
mod timers;

pub use application::{Application, SimulationError, simulate_application};
pub use archive::ArchiveFaults;
pub use bandwidth::Bottleneck;
pub use clock::get_true_wall_time;
pub use cluster::{
    Answer, BootFailure, CallOptions, ClientLocation, Cluster, ClusterOptions, HostDelays, Stage,
};
pub use coverage::Coverage;
pub use disk::{DiskFaults, DiskImage, SimulatedDisk};
pub use driver::{FIRST_PLAIN_LOG_SEED, Report, Verbosity, run_seed};
pub use network::{ClientId, LinkState, MAX_CLIENT_COUNT, NetworkOptions, Node, Packet, RuleId};
pub use records::HistoryOptions;
pub use runner::{Failure, Summary, check_seed, check_seeds};
pub use state_machine::{CallId, ChangedLogic, MIN_PAYLOAD_SIZE, Nondeterminism, State};
use vsrlog_format::types::ReplicaId;

/// Replica 0, in the first of the default zones. The primary of view 1.
pub const A: ReplicaId = ReplicaId(0);
/// Replica 1, in the first of the default zones. The primary of view 4.
pub const B: ReplicaId = ReplicaId(1);
/// Replica 2, in the second of the default zones. The primary of view 2.
pub const C: ReplicaId = ReplicaId(2);
/// Replica 3, in the second of the default zones. The primary of view 5.
pub const D: ReplicaId = ReplicaId(3);
/// Replica 4, in the third of the default zones. The primary of view 3.
pub const E: ReplicaId = ReplicaId(4);
/// Replica 5, in the third of the default zones. The primary of view 6.
pub const F: ReplicaId = ReplicaId(5);
