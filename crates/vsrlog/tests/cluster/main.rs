//! Tests of the public API on real loopback sockets and files.

mod blob_store;
mod checkpoints;
mod client;
mod coalescer;
mod creation;
mod data_directories;
mod deferred_reads;
mod determinism;
mod embedding;
mod fatal_errors;
mod fixture;
mod fork;
mod handover;
mod history;
mod local_reads;
mod membership;
mod plain_log;
mod positions;
mod readiness;
mod relay;
mod replication;
mod roles;
mod snapshot_failures;
mod startup;
mod typed;
mod typed_state;
