//! Output that never blocks its producer. A thread writes the lines, and those that do not fit into its
//! queue are dropped and counted.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

const MAX_LINE_COUNT: usize = 4096;
/// How long a process that ends waits for the reader of its output.
pub(crate) const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Counts {
    unwritten_count: AtomicU64,
    dropped_count: AtomicU64,
}

/// Each call of [`Write::write`] on a reference to it is one line.
pub(crate) struct LineQueue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

impl LineQueue {
    /// Writes to a duplicate of `stream`, so that a blocked write holds no lock of the standard library.
    pub(crate) fn start_for_stream(stream: impl AsFd) -> io::Result<Self> {
        Self::start_thread(File::from(stream.as_fd().try_clone_to_owned()?))
    }

    fn start_thread(output: impl Write + Send + 'static) -> io::Result<Self> {
        let ((lines, receiver), counts) = (sync_channel(MAX_LINE_COUNT), Arc::<Counts>::default());
        let thread_counts = Arc::clone(&counts);
        let write = move || write_lines(&receiver, output, &thread_counts);
        std::thread::Builder::new().name("output".into()).spawn(write)?;
        Ok(Self { lines, counts })
    }

    pub(crate) fn push_line(&self, line: impl Into<Vec<u8>>) {
        self.counts.unwritten_count.fetch_add(1, Ordering::SeqCst);
        if self.lines.try_send(line.into()).is_err() {
            self.counts.dropped_count.fetch_add(1, Ordering::SeqCst);
            self.counts.unwritten_count.fetch_sub(1, Ordering::SeqCst);
        }
    }

    /// Returns the number of lines that found the queue full, or whose write failed.
    pub(crate) fn get_dropped_count(&self) -> u64 {
        self.counts.dropped_count.load(Ordering::SeqCst)
    }

    /// Waits for at most [`FLUSH_TIMEOUT`] until the queue is empty.
    pub(crate) fn flush_lines(&self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while self.counts.unwritten_count.load(Ordering::SeqCst) > 0 && Instant::now() < deadline {
            std::thread::sleep(FLUSH_POLL_INTERVAL);
        }
    }
}

impl Write for &LineQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reports the dropped lines whenever it has caught up.
fn write_lines(lines: &Receiver<Vec<u8>>, mut output: impl Write, counts: &Counts) {
    let mut reported_count = 0;
    for line in lines {
        if output.write_all(&line).is_err() {
            counts.dropped_count.fetch_add(1, Ordering::SeqCst);
        }
        let new_count = counts.dropped_count.load(Ordering::SeqCst) - reported_count;
        if new_count > 0 && counts.unwritten_count.load(Ordering::SeqCst) == 1 {
            let warning =
                format!("warning: dropped {new_count} lines while the output was blocked\n");
            reported_count += output.write_all(warning.as_bytes()).map_or(0, |()| new_count);
        }
        counts.unwritten_count.fetch_sub(1, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn lines_for_a_full_pipe_are_dropped_and_counted_and_the_others_keep_their_order() {
        const LINE_COUNT: u64 = 100_000;
        let (reader, writer) = io::pipe().unwrap();
        let queue = LineQueue::start_thread(writer).unwrap();

        (0..LINE_COUNT).for_each(|number| queue.push_line(format!("{number:0100}\n")));
        queue.flush_lines();
        let dropped_count = queue.get_dropped_count();
        drop(queue);

        let mut lines: Vec<_> = BufReader::new(reader).lines().map(Result::unwrap).collect();
        let warning = lines.pop().unwrap();
        assert!(warning.contains(&format!("dropped {dropped_count} lines")), "{warning}");
        assert!(lines.len() >= MAX_LINE_COUNT && lines.is_sorted());
        assert_eq!(lines.len() as u64 + dropped_count, LINE_COUNT);
    }
}
