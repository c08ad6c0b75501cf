//! Creating and opening a data directory.
//!
//! Opening syncs what a crashed process or a copy may have left unsynced, recovers the log, and records
//! the result in a new generation of the superblock. Whatever it discarded can then never return.

use std::sync::Arc;

use vsrlog_checkpoint::history_store::SegmentFiles;
use vsrlog_executor::state_machine::UnsupportedVersion;
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{DurableState, StoredState};

use crate::chunks::{CHUNK_FILE_NAME, CHUNK_INDEX_FILE_NAMES, DiskChunkStore};
use crate::disk::{Disk, list_files, sync_directory};
use crate::error::StorageError;
use crate::history_files::HistoryFiles;
use crate::options::{ReplicaIdentity, StorageOptions};
use crate::preparer::{SegmentPool, SegmentPreparer};
use crate::preserved_log::PreservedLogs;
use crate::reader::LogReader;
use crate::recovery::recover_log;
use crate::rescan::{BootLog, Rescan};
use crate::scrubber::Scrubber;
use crate::segment::{Position, parse_segment_name, write_zeros};
use crate::space::SpaceBudget;
use crate::superblock::{SUPERBLOCK_FILE_NAMES, Superblock, SuperblockFiles, SyncPoint};
use crate::writer::LogWriter;

/// Writes the initial directory of a replica: two small files.
///
/// `state` is the default for a replica of a new cluster, and has `is_empty` set for a replacement.
/// Fails if `disk` already holds a replica.
pub fn format_directory(
    disk: &dyn Disk,
    identity: &ReplicaIdentity,
    state: DurableState,
) -> Result<(), StorageError> {
    if let Some(name) = list_storage_files(disk)?.into_iter().min() {
        return Err(StorageError::AlreadyFormatted(name));
    }
    let superblock = Superblock {
        identity: identity.clone(),
        state_machine: Default::default(),
        state,
        salt: 0,
        sync_point: SyncPoint::default(),
    };
    SuperblockFiles::default().write_copies(disk, &superblock)
}

pub(crate) fn list_storage_files(disk: &dyn Disk) -> Result<Vec<String>, StorageError> {
    let mut names = list_files(disk)?;
    names.retain(|name| {
        SUPERBLOCK_FILE_NAMES.contains(&name.as_str())
            || CHUNK_INDEX_FILE_NAMES.contains(&name.as_str())
            || name == CHUNK_FILE_NAME
            || parse_segment_name(name).is_some()
    });
    Ok(names)
}

/// An open data directory, as one object per job. Each may be moved to its own thread.
pub struct Storage {
    /// What was found. All of it is synced.
    pub stored_state: StoredState,
    /// The stored membership, or the given one if the directory had none.
    pub membership: Membership,
    /// Performs write commands.
    pub writer: LogWriter,
    /// Performs read commands.
    pub reader: LogReader,
    /// Prepares segments before the writer needs them, and keeps the reserve.
    pub preparer: SegmentPreparer,
    /// Finds latent damage.
    pub scrubber: Scrubber,
    /// Holds the chunks of checkpoints.
    pub chunks: Arc<DiskChunkStore>,
    /// Holds the segments of the history.
    pub segments: Arc<dyn SegmentFiles>,
}

