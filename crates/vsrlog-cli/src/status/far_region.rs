//! What `status` says about the far region.

use vsrlog::ReplicaStatus;

use crate::output::format_list;

/// Returns one line about the far region of the latest membership, if it has one.
pub(super) fn format_summary<'a>(statuses: impl Iterator<Item = &'a ReplicaStatus>) -> String {
    let latest = statuses.max_by_key(|status| {
        (status.membership.get_epoch(), status.view, status.far_lag_op_count.is_some())
    });
    let Some(status) = latest else { return String::new() };
    status.membership.find_far_region().map_or(String::new(), |region| {
        let lag = status
            .far_lag_op_count
            .map_or("an unknown number of".to_owned(), |count| count.to_string());
        format!(
            "the far region, replicas {}, is {lag} ops behind; its bound is {}\n",
            format_list(region.replicas.iter()),
            region.max_lag_ops
        )
    })
}
