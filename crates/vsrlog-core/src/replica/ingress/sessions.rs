//! The primary's copy of the session table, and the expiry of idle sessions.
//!
//! A session expires by monotonic time alone, so no wall clock can end it early. A primary measures
//! that time itself, but its measurement ends with its view. So while a session of an earlier view
//! stays silent, the primary appends `SessionTick` entries. Each reports the time since the
//! primary created the previous one, or applied it in an earlier view. The replicated table sums the ticks
//! since each session's last entry, and the next primary starts from that lower bound of the idle time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::entry::{Body, EntryContent, EntryKind};
use crate::replica::Replica;
use crate::session::{MAX_TICK_UNITS, Registration, SessionSummary, UNITS_PER_TIMEOUT};
use crate::types::{ClientIdentity, Instant, OpNumber, RequestNumber, SessionId};

/// The number of scans for idle sessions per session timeout.
const EXPIRY_SCAN_COUNT: u32 = 8;
/// The most `SessionTick` entries per session timeout.
const MAX_TICK_COUNT: u32 = 64;

#[derive(Clone, Debug)]
pub(in crate::replica) struct Session {
    registration: Registration,
    pub(in crate::replica) last_request: RequestNumber,
    /// Whether its client was heard in this view.
    is_attached: bool,
    active_at: Instant,
    /// The idle time that earlier views had recorded at `active_at`.
    inherited_idle_time: Duration,
    /// The op of its last entry in this view, or 0.
    pub(in crate::replica) last_op: OpNumber,
}

impl Session {
    pub(super) fn attach_client(&mut self, now: Instant) {
        self.is_attached = true;
        self.record_activity(now);
    }

    fn record_activity(&mut self, now: Instant) {
        (self.active_at, self.inherited_idle_time) = (now, Duration::ZERO);
    }

    fn get_idle_time(&self, now: Instant) -> Duration {
        self.inherited_idle_time + (now - self.active_at)
    }
}

/// The sessions as of the head of the log.
#[derive(Clone, Debug, Default)]
pub(in crate::replica) struct Sessions {
    by_id: BTreeMap<SessionId, Session>,
    by_registration: BTreeMap<Registration, SessionId>,
    /// The removed sessions whose last entries have not committed, with the ops of those entries.
    pub(in crate::replica) expiring: BTreeMap<SessionId, OpNumber>,
    timeout: Duration,
    next_scan_at: Instant,
    /// What the last scan found and the pipeline has had no room for.
    pub(in crate::replica) idle_ids: Vec<SessionId>,
    /// The op of the last `SessionTick` entry in this view, and the time of its creation.
    last_tick: Option<(OpNumber, Instant)>,
    /// Whether every session has been heard in this view. That does not change again.
    are_all_attached: bool,
    /// The version of the state machine in which their next requests are applied.
    pub(in crate::replica) active_version: u32,
}

impl Sessions {
    pub(in crate::replica) fn new(
        active_version: u32,
        timeout: Duration,
        summaries: Vec<SessionSummary>,
        now: Instant,
    ) -> Self {
        let mut sessions = Self { active_version, timeout, ..Self::default() };
        summaries.into_iter().for_each(|summary| sessions.insert_session(summary, now));
        sessions
    }

    pub(super) fn insert_session(&mut self, summary: SessionSummary, now: Instant) {
        let SessionSummary { id, registration, last_request, idle_units } = summary;
        let idle_units = idle_units.min(UNITS_PER_TIMEOUT.into()) as u32;
        let session = Session {
            registration,
            last_request,
            is_attached: false,
            active_at: now,
            inherited_idle_time: self.timeout * idle_units / UNITS_PER_TIMEOUT,
            last_op: OpNumber(0),
        };
        self.by_id.insert(id, session);
        self.by_registration.insert(registration, id);
    }

    /// Ends session `id` at `op`, and returns an `Expire` entry for that, if the session exists.
    pub(super) fn remove_session(&mut self, id: SessionId, op: OpNumber) -> Option<EntryContent> {
        self.by_registration.remove(&self.by_id.remove(&id)?.registration);
        self.expiring.insert(id, op);
        Some(EntryContent {
            session: id,
            ..EntryContent::new(EntryKind::Expire, Body::new(Vec::new()))
        })
    }

    /// Like [`Self::remove_session`], if the session is still idle.
    pub(super) fn expire_idle_session(
        &mut self,
        id: SessionId,
        now: Instant,
        op: OpNumber,
    ) -> Option<EntryContent> {
        self.by_id.get(&id).filter(|session| session.get_idle_time(now) >= self.timeout)?;
        self.remove_session(id, op)
    }

    /// Returns the `SessionTick` entry for `op`.
    pub(super) fn create_tick(
        &mut self,
        elapsed_time: Duration,
        now: Instant,
        op: OpNumber,
    ) -> EntryContent {
        self.last_tick = Some((op, now));
        let units =
            elapsed_time.as_nanos() * u128::from(UNITS_PER_TIMEOUT) / self.timeout.as_nanos();
        let units = units.min(MAX_TICK_UNITS.into()) as u8;
        EntryContent::new(EntryKind::SessionTick, Body::new(vec![units]))
    }

    pub(super) fn count_sessions(&self) -> usize {
        self.by_id.len()
    }

    pub(super) fn find_id(&self, registration: &Registration) -> Option<SessionId> {
        self.by_registration.get(registration).copied()
    }

    pub(super) fn find_owned(
        &mut self,
        id: SessionId,
        identity: ClientIdentity,
    ) -> Option<&mut Session> {
        self.by_id.get_mut(&id).filter(|session| session.registration.owner == identity)
    }
}

impl Replica {
    pub(super) fn scan_idle_sessions(&self, sessions: &mut Sessions) {
        let (now, timeout) = (self.get_now(), sessions.timeout);
        if now < sessions.next_scan_at {
            return;
        }
        sessions.next_scan_at = now + timeout / EXPIRY_SCAN_COUNT;
        // A client that waits for the log is not idle. If commits took longer than the timeout, each
        // session would otherwise expire before its registration is answered.
        let processed_op = self.get_processed_op();
        let waiting_sessions = sessions.by_id.values_mut().filter(|it| it.last_op > processed_op);
        waiting_sessions.for_each(|session| session.record_activity(now));
        let idle_sessions =
            sessions.by_id.iter().filter(|(_, it)| it.get_idle_time(now) >= timeout);
        sessions.idle_ids = idle_sessions.rev().map(|(&id, _)| id).collect();
    }

    /// Returns the time that a `SessionTick` entry should report now, if one is due. None is while the log
    /// is full, because no client can show then that it is alive.
    pub(super) fn find_due_session_tick(&self, sessions: &mut Sessions) -> Option<Duration> {
        let (now, applied_at) = (self.get_now(), self.apply_feed.get_session_tick_time());
        let (tick_op, created_at) = sessions.last_tick.unwrap_or((OpNumber(0), applied_at));
        // The interval starts when a tick is applied, so that ticks cannot fill a slow pipeline.
        if sessions.are_all_attached
            || !self.has_space
            || tick_op > self.apply_feed.get_applied_op()
            || now - applied_at < sessions.timeout / MAX_TICK_COUNT
        {
            return None;
        }
        sessions.are_all_attached = sessions.by_id.values().all(|it| it.is_attached);
        (!sessions.are_all_attached).then_some(now - created_at)
    }
}
