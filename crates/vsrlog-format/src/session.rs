//! The replicated session table: which requests have executed, and the replies that a client may
//! still ask for. It is a deterministic function of the log.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hint::black_box;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize, Serializer};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::access::CallerName;
use crate::entry::EntryHeader;
use crate::format::ViewParameters;
use crate::types::{
    Checksum, ClientIdentity, OpNumber, RegistrationNonce, RequestNumber, SessionId,
};

/// The bytes charged for a retained reply in addition to its body.
const REPLY_OVERHEAD_BYTES: usize = 64;

/// `SessionTick` entries measure time in units of which the session timeout has this many.
pub const UNITS_PER_TIMEOUT: u32 = 1024;
/// The most units that one `SessionTick` entry reports.
pub const MAX_TICK_UNITS: u8 = 128;

/// The body of a `Register` entry.
#[derive(
    Serialize,
    Deserialize,
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct Registration {
    /// The client's nonce.
    pub nonce: RegistrationNonce,
    /// The only identity that may use the session.
    pub owner: ClientIdentity,
}

/// A checksum of a session's requests, in their order.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(transparent)]
pub struct RequestChain(pub u64);

impl RequestChain {
    /// Returns the chain after one more request, whose checksum has the low half `request_checksum`.
    pub fn append_request(self, request_checksum: u64) -> Self {
        Self(Checksum::compute_salted(self.0, &request_checksum.to_le_bytes()).to_u64())
    }
}

/// What a new primary needs to know of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionSummary {
    /// The session.
    pub id: SessionId,
    /// Its registration.
    pub registration: Registration,
    /// Its last request in the log, or zero.
    pub last_request: RequestNumber,
    /// A lower bound of the time since its last entry, in the units of `SessionTick` entries.
    pub idle_units: u64,
}

/// The state of one request of a session.
pub enum RequestState<'a> {
    /// The session has not executed the request.
    NotExecuted,
    /// The request has executed, and its reply is retained.
    Executed(&'a RetainedReply),
    /// Holds the session's last request, and the chain up to that.
    ReplyDropped(RequestNumber, RequestChain),
}

/// The op of a request, the low half of its checksum, and its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetainedReply(pub OpNumber, pub u64, pub Bytes);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Session {
    registration: Registration,
    last_request: RequestNumber,
    /// Covers the requests up to `last_request`.
    chain: RequestChain,
    /// The table's `elapsed_units` at the session's last entry.
    active_at_units: u64,
    /// The replies to the consecutive requests that end with `last_request`.
    replies: VecDeque<RetainedReply>,
    /// The unacknowledged replies before one that was too large, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    displaced_replies: Vec<(RequestNumber, RetainedReply)>,
    #[serde(default, skip_serializing_if = "CallerName::is_empty")]
    owner_name: CallerName,
}

impl Session {
    fn new(registration: Registration) -> Self {
        let (last_request, chain, active_at_units, replies, displaced_replies) = Default::default();
        let owner_name = CallerName::UNKNOWN;
        Self {
            registration,
            last_request,
            chain,
            active_at_units,
            replies,
            displaced_replies,
            owner_name,
        }
    }

    /// Drops all but the last `retained_count` replies, and returns the bytes charged for them.
    fn drop_replies(&mut self, retained_count: usize) -> usize {
        let dropped_count = self.replies.len().saturating_sub(retained_count);
        self.replies.drain(..dropped_count).map(|reply| compute_charge(&reply.2)).sum()
    }

    /// Drops the displaced replies up to `last_number`, and returns the bytes charged for them.
    fn drop_displaced_replies(&mut self, last_number: RequestNumber) -> usize {
        let count = self.displaced_replies.partition_point(|(number, _)| *number <= last_number);
        self.displaced_replies.drain(..count).map(|(_, reply)| compute_charge(&reply.2)).sum()
    }
}

type SessionMap = HashMap<SessionId, Arc<Session>, FixedState>;

fn sort_sessions(sessions: &SessionMap) -> BTreeMap<SessionId, &Arc<Session>> {
    sessions.iter().map(|(&id, session)| (id, session)).collect()
}

fn serialize_sorted<S: Serializer>(
    sessions: &SessionMap,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    sort_sessions(sessions).serialize(serializer)
}

fn compute_charge(reply: &Bytes) -> usize {
    reply.len() + REPLY_OVERHEAD_BYTES
}

