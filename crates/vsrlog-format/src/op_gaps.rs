//! The op numbers that a restored cluster skips, so that none has two meanings.
//!
//! A restore keeps the ops up to one, and continues at a random op far above it. Every position of
//! the lost history, and of any other restore, is then either in a gap or far beyond the log.
//!
//! The protocol and the write-ahead log need consecutive numbers. So the entries that a restore
//! carries over are *stored* directly below the first new op, where no position can name them, and
//! state machines and clients get their *original* ops. After the last gap the two are equal.

use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::entry::{EntryRange, LogHead};
use crate::types::OpNumber;

/// An op that is further than this beyond a verified replica's log is from another history.
pub const MAX_LEAD_OPS: u64 = 1 << 34;
/// The least size of a gap, and the least number of sizes among which one is sampled.
pub const MIN_GAP_OPS: u64 = 1 << 40;
/// Many JSON parsers round a higher number.
const MAX_EXACT_OP: u64 = 1 << 53;
/// A gap takes at most this fraction of the ops below [`MAX_EXACT_OP`] that are left.
const GAP_SHARE_DIVISOR: u64 = 16;

/// The ops between these two do not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpGap {
    /// The last op that a restore kept.
    pub restored_op: OpNumber,
    /// The op that follows it.
    pub next_op: OpNumber,
}

/// An [`OpGap`], and what its restore did with the entries that were not recorded as committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "OpGap")]
struct StoredGap {
    restored_op: OpNumber,
    next_op: OpNumber,
    /// The previous ops of those entries, which now start at `next_op`. It is `None` if an earlier release made the
    /// gap. Such a gap also applies to the entries that were written before it, because they must replay as they did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    renumbered_ops: Option<Range<OpNumber>>,
    /// Whether [`OpGaps::resolve_op_if_enabled`] converts the ops that those entries name. Only the gaps of earlier releases lack it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    resolves_all_ops: bool,
}

impl StoredGap {
    fn to_gap(&self) -> OpGap {
        OpGap { restored_op: self.restored_op, next_op: self.next_op }
    }

    fn count_ops(&self) -> u64 {
        self.next_op.count_since(self.restored_op + 1)
    }
}

/// The gaps of all restores that led to a cluster, in ascending order. They never change afterwards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpGaps(#[serde(deserialize_with = "deserialize_gaps")] Vec<StoredGap>);

/// The gaps of a cluster that was never restored.
pub static NO_GAPS: OpGaps = OpGaps(Vec::new());

fn deserialize_gaps<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<StoredGap>, D::Error> {
    let gaps = Vec::<StoredGap>::deserialize(deserializer)?;
    let is_ascending = gaps.iter().all(|gap| gap.restored_op < gap.next_op)
        && gaps.is_sorted_by(|earlier, later| earlier.next_op <= later.restored_op);
    is_ascending.then_some(gaps).ok_or_else(|| de::Error::custom("the op gaps are not ascending"))
}

fn find_branch_point(gaps: &[StoredGap], op: OpNumber, head_op: OpNumber) -> Option<OpGap> {
    let gap = gaps.iter().find(|gap| gap.restored_op < op && op < gap.next_op);
    let last_gap = gaps.last().map(StoredGap::to_gap).unwrap_or_default();
    gap.map(StoredGap::to_gap).or((op > head_op + MAX_LEAD_OPS).then_some(last_gap))
}

impl OpGaps {
    /// Returns the gap of the last restore.
    pub fn find_last(&self) -> Option<OpGap> {
        self.0.last().map(StoredGap::to_gap)
    }

    /// Returns the op under which state machines and clients know the entry at `stored_op`.
    pub fn to_original_op(&self, stored_op: OpNumber) -> OpNumber {
        let subtract_gap =
            |op, gap: &StoredGap| if op < gap.next_op { op - gap.count_ops() } else { op };
        self.0.iter().rfold(stored_op, subtract_gap)
    }

