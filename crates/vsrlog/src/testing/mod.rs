//! Tools with which an application tests its state machine.
//!
//! | Tool | Runs | Finds |
//! |---|---|---|
//! | [`check_conformance`] | The state machine alone | Nondeterminism, incomplete checkpoints, panics on bad input |
//! | `simulate_application`, with the feature `simulator` | A simulated cluster with random faults | Violations of the application's invariants, as its clients see them |
//! | [`TestCluster`] | Real replicas in this process | Errors in the code that uses a client |

mod address;
mod cluster;
mod conformance;

pub use vsrlog_executor::state_machine::{answer_query, apply_request};

pub use address::find_free_address;
pub use cluster::{TEST_TIMEOUT, TestCluster, TestClusterError};
pub use conformance::{ConformanceError, Rule, check_conformance};
pub use vsrlog_client_core::workload::{Rng, Workload};
#[cfg(feature = "simulator")]
pub use vsrlog_sim::{SimulationError, simulate_application};
