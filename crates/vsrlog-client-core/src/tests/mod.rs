mod polls;

use std::collections::BTreeMap;

use vsrlog_format::message::{
    self, CLIENT, Credit, EntryPoints, Registered, Rejection, ViewNotification,
};
use vsrlog_format::session::RequestChain;
use vsrlog_format::types::{Epoch, RegistrationNonce, RequestNumber, View};

use self::polls::SUBSCRIPTION;
use super::queries::{ANNOUNCED_RESPONSE_TIMEOUT, PROGRESS_TIMEOUT};
use super::*;

const SESSION: SessionId = SessionId(7);
const WINDOW: u32 = 4;
const MAX_REQUEST_BYTES: usize = 1 << 20;
const SESSION_TIMEOUT: Duration = Duration::from_secs(600);
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A client of three replicas, of which replica 0 is nearest. The primary of view `v` is replica
/// `(v - 1) % 3`.
struct Fixture {
    client: Client,
    now: Instant,
    sent: Vec<(u8, Payload)>,
    /// The checksum of the last request that was sent with each number.
    checksums: BTreeMap<u64, u64>,
    /// The receivers of probes, which `sent` omits.
    probed: Vec<u8>,
    results: BTreeMap<CallId, Result<Reply, CallError>>,
    /// Whether each request for credit is granted at once, and `sent` omits it.
    grants_credit: bool,
}

impl Fixture {
    fn new(config: ClientConfig, seed: u128) -> Self {
        let membership = Membership::new(Epoch(0), vec![0; 3]).unwrap();
        let (now, random) = (Instant(0), RandomSource::from_seed(seed));
        let mut client = Client::new(now, membership, config, random, Topology::default());
        client.set_nearest_replica(now, Some(ReplicaId(0)));
        (0..3).for_each(|replica| client.handle_connected(now, ReplicaId(replica)));
        Self {
            client,
            now: Instant(0),
            sent: Vec::new(),
            probed: Vec::new(),
            checksums: BTreeMap::new(),
            results: BTreeMap::new(),
            grants_credit: true,
        }
    }

    /// Submits `count` requests of `size` bytes and answers the registration in view 1.
    fn with_requests(count: usize, size: usize) -> (Self, Vec<CallId>) {
        let mut fixture = Self::new(ClientConfig::default(), 1);
        let calls = (0..count).map(|_| fixture.submit_request(size)).collect();
        fixture.respond_to_registration(1, SESSION);
        (fixture, calls)
    }

    fn drain_actions(&mut self) {
        while let Some(action) = self.client.poll_action() {
            match action {
                ClientAction::Send(replica, Message { payload: Payload::Probe(_), .. }) => {
                    self.probed.push(replica.0)
                }
                ClientAction::Send(
                    replica,
                    Message { payload: Payload::CreditRequest(request), .. },
                ) if self.grants_credit => {
                    let granted_bytes = request.min_bytes;
                    let credit = Credit { id: request.id, granted_bytes, ..Credit::DEFAULT };
                    self.deliver_from(replica.0, 1, Payload::Credit(credit));
                }
                ClientAction::Send(replica, message) => {
                    if let Payload::Request(request, body) = &message.payload {
                        self.checksums.insert(request.number.0, body.get_checksum().to_u64());
                    }
                    self.sent.push((replica.0, message.payload));
                }
                ClientAction::Complete(id, result) => {
                    assert!(self.results.insert(id, result).is_none(), "{id:?} completed twice");
                }
            }
        }
    }

    fn submit_request(&mut self, size: usize) -> CallId {
        let body = Body::new(vec![0; size]);
        let id = self.client.submit(self.now, body, self.now + CALL_TIMEOUT).unwrap();
        self.drain_actions();
        id
    }

    fn start_read(&mut self, target: ReadTarget) -> CallId {
        let id = self.client.read(self.now, target, Body::new("q"), self.now + CALL_TIMEOUT);
        self.drain_actions();
        id.unwrap()
    }

    fn deliver_from(&mut self, sender: u8, view: u32, payload: Payload) {
        let (view, sender) = (View(view), ReplicaId(sender));
        let message = Message { epoch: Epoch(0), view, sender, receiver: CLIENT, payload };
        self.client.handle_message(self.now, message);
        self.drain_actions();
    }

    fn deliver_from_entry_point(&mut self, view: u32, payload: Payload) {
        self.deliver_from(self.client.get_entry_point().0, view, payload);
    }

    /// Delivers the answer to a probe, with the mask `entry_points`.
    fn deliver_notification(&mut self, sender: u8, view: u32, entry_points: u32) {
        let notification = ViewNotification {
            echo: self.now,
            entry_points: EntryPoints { replicas: ReplicaSet(entry_points), version: 1 },
            primary: ReplicaId(((view - 1) % 3) as u8),
            is_backlogged: false,
            has_spare_capacity: false,
            reserved: [0; 1],
            session_timeout_ms: 0,
        };
        self.deliver_from(sender, view, Payload::ViewNotification(notification));
    }

    fn deliver_reply(&mut self, view: u32, number: u64) {
        self.deliver_from_entry_point(view, self.create_reply(number));
    }

    /// Reports that the reply to request `number` is dropped, after requests with `checksums` have executed.
    fn deliver_unavailable(&mut self, number: u64, checksums: &[u64]) {
        let chain =
            checksums.iter().copied().fold(RequestChain::default(), RequestChain::append_request);
        let (number, last_number) = (RequestNumber(number), RequestNumber(checksums.len() as u64));
        let notification =
            message::ReplyUnavailable { session: SESSION, number, last_number, chain };
        self.deliver_from_entry_point(1, Payload::ReplyUnavailable(notification));
    }

    fn create_reply(&self, number: u64) -> Payload {
        let request_checksum = self.checksums.get(&number).copied().unwrap_or_default();
        let (number, op) = (RequestNumber(number), OpNumber(100 + number));
        Payload::Reply(
            message::Reply {
                session: SESSION,
                number,
                op,
                request_checksum,
                timeline: Default::default(),
                reserved: [0; _],
            },
            Body::new("reply"),
        )
    }

