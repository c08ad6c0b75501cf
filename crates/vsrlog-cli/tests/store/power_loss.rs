//! Cuts the power of the job queue at each write and sync of redb, of the chunks and of the saved checkpoint. There are no
//! peers, so the restart must succeed from what the device has kept.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use redb::{BackendError, StorageBackend};
use vsrlog::chunks::{ChunkId, ChunkStore};
use vsrlog::store::{RedbStore, Stored};
use vsrlog::testing::{Rng, Workload};
use vsrlog::{
    ApplyContext, Bytes, Checkpoint, CheckpointError, CheckpointWriter, OpNumber, Reply,
    StateMachine, Timestamp,
};
use vsrlog_checkpoint::checkpoint::ExternalChunkStore;

use crate::QueueWorkload;
use crate::job_queue::JobQueue;

const CHECKPOINT_COUNT: usize = 5;
const REQUESTS_PER_CHECKPOINT: usize = 16;
const SECTOR_BYTES: usize = 512;

/// What survives a power loss, or the view of a running machine.
#[derive(Clone, Debug, Default)]
struct Image {
    file: Vec<u8>,
    chunks: BTreeMap<ChunkId, Bytes>,
    /// The root of the saved checkpoint, and the number of checkpoints up to it.
    checkpoint: Option<(ChunkId, usize)>,
}

#[derive(Debug)]
struct DeviceState {
    synced: Image,
    current: Image,
    /// The power fails at the operation after so many.
    remaining_count: usize,
}

#[derive(Clone, Debug)]
struct Device(Arc<Mutex<DeviceState>>);

impl Device {
    fn new(image: &Image, remaining_count: usize) -> Self {
        Self(Arc::new(
            DeviceState { synced: image.clone(), current: image.clone(), remaining_count }.into(),
        ))
    }

    fn lock_state(&self) -> MutexGuard<'_, DeviceState> {
        self.0.lock().unwrap()
    }

    fn run_operation(&self, operation: impl FnOnce(&mut DeviceState)) -> io::Result<()> {
        let mut state = self.lock_state();
        state.remaining_count =
            state.remaining_count.checked_sub(1).ok_or(io::Error::other("no power"))?;
        operation(&mut state);
        Ok(())
    }

    /// Keeps each unsynced sector and chunk at random.
    fn cut_power(&self, rng: &mut Rng) -> Image {
        let DeviceState { synced, current, .. } = &*self.lock_state();
        let mut image = synced.clone();
        image.file.resize(if rng.bool() { current.file.len() } else { synced.file.len() }, 0);
        for (sector, written) in
            image.file.chunks_mut(SECTOR_BYTES).zip(current.file.chunks(SECTOR_BYTES))
        {
            if rng.bool() {
                sector.copy_from_slice(written);
            }
        }
        image.chunks.extend(current.chunks.clone().into_iter().filter(|_| rng.bool()));
        image
    }
}

impl StorageBackend for Device {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_state().current.file.len() as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> Result<(), BackendError> {
        let (state, offset) = (self.lock_state(), offset as usize);
        let content = state.current.file.get(offset..offset + bytes.len());
        bytes.copy_from_slice(content.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?);
        Ok(())
    }

    fn set_len(&self, size: u64) -> Result<(), BackendError> {
        Ok(self.run_operation(|state| state.current.file.resize(size as usize, 0))?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.run_operation(|state| state.synced.file.clone_from(&state.current.file))?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.run_operation(|state| {
            state.current.file[offset as usize..][..bytes.len()].copy_from_slice(bytes)
        })?)
    }
}

impl ChunkStore for Device {
    fn contains_chunk(&self, id: ChunkId) -> bool {
        self.lock_state().current.chunks.contains_key(&id)
    }

    fn write_chunk(&self, id: ChunkId, bytes: &[u8]) -> Result<(), CheckpointError> {
        self.run_operation(|state| {
            drop(state.current.chunks.insert(id, Bytes::copy_from_slice(bytes)))
        })
        .map_err(CheckpointError::from_cause)
    }

