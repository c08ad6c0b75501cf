//! Tests of the ledger through the `StateMachine` interface, without replication.

mod checkpoints;
mod encoding;
mod fixture;
mod reference;
mod rules;
mod steps;
mod store;
mod window;
