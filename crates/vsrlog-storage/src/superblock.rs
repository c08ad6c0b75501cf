//! The superblock: identity, durable state, and the *sync point*, a synced position of the WAL with the
//! log's head, commit and view history at that position.
//!
//! Two files hold two copies each. An update is one write per file, one after the other, so a crash
//! leaves one file intact, and a completed update survives the loss of any three copies. The valid
//! copy with the highest sequence number is current.

use vsrlog_format::digest::ResultRecord;
use vsrlog_format::entry::LogHead;
use vsrlog_format::history::{ViewHistory, ViewRun};
use vsrlog_format::legacy_results::{StoredReplyMark, decode_result_record};
use vsrlog_format::message::BootRecord;
use vsrlog_format::quorum::{MAX_REPLICA_COUNT, Membership};
use vsrlog_format::restart_record::DiskEvidence;
use vsrlog_format::storage::DurableState;
use vsrlog_format::types::{
    BootId, Checksum, ClusterId, OpNumber, ReplicaId, StateMachineName, View,
};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, TryFromBytes};

use crate::disk::{
    BLOCK_SIZE, Block, Disk, count_blocks, create_file, delete_if_present, read_surviving_blocks,
    sync_directory,
};
use crate::error::StorageError;
use crate::options::ReplicaIdentity;
use crate::record::MAX_COUNTER;
use crate::retention::LogStart;
use crate::segment::Position;

/// The version of the disk format that this crate writes. It reads every earlier one.
pub const FORMAT_VERSION: u32 = 5;

const FIRST_VERSION_WITH_SYNC_MARKERS: u32 = 3;
const FIRST_VERSION_WITH_DIGESTS: u32 = 5;

/// The files that hold the superblock's copies.
pub const SUPERBLOCK_FILE_NAMES: [&str; 2] = ["superblock-a", "superblock-b"];

/// The name of a directory's first superblock file until it is completely written.
const STAGED_FILE_NAME: &str = "superblock.staged";

const MAGIC: [u8; 8] = *b"vsrlogSB";
const COPIES_PER_FILE: usize = 2;
const MAX_COPY_SIZE: usize = 1 << 20;
const HEADER_SIZE: usize = 512;
const _: () = assert!(size_of::<Header>() == HEADER_SIZE);

/// The start of a copy. The view history, the encoded membership and the boot records follow.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    // Every format version keeps the first four fields.
    /// The checksum of the rest of the copy.
    checksum: Checksum,
    magic: [u8; 8],
    format_version: u32,
    /// The size of the whole copy in bytes.
    size: u32,
    sequence: u64,
    generation: u64,
    cluster: ClusterId,
    salt: u64,
    position: Position,
    segment_block_count: u32,
    view: View,
    head: LogHead,
    commit: OpNumber,
    membership_size: u32,
    history_run_count: u32,
    replica: ReplicaId,
    is_empty: u8,
    reserved: [u8; 6],
    start: LogStart,
    /// Empty in version 1.
    state_machine: StateMachineName,
    /// Written as zero, and ignored.
    unused_op: OpNumber,
    record_id: BootId,
    boot_record_count: u32,
    /// Written as zero. Release 0.2.0 stored a hash of the file's identity, and earlier ones arbitrary values.
    unused: u32,
    /// Zero before version 4.
    shutdown_marker: DiskEvidence,
    /// The encoded [`ResultRecord`].
    results: [u64; 8],
    reply_mark: StoredReplyMark,
}

/// A synced state of the log.
#[derive(Clone, Debug, Default)]
pub(crate) struct SyncPoint {
    /// Where the next record goes. Everything before is synced.
    pub(crate) position: Position,
    /// The size of the segment of `position`, or zero if the next record needs a new segment.
    pub(crate) segment_block_count: u32,
    /// The number of updates that later records depend on. Every record from `position` on carries
    /// exactly this value: a lower one marks a discarded record, a higher one a stale superblock.
    pub(crate) generation: u64,
    pub(crate) head: LogHead,
    pub(crate) commit: OpNumber,
    /// The viewstamps up to `head` and of all records of this generation.
    pub(crate) history: ViewHistory,
    pub(crate) start: LogStart,
    /// Whether a sync marker, a trailer or a record follows every completed write from `position` on.
    pub(crate) has_sync_markers: bool,
}

