//! Reads everything that a restore may need, and finds what damage has made impossible.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Mutex;

use vsrlog_core::checkpoint::{CheckpointDescriptor, CheckpointError, ChunkId};
use vsrlog_core::history_store::SegmentId;
use vsrlog_core::types::OpNumber;

use super::parallel::run_in_parallel;
use super::sources::{find_segment_numbers, iter_segments_after};
use super::{BackupError, Repository};

/// What [`Repository::verify_files`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BackupVerification {
    /// The number of files or objects that were checked.
    pub file_count: usize,
    /// Those that are missing or damaged.
    pub damaged_paths: Vec<PathBuf>,
    /// The [gaps](Repository::list_gaps), including the ops whose restore needs a damaged file.
    pub gaps: Vec<RangeInclusive<OpNumber>>,
}

/// The objects that a checkpoint needs.
struct Needs {
    chunks: Vec<ChunkId>,
    segment_numbers: Range<u64>,
}

impl Repository {
    /// Reads every file or object that a restore may need. Damage is a result, not an error.
    pub fn verify_files(&self) -> Result<BackupVerification, BackupError> {
        // Without it, nothing can be restored.
        self.load_config()?;
        let mut ids: BTreeSet<_> = self.catalog.log_pieces.iter().map(|piece| piece.id).collect();
        let (mut last_segment, mut listed) = (None, Vec::new());
        for descriptor in &self.catalog.checkpoints {
            match self.list_needs(descriptor, &mut last_segment, &mut ids) {
                // A damaged manifest or index hides what it lists.
                Err(CheckpointError::Unavailable(id)) => ids.extend([id]),
                needs => listed.push((*descriptor, needs?)),
            }
        }
        let damaged = Mutex::new(BTreeSet::new());
        run_in_parallel(ids.iter().map(Ok::<_, BackupError>), |&id| {
            if self.contents.read_content(id)?.is_none() {
                damaged.lock().expect("no holder panics").insert(id);
            }
            Ok(())
        })?;
        let damaged = damaged.into_inner().expect("no holder panics");

        let is_intact = |needs: &Needs| {
            let mut segments = damaged.iter().filter_map(|&id| SegmentId::from_chunk_id(id));
            !needs.chunks.iter().any(|id| damaged.contains(id))
                && !segments.any(|id| needs.segment_numbers.contains(&id.number))
        };
        let mut intact = self.catalog.clone();
        intact.log_pieces.retain(|piece| !damaged.contains(&piece.id));
        intact.checkpoints = listed.iter().filter(|it| is_intact(&it.1)).map(|it| it.0).collect();
        let get_path = |&id| self.storage.get_location().join_name(&self.contents.get_name(id));
        Ok(BackupVerification {
            file_count: ids.len(),
            damaged_paths: damaged.iter().map(get_path).collect(),
            gaps: self.list_gaps_of(&intact),
        })
    }

    /// Also adds the objects to `ids`, which has the segments up to `last_segment`.
    fn list_needs(
        &self,
        descriptor: &CheckpointDescriptor,
        last_segment: &mut Option<SegmentId>,
        ids: &mut BTreeSet<ChunkId>,
    ) -> Result<Needs, CheckpointError> {
        let checkpoint = self.open_checkpoint(descriptor)?;
        let chunks: Vec<_> = checkpoint.get_manifest().iter_chunks().collect();
        ids.extend(&chunks);
        let history = checkpoint.get_history();
        for id in iter_segments_after(&history, *last_segment)? {
            ids.insert(id?);
        }
        *last_segment = history.get_last_segment();
        Ok(Needs { chunks, segment_numbers: find_segment_numbers(&history)? })
    }
}
