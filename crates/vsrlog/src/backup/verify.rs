//! Reads everything that a restore may need, and finds what damage has made impossible.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Mutex;

use vsrlog_checkpoint::checkpoint::{CheckpointDescriptor, CheckpointError, ChunkId};
use vsrlog_checkpoint::history_store::SegmentId;
use vsrlog_format::types::OpNumber;

use super::parallel::run_in_parallel;
use super::repository::{STATE_MACHINE_OBJECT_NAME, UPDATE_MARKER_NAME};
use super::sources::{find_segment_numbers, iter_segments_after};
use super::{BackupError, Repository};
use crate::CONFIG_FILE_NAME;

/// What [`Repository::verify_files`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct BackupVerification {
    /// The number of files or objects that were checked. Intact metadata files are not counted.
    pub file_count: usize,
    /// Those that are missing or damaged.
    pub damaged_paths: Vec<PathBuf>,
    /// The files that have no checksum, because an earlier release made the last backup.
    pub unchecked_paths: Vec<PathBuf>,
    /// The [gaps](Repository::list_gaps), including the ops whose restore needs a damaged file.
    pub gaps: Vec<RangeInclusive<OpNumber>>,
}

/// The result of reading every chunk, log range and segment that a catalog needs.
pub(super) struct ContentCheck {
    /// All of them, unless a damaged one hides others.
    pub(super) ids: BTreeSet<ChunkId>,
    pub(super) damaged: BTreeSet<ChunkId>,
    /// No checkpoint whose manifest and index were read needs an earlier segment.
    pub(super) first_segment_number: u64,
    intact_checkpoints: Vec<CheckpointDescriptor>,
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
        let ContentCheck { ids, damaged, intact_checkpoints, .. } =
            self.check_contents(&BTreeSet::new())?;
        if !damaged.is_empty()
            && let Some(current) = self.reopen_if_pruned()?
        {
            return current.verify_files();
        }
        let mut intact = self.catalog.clone();
        intact.log_ranges.retain(|log_range| !damaged.contains(&log_range.id));
        intact.checkpoints = intact_checkpoints;

        let get_path = |name| self.storage.get_location().join_name(name);
        let (mut damaged_names, mut unchecked_paths) =
            (self.catalog_copies.list_damaged_names(), Vec::new());
        let metadata = self.catalog.metadata.as_ref();
        for (name, expected) in [
            (CONFIG_FILE_NAME, metadata.map(|metadata| &metadata.config)),
            (STATE_MACHINE_OBJECT_NAME, metadata.map(|metadata| &metadata.state_machine)),
        ] {
            match expected {
                None => unchecked_paths.push(get_path(name)),
                Some(text) if self.has_text(name, text)? => {}
                Some(_) if self.storage.read_object(UPDATE_MARKER_NAME)?.is_some() => {
                    unchecked_paths.push(get_path(name))
                }
                Some(_) => damaged_names.push(name),
            }
        }
        let content_paths = damaged.iter().map(|&id| self.contents.get_path(id));
        Ok(BackupVerification {
            file_count: ids.len() + damaged_names.len(),
            damaged_paths: damaged_names.into_iter().map(get_path).chain(content_paths).collect(),
            unchecked_paths,
            gaps: self.list_gaps_of(&intact),
        })
    }

    fn has_text(&self, name: &str, expected: &str) -> Result<bool, BackupError> {
        match self.storage.read_object(name) {
            Err(error) if error.is_media_error() => Ok(false),
            bytes => Ok(bytes?.is_some_and(|bytes| bytes == expected)),
        }
    }

    /// Reads every object that the catalog needs, except those that the caller knows to be `intact`.
    pub(super) fn check_contents(
        &self,
        intact: &BTreeSet<ChunkId>,
    ) -> Result<ContentCheck, BackupError> {
        let mut damaged = BTreeSet::new();
        let mut ids: BTreeSet<_> =
            self.catalog.log_ranges.iter().map(|log_range| log_range.id).collect();
        let (mut last_segment, mut listed) = (None, Vec::new());
        for descriptor in &self.catalog.checkpoints {
            match self.list_needs(descriptor, &mut last_segment, &mut ids) {
                // A damaged manifest or index hides what it lists, even if a second read of it succeeds.
                Err(CheckpointError::Unavailable(id)) => damaged.extend([id]),
                needs => listed.push((*descriptor, needs?)),
            }
        }
        ids.extend(&damaged);
        let damaged = Mutex::new(damaged);
        run_in_parallel(ids.difference(intact).map(Ok::<_, BackupError>), |&id| {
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
        let intact_checkpoints = listed
            .iter()
            .filter(|(_, contents)| is_intact(contents))
            .map(|(checkpoint, _)| *checkpoint)
            .collect();
        let first_segment_number =
            listed.iter().map(|(_, contents)| contents.segment_numbers.start).min().unwrap_or(0);
        Ok(ContentCheck { ids, damaged, first_segment_number, intact_checkpoints })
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
