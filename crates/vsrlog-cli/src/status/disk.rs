//! What `status` says about the disks.

use std::time::Duration;

use vsrlog::ReplicaStatus;
use vsrlog::status::DiskStatus;

use crate::output::format_mib;

/// A disk that fills within this time gets a warning.
const WARNING_TIME: Duration = Duration::from_secs(86_400);

/// Returns one line about the disk with the least room.
pub(super) fn format_summary<'a>(statuses: impl Iterator<Item = &'a ReplicaStatus>) -> String {
    let disks = statuses.filter_map(|status| Some((status.id, status.disk?)));
    disks.min_by_key(|(_, disk)| disk.remaining_bytes).map_or(String::new(), |(id, disk)| {
        let (remaining, total) = (format_mib(disk.remaining_bytes), format_mib(disk.total_bytes));
        format!(
            "the fullest disk, that of replica {id}, has room for {remaining} more of {total}\n"
        )
    })
}

/// A disk that is full already is the reason why its replica is not ready.
pub(super) fn find_warning(disk: DiskStatus) -> Option<String> {
    let time_s = disk
        .time_until_full_s
        .filter(|remaining_s| (1..WARNING_TIME.as_secs()).contains(remaining_s))?;
    let time = humantime::format_duration(Duration::from_secs(time_s.next_multiple_of(60)));
    Some(format!("warning: at the current rate, its disk is full within {time}"))
}
