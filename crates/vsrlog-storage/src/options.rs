//! What a caller says about a data directory: whose it is, and how its space is used.

use vsrlog_format::quorum::Membership;
use vsrlog_format::types::{ClusterId, ReplicaId, StateMachineName};

use crate::disk::BLOCK_SIZE;
use crate::error::StorageError;
use crate::reserve::SharedReserve;

const MAX_SEGMENT_SIZE: u64 = 1 << 30;

/// The owner of a data directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaIdentity {
    /// The cluster.
    pub cluster: ClusterId,
    /// The replica.
    pub replica: ReplicaId,
    /// The membership to store in a directory that has none.
    pub membership: Membership,
}

impl ReplicaIdentity {
    /// Fails unless `cluster` and `replica`, which were read from disk, are this replica's.
    pub(crate) fn check_owner(
        &self,
        cluster: ClusterId,
        replica: ReplicaId,
    ) -> Result<(), StorageError> {
        if cluster != self.cluster {
            return Err(StorageError::WrongCluster { stored: cluster, expected: self.cluster });
        }
        if replica != self.replica {
            return Err(StorageError::WrongReplica { stored: replica, expected: self.replica });
        }
        Ok(())
    }
}

/// Settings that may differ from one boot to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StorageOptions {
    /// The size of new segments in bytes: a multiple of 4 KiB, at most 1 GiB. It is reduced when space
    /// is short, and enlarged for an entry that would not fit otherwise. The space for chunks grows in steps of the same
    /// size. Default: 64 MiB.
    pub segment_size: u64,
    /// The number of segments to prepare in advance; at least 1. Default: 2.
    pub spare_segment_count: usize,
    /// The size of the WAL in bytes at which [`LogWriter::has_space`](crate::LogWriter::has_space)
    /// becomes false. Writes still succeed beyond it. Default: 64 GiB.
    pub max_log_size: u64,
    /// The size of the WAL in bytes that is kept before the checkpoint's op, so that a lagging peer
    /// needs no state transfer. Less is kept when space is short. Default: 512 MiB.
    pub log_retention: u64,
    /// The space in bytes that is reserved beyond the needs of the next checkpoint, so that an operator can free
    /// a full disk. A small disk gets less, and zero keeps no reserve at all. Default: 64 MiB.
    pub reserve_margin: u64,
    /// Replaces the directory's own reserve, and makes segments start at 256 KiB and grow with the log. It is for one of
    /// many directories on a disk. Default: none.
    pub shared_reserve: Option<SharedReserve>,
    /// The size in bytes of the largest request, by which the entries in flight can exceed their limit. The
    /// reserve holds twice this size in addition to `reserve_margin`. Default: 0.
    pub max_request_size: u64,
    /// The number of views in the stored history beyond which committed ones are dropped.
    /// Default: 128.
    pub max_history_run_count: usize,
    /// A directory whose membership has a higher state machine version is refused. Default: none is.
    pub max_state_machine_version: u32,
    /// A directory whose membership has a higher rollback tolerance is refused. Default: none is.
    pub max_rollback_tolerance: u8,
    /// The name to store. A directory with entries and another name is refused. Default: the stored one.
    pub state_machine: Option<StateMachineName>,
    /// A directory of a member in another zone is refused. Default: none is.
    pub zone: Option<u8>,
    /// The checksum salt of a log that has no records yet. Clients must not be able to guess it.
    /// The default, `None`, samples a random one; a simulation sets it to be deterministic.
    pub salt: Option<u64>,
    /// Whether opening leaves the segments before the checkpoint to
    /// [`LogReader::finish_scan`](crate::LogReader::finish_scan), so that it takes no longer with a
    /// larger retention. Default: `false`.
    pub defers_retained_log: bool,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            segment_size: 64 << 20,
            spare_segment_count: 2,
            max_log_size: 64 << 30,
            log_retention: 512 << 20,
            reserve_margin: 64 << 20,
            shared_reserve: None,
            max_request_size: 0,
            max_history_run_count: 128,
            max_state_machine_version: u32::MAX,
            max_rollback_tolerance: u8::MAX,
            state_machine: None,
            zone: None,
            salt: None,
            defers_retained_log: false,
        }
    }
}

impl StorageOptions {
    /// Returns the size up to which `log_retention` is raised for a peer that is behind: eight times that, and at
    /// most a quarter of `max_log_size`.
    pub fn get_max_leased_retention(&self) -> u64 {
        self.log_retention.saturating_mul(8).min(self.max_log_size / 4)
    }

    /// Fails if an option is out of range.
    pub fn validate(&self) -> Result<(), StorageError> {
        let Self { segment_size, spare_segment_count, .. } = *self;
        if !(1..=MAX_SEGMENT_SIZE).contains(&segment_size)
            || !segment_size.is_multiple_of(BLOCK_SIZE as u64)
        {
            return Err(StorageError::InvalidOption(format!(
                "segment_size is {segment_size}; expected a multiple of {BLOCK_SIZE} \
                 from {BLOCK_SIZE} to {MAX_SEGMENT_SIZE}"
            )));
        }
        if spare_segment_count == 0 {
            let message = "spare_segment_count is 0; expected at least 1";
            return Err(StorageError::InvalidOption(message.to_owned()));
        }
        Ok(())
    }
}
