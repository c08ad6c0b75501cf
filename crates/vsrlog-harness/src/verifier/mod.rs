//! Decides whether a run was correct, from three independent records: what the clients saw, the
//! log of one stopped replica, and the final state of every replica.
//!
//! ```text
//! trimmed ops: acknowledgements --+--> regenerate each batch, --> classify --> check the order,
//! retained ops: hash chain, match-+    compare it with the log    its ids      apply, compare
//!              (the caller's thread)   (several threads)          (one thread) (one thread)
//! ```
//!
//! Writes flow through these stages in chunks and in op order, and so does a violation: the first
//! to leave the last stage is the earliest. Memory holds only the history and the reference ledger.
//!
//! Where the log is trimmed, the acknowledged writes stand for it, each at its op number. The
//! replicas' counts of batches and transfers then show that each executed once and nothing else
//! did, and their digests and transfer lookups show that the content and op numbers are right.

mod content;
mod error;
mod export;
mod log;
mod matching;
mod order;
mod reference;
mod replay;
mod running_time;
mod table;
#[cfg(test)]
mod tests;

use std::fmt::Display;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, ScopedJoinHandle};

pub use content::{decode_batch, encode_batch};
pub use error::{Operation, VerificationError};
pub(crate) use export::AcknowledgedWrites;
pub use reference::{ReferenceLedger, compute_balance_digest};
use vsrlog_format::entry::Entry;

use crate::records::{Batch, ClientHistory, ReplicaState, Summary};
use matching::{ExecutedWrite, History, MatchedWrite, Matcher};
use reference::{Balances, IdClass, IdWindow, PREFETCH_ITEM_COUNT};
use replay::Replay;

/// Writes pass between threads in chunks of about this many items.
const CHUNK_ITEM_COUNT: usize = 4096;
const MAX_QUEUED_CHUNK_COUNT: usize = 4;
const MAX_CONTENT_THREAD_COUNT: usize = 8;

/// Consecutive writes, or the violation that follows all earlier chunks.
type Chunk<T> = Result<T, VerificationError>;

type Writes<'a> = Vec<(ExecutedWrite<'a>, Batch)>;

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
/// - `may_repeat` is false for a description whose transfer ids each occur only once in the run. Those
///   take no memory. If one is repeated after all, its correct result is reported as a violation.
/// - `list_read_ids` returns the accounts of a scheduled read of balances, from its seed.
/// - `log` is the log of any one replica after `trimmed_op`. It is read once, on the calling thread.
/// - `replicas` holds the state of each replica after the last write and read.
/// - `local_budget_mib` is that of the cluster's archive, which shortens the id window.
#[expect(clippy::too_many_arguments, reason = "each is a separate record of the run")]
pub fn verify_run<D: Sync, E: Display>(
    clients: &[ClientHistory<D>],
    generate_batch: impl Fn(&D) -> Batch + Sync,
    may_repeat: impl Fn(&D) -> bool + Sync,
    list_read_ids: impl Fn(u64) -> Vec<u128> + Sync,
    trimmed_op: u64,
    log: impl IntoIterator<Item = Result<Entry, E>>,
    replicas: &[ReplicaState],
    local_budget_mib: Option<u64>,
) -> Result<VerificationReport, VerificationError> {
    let head = log::check_heads(replicas)?;
    let trimmed_op = trimmed_op.min(head.head_op);
    let history = &History { clients, generator: &generate_batch, may_repeat: &may_repeat };
    let mut matcher = Matcher::new(history, head.head_op)?;
    let mut ids = IdWindow::create_for_client(local_budget_mib);
    let balances = Balances::with_capacity(head.summary.account_count as usize);
    let mut replay = Replay::new(clients, replicas, trimmed_op, balances, &list_read_ids);
    let content_thread_count =
        thread::available_parallelism().map_or(1, usize::from).min(MAX_CONTENT_THREAD_COUNT);
    let result = thread::scope(|scope| {
        let start_content_thread = |_| {
            let (sender, input) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
            let (output, receiver) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
            scope.spawn(move || generate_contents(history, &input, &output));
            (sender, receiver)
        };
        let (senders, receivers) = (0..content_thread_count).map(start_content_thread).unzip();
        let (output, input) = sync_channel(MAX_QUEUED_CHUNK_COUNT);
        scope.spawn(|| classify_chunks(&mut ids, receivers, output));
        let replay_thread = scope.spawn(|| replay_chunks(&mut replay, input));
        let entries = log::read_chain(log.into_iter(), trimmed_op, head);
        let log_result = distribute_chunks(matcher.match_writes(trimmed_op, entries), senders);
        // The threads have seen only the ops before a violation in the log, so theirs comes first.
        join_thread(replay_thread).and(log_result)
    });
    replay.add_jumps(&matcher.take_jumps());
    let result = result.and_then(|()| replay.check_final_state(&ids, head.head_op, replicas));
    result.map_err(|error| match matcher.find_unmatched_unknown() {
        Some(request) if trimmed_op > 0 && error.depends_on_earlier_writes() => {
            VerificationError::UnknownOutcome { request, trimmed_op, cause: Box::new(error) }
        }
        _ => error,
    })
}

