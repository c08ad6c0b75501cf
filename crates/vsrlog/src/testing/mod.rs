//! Support for tests and local clusters.

mod address;

pub use address::find_free_address;
