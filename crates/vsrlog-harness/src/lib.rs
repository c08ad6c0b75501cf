//! The process launcher, network emulator and scenario runner of vsrlog.
//!
//! [`runner::run_scenario`] ties the modules together. It reads a [`scenario`], starts replicas with
//! the [`launcher`] behind the [`emulator`], sends the load through a [`driver`], has the
//! [`verifier`] check the [`records`] of the run, and returns a [`report`].

pub mod driver;
pub mod emulator;
mod faults;
pub mod injector;
pub mod launcher;
pub mod link;
mod load;
mod metrics;
mod monitor;
mod placement;
pub mod plot;
mod processors;
pub mod records;
pub mod report;
pub mod runner;
pub mod scenario;
mod small_file_system;
pub mod verifier;

pub use faults::NEXT_VERSION_ARGUMENT;
pub use injector::DelayedDisk;
pub use load::{Arrival, Schedule};
pub use small_file_system::SmallFileSystem;
