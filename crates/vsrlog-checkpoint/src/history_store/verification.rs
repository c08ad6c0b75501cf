//! Reads the whole history of a stopped replica.

use std::ops::RangeInclusive;

use super::block_range::BlockRange;
use super::reader::History;
use super::store::TieredStore;
use crate::checkpoint::CheckpointError;

/// What [`TieredStore::verify_history`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub struct HistoryVerification {
    /// The number of intact segments on the disk.
    pub segment_count: u64,
    /// The numbers of the segments that the disk held and that cannot be read.
    pub damaged_segments: Vec<RangeInclusive<u64>>,
    /// The number of segments that the replica has left to the archive.
    pub archived_segment_count: u64,
    /// The number of segments that the replica has yet to copy from its peers.
    pub uncopied_segment_count: u64,
}

impl TieredStore {
    /// Returns the numbers of the segments of `history` whose files should be complete. It reads none.
    pub fn list_held_numbers(&self, history: &History) -> Vec<u64> {
        let inventory = self.get_saved_inventory();
        let local = inventory.iter_local_numbers().flatten();
        let known_count = inventory.last_segment.map_or(0, |id| id.number + 1);
        local.chain(known_count..history.root.count_segments()).collect()
    }

    /// Reads the files of all segments of `history`, which is that of this store's checkpoint. A segment
    /// whose entry in the index cannot be read counts as unreadable.
    pub fn verify_history(
        &self,
        history: &History,
    ) -> Result<HistoryVerification, CheckpointError> {
        let (inventory, mut result) = (self.get_saved_inventory(), HistoryVerification::default());
        let known_count = inventory.last_segment.map_or(0, |id| id.number + 1);
        for number in inventory.start.number..history.root.count_segments() {
            let is_local = inventory.is_local(number);
            if !is_local && number < inventory.archive.evicted_end.number {
                result.archived_segment_count += 1;
                continue;
            }
            let is_intact = match history.find_segment(number) {
                Ok(None) => continue,
                Ok(Some(entry)) => {
                    self.read_block_range(&BlockRange::cover_segment(entry.id))?.1.is_empty()
                }
                Err(CheckpointError::Unavailable(_)) => false,
                Err(error) => return Err(error),
            };
            match result.damaged_segments.last_mut() {
                _ if is_intact => result.segment_count += 1,
                _ if !is_local && number < known_count => result.uncopied_segment_count += 1,
                Some(run) if run.end() + 1 == number => *run = *run.start()..=number,
                _ => result.damaged_segments.push(number..=number),
            }
        }
        Ok(result)
    }
}
