//! Tests of the public API on real loopback sockets and files.

mod client;
mod creation;
mod fatal_errors;
mod fixture;
mod replication;
mod startup;
