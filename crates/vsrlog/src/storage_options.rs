//! Converts the `[storage]` table to the options of the storage crate.

use vsrlog_storage::StorageOptions;

use crate::config::StorageConfig;

pub(crate) fn create_storage_options(config: &StorageConfig) -> StorageOptions {
    StorageOptions {
        segment_size: config.segment_size_mib << 20,
        spare_segment_count: config.spare_segment_count as usize,
        max_log_size: config.max_log_size_mib << 20,
        log_retention: config.log_retention_mib << 20,
        reserve_margin: config.segment_size_mib.clamp(8, 64) << 20,
        ..StorageOptions::default()
    }
}
