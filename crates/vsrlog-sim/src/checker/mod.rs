//! The checkers. Each is incremental, sees every step, and panics on a violation.

pub(crate) mod bounds;
mod checkpoints;
pub(crate) mod epochs;
pub(crate) mod health;
pub(crate) mod history;
pub(crate) mod log;
pub(crate) mod promises;
pub(crate) mod protocol;
mod reconfiguration;
mod restart;
pub(crate) mod segments;
mod sessions;
#[cfg(test)]
mod tests;
pub(crate) mod timestamps;
