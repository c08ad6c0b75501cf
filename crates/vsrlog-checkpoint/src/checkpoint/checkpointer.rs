//! Turns snapshots into checkpoints. It only adds chunks, so an abandoned job harms nothing.

use std::fmt;
use std::sync::Arc;

use vsrlog_format::types::OpNumber;

use super::CheckpointDescriptor;
use super::manifest::Manifest;
use super::reader::Checkpoint;
use super::store::{CheckpointError, ChunkStore};
use super::writer::{CheckpointWriter, Snapshot};

/// A snapshot on its way from the executor to the [`Checkpointer`].
pub struct CheckpointJob {
    /// Identifies the job in its events.
    pub id: u64,
    /// Lacks its `manifest`.
    pub descriptor: CheckpointDescriptor,
    /// The checkpoint of which the new one starts as a copy.
    pub previous: Checkpoint,
    /// The state to write.
    pub snapshot: Box<dyn Snapshot>,
}

impl CheckpointJob {
    /// Returns the op at which the snapshot was captured.
    pub fn get_op(&self) -> OpNumber {
        self.descriptor.head.op
    }

    /// Makes the job use `store`, which must hold the same chunks as the executor's store. A caller
    /// can thereby pace or cancel the job without affecting the executor.
    pub fn set_store(&mut self, store: Arc<dyn ChunkStore>) {
        self.previous.store = store;
    }
}

impl fmt::Debug for CheckpointJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CheckpointJob(op {})", self.descriptor.head.op)
    }
}

/// The outcome of an attempt at a job, for `Replica::handle_checkpointer_event`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckpointerEvent {
    /// The `id` of the job.
    pub job_id: u64,
    /// `None` reports the end of [`Checkpointer::finish_job`].
    pub result: Option<Result<(CheckpointDescriptor, Arc<Manifest>), CheckpointError>>,
}

/// Writes one checkpoint at a time.
#[derive(Debug, Default)]
pub struct Checkpointer {
    /// The last job, until it is finished or replaced.
    job: Option<CheckpointJob>,
}

impl Checkpointer {
    /// Attempts `job`, which replaces any earlier one.
    pub fn handle_job(&mut self, mut job: CheckpointJob) -> CheckpointerEvent {
        let mut writer = CheckpointWriter::new(&job.previous);
        let result = job.snapshot.write_to(&mut writer);
        let result = result.and_then(|()| writer.finish_checkpoint());
        let result = result.map(|(checkpoint, manifest)| {
            (CheckpointDescriptor { manifest, ..job.descriptor }, checkpoint.manifest)
        });
        let job_id = job.id;
        self.job = Some(job);
        CheckpointerEvent { job_id, result: Some(result) }
    }

    /// Performs `Action::ResumeCheckpointer`: attempts the failed job again.
    pub fn resume_job(&mut self) -> Option<CheckpointerEvent> {
        self.job.take().map(|job| self.handle_job(job))
    }

    /// Performs `Action::FinishCheckpointJob`: drops the snapshot of job `job_id`.
    ///
    /// If `must_rewrite`, it first writes the snapshot again, which replaces its damaged chunks. That
    /// attempt reports only [`CheckpointError::Fatal`], because the checkpoint is saved already.
    pub fn finish_job(&mut self, job_id: u64, must_rewrite: bool) -> Option<CheckpointerEvent> {
        let job = self.job.take_if(|job| job.id == job_id)?;
        let result = must_rewrite.then(|| Self::default().handle_job(job).result).flatten();
        let result = result.filter(|result| matches!(result, Err(CheckpointError::Fatal(_))));
        Some(CheckpointerEvent { job_id, result })
    }
}
