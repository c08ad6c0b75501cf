//! The types that cross the interface. They are little-endian and have no padding, and a field named `reserved` is zero.
//!
//! The generator parses these files, so they declare their types without macros, and their constants as literals.

pub mod call;
pub mod ledger;
pub mod log;
pub mod statement;
