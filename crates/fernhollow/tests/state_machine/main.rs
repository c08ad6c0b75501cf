//! Tests of the ledger through the `StateMachine` interface, without replication.

mod audit_log;
mod checkpoints;
#[expect(dead_code, reason = "the binary uses the other conversions")]
#[path = "../../src/commands/bench/conversion.rs"]
mod conversion;
mod crowded_ids;
mod deletion;
mod encoding;
mod first_format;
mod fixture;
mod history;
mod history_reads;
mod jobs;
mod late_ids;
mod linked;
mod packed_accounts;
mod past_writes;
mod payment_model;
mod payments;
mod reference;
mod request_check;
mod rules;
mod second_format;
mod simulation;
mod space;
mod staging;
mod statements;
mod steps;
mod store;
mod window;
mod write_times;
