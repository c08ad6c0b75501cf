//! The inventory of a data directory that a restore has written.

use super::archive_tasks::record_archived;
use super::reader::History;
use super::store::TieredStore;
use crate::checkpoint::CheckpointError;

impl TieredStore {
    /// Records that the disk has the segments of `history` from `first_local_number` on, and that the
    /// store's archive, if it has one, has returned all of them. Otherwise the replica would count them
    /// as missing until it has read the whole history again. The caller must write the marker of that archive.
    pub fn record_restore(
        &self,
        history: &History,
        first_local_number: u64,
    ) -> Result<(), CheckpointError> {
        let (root, end) = (&history.root, history.root.get_end());
        let Some(last_segment) = root.last_segment else { return Ok(()) };
        let start = history.find_position(root.deleted_stamp, 0)?;
        let first_local = history.find_segment(first_local_number.max(start.number))?;
        let local_start = first_local.map_or(end, |entry| entry.range.start);
        let last_entry = history.find_segment(last_segment.number)?;
        {
            let state = &mut *self.lock_state();
            if let Some(entry) = last_entry.filter(|_| self.archive.is_some()) {
                record_archived(state, &entry);
                state.inventory.archive.evicted_end = local_start;
            }
            let inventory = &mut state.inventory;
            (inventory.start, inventory.deleted_stamp) = (start, root.deleted_stamp);
            (inventory.last_segment, inventory.unlinked_end) =
                (Some(last_segment), local_start.number);
            if local_start < end {
                inventory.insert_local(local_start..end);
            }
        }
        self.save_inventory()
    }
}
