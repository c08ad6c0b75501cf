//! Tests of the `fernhollow` binary and the typed client, with real processes on loopback.

mod access;
mod address_space;
mod backup;
mod bench;
mod bootstrap;
#[path = "../../../vsrlog-cli/tests/binary/clock_fixture.rs"]
mod clock_fixture;
mod clocks;
mod commands;
#[path = "../../../vsrlog-cli/tests/binary/disk_fixture.rs"]
mod disk_fixture;
mod disk_format;
mod errors;
mod failover;
mod far_region;
#[path = "../../../vsrlog-cli/tests/binary/fixture.rs"]
mod fixture;
mod full_disk;
mod groups;
mod history;
mod import;
mod import_files;
mod import_history;
mod import_model;
mod import_repetitions;
mod ledger_fixture;
mod lost_history;
#[path = "../../../vsrlog-cli/tests/binary/migration_fixture.rs"]
mod migration_fixture;
mod payments;
mod pending_import;
mod positions;
#[path = "../../../vsrlog-cli/tests/binary/release_fixture.rs"]
mod release_fixture;
mod releases;
mod resource_limits;
mod restarts;
#[expect(dead_code, reason = "the tests do not call its main function")]
#[path = "../../examples/two_ledgers.rs"]
mod two_ledgers;

const PROGRAM_PATH: &str = env!("CARGO_BIN_EXE_fernhollow");
