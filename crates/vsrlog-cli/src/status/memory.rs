//! What `status` says about the memory of the state.

use vsrlog::status::MemoryStatus;
use vsrlog::{ReplicaStatus, Role};

use crate::output::format_mib;

fn format_use(memory: MemoryStatus) -> String {
    format!("{} of {}", format_mib(memory.state_bytes), format_mib(memory.max_state_bytes))
}

/// Returns one line about the replica with the lowest limit, if the state machine has any.
pub(super) fn format_summary<'a>(statuses: impl Iterator<Item = &'a ReplicaStatus>) -> String {
    let memories = statuses.filter_map(|status| Some((status.id, status.memory?)));
    let smallest = memories.min_by_key(|(_, memory)| memory.max_state_bytes);
    smallest.map_or(String::new(), |(id, memory)| {
        format!(
            "the state takes {} on replica {id}, which has the least memory\n",
            format_use(memory)
        )
    })
}

pub(super) fn find_warning(memory: MemoryStatus) -> Option<String> {
    (memory.is_almost_full())
        .then(|| format!("warning: its state takes {} of memory", format_use(memory)))
}

/// Returns the error of a cluster whose primary refuses requests for lack of memory.
pub(super) fn find_error(statuses: &[&ReplicaStatus]) -> Option<String> {
    let is_refusing = |status: &&ReplicaStatus| {
        status.role == Role::Primary && status.memory.is_some_and(|memory| memory.is_refusing)
    };
    statuses.iter().any(is_refusing).then(|| {
        "the cluster refuses requests that enlarge its state, because a voter has reached its memory limit; \
         raise that limit and restart the voter"
            .to_owned()
    })
}