    /// Returns `head` with its [original op](Self::to_original_op).
    pub fn to_original_head(&self, head: LogHead) -> LogHead {
        LogHead { op: self.to_original_op(head.op), ..head }
    }

    /// Iterates over the gaps in ascending order.
    pub fn iter_gaps(&self) -> impl Iterator<Item = OpGap> {
        self.0.iter().map(StoredGap::to_gap)
    }

    /// Returns the gap that contains `op`.
    pub fn find_gap(&self, op: OpNumber) -> Option<OpGap> {
        self.iter_gaps().find(|gap| gap.restored_op < op && op < gap.next_op)
    }

    /// Returns the stored op of the last entry with which the cluster was created. Every replica started with that
    /// log, so it is committed, whatever a directory records.
    pub fn get_initial_head_op(&self) -> OpNumber {
        self.0.last().map_or(OpNumber(0), |gap| {
            let ops = gap.renumbered_ops.as_ref();
            gap.next_op - 1 + ops.map_or(0, |ops| ops.end.count_since(ops.start))
        })
    }

    /// Reverses [`OpGaps::to_original_op`]. An `op` in a gap stands for the first op after that gap.
    pub fn to_stored_op(&self, op: OpNumber) -> OpNumber {
        let op = self.find_gap(op).map_or(op, |gap| gap.next_op);
        op + self.0.iter().filter(|gap| op <= gap.restored_op).map(StoredGap::count_ops).sum()
    }

    /// Returns the first of `entries` up to the next gap, with their original ops.
    pub fn to_original_entries(&self, entries: EntryRange) -> EntryRange {
        let stored_op = entries.get_first_op();
        let first_op = self.to_original_op(stored_op);
        let Some(gap) = self.0.iter().find(|gap| first_op <= gap.restored_op) else {
            return entries;
        };
        let entries = entries.slice_ops(stored_op, self.to_stored_op(gap.restored_op));
        let entries = entries.expect("the first entry precedes the gap");
        let checksum = entries[0].get_header().parent_checksum;
        entries.renumber_after(
            LogHead { checksum, op: first_op - 1, ..LogHead::default() },
            |session_id| session_id,
            |_| None,
        )
    }

    /// If `op` is not of the history of a log that ends at `head_op`, returns the gap that holds it,
    /// or else the last gap, or else zeros.
    pub fn find_branch_point(&self, op: OpNumber, head_op: OpNumber) -> Option<OpGap> {
        find_branch_point(&self.0, op, head_op)
    }

    /// Does the same for an op that the entry at `entry_op` names. A restore that has kept that entry does not change
    /// the result.
    pub fn find_branch_point_before(&self, op: OpNumber, entry_op: OpNumber) -> Option<OpGap> {
        let applies = |gap: &StoredGap| gap.next_op <= entry_op || gap.renumbered_ops.is_none();
        find_branch_point(&self.0[..self.0.partition_point(applies)], op, entry_op)
    }

    /// Returns the current number of `op`, which the entry at `entry_op` names.
    pub fn resolve_op(&self, op: OpNumber, entry_op: OpNumber) -> OpNumber {
        if let Some(gap) = self.0.iter().rfind(|gap| gap.next_op <= entry_op)
            && let Some(ops) = &gap.renumbered_ops
            && ops.contains(&(ops.start + entry_op.count_since(gap.next_op)))
            && op >= ops.start
        {
            return OpNumber(gap.next_op.0.saturating_add(op.count_since(ops.start)));
        }
        op
    }

    /// Does the same, if the restore that has renumbered the entry at `entry_op` has enabled it.
    pub fn resolve_op_if_enabled(&self, op: OpNumber, entry_op: OpNumber) -> OpNumber {
        match self.0.iter().rfind(|gap| gap.next_op <= entry_op) {
            Some(gap) if gap.resolves_all_ops => self.resolve_op(op, entry_op),
            _ => op,
        }
    }

