//! The parts into which `restore` faults divide a run. Each has a cluster of its own. Scenario time
//! stands still between them, so one schedule and one time axis cover them all.

use std::time::Duration;

use super::{Fault, FaultKind, Scenario};

/// Times count from the start of the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Phase {
    pub(crate) index: usize,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    pub(crate) is_last: bool,
}

impl Scenario {
    pub(crate) fn list_phases(&self) -> Vec<Phase> {
        let restores = self.faults.iter().filter(|fault| fault.kind == FaultKind::Restore);
        let mut ends: Vec<_> =
            restores.flat_map(Fault::get_start_times_s).map(|at_s| self.get_offset(at_s)).collect();
        ends.sort();
        ends.push(self.get_load_duration());
        let create_phase = |(index, &end): (usize, _)| Phase {
            index,
            start: index.checked_sub(1).map_or(Duration::ZERO, |previous| ends[previous]),
            end,
            is_last: index + 1 == ends.len(),
        };
        ends.iter().enumerate().map(create_phase).collect()
    }

    /// Returns each fault that starts in `phase` with its start time, apart from the restores.
    pub(crate) fn iter_occurrences(&self, phase: Phase) -> impl Iterator<Item = (&Fault, f64)> {
        let faults = self.faults.iter().filter(|fault| fault.kind != FaultKind::Restore);
        let occurrences =
            faults.flat_map(|fault| fault.get_start_times_s().map(move |at_s| (fault, at_s)));
        occurrences.filter(move |&(_, at_s)| {
            let offset = self.get_offset(at_s);
            offset >= phase.start && (offset < phase.end || phase.is_last)
        })
    }

    /// Converts seconds after the warm-up to the time since its start.
    pub(crate) fn get_offset(&self, at_s: f64) -> Duration {
        Duration::from_secs_f64(self.warmup_s + at_s)
    }
}
