//! Tells Linux which threads may interrupt which.
//!
//! A thread that wakes on a busy core waits for the rest of the running thread's time slice, until
//! the next timer tick: up to 7 ms, whatever the nice values. It preempts at once only if its own
//! slice is shorter. Any thread may choose its slice since Linux 6.12, without a change to its share
//! of the CPU; earlier kernels ignore the value. See `journal/time-slices.md`.

#![allow(unsafe_code)]

use std::io;
use std::time::Duration;

const BACKGROUND_NICE_INCREMENT: i32 = 10;
const MAX_NICE: i32 = 19;

/// How urgently a thread needs a core. Each class preempts those with a longer time slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadClass {
    /// Runs for microseconds at a time. Threads without a class are in this one, including the
    /// kernel's workers that complete a sync.
    Interactive,
    /// Runs for milliseconds at a time.
    Compute,
    /// Runs for seconds at a time. Commits or a recovery wait for it if it falls behind, so it has the usual share of
    /// a contended core. An unprivileged thread could not lower its nice value at that point.
    Bulk,
    /// No request waits for it. It also gets a tenth of the usual share of a contended core.
    Background,
}

impl ThreadClass {
    /// Puts the calling thread, and the threads that it starts, in this class. A thread with another
    /// scheduling policy than the default is left as it is.
    pub fn assign_current_thread(self) {
        if let Err(error) = self.set_attributes() {
            tracing::debug!("cannot put a thread in the class {self:?}: {error}");
        }
    }

    /// Zero selects the kernel's default, which is 0.7 to 3 ms, depending on the number of cores.
    fn get_time_slice(self) -> Duration {
        match self {
            Self::Interactive => Duration::ZERO,
            Self::Compute => Duration::from_millis(4),
            Self::Bulk | Self::Background => Duration::from_millis(5),
        }
    }

    fn set_attributes(self) -> io::Result<()> {
        let mut attributes = read_attributes()?;
        if attributes.sched_policy != libc::SCHED_OTHER as u32 {
            return Ok(());
        }
        attributes.sched_runtime = self.get_time_slice().as_nanos() as u64;
        if self == Self::Background {
            attributes.sched_nice = MAX_NICE.min(attributes.sched_nice + BACKGROUND_NICE_INCREMENT);
        }
        // SAFETY: the kernel reads `attributes.size` bytes, which it set to at most the struct's size.
        check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
    }
}

fn read_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: the struct holds only integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes.
    let result = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) };
    check_result(result).map(|()| attributes)
}

fn check_result(result: libc::c_long) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn class_sets_the_slice_and_the_nice_value_of_one_thread() {
        let initial = read_attributes().unwrap();
        for (class, nice_increment) in
            [(ThreadClass::Compute, 0), (ThreadClass::Bulk, 0), (ThreadClass::Background, 10)]
        {
            let assign_class = move || class.set_attributes().and_then(|()| read_attributes());
            let attributes = std::thread::spawn(assign_class).join().unwrap().unwrap();
            assert_eq!(attributes.sched_nice, (initial.sched_nice + nice_increment).min(19));
            // A kernel without custom slices reports zero.
            if initial.sched_runtime > 0 {
                assert_eq!(Duration::from_nanos(attributes.sched_runtime), class.get_time_slice());
            }
        }
        let last = read_attributes().unwrap();
        assert_eq!(
            (last.sched_nice, last.sched_runtime),
            (initial.sched_nice, initial.sched_runtime)
        );
    }
}
