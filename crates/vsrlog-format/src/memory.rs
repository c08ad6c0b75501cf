//! How a state machine describes its use of memory, so that the primary admits only what every replica can hold.

use std::panic::catch_unwind;

use serde::{Deserialize, Serialize};

use crate::entry::{ENTRY_HEADER_SIZE, EntryKind, RESTRICTED_REQUEST_OFFSET};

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
    /// What the primary does with it if `state_bytes` do not fit.
    pub limit_policy: LimitPolicy,
}

/// What the primary does with a request by which the state would exceed [`MemoryBudget::max_state_bytes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LimitPolicy {
    /// `apply` receives the empty request, with `ApplyContext::exceeds_memory_limit`.
    #[default]
    Refuse,
    /// `apply` receives the request with that flag, and must execute only the parts that do not enlarge the state. A
    /// request of nearly the maximum size is refused instead.
    Restrict,
    /// The request is refused only if it exceeds [`MemoryBudget::reserve_bytes`] too.
    UseReserve,
}

/// A replica's use of the memory for its state machine's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryStatus {
    /// [`MemoryBudget::state_bytes`].
    pub state_bytes: u64,
    /// [`MemoryBudget::max_state_bytes`].
    pub max_state_bytes: u64,
    /// Whether the last request that it has refused for lack of memory, as the primary, would still not fit.
    pub is_refusing: bool,
    /// The requests that it has refused or restricted for lack of memory since it became the primary.
    pub refusal_count: u64,
}

impl MemoryStatus {
    /// Returns whether the state takes over 90% of its limit.
    pub fn is_almost_full(&self) -> bool {
        is_almost_full(self.state_bytes, self.max_state_bytes)
    }
}

fn is_almost_full(state_bytes: u64, max_state_bytes: u64) -> bool {
    state_bytes > max_state_bytes / 10 * 9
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
    /// By how much requests with [`LimitPolicy::UseReserve`] may exceed that.
    pub reserve_bytes: u64,
}

impl MemoryBudget {
    /// The budget of a replica without a limit.
    pub const UNLIMITED: Self = Self {
        max_unsaved_bytes: u64::MAX,
        uncaptured_bytes: 0,
        state_bytes: 0,
        max_state_bytes: u64::MAX,
        reserve_bytes: 0,
    };

    /// Returns whether the state takes over 90% of its limit.
    pub fn is_almost_full(&self) -> bool {
        is_almost_full(self.state_bytes, self.max_state_bytes)
    }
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
            EntryKind::RefusedRequest if body.len() > RESTRICTED_REQUEST_OFFSET => {
                let request = &body[RESTRICTED_REQUEST_OFFSET..];
                RequestMemory { state_bytes: 0, ..self.estimate_entry(EntryKind::Request, request) }
            }
            _ => RequestMemory::default(),
        }
    }

    /// Returns the size that an entry counts toward the checkpoint interval. Sums of those cannot overflow.
    pub fn count_interval_bytes(self, kind: EntryKind, body: &[u8]) -> usize {
        let bytes = self.estimate_entry(kind, body).unsaved_bytes / UNSAVED_BYTES_PER_ENTRY_BYTE;
        (ENTRY_HEADER_SIZE + body.len()).max(bytes.min(u32::MAX.into()) as usize)
    }
}
