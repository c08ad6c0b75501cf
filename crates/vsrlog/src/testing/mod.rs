//! Support for tests and local clusters.

mod address;
mod cluster;

pub use address::find_free_address;
pub use cluster::{TEST_TIMEOUT, TestCluster, TestClusterError};