    fn deliver_rejection(&mut self, view: u32, reason: RejectionReason, id: u64) {
        let rejection = Rejection { reason, session: SESSION, id };
        self.deliver_from_entry_point(view, Payload::Rejection(rejection));
    }

    fn get_last_nonce(&self) -> RegistrationNonce {
        let to_nonce = |(_, payload): &(u8, Payload)| match payload {
            Payload::Register(register) => Some(register.nonce),
            _ => None,
        };
        self.sent.iter().rev().find_map(to_nonce).expect("a registration was sent")
    }

    fn respond_to_registration(&mut self, view: u32, session: SessionId) {
        let nonce = self.get_last_nonce();
        self.sent.clear();
        self.deliver_from_entry_point(view, create_registered(nonce, session));
    }

    fn advance_to_deadline(&mut self) {
        self.now = self.client.get_next_deadline().expect("a timer is running");
        self.client.handle_time(self.now);
        self.drain_actions();
    }

    fn advance_until_complete(&mut self, id: CallId) {
        while !self.results.contains_key(&id) {
            self.advance_to_deadline();
        }
    }

    /// Removes all sent messages, and returns the receiver and number of each request.
    fn take_requests(&mut self) -> Vec<(u8, u64)> {
        let to_request = |(replica, payload)| match payload {
            Payload::Request(request, _) => Some((replica, request.number.0)),
            _ => None,
        };
        self.sent.drain(..).filter_map(to_request).collect()
    }

    fn take_receivers(&mut self) -> Vec<u8> {
        self.sent.drain(..).map(|(replica, _)| replica).collect()
    }

    fn get_error(&self, id: CallId) -> CallError {
        self.results[&id].clone().unwrap_err()
    }
}

fn create_registered(nonce: RegistrationNonce, session: SessionId) -> Payload {
    Payload::Registered(Registered {
        nonce,
        session,
        session_timeout_ms: SESSION_TIMEOUT.as_millis() as u64,
        max_request_bytes: MAX_REQUEST_BYTES as u32,
        max_requests_in_flight: WINDOW,
    })
}

#[test]
fn window_advances_with_cumulative_acknowledgement() {
    let (mut fixture, calls) = Fixture::with_requests(7, 1);
    assert_eq!(fixture.take_requests(), [(0, 1), (0, 2), (0, 3), (0, 4)]);
    fixture.deliver_reply(1, 2);
    assert_eq!(fixture.results[&calls[1]], Ok(Reply::new(OpNumber(102), "reply")));
    assert_eq!(fixture.take_requests(), []);
    fixture.deliver_reply(1, 1);
    let Payload::Request(request, _) = &fixture.sent[0].1 else { panic!("expected a request") };
    assert_eq!(request.acknowledged, RequestNumber(2));
    assert_eq!(fixture.take_requests(), [(0, 5), (0, 6)]);
}

#[test]
fn client_leaves_a_silent_entry_point_only_for_a_replica_that_has_a_primary() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    for spare_entry_points in [None, Some(0b000), Some(0b000), Some(0b111)] {
        fixture.sent.clear();
        fixture.probed.clear();
        fixture.advance_to_deadline();
        assert!([0, 1, 2].iter().all(|replica| fixture.probed.contains(replica)));
        assert_eq!(fixture.take_requests(), [(0, 1)]);
        spare_entry_points.inspect(|&mask| fixture.deliver_notification(2, 1, mask));
    }
    fixture.advance_to_deadline();
    assert_eq!(fixture.take_requests(), [(2, 1)]);
}

#[test]
fn client_stays_with_a_slow_entry_point_that_answers_probes() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    let entry_points = [(); 8].map(|()| {
        fixture.advance_to_deadline();
        (0..3).for_each(|replica| fixture.deliver_notification(replica, 1, 0b111));
        fixture.client.get_entry_point() == ReplicaId(0)
    });
    assert_eq!(entry_points, [true, true, true, true, true, true, true, false]);
}

#[test]
fn lost_request_is_resent_with_its_successors_unless_an_earlier_entry_point_reports_it() {
    let (mut fixture, _) = Fixture::with_requests(3, 1);
    fixture.sent.clear();
    let rejection = Rejection { reason: RejectionReason::Lost, session: SESSION, id: 1 };
    fixture.deliver_from(1, 1, Payload::Rejection(rejection));
    fixture.deliver_rejection(1, RejectionReason::Lost, 2);
    fixture.advance_to_deadline();
    assert!(fixture.now - Instant(0) < ClientConfig::default().retry_timeout);
    assert!(matches!(fixture.sent[0].1, Payload::Request(request, _) if request.retry_count == 1));
    assert_eq!(fixture.take_requests(), [(0, 2), (0, 3)]);
}

#[test]
fn request_that_is_lost_again_is_resent_with_its_predecessors() {
    let (mut fixture, _) = Fixture::with_requests(3, 1);
    for expected_requests in [&[(0, 2), (0, 3)][..], &[(0, 1), (0, 2), (0, 3)]] {
        fixture.sent.clear();
        fixture.deliver_rejection(1, RejectionReason::Lost, 2);
        fixture.advance_to_deadline();
        assert_eq!(fixture.take_requests(), expected_requests);
    }
}

#[test]
fn byte_limits_delay_and_refuse_calls() {
    let config =
        ClientConfig { max_in_flight_bytes: 1000, max_pending_bytes: 3000, ..Default::default() };
    let mut fixture = Fixture::new(config, 1);
    fixture.submit_request(1000);
    fixture.submit_request(1000);
    let result = fixture.client.submit(fixture.now, Body::new(vec![0; 1000]), Instant(u64::MAX));
    assert_eq!(result, Err(CallError::QueueFull { limit: 3000 }));
    fixture.respond_to_registration(1, SESSION);
    assert_eq!(fixture.take_requests(), [(0, 1)]);
    fixture.deliver_reply(1, 1);
    assert_eq!(fixture.take_requests(), [(0, 2)]);
    assert!(fixture.client.has_capacity(1000));
}

