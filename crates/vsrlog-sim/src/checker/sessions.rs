//! No session expires before its timeout, whatever the wall clocks show and however views change.
//! Only a registration in a full table may end one earlier, and only one beyond the oldest three quarters.
//!
//! The driver checks that an abandoned session does expire. The history checker sees a client that takes
//! the reply of its clone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use vsrlog_core::ProtocolConfig;
use vsrlog_format::entry::{EntryHeader, EntryKind};
use vsrlog_format::message::Payload;
use vsrlog_format::types::{Checksum, Instant, SessionId};

/// The value in `docs/guarantees.md`. It is not read from the code under test.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) struct SessionChecker {
    /// The true time before which no session may expire. It is zero once a monotonic clock has been wrong.
    min_idle_time: Duration,
    /// The same for an eviction by a registration.
    min_eviction_idle_time: Duration,
    max_session_count: usize,
    /// The sessions as of the last checked entry.
    live_sessions: BTreeSet<SessionId>,
    /// The sessions that a client has asked to close.
    closed: BTreeSet<SessionId>,
    /// When each entry that is not checked yet was created.
    creation_times: BTreeMap<Checksum, Instant>,
    /// When the last committed entry of each live session was created.
    active_times: BTreeMap<SessionId, Instant>,
    checked_count: usize,
}

impl SessionChecker {
    pub(crate) fn new(config: &ProtocolConfig) -> Self {
        let (live_sessions, closed, creation_times, active_times) = Default::default();
        let min_idle_time = Duration::from_millis(config.session_timeout_ms);
        Self {
            min_idle_time,
            min_eviction_idle_time: min_idle_time.min(EVICTION_TIMEOUT),
            max_session_count: config.max_sessions,
            live_sessions,
            closed,
            creation_times,
            active_times,
            checked_count: 0,
        }
    }

    pub(crate) fn record_wrong_monotonic_clock(&mut self) {
        (self.min_idle_time, self.min_eviction_idle_time) = (Duration::ZERO, Duration::ZERO);
    }

    pub(crate) fn observe_client_message(&mut self, payload: &Payload) {
        self.closed.extend(match payload {
            Payload::CloseSession(close) => Some(close.session),
            Payload::Register(register) => Some(register.previous_session),
            _ => None,
        });
    }

    /// Records a new entry, and checks the entries of `committed_log` that are not checked yet.
    pub(crate) fn observe_entry(
        &mut self,
        now: Instant,
        header: &EntryHeader,
        committed_log: &[EntryHeader],
    ) {
        self.creation_times.insert(header.checksum, now);
        committed_log[self.checked_count..].iter().for_each(|header| self.check_committed(header));
        self.checked_count = committed_log.len();
    }

    /// Records that a failover has shortened the committed log to `committed_log`.
    pub(super) fn restart_at(&mut self, committed_log: &[EntryHeader]) {
        self.live_sessions.clear();
        self.active_times.clear();
        committed_log.iter().for_each(|header| self.check_committed(header));
        self.checked_count = committed_log.len();
    }

    /// Returns whether the table is full, and `session` is not in its oldest three quarters.
    fn is_evictable(&self, session: SessionId) -> bool {
        self.live_sessions.len() >= self.max_session_count
            && 4 * self.live_sessions.range(..=session).count() > 3 * self.max_session_count
    }

    fn check_committed(&mut self, header: &EntryHeader) {
        let EntryHeader { op, session, kind, .. } = *header;
        let is_eviction = kind == EntryKind::Register && self.is_evictable(session);
        let ends_session = matches!(kind, EntryKind::Expire | EntryKind::Register)
            && self.live_sessions.remove(&session);
        if kind == EntryKind::Register {
            self.live_sessions.insert(SessionId(op.0));
        }
        let Some(created_at) = self.creation_times.remove(&header.checksum) else { return };
        if ends_session && let Some(active_at) = self.active_times.remove(&session) {
            let idle_time = created_at - active_at;
            let min_idle_time =
                if is_eviction { self.min_eviction_idle_time } else { self.min_idle_time };
            assert!(
                self.closed.contains(&session) || idle_time >= min_idle_time,
                "op {op} expires session {session}, which has been idle for only {idle_time:?}"
            );
        }
        match kind {
            EntryKind::Register => self.active_times.insert(SessionId(op.0), created_at),
            EntryKind::Request => self.active_times.insert(session, created_at),
            _ => None,
        };
    }
}
