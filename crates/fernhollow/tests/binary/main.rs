//! Tests of the `fernhollow` binary and the typed client, with real processes on loopback.

mod bench;
mod commands;
mod errors;
mod failover;
mod fixture;
