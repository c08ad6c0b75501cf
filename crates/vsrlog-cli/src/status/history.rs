//! What `status` says about the history and the archive.

use vsrlog::ReplicaStatus;
use vsrlog::status::HistoryStatus;

use crate::output::format_mib;

/// Lists the histories of the replicas with the newest checkpoint. The others may not know all segments.
fn list_newest_histories<'a>(statuses: &[&'a ReplicaStatus]) -> Vec<&'a HistoryStatus> {
    let histories = statuses
        .iter()
        .filter_map(|status| Some((status.checkpoint.head.op, status.history.as_ref()?)));
    let newest_op = histories.clone().map(|(op, _)| op).max();
    histories.filter(|&(op, _)| Some(op) == newest_op).map(|(_, history)| history).collect()
}

/// Returns how many voters can stop so that another one still has the history, which requests may read.
/// Returns `None` before its first segment.
pub(super) fn count_spare_copies(statuses: &[&ReplicaStatus]) -> Option<usize> {
    list_newest_histories(statuses)
        .iter()
        .map(|status| status.voter_copy_count.saturating_sub(1))
        .max()
}

/// Returns one line about the cluster's history, or nothing before its first segment.
pub(super) fn format_summary(statuses: &[&ReplicaStatus], replica_count: usize) -> String {
    let histories = list_newest_histories(statuses);
    let Some(latest) =
        histories.iter().max_by_key(|status| (status.total_bytes, status.archived_bytes))
    else {
        return String::new();
    };
    let copy_count = histories.iter().map(|status| status.copy_count).max().unwrap_or(0);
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
        let state = match history.is_loss_unconfirmed {
            true => "cannot be read, although a silent member or a failing disk may have them",
            false => "have no intact copy left",
        };
        notes.push(format!(
            "error: {count} segments of the history {state}; the first is {number:012x}"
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