#[test]
fn oversized_request_takes_no_number() {
    let (mut fixture, calls) = Fixture::with_requests(1, MAX_REQUEST_BYTES + 1);
    let (size, limit) = (MAX_REQUEST_BYTES + 1, MAX_REQUEST_BYTES);
    assert_eq!(fixture.get_error(calls[0]), CallError::RequestTooLarge { size, limit });
    fixture.submit_request(MAX_REQUEST_BYTES);
    assert_eq!(fixture.take_requests(), [(0, 1)]);
}

#[test]
fn c1_lost_reply_is_requested_again_despite_later_replies() {
    let (mut fixture, calls) = Fixture::with_requests(2, 1);
    let retry_time = fixture.client.get_next_deadline();
    fixture.sent.clear();
    fixture.deliver_reply(1, 2);
    assert_eq!(fixture.client.get_next_deadline(), retry_time);
    fixture.advance_to_deadline();
    assert_eq!(fixture.take_requests(), [(0, 1)]);
    fixture.deliver_reply(2, 1);
    fixture.deliver_reply(2, 1);
    assert!(fixture.results[&calls[0]].is_ok());
    assert_eq!(fixture.client.get_next_deadline(), None);
}

#[test]
fn c2_new_entry_point_and_new_connection_resend_in_order_once() {
    let (mut fixture, _) = Fixture::with_requests(3, 1);
    fixture.deliver_reply(1, 1);
    fixture.sent.clear();
    fixture.deliver_notification(1, 2, 0b111);
    assert_eq!(fixture.take_requests(), [], "the entry point resends in a new view");
    fixture.deliver_notification(1, 3, 0b010);
    fixture.deliver_notification(2, 3, 0b010);
    fixture.deliver_notification(0, 2, 0b111);
    assert_eq!(fixture.take_requests(), [(1, 2), (1, 3)]);
    fixture.client.handle_connected(fixture.now, ReplicaId(0));
    fixture.client.handle_connected(fixture.now, ReplicaId(1));
    fixture.drain_actions();
    fixture.respond_to_registration(3, SESSION);
    assert_eq!(fixture.take_requests(), [(1, 2), (1, 3)]);
}

#[test]
fn c3_registration_keeps_its_nonce_and_finds_a_working_replica() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.submit_request(1);
    let nonce = fixture.get_last_nonce();
    fixture.sent.clear();
    fixture.advance_to_deadline();
    assert_eq!(fixture.get_last_nonce(), nonce);
    fixture.deliver_notification(2, 3, 0b111);
    fixture.advance_to_deadline();
    assert_eq!(fixture.get_last_nonce(), nonce);
    assert_eq!(fixture.take_receivers(), [0, 2]);
    fixture.deliver_from_entry_point(3, create_registered(nonce, SESSION));
    assert_eq!(fixture.take_requests().last(), Some(&(2, 1)));
}

#[test]
fn c4_idle_session_is_replaced_before_sending() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    fixture.deliver_reply(1, 1);
    fixture.sent.clear();
    fixture.now = fixture.now + SESSION_TIMEOUT / 2;
    fixture.submit_request(1);
    assert!(matches!(fixture.sent[..], [(0, Payload::CloseSession(_)), (0, Payload::Register(_))]));
    fixture.respond_to_registration(1, SessionId(9));
    assert_eq!(fixture.take_requests(), [(0, 1)]);
}

#[test]
fn session_is_replaced_after_a_pause_with_an_unread_reply() {
    for is_reply_read_first in [true, false] {
        let (mut fixture, _) = Fixture::with_requests(1, 1);
        fixture.sent.clear();
        fixture.now = fixture.now + SESSION_TIMEOUT;
        if is_reply_read_first {
            fixture.deliver_reply(1, 1);
        }
        fixture.submit_request(1);
        fixture.deliver_reply(1, 1);
        assert!(matches!(
            fixture.sent[..],
            [(0, Payload::CloseSession(_)), (0, Payload::Register(_))]
        ));
    }
}

#[test]
fn session_whose_registration_was_slow_is_replaced_only_once() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.client.submit(fixture.now, Body::new("request"), Instant(u64::MAX)).unwrap();
    fixture.drain_actions();
    for session in [SESSION, SessionId(9)] {
        assert!(matches!(fixture.sent.last(), Some((0, Payload::Register(_)))));
        fixture.now = fixture.now + SESSION_TIMEOUT;
        fixture.respond_to_registration(1, session);
    }
    assert_eq!(fixture.take_requests(), [(0, 1)]);
}

#[test]
fn idle_session_is_replaced_after_a_replica_announces_a_lower_timeout() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    fixture.deliver_reply(1, 1);
    let (echo, entry_points, primary, is_backlogged, reserved) = Default::default();
    let session_timeout_ms = 2_000;
    let notification = ViewNotification {
        echo,
        entry_points,
        primary,
        is_backlogged,
        has_spare_capacity: false,
        reserved,
        session_timeout_ms,
    };
    fixture.deliver_from(1, 1, Payload::ViewNotification(notification));
    fixture.sent.clear();
    fixture.now = fixture.now + Duration::from_secs(1);
    fixture.submit_request(1);
    assert!(matches!(fixture.sent[..], [(0, Payload::CloseSession(_)), (0, Payload::Register(_))]));
}

#[test]
fn client_with_a_large_request_leaves_an_entry_point_that_stays_silent() {
    let (mut fixture, _) = Fixture::with_requests(1, MAX_REQUEST_BYTES);
    fixture.sent.clear();
    // The second report is the first one of another silence.
    for (delay_ms, expected_requests) in [(600, &[][..]), (600, &[]), (250, &[(2, 1)])] {
        fixture.now = fixture.now + Duration::from_millis(delay_ms);
        fixture.client.handle_silence(fixture.now, ReplicaId(0));
        fixture.deliver_notification(2, 1, 0b111);
        assert_eq!(fixture.take_requests(), expected_requests);
    }
}

