//! The keys that only the files and backups of earlier releases have.

use toml::de::{DeTable, DeValue};

/// The names of each key's table and of the key.
pub(super) const REMOVED_KEYS: &[(&str, &str)] = &[
    ("network", "udp_payload_bytes"),
    ("protocol", "accepted_executable_op"),
    ("protocol", "accepted_replay_op"),
    ("protocol", "batching_ops_per_s"),
    ("protocol", "checkpoint_interval_ops"),
    ("protocol", "checkpoint_lease_ms"),
    ("protocol", "clock_jump_delay_ms"),
    ("protocol", "idle_checkpoint_interval_ms"),
    ("protocol", "large_request_bytes"),
    ("protocol", "light_load_ops_per_s"),
    ("protocol", "max_checkpoint_overrun_bytes"),
    ("protocol", "max_clock_offset_ms"),
    ("protocol", "max_history_views"),
    ("protocol", "max_pipeline_bytes"),
    ("protocol", "max_pipeline_ops"),
    ("protocol", "max_range_bytes"),
    ("protocol", "max_requests_in_flight"),
    ("protocol", "promotion_delay_ms"),
    ("protocol", "relays_in_zones"),
    ("protocol", "repair_window_bytes"),
    ("protocol", "transfer_window_bytes"),
    ("storage", "chunk_read_thread_count"),
    ("storage", "uses_restart_record"),
];

/// Deletes the [`REMOVED_KEYS`] from `document`, and logs a warning for each.
pub(super) fn delete_removed_keys(document: &mut DeTable<'_>) {
    for &(table_name, key) in REMOVED_KEYS {
        if let Some(DeValue::Table(table)) =
            document.get_mut(table_name).map(|value| value.get_mut())
            && table.remove(key).is_some()
        {
            tracing::warn!("the configuration key {table_name}.{key} is ignored; delete it");
        }
    }
}
