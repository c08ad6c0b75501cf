//! The optional `[protocol]` and `[storage]` tables.

use serde::ser::Error;
use serde::{Deserialize, Serialize, Serializer};
use vsrlog_storage::StorageOptions;

/// The sizes of a replica's log. They may differ between replicas and between starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[non_exhaustive]
pub struct StorageConfig {
    /// The size of each new file of the log.
    pub segment_size_mib: u64,
    /// The number of files that are prepared ahead of the log.
    pub spare_segment_count: u64,
    /// The size of the log at which the primary stops admitting requests.
    pub max_log_size_mib: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        let options = StorageOptions::default();
        Self {
            segment_size_mib: options.segment_size >> 20,
            spare_segment_count: options.spare_segment_count as u64,
            max_log_size_mib: options.max_log_size >> 20,
        }
    }
}

impl StorageConfig {
    pub(super) fn check_values(&self) -> Result<(), String> {
        for (key, value, max) in [
            ("segment_size_mib", self.segment_size_mib, 1024),
            ("spare_segment_count", self.spare_segment_count, 1024),
            ("max_log_size_mib", self.max_log_size_mib, 1 << 40),
        ] {
            if !(1..=max).contains(&value) {
                return Err(format!("storage.{key} is {value}, expected 1 to {max}"));
            }
        }
        Ok(())
    }

    pub(crate) fn to_options(&self) -> StorageOptions {
        StorageOptions {
            segment_size: self.segment_size_mib << 20,
            spare_segment_count: self.spare_segment_count as usize,
            max_log_size: self.max_log_size_mib << 20,
            ..StorageOptions::default()
        }
    }
}

/// Writes only the keys that differ from their defaults, so that a saved file follows later changes
/// of the defaults.
pub(super) fn serialize_overrides<T: Serialize + Default, S: Serializer>(
    value: &T,
    output: S,
) -> Result<S::Ok, S::Error> {
    let defaults = toml::Table::try_from(T::default()).map_err(Error::custom)?;
    let table = toml::Table::try_from(value).map_err(Error::custom)?;
    output.collect_map(table.iter().filter(|&(key, value)| defaults.get(key) != Some(value)))
}