impl SyncPoint {
    /// Returns whether the writer could have produced these values.
    fn is_consistent(&self) -> bool {
        let LogStart { base, trimmed_op, first_segment, .. } = self.start;
        [trimmed_op, base.op, self.head.op].iter().all(|op| op.0 < MAX_COUNTER)
            && self.generation < MAX_COUNTER
            && (first_segment..u32::MAX / 2).contains(&self.position.segment)
    }

    /// Returns a checksum of what the records of this generation depend on.
    pub(crate) fn compute_history_checksum(&self) -> Checksum {
        Checksum::compute_salted(self.start.base.op.0, self.history.as_bytes())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Superblock {
    pub(crate) identity: ReplicaIdentity,
    pub(crate) state_machine: StateMachineName,
    pub(crate) state: DurableState,
    pub(crate) salt: u64,
    pub(crate) sync_point: SyncPoint,
}

impl Superblock {
    /// Returns one copy, padded to whole blocks.
    pub(crate) fn encode_copy(&self, sequence: u64) -> Result<Vec<Block>, StorageError> {
        let Self { identity, state_machine, state, salt, sync_point } = self;
        let run_count = sync_point.history.get_runs().len();
        let membership = identity.membership.encode();
        let last_record =
            state.boot_records.iter().rposition(|record| *record != BootRecord::default());
        let boot_records = &state.boot_records[..last_record.map_or(0, |index| index + 1)];
        let trailer = [&membership, boot_records.as_bytes()].concat();
        let max_run_count = (MAX_COPY_SIZE - HEADER_SIZE - trailer.len()) / size_of::<ViewRun>();
        if run_count > max_run_count {
            return Err(StorageError::HistoryTooLong { run_count, max_run_count });
        }
        let size = HEADER_SIZE + sync_point.history.as_bytes().len() + trailer.len();
        let header = Header {
            magic: MAGIC,
            format_version: FORMAT_VERSION,
            size: size as u32,
            sequence,
            generation: sync_point.generation,
            cluster: identity.cluster,
            salt: *salt,
            unused: 0,
            position: sync_point.position,
            segment_block_count: sync_point.segment_block_count,
            view: state.view,
            head: sync_point.head,
            commit: sync_point.commit,
            membership_size: membership.len() as u32,
            history_run_count: run_count as u32,
            replica: identity.replica,
            is_empty: state.is_empty.into(),
            start: sync_point.start,
            results: state.results.encode(),
            record_id: state.record_id,
            boot_record_count: boot_records.len() as u32,
            state_machine: *state_machine,
            reply_mark: state.reply_mark,
            shutdown_marker: state.shutdown_marker,
            ..Header::new_zeroed()
        };

        let mut blocks = Block::allocate_zeroed(size.div_ceil(BLOCK_SIZE));
        let bytes = &mut blocks.as_mut_bytes()[..size];
        bytes.copy_from_slice(
            &[header.as_bytes(), sync_point.history.as_bytes(), &trailer].concat(),
        );
        let (checksum, content) = bytes.split_at_mut(size_of::<Checksum>());
        checksum.copy_from_slice(Checksum::compute(content).as_bytes());
        Ok(blocks)
    }

    /// Decodes the copy at the start of `blocks`, with its sequence number. A damaged copy is
    /// `None`; an intact one that this binary does not understand is an error.
    pub(crate) fn decode_copy(blocks: &[Block]) -> Result<Option<(u64, Self)>, StorageError> {
        let bytes = blocks.as_bytes();
        let (header, _) = Header::ref_from_prefix(bytes).expect("a block holds a header");
        let content = bytes.get(size_of::<Checksum>()..header.size as usize);
        if header.magic != MAGIC || content.map(Checksum::compute) != Some(header.checksum) {
            return Ok(None);
        }
        if !(1..=FORMAT_VERSION).contains(&header.format_version) {
            let stored = header.format_version;
            return Err(StorageError::UnsupportedVersion { stored, supported: FORMAT_VERSION });
        }
        if header.reserved != [0; 6] {
            return Err(StorageError::UnsupportedFeature("reserved field"));
        }
        let history_size = header.history_run_count as usize * size_of::<ViewRun>();
        let membership_size = header.membership_size as usize;
        let records_size = header.boot_record_count as usize * size_of::<BootRecord>();
        let (history, trailer) = (bytes.get(HEADER_SIZE..header.size as usize))
            .filter(|rest| rest.len() == history_size + membership_size + records_size)
            .filter(|_| header.boot_record_count as usize <= MAX_REPLICA_COUNT)
            .map(|rest| rest.split_at(history_size))
            .and_then(|(runs, trailer)| Some((ViewHistory::decode(runs).ok()?, trailer)))
            .ok_or(StorageError::UnsupportedFeature("variable-length section"))?;
        let (membership, record_bytes) = trailer.split_at(membership_size);
        let mut boot_records = [BootRecord::default(); MAX_REPLICA_COUNT];
        for (record, bytes) in
            boot_records.iter_mut().zip(record_bytes.chunks(size_of::<BootRecord>()))
        {
            *record = BootRecord::try_read_from_bytes(bytes).expect("its fields are integers");
        }
        let membership =
            Membership::decode(membership).ok_or(StorageError::UnsupportedFeature("membership"))?;
        let Header { cluster, replica, view, salt, generation, head, commit, .. } = *header;
        let Header { position, segment_block_count, start, .. } = *header;
        let superblock = Self {
            identity: ReplicaIdentity { cluster, replica, membership },
            state_machine: header.state_machine,
            state: DurableState {
                reply_mark: header.reply_mark,
                view,
                is_empty: header.is_empty != 0,
                results: match header.format_version {
                    FIRST_VERSION_WITH_DIGESTS.. => ResultRecord::decode(header.results),
                    _ => decode_result_record(header.results, &start.checkpoint),
                },
                record_id: header.record_id,
                boot_records,
                shutdown_marker: header.shutdown_marker,
            },
            salt,
            sync_point: SyncPoint {
                position,
                segment_block_count,
                generation,
                head,
                commit,
                history,
                start,
                has_sync_markers: header.format_version >= FIRST_VERSION_WITH_SYNC_MARKERS,
            },
        };
        let is_consistent = superblock.sync_point.is_consistent() && header.sequence < MAX_COUNTER;
        Ok(is_consistent.then_some((header.sequence, superblock)))
    }
}

/// The state of the two files.
#[derive(Default)]
pub(crate) struct SuperblockFiles {
    /// Whether `read_copies` found an intact copy of [`FORMAT_VERSION`], which earlier releases refuse.
    pub(crate) has_current_format: bool,
    /// Whether the current copy that `read_copies` found has a value in [`Header::unused`].
    pub(crate) is_from_earlier_release: bool,
    sequence: u64,
    block_counts: [usize; 2],
    /// The number of valid copies of `sequence` in each file.
    current_copy_counts: [usize; 2],
    /// The file name and the index of a block that `read_copies` could not read.
    unreadable_block: Option<(&'static str, u64)>,
}

impl SuperblockFiles {
    /// Reads all copies, and returns the current superblock if any copy is valid.
    pub(crate) fn read_copies(disk: &dyn Disk) -> Result<(Self, Option<Superblock>), StorageError> {
        let (mut files, mut current) = (Self::default(), None);
        for (file_index, name) in SUPERBLOCK_FILE_NAMES.into_iter().enumerate() {
            let max_block_count = COPIES_PER_FILE * MAX_COPY_SIZE / BLOCK_SIZE;
            let block_count = max_block_count.min(count_blocks(disk, name)? as usize);
            files.block_counts[file_index] = block_count;
            let mut blocks = Block::allocate_zeroed(block_count);
            if let Some(&block) = read_surviving_blocks(disk, name, 0, &mut blocks)?.first() {
                files.unreadable_block = Some((name, block));
            }
            // The size of a damaged first copy is unknown, so any block may start the second.
            for first_block in 0..block_count {
                let Some((sequence, copy)) = Superblock::decode_copy(&blocks[first_block..])?
                else {
                    continue;
                };
                let (header, _) = Header::ref_from_prefix(blocks[first_block].as_bytes())
                    .expect("a block holds a header");
                files.has_current_format |= header.format_version == FORMAT_VERSION;
                if sequence > files.sequence {
                    files.is_from_earlier_release = header.unused != 0;
                    (files.sequence, files.current_copy_counts) = (sequence, [0; 2]);
                    current = Some(copy);
                }
                files.current_copy_counts[file_index] += usize::from(sequence == files.sequence);
            }
        }
        Ok((files, current))
    }

    /// Fails if a copy was unreadable, so that the superblock is not known to be lost or outdated.
    pub(crate) fn check_readable(&self) -> Result<(), StorageError> {
        self.unreadable_block.map_or(Ok(()), |(name, block)| {
            Err(StorageError::UnreadableBlock { name: name.to_owned(), block })
        })
    }

    /// Fails if a superblock was written completely and no copy is valid, because the reads may be wrong.
    ///
    /// A crash cannot cause that: the first file gets its name only when it holds a valid copy.
    pub(crate) fn check_valid_or_absent(&self) -> Result<(), StorageError> {
        if self.current_copy_counts == [0; 2] && self.block_counts != [0; 2] {
            self.check_readable()?;
            return Err(StorageError::InvalidSuperblock);
        }
        Ok(())
    }

    /// Learns which files are damaged, so that the next update recreates or overwrites them first.
    pub(crate) fn reload_copy_counts(&mut self, disk: &dyn Disk) -> Result<(), StorageError> {
        let (files, _) = Self::read_copies(disk)?;
        *self = Self { sequence: self.sequence.max(files.sequence), ..files };
        Ok(())
    }

    pub(crate) fn has_all_copies(&self) -> bool {
        self.current_copy_counts == [COPIES_PER_FILE; 2]
    }

    /// Durably replaces all copies. May be repeated after an error.
    pub(crate) fn write_copies(
        &mut self,
        disk: &dyn Disk,
        superblock: &Superblock,
    ) -> Result<(), StorageError> {
        let sequence = self.sequence + 1;
        let copy = superblock.encode_copy(sequence)?;
        let mut blocks = [&copy[..]; COPIES_PER_FILE].concat();
        self.sequence = sequence;

        // The file with more current copies is written last, so that a crash cannot tear the only
        // current copy.
        let first_index = usize::from(self.current_copy_counts[1] < self.current_copy_counts[0]);
        for file_index in [first_index, 1 - first_index] {
            let name = SUPERBLOCK_FILE_NAMES[file_index];
            self.current_copy_counts[file_index] = 0;
            // The whole file is written, so that no copy of a larger, older superblock remains.
            let block_count = self.block_counts[file_index].max(COPIES_PER_FILE * copy.len());
            let is_staged = self.block_counts == [0; 2];
            let written_name = if is_staged { STAGED_FILE_NAME } else { name };
            if is_staged {
                delete_if_present(disk, written_name)
                    .map_err(StorageError::from_io("delete", written_name))?;
            }
            if self.block_counts[file_index] < block_count {
                create_file(disk, written_name, block_count as u64)?;
            }
            blocks.resize(block_count, Block::new_zeroed());
            disk.write_blocks(written_name, 0, &blocks)
                .map_err(StorageError::from_io("write", written_name))?;
            if is_staged {
                disk.rename_file(written_name, name)
                    .map_err(StorageError::from_io("rename", written_name))?;
                sync_directory(disk)?;
            }
            self.block_counts[file_index] = block_count;
            self.current_copy_counts[file_index] = COPIES_PER_FILE;
        }
        Ok(())
    }
}