#[test]
fn c4_expiry_fails_only_sent_requests_and_never_resends_them() {
    for (reason, expected) in [
        (RejectionReason::SessionExpired, CallError::SessionExpired),
        (RejectionReason::LimitExceeded, CallError::LimitsChanged),
    ] {
        let (mut fixture, calls) = Fixture::with_requests(5, 1);
        fixture.deliver_rejection(1, reason, 1);
        assert_eq!(expected.get_execution(), Execution::Unknown);
        assert!(calls[..4].iter().all(|&id| fixture.get_error(id) == expected));
        fixture.respond_to_registration(1, SessionId(9));
        assert_eq!(fixture.take_requests(), [(0, 1)]);
        fixture.deliver_reply(1, 1);
        assert!(!fixture.results.contains_key(&calls[4]), "the reply is for the old session");
    }
}

#[test]
fn rejection_from_deposed_primary_is_ignored() {
    let (mut fixture, _) = Fixture::with_requests(2, 1);
    fixture.deliver_reply(2, 1);
    fixture.deliver_rejection(1, RejectionReason::SessionExpired, 2);
    assert_eq!(fixture.client.get_session(), Some(SESSION));
}

#[test]
fn c5_client_returns_from_a_silent_higher_view() {
    let (mut fixture, calls) = Fixture::with_requests(1, 1);
    fixture.deliver_notification(2, 9, 0b100);
    assert_eq!(fixture.take_requests(), [(0, 1), (2, 1)]);
    fixture.advance_to_deadline();
    fixture.deliver_notification(0, 1, 0b011);
    fixture.sent.clear();
    fixture.advance_to_deadline();
    assert_eq!(fixture.take_requests(), [(0, 1)]);
    fixture.deliver_reply(1, 1);
    assert!(fixture.results[&calls[0]].is_ok());
}

#[test]
fn c6_cancelled_request_keeps_its_number_only_if_sent() {
    let (mut fixture, calls) = Fixture::with_requests(6, 1);
    fixture.sent.clear();
    fixture.client.cancel(fixture.now, calls[0]);
    fixture.client.cancel(fixture.now, calls[4]);
    fixture.deliver_notification(1, 2, 0b010);
    assert_eq!(fixture.get_error(calls[0]).get_execution(), Execution::Unknown);
    assert_eq!(fixture.get_error(calls[4]).get_execution(), Execution::NotExecuted);
    assert_eq!(fixture.take_requests(), [(1, 1), (1, 2), (1, 3), (1, 4)]);
    (1..=5).for_each(|number| fixture.deliver_reply(2, number));
    assert_eq!(fixture.results[&calls[5]].as_ref().unwrap().op, OpNumber(105));
    assert_eq!(fixture.client.get_next_deadline(), None);
}

#[test]
fn c6_close_completes_every_call_and_ends_the_session() {
    let (mut fixture, calls) = Fixture::with_requests(5, 1);
    let read = fixture.start_read(ReadTarget::Any);
    fixture.sent.clear();
    fixture.client.close(fixture.now);
    fixture.drain_actions();
    assert!(matches!(fixture.sent[..], [(0, Payload::CloseSession(_))]));
    assert_eq!(fixture.get_error(calls[0]), CallError::Closed { execution: Execution::Unknown });
    let not_executed = CallError::Closed { execution: Execution::NotExecuted };
    assert_eq!(fixture.get_error(calls[4]), not_executed);
    assert_eq!(fixture.get_error(read), not_executed);
    assert_eq!(fixture.client.submit(fixture.now, Body::new(""), Instant(1)), Err(not_executed));
    assert_eq!(fixture.client.get_next_deadline(), None);
}

#[test]
fn c7_second_session_of_one_nonce_is_closed_unused() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.submit_request(1);
    let nonce = fixture.get_last_nonce();
    fixture.respond_to_registration(1, SESSION);
    fixture.sent.clear();
    fixture.deliver_from_entry_point(1, create_registered(nonce, SessionId(9)));
    let session = SessionId(9);
    assert_eq!(fixture.sent, [(0, Payload::CloseSession(message::CloseSession { session }))]);
    assert_eq!(fixture.client.get_session(), Some(SESSION));
}

#[test]
fn timeout_is_certain_only_for_unsent_requests_and_leaves_the_session_usable() {
    let (mut fixture, calls) = Fixture::with_requests(5, 1);
    fixture.deliver_rejection(1, RejectionReason::LogFull, 1);
    fixture.advance_until_complete(calls[4]);
    assert_eq!(fixture.now, Instant(0) + CALL_TIMEOUT);
    let (execution, last_rejection) = (Execution::Unknown, Some(RejectionReason::LogFull));
    assert_eq!(fixture.get_error(calls[0]), CallError::Timeout { execution, last_rejection });
    assert_eq!(fixture.get_error(calls[4]).get_execution(), Execution::NotExecuted);
    let next_call = fixture.submit_request(1);
    (1..=5).for_each(|number| fixture.deliver_reply(1, number));
    assert!(fixture.results[&next_call].is_ok());
}

#[test]
fn request_is_not_numbered_while_no_replica_is_connected() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    fixture.deliver_reply(1, 1);
    (0..3).for_each(|id| fixture.client.handle_disconnected(fixture.now, ReplicaId(id)));
    let call = fixture.submit_request(1);
    fixture.advance_until_complete(call);
    assert_eq!(fixture.get_error(call).get_execution(), Execution::NotExecuted);
}

/// Returns a client with one answered request in view 5, whose connections have all been replaced since.
fn create_reconnected_fixture() -> (Fixture, RegistrationNonce) {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.submit_request(1);
    let nonce = fixture.get_last_nonce();
    fixture.respond_to_registration(5, SESSION);
    fixture.deliver_reply(5, 1);
    (0..3).for_each(|id| fixture.client.handle_connected(fixture.now, ReplicaId(id)));
    fixture.sent.clear();
    (fixture, nonce)
}

