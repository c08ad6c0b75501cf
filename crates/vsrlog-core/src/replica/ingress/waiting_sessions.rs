//! Keeps a session from expiring while the cluster holds its request back.
//!
//! The request can wait in the queue of its entry point, or at the primary. Either way it is pending at the
//! entry point, which therefore reports the session to the primary.

use std::time::Duration;

use vsrlog_format::entry::Body;
use vsrlog_format::message::{NoFields, Payload, WaitingSession};
use vsrlog_format::types::Instant;
use zerocopy::IntoBytes;

use crate::replica::action::Actions;
use crate::replica::context::StepContext;
use crate::replica::ingress::admission::Admission;

/// A client sends a request within half of the session timeout. The first report follows within two intervals.
const REPORTS_PER_TIMEOUT: u32 = 8;
const MAX_SESSIONS_PER_MESSAGE: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct WaitingSessionReporter {
    next_report_at: Instant,
}

impl WaitingSessionReporter {
    /// `pending_requests` has the session and the arrival time of each, ordered by session. `admission` is that of
    /// this replica, if it is the primary.
    pub(super) fn report_sessions(
        &mut self,
        context: &StepContext,
        actions: &mut Actions,
        admission: Option<&mut Admission>,
        pending_requests: impl Iterator<Item = (WaitingSession, Instant)>,
    ) {
        let (now, primary) = (context.get_now(), context.consensus.get_primary());
        if now < self.next_report_at {
            return;
        }
        let interval =
            Duration::from_millis(context.config.session_timeout_ms) / REPORTS_PER_TIMEOUT;
        self.next_report_at = now + interval;
        let mut sessions: Vec<_> = pending_requests
            .filter_map(|(session, arrived_at)| (now - arrived_at >= interval).then_some(session))
            .collect();
        sessions.dedup();
        if let Some(admission) = admission {
            admission.record_waiting_sessions(now, sessions);
        } else if primary != context.id && context.consensus.find_view_start().is_some() {
            for sessions in sessions.chunks(MAX_SESSIONS_PER_MESSAGE) {
                let body = Body::new(sessions.as_bytes().to_vec());
                let payload = Payload::WaitingSessions(NoFields {}, body);
                context.send_to_replica(actions, primary, payload);
            }
        }
    }
}
