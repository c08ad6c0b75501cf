//! The cores of each role.

use rustix::thread::CpuSet;

/// With fewer cores, the roles would share them anyway.
pub(super) const MIN_CORE_COUNT: usize = 4;
/// One more core separates the third helper and sender from the others.
pub(super) const MAX_CORE_COUNT: usize = 5;

const EVENT_LOOP_INDEX: usize = 0;
const APPLY_INDEX: usize = 1;
const LOG_WRITER_INDEX: usize = 2;
const FIRST_SPARE_INDEX: usize = 3;

/// What a thread does for a replica, which decides its cores. Threads of one role with different numbers get different
/// cores, as far as there are enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum CoreRole {
    /// Runs the protocol.
    EventLoop,
    /// Runs the state machine.
    Apply,
    /// Writes and syncs the log.
    LogWriter,
    /// Serves the connections of clients.
    ClientNetwork(usize),
    /// Encrypts and sends a large message for the event loop.
    Sender(usize),
    /// Works on a request in parallel with the apply thread, which can also do without it.
    Helper(usize),
    /// Does work that no request waits for. It avoids the cores of the event loop, the apply thread and the log writer.
    Background,
}

/// The cores that a process has selected for its roles.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Layout {
    /// At least [`MIN_CORE_COUNT`].
    pub(super) cores: Vec<usize>,
}

impl Layout {
    /// Returns the part of `allowed_cores` on which a thread with `role` runs.
    pub(super) fn select_cores(&self, role: CoreRole, allowed_cores: &CpuSet) -> CpuSet {
        let spare_indexes = FIRST_SPARE_INDEX..self.cores.len();
        let index = match role {
            CoreRole::EventLoop => EVENT_LOOP_INDEX,
            CoreRole::Apply => APPLY_INDEX,
            CoreRole::LogWriter => LOG_WRITER_INDEX,
            CoreRole::ClientNetwork(number) => {
                select_cyclically(LOG_WRITER_INDEX..self.cores.len(), number)
            }
            CoreRole::Helper(number) => {
                select_cyclically(spare_indexes.chain([LOG_WRITER_INDEX]), number)
            }
            // A request is sent before it is applied, and a sender is brief.
            CoreRole::Sender(number) => {
                select_cyclically(spare_indexes.chain([LOG_WRITER_INDEX, APPLY_INDEX]), number)
            }
            CoreRole::Background => {
                let mut set = *allowed_cores;
                self.cores[..FIRST_SPARE_INDEX].iter().for_each(|&core| set.unset(core));
                return set;
            }
        };
        let mut set = CpuSet::new();
        set.set(self.cores[index]);
        set
    }
}

fn select_cyclically(indexes: impl Iterator<Item = usize> + Clone, number: usize) -> usize {
    indexes.cycle().nth(number).expect("a layout has a spare core")
}

pub(super) fn list_cores(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_role_cores(cores: &[usize], allowed_count: usize, role: CoreRole) -> Vec<usize> {
        let mut allowed_cores = CpuSet::new();
        (0..allowed_count).for_each(|core| allowed_cores.set(core));
        list_cores(&Layout { cores: cores.to_vec() }.select_cores(role, &allowed_cores))
    }

    #[test]
    fn no_thread_that_computes_shares_the_core_of_the_loop_or_the_apply_thread() {
        let list = |role| list_role_cores(&[3, 2, 1, 0], 4, role);
        let roles = [CoreRole::EventLoop, CoreRole::Apply, CoreRole::LogWriter];
        assert_eq!(roles.map(list), [[3], [2], [1]]);
        assert_eq!([0, 1, 2].map(CoreRole::Helper).map(list), [[0], [1], [0]]);
        assert_eq!([0, 1, 2].map(CoreRole::ClientNetwork).map(list), [[1], [0], [1]]);
        assert_eq!([0, 1, 2, 3].map(CoreRole::Sender).map(list), [[0], [1], [2], [0]]);
        assert_eq!(list(CoreRole::Background), [0]);
    }

    #[test]
    fn fifth_core_goes_to_a_helper_and_all_further_ones_to_background_threads() {
        let list = |role| list_role_cores(&[7, 6, 5, 4, 3], 8, role);
        assert_eq!([0, 1, 2].map(CoreRole::Helper).map(list), [[4], [3], [5]]);
        assert_eq!(list(CoreRole::Background), [0, 1, 2, 3, 4]);
    }
}
