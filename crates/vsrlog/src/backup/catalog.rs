//! The list of a repository's checkpoints and log ranges.
//!
//! A checkpoint and the log ranges that follow it without a gap restore any op in between. The last
//! checkpoint always reaches the last log range. There is a gap wherever the replica trimmed entries between
//! two backups.
//!
//! A backup writes each object atomically, and both copies of the catalog last. In an object store, it replaces them only if
//! they are unchanged. A reader uses the later intact copy.
//!
//! | File | Content |
//! |---|---|
//! | `catalog`, `catalog-copy` | The list of the backup's contents, as described below |
//! | `chunks/XX/HASH[-GENERATION]` | A chunk, or a *log range* of about 8 MiB of entries, named by its BLAKE3 hash. The generation counts the earlier prunes, so a delayed deletion cannot affect a later backup. |
//! | `history/AAAAAA/BBB/NAME` | A segment, as in an archive |
//! | `cluster.toml`, `state-machine` | The configuration and the state machine's name. A restore reads them only with a catalog of format 1 or 2. |
//! | `catalog-damaged-HASH` | A catalog that `--repair` has replaced, which nothing reads |
//! | `lock` | In a directory, a file for `flock`. In an object store, a lease that is renewed every 2 s, and taken over after 30 s without a change. |
//!
//! The catalog starts with the line `vsrlog backup 5`, and a checksum of that line and the rest. These parts follow in
//! `postcard`:
//!
//! 1. The cluster id, the checkpoints, and each log range as its first op, its head and its chunk id. Formats 1 and 2 end here,
//!    and have only one copy.
//! 2. A sequence number, the configuration, the state machine's name, the membership, the generation of each chunk, the first
//!    op that is not known to be committed, and the missing segments. Format 3 ends here.
//! 3. The reply checksums that source replicas of earlier releases had stored, and their executables, which are ignored.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, ChunkId};
use vsrlog_format::entry::LogHead;
use vsrlog_format::legacy_results::StoredReplyMark;
use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{Checksum, ClusterId, OpNumber};

use super::contents::ChunkGenerations;

/// Starts the file. The checksum of this line and the content, and then the content, follow.
const FORMAT_LINE: &[u8; 16] = b"vsrlog backup 5\n";
/// This format has the same fields, and only data that release 0.2.0 can restore.
const FOURTH_FORMAT_LINE: &[u8; 16] = b"vsrlog backup 4\n";
/// This format ends before `reply_marks`.
const THIRD_FORMAT_LINE: &[u8; 16] = b"vsrlog backup 3\n";
/// These formats end after `log_ranges`, and their checksum covers only the content.
const OLD_FORMAT_LINES: [&[u8; 16]; 2] = [b"vsrlog backup 1\n", b"vsrlog backup 2\n"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum DecodeError {
    #[error("its checksum does not match; `backup create --repair` starts a new catalog")]
    Damaged,
    #[error("its format is unknown, expected version 1 to 5")]
    UnknownFormat,
}

/// What a restore needs besides the state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ClusterMetadata {
    /// The text of `cluster.toml`.
    pub(super) config: String,
    pub(super) state_machine: String,
    /// The latest one that a source of a backup had.
    #[serde(with = "stored_membership")]
    pub(super) membership: Option<Membership>,
}

/// The fields of a membership that a catalog has. Its encoding has no names, so they cannot change. A restored cluster
/// has no far region.
mod stored_membership {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
    use vsrlog_format::membership_encoding::FirstFormatMembership;
    use vsrlog_format::quorum::{Membership, MembershipRecord};
    use vsrlog_format::types::ReplicaSet;

    type Fields = (FirstFormatMembership, Option<u8>, ReplicaSet, ReplicaSet);

