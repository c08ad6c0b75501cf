//! Locks and opens the data directory of a starting replica.

use std::sync::Arc;

use vsrlog_checkpoint::history_store::TieredStore;
use vsrlog_core::FatalError;
use vsrlog_executor::state_machine::StateMachine;
use vsrlog_format::storage::StoredState;
use vsrlog_storage::journal::JournaledDisk;
use vsrlog_storage::{
    Disk, FileDisk, LogReader, LogWriter, ReplicaIdentity, Scrubber, SegmentPreparer, Storage,
    StorageOptions,
};

use super::key_file::KeyFile;
use super::paced_disk::PacedDisk;
use super::start::StartContext;
use super::{ReplicaError, ReplicaOptions, adoption, chunks, read_retry};
use crate::Membership;
use crate::runtime::Tenancy;
use crate::store::CatchUp;

/// The parts of an open data directory, which the workers take over.
pub(super) struct Directory {
    pub(super) disk: Arc<PacedDisk>,
    pub(super) journaled_disk: Option<Arc<JournaledDisk>>,
    pub(super) writer: LogWriter,
    pub(super) reader: LogReader,
    pub(super) preparer: SegmentPreparer,
    pub(super) scrubber: Scrubber,
    pub(super) store: Arc<TieredStore>,
    pub(super) catch_up: Arc<CatchUp>,
    pub(super) key_file: Option<KeyFile>,
}

/// A locked data directory, and the same again if it shares the journal of a node.
pub(super) struct LockedDisk(Arc<dyn Disk>, Option<Arc<JournaledDisk>>);

/// Returns `None` for a missing directory. It has no other process, and is created only once the port is bound.
pub(super) fn lock_existing_directory(
    context: &StartContext<'_>,
    options: &ReplicaOptions,
) -> Result<Option<LockedDisk>, ReplicaError> {
    let directory = &context.get_replica_config().data_directory;
    let mut disk = options.disk.clone().map(|disk| LockedDisk(disk, None));
    if disk.is_none() && directory.exists() {
        disk = Some(open_disk(context)?);
    }
    match crate::backup::find_retirement_marker(directory, context.config.cluster_id) {
        Ok(Some(marker)) => Err(ReplicaError::Retired { marker }),
        Ok(None) => Ok(disk),
        Err(cause) => Err(context.lifecycle.convert_storage_error(cause)),
    }
}

fn open_disk(context: &StartContext<'_>) -> Result<LockedDisk, ReplicaError> {
    let path = &context.get_replica_config().data_directory;
    let to_error = |cause| context.lifecycle.convert_storage_error(cause);
    if let Some(node_disk) = &context.node_disk
        && let Some(disk) = node_disk.open_group_disk(path).map_err(to_error)?.map(Arc::new)
    {
        return Ok(LockedDisk(disk.clone(), Some(disk)));
    }
    let open = match context.tenancy {
        Tenancy::SingleGroup => FileDisk::open,
        Tenancy::ManyGroups => FileDisk::open_without_descriptors,
    };
    Ok(LockedDisk(Arc::new(open(path).map_err(to_error)?), None))
}

/// Verifies the log after the checkpoint. `disk` is the result of [`lock_existing_directory`].
pub(super) fn open_directory(
    context: &StartContext<'_>,
    disk: Option<LockedDisk>,
    options: &ReplicaOptions,
    key_file: Option<KeyFile>,
    state_machine: &mut impl StateMachine,
) -> Result<(StoredState, Membership, Directory), ReplicaError> {
    let StartContext { config, replica, state_machine_name: name, ref lifecycle, .. } = *context;
    let (replica_config, membership) = (context.get_replica_config(), config.to_membership()?);
    let to_error = |cause| lifecycle.convert_storage_error(cause);
    let LockedDisk(disk, journaled_disk) = disk.map_or_else(|| open_disk(context), Ok)?;
    let disk = Arc::new(PacedDisk::new(disk, lifecycle, context.create_restore_pacer()));
    let identity = ReplicaIdentity { cluster: config.cluster_id, replica, membership };
    let state_machine_version = state_machine.get_version();
    let storage_options = StorageOptions {
        max_state_machine_version: state_machine_version,
        max_rollback_tolerance: config.storage.get_max_stored_tolerance(),
        state_machine: Some(name),
        zone: Some(replica_config.zone),
        defers_retained_log: true,
        shared_reserve: context.node_disk.as_ref().map(|disk| disk.reserve.clone()),
        max_request_size: config.protocol.max_request_bytes as u64,
        ..crate::storage_options::create_storage_options(&config.storage)
    };
    let open_storage = || {
        adoption::check_unnamed_directory(
            disk.clone(),
            name,
            state_machine,
            options.adopt_directory,
        )?;
        Storage::open(disk.clone(), &identity, &storage_options)
    };
    let Storage { stored_state, membership, writer, reader, preparer, scrubber, chunks, segments } =
        read_retry::retry_while_unreadable(read_retry::READ_RETRY_INTERVAL, open_storage)
            .map_err(to_error)?;
    key_file.iter().for_each(|file| file.keys.set_membership(&membership));
    context.check_stored_state(&stored_state)?;
    disk.stop_pacing();
    let chunks = chunks::mirror_chunks(replica, chunks, context.memory_plan.chunk_copy_bytes);
    let catch_up = Arc::default();
    let store_lifecycle = Arc::clone(lifecycle);
    let stop_replica = Arc::new(move |message| {
        store_lifecycle.record_error(ReplicaError::Fatal(FatalError::Checkpoint(message)))
    });
    let chunks = crate::store::add_embedded_store(
        chunks,
        &replica_config.data_directory,
        Arc::clone(&catch_up),
        stop_replica,
    );
    let store =
        TieredStore::open(chunks, segments, context.archive.clone().map(|objects| objects as _))
            .map_err(|error| ReplicaError::Fatal(FatalError::Checkpoint(error.to_string())))?;
    let store = Arc::new(store);
    let directory = Directory {
        disk,
        journaled_disk,
        writer,
        reader,
        preparer,
        scrubber,
        store,
        catch_up,
        key_file,
    };
    Ok((stored_state, membership, directory))
}