#[test]
fn new_connection_gets_requests_only_after_it_has_confirmed_the_session() {
    let (mut fixture, nonce) = create_reconnected_fixture();
    let call = fixture.submit_request(1);
    fixture.advance_to_deadline();
    let register = Payload::Register(message::Register { nonce, previous_session: SessionId(0) });
    assert_eq!(fixture.sent, [(0, register.clone()), (0, register)]);

    fixture.respond_to_registration(1, SESSION);
    assert_eq!(fixture.take_requests(), [(0, 2)]);
    // The view of the first reply no longer makes a rejection stale.
    fixture.deliver_rejection(1, RejectionReason::SessionExpired, 2);
    assert_eq!(fixture.get_error(call), CallError::SessionExpired);
}

#[test]
fn session_that_a_new_connection_does_not_confirm_is_never_named_again() {
    let (mut fixture, _) = create_reconnected_fixture();
    let call = fixture.submit_request(1);
    fixture.respond_to_registration(1, SessionId(3));
    let [(_, Payload::CloseSession(close)), (_, Payload::Register(register))] = fixture.sent[..]
    else {
        panic!("expected CloseSession and Register, got {:?}", fixture.sent)
    };
    assert_eq!((close.session, register.previous_session), (SessionId(3), SessionId(3)));

    fixture.respond_to_registration(1, SessionId(5));
    assert_eq!(fixture.take_requests(), [(0, 1)]);
    assert!(!fixture.results.contains_key(&call));
}

#[test]
fn close_on_a_new_connection_ends_the_session_of_its_nonce() {
    let (mut fixture, _) = create_reconnected_fixture();
    fixture.client.close(fixture.now);
    fixture.drain_actions();
    assert!(matches!(fixture.sent[..], [(_, Payload::Register(_))]), "{:?}", fixture.sent);
    fixture.respond_to_registration(1, SessionId(3));
    let close = Payload::CloseSession(message::CloseSession { session: SessionId(3) });
    assert_eq!(fixture.sent, [(0, close)]);
}

#[test]
fn reply_confirms_the_connections_that_preceded_its_request() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    fixture.client.handle_connected(fixture.now, ReplicaId(1));
    fixture.client.handle_connected(fixture.now, ReplicaId(2));
    fixture.submit_request(1);
    fixture.deliver_reply(1, 2);
    fixture.sent.clear();
    fixture.client.handle_disconnected(fixture.now, ReplicaId(0));
    fixture.drain_actions();
    assert!(matches!(fixture.sent[..], [(_, Payload::Request(..))]), "{:?}", fixture.sent);
}

#[test]
fn unavailable_reply_means_executed() {
    let (mut fixture, calls) = Fixture::with_requests(5, 1);
    fixture.sent.clear();
    fixture.deliver_unavailable(1, &[fixture.checksums[&1]; 3]);
    assert_eq!(fixture.get_error(calls[0]).get_execution(), Execution::Executed);
    assert_eq!(fixture.take_requests(), [(0, 5)]);
}

#[test]
fn unavailable_reply_after_requests_of_a_clone_does_not_mean_executed() {
    for (executed_count, first_checksum_change) in [(1, 1), (3, 1), (9, 0)] {
        let (mut fixture, calls) = Fixture::with_requests(3, 1);
        let mut checksums = vec![fixture.checksums[&1]; executed_count];
        checksums[0] ^= first_checksum_change;
        fixture.deliver_unavailable(1, &checksums);
        let expected = CallError::SessionConflict { execution: Execution::Unknown };
        assert!(calls.iter().all(|&call| fixture.get_error(call) == expected));
    }
}

#[test]
fn reply_to_another_request_ends_the_session() {
    let (mut fixture, calls) = Fixture::with_requests(5, 1);
    fixture.checksums.insert(2, 12_345);
    fixture.deliver_reply(1, 2);
    let executions = calls[..4].iter().map(|&call| match fixture.get_error(call) {
        CallError::SessionConflict { execution } => execution,
        error => panic!("expected a conflict, got: {error}"),
    });
    let (unknown, not_executed) = (Execution::Unknown, Execution::NotExecuted);
    assert!(executions.eq([unknown, not_executed, unknown, unknown]));
    let Some((_, Payload::Register(register))) = fixture.sent.last() else { panic!("no Register") };
    assert_eq!(register.previous_session, SESSION);
    fixture.respond_to_registration(1, SessionId(8));
    assert_eq!(fixture.take_requests(), [(0, 1)]);
}

#[test]
fn large_requests_are_all_resent_only_after_a_confirmed_loss() {
    let (mut fixture, _) = Fixture::with_requests(3, 200 << 10);
    fixture.sent.clear();
    for _ in 0..2 {
        // While the probes are unanswered, the request may be queued ahead of them.
        (0..3).for_each(|_| fixture.advance_to_deadline());
        assert_eq!(fixture.take_requests(), []);
        fixture.deliver_notification(0, 1, 0b111);
        fixture.advance_to_deadline();
        assert_eq!(fixture.take_requests(), [(0, 1)]);
    }
    fixture.deliver_reply(1, 1);
    assert_eq!(fixture.take_requests(), []);
    fixture.advance_to_deadline();
    assert_eq!(fixture.take_requests(), [(0, 2), (0, 3)]);
}

#[test]
fn overload_pauses_and_shrinks_the_window() {
    let (mut fixture, _) = Fixture::with_requests(4, 40 << 10);
    fixture.sent.clear();
    fixture.deliver_rejection(1, RejectionReason::Overloaded, 2);
    fixture.deliver_reply(1, 1);
    assert_eq!(fixture.take_requests(), []);
    fixture.advance_to_deadline();
    assert!(fixture.now - Instant(0) < ClientConfig::default().retry_timeout);
    assert_eq!(fixture.take_requests(), [(0, 2), (0, 3)]);
}

