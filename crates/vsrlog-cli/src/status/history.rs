//! What `status` says about the history and the archive.

use vsrlog::HistoryStatus;

use crate::output::format_mib;

/// Returns one line about the cluster's history, or nothing before its first segment.
pub(super) fn format_summary(histories: &[&HistoryStatus], replica_count: usize) -> String {
    let Some(latest) = histories.iter().max_by_key(|it| (it.total_bytes, it.archived_bytes)) else {
        return String::new();
    };
    let copy_count = histories.iter().map(|it| it.copy_count).max().unwrap_or(0);
    let (size, copies) =
        (format_mib(latest.total_bytes), format!("{copy_count} of {replica_count}"));
    match latest.archived_bytes.map(format_mib) {
        None => format!("the history has {size}, and {copies} replicas have all of it\n"),
        Some(archived) => format!(
            "the history has {size}; {archived} are in the archive, and {copies} replicas have all the rest\n"
        ),
    }
}

/// Lists what is wrong or unfinished in the history of one replica.
pub(super) fn list_notes(history: &HistoryStatus) -> Vec<String> {
    let mut notes = Vec::new();
    if history.missing_bytes > 0 {
        notes.push(format!("has yet to copy {} of the history", format_mib(history.missing_bytes)));
    }
    if let count @ 1.. = history.damaged_segment_count {
        notes.push(format!("warning: {count} damaged segments of the history await repair"));
    }
    if let Some(number) = history.first_lost_number {
        let count = history.lost_segment_count;
        notes.push(format!(
            "error: {count} segments of the history have no intact copy left; the first is {number:012x}"
        ));
    }
    if let count @ 1.. = history.damaged_object_count {
        notes.push(format!("warning: {count} objects in the archive are missing or damaged"));
    }
    if let Some(error) = &history.archive_error {
        notes.push(format!("warning: the archive fails, so no history is freed: {error}"));
    }
    notes
}
