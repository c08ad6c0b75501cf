//! The optional `[archive]` table.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::tuning::check_range;
use crate::location::Location;

/// The object store to which replicas move old history.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct ArchiveConfig {
    /// An `s3://`, `gs://`, `az://` or `file://` URL, or the absolute path of a directory. The cluster
    /// uses only the objects below its id there, so clusters can share a URL. The query key `key_file` encrypts them.
    pub url: String,
    /// The size of the history above which a replica frees its copies of archived parts.
    pub local_budget_mib: u64,
    /// Unused. Files and backups of earlier releases may have this key.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    previous_cluster_ids: Vec<String>,
}

impl ArchiveConfig {
    /// Creates the settings. [`Config::validate`](super::Config::validate) checks them.
    pub fn new(url: impl Into<String>, local_budget_mib: u64) -> Self {
        Self { url: url.into(), local_budget_mib, previous_cluster_ids: Vec::new() }
    }

    /// Returns `url` without credentials, for messages.
    pub fn describe_url(&self) -> String {
        Location::parse(self.url.as_ref())
            .map_or_else(|reason| reason, |location| location.to_string())
    }

    /// Checks both values. Returns the location, and the file with its keys.
    #[doc(hidden)]
    pub fn parse_location(&self) -> Result<(Location, Option<PathBuf>), String> {
        check_range("archive.local_budget_mib", self.local_budget_mib, 1..=1 << 40)?;
        match Location::parse_with_key_file(self.url.as_ref()) {
            Ok((Location::Directory(path), _)) if path.is_relative() => {
                // It may be a connection string, or a URL with credentials and without its scheme.
                Err("archive.url is a relative path, expected a URL or an absolute path".to_owned())
            }
            result => result.map_err(|reason| format!("archive.url: {reason}")),
        }
    }
}

impl fmt::Debug for ArchiveConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("ArchiveConfig"))
            .field("url", &self.describe_url())
            .field("local_budget_mib", &self.local_budget_mib)
            .finish_non_exhaustive()
    }
}
