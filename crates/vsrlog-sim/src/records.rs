//! The history of the simulator's state machine: one record per request, which is a function of its
//! version. Any read can therefore be checked on the spot.
//!
//! Two of three keys grow at the end of a prefix, and the third lands between older ones.

use std::ops::Range;

use vsrlog_checkpoint::checkpoint::{Checkpoint, CheckpointError, CheckpointWriter};
use vsrlog_checkpoint::history_store::{History, HistoryLimits};

/// How the state machine uses the history.
#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// The sizes of segments and nodes.
    pub limits: HistoryLimits,
    /// The number of latest records that are resident. Each request reads one of them.
    pub resident_count: u64,
    /// After every so many requests, the older half of all records so far is deleted.
    pub deletion_period: u64,
    /// The number of the oldest records that a request has deleted. It starts at zero.
    pub deleted_count: u64,
    /// Whether the cluster has an archive.
    pub has_archive: bool,
    /// Whether only a request with [`checks_history`](crate::CallOptions::checks_history) reads a record.
    pub has_request_selector: bool,
    /// The result of `get_last_required_op`. The simulated storage trims regardless.
    pub last_required_op: u64,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        let limits =
            HistoryLimits { segment_bytes: 16 << 10, node_item_count: 4, root_item_count: 4 };
        Self {
            limits,
            resident_count: 8,
            deletion_period: u64::MAX,
            deleted_count: 0,
            has_archive: false,
            has_request_selector: false,
            last_required_op: 0,
        }
    }
}

fn mix_bits(value: u64) -> u64 {
    value.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

fn compute_key(version: u64) -> u128 {
    let prefix = version % 3;
    u128::from(prefix) << 64 | u128::from(if prefix == 1 { mix_bits(version) } else { version })
}

/// A few records span several blocks.
fn create_record(version: u64) -> Vec<u8> {
    let word_count = if version % 11 == 5 { 1_100 } else { version % 7 };
    (0..word_count).flat_map(|index| mix_bits(version << 16 | index).to_le_bytes()).collect()
}

impl HistoryOptions {
    /// Returns the first record that is not deleted once there are `record_count`.
    fn get_first_kept(&self, record_count: u64) -> u64 {
        ((record_count - record_count % self.deletion_period) / 2).max(self.deleted_count)
    }

    fn get_first_resident(&self, record_count: u64) -> u64 {
        record_count.saturating_sub(self.resident_count).max(self.get_first_kept(record_count))
    }

    /// A nonzero `error` makes the segments differ from those of correct replicas.
    pub(crate) fn write_records(
        &self,
        writer: &mut CheckpointWriter<'_>,
        versions: Range<u64>,
        error: u64,
    ) -> Result<(), CheckpointError> {
        writer.set_history_limits(self.limits);
        for version in versions.clone() {
            writer.write_history_chunk(compute_key(version), version, &create_record(version))?;
        }
        if error != 0 {
            writer.write_history_chunk(u128::MAX, versions.end, &error.to_le_bytes())?;
        }
        writer.release_history_before(self.get_first_resident(versions.end));
        writer.delete_history_before(self.get_first_kept(versions.end));
        Ok(())
    }

    /// Reads a resident record that `seed` selects from `checkpoint`, which has `stored_count` records.
    pub(crate) fn check_resident_record(
        &self,
        checkpoint: &Checkpoint,
        (stored_count, record_count): (u64, u64),
        seed: u64,
    ) -> Result<(), CheckpointError> {
        let first = self.get_first_resident(record_count);
        match seed.checked_rem(stored_count.saturating_sub(first)) {
            Some(index) => {
                self.check_record(&checkpoint.get_resident_history(), stored_count, first + index)
            }
            None => Ok(()),
        }
    }

    /// Reads all resident records from `checkpoint`, which has `stored_count` records.
    pub(crate) fn check_resident_records(
        &self,
        checkpoint: &Checkpoint,
        stored_count: u64,
    ) -> Result<(), CheckpointError> {
        let history = checkpoint.get_resident_history();
        (self.get_first_resident(stored_count)..stored_count)
            .try_for_each(|version| self.check_record(&history, stored_count, version))
    }

    /// Reads record `version` from a `history` that has `stored_count` records.
    pub(crate) fn check_record(
        &self,
        history: &History,
        stored_count: u64,
        version: u64,
    ) -> Result<(), CheckpointError> {
        let chunk = history.find_chunk(compute_key(version))?;
        let actual = chunk.map(|chunk| history.read_chunk(&chunk)).transpose()?;
        let is_kept = (self.get_first_kept(stored_count)..stored_count).contains(&version);
        assert!(
            actual == is_kept.then(|| create_record(version).into()),
            "record {version} of a history of {stored_count} is read wrongly"
        );
        Ok(())
    }
}
