//! The primary's copy of the session table, and the expiry of idle sessions.
//!
//! A session expires by monotonic time alone, so no wall clock can end it early. A primary measures
//! that time itself, but its measurement ends with its view. So while a session of an earlier view
//! stays silent, the primary appends `SessionTick` entries. Each reports the time since the
//! primary created the previous one, or applied it in an earlier view. The replicated table sums the ticks
//! since each session's last entry, and the next primary starts from that lower bound of the idle time.
//!
//! The sessions after the oldest three quarters of `max_sessions` are *evictable*: in a full table, a registration
//! replaces one that has been idle for the eviction timeout. The rank of a session by age only falls. So an evictable
//! one was evictable at its registration, in whichever view, and its client was told that shorter timeout. It
//! therefore renews an idle session before it sends, and an eviction costs it no error.

use std::collections::BTreeMap;
use std::time::Duration;

use vsrlog_format::entry::{Body, EntryContent, EntryHeader, EntryKind};
use vsrlog_format::session::{MAX_TICK_UNITS, Registration, SessionSummary, UNITS_PER_TIMEOUT};
use vsrlog_format::types::{
    ClientIdentity, ClientRole, Instant, OpNumber, RequestNumber, SessionId,
};

use crate::config::ProtocolConfig;
use crate::replica::context::StepContext;
use crate::replica::state::StateManager;

/// The number of scans for idle sessions per session timeout.
const EXPIRY_SCAN_COUNT: u32 = 8;
/// The most `SessionTick` entries per session timeout.
const MAX_TICK_COUNT: u32 = 64;
/// The sessions that operators may register beyond `max_sessions`, so that they do not compete with clients.
const OPERATOR_RESERVE_COUNT: usize = 16;

#[derive(Clone, Debug)]
pub(in crate::replica) struct Session {
    registration: Registration,
    pub(in crate::replica) last_request: RequestNumber,
    /// Whether its client was heard in this view.
    is_attached: bool,
    active_at: Instant,
    /// The idle time that earlier views had recorded at `active_at`.
    inherited_idle_time: Duration,
    /// The op of its last entry that this primary has appended or inherited, or 0.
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
    next_eviction_scan_at: Instant,
    /// The evictable sessions that the last scan found idle, the longest idle one last.
    eviction_candidates: Vec<SessionId>,
    /// The oldest session that was evictable at the last scan and still is.
    first_evictable_id: Option<SessionId>,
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

    /// Adds the entry of an earlier view that has `header`, and that neither begins nor ends a session.
    pub(super) fn record_inherited_entry(&mut self, header: &EntryHeader, now: Instant) {
        if let Some(session) = self.by_id.get_mut(&header.session) {
            (session.last_request, session.last_op) = (header.request_number, header.op);
            session.record_activity(now);
        }
    }

