//! Clients that share a session, and sessions that no client uses any more.

use std::time::Duration;

use vsrlog_format::entry::EntryKind;
use vsrlog_format::types::{ReplicaId, View};

use super::Driver;
use crate::network::ClientId;

/// A shorter session timeout, in suspicion timeouts, is not much longer than the commit of an entry.
const MIN_SESSION_TIMEOUT_COUNT: u32 = 16;
/// An abandoned session must end within this many views that each serve for half a session timeout.
const MAX_SERVING_VIEW_COUNT: usize = 6;
/// How long a request may take before the check of the expiry is given up, in suspicion timeouts.
const REQUEST_TIMEOUT_COUNT: u32 = 100;

impl Driver {
    pub(super) fn clone_client(&mut self) {
        let (original, client) = (self.sample_client(), self.sample_client());
        let is_idle = self.cluster.get_client(original).get_next_deadline().is_none();
        // The first client keeps its operator's certificate.
        if is_idle && client != original && client != ClientId(0) {
            self.cluster.clone_client(original, client);
            self.record_mark("client: Cloned");
            for sender in [original, client] {
                (0..self.rng.usize(..4)).for_each(|_| _ = self.cluster.submit_request(sender));
            }
        }
    }

    /// Abandons a session of `crashed_client`, and replaces the primary twice per session timeout, by a
    /// handover or a restart. `client` shows that the views serve. A restart may meet latent damage, so the
    /// check ends if one does not.
    pub(super) fn check_abandoned_session_expires(
        &mut self,
        crashed_client: ClientId,
        client: ClientId,
    ) {
        let timeout = Duration::from_millis(self.cluster.get_options().protocol.session_timeout_ms);
        if timeout < self.cluster.get_suspicion_timeout() * MIN_SESSION_TIMEOUT_COUNT
            || self.find_serving_view(crashed_client).is_none()
        {
            return;
        }
        let Some(session) = self.cluster.get_client(crashed_client).get_session() else { return };
        self.cluster.restart_client(crashed_client);
        for _ in 0..MAX_SERVING_VIEW_COUNT {
            let Some(serving) = self.find_serving_view(client) else { return };
            self.cluster.run_for(timeout / 2);
            if self.find_serving_view(client) != Some(serving) {
                return;
            }
            let mut log = self.cluster.get_committed_log().iter().rev();
            let end_mark = log.find_map(|header| match header.kind {
                _ if header.session != session => None,
                EntryKind::Expire => Some("liveness: AbandonedSessionExpired"),
                // A `Register` entry names the session that it evicts. That shows nothing about the expiry.
                EntryKind::Register => Some("liveness: AbandonedSessionEvicted"),
                _ => None,
            });
            if let Some(mark) = end_mark {
                return self.record_mark(mark);
            }
            if self.rng.bool() {
                self.request_handover(serving.0);
            } else {
                self.cluster.kill_replica(serving.0);
                self.boot_replica(serving.0);
            }
            self.cluster.run_for(self.cluster.get_suspicion_timeout());
        }
        panic!(
            "the abandoned session {session} outlives {MAX_SERVING_VIEW_COUNT} views of half its timeout\n{}",
            self.cluster
        );
    }

    /// Returns the primary and its view, if a request of `client` is answered in time.
    fn find_serving_view(&mut self, client: ClientId) -> Option<(ReplicaId, View)> {
        let call = self.cluster.submit_request(client);
        let timeout = self.cluster.get_suspicion_timeout() * REQUEST_TIMEOUT_COUNT;
        self.cluster.run_until(timeout, |cluster| cluster.get_result(call).is_some());
        self.cluster.get_result(call)?.ok()?;
        let primary = self.cluster.find_primary()?;
        Some((primary, self.cluster.get_status(primary).view))
    }
}
