//! The name and the versions of the replicated state.

pub(crate) const NAME: &str = "fernhollow";

/// The [format](vsrlog::ApplyContext::format) of the entries and checkpoints of release 0.1.0.
pub(crate) const FIRST_FORMAT: u32 = 1;
/// From this format on, a checkpoint frees what has just left the id window.
pub(crate) const FOURTH_FORMAT: u32 = 4;
/// From this format on, the ledger stores the times of all writes and the results of unfinished deletions, and keeps
/// ids resident that are far above the window.
pub(crate) const FIFTH_FORMAT: u32 = 5;
/// From this format on, the index has wide hashes for the ids of crowded milliseconds.
pub(crate) const SIXTH_FORMAT: u32 = 6;
/// From this format on, the rules of [`THIRD_VERSION`] hold whichever version is active.
pub(crate) const SEVENTH_FORMAT: u32 = 7;

/// The [version](vsrlog::ApplyContext::version) from which a batch of transfers and a change of the limits can have a guard.
pub(crate) const SECOND_VERSION: u32 = 2;
/// From this version on, exceeding or raising the limit of an account needs its consent or an operator.
pub(crate) const THIRD_VERSION: u32 = 3;
