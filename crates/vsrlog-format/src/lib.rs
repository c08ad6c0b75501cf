//! What vsrlog sends and stores: identifiers, log entries, messages, memberships, the session table, and the
//! operations that the protocol requests from storage.

#![forbid(unsafe_code)]

#[cfg(target_endian = "big")]
compile_error!("the wire and disk formats are the little-endian memory layouts of their types");

pub mod access;
pub mod chunk;
pub mod digest;
pub mod entry;
pub mod execution;
pub mod far_region;
pub mod format;
pub mod history;
pub mod history_summary;
pub mod legacy_results;
pub mod load;
pub mod membership_encoding;
pub mod memory;
pub mod message;
pub mod op_gaps;
pub mod operator;
pub mod quorum;
pub mod recent_bytes;
pub mod restart_record;
pub mod rollback_tolerance;
pub mod route;
pub mod session;
pub mod stage_records;
pub mod storage;
pub mod timeline;
pub mod types;
