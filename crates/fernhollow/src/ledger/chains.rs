//! The rules of linked transfers.

use std::ops::Range;

use crate::results::TransferResult;
use crate::wire::TransferItem;

/// Executes the transfers of one batch, which it knows by index.
pub(super) trait TransferExecutor {
    /// Executes a new transfer with valid fields, or returns the reason for which it fails.
    fn execute_transfer(&mut self, index: usize) -> TransferResult;

    /// Reverts the latest transfers, which are linked and have succeeded.
    fn revert_transfers(&mut self, indexes: Range<usize>);
}

/// Decides all transfers. Only a result of `ok` is not final.
#[inline(always)]
pub(super) fn decide_transfers(
    executor: &mut impl TransferExecutor,
    items: &[TransferItem],
    results: &mut [TransferResult],
) {
    let mut index = 0;
    while index < items.len() {
        if items[index].is_linked() {
            index = decide_chain(executor, items, index, results);
            continue;
        }
        if results[index] == TransferResult::Ok {
            results[index] = executor.execute_transfer(index);
        }
        index += 1;
    }
}

/// Decides the chain whose first transfer is at index `start`, and returns the index after it.
#[inline(never)]
pub(super) fn decide_chain(
    executor: &mut impl TransferExecutor,
    items: &[TransferItem],
    start: usize,
    results: &mut [TransferResult],
) -> usize {
    let last = (start..items.len()).find(|&index| !items[index].is_linked());
    let end = last.map_or(items.len(), |last| last + 1);
    match last {
        Some(_) => execute_chain(executor, start, &mut results[start..end]),
        None => fail_new_transfers(&mut results[start..end], TransferResult::LinkedChainOpen),
    }
    end
}

/// Executes the chain that begins at index `start` and has `results`.
fn execute_chain(
    executor: &mut impl TransferExecutor,
    start: usize,
    results: &mut [TransferResult],
) {
    if !results.iter().all(|result| result.is_remembered()) {
        return fail_new_transfers(results, TransferResult::LinkedTransferFailed);
    }
    for offset in 0..results.len() {
        let result = match results[offset] {
            TransferResult::Ok => executor.execute_transfer(start + offset),
            failure => failure,
        };
        if result != TransferResult::Ok {
            executor.revert_transfers(start..start + offset);
            results.fill(TransferResult::LinkedTransferFailed);
            results[offset] = result;
            return;
        }
    }
}

fn fail_new_transfers(results: &mut [TransferResult], failure: TransferResult) {
    results.iter_mut().filter(|result| result.is_remembered()).for_each(|result| *result = failure);
}