/// The registered sessions and their retained replies, which are replicated state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SessionTable {
    /// Copied on write, so that a snapshot costs one pointer per session.
    /// Its order depends on its history, so whatever leaves the table is sorted.
    #[serde(serialize_with = "serialize_sorted")]
    sessions: SessionMap,
    reply_bytes: usize,
    max_reply_bytes: usize,
    /// The sum of all `SessionTick` entries.
    elapsed_units: u64,
    /// The charge of all displaced replies, which get what `reply_bytes` leaves of `max_reply_bytes`.
    #[serde(default, skip_serializing_if = "is_zero")]
    displaced_bytes: usize,
}

fn is_zero(value: &usize) -> bool {
    *value == 0
}

/// Why an entry does not fit the session table. No primary writes such an entry.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum SessionError {
    /// The session is not registered.
    #[error("session {0} does not exist")]
    Missing(SessionId),
    /// The session is already registered.
    #[error("session {0} exists already")]
    Duplicate(SessionId),
    /// The request is not the next one of its session.
    #[error("its request number is {actual}, expected {expected}")]
    WrongNumber {
        /// The next number of the session.
        expected: RequestNumber,
        /// The number of the request.
        actual: RequestNumber,
    },
}

impl SessionTable {
    /// Adopts the limits of a new view.
    pub fn set_parameters(&mut self, parameters: ViewParameters) {
        self.max_reply_bytes = parameters.max_retained_reply_bytes as usize;
    }

    /// Adds the session `id`.
    pub fn register_session(
        &mut self,
        id: SessionId,
        registration: Registration,
        owner_name: CallerName,
    ) -> Result<(), SessionError> {
        let session = Session {
            active_at_units: self.elapsed_units,
            owner_name,
            ..Session::new(registration)
        };
        let replaced = self.sessions.insert(id, Arc::new(session));
        replaced.map_or(Ok(()), |_| Err(SessionError::Duplicate(id)))
    }

    /// Removes the session `id` and its replies.
    pub fn expire_session(&mut self, id: SessionId) -> Result<(), SessionError> {
        let mut session = self.sessions.remove(&id).ok_or(SessionError::Missing(id))?;
        let session = Arc::make_mut(&mut session);
        self.reply_bytes -= session.drop_replies(0);
        self.displaced_bytes -= session.drop_displaced_replies(session.last_request);
        Ok(())
    }

    /// Returns a copy without what depends on the encoding of replies.
    pub fn clone_without_replies(&self) -> Self {
        let sessions = (self.sessions.iter()).map(|(&id, session)| {
            let (replies, displaced_replies) = Default::default();
            (id, Arc::new(Session { replies, displaced_replies, ..**session }))
        });
        Self { sessions: sessions.collect(), reply_bytes: 0, displaced_bytes: 0, ..*self }
    }

    /// Ages every session by `units`.
    pub fn record_tick(&mut self, units: u8) {
        self.elapsed_units = self.elapsed_units.saturating_add(units.into());
    }

    /// Checks that the request with `header` is the next one of its session, and returns the owner.
    pub fn check_request(
        &self,
        header: &EntryHeader,
    ) -> Result<(ClientIdentity, CallerName), SessionError> {
        let session =
            self.sessions.get(&header.session).ok_or(SessionError::Missing(header.session))?;
        let (expected, actual) = (session.last_request + 1, header.request_number);
        if actual != expected {
            return Err(SessionError::WrongNumber { expected, actual });
        }
        Ok((session.registration.owner, session.owner_name))
    }

