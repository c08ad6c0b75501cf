//! The optional `[archive]` table.

use serde::{Deserialize, Serialize};
use vsrlog_core::types::ClusterId;

use super::tuning::check_range;
use crate::objects::Location;

/// The object store to which replicas move old history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct ArchiveConfig {
    /// An `s3://`, `gs://`, `az://` or `file://` URL, or the absolute path of a directory. The cluster
    /// uses only the objects below its id there, so clusters can share a URL.
    pub url: String,
    /// The size of the history above which a replica frees its copies of archived parts.
    pub local_budget_mib: u64,
    /// The clusters from which a restore inherited `url` without finding their markers. If there are any, an
    /// empty store gets no marker until it has the marker of one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) previous_cluster_ids: Vec<HexadecimalClusterId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct HexadecimalClusterId(#[serde(with = "super::syntax::hexadecimal")] ClusterId);

impl ArchiveConfig {
    /// Creates the settings. [`Config::validate`](super::Config::validate) checks them.
    pub fn new(url: impl Into<String>, local_budget_mib: u64) -> Self {
        Self { url: url.into(), local_budget_mib, previous_cluster_ids: Vec::new() }
    }

    pub(crate) fn add_previous_cluster(&mut self, id: ClusterId) {
        self.previous_cluster_ids.push(HexadecimalClusterId(id));
    }

    pub(crate) fn list_previous_prefixes(&self) -> Vec<String> {
        self.previous_cluster_ids.iter().map(|id| id.0.to_string()).collect()
    }

    /// Checks both values.
    pub(crate) fn parse_location(&self) -> Result<Location, String> {
        check_range("archive.local_budget_mib", self.local_budget_mib, 1..=1 << 40)?;
        match Location::parse(self.url.as_ref()) {
            Ok(Location::Directory(path)) if path.is_relative() => {
                Err(format!("archive.url is {path:?}, expected a URL or an absolute path"))
            }
            result => result.map_err(|reason| format!("archive.url: {reason}")),
        }
    }
}
