//! The replicated session table: which requests have executed, and the replies that a client may
//! still ask for. It is a deterministic function of the log.

use std::collections::{BTreeMap, VecDeque};

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::entry::EntryHeader;
use crate::format::ViewParameters;
use crate::types::{ClientIdentity, OpNumber, RegistrationNonce, RequestNumber, SessionId};

/// The bytes charged for a retained reply in addition to its body.
const REPLY_OVERHEAD_BYTES: usize = 64;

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

/// What a new primary needs to know of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionSummary {
    /// The session.
    pub id: SessionId,
    /// Its registration.
    pub registration: Registration,
    /// Its last request in the log, or zero.
    pub last_request: RequestNumber,
}

/// The state of one request of a session.
pub(crate) enum RequestState<'a> {
    NotExecuted,
    Executed(OpNumber, &'a Bytes),
    ReplyDropped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Session {
    registration: Registration,
    last_request: RequestNumber,
    /// The replies to the consecutive requests that end with `last_request`.
    replies: VecDeque<(OpNumber, Bytes)>,
}

impl Session {
    /// Drops all but the last `retained_count` replies, and returns the bytes charged for them.
    fn drop_replies(&mut self, retained_count: usize) -> usize {
        let dropped_count = self.replies.len().saturating_sub(retained_count);
        self.replies.drain(..dropped_count).map(|(_, reply)| compute_charge(&reply)).sum()
    }
}

fn compute_charge(reply: &Bytes) -> usize {
    reply.len() + REPLY_OVERHEAD_BYTES
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SessionTable {
    /// Copied on write, so that a snapshot costs one pointer per session.
    sessions: BTreeMap<SessionId, Arc<Session>>,
    reply_bytes: usize,
    max_reply_bytes: usize,
}

impl SessionTable {
    pub(crate) fn set_parameters(&mut self, parameters: ViewParameters) {
        self.max_reply_bytes = parameters.max_retained_reply_bytes as usize;
    }

    pub(crate) fn register_session(&mut self, id: SessionId, registration: Registration) {
        let last_request = RequestNumber(0);
        self.sessions
            .insert(id, Arc::new(Session { registration, last_request, replies: VecDeque::new() }));
    }

    pub(crate) fn expire_session(&mut self, id: SessionId) {
        let mut session =
            self.sessions.remove(&id).expect("the primary expires only live sessions");
        self.reply_bytes -= Arc::make_mut(&mut session).drop_replies(0);
    }

    /// Records the execution of a request. `reply` is `None` if it is too large to be sent.
    pub(crate) fn record_reply(&mut self, header: &EntryHeader, reply: Option<Bytes>) {
        let session = self
            .sessions
            .get_mut(&header.session)
            .map(Arc::make_mut)
            .expect("the primary admits only live sessions");
        assert_eq!(
            header.request_number,
            session.last_request + 1,
            "op {} is not the next request of session {}",
            header.op,
            header.session
        );
        session.last_request = header.request_number;
        let mut retained_count = 0;
        if let Some(reply) = reply {
            self.reply_bytes += compute_charge(&reply);
            session.replies.push_back((header.op, reply));
            retained_count = usize::from(header.unacknowledged_count);
        }
        self.reply_bytes -= session.drop_replies(retained_count);
        if self.reply_bytes > self.max_reply_bytes {
            self.evict_oldest_replies();
        }
    }

    /// Frees a quarter of the budget, so that the cost of the scan is amortized.
    fn evict_oldest_replies(&mut self) {
        let mut replies: Vec<(OpNumber, SessionId)> = (self.sessions.iter())
            .flat_map(|(&id, session)| session.replies.iter().map(move |&(op, _)| (op, id)))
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

    pub(crate) fn find_registration(&self, id: SessionId) -> Option<Registration> {
        self.sessions.get(&id).map(|session| session.registration)
    }

    pub(crate) fn find_request(&self, id: SessionId, number: RequestNumber) -> RequestState<'_> {
        let Some(session) = self.sessions.get(&id).filter(|s| number <= s.last_request) else {
            return RequestState::NotExecuted;
        };
        let age = session.last_request.count_since(number) as usize;
        match session.replies.iter().nth_back(age) {
            Some((op, reply)) => RequestState::Executed(*op, reply),
            None => RequestState::ReplyDropped,
        }
    }

    pub(crate) fn summarize_sessions(&self) -> Vec<SessionSummary> {
        (self.sessions.iter())
            .map(|(&id, session)| SessionSummary {
                id,
                registration: session.registration,
                last_request: session.last_request,
            })
            .collect()
    }
}