    /// Records the execution of a checked request. `request_checksum` is `None` in the first format, which
    /// has no room for it, and `reply` is `None` if it is too large to be sent.
    pub fn record_reply(
        &mut self,
        header: &EntryHeader,
        request_checksum: Option<u64>,
        reply: Option<Bytes>,
    ) {
        let session = self.sessions.get_mut(&header.session).map(Arc::make_mut);
        let session = session.expect("check_request has found the session");
        (session.last_request, session.active_at_units) =
            (header.request_number, self.elapsed_units);
        if let Some(request_checksum) = request_checksum {
            session.chain = session.chain.append_request(request_checksum);
        }
        let mut retained_count = 0;
        if let Some(reply) = reply {
            self.reply_bytes += compute_charge(&reply);
            let request_checksum = request_checksum.unwrap_or_default();
            session.replies.push_back(RetainedReply(header.op, request_checksum, reply));
            retained_count = usize::from(header.unacknowledged_count);
        } else {
            let first_number = header.request_number - session.replies.len() as u64;
            for (offset, reply) in (0..).zip(&session.replies) {
                self.displaced_bytes += compute_charge(&reply.2);
                session.displaced_replies.push((first_number + offset, reply.clone()));
            }
        }
        self.reply_bytes -= session.drop_replies(retained_count);
        if self.displaced_bytes > 0 {
            let acknowledged =
                header.request_number.0.saturating_sub(header.unacknowledged_count.into());
            self.displaced_bytes -= session.drop_displaced_replies(RequestNumber(acknowledged));
            if self.reply_bytes + self.displaced_bytes > self.max_reply_bytes {
                self.evict_displaced_replies();
            }
        }
        if self.reply_bytes > self.max_reply_bytes {
            self.evict_oldest_replies();
        }
    }

    /// Drops the replies that precede an oversized one.
    pub fn evict_displaced_replies(&mut self) {
        for session in self.sessions.values_mut().filter(|it| !it.displaced_replies.is_empty()) {
            Arc::make_mut(session).displaced_replies = Vec::new();
        }
        self.displaced_bytes = 0;
    }

    /// Frees a quarter of the budget, so that the cost of the scan is amortized.
    fn evict_oldest_replies(&mut self) {
        let mut replies: Vec<(OpNumber, SessionId)> = (self.sessions.iter())
            .flat_map(|(&id, session)| session.replies.iter().map(move |reply| (reply.0, id)))
            .collect();
        replies.sort_unstable();
        for (_, id) in replies {
            if self.reply_bytes <= self.max_reply_bytes / 4 * 3 {
                break;
            }
            let session =
                self.sessions.get_mut(&id).map(Arc::make_mut).expect("the id comes from the table");
            self.reply_bytes -= session.drop_replies(session.replies.len() - 1);
        }
    }

    /// Loads what the next requests of `ids` will use. In loops this short, the cache misses overlap.
    pub fn prefetch_sessions(&self, ids: impl Iterator<Item = SessionId> + Clone) {
        let sessions = ids.filter_map(|id| self.sessions.get(&id));
        black_box(
            sessions
                .clone()
                .map(|session| Arc::strong_count(session) + session.replies.len())
                .sum::<usize>(),
        );
        black_box(
            sessions
                .filter_map(|session| session.replies.front())
                .fold(0, |bits, reply| bits ^ reply.1),
        );
    }

    /// Returns the registration of the session `id`.
    pub fn find_registration(&self, id: SessionId) -> Option<Registration> {
        self.sessions.get(&id).map(|session| session.registration)
    }

    /// Returns whether request `number` of session `id` has executed, and its reply.
    pub fn find_request(&self, id: SessionId, number: RequestNumber) -> RequestState<'_> {
        let Some(session) = self.sessions.get(&id).filter(|s| number <= s.last_request) else {
            return RequestState::NotExecuted;
        };
        let age = session.last_request.count_since(number) as usize;
        let find_displaced = || {
            let replies = &session.displaced_replies;
            Some(&replies[replies.binary_search_by_key(&number, |(number, _)| *number).ok()?].1)
        };
        match session.replies.iter().nth_back(age).or_else(find_displaced) {
            Some(reply) => RequestState::Executed(reply),
            None => RequestState::ReplyDropped(session.last_request, session.chain),
        }
    }

    /// Returns a summary of each session, in the order of their ids.
    pub fn summarize_sessions(&self) -> Vec<SessionSummary> {
        (sort_sessions(&self.sessions).into_iter())
            .map(|(id, session)| SessionSummary {
                id,
                registration: session.registration,
                last_request: session.last_request,
                // The first tick after the session's last entry may report time before that entry.
                idle_units: (self.elapsed_units.saturating_sub(session.active_at_units))
                    .saturating_sub(MAX_TICK_UNITS.into()),
            })
            .collect()
    }

    /// Returns whether `reply_bytes` is the charge of the replies, which a decoded table must be checked for.
    pub fn is_consistent(&self) -> bool {
        let replies = self.sessions.values().flat_map(|session| &session.replies);
        let displaced = self.sessions.values().flat_map(|session| &session.displaced_replies);
        self.reply_bytes == replies.map(|reply| compute_charge(&reply.2)).sum::<usize>()
            && self.displaced_bytes
                == displaced.map(|(_, reply)| compute_charge(&reply.2)).sum::<usize>()
    }
}