    /// Records that the last restore has carried over the entries up to the new `stored_op`.
    pub fn record_carried_op(&mut self, stored_op: OpNumber) {
        let gap = self.0.last_mut().expect("add_gap precedes this call");
        let ops = gap.renumbered_ops.as_mut().expect("add_gap sets renumbered_ops");
        ops.end = ops.start + (stored_op.0 + 1).saturating_sub(gap.next_op.0);
    }

    /// Ends the history at `stored_op`, and returns by how much all stored ops must be raised.
    pub fn add_gap(&mut self, stored_op: OpNumber, random: u64) -> u64 {
        let restored_op = self.to_original_op(stored_op);
        let size_count = MAX_EXACT_OP.saturating_sub(stored_op.0) / GAP_SHARE_DIVISOR;
        let shift = MIN_GAP_OPS + random % size_count.max(MIN_GAP_OPS);
        self.0.retain(|gap| gap.restored_op < restored_op);
        let first_op = stored_op + 1;
        self.0.push(StoredGap {
            restored_op,
            next_op: first_op + shift,
            renumbered_ops: Some(first_op..first_op),
            resolves_all_ops: true,
        });
        shift
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_value::{decode_value, encode_value};

    use super::*;

    #[test]
    fn gaps_that_are_not_ascending_do_not_decode() {
        for (bounds, is_valid) in
            [([(1, 5), (5, 9)], true), ([(1, 6), (5, 9)], false), ([(1, 5), (9, 9)], false)]
        {
            let to_gap = |(restored, next)| StoredGap {
                restored_op: OpNumber(restored),
                next_op: OpNumber(next),
                renumbered_ops: None,
                resolves_all_ops: false,
            };
            let bytes = encode_value(&OpGaps(bounds.map(to_gap).into()), Vec::new()).unwrap();
            assert_eq!(decode_value::<OpGaps>(&bytes).is_ok(), is_valid, "{bounds:?}");
        }
    }

    #[test]
    fn gap_applies_to_an_earlier_entry_only_if_an_earlier_release_made_it() {
        let mut gaps = OpGaps::default();
        let next_op = OpNumber(8) + gaps.add_gap(OpNumber(7), 0);
        assert_eq!(gaps.find_branch_point_before(OpNumber(1_000), OpNumber(7)), None);
        assert_eq!(gaps.find_branch_point_before(next_op, OpNumber(7)), Some(OpGap::default()));
        assert_eq!(gaps.find_branch_point_before(OpNumber(1_000), next_op), gaps.find_last());

        let old_bytes = encode_value(&Vec::from_iter(gaps.find_last()), Vec::new()).unwrap();
        let old_gaps = OpGaps(decode_value(&old_bytes).unwrap());
        assert_eq!(
            old_gaps.find_branch_point_before(OpNumber(1_000), OpNumber(7)),
            gaps.find_last()
        );
        assert_eq!(encode_value(&old_gaps.0, Vec::new()).unwrap(), old_bytes);
    }

    #[test]
    fn only_renumbered_entries_name_renumbered_ops() {
        let mut gaps = OpGaps::default();
        let next_op = OpNumber(8) + gaps.add_gap(OpNumber(7), 0);
        gaps.record_carried_op(next_op + 2);
        for (op, entry_op, expected) in [
            (9, OpNumber(7), OpNumber(9)),
            (7, next_op, OpNumber(7)),
            (8, next_op, next_op),
            (9, next_op + 2, next_op + 1),
            (u64::MAX, next_op + 2, OpNumber(u64::MAX)),
            (9, next_op + 3, OpNumber(9)),
        ] {
            assert_eq!(gaps.resolve_op(OpNumber(op), entry_op), expected, "op {op} at {entry_op}");
        }
    }

    #[test]
    fn entries_that_release_0_2_0_renumbered_keep_their_results_through_another_restore() {
        #[derive(Serialize)]
        struct OpGap {
            restored_op: OpNumber,
            next_op: OpNumber,
            renumbered_ops: Option<Range<OpNumber>>,
        }
        let (restored_op, next_op) = (OpNumber(7), OpNumber(8 + MIN_GAP_OPS));
        let gap = OpGap { restored_op, next_op, renumbered_ops: Some(OpNumber(8)..OpNumber(10)) };
        let old_bytes = encode_value(&vec![gap], Vec::new()).unwrap();
        let mut gaps = OpGaps(decode_value(&old_bytes).unwrap());
        assert_eq!(encode_value(&gaps.0, Vec::new()).unwrap(), old_bytes);
        assert_eq!(gaps.get_initial_head_op(), next_op + 1);

        let second_next_op = next_op + 2 + gaps.add_gap(next_op + 1, 0);
        gaps.record_carried_op(second_next_op + 1);
        assert_eq!(gaps.resolve_op(OpNumber(8), next_op + 1), next_op);
        assert_eq!(gaps.resolve_op_if_enabled(OpNumber(8), next_op + 1), OpNumber(8));
        assert_eq!(gaps.resolve_op_if_enabled(next_op + 2, second_next_op + 1), second_next_op);
    }

    /// Restores at random ops, also within carried entries, and tracks the ops in a plain list.
    #[test]
    fn kept_ops_survive_repeated_restores_and_all_others_are_refused() {
        for seed in 0..200 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (mut gaps, mut head_op) = (OpGaps::default(), OpNumber(0));
            let (mut kept_ops, mut lost_ops) = (Vec::new(), Vec::new());
            for _ in 0..20 {
                let new_count = rng.u64(0..5);
                kept_ops.extend((1..=new_count).map(|index| head_op + index));
                let lost_count = rng.usize(0..=kept_ops.len().min(6));
                lost_ops.extend(kept_ops.drain(kept_ops.len() - lost_count..));
                head_op = head_op + new_count - lost_count as u64;
                head_op = head_op + gaps.add_gap(head_op, rng.u64(..));
                for (&op, distance) in kept_ops.iter().rev().zip(0..) {
                    assert_eq!(gaps.to_stored_op(op), head_op - distance);
                    assert_eq!(gaps.to_original_op(head_op - distance), op);
                    assert_eq!(gaps.find_branch_point(op, head_op), None);
                }
                for &op in &lost_ops {
                    let common_op = kept_ops.iter().rfind(|&&kept_op| kept_op < op);
                    let gap = gaps.find_branch_point(op, head_op).unwrap();
                    assert_eq!(gap.restored_op, common_op.copied().unwrap_or_default());
                    assert_eq!(gaps.to_stored_op(op), gaps.to_stored_op(gap.restored_op) + 1);
                }
            }
        }
    }