    fn read_ranges(
        &self,
        ranges: &[(ChunkId, Range<usize>)],
    ) -> Result<Vec<Bytes>, CheckpointError> {
        let chunks = &self.lock_state().current.chunks;
        let read_range = |(id, range): &(ChunkId, Range<usize>)| {
            Ok(chunks.get(id).ok_or(CheckpointError::Unavailable(*id))?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    fn sync_chunks(&self) -> Result<(), CheckpointError> {
        self.run_operation(|state| state.synced.chunks.clone_from(&state.current.chunks))
            .map_err(CheckpointError::from_cause)
    }

    fn retain_chunks(&self, retained: &BTreeSet<ChunkId>) -> Result<(), CheckpointError> {
        self.run_operation(|state| {
            state.synced.chunks.retain(|id, _| retained.contains(id));
            state.current.chunks.retain(|id, _| retained.contains(id));
        })
        .map_err(CheckpointError::from_cause)
    }
}

/// The log and its results. The first run records them, and the others must repeat them.
#[derive(Default)]
struct Script {
    workload: QueueWorkload,
    steps: Vec<(Vec<u8>, Vec<u8>)>,
    /// Each root, with all chunks of its checkpoint.
    checkpoints: Vec<(ChunkId, BTreeMap<ChunkId, Bytes>)>,
}

impl Script {
    /// Restores the saved checkpoint, and applies the rest of the log with its checkpoints.
    fn run_replica(&mut self, device: &Device) -> Result<(), CheckpointError> {
        let backend = device.clone();
        let chunks = Arc::new(ExternalChunkStore::new(Arc::new(device.clone()), move |_, _| {
            let database = redb::Database::builder().create_with_backend(backend.clone());
            Ok(Arc::new(RedbStore::from_database(database.map_err(io::Error::other)?)?))
        }));
        let read_chunks = |checkpoint: &Checkpoint| {
            let ids = checkpoint.get_manifest().iter_chunks();
            ids.map(|id| Ok((id, chunks.read_chunk(id)?)))
                .collect::<Result<BTreeMap<_, _>, CheckpointError>>()
        };
        let free_chunks = |checkpoint: &Checkpoint| {
            chunks.retain_chunks(&checkpoint.get_manifest().iter_stored_chunks().collect())
        };
        let (mut queue, mut checkpoint) =
            (Stored::<JobQueue>::default(), Checkpoint::new(chunks.clone()));
        let saved = device.lock_state().synced.checkpoint;
        if let Some((root, count)) = saved {
            checkpoint = Checkpoint::open(chunks.clone(), root)?;
            queue.restore(&checkpoint)?;
            free_chunks(&checkpoint)?;
            assert!(read_chunks(&checkpoint)? == self.checkpoints[count - 1].1);
        }
        for number in saved.map_or(0, |(_, count)| count)..CHECKPOINT_COUNT {
            (0..REQUESTS_PER_CHECKPOINT).for_each(|index| {
                self.apply_step(&mut queue, number * REQUESTS_PER_CHECKPOINT + index)
            });
            let mut writer = CheckpointWriter::new(&checkpoint);
            queue.capture().write_to(&mut writer)?;
            let root;
            (checkpoint, root) = writer.finish_checkpoint()?;
            if number == self.checkpoints.len() {
                self.checkpoints.push((root, read_chunks(&checkpoint)?));
            }
            assert_eq!(root, self.checkpoints[number].0);
            let save_checkpoint =
                |state: &mut DeviceState| state.synced.checkpoint = Some((root, number + 1));
            device.run_operation(save_checkpoint).map_err(CheckpointError::from_cause)?;
            queue.finish_checkpoint();
            free_chunks(&checkpoint)?;
        }
        Ok(())
    }

    fn apply_step(&mut self, queue: &mut Stored<JobQueue>, index: usize) {
        let time = Duration::from_millis(100) * index as u32;
        let context =
            ApplyContext::new(OpNumber(index as u64 + 1), Timestamp(time.as_nanos() as u64));
        queue.apply_timer(&context);
        if index == self.steps.len() {
            let request = self.workload.create_request(&mut Rng::with_seed(index as u64));
            let reply = queue.apply(&context, &request);
            self.workload.record_reply(&request, Ok(Reply::new(context.op, reply.clone())));
            return self.steps.push((request, reply));
        }
        let (request, expected) = &self.steps[index];
        assert!(queue.apply(&context, request) == *expected, "op {} has another reply", context.op);
    }

    /// Cuts the power at each operation of a run from `image`, and once more during the restart.
    fn check_power_losses(&mut self, image: &Image) {
        let device = Device::new(image, usize::MAX);
        self.run_replica(&device).unwrap();
        let operation_count = usize::MAX - device.lock_state().remaining_count;
        assert!(operation_count > 50, "{operation_count}");
        for index in 0..operation_count {
            let (mut rng, mut image) = (Rng::with_seed(index as u64), image.clone());
            for remaining_count in [index, rng.usize(..20)] {
                let device = Device::new(&image, remaining_count);
                let result = catch_unwind(AssertUnwindSafe(|| self.run_replica(&device)));
                let result =
                    result.unwrap_or_else(|_| panic!("a check failed at operation {index}"));
                assert!(
                    result.is_ok() || device.lock_state().remaining_count == 0,
                    "operation {index}: {result:?}"
                );
                image = device.cut_power(&mut rng);
            }
            assert_eq!(
                self.run_replica(&Device::new(&image, usize::MAX)),
                Ok(()),
                "operation {index}"
            );
        }
    }
}

/// `RedbStore::open` creates its file under another name.
fn create_image() -> Image {
    let device = Device::new(&Image::default(), usize::MAX);
    drop(redb::Database::builder().create_with_backend(device.clone()).unwrap());
    device.lock_state().current.clone()
}

#[test]
fn job_queue_survives_a_power_loss_at_each_operation() {
    Script::default().check_power_losses(&create_image());
}

#[test]
fn import_over_another_state_survives_a_power_loss_at_each_operation() {
    let (mut script, device) = (Script::default(), Device::new(&create_image(), usize::MAX));
    script.run_replica(&device).unwrap();
    let ((root, chunks), file) =
        (script.checkpoints[1].clone(), device.lock_state().synced.file.clone());
    script.check_power_losses(&Image { file, chunks, checkpoint: Some((root, 2)) });
}
