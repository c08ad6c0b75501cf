//! The entries of earlier views that a new primary has not applied when it begins to admit requests.
//!
//! Admission needs the session table and the version as of the head of the log. The executor knows them only as of a
//! committed op, and the last entries commit only with the `ViewStart`. If those are ordinary requests, their headers
//! supply the difference, and the first new request does not wait for that commit. See `journal/failover.md`.

use vsrlog_format::access::Revocation;
use vsrlog_format::entry::{Entry, EntryKind};
use vsrlog_format::types::OpNumber;

use crate::replica::context::StepContext;
use crate::replica::ingress::admission::RequestRules;

/// The most inherited bytes, in the largest ranges. Behind more, a request waits for the executor anyway.
const MAX_RANGE_COUNT: usize = 4;

/// Returns this primary's entries after `applied_op`. Returns `None` if admission must wait until they are applied, because
/// one is not in memory, or may change the sessions, the revoked keys, the version, the format or the need for a checkpoint.
pub(super) fn find_inherited_entries(
    context: &StepContext,
    rules: RequestRules,
    applied_op: OpNumber,
) -> Option<Vec<Entry>> {
    let view_start_op = context.consensus.find_primary()?.start.view_start_op;
    if applied_op >= view_start_op {
        return Some(Vec::new());
    }
    let max_bytes = context.config.max_range_bytes.saturating_mul(MAX_RANGE_COUNT);
    let entries = context.consensus.get_log().find_cached(applied_op + 1, max_bytes)?;
    let is_ordinary = |entry: &Entry| match entry.get_header().kind {
        EntryKind::Request => {
            !(rules.frees_space)(entry.get_body())
                && Revocation::decode_request(entry.get_body()).is_none()
        }
        EntryKind::ViewStart => entry.get_header().op == view_start_op,
        EntryKind::RefusedRequest | EntryKind::TimeStep | EntryKind::TimeMark => true,
        EntryKind::Digest => true,
        _ => false,
    };
    (entries.get_last_op() >= view_start_op && entries.iter().all(is_ordinary))
        .then(|| entries.to_vec())
}
