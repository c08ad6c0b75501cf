//! Decides whether a run was correct, from three independent records: what the clients saw, the
//! log of one stopped replica, and the final state of every replica.
//!
//! ```text
//! log --> hash chain --> match with --+--> compare with the regenerated batch (several threads)
//!                        the history  +--> check order, replay on the reference ledger (one thread)
//! ```
//!
//! The log is streamed once, and batches are regenerated as needed, so memory holds only the
//! history and the reference ledger. Only the first two steps know the log. They yield executed
//! writes, and an acknowledgement holds all that the replay needs of one (op number, timestamp,
//! batch), so that a trimmed prefix of the log can be replaced by the history.

mod content;
mod error;
mod log;
mod matching;
mod order;
mod reference;
mod replay;
mod table;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, ScopedJoinHandle};

pub use content::encode_batch;
pub use error::{Operation, VerificationError};
pub use reference::{ReferenceLedger, compute_balance_digest};
use vsrlog_core::entry::Entry;

use crate::records::{Batch, ClientHistory, ReplicaState, Summary};
use matching::{ExecutedWrite, History, Matcher};
use reference::PREFETCH_ITEM_COUNT;
use replay::Replay;

/// Writes pass between threads in chunks of about this many items.
const CHUNK_ITEM_COUNT: usize = 1024;
const MAX_QUEUED_CHUNK_COUNT: usize = 16;
const MAX_CONTENT_THREAD_COUNT: usize = 6;

type Chunk<'a> = Arc<Vec<ExecutedWrite<'a>>>;

/// A violation, and the op number at which a thread found it.
type Violation = (u64, VerificationError);

/// What a successful verification covered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct VerificationReport {
    /// The op number at which all replicas end.
    pub head_op: u64,
    /// Writes whose results were checked.
    pub acknowledged_request_count: usize,
    /// Writes with an unknown outcome that turned out to have executed.
    pub unacknowledged_request_count: usize,
    /// Reads that were checked.
    pub read_count: usize,
    /// The final state of the reference ledger and of every replica.
    pub summary: Summary,
}

/// Verifies a run, or returns the violation with the lowest op number.
///
/// - `clients` must hold every write since the cluster was created, including account creation.
/// - `generate_batch` returns the batch that was sent for a description, on any thread.
/// - `log` is the log of any one replica from op 1. It is read once, on the calling thread.
/// - `replicas` holds the state of each replica after the last write and read.
pub fn verify_run<D: Sync, E: Display>(
    clients: &[ClientHistory<D>],
    generate_batch: impl Fn(&D) -> Batch + Sync,
    log: impl IntoIterator<Item = Result<Entry, E>>,
    replicas: &[ReplicaState],
) -> Result<VerificationReport, VerificationError> {
    let head = log::check_heads(replicas)?;
    let history = &History { clients, generator: &generate_batch };
    let mut matcher = Matcher::new(history)?;
    let mut replay = Replay::new(clients);
    let content_thread_count =
        thread::available_parallelism().map_or(1, usize::from).min(MAX_CONTENT_THREAD_COUNT);
    thread::scope(|scope| {
        let (content_senders, mut threads): (Vec<_>, Vec<_>) = (0..content_thread_count)
            .map(|_| sync_channel(MAX_QUEUED_CHUNK_COUNT))
            .map(|(sender, chunks)| (sender, scope.spawn(|| check_chunk_contents(history, chunks))))
            .unzip();
        let (replay_sender, chunks) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
        threads.push(scope.spawn(|| replay_chunks(&mut replay, chunks)));
        let entries = log::read_chain(log.into_iter(), head);
        let log_result = distribute_chunks(entries, &mut matcher, content_senders, replay_sender);
        // The threads have seen only the ops before a violation in the log, so theirs come first.
        find_first_violation(threads).and(log_result)
    })?;
    replay.check_final_state(head.head_op, replicas)
}

/// Sends each executed write to one content thread and to the replay thread. Stops early if a
/// thread has exited, which it does on a violation.
fn distribute_chunks<'a, D>(
    entries: impl Iterator<Item = Result<Entry, VerificationError>>,
    matcher: &mut Matcher<'a, D>,
    content_senders: Vec<SyncSender<Chunk<'a>>>,
    replay_sender: SyncSender<Chunk<'a>>,
) -> Result<(), VerificationError> {
    let mut content_senders = content_senders.iter().cycle();
    let mut send_chunk = |writes| {
        let chunk = Arc::new(writes);
        let content_sender = content_senders.next().expect("there is a content thread");
        content_sender.send(Arc::clone(&chunk)).and(replay_sender.send(chunk)).is_ok()
    };
    let (mut writes, mut item_count) = (Vec::new(), 0);
    for entry in entries {
        match entry.and_then(|entry| matcher.match_entry(&entry)) {
            Ok(None) => {}
            Ok(Some(write)) => {
                item_count += write.batch.count_items();
                writes.push(write);
            }
            Err(error) => {
                send_chunk(writes);
                return Err(error);
            }
        }
        if item_count >= CHUNK_ITEM_COUNT {
            item_count = 0;
            if !send_chunk(std::mem::take(&mut writes)) {
                return Ok(());
            }
        }
    }
    send_chunk(writes);
    matcher.check_none_lost(u64::MAX)
}

fn check_chunk_contents<D>(history: &History<D>, chunks: Receiver<Chunk>) -> Option<Violation> {
    chunks.iter().find_map(|chunk| {
        chunk.iter().find_map(|write| {
            let sent = history.generate_batch(write.request);
            let result = content::check_content(write.op, write.request, &sent, &write.batch);
            Some((write.op, result.err()?))
        })
    })
}

fn replay_chunks(replay: &mut Replay, chunks: Receiver<Chunk>) -> Option<Violation> {
    chunks.iter().find_map(|chunk| {
        chunk.chunks(PREFETCH_ITEM_COUNT).find_map(|writes| {
            replay.prefetch_writes(writes);
            writes.iter().find_map(|write| Some((write.op, replay.replay_write(write).err()?)))
        })
    })
}

/// At equal op numbers the earlier of `threads` wins: wrong content explains a wrong result.
fn find_first_violation(
    threads: Vec<ScopedJoinHandle<Option<Violation>>>,
) -> Result<(), VerificationError> {
    let violations = threads.into_iter().filter_map(|thread| {
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    });
    violations.min_by_key(|&(op, _)| op).map_or(Ok(()), |(_, error)| Err(error))
}