fn join_thread<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Sends chunks of `writes` to `senders` in turn. Stops early if the later stages have exited, which
/// they do on a violation.
fn distribute_chunks<'a>(
    writes: impl Iterator<Item = Result<MatchedWrite<'a>, VerificationError>>,
    senders: Vec<SyncSender<Vec<MatchedWrite<'a>>>>,
) -> Result<(), VerificationError> {
    let mut senders = senders.iter().cycle();
    let mut send_chunk = |chunk| senders.next().expect("there is a sender").send(chunk).is_ok();
    let (mut chunk, mut item_count) = (Vec::new(), 0);
    for write in writes {
        let write = write.inspect_err(|_| _ = send_chunk(std::mem::take(&mut chunk)))?;
        item_count += write.count_items();
        chunk.push(write);
        if item_count >= CHUNK_ITEM_COUNT {
            let next_chunk = Vec::with_capacity(chunk.len());
            item_count = 0;
            if !send_chunk(std::mem::replace(&mut chunk, next_chunk)) {
                return Ok(());
            }
        }
    }
    send_chunk(chunk);
    Ok(())
}

/// Answers each chunk of `input` with the writes before its first violation, and that violation.
fn generate_contents<'a, D>(
    history: &History<D>,
    input: &Receiver<Vec<MatchedWrite<'a>>>,
    output: &SyncSender<(Writes<'a>, Option<VerificationError>)>,
) {
    for chunk in input {
        let mut writes = Vec::with_capacity(chunk.len());
        let result = chunk.into_iter().try_for_each(|MatchedWrite { write, logged }| {
            let sent = history.generate_batch(write.request);
            if let Some(logged) = logged {
                content::check_content(write.op, write.request, &sent, &logged)?;
            }
            writes.push((write, sent));
            Ok(())
        });
        if output.send((writes, result.err())).is_err() {
            return;
        }
    }
}

/// Takes chunks from `inputs` in turn, which restores their order, and adds a class per transfer.
fn classify_chunks<'a>(
    ids: &mut IdWindow,
    inputs: Vec<Receiver<(Writes<'a>, Option<VerificationError>)>>,
    output: SyncSender<Chunk<(Writes<'a>, Vec<IdClass>)>>,
) {
    for (writes, violation) in inputs.iter().cycle().map_while(|input| input.recv().ok()) {
        let mut classes = Vec::with_capacity(2 * CHUNK_ITEM_COUNT);
        for group in writes.chunks(PREFETCH_ITEM_COUNT) {
            replay::list_first_transfers(group).for_each(|transfer| ids.prefetch_id(transfer));
            for (write, batch) in group {
                ids.classify_ids(
                    batch.get_transfers(),
                    write.timestamp_ns,
                    write.may_repeat,
                    &mut classes,
                );
            }
        }
        let mut chunks = [Ok((writes, classes))].into_iter().chain(violation.map(Err));
        if chunks.any(|chunk| output.send(chunk).is_err()) {
            return;
        }
    }
}

fn replay_chunks(
    replay: &mut Replay,
    input: Receiver<Chunk<(Writes, Vec<IdClass>)>>,
) -> Result<(), VerificationError> {
    input.iter().try_for_each(|chunk| {
        let (writes, classes) = chunk?;
        replay.replay_writes(&writes, &classes)
    })
}
