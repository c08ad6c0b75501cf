//! Divides a replica's memory between the library's buffers and the state machine. `journal/memory-limits.md` has
//! the figures.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use vsrlog_core::ProtocolConfig;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::entry::MAX_PAYLOAD_SIZE;
use vsrlog_format::memory::MemoryBudget;
use vsrlog_format::types::ReplicaId;
use vsrlog_transport::{NetworkOptions, read_memory_limit, read_resident_bytes, trim_system_heap};

/// The program, stacks, queues, connections and the segments that a checkpoint is writing.
const BASE_BYTES: u64 = 256 << 20;
/// The memory for copies of chunks that the state machine has not pinned.
const MAX_CHUNK_COPY_BYTES: u64 = 128 << 20;
/// Corresponds to a checkpoint interval of 4 MiB. Below it, one member could stall the cluster with checkpoints.
const MIN_UNSAVED_BYTES: u64 = 24 << 20;

const IDLE_RELEASE_INTERVAL: Duration = Duration::from_secs(20);
/// A release locks the allocator's heaps, and its pages must be faulted in again, so a busier node omits it.
const MAX_IDLE_CORE_COUNT: f64 = 0.4;

static RELEASE_HOOK: OnceLock<fn()> = OnceLock::new();

/// Returns the memory limit in bytes of a replica with `config` in this process: `storage.memory_limit_mib`, or else the
/// limit of its control group or the memory of its machine.
pub fn find_memory_limit(config: &crate::Config) -> Option<u64> {
    (config.storage.memory_limit_mib.map(|limit_mib| limit_mib << 20)).or_else(read_memory_limit)
}

/// Sets the function that makes the global allocator return its free memory to the kernel. Replicas call it on a
/// background thread while the process is near their memory limit, and so does an idle node. Only the first call has an effect.
pub fn set_memory_release_hook(hook: fn()) {
    RELEASE_HOOK.get_or_init(|| hook);
}

/// Released memory must be faulted in again, so the allocator keeps it while the process is below 7/8 of `limit_bytes`.
pub(super) fn release_memory_near_limit(limit_bytes: u64) {
    if let Some(release_memory) = RELEASE_HOOK.get()
        && read_resident_bytes().is_some_and(|bytes| bytes > limit_bytes / 8 * 7)
    {
        release_memory();
    }
}

/// Makes an idle node return the memory that bursts of its groups have left in the allocator.
pub(super) struct IdleRelease {
    /// The start of the current interval, and the processor time of the process then.
    start: (Instant, Duration),
}

impl IdleRelease {
    pub(super) fn new() -> Self {
        let processor_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { start: (Instant::now(), processor_time) }
    }

    pub(super) fn release_memory_if_due(&mut self) {
        let duration = self.start.0.elapsed();
        if duration >= IDLE_RELEASE_INTERVAL {
            let (_, previous_time) = std::mem::replace(self, Self::new()).start;
            if self.start.1.saturating_sub(previous_time).div_duration_f64(duration)
                < MAX_IDLE_CORE_COUNT
            {
                RELEASE_HOOK.get().copied().unwrap_or(trim_system_heap)();
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct MemoryPlan {
    pub(super) chunk_copy_bytes: u64,
    /// See [`NetworkOptions::client_buffer_size`].
    pub(super) client_buffer_bytes: usize,
    state_machine_bytes: u64,
    budget: MemoryBudget,
}

impl MemoryPlan {
    /// Lowers the buffers of `protocol` to their shares of `limit_bytes`. The defaults fit from 5 GiB on.
    ///
    /// `max_queue_bytes` must be equal on all replicas, and `max_retained_reply_bytes` affects results, so both stay.
    pub(super) fn new(limit_bytes: u64, protocol: &mut ProtocolConfig) -> Self {
        protocol.max_pipeline_bytes = protocol.max_pipeline_bytes.min((limit_bytes / 20) as usize);
        protocol.log_cache_bytes = protocol.log_cache_bytes.min((limit_bytes / 80) as usize);
        let chunk_copy_bytes = MAX_CHUNK_COPY_BYTES.min(limit_bytes / 40);
        let client_buffer_bytes = ((limit_bytes / 80) as usize)
            .clamp(MAX_PAYLOAD_SIZE, NetworkOptions::default().client_buffer_size);
        let library_bytes = BASE_BYTES.min(limit_bytes / 3)
            + (protocol.max_pipeline_bytes + protocol.log_cache_bytes + client_buffer_bytes) as u64
            + chunk_copy_bytes;
        let state_machine_bytes = limit_bytes.saturating_sub(library_bytes);
        Self {
            chunk_copy_bytes,
            client_buffer_bytes,
            state_machine_bytes,
            budget: MemoryBudget::UNLIMITED,
        }
    }

    /// Gives `state_machine` its share, and returns its budget if that has changed.
    pub(super) fn update_budget(
        &mut self,
        replica: ReplicaId,
        state_machine: &mut impl StateMachine,
    ) -> Option<MemoryBudget> {
        let mut budget = state_machine.fit_memory(self.state_machine_bytes);
        budget.max_unsaved_bytes = budget.max_unsaved_bytes.max(MIN_UNSAVED_BYTES);
        let previous = std::mem::replace(&mut self.budget, budget);
        if budget.is_almost_full() && !previous.is_almost_full() {
            let (state_mib, max_state_mib) =
                (budget.state_bytes >> 20, budget.max_state_bytes >> 20);
            let message =
                "the state is near the memory limit, where requests that enlarge it are refused";
            tracing::warn!(replica = replica.0, state_mib, max_state_mib, "{message}");
        }
        (budget != previous).then_some(budget)
    }
}
