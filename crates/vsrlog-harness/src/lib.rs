//! The process launcher, network emulator and scenario runner of vsrlog.

pub mod emulator;
pub mod launcher;
pub mod records;
pub mod verifier;
