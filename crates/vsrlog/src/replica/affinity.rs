//! Gives the event loop a processor of its own (`network.pins_event_loop`).

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use vsrlog_format::types::ReplicaId;

use crate::config::ConfigError;

/// While this exists, the calling thread avoids one processor, and so do for good the threads that it starts.
pub(super) struct ReservedProcessor {
    pub(super) index: usize,
    previous_set: CpuSet,
}

impl ReservedProcessor {
    /// Replicas that may use the same processors reserve different ones.
    pub(super) fn reserve_for(replica: ReplicaId) -> Result<Self, ConfigError> {
        let to_error = |cause: String| {
            ConfigError::InvalidValue(format!("network.pins_event_loop is true, but {cause}"))
        };
        let previous_set = sched_getaffinity(None)
            .map_err(|error| to_error(format!("the processors are unknown: {error}")))?;
        let indexes: Vec<_> =
            (0..CpuSet::MAX_CPU).filter(|&cpu| previous_set.is_set(cpu)).collect();
        if indexes.len() < 2 {
            return Err(to_error("the process may use only one processor".into()));
        }
        let (index, mut other_set) = (indexes[replica.to_index() % indexes.len()], previous_set);
        other_set.unset(index);
        sched_setaffinity(None, &other_set)
            .map_err(|error| to_error(format!("processor {index} cannot be reserved: {error}")))?;
        Ok(Self { index, previous_set })
    }
}

impl Drop for ReservedProcessor {
    fn drop(&mut self) {
        set_affinity(&self.previous_set);
    }
}

pub(super) fn pin_current_thread(index: usize) {
    let mut set = CpuSet::new();
    set.set(index);
    set_affinity(&set);
}

/// This fails only if the process has meanwhile lost all processors of `set`.
fn set_affinity(set: &CpuSet) {
    if let Err(error) = sched_setaffinity(None, set) {
        tracing::warn!("cannot set the processors of a thread: {error}");
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    fn get_affinity() -> CpuSet {
        sched_getaffinity(None).unwrap()
    }

    #[test]
    fn only_the_pinned_thread_has_the_reserved_processor() {
        let initial_set = get_affinity();
        let reservation = ReservedProcessor::reserve_for(ReplicaId(1)).unwrap();
        let index = reservation.index;
        let other_set = thread::spawn(get_affinity).join().unwrap();
        let pinned_thread = thread::spawn(move || {
            pin_current_thread(index);
            (get_affinity(), ReservedProcessor::reserve_for(ReplicaId(0)).err())
        });
        let (pinned_set, error) = pinned_thread.join().unwrap();
        drop(reservation);

        assert!(!other_set.is_set(index) && other_set.count() + 1 == initial_set.count());
        assert!(pinned_set.is_set(index) && pinned_set.count() == 1);
        assert!(error.unwrap().to_string().contains("only one processor"));
        assert_eq!(get_affinity(), initial_set);
    }
}
