//! A replicated double-entry payments ledger on [`vsrlog`].
//!
//! [`Ledger`] is the state machine that each replica runs, and [`LedgerClient`] calls it.
//! `docs/ledger.md` specifies the records, requests and results.

mod client;
mod decisions;
mod ids;
mod ledger;
mod records;
mod results;
mod table;
pub mod wire;

pub use client::{
    BatchReply, DeletionOutcome, LedgerClient, LedgerError, SummaryReply, TransferExport,
    WriteBatch,
};
pub use decisions::{ExportedTransfer, LostFields, TransferState};
pub use ids::generate_transfer_id;
pub use ledger::{Ledger, LedgerLimits};
pub use records::{Account, AccountState, Summary, Transfer, compose_transfer_id, get_id_time_ms};
pub use results::{AccountResult, Refusal, TransferResult};
pub use wire::MAX_BATCH_SIZE;
pub use wire::history::DeletionBound;
