//! How a state machine describes its use of memory, so that the primary admits only what every replica can hold.

use std::panic::catch_unwind;

use crate::entry::{ENTRY_HEADER_SIZE, EntryKind};

/// Until it is saved, an entry is assumed to take this multiple of its size in memory.
pub const UNSAVED_BYTES_PER_ENTRY_BYTE: u64 = 2;

/// The most memory that a request takes. See
/// `StateMachine::estimate_request_memory`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestMemory {
    /// What it takes until a checkpoint holds it. If half of this exceeds the size of its entry, that half counts
    /// toward the checkpoint interval instead.
    pub unsaved_bytes: u64,
    /// What it adds to [`MemoryBudget::state_bytes`].
    pub state_bytes: u64,
}

/// How a state machine divides its memory. See `StateMachine::fit_memory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryBudget {
    /// The memory for requests that no finished checkpoint holds. The cluster checkpoints often enough for the lowest
    /// value of any member.
    pub max_unsaved_bytes: u64,
    /// The measured counterpart of [`RequestMemory::unsaved_bytes`], for all requests and timers since the last `capture`.
    /// If it exceeds the sum of their estimates, it counts toward the checkpoint interval instead. It may be zero.
    pub uncaptured_bytes: u64,
    /// The memory that no checkpoint frees. It should be equal on replicas with the same state.
    pub state_bytes: u64,
    /// The primary refuses a request that would raise `state_bytes` above the lowest value of any linked voter.
    pub max_state_bytes: u64,
}

impl MemoryBudget {
    /// The budget of a replica without a limit.
    pub const UNLIMITED: Self = Self {
        max_unsaved_bytes: u64::MAX,
        uncaptured_bytes: 0,
        state_bytes: 0,
        max_state_bytes: u64::MAX,
    };
}

/// `StateMachine::estimate_request_memory`.
#[derive(Clone, Copy, Debug)]
pub struct MemoryEstimator(pub fn(&[u8]) -> RequestMemory);

impl Default for MemoryEstimator {
    fn default() -> Self {
        Self(|_| RequestMemory::default())
    }
}

impl MemoryEstimator {
    /// Returns the estimate for an entry, which is zero if the function panics.
    pub fn estimate_entry(self, kind: EntryKind, body: &[u8]) -> RequestMemory {
        match kind {
            EntryKind::Request => catch_unwind(|| self.0(body)).unwrap_or_default(),
            _ => RequestMemory::default(),
        }
    }

    /// Returns the size that an entry counts toward the checkpoint interval. Sums of those cannot overflow.
    pub fn count_interval_bytes(self, kind: EntryKind, body: &[u8]) -> usize {
        let bytes = self.estimate_entry(kind, body).unsaved_bytes / UNSAVED_BYTES_PER_ENTRY_BYTE;
        (ENTRY_HEADER_SIZE + body.len()).max(bytes.min(u32::MAX.into()) as usize)
    }
}
