//! Tests of the ledger through the `StateMachine` interface, without replication.

mod encoding;
mod fixture;
mod reference;
mod rules;
mod window;
