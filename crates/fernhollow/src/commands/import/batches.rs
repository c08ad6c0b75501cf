//! Divides the requests of an import into batches.

use std::collections::VecDeque;

use fernhollow::{BatchReply, LedgerClient, LedgerError, MAX_BATCH_SIZE, Transfer};
use indicatif::{ProgressBar, ProgressFinish};

const MAX_PENDING_READ_COUNT: usize = 4;
/// The headers of a request, and its guard.
const REQUEST_OVERHEAD_BYTES: usize = 80;

pub(super) fn compute_batch_size(client: &LedgerClient) -> usize {
    let item_bytes =
        client.get_log_client().get_max_request_bytes().saturating_sub(REQUEST_OVERHEAD_BYTES);
    (item_bytes / (size_of::<Transfer>() + 8)).clamp(1, MAX_BATCH_SIZE)
}

pub(super) fn create_progress_bar(item_count: usize) -> ProgressBar {
    ProgressBar::new(item_count as u64).with_finish(ProgressFinish::AndClear)
}

/// Looks up the ids that `get_id` returns for `items`, several batches at a time, and passes each item with its result to
/// `handle_result` in order.
pub(super) async fn look_up_items<
    T: Copy,
    R,
    F: Future<Output = Result<BatchReply<R>, LedgerError>>,
>(
    client: &LedgerClient,
    items: impl Iterator<Item = T>,
    get_id: impl Fn(T) -> u128,
    look_up: impl Fn(&[u128]) -> F,
    mut handle_result: impl FnMut(T, R),
) -> Result<(), LedgerError> {
    let items = Vec::from_iter(items);
    let progress = create_progress_bar(items.len());
    let mut calls = (items.chunks(compute_batch_size(client)))
        .map(|batch| (batch, look_up(&Vec::from_iter(batch.iter().copied().map(&get_id)))));
    let mut pending_calls = VecDeque::from_iter(calls.by_ref().take(MAX_PENDING_READ_COUNT));
    while let Some((batch, call)) = pending_calls.pop_front() {
        let results = call.await?.results;
        pending_calls.extend(calls.next());
        batch.iter().zip(results).for_each(|(&item, result)| handle_result(item, result));
        progress.inc(batch.len() as u64);
    }
    Ok(())
}
