//! What in a checkpoint must be equal on all replicas. `journal/state-comparison.md` has the alternatives.

use super::manifest::Section;
use super::writer::CheckpointWriter;
use crate::format::SIXTH_FORMAT;

/// How replicas compare the states in their checkpoints. A difference makes them refuse requests and reads, unless
/// a majority outvotes it. Sessions and the history are compared in any case.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[non_exhaustive]
pub enum StateComparison {
    /// Equal states have equal chunks. Their values may differ in the order of any elements or bytes, as they do
    /// if a list or a JSON string is made from a `HashMap`. A wrong order in the value is not detected.
    #[default]
    UnorderedValue,
    /// Equal states have equal chunks, and values that differ at most in the order within a map or a set.
    /// It also detects a wrong order in a list. It is not the default because a list that is made from a `HashMap`
    /// would count as diverged. Select it if equal states give equal bytes.
    Exact,
    /// Equal states have this hash, and different states another one. It replaces the chunks and the value.
    Digest(u64),
}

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