#[test]
fn large_request_waits_for_its_grant_and_the_unused_part_is_released() {
    let (mut fixture, _) = Fixture::with_requests(1, 1);
    fixture.deliver_reply(1, 1);
    fixture.sent.clear();
    fixture.grants_credit = false;
    fixture.submit_request(10_000);
    let [(0, Payload::CreditRequest(request))] = fixture.sent[..] else { panic!("no request") };
    assert_eq!(request.min_bytes, 10_128);
    fixture.sent.clear();
    fixture.advance_to_deadline();
    let [(0, Payload::CreditRequest(repeated))] = fixture.sent[..] else { panic!("no request") };
    assert_eq!(CreditRequest { timeout_us: request.timeout_us, ..repeated }, request);
    assert!(repeated.timeout_us < request.timeout_us);
    fixture.sent.clear();

    let grant = Credit { id: request.id, granted_bytes: 20_000, ..Credit::DEFAULT };
    let release = Payload::CreditRequest(CreditRequest::create_release(request.id));
    fixture.deliver_from(1, 1, Payload::Credit(grant));
    assert_eq!(std::mem::take(&mut fixture.sent), [(1, release.clone())]);
    fixture.deliver_from(0, 1, Payload::Credit(grant));
    assert_eq!(fixture.sent.last(), Some(&(0, release)));
    assert_eq!(fixture.take_requests(), [(0, 2)]);
}

/// Known bug: equal requests of two runs of a memory image are equal messages, so only one executes.
#[test]
#[should_panic(expected = "both calls succeed with one execution")]
fn clone_takes_no_reply_to_an_equal_request_of_the_original() {
    let (mut fixture, _) = Fixture::with_requests(1, 8);
    fixture.deliver_reply(1, 1);
    let image = fixture.client.clone();
    let call = fixture.submit_request(8);
    let reply = fixture.create_reply(2);
    fixture.deliver_from_entry_point(1, reply.clone());
    let first_result = fixture.results.remove(&call).unwrap();
    assert!(first_result.is_ok());

    fixture.client = image;
    let call = fixture.submit_request(8);
    fixture.deliver_from_entry_point(1, reply);
    let result = fixture.results.get(&call);
    assert_ne!(result, Some(&first_result), "both calls succeed with one execution");
}

#[test]
fn read_moves_between_replicas_unless_one_is_chosen() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    let id = fixture.start_read(ReadTarget::Any);
    let Some(&(_, Payload::Read(message::Read { read_id }, _))) = fixture.sent.last() else {
        panic!("no Read")
    };
    let reason = RejectionReason::ReadUnavailable;
    let rejection = Rejection { reason, session: SessionId(0), id: read_id };
    fixture.deliver_from(0, 1, Payload::Rejection(rejection));
    fixture.advance_to_deadline();
    fixture.advance_to_deadline();
    fixture.client.handle_disconnected(fixture.now, ReplicaId(2));
    fixture.client.handle_connected(fixture.now, ReplicaId(2));
    fixture.drain_actions();
    assert_eq!(fixture.take_receivers(), [0, 1, 2, 0]);
    let reply = message::ReadReply::new(read_id, OpNumber(5), Default::default());
    fixture.deliver_from(2, 2, Payload::ReadReply(reply, Body::new("value")));
    assert_eq!(fixture.results[&id], Ok(Reply::new(OpNumber(5), "value")));

    let id = fixture.start_read(ReadTarget::Replica(ReplicaId(2)));
    fixture.advance_until_complete(id);
    assert!(fixture.take_receivers().iter().all(|&replica| replica == 2));
    assert_eq!(fixture.get_error(id).get_execution(), Execution::NotExecuted);
}

#[test]
fn linearizable_read_that_expired_in_a_queue_is_repeated() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    let id = fixture.start_read(ReadTarget::Any);
    let Some(&(_, Payload::Read(message::Read { read_id }, _))) = fixture.sent.last() else {
        panic!("no Read")
    };
    let reason = RejectionReason::OpNotReached;
    let rejection = Rejection { reason, session: SessionId(0), id: read_id };
    fixture.deliver_from(0, 1, Payload::Rejection(rejection));
    fixture.advance_to_deadline();
    assert!(!fixture.results.contains_key(&id));
    assert!(fixture.now - Instant(0) < ClientConfig::default().retry_timeout);
    assert_eq!(fixture.take_receivers(), [0, 1]);
}

#[test]
fn read_is_not_repeated_while_its_replica_reports_progress() {
    let cases = [
        (RejectionReason::AnswerInTransit, false, CALL_TIMEOUT * 3 / 4),
        (
            RejectionReason::AnswerInTransit,
            true,
            CALL_TIMEOUT * 3 / 4 + ANNOUNCED_RESPONSE_TIMEOUT - PROGRESS_TIMEOUT,
        ),
        (RejectionReason::ReadRunning, true, CALL_TIMEOUT / 2),
    ];
    for (reason, names_read, expected_delay) in cases {
        let mut fixture = Fixture::new(ClientConfig::default(), 1);
        fixture.start_read(ReadTarget::Any);
        let Some((_, Payload::Read(message::Read { read_id }, _))) = fixture.sent.pop() else {
            panic!("no Read")
        };
        while fixture.sent.is_empty() {
            if fixture.now - Instant(0) < CALL_TIMEOUT * 3 / 4 {
                fixture.deliver_rejection(1, reason, if names_read { read_id } else { 0 });
            }
            fixture.advance_to_deadline();
        }
        let delay = fixture.now - Instant(0);
        let expected_delays = expected_delay..expected_delay + 2 * PROGRESS_TIMEOUT;
        assert!(expected_delays.contains(&delay), "{reason:?}: repeated after {delay:?}");
    }
}

