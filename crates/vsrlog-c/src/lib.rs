//! The C interface to the clients of the plain log and of the ledger. The Go and Java packages are built on it.
//!
//! A client is one session. Any thread starts calls with [`vsrlog_start_call`], and each call has exactly one
//! [`Completion`], which [`vsrlog_wait_for_completion`] returns. The library never calls back into its caller.
//!
//! `cargo run -p vsrlog-c --example generate` writes `include/vsrlog.h`, and the Go and Java forms of [`types`].

mod access;
mod client;
mod errors;
mod exports;
mod ledger;
mod log;
mod message;
mod operation;
mod session;
mod statement;
pub mod types;

pub use client::Client;
pub use exports::*;
pub use operation::Operation;
pub use types::call::Completion;