impl Storage {
    /// Opens the directory of `identity`, and reads and verifies its log, or
    /// [the part after its checkpoint](StorageOptions::defers_retained_log).
    ///
    /// Damage to entries is reported in [`Storage::stored_state`]. A directory without
    /// files opens as an empty replica. A directory of another replica or format is not changed.
    ///
    /// Fails with [`StorageError::UnreadableBlock`] if read errors hide the superblock, a page of the chunk
    /// index or the end of the log, and with [`StorageError::InvalidSuperblock`] if every copy of the superblock
    /// is invalid. The call may be repeated.
    pub fn open(
        disk: Arc<dyn Disk>,
        identity: &ReplicaIdentity,
        options: &StorageOptions,
    ) -> Result<Self, StorageError> {
        options.validate()?;
        let space = Arc::new(SpaceBudget::open(Arc::clone(&disk), options)?);
        let (plain_disk, disk): (_, Arc<dyn Disk>) = (disk, space.reserve.clone());
        let file_names = list_storage_files(&*disk)?;
        for name in &file_names {
            disk.sync_file(name).map_err(StorageError::from_io("sync", name))?;
        }
        sync_directory(&*disk)?;

        let (mut superblock_files, superblock) = SuperblockFiles::read_copies(&*disk)?;
        // Without a log or chunks, starting empty discards nothing.
        if file_names.iter().any(|name| !SUPERBLOCK_FILE_NAMES.contains(&name.as_str())) {
            superblock_files.check_valid_or_absent()?;
        }
        let stored =
            superblock.as_ref().map_or(identity, |superblock| &superblock.identity).clone();
        identity.check_owner(stored.cluster, stored.replica)?;
        let membership = stored.membership.clone();
        if superblock.as_ref().is_some_and(|superblock| !superblock.state.is_empty)
            && let Some((stored, expected)) = membership.find_zone(stored.replica).zip(options.zone)
            && stored != expected
        {
            return Err(StorageError::WrongZone { stored, expected });
        }
        let stored_name =
            superblock.as_ref().map(|superblock| superblock.state_machine).unwrap_or_default();
        let state_machine = options.state_machine.unwrap_or(stored_name);
        let check_name = || match stored_name.is_empty() || stored_name == state_machine {
            true => Ok(()),
            false => Err(StorageError::WrongStateMachine {
                stored: stored_name,
                expected: state_machine,
            }),
        };
        let (active, supported) = (membership.get_version(), options.max_state_machine_version);
        if active > supported {
            // No newer binary helps with the version of another state machine.
            check_name()?;
            return Err(StorageError::StateMachineTooOld(UnsupportedVersion { active, supported }));
        }
        if let Some(stored) = membership.find_rollback_tolerance()
            && stored > options.max_rollback_tolerance
        {
            let supported = options.max_rollback_tolerance;
            return Err(StorageError::RollbackToleranceTooHigh { stored, supported });
        }
        // A copy may have left the history and the embedded store in the page cache, and a copy over the same files
        // leaves no trace. Both exist only with a checkpoint, whose manifest is in the chunk file.
        if file_names.iter().any(|name| name == CHUNK_FILE_NAME) {
            disk.sync_all_files().map_err(StorageError::from_io("sync", "the file system"))?;
        }
        let stored_sync_point = superblock.as_ref().map(|superblock| superblock.sync_point.clone());
        let mut log = recover_log(
            &disk,
            &file_names,
            &superblock_files,
            superblock,
            Some(identity),
            options.defers_retained_log,
        )?;
        // A directory without an entry has nothing to protect, and may have been started by mistake.
        if log.sync_point.head.op.0 > 0 {
            check_name()?;
        }
        log.sync_point.history.trim_committed(log.sync_point.commit, options.max_history_run_count);
        log.sync_point.generation += 1;
        let stored_state = log.to_stored_state();
        if !stored_state.is_consistent() {
            let StoredState { checkpoint, trimmed_op, head, .. } = stored_state;
            let (checkpoint_op, head_op) = (checkpoint.head.op, head.op);
            return Err(StorageError::Inconsistent { checkpoint_op, trimmed_op, head_op });
        }

        let salt = log
            .salt
            .or(options.salt)
            .unwrap_or_else(|| getrandom::u64().expect("the system has a random number generator"));
        let (Position { segment, block }, first_segment) =
            (log.sync_point.position, log.sync_point.start.first_segment);
        let superblock = Superblock {
            identity: stored,
            state_machine,
            state: log.state,
            salt,
            sync_point: log.sync_point,
        };
        superblock_files.write_copies(&*disk, &superblock)?;
        if log.has_discarded_tail {
            // The next boot would otherwise report the same torn write again.
            write_zeros(&*disk, segment, block..block + 1)?;
        }

        let chunks = Arc::new(DiskChunkStore::open(&space, options, &stored_state)?);
        let segments = file_names.iter().filter_map(|name| parse_segment_name(name));
        let pool = Arc::new(SegmentPool::open(&space, options, segments.clone(), segment)?);
        let used_segments = segments.clone().filter(|&other| other <= segment).collect();
        let preserved_logs = PreservedLogs::open(&*disk, stored_state.trimmed_op, &used_segments)?;
        pool.release_segments(segments.filter(|&other| {
            !(first_segment..=segment).contains(&other) && !preserved_logs.contains_segment(other)
        }));
        let segments =
            Arc::new(HistoryFiles::new(Arc::clone(&disk), plain_disk).with_log(Arc::clone(&pool)));
        let boot_log =
            Arc::new(BootLog::new(salt, superblock.sync_point.clone(), stored_sync_point));
        let mut reader = LogReader::new(disk, log.index).with_boot_log(Arc::clone(&boot_log));
        reader.preserved_logs = preserved_logs;
        let rescan = Rescan::new(boot_log, log.unreadable_blocks);
        let scrubber = Scrubber::new(reader.clone(), salt, rescan, Arc::clone(&chunks));
        let writer = LogWriter::new(
            reader.clone(),
            Arc::clone(&pool),
            scrubber.get_rewrite_requests(),
            options,
            superblock,
            superblock_files,
        );
        space.measure_space()?;
        space.check_reserve();
        let preparer = SegmentPreparer::new(pool, Arc::clone(&chunks));
        Ok(Self { stored_state, membership, writer, reader, preparer, scrubber, chunks, segments })
    }
}
