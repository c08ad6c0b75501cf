//! The attempts of polls.

use vsrlog_format::quorum::{Member, MemberRole};

use super::*;
use crate::poll_router::MIN_ATTEMPT_TIMEOUT;

pub(super) const SUBSCRIPTION: PollRequest = PollRequest {
    kind: PollKind::Entries,
    op: OpNumber(5),
    target: ReadTarget::Any,
    is_subscription: true,
    preferred_replica: None,
    is_broadcast: false,
    timeout: CALL_TIMEOUT,
};

impl Fixture {
    fn start_poll(&mut self, request: PollRequest) -> CallId {
        let id = self.client.start_poll(self.now, request, Body::new(Vec::new())).unwrap();
        self.drain_actions();
        id
    }

    /// Returns the receiver and the `read_id` of the only message that was sent.
    #[track_caller]
    fn take_poll(&mut self) -> (u8, u64) {
        match std::mem::take(&mut self.sent)[..] {
            [(receiver, Payload::RequestEntries(request))] => (receiver, request.read_id),
            ref sent => panic!("sent {sent:?}, expected one RequestEntries"),
        }
    }

    fn deliver_poll_rejection(&mut self, (sender, id): (u8, u64), reason: RejectionReason) {
        self.deliver_from(
            sender,
            1,
            Payload::Rejection(Rejection { reason, session: SessionId(0), id }),
        );
    }

    fn deliver_poll_reply(&mut self, (sender, read_id): (u8, u64)) {
        let reply = ReadReply::new(read_id, SUBSCRIPTION.op, Default::default());
        self.deliver_from(sender, 1, Payload::ReadReply(reply, Body::new("")));
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.client.handle_time(self.now);
        self.drain_actions();
    }

    fn get_poll_status(&mut self, id: CallId) -> PollStatus {
        self.client.get_poll_status(self.now, Some(id), SUBSCRIPTION, Instant(0))
    }
}

fn start_subscription() -> (Fixture, CallId, (u8, u64)) {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    let id = fixture.start_poll(SUBSCRIPTION);
    let attempt = fixture.take_poll();
    assert_eq!(attempt.0, 0);
    (fixture, id, attempt)
}

#[test]
fn poll_moves_only_when_its_replica_is_no_longer_recommended() {
    for (entry_points, expected_receivers) in [(0b110, &[1][..]), (0b101, &[])] {
        let (mut fixture, ..) = start_subscription();
        fixture.deliver_notification(2, 3, entry_points);
        fixture.advance_time(Duration::from_millis(5));
        assert_eq!(fixture.take_receivers(), expected_receivers);
    }
}

#[test]
fn only_a_subscription_prefers_a_recommended_standby_in_its_zone() {
    for (is_subscription, zone, entry_points, is_preferred) in [
        (true, 0, 0b1111, true),
        (false, 0, 0b1111, false),
        (true, 1, 0b1111, false),
        (true, 0, 0b0111, false),
    ] {
        let mut fixture = Fixture::new(ClientConfig::default(), 3);
        fixture.client.set_nearest_replica(fixture.now, None);
        let mut members = Membership::new(Epoch(1), vec![0; 3]).unwrap().get_members().to_vec();
        members.push(Member { id: ReplicaId(3), zone, role: MemberRole::Standby, address: None });
        let body = Body::new(Membership::from_members(Epoch(1), members).unwrap().encode());
        fixture.deliver_from(0, 1, Payload::MembershipNotification(message::NoFields {}, body));
        fixture.deliver_notification(2, 3, entry_points);
        fixture.client.handle_connected(fixture.now, ReplicaId(3));
        fixture.sent.clear();

        let preferred_replica = Some(ReplicaId(0));
        fixture.start_poll(PollRequest { is_subscription, preferred_replica, ..SUBSCRIPTION });

        assert_eq!(fixture.take_poll().0, if is_preferred { 3 } else { 0 });
    }
}

#[test]
fn poll_moves_at_once_when_its_connection_fails() {
    let (mut fixture, ..) = start_subscription();
    fixture.client.handle_disconnected(fixture.now, ReplicaId(0));
    fixture.advance_time(Duration::ZERO);
    assert_eq!(fixture.take_poll().0, 1);
}

#[test]
fn late_reply_completes_a_poll_and_names_its_sender() {
    let (mut fixture, id, first_attempt) = start_subscription();
    fixture.advance_time(MIN_ATTEMPT_TIMEOUT);
    assert_eq!(fixture.take_poll().0, 1);

    fixture.deliver_poll_reply(first_attempt);

    assert!(fixture.results[&id].is_ok());
    let expected = PollResponder { replica: ReplicaId(0), transfer_duration: None };
    assert_eq!(fixture.client.take_poll_responder(id), Some(expected));
}

