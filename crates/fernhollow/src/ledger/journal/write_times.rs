//! The op and the timestamp of every write, from which a past balance gets its time.
//!
//! Each list begins with the last write of the previous list. The time at an op is therefore stored with the next
//! write, which no deletion frees while that op is readable.

use serde::{Deserialize, Serialize};
use vsrlog::{CheckpointError, CheckpointWriter};

use super::ChunkSource;
use crate::ledger::checkpoint::{ChunkKind, Layout, build_format_error, split_op_key};

/// The maximum number of writes in a chunk, and in the checkpoint's value.
const MAX_WRITE_COUNT: usize = 4_096;

/// The op and the timestamp of a write.
pub(in crate::ledger) type WriteTime = [u64; 2];

/// Consecutive writes in ascending order of their ops.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::ledger) struct WriteTimes(Vec<WriteTime>);

impl WriteTimes {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(in crate::ledger) fn append_write(&mut self, previous: WriteTime, write: WriteTime) {
        if self.0.is_empty() {
            self.0.push(previous);
        }
        self.0.push(write);
    }

    /// Returns the last write up to `op` in this list.
    pub(in crate::ledger) fn find_write(&self, op: u64) -> Option<WriteTime> {
        self.0[..self.0.partition_point(|write| write[0] <= op)].last().copied()
    }

    /// Appends `new_times`, and moves the writes up to `last_transfer_op` to the history.
    ///
    /// Up to [`MAX_WRITE_COUNT`] later writes stay in this list. Their stamps would keep a deletion of all
    /// transfers from freeing the last segment.
    pub(super) fn write_chunks(
        &mut self,
        writer: &mut CheckpointWriter<'_>,
        new_times: &Self,
        last_transfer_op: u64,
    ) -> Result<(), CheckpointError> {
        let writes = &mut self.0;
        writes.extend(new_times.0.iter().skip(usize::from(!writes.is_empty())));
        let mut end = writes.partition_point(|write| write[0] <= last_transfer_op);
        if writes.len() - end > MAX_WRITE_COUNT {
            end = writes.len();
        }
        let (mut start, mut bytes) = (0, Vec::new());
        while start + 1 < end {
            let last_index = end.min(start + MAX_WRITE_COUNT) - 1;
            let last_op = writes[last_index][0];
            bytes.clear();
            Layout::pack_rows(writes[start..=last_index].iter().copied(), &mut bytes);
            let key = ChunkKind::WriteTimes.compose_op_key(last_op, 0);
            writer.write_history_chunk(key, last_op, &bytes)?;
            start = last_index;
        }
        *writes = writes.split_off(start);
        Ok(())
    }

    /// Reads the chunk that has the first write after `op`. The list is empty if there is no such chunk.
    pub(super) fn read_chunk(source: &ChunkSource, op: u64) -> Result<Self, CheckpointError> {
        let keys = ChunkKind::WriteTimes.get_keys_from_op(op.saturating_add(1));
        // The chunks of the audit log have the other suffixes.
        let mut chunks = (source.iter_history_chunks(keys))
            .filter(|chunk| !matches!(chunk, Ok(chunk) if split_op_key(chunk.get_key()).1 != 0));
        let Some(chunk) = chunks.next().transpose()? else {
            return Ok(Self::default());
        };
        let bytes = source.read_chunks(&[chunk])?.swap_remove(0);
        let writes = Layout::unpack_rows(&mut &bytes[..]);
        Ok(Self(writes.ok_or_else(|| build_format_error(chunk.get_key()))?.collect()))
    }
}
