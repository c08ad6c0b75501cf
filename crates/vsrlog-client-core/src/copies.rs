//! Decides which requests the primary gets a copy of. `replica::replication::client_copies` describes the protocol.

use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CopyDeclined, MAX_COPIED_BYTES};
use vsrlog_format::types::{Instant, ReplicaId};

use super::context::Context;

/// Limits the pause that an entry point asks for.
const MAX_PAUSE: Duration = Duration::from_secs(600);

#[derive(Clone, Debug, Default)]
pub(super) struct CopyPolicy {
    paused_until: Instant,
}

impl CopyPolicy {
    pub(super) fn handle_declined(&mut self, now: Instant, declined: CopyDeclined) {
        self.paused_until = now + Duration::from_millis(declined.pause_ms).min(MAX_PAUSE);
    }

    /// Returns the replica that gets a copy of the new request `body`, which follows `in_flight_bytes`. A client
    /// with a deep pipeline needs its link's bandwidth more than a short path.
    pub(super) fn select_recipient(
        &self,
        context: &mut Context,
        body: &Body,
        in_flight_bytes: usize,
    ) -> Option<ReplicaId> {
        let size = body.get_bytes().len();
        let is_useful = size >= context.config.min_copied_request_bytes
            && in_flight_bytes + size <= MAX_COPIED_BYTES
            && context.now >= self.paused_until;
        if !is_useful {
            return None;
        }
        let primary = context.router.find_remote_primary()?;
        context.router.record_query_target(primary);
        let is_silent = context.silence.is_silent(context.now, primary);
        (context.router.is_connected(primary) && !is_silent).then_some(primary)
    }
}