#[test]
fn transfer_duration_excludes_the_job() {
    for last_report in [RejectionReason::ReadRunning, RejectionReason::AnswerInTransit] {
        let (mut fixture, id, attempt) = start_subscription();
        let report_interval = Duration::from_millis(100);
        for reason in [RejectionReason::ReadRunning; 20].into_iter().chain([last_report]) {
            fixture.deliver_poll_rejection(attempt, reason);
            fixture.advance_time(report_interval);
        }

        fixture.deliver_poll_reply(attempt);

        let responder = fixture.client.take_poll_responder(id).unwrap();
        assert_eq!(responder.transfer_duration, Some(report_interval));
    }
}

#[test]
fn lost_attempt_is_resent_to_the_only_target() {
    let mut fixture = Fixture::new(ClientConfig::default(), 1);
    fixture.start_poll(PollRequest { target: ReadTarget::Replica(ReplicaId(2)), ..SUBSCRIPTION });
    (0..5).for_each(|_| fixture.advance_time(MIN_ATTEMPT_TIMEOUT));
    assert_eq!(fixture.take_receivers(), [2, 2]);
}

#[test]
fn running_job_postpones_the_next_attempt_for_half_of_the_timeout() {
    let (mut fixture, id, attempt) = start_subscription();
    while fixture.sent.is_empty() && fixture.now - Instant(0) < CALL_TIMEOUT {
        fixture.deliver_poll_rejection(attempt, RejectionReason::ReadRunning);
        assert!(fixture.get_poll_status(id).has_progress());
        fixture.advance_time(Duration::from_millis(100));
    }
    assert_eq!((fixture.take_poll().0, fixture.now - Instant(0)), (1, CALL_TIMEOUT / 2));
}

#[test]
fn poll_fails_with_the_lowest_first_op_once_all_members_have_trimmed() {
    let (mut fixture, id, (_, read_id)) = start_subscription();
    for (sender, first_op) in (0..).zip([9, 7, 8].map(OpNumber)) {
        assert!(fixture.results.is_empty());
        fixture.deliver_from(sender, 1, Payload::LogTrimmed(LogTrimmed { read_id, first_op }));
        fixture.advance_time(Duration::ZERO);
    }
    assert_eq!(fixture.take_receivers(), [1, 2]);
    assert_eq!(fixture.results[&id], Err(CallError::Trimmed { first_op: OpNumber(7) }));
}

#[test]
fn op_not_reached_is_no_idle_log_if_the_client_has_seen_the_commit() {
    for has_seen_commit in [false, true] {
        let (mut fixture, id, attempt) = start_subscription();
        if has_seen_commit {
            fixture.start_poll(SUBSCRIPTION);
            let other_attempt = fixture.take_poll();
            fixture.deliver_poll_reply(other_attempt);
        }
        fixture.advance_time(Duration::from_millis(200));

        fixture.deliver_poll_rejection(attempt, RejectionReason::OpNotReached);

        let expected_time = if has_seen_commit { Instant(0) } else { fixture.now };
        assert_eq!(fixture.get_poll_status(id).wait_start_time, expected_time);
        let idle_time =
            fixture.client.context.poll_router.find_idle_time(ReadTarget::Any, SUBSCRIPTION.op + 1);
        assert_eq!(idle_time.is_none(), has_seen_commit);
    }
}

#[test]
fn idle_polls_share_the_window_in_order_and_delay_no_read() {
    let mut fixture =
        Fixture::new(ClientConfig { max_reads_in_flight: 1, ..Default::default() }, 1);
    let ids = [(); 3].map(|()| fixture.start_poll(SUBSCRIPTION));
    let reject_attempt = |fixture: &mut Fixture| {
        let attempt = fixture.take_poll();
        fixture.deliver_poll_rejection(attempt, RejectionReason::OpNotReached);
        fixture.advance_time(Duration::ZERO);
        attempt.1
    };
    let read_ids = [(); 6].map(|()| reject_attempt(&mut fixture));
    assert!(read_ids.windows(2).all(|pair| pair[0] != pair[1]), "{read_ids:?}");
    assert_eq!(read_ids[..3], read_ids[3..]);

    fixture.client.cancel(fixture.now, ids[1]);
    assert_eq!(
        [(); 3].map(|()| reject_attempt(&mut fixture)),
        [0, 2, 0].map(|index| read_ids[index])
    );

    fixture.take_poll();
    fixture.start_read(ReadTarget::Any);
    fixture.start_poll(PollRequest { is_subscription: false, ..SUBSCRIPTION });
    assert_eq!(fixture.sent.len(), 2);
}
