//! The contract of the cold tier.

use std::ops::Range;

use bytes::Bytes;

use super::segment::SegmentId;

/// A request to the archive failed. The replica repeats it later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct ArchiveError {
    /// The request and the cause of its failure.
    pub message: String,
    /// Whether the store reported damage, such as a bad sector.
    pub is_media_error: bool,
}

impl ArchiveError {
    /// Creates an error that is no media error.
    pub fn new(message: String) -> Self {
        Self { message, is_media_error: false }
    }
}

/// An object store that all replicas of one cluster, and no others, share. It holds one object per
/// segment, and is not trusted: the replica verifies whatever it reads.
///
/// Calls block, come from several threads at once, and must end within a timeout.
pub trait Archive: Send + Sync {
    /// Returns the address of the archive. Another address stands for other content.
    fn get_location(&self) -> String;

    /// Returns the part of the address that may differ among the replicas of one archive, such as an endpoint
    /// from the environment. A replica forgets what it knows of the archive when this changes.
    fn get_local_address(&self) -> String {
        String::new()
    }

    /// Fails unless the store has the cluster's marker. Without it, the store may be another one, such as an
    /// empty mount point. A store that cannot be confused needs no marker.
    fn check_marker(&self) -> Result<(), ArchiveError> {
        Ok(())
    }

    /// Returns the id in the marker as it was last read, without I/O. Another id stands for other content.
    fn find_marker_id(&self) -> Option<u64> {
        None
    }

    /// Reads the marker for [`Archive::find_marker_id`], unless the last read was recent. A failure changes nothing.
    fn poll_marker(&self) {}

    /// Writes the marker into a store from which the caller has just read an object of the cluster.
    fn create_marker(&self) -> Result<(), ArchiveError> {
        Ok(())
    }

    /// Creates or replaces the object of segment `id`, atomically and durably.
    fn put_segment(&self, id: SegmentId, object: Bytes) -> Result<(), ArchiveError>;

    /// Durably stores the intact blocks of `object`, which lacks others. It must keep every intact block that the
    /// store has. The default suits only a store with exact reads and without concurrent uploads.
    fn put_incomplete_segment(&self, id: SegmentId, object: Bytes) -> Result<(), ArchiveError> {
        self.put_segment(id, object)
    }

    /// Makes the existing object of segment `id` durable. A readable object need not be, because its upload may
    /// be unfinished or have failed.
    fn sync_segment(&self, id: SegmentId) -> Result<(), ArchiveError>;

    /// Reads the bytes `range` of the object of segment `id`. Returns `None` if there is no such object,
    /// and `None` or fewer bytes if it ends before `range` does.
    fn read_segment(&self, id: SegmentId, range: Range<u64>)
    -> Result<Option<Bytes>, ArchiveError>;

    /// Deletes the objects of all segments whose number is below `number`.
    fn delete_segments_before(&self, number: u64) -> Result<(), ArchiveError>;
}
