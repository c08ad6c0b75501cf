//! Divides ids so that no single query makes a replica read much from disk.
//!
//! Old ids that are far apart in time need separate reads.

use std::time::{SystemTime, UNIX_EPOCH};

use foldhash::HashSet;

use crate::records::get_id_time_ms;

/// A younger id is presumed to be in memory.
const MIN_OLD_AGE_MS: u64 = 60_000;
/// The ids of this much time are typically in one page of the index, or in a few.
const SLICE_MS: u64 = 64;
/// The slices of id time in which one part may have old ids: a few rounds of parallel reads.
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
