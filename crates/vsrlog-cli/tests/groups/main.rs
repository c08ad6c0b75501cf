//! Tests of deployments with a catalog, through the library and through the `vsrlog` binary.

mod commands;
#[expect(dead_code, reason = "these tests create no cluster")]
#[path = "../binary/fixture.rs"]
mod fixture;
mod library;
mod load;

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_vsrlog");
