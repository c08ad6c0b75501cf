//! Slow and stalled disks. The replica process wraps its [`Disk`] in a [`DelayedDisk`], and the
//! runner sets the delay by writing lines to the process's standard input.

use std::io::{self, BufRead};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::{Duration, Instant};

use vsrlog::storage::{Block, Disk};

/// The delay that stands for a stall.
pub(crate) const STALL: Duration = Duration::from_secs(1 << 30);

/// Returns the line that sets the delay of a [`DelayedDisk`].
pub(crate) fn format_delay_line(delay: Duration) -> String {
    delay.as_millis().to_string()
}

#[derive(Default)]
struct Delay {
    duration: Mutex<Duration>,
    changed: Condvar,
}

impl Delay {
    fn set_duration(&self, duration: Duration) {
        *self.duration.lock().unwrap_or_else(PoisonError::into_inner) = duration;
        self.changed.notify_all();
    }

    /// Blocks for the current duration. A change also applies to calls that are already blocked.
    fn wait_for_duration(&self) {
        let start = Instant::now();
        let mut duration = self.duration.lock().unwrap_or_else(PoisonError::into_inner);
        while start.elapsed() < *duration {
            let remaining = duration.saturating_sub(start.elapsed());
            let result = self.changed.wait_timeout(duration, remaining);
            duration = result.unwrap_or_else(PoisonError::into_inner).0;
        }
    }
}

/// A [`Disk`] that delays each synchronous write.
pub struct DelayedDisk<D> {
    inner: D,
    delay: Arc<Delay>,
}

impl<D: Disk> DelayedDisk<D> {
    /// Wraps `inner`, and starts a thread that reads delays in milliseconds from standard input.
    pub fn follow_standard_input(inner: D) -> Self {
        let delay = Arc::new(Delay::default());
        let disk = Self { inner, delay: Arc::clone(&delay) };
        std::thread::spawn(move || {
            for line in io::stdin().lock().lines().map_while(Result::ok) {
                match line.parse() {
                    Ok(milliseconds) => delay.set_duration(Duration::from_millis(milliseconds)),
                    Err(error) => eprintln!("ignoring the disk delay {line:?}: {error}"),
                }
            }
        });
        disk
    }
}

impl<D: Disk> Disk for DelayedDisk<D> {
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn get_block_count(&self, name: &str) -> io::Result<u64> {
        self.inner.get_block_count(name)
    }

    fn count_allocated_blocks(&self, name: &str) -> io::Result<u64> {
        self.inner.count_allocated_blocks(name)
    }

    fn allocate_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.allocate_file(name, block_count)
    }

    fn extend_file(&self, name: &str, block_count: u64) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.extend_file(name, block_count)
    }

    fn read_blocks(&self, name: &str, first_block: u64, blocks: &mut [Block]) -> io::Result<()> {
        self.inner.read_blocks(name, first_block, blocks)
    }

    fn write_blocks(&self, name: &str, first_block: u64, blocks: &[Block]) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.write_blocks(name, first_block, blocks)
    }

    fn write_unsynced_blocks(
        &self,
        name: &str,
        first_block: u64,
        blocks: &[Block],
    ) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.write_unsynced_blocks(name, first_block, blocks)
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.link_file(name, new_name)
    }

    fn count_links(&self, name: &str) -> io::Result<u64> {
        self.inner.count_links(name)
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.rename_file(name, new_name)
    }

    fn delete_file(&self, name: &str) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.delete_file(name)
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.sync_file(name)
    }

    fn check_files(&self) -> io::Result<()> {
        self.inner.check_files()
    }

    fn sync_all_files(&self) -> io::Result<()> {
        self.inner.sync_all_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.delay.wait_for_duration();
        self.inner.sync_directory()
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_storage::memory_disk::MemoryDisk;

    use super::*;

    #[test]
    fn stalled_write_takes_effect_only_after_the_stall_ends() {
        let disk = DelayedDisk { inner: MemoryDisk::new(1), delay: Arc::default() };
        disk.allocate_file("file", 1).unwrap();
        let is_written = || {
            let mut blocks = Block::allocate_zeroed(1);
            disk.read_blocks("file", 0, &mut blocks).unwrap();
            !blocks[0].is_zero()
        };
        disk.delay.set_duration(STALL);
        let was_written_during_stall = std::thread::scope(|scope| {
            scope.spawn(|| disk.write_blocks("file", 0, &[Block([1; _])]).unwrap());
            std::thread::sleep(Duration::from_millis(50));
            let was_written = is_written();
            disk.delay.set_duration(Duration::ZERO);
            was_written
        });
        assert!(!was_written_during_stall);
        assert!(is_written());
    }
}