    pub(super) fn serialize<S: Serializer>(
        membership: &Option<Membership>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let to_fields = |membership: Membership| -> Fields {
            let record = MembershipRecord::from(membership.clone());
            (
                membership.into(),
                record.rollback_tolerance,
                record.tie_breakers,
                record.previous_tie_breakers,
            )
        };
        membership.clone().map(to_fields).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Membership>, D::Error> {
        let to_membership =
            |(first_format, rollback_tolerance, tie_breakers, previous_tie_breakers): Fields| {
                let record = Membership::try_from(first_format)?.into();
                Membership::try_from(MembershipRecord {
                    rollback_tolerance,
                    tie_breakers,
                    previous_tie_breakers,
                    ..record
                })
            };
        Option::deserialize(deserializer)?.map(to_membership).transpose().map_err(de::Error::custom)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Catalog {
    pub(super) cluster_id: ClusterId,
    /// In ascending order. One at op 0 stands for the initial state.
    pub(super) checkpoints: Vec<CheckpointDescriptor>,
    /// In ascending order, without overlap.
    pub(super) log_ranges: Vec<LogRange>,
    /// Raised by each save. It is 0 in the old formats.
    pub(super) sequence_number: u64,
    /// The old formats have it only in separate files, without a checksum.
    pub(super) metadata: Option<ClusterMetadata>,
    pub(super) chunk_generations: ChunkGenerations,
    /// The log ranges from this op on hold a log's suffix that was not known to be committed. It may have
    /// been acknowledged, or a later view may replace it.
    pub(super) first_unconfirmed_op: Option<OpNumber>,
    /// The segments of the checkpoints that no source of a backup has had.
    pub(super) missing_segments: BTreeSet<ChunkId>,
    /// The reply checksums that sources of earlier releases had stored for the log after their checkpoints.
    pub(super) reply_marks: Vec<StoredReplyMark>,
    /// The executables that earlier releases recorded, each with a range of ops. They are only decoded.
    pub(super) unused_executables: Vec<(u64, OpNumber, OpNumber)>,
}

/// Consecutive entries, stored like a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LogRange {
    pub(super) first_op: OpNumber,
    pub(super) head: LogHead,
    pub(super) id: ChunkId,
}

/// The ops to which one checkpoint of a repository and the log after it can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreRange {
    /// The checkpoint, whose op is the first of the range.
    pub checkpoint: CheckpointDescriptor,
    /// The last entry of the range.
    pub head: LogHead,
}

impl RestoreRange {
    /// Formats ascending `ranges`, and merges those that overlap.
    pub(super) fn format_list(ranges: &[Self]) -> String {
        let groups = ranges.chunk_by(|first, second| first.head.op >= second.checkpoint.head.op);
        let format_group = |group: &[Self]| {
            format!("ops {} to {}", group[0].checkpoint.head.op, group[group.len() - 1].head.op)
        };
        groups.map(format_group).collect::<Vec<_>>().join(", ")
    }
}

impl Catalog {
    pub(super) fn encode(&self) -> Vec<u8> {
        let content = postcard::to_stdvec(self).expect("every list has a known length");
        let checksum = Checksum::compute(&[FORMAT_LINE, &content[..]].concat());
        [&FORMAT_LINE[..], &checksum.0, &content].concat()
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (line, bytes) = bytes.split_first_chunk().ok_or(DecodeError::Damaged)?;
        let (checksum, content) = bytes.split_first_chunk().ok_or(DecodeError::Damaged)?;
        let is_old = OLD_FORMAT_LINES.contains(&line);
        let covered_line = if is_old { &[] } else { &line[..] };
        if *checksum != Checksum::compute(&[covered_line, content].concat()).0 {
            return Err(DecodeError::Damaged);
        }
        let catalog =
            if is_old {
                postcard::from_bytes(content).ok().map(|(cluster_id, checkpoints, log_ranges)| {
                    Self { cluster_id, checkpoints, log_ranges, ..Self::default() }
                })
            } else if line == THIRD_FORMAT_LINE {
                // A zero byte encodes an empty list.
                postcard::from_bytes(&[content, &[0, 0]].concat()).ok()
            } else {
                postcard::from_bytes(content)
                    .ok()
                    .filter(|_| [FORMAT_LINE, FOURTH_FORMAT_LINE].contains(&line))
            };
        catalog.ok_or(DecodeError::UnknownFormat)
    }

    /// Adds `mark` if it is new and continues `checkpoint`.
    pub(super) fn add_reply_mark(
        &mut self,
        mark: StoredReplyMark,
        checkpoint: &CheckpointDescriptor,
    ) {
        if mark.continues_checkpoint(checkpoint) && !self.reply_marks.contains(&mark) {
            self.reply_marks.push(mark);
        }
    }

    /// Returns the last entry that can be restored, unless the catalog is empty.
    pub(super) fn find_head(&self) -> Option<LogHead> {
        self.checkpoints.last().map(|checkpoint| self.find_range(checkpoint).head)
    }

    pub(super) fn list_ranges(&self) -> Vec<RestoreRange> {
        self.checkpoints.iter().map(|checkpoint| self.find_range(checkpoint)).collect()
    }

    /// Returns the ops up to `last_op` that no range has.
    pub(super) fn list_gaps(&self, last_op: OpNumber) -> Vec<RangeInclusive<OpNumber>> {
        let (mut gaps, mut next_op) = (Vec::new(), OpNumber(0));
        for RestoreRange { checkpoint, head } in self.list_ranges() {
            if next_op < checkpoint.head.op {
                gaps.push(next_op..=checkpoint.head.op - 1);
            }
            next_op = next_op.max(head.op + 1);
        }
        gaps.extend((next_op <= last_op).then_some(next_op..=last_op));
        gaps
    }

