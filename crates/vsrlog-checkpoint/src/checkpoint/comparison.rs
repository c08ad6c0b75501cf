//! What in a checkpoint must be equal on all replicas. `journal/state-comparison.md` has the alternatives.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use vsrlog_format::format::SIXTH_FORMAT;

use super::manifest::Section;
use super::writer::CheckpointWriter;

/// How replicas compare the states in their checkpoints. A difference makes them refuse requests and reads, unless
/// a majority outvotes it. Sessions and the history are compared in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum StateComparison {
    /// Equal states have equal chunks. Their values may differ in the order of any elements or bytes, as they do
    /// if a list or a JSON string is made from a `HashMap`. A wrong order in the value is not detected.
    UnorderedValue,
    /// Equal states have equal chunks, and values that differ at most in the order within a map or a set.
    /// It also detects a wrong order in a list. Select it unless a list or a string is made from a `HashMap` or a
    /// `HashSet` without sorting, which would count as diverged.
    Exact,
    /// Equal states have this hash, and different states another one. It replaces the chunks and the value.
    Digest(u64),
}

/// A checkpoint value that has no list, tuple or string, so that it needs no [`StateComparison`].
///
/// The library cannot tell a queue, whose order must be equal on all replicas, from a list that a snapshot copies
/// from a `HashSet`. So a snapshot with such a value does not compile unless it selects a comparison:
///
/// ```compile_fail,E0277
/// vsrlog_checkpoint::checkpoint::capture_value(vec![2_u64, 1]);
/// ```
///
/// ```compile_fail,E0277
/// # use vsrlog_checkpoint::checkpoint::CheckpointWriter;
/// fn write_queues(writer: &mut CheckpointWriter<'_>, queues: &std::collections::HashMap<u64, String>) {
///     writer.write_value(queues).unwrap();
/// }
/// ```
///
/// ```
/// # use vsrlog_checkpoint::checkpoint::{StateComparison, capture_value, capture_value_with_comparison};
/// capture_value_with_comparison(vec![2_u64, 1], StateComparison::Exact);
/// capture_value(std::collections::HashMap::from([(1_u64, 500_i64)]));
/// ```
#[diagnostic::on_unimplemented(
    message = "a checkpoint value with a `{Self}` needs a `StateComparison`",
    label = "the order within this value may be part of the state",
    note = "call `capture_value_with_comparison` or `write_value_with_comparison` instead",
    note = "pass `StateComparison::Exact`, or `UnorderedValue` if a list or a string has the order of a `HashMap` or a `HashSet`",
    note = "in a rolling upgrade, keep the previous comparison, which was `UnorderedValue` unless the snapshot called `set_comparison`"
)]
pub trait ValueWithoutOrder: sealed::Sealed {}

mod sealed {
    #[expect(unnameable_types, reason = "it prevents implementations for types that have an order")]
    pub trait Sealed {}
}

macro_rules! implement_value_without_order {
    ($([$($parameters:tt)*] $type:ty),*) => {$(
        impl<$($parameters)*> sealed::Sealed for $type {}
        #[diagnostic::do_not_recommend]
        impl<$($parameters)*> ValueWithoutOrder for $type {}
    )*};
    ($($type:ty),*) => {
        implement_value_without_order!($([] $type),*);
    };
}

implement_value_without_order!((), bool, f32, f64);
implement_value_without_order!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);
implement_value_without_order!(
    [T: ValueWithoutOrder] Option<T>,
    [T: ValueWithoutOrder] BTreeSet<T>,
    [T: ValueWithoutOrder, S] HashSet<T, S>,
    [K: ValueWithoutOrder, V: ValueWithoutOrder] BTreeMap<K, V>,
    [K: ValueWithoutOrder, V: ValueWithoutOrder, S] HashMap<K, V, S>
);

impl CheckpointWriter<'_> {
    /// Selects how this checkpoint is compared. Every replica must select the same variant, so changing it
    /// takes a new state machine version or an orderly shutdown of all replicas.
    pub fn set_comparison(&mut self, comparison: StateComparison) {
        self.comparison = comparison;
    }

    /// Stores the digests that the selected comparison needs.
    pub(super) fn apply_comparison(&mut self) {
        if self.get_format() < SIXTH_FORMAT {
            return;
        }
        self.manifest.section_digests.remove(&Section::Chunks);
        let value_digest = match self.comparison {
            StateComparison::UnorderedValue => self.value_digests.map(|digests| digests.unordered),
            StateComparison::Exact => self.value_digests.map(|digests| digests.ordered),
            StateComparison::Digest(digest) => {
                self.set_section_digest(Section::Chunks, digest);
                Some(digest)
            }
        };
        if let Some(digest) = value_digest {
            self.set_section_digest(Section::Value, digest);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::checkpoint::{Checkpoint, MemoryChunkStore, Snapshot};
    use crate::checkpoint::{capture_value, capture_value_with_comparison};

    fn compute_value_digest(mut snapshot: Box<dyn Snapshot>) -> u64 {
        let initial = Checkpoint::new(Arc::new(MemoryChunkStore::default()));
        let mut writer = CheckpointWriter::new(&initial);
        snapshot.write_to(&mut writer).unwrap();
        writer.finish_checkpoint().unwrap().0.manifest.section_digests[&Section::Value]
    }

    #[test]
    fn selected_comparison_decides_whether_the_order_of_a_list_counts() {
        for (comparison, is_equal) in
            [(StateComparison::Exact, false), (StateComparison::UnorderedValue, true)]
        {
            let [first, second] = [vec![1_u64, 2], vec![2, 1]]
                .map(|list| compute_value_digest(capture_value_with_comparison(list, comparison)));
            assert_eq!(first == second, is_equal, "{comparison:?}");
        }
    }

    #[test]
    fn hash_map_needs_no_comparison_and_keeps_the_digest_of_the_previous_release() {
        let create_map =
            |step: u64| HashMap::<_, _>::from_iter((0..20).map(|key| (key, key * step % 20)));
        let [first, second, other] =
            [1, 1, 3].map(|step| compute_value_digest(capture_value(create_map(step))));
        let previous =
            capture_value_with_comparison(create_map(1), StateComparison::UnorderedValue);
        assert_eq!([first, second], [compute_value_digest(previous); 2]);
        assert_ne!(first, other);
    }
}
