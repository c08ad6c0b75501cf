//! Tests of the `vsrlog` binary, and with it of the operator commands, with real processes on loopback.

mod archive;
mod archive_fixture;
mod archive_identity;
mod archive_status;
mod backup;
mod backup_faults;
mod backup_history;
mod backup_store;
mod blocked_output;
mod bootstrap;
mod certificates;
mod clock_fixture;
mod clocks;
mod damage;
mod damage_relay;
mod deployment;
mod disk_fixture;
mod documentation;
mod encryption;
mod fixture;
mod flooder;
mod flooding;
mod full_disk;
#[expect(dead_code, reason = "the tests use only its state machine")]
#[path = "../../examples/job_queue.rs"]
mod job_queue;
mod kubernetes;
mod log_fixture;
mod lost_quorum;
mod member;
mod migration_fixture;
mod monitoring;
mod positions;
mod prometheus;
mod records;
mod release_fixture;
mod releases;
mod roles;
mod secrets;
mod sole_voter;
mod store_fixture;
mod suspension;
mod upgrade;
mod verify;
mod watchdog;

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_vsrlog");
