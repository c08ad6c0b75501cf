//! The checkpoints of vsrlog, and the history of immutable segments to which they refer, with its archive.
//!
//! The crate does its I/O through traits, and starts no threads.

#![forbid(unsafe_code)]

pub mod checkpoint;
pub mod history_store;
