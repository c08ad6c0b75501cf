//! Divides the ids of a batch so that no single request makes a replica read much from disk.
//!
//! A replica applies nothing else while it reads the records of old ids, and ids that are far apart in
//! time need separate reads. The client estimates which batches those are, and asks a replica about them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use foldhash::HashSet;
use vsrlog::{Client, Coalescer, Wait};

use super::LedgerError;
use crate::records::get_id_time_ms;
use crate::wire::{Operation, decode_reply, encode_request};

/// A younger id is presumed to be in memory.
const MIN_OLD_AGE_MS: u64 = 60_000;
/// The ids of this much time are typically in one page of the index, or in a few.
const SLICE_MS: u64 = 64;
/// The slices of id time in which one request may have old ids: a few rounds of parallel reads.
const MAX_OLD_SLICE_COUNT: usize = 64;

/// Returns `items` in consecutive parts, which is one part unless their ids are old and scattered.
pub(super) fn split_old_ids<T>(mut items: &[T], get_id: impl Fn(&T) -> u128) -> Vec<&[T]> {
    if items.len() <= MAX_OLD_SLICE_COUNT {
        return vec![items];
    }
    let now_ms =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let (mut parts, mut slices) = (Vec::new(), HashSet::default());
    while !items.is_empty() {
        slices.clear();
        let fits_part = |id| {
            get_id_time_ms(id) + MIN_OLD_AGE_MS > now_ms || {
                slices.insert(get_id_time_ms(id) / SLICE_MS);
                slices.len() <= MAX_OLD_SLICE_COUNT
            }
        };
        let part_size = items.iter().map(&get_id).map(fits_part).take_while(|&fits| fits).count();
        parts.extend(items.split_off(..part_size));
    }
    parts
}

/// Makes the replicas load those of `ids` that are on disk, one part at a time, unless they are one part.
pub(super) fn prefetch_stored_ids(
    client: &Client,
    coalescer: &Coalescer,
    ids: Vec<u128>,
    get_remaining_time: impl Fn() -> Duration,
) -> Result<(), LedgerError> {
    if ids.is_empty() {
        return Ok(());
    }
    let client = client.with_timeout(get_remaining_time());
    let reply = client.read(encode_request(Operation::FindStoredIds, &ids)).wait()?;
    let (_, flags) = decode_reply(&reply.body, ids.len(), |flag: u8| Some(flag != 0))?;
    let mut stored_ids: Vec<_> =
        ids.into_iter().zip(flags).filter_map(|(id, is_stored)| is_stored.then_some(id)).collect();
    stored_ids.sort_unstable();
    let parts = split_old_ids(&stored_ids, |&id| id);
    if parts.len() > 1 {
        for part in parts {
            let coalescer = coalescer.with_timeout(get_remaining_time());
            let request = encode_request(Operation::PrefetchTransfers, part);
            // After a refusal, the batch is refused too.
            decode_reply(&coalescer.submit_alone(request).wait()?.body, 0, Some::<u8>)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::compose_transfer_id;

    fn list_part_sizes(id_times_ms: impl Iterator<Item = u64>) -> Vec<usize> {
        let ids: Vec<_> = id_times_ms.map(|time_ms| compose_transfer_id(time_ms, 0)).collect();
        split_old_ids(&ids, |&id| id).iter().map(|part| part.len()).collect()
    }

    #[test]
    fn only_ids_that_are_both_old_and_scattered_are_split() {
        assert_eq!(list_part_sizes((0..150).map(|index| index * 1_000)), [64, 64, 22]);
        assert_eq!(list_part_sizes((0..150).map(|index| index % 64 * 1_000)), [150]);
        assert_eq!(list_part_sizes((0..150).map(|index| (1 << 47) + index * 1_000)), [150]);
    }
}