    /// Ends session `id` at `op`, and returns an `Expire` entry for that, if the session exists.
    pub(super) fn remove_session(&mut self, id: SessionId, op: OpNumber) -> Option<EntryContent> {
        self.by_registration.remove(&self.by_id.remove(&id)?.registration);
        if let Some(first_id) = self.first_evictable_id.filter(|&first_id| id <= first_id) {
            let mut later_sessions = self.by_id.range(SessionId(first_id.0 + 1)..);
            self.first_evictable_id = later_sessions.next().map(|(&id, _)| id);
        }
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

    /// Returns the idle time that a session which is registered now is sure to survive.
    pub(super) fn get_granted_timeout_ms(&self, config: &ProtocolConfig) -> u64 {
        match self.count_evictable_sessions(config) {
            0 => config.session_timeout_ms,
            _ => config.get_eviction_timeout_ms(),
        }
    }

    /// Makes room for a session that `role` registers at `op`. Returns the session that it evicts, or zero.
    pub(super) fn reserve_session(
        &mut self,
        config: &ProtocolConfig,
        role: ClientRole,
        now: Instant,
        op: OpNumber,
    ) -> Option<SessionId> {
        if self.by_id.len() < config.max_sessions {
            return Some(SessionId(0));
        }
        let timeout = Duration::from_millis(config.get_eviction_timeout_ms());
        while let Some(id) = self.eviction_candidates.pop() {
            if self.first_evictable_id.is_some_and(|first_id| id >= first_id)
                && self.by_id.get(&id).is_some_and(|session| session.get_idle_time(now) >= timeout)
            {
                self.remove_session(id, op);
                return Some(id);
            }
        }
        let has_reserve = self.by_id.len() - config.max_sessions < OPERATOR_RESERVE_COUNT;
        (role == ClientRole::Operator && has_reserve).then_some(SessionId(0))
    }

    fn count_evictable_sessions(&self, config: &ProtocolConfig) -> usize {
        let protected_count = (config.max_sessions - config.max_sessions.div_ceil(4)).max(1);
        self.by_id.len().saturating_sub(protected_count)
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

    pub(super) fn scan_idle_sessions(&mut self, context: &StepContext, state: &StateManager) {
        self.scan_evictable_sessions(context, state);
        let (now, timeout) = (context.get_now(), self.timeout);
        if now < self.next_scan_at {
            return;
        }
        self.next_scan_at = now + timeout / EXPIRY_SCAN_COUNT;
        // A client that waits for the log is not idle. If commits took longer than the timeout, each
        // session would otherwise expire before its registration is answered.
        let processed_op = state.get_apply_feed().get_processed_op(context);
        let waiting_sessions =
            self.by_id.values_mut().filter(|session| session.last_op > processed_op);
        waiting_sessions.for_each(|session| session.record_activity(now));
        let idle_sessions =
            self.by_id.iter().filter(|(_, session)| session.get_idle_time(now) >= timeout);
        self.idle_ids = idle_sessions.rev().map(|(&id, _)| id).collect();
    }

    fn scan_evictable_sessions(&mut self, context: &StepContext, state: &StateManager) {
        let (now, processed_op) =
            (context.get_now(), state.get_apply_feed().get_processed_op(context));
        if now < self.next_eviction_scan_at {
            return;
        }
        let timeout = Duration::from_millis(context.config.get_eviction_timeout_ms());
        self.next_eviction_scan_at = now + timeout / EXPIRY_SCAN_COUNT;
        let evictable_count = self.count_evictable_sessions(context.config);
        let mut candidates = Vec::new();
        self.first_evictable_id = None;
        for (&id, session) in self.by_id.iter_mut().rev().take(evictable_count) {
            self.first_evictable_id = Some(id);
            if session.last_op > processed_op {
                session.record_activity(now);
            } else if session.get_idle_time(now) >= timeout {
                candidates.push((session.get_idle_time(now), id));
            }
        }
        candidates.sort_unstable();
        self.eviction_candidates = candidates.into_iter().map(|(_, id)| id).collect();
    }

    /// Returns the time that a `SessionTick` entry should report now, if one is due. None is while the log
    /// is full, because no client can show then that it is alive.
    pub(super) fn find_due_session_tick(
        &mut self,
        context: &StepContext,
        state: &StateManager,
    ) -> Option<Duration> {
        let (now, applied_at) = (context.get_now(), state.get_apply_feed().get_session_tick_time());
        let (tick_op, created_at) = self.last_tick.unwrap_or((OpNumber(0), applied_at));
        // The interval starts when a tick is applied, so that ticks cannot fill a slow pipeline.
        if self.are_all_attached
            || !state.get_disk_space().has_space()
            || tick_op > state.get_apply_feed().get_applied_op()
            || now - applied_at < self.timeout / MAX_TICK_COUNT
        {
            return None;
        }
        self.are_all_attached = self.by_id.values().all(|session| session.is_attached);
        (!self.are_all_attached).then_some(now - created_at)
    }
}
