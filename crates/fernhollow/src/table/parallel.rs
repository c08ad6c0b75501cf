//! Divides a bulk load among as many threads as the process may start.

use std::num::NonZero;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, Scope};

/// More threads would only wait for the disk and for memory.
const MAX_THREAD_COUNT: usize = 16;

/// Starts `run` on a thread of `scope`, and returns a function that waits for its result. If the thread cannot start,
/// that function calls `run` itself.
pub(crate) fn start_or_defer<'scope, T: Send + 'scope, F: FnOnce() -> T + Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    run: F,
) -> impl FnOnce() -> T + use<'scope, T, F> {
    let (sender, receiver) = crossbeam_channel::bounded::<F>(1);
    sender.send(run).expect("the receiver exists");
    let run_once = move || receiver.recv().expect("only one thread takes the function")();
    let thread = thread::Builder::new().spawn_scoped(scope, run_once.clone());
    move || {
        thread.map_or_else(|_| run_once(), |handle| handle.join().expect("a load thread panicked"))
    }
}

/// Returns `run` of each index below `count`, or the error of the lowest index that has one. Each
/// thread passes it a buffer of its own.
pub(crate) fn run_in_parallel<B: Default, T: Send, E: Send>(
    count: usize,
    run: impl Fn(&mut B, usize) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let next_index = AtomicUsize::new(0);
    let run_unclaimed = || {
        let (mut buffer, mut results) = (B::default(), Vec::new());
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= count {
                return results;
            }
            let result = run(&mut buffer, index);
            if result.is_err() {
                next_index.fetch_max(count, Ordering::Relaxed);
            }
            results.push((index, result));
        }
    };
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let mut results = thread::scope(|scope| {
        let threads: Vec<_> = (1..count.min(core_count).min(MAX_THREAD_COUNT))
            .map_while(|_| thread::Builder::new().spawn_scoped(scope, run_unclaimed).ok())
            .collect();
        let mut results = run_unclaimed();
        for thread in threads {
            results.extend(thread.join().expect("a load thread panicked"));
        }
        results
    });
    results.sort_unstable_by_key(|&(index, _)| index);
    results.into_iter().map(|(_, result)| result).collect()
}