    #[test]
    fn ops_of_two_restores_of_one_backup_are_refused_in_both_directions() {
        let [(low_gaps, low_op), (high_gaps, high_op)] = [1 << 45, 1 << 46].map(|random| {
            let mut gaps = OpGaps::default();
            let next_op = OpNumber(8) + gaps.add_gap(OpNumber(7), random);
            (gaps, next_op)
        });
        assert_eq!(low_gaps.find_branch_point(high_op, low_op), low_gaps.find_last());
        assert_eq!(high_gaps.find_branch_point(low_op, high_op), high_gaps.find_last());
        assert_eq!(low_gaps.find_branch_point(low_op + 1_000_000, low_op), None);
        assert_eq!(
            OpGaps::default().find_branch_point(low_op, OpNumber(9)),
            Some(OpGap::default())
        );
    }

    #[test]
    fn ops_stay_exact_in_json_after_ninety_of_the_largest_gaps() {
        let (mut gaps, mut op) = (OpGaps::default(), OpNumber(0));
        for _ in 0..90 {
            let size_count = (MAX_EXACT_OP - op.0 - 1) / GAP_SHARE_DIVISOR;
            op = op + 1 + gaps.add_gap(op + 1, size_count.max(MIN_GAP_OPS) - 1);
        }
        assert!(op.0 < MAX_EXACT_OP, "{op}");
    }
}
