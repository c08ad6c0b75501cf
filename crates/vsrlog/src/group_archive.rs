//! The archives of a deployment's groups. Each has its own prefix and marker in the store at `[archive]`.
//!
//! The deployment's own marker shows that the store is the right one, so that a node can mark the archive of a new group.

use std::sync::Arc;

use vsrlog_format::types::ClusterId;

use crate::Config;
use crate::create::CreateError;
use crate::objects::SegmentObjects;

/// Returns the archive of the group `group_id`, if the deployment has one. Fails unless the store has the deployment's marker.
pub(crate) fn open_group_archive(
    deployment: &Config,
    group_id: ClusterId,
) -> Result<Option<Arc<SegmentObjects>>, CreateError> {
    let Some(archive) = SegmentObjects::open_archive(deployment)? else { return Ok(None) };
    archive.require_marker().map_err(CreateError::Archive)?;
    Ok(Some(Arc::new(SegmentObjects::new(&archive.storage, group_id))))
}

/// Writes the marker of the new group `group_id`.
pub(crate) fn mark_group_archive(
    deployment: &Config,
    group_id: ClusterId,
) -> Result<(), CreateError> {
    let archive = open_group_archive(deployment, group_id)?;
    archive.map_or(Ok(()), |archive| archive.write_marker()).map_err(CreateError::Archive)
}

/// Deletes the objects of the deleted group `group_id`. The marker goes first, so that its other replicas stop uploading.
pub(crate) fn delete_group_archive(
    deployment: &Config,
    group_id: ClusterId,
) -> Result<(), CreateError> {
    let Some(archive) = open_group_archive(deployment, group_id)? else { return Ok(()) };
    (archive.storage.delete_objects(&[archive.get_marker_name()], &|| Ok(())))
        .and_then(|()| archive.delete_before(u64::MAX, &|| Ok(())))
        .map_err(CreateError::Archive)
}