#[test]
fn announced_read_moves_to_another_replica_only_if_neither_acks_nor_data_arrive() {
    for is_data_arriving in [false, true] {
        let mut fixture = Fixture::new(ClientConfig::default(), 1);
        fixture.start_read(ReadTarget::Any);
        let Some((_, Payload::Read(message::Read { read_id }, _))) = fixture.sent.pop() else {
            panic!("no Read")
        };
        fixture.deliver_rejection(1, RejectionReason::AnswerInTransit, read_id);
        while fixture.now - Instant(0) < PROGRESS_TIMEOUT {
            fixture.advance_to_deadline();
            if is_data_arriving {
                fixture.client.handle_data_in_transit(fixture.now, ReplicaId(0));
            }
            fixture.client.handle_silence(fixture.now, ReplicaId(0));
        }
        assert_eq!(fixture.sent.is_empty(), is_data_arriving);
        assert_eq!(
            fixture.client.context.silence.is_silent(fixture.now, ReplicaId(0)),
            !is_data_arriving
        );
        fixture.client.handle_data_in_transit(fixture.now, ReplicaId(0));
        assert!(!fixture.client.context.silence.is_silent(fixture.now, ReplicaId(0)));
    }
}

#[test]
fn first_attempt_of_a_read_skips_silent_replicas_unless_all_are_silent() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.now = fixture.now + Duration::from_secs(1);
    for (silent_replica, expected_receiver) in [(0, 1), (1, 2), (2, 0)] {
        fixture.client.handle_silence(fixture.now, ReplicaId(silent_replica));
        fixture.start_read(ReadTarget::Any);
        assert_eq!(fixture.take_receivers(), [expected_receiver]);
    }
}

#[test]
fn reader_dials_all_replicas_after_two_have_not_answered() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    // The initial probe round ends, and the next is not due.
    for _ in 0..5 {
        fixture.now = fixture.now + Duration::from_secs(2);
        fixture.client.handle_time(fixture.now);
    }
    fixture.start_read(ReadTarget::Any);
    while fixture.sent.len() < 3 {
        assert!(fixture.client.find_required_replicas().is_some());
        fixture.advance_to_deadline();
    }
    assert_eq!(fixture.client.find_required_replicas(), None);
}

#[test]
fn repeated_read_follows_a_new_entry_point_at_once() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.start_read(ReadTarget::Any);
    fixture.advance_to_deadline();
    fixture.deliver_notification(2, 3, 0b100);
    assert_eq!(fixture.take_receivers(), [0, 1, 2]);
}

#[test]
fn polls_and_requests_do_not_take_capacity_from_each_other() {
    let mut fixture =
        Fixture::new(ClientConfig { max_pending_bytes: 1000, ..Default::default() }, 1);
    let start_poll = |fixture: &mut Fixture| {
        fixture.client.start_poll(fixture.now, SUBSCRIPTION, Body::new(Vec::new()))
    };
    start_poll(&mut fixture).unwrap();
    assert!(fixture.client.has_capacity(2000));
    fixture.submit_request(2000);
    assert!(!fixture.client.has_capacity(0));
    let poll_count = 1 + (0..100).take_while(|_| start_poll(&mut fixture).is_ok()).count();
    assert_eq!(poll_count, 1000 / message::HEADER_SIZE);
}

#[test]
fn stale_reads_take_capacity_and_subscriptions_do_not() {
    let mut fixture =
        Fixture::new(ClientConfig { max_pending_bytes: 1000, ..Default::default() }, 1);
    let request = PollRequest { kind: PollKind::StaleRead, ..SUBSCRIPTION };
    let (now, query) = (fixture.now, Body::new(Vec::new()));
    while fixture.client.start_poll(now, request, query.clone()).is_ok() {}
    assert!(fixture.client.has_capacity(2000));
    let request = PollRequest { is_subscription: false, ..request };
    while fixture.client.start_poll(now, request, query.clone()).is_ok() {}
    assert!(!fixture.client.has_capacity(0));
}

#[test]
fn read_window_is_per_target() {
    let mut fixture =
        Fixture::new(ClientConfig { max_reads_in_flight: 1, ..Default::default() }, 1);
    let first = fixture.start_read(ReadTarget::Replica(ReplicaId(2)));
    fixture.start_read(ReadTarget::Replica(ReplicaId(2)));
    fixture.start_read(ReadTarget::Any);
    assert_eq!(fixture.take_receivers(), [2, 0]);
    fixture.client.cancel(fixture.now, first);
    fixture.drain_actions();
    assert_eq!(fixture.take_receivers(), [2]);
    let replica = ReplicaId(3);
    let result = fixture.client.query_status(fixture.now, replica, Instant(1));
    assert_eq!(result, Err(CallError::UnknownReplica { replica, epoch: Epoch(0) }));
}

/// A model cluster behind a network that loses, duplicates and reorders messages. Only the primary of
/// the current view responds, and only probes reveal which one that is.
#[test]
fn requests_execute_once_in_order_on_an_unreliable_network() {
    for seed in 0..200 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let config = ClientConfig { max_retry_bytes: rng.usize(..1000), ..Default::default() };
        let mut fixture = Fixture::new(config, seed.into());
        for size in 0..30 {
            fixture
                .client
                .submit(fixture.now, Body::new(vec![0; size]), Instant(u64::MAX))
                .unwrap();
        }
        fixture.drain_actions();
        let (mut view, mut executed_sizes) = (1, Vec::new());
        while fixture.results.len() < 30 {
            assert!(fixture.now - Instant(0) < Duration::from_secs(600), "seed {seed} is stuck");
            if fixture.sent.is_empty() {
                view += u32::from(rng.u8(..10) == 0);
                fixture.advance_to_deadline();
                let primary = ((view - 1) % 3) as u8;
                if std::mem::take(&mut fixture.probed).contains(&primary) && rng.u8(..5) != 0 {
                    fixture.deliver_notification(primary, view, 0b111);
                }
                continue;
            }
            let index = rng.usize(..fixture.sent.len());
            let is_duplicated = rng.u8(..10) == 0;
            let (receiver, payload) = if is_duplicated {
                fixture.sent[index].clone()
            } else {
                fixture.sent.remove(index)
            };
            if u32::from(receiver) != (view - 1) % 3 || rng.u8(..5) == 0 {
                continue;
            }
            let response = match payload {
                Payload::Register(register) => create_registered(register.nonce, SESSION),
                Payload::Request(request, body) => {
                    assert!(request.number.count_since(request.acknowledged) <= WINDOW.into());
                    let RequestNumber(number) = request.number;
                    match number.cmp(&(executed_sizes.len() as u64 + 1)) {
                        std::cmp::Ordering::Greater => continue,
                        std::cmp::Ordering::Equal if rng.u8(..5) == 0 => {
                            fixture.deliver_rejection(view, RejectionReason::Overloaded, number);
                            continue;
                        }
                        std::cmp::Ordering::Equal => executed_sizes.push(body.get_bytes().len()),
                        std::cmp::Ordering::Less => {}
                    }
                    fixture.create_reply(number)
                }
                payload => panic!("unexpected {payload:?}"),
            };
            if rng.u8(..5) != 0 {
                fixture.deliver_from_entry_point(view, response);
            }
        }
        assert_eq!(executed_sizes, Vec::from_iter(0..30));
        assert!(fixture.results.values().all(Result::is_ok));
    }
}