/// The table as release 0.1.0 stored it, without checksums and ticks.
#[derive(Serialize, Deserialize)]
pub struct FirstFormatTable {
    sessions: BTreeMap<SessionId, FirstFormatSession>,
    reply_bytes: usize,
    max_reply_bytes: usize,
}

#[derive(Serialize, Deserialize)]
struct FirstFormatSession {
    registration: Registration,
    last_request: RequestNumber,
    replies: Vec<(OpNumber, Bytes)>,
}

impl From<&SessionTable> for FirstFormatTable {
    fn from(table: &SessionTable) -> Self {
        let sessions = table.sessions.iter().map(|(&id, session)| {
            let Session { registration, last_request, ref replies, .. } = **session;
            let replies = replies.iter().map(|reply| (reply.0, reply.2.clone())).collect();
            (id, FirstFormatSession { registration, last_request, replies })
        });
        let SessionTable { reply_bytes, max_reply_bytes, .. } = *table;
        Self { sessions: sessions.collect(), reply_bytes, max_reply_bytes }
    }
}

impl From<FirstFormatTable> for SessionTable {
    fn from(table: FirstFormatTable) -> Self {
        let FirstFormatTable { sessions, reply_bytes, max_reply_bytes } = table;
        let sessions = sessions.into_iter().map(|(id, session)| {
            let FirstFormatSession { registration, last_request, replies } = session;
            let replies =
                replies.into_iter().map(|(op, body)| RetainedReply(op, 0, body)).collect();
            (id, Arc::new(Session { last_request, replies, ..Session::new(registration) }))
        });
        Self { sessions: sessions.collect(), reply_bytes, max_reply_bytes, ..Self::default() }
    }
}

#[cfg(test)]
mod tests {
    use vsrlog_value::{decode_value, encode_value};

    use super::*;
    use crate::entry::{Body, Entry, EntryContent, EntryKind, LogHead};

    const SESSION: SessionId = SessionId(1);

    fn record_reply(
        table: &mut SessionTable,
        number: u64,
        unacknowledged_count: u16,
        reply: Option<&'static str>,
    ) {
        let content = EntryContent {
            session: SESSION,
            request_number: RequestNumber(number),
            unacknowledged_count,
            ..EntryContent::new(EntryKind::Request, Body::new(Vec::new()))
        };
        let (epoch, view, timestamp) = Default::default();
        let entry = Entry::new(&LogHead::default(), epoch, view, timestamp, content);
        table.record_reply(entry.get_header(), Some(number), reply.map(Bytes::from));
    }

    /// The second of three unacknowledged replies is too large.
    fn create_table() -> SessionTable {
        let mut table = SessionTable { max_reply_bytes: 1 << 20, ..SessionTable::default() };
        let registration = Registration { nonce: 1.into(), owner: ClientIdentity::default() };
        table.register_session(SESSION, registration, CallerName::UNKNOWN).unwrap();
        for (number, reply) in (1..).zip([Some("first"), None, Some("third")]) {
            record_reply(&mut table, number.into(), number, reply);
        }
        table
    }

    fn find_reply(table: &SessionTable, number: u64) -> Option<Bytes> {
        match table.find_request(SESSION, RequestNumber(number)) {
            RequestState::Executed(reply) => Some(reply.2.clone()),
            _ => None,
        }
    }

    #[test]
    fn reply_before_an_oversized_one_is_retained_until_it_is_acknowledged() {
        let mut table = create_table();
        let replies = [1, 2, 3].map(|number| find_reply(&table, number));
        assert_eq!(replies, [Some("first".into()), None, Some("third".into())]);
        record_reply(&mut table, 4, 3, Some("fourth"));
        assert_eq!((find_reply(&table, 1), table.displaced_bytes), (None, 0));
    }

    #[test]
    fn reply_before_an_oversized_one_survives_a_checkpoint() {
        let original = create_table();
        let mut table: SessionTable =
            decode_value(&encode_value(&original, Vec::new()).unwrap()).unwrap();
        assert!(table.is_consistent());
        assert_eq!(find_reply(&table, 1), Some("first".into()));
        record_reply(&mut table, 4, 3, Some("fourth"));
        assert_eq!((find_reply(&table, 1), table.displaced_bytes), (None, 0));
    }
}