    /// Returns the log ranges that have any op after `op`.
    pub(super) fn get_log_ranges_after(&self, op: OpNumber) -> &[LogRange] {
        &self.log_ranges[self.log_ranges.partition_point(|log_range| log_range.head.op <= op)..]
    }

    /// Returns the lowest op after which the log ranges have every op up to `last_op`.
    pub(super) fn find_log_start(&self, last_op: OpNumber) -> OpNumber {
        self.log_ranges.iter().rev().fold(last_op, |op, log_range| {
            if (log_range.first_op..=log_range.head.op).contains(&op) {
                log_range.first_op - 1
            } else {
                op
            }
        })
    }

    /// Removes and returns the log ranges that are not known to be committed.
    pub(super) fn take_unconfirmed_log_ranges(&mut self) -> Vec<LogRange> {
        let Some(op) = self.first_unconfirmed_op.take() else { return Vec::new() };
        self.log_ranges
            .split_off(self.log_ranges.partition_point(|log_range| log_range.first_op < op))
    }

    /// Keeps the last `count` checkpoints and the log after them.
    pub(super) fn keep_checkpoints(&mut self, count: usize) {
        self.checkpoints.drain(..self.checkpoints.len().saturating_sub(count));
        self.reply_marks.retain(|mark| {
            self.checkpoints.iter().any(|checkpoint| mark.continues_checkpoint(checkpoint))
        });
        if let Some(first) = self.checkpoints.first() {
            self.log_ranges = self.get_log_ranges_after(first.head.op).to_vec();
        }
    }

    fn find_range(&self, checkpoint: &CheckpointDescriptor) -> RestoreRange {
        let mut head = checkpoint.head;
        for log_range in self.get_log_ranges_after(head.op) {
            if log_range.first_op > head.op + 1 {
                break;
            }
            head = log_range.head;
        }
        RestoreRange { checkpoint: *checkpoint, head }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_catalog(checkpoint_ops: &[u64], log_ranges: &[(u64, u64)]) -> Catalog {
        let to_head = |op| LogHead { op: OpNumber(op), ..LogHead::default() };
        let to_checkpoint = |&op| CheckpointDescriptor { head: to_head(op), ..Default::default() };
        let to_log_range = |&(first_op, last_op)| LogRange {
            first_op: OpNumber(first_op),
            head: to_head(last_op),
            id: ChunkId::default(),
        };
        Catalog {
            cluster_id: 7.into(),
            checkpoints: checkpoint_ops.iter().map(to_checkpoint).collect(),
            log_ranges: log_ranges.iter().map(to_log_range).collect(),
            ..Catalog::default()
        }
    }

    #[test]
    fn ranges_end_at_gaps_and_pruning_keeps_the_log_after_the_first_checkpoint() {
        let mut catalog = create_catalog(&[0, 15, 40, 50], &[(1, 10), (11, 20), (41, 45)]);
        let format_ranges = |catalog: &Catalog| RestoreRange::format_list(&catalog.list_ranges());
        assert_eq!(format_ranges(&catalog), "ops 0 to 20, ops 40 to 45, ops 50 to 50");
        assert_eq!(catalog.find_head().unwrap().op, OpNumber(50));
        let list_gaps = |catalog: &Catalog, last_op| {
            let gaps = catalog.list_gaps(OpNumber(last_op));
            gaps.iter().map(|gap| (gap.start().0, gap.end().0)).collect::<Vec<_>>()
        };
        assert_eq!(list_gaps(&catalog, 50), [(21, 39), (46, 49)]);
        assert_eq!(list_gaps(&create_catalog(&[0, 11], &[(1, 10)]), 11), []);
        assert_eq!(list_gaps(&create_catalog(&[], &[(1, 10)]), 10), [(0, 10)]);
        catalog.keep_checkpoints(3);
        assert_eq!(list_gaps(&catalog, 52), [(0, 14), (21, 39), (46, 49), (51, 52)]);
        assert_eq!(catalog, create_catalog(&[15, 40, 50], &[(11, 20), (41, 45)]));
    }

    #[test]
    fn any_changed_byte_or_truncation_is_detected() {
        let catalog = create_catalog(&[5], &[(6, 9)]);
        let bytes = catalog.encode();
        assert_eq!(Catalog::decode(&bytes), Ok(catalog));
        for index in 0..bytes.len() {
            let mut damaged = bytes.clone();
            damaged[index] ^= 1;
            assert!(
                Catalog::decode(&damaged).is_err() && Catalog::decode(&bytes[..index]).is_err()
            );
        }
    }
}
