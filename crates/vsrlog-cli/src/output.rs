//! Formatting for terminals.

use std::time::{Duration, SystemTime};

use vsrlog::Timestamp;
pub use vsrlog::stages::format_table;
use vsrlog::storage::LogHead;

/// Returns the first row of a table whose column names are separated by spaces.
pub(crate) fn create_header(names: &str) -> Vec<String> {
    names.split(' ').map(str::to_owned).collect()
}

pub(crate) fn format_list(items: impl IntoIterator<Item: ToString>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

pub(crate) fn format_mib(size_bytes: u64) -> String {
    format!("{:.1} MiB", size_bytes as f64 / 1_048_576.0)
}

/// Formats `time` as RFC 3339, in UTC and to the second.
pub(crate) fn format_time(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string()
}

/// Formats the time of an entry as RFC 3339, in UTC and to the microsecond.
pub fn format_timestamp(timestamp: Timestamp) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_nanos(timestamp.0);
    humantime::format_rfc3339_micros(time).to_string()
}

/// Formats the op of an entry and its time.
pub(crate) fn format_head(head: &LogHead) -> String {
    // The initial state has no time, also after a restore has raised its op.
    match head.timestamp == LogHead::default().timestamp {
        true => format!("op {}", head.op),
        false => format!("op {} ({})", head.op, format_timestamp(head.timestamp)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_columns_align_in_rows_of_different_lengths() {
        let rows = [create_header("id name note"), create_header("1234 a")];
        assert_eq!(format_table(&rows), "id    name  note\n1234  a\n");
    }
}