#[test]
fn unanswered_operator_command_is_sent_once_and_has_an_unknown_outcome() {
    let endings: [fn(&mut Fixture, CallId); 4] = [
        |fixture, id| fixture.advance_until_complete(id),
        |fixture, id| fixture.client.cancel(fixture.now, id),
        |fixture, _| fixture.client.close(fixture.now),
        |fixture, _| {
            let body = Body::new(Membership::new(Epoch(1), vec![0; 2]).unwrap().encode());
            fixture.deliver_from(0, 1, Payload::MembershipNotification(message::NoFields {}, body));
        },
    ];
    for end_call in endings {
        for (sent_count, expected) in [(0, Execution::NotExecuted), (1, Execution::Unknown)] {
            let mut fixture = Fixture::new(ClientConfig::default(), 1);
            let (now, replica, command) = (fixture.now, ReplicaId(2), Body::new("command"));
            if sent_count == 0 {
                fixture.client.handle_disconnected(now, replica);
            }
            let id =
                fixture.client.send_operator_command(now, replica, command, now + CALL_TIMEOUT);
            let id = id.unwrap();
            end_call(&mut fixture, id);
            fixture.drain_actions();
            assert_eq!(fixture.get_error(id).get_execution(), expected);
            assert_eq!(fixture.sent.len(), sent_count);
        }
    }
}

#[test]
fn client_leaves_an_entry_point_whose_transfer_progresses_too_slowly() {
    let (mut fixture, _) = Fixture::with_requests(1, 10);
    fixture.take_requests();
    let deadline = fixture.now + Duration::from_secs(12);
    while fixture.take_requests().iter().all(|&(replica, _)| replica == 0) {
        assert!(fixture.now < deadline, "replica 0 is still the entry point after 12 s");
        fixture.client.handle_request_in_transit(fixture.now, ReplicaId(0));
        fixture.advance_to_deadline();
        fixture.deliver_notification(1, 1, 0b111);
    }
}

#[test]
fn transfer_that_is_slow_at_every_entry_point_gets_enough_time_to_finish() {
    const TRANSFER_DURATION: Duration = Duration::from_secs(100);
    let (mut fixture, _) = Fixture::with_requests(1, 10);
    let (mut start_time, mut change_count) = (fixture.now, 0);
    while fixture.now - start_time < TRANSFER_DURATION {
        let entry_point = fixture.client.get_entry_point();
        // The transport reports progress every 50 ms.
        fixture.now = fixture.now + Duration::from_millis(50);
        fixture.client.handle_request_in_transit(fixture.now, entry_point);
        fixture.client.handle_time(fixture.now);
        // A probe waits behind a transfer, and replica 0 never finishes the first.
        for replica in [1, 2].into_iter().filter(|&replica| replica != entry_point.0) {
            fixture.deliver_notification(replica, 1, 0b111);
        }
        if fixture.client.get_entry_point() != entry_point {
            (start_time, change_count) = (fixture.now, change_count + 1);
            assert!(change_count <= 2, "the transfer restarted {change_count} times");
        }
    }
}

#[test]
fn transfer_in_progress_postpones_retries_and_new_requests_until_it_stops() {
    let (mut fixture, _) = Fixture::with_requests(1, 10);
    fixture.take_requests();
    for _ in 0..20 {
        fixture.client.handle_request_in_transit(fixture.now, ReplicaId(0));
        fixture.advance_to_deadline();
        fixture.deliver_notification(1, 1, 0b111);
    }
    fixture.submit_request(10);
    assert_eq!(fixture.take_requests(), []);

    (0..4).for_each(|_| fixture.advance_to_deadline());
    assert_eq!(fixture.take_requests()[..2], [(0, 1), (0, 2)]);
}

/// Rejects the last read at its receiver.
fn reject_last_read(fixture: &mut Fixture) {
    let Some(&(receiver, Payload::Read(read, _))) = fixture.sent.last() else {
        panic!("the last message is no read: {:?}", fixture.sent)
    };
    let (reason, session) = (RejectionReason::ReadUnavailable, SessionId(0));
    let rejection = Rejection { reason, session, id: read.read_id };
    fixture.deliver_from(receiver, 1, Payload::Rejection(rejection));
}

#[test]
fn read_that_was_retried_at_the_crashed_primary_moves_at_the_notification_of_the_next_view() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.deliver_notification(0, 2, 0b111);
    fixture.start_read(ReadTarget::Any);
    reject_last_read(&mut fixture);
    fixture.advance_to_deadline();
    assert_eq!(fixture.take_receivers(), [0, 1]);

    [0, 2].into_iter().for_each(|sender| fixture.deliver_notification(sender, 3, 0b101));

    assert_eq!(fixture.take_receivers(), [0]);
}

#[test]
fn rejected_read_does_not_wait_for_a_replica_that_is_not_recommended() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.deliver_notification(0, 3, 0b101);
    fixture.start_read(ReadTarget::Any);

    reject_last_read(&mut fixture);
    (0..2).for_each(|_| fixture.advance_to_deadline());

    assert_eq!(fixture.take_receivers(), [0, 1, 2]);
    assert!(fixture.now - Instant(0) < ClientConfig::default().retry_timeout);
}
