//! An object store in memory, which can be down or slow and can lose or damage objects.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use vsrlog_checkpoint::checkpoint::block::decode_block;
use vsrlog_checkpoint::history_store::{Archive, ArchiveError, SegmentId};

use crate::random::RngExt;

/// The faults of the archive. The default is none.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArchiveFaults {
    /// The probability that a request fails, before or after it has taken effect.
    pub error_probability: f64,
    /// The probability that an upload reports success, and is lost or damaged.
    pub bad_upload_probability: f64,
    /// The marker is missing while other requests succeed, as if an upload had recreated an unmounted directory.
    pub lacks_marker: bool,
    /// The time that a step of a history worker takes if it makes a request.
    pub delay: Duration,
}

pub(crate) struct ArchiveState {
    pub(crate) objects: BTreeMap<SegmentId, Bytes>,
    pub(crate) faults: ArchiveFaults,
    pub(crate) request_count: u64,
    /// The highest argument of a deletion.
    pub(crate) deleted_end: u64,
    pub(crate) has_had_damage: bool,
    /// The segments that were uploaded after their deletion.
    pub(crate) late_uploads: BTreeSet<SegmentId>,
    /// The segments that were uploaded without some blocks, since the last check.
    pub(crate) incomplete_uploads: BTreeSet<SegmentId>,
    /// The objects of failed uploads, which are readable but not durable.
    pub(crate) unsynced_objects: BTreeSet<SegmentId>,
    /// The objects whose reads fail with a media error until their next upload.
    pub(crate) unreadable_objects: BTreeSet<SegmentId>,
    pub(crate) location: String,
    rng: Rng,
}

/// Returns the indexes of the blocks of `object` that belong to segment `id`.
pub(crate) fn list_intact_blocks(id: SegmentId, object: &[u8]) -> BTreeSet<usize> {
    let blocks = object.as_chunks().0.iter().enumerate();
    blocks
        .filter_map(|(index, block)| decode_block(id.to_chunk_id(), index, block).map(|_| index))
        .collect()
}

impl ArchiveState {
    pub(crate) fn contains_segment(&self, id: SegmentId) -> bool {
        self.objects.get(&id).is_some_and(|object| id.decode_object(object).is_some())
    }

    /// Deletes or truncates the object of `id`, or inverts one of its bits.
    pub(crate) fn damage_object(&mut self, id: SegmentId) {
        self.has_had_damage = true;
        let mut object = self.objects.remove(&id).map(Vec::from).unwrap_or_default();
        let Some(offset) = self.rng.choice(0..object.len()) else { return };
        match self.rng.u8(..3) {
            0 => return,
            1 => object.truncate(offset),
            _ => object[offset] ^= 1,
        }
        self.objects.insert(id, object.into());
    }

    fn sample_error(&mut self) -> Result<(), ArchiveError> {
        let has_failed = self.rng.sample_bernoulli(self.faults.error_probability);
        if has_failed { Err(ArchiveError::new("simulated outage".to_owned())) } else { Ok(()) }
    }
}

/// The archive of a cluster.
#[derive(Clone)]
pub(crate) struct SimulatedArchive(Arc<Mutex<ArchiveState>>);

impl SimulatedArchive {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ArchiveState {
            objects: BTreeMap::new(),
            faults: ArchiveFaults::default(),
            request_count: 0,
            deleted_end: 0,
            has_had_damage: false,
            late_uploads: BTreeSet::new(),
            incomplete_uploads: BTreeSet::new(),
            unsynced_objects: BTreeSet::new(),
            unreadable_objects: BTreeSet::new(),
            location: "memory".to_owned(),
            rng: Rng::with_seed(seed),
        })))
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, ArchiveState> {
        self.0.lock().expect("a violation ends the simulation")
    }
}

/// The access of one boot to the archive. It checks which threads use it.
pub(crate) struct ArchiveClient {
    archive: SimulatedArchive,
    /// Whether a history worker or the job of a read is running.
    pub(crate) is_in_background: AtomicBool,
    /// The numbers of the segments that this boot has read whole and intact.
    pub(crate) verified_numbers: Mutex<BTreeSet<u64>>,
    /// The segments that it has read whole and damaged since the last check, with their intact blocks.
    pub(crate) damaged_reads: Mutex<BTreeMap<SegmentId, BTreeSet<usize>>>,
}

impl ArchiveClient {
    pub(crate) fn new(archive: SimulatedArchive) -> Self {
        let (is_in_background, verified_numbers, damaged_reads) = Default::default();
        Self { archive, is_in_background, verified_numbers, damaged_reads }
    }

    fn begin_request(&self) -> Result<MutexGuard<'_, ArchiveState>, ArchiveError> {
        assert!(
            self.is_in_background.load(Ordering::Relaxed),
            "the executor, the checkpointer or the chunk worker waits for the archive"
        );
        let mut state = self.archive.lock_state();
        state.request_count += 1;
        state.sample_error().map(|()| state)
    }
}

impl Archive for ArchiveClient {
    fn get_location(&self) -> String {
        self.archive.lock_state().location.clone()
    }

    fn check_marker(&self) -> Result<(), ArchiveError> {
        match self.archive.lock_state().faults.lacks_marker {
            true => Err(ArchiveError::new("the marker is missing".to_owned())),
            false => Ok(()),
        }
    }

    fn put_segment(&self, id: SegmentId, object: Bytes) -> Result<(), ArchiveError> {
        let state = &mut *self.begin_request()?;
        let blocks = list_intact_blocks(id, &object);
        let previous = state.objects.get(&id).map(|bytes| list_intact_blocks(id, bytes));
        assert!(
            blocks.is_superset(&previous.unwrap_or_default()),
            "an upload damages segment {id}"
        );
        if id.decode_object(&object).is_none() {
            state.incomplete_uploads.insert(id);
        }
        state.objects.insert(id, object);
        state.unreadable_objects.remove(&id);
        state.late_uploads.extend((id.number < state.deleted_end).then_some(id));
        if state.rng.sample_bernoulli(state.faults.bad_upload_probability) {
            state.damage_object(id);
        }
        state.unsynced_objects.remove(&id);
        state.sample_error().inspect_err(|_| _ = state.unsynced_objects.insert(id))
    }

    fn sync_segment(&self, id: SegmentId) -> Result<(), ArchiveError> {
        self.archive.lock_state().unsynced_objects.remove(&id);
        Ok(())
    }

    fn read_segment(
        &self,
        id: SegmentId,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, ArchiveError> {
        let state = self.begin_request()?;
        if state.unreadable_objects.contains(&id) {
            return Err(ArchiveError { message: "simulated EIO".to_owned(), is_media_error: true });
        }
        if range == (0..id.get_object_size()) && state.contains_segment(id) {
            self.verified_numbers
                .lock()
                .expect("a violation ends the simulation")
                .insert(id.number);
        } else if range == (0..id.get_object_size()) {
            let blocks = state.objects.get(&id).map(|bytes| list_intact_blocks(id, bytes));
            let mut reads = self.damaged_reads.lock().expect("a violation ends the simulation");
            reads.insert(id, blocks.unwrap_or_default());
        }
        Ok(state.objects.get(&id).map(|object| {
            object
                .slice(object.len().min(range.start as usize)..object.len().min(range.end as usize))
        }))
    }

    fn delete_segments_before(&self, number: u64) -> Result<(), ArchiveError> {
        let mut state = self.begin_request()?;
        state.objects.retain(|id, _| id.number >= number);
        state.deleted_end = state.deleted_end.max(number);
        state.sample_error()
    }
}
