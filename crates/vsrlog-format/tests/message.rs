//! Every kind of message survives a round trip, and no damaged message is accepted.

use std::collections::BTreeSet;

use bytes::Bytes;
use vsrlog_format::chunk::{CheckpointDescriptor, ChunkId};
use vsrlog_format::entry::{
    Body, ENTRY_HEADER_SIZE, Entry, EntryContent, EntryKind, EntryRange, LogHead,
};
use vsrlog_format::history::ViewHistory;
use vsrlog_format::message::*;
use vsrlog_format::quorum::VoteConditions;
use vsrlog_format::types::*;

const CLUSTER: ClusterId = ClusterId([7; 16]);
const BODY_SIZE_OFFSET: usize = 48;
const VERSION_OFFSET: usize = 60;
const COMMAND_OFFSET: usize = 62;

fn create_entries(body_sizes: &[usize]) -> EntryRange {
    let mut head = LogHead::default();
    let entries = body_sizes.iter().map(|&size| {
        let content = EntryContent::new(EntryKind::Request, Body::new(vec![9; size]));
        let entry = Entry::new(&head, Epoch(0), View(3), Timestamp(5), content);
        head = entry.get_header().to_head();
        entry
    });
    EntryRange::new(entries.collect()).unwrap()
}

fn wrap_payload(payload: Payload) -> Message {
    Message {
        epoch: Epoch(1),
        view: View(3),
        sender: ReplicaId(2),
        receiver: ReplicaId(4),
        payload,
    }
}

fn create_samples() -> Vec<Message> {
    let (boot_id, op, session, number) =
        (BootId(11), OpNumber(12), SessionId(13), RequestNumber(14));
    let (nonce, body) = (RegistrationNonce::from(15), Body::new(&b"body"[..]));
    let entries = create_entries(&[0, 5]);
    let mut history = ViewHistory::default();
    history.record_append(&entries);
    let timeline = vsrlog_format::timeline::TimelineId(17);
    let (record, boots_checksum) = (BootRecord { view: View(2), number: 1, boot_id }, 16);
    let confirmation = VoteConfirmation {
        boots_checksum,
        primary_boot_id: boot_id,
        voter_boot_id: BootId(1),
        nonce: 2,
    };
    let read_index_request = RequestReadIndex { boot_id, round: 3 };
    let (recovery_state, id) = (RecoveryState::Unverified, ChunkId::compute(b"body"));
    let conditions = VoteConditions { epoch: Epoch(5), required_peers: ReplicaSet(6) };
    let heartbeat = Heartbeat {
        conditions,
        boots: [record; 15],
        boot_id,
        sent_at: Instant(1),
        echo: Instant(2),
        echo_boot_id: BootId(3),
        wall_time: Timestamp(4),
        start_time: Timestamp(3),
        steady_time: Timestamp(5),
        steady_state: vsrlog_format::message::SteadyState::Confirmed,
        time_reset_count: 6,
        head_op: op,
        commit: OpNumber(5),
        acknowledged_op: OpNumber(6),
        streamed_op: OpNumber(10),
        processed_op: OpNumber(7),
        trimmed_op: OpNumber(1),
        last_required_op: OpNumber(2),
        checkpoint: CheckpointDescriptor {
            head: entries.get_head(),
            view_start_op: op,
            manifest: id,
        },
        pinned_manifest: id,
        pinned_head: LogHead { op: OpNumber(7), ..LogHead::default() },
        results: vsrlog_format::message::ResultReport {
            reply_mark: ReplyMark { op, checksum: 9 },
            written_op: OpNumber(75),
            written_digest: 76,
            verified_op: OpNumber(77),
            refuted_op: OpNumber(78),
            restored_op: OpNumber(79),
            joined_op: OpNumber(80),
            kept_op: OpNumber(81),
            uncaptured_op: OpNumber(82),
            executable: vsrlog_format::digest::ExecutableSet::from_id(83),
            required_executables: vsrlog_format::digest::ExecutableSet::ALL,
            is_replaying: true,
            is_blocked: true,
            is_disputed: true,
            is_checkpoint_uncertified: true,
            is_shutting_down: true,
            reserved: [0; 3],
        },
        head_view: View(2),
        head_epoch: Epoch(2),
        supported_version: 3,
        validator_id: 4,
        checkpoint_digest: 5,
        heard: ReplicaSet(3),
        linked: ReplicaSet(1),
        body_sources: ReplicaSet(4),
        late_sources: ReplicaSet(8),
        successor: ReplicaSet(2),
        entry_points: EntryPoints { replicas: ReplicaSet(5), version: 2 },
        distance_us: 8,
        round_trips: vsrlog_format::message::QuorumRoundTrips { min_us: 2, p90_us: 3 },
        recovery_state,
        role: Role::Backup,
        is_complaining: true,
        can_lead: false,
        has_space: true,
        is_lagging: false,
        load: Load::Busy,
        is_unstable: false,
        is_urgent: true,
        complaint_reason: ViewChangeReason::OperatorRequest,
        view_reason: ViewChangeReason::Boot,
        is_disk_slow: true,
        is_disk_stalled: false,
        is_log_synced: true,
        is_serving: false,
        configured_rollback_tolerance: 1,
        is_backlogged: true,
        stalled_entry_points: ReplicaSet(0b1001),
        has_fast_vote_quorum: true,
        has_preserved_log: true,
        stall_handover_count: 1,
        is_disk_admitted: true,
        is_active: true,
        is_checkpoint_requested: true,
        skipped_backups: ReplicaSet(16),
        is_degraded: true,
        reserved: [0; 3],
        history: Default::default(),
        max_checkpoint_interval_bytes: 1 << 20,
        max_in_flight_bytes: 1 << 19,
        unsaved_memory_limit: 1 << 28,
        state_memory_limit: 1 << 30,
        lacks_history: true,
    };
    let vote = DoViewChange {
        reserved: [0; 6],
        boot_id,
        head: entries.get_head(),
        commit: op,
        recovery_state,
        has_discarded_tail: true,
        conditions,
    };
    let registered = Registered {
        nonce,
        session,
        session_timeout_ms: 1,
        max_request_bytes: 2,
        max_requests_in_flight: 3,
    };
    let payloads = vec![
        Payload::Heartbeat(Box::new(heartbeat)),
        Payload::Prepare(Prepare::new(op, 1), entries.clone()),
        Payload::PrepareOk(PrepareOk { op, boots_checksum }),
        Payload::DoViewChange(Box::new(vote), history.clone()),
        Payload::ConfirmVote(confirmation),
        Payload::ConfirmVoteOk(confirmation),
        Payload::StartView(
            Box::new(StartView { view_start_op: op, voter_boot_ids: [boot_id; 15] }),
            history,
        ),
        Payload::Recovery(Recovery { boot_id, record }),
        Payload::RecoveryResponse(RecoveryResponse {
            boot_id,
            record,
            boots_checksum,
            head_op: op,
        }),
        Payload::RequestRange(RequestRange::new(2, op, op + 1)),
        Payload::RangeUnavailable(RangeUnavailable { transfer_id: 2, op }),
        Payload::ReplicationFence(Fence { transfer_id: 0, op }),
        Payload::BulkFence(Fence { transfer_id: 2, op }),
        Payload::ConfirmView(ViewConfirmation { round: 1, held_op: op, boots_checksum }),
        Payload::ConfirmViewOk(ViewConfirmation { round: 1, held_op: op, boots_checksum }),
        Payload::RequestReadIndex(read_index_request),
        Payload::ReadIndex(ReadIndex { request: read_index_request, op }),
        Payload::RequestChunk(ChunkRequest { id }),
        Payload::Chunk(ChunkRequest { id }, body.clone()),
        Payload::ForwardedRequest(
            ForwardedRequest {
                token: 1,
                identity: ClientIdentity::new(2, false),
                session: SessionId(3),
                number: RequestNumber(5),
                unacknowledged_count: 1,
                key_tag: vsrlog_format::access::KeyTag(7),
                recipients: ReplicaSet(6),
                copy_recipients: ReplicaSet(2),
            },
            body.clone(),
        ),
        Payload::PrepareHeader(
            PrepareHeader {
                prepare: Prepare { entry_points: ReplicaSet(3), ..Prepare::new(op, 0) },
                entry_point: ReplicaId(2),
                reserved: [0; 7],
            },
            body.clone(),
        ),
        Payload::BodyReceipt(BodyReceipt { token: 1, entry_point: ReplicaId(2), reserved: [0; 7] }),
        Payload::ForwardedChecksum(
            ForwardedRequest::new(
                1,
                (ClientIdentity([1; 16]), Default::default()),
                Request::new(session, number, number - 1),
                ReplicaSet(3),
            ),
            body.clone(),
        ),
        Payload::RequestBodies(BodyFence { boot_id, requested_at: Instant(1) }),
        Payload::RequestCopy(RequestCopy { session, number }, body.clone()),
        Payload::RequestAnnouncement(RequestAnnouncement {
            request: Request::new(session, number, number - 1),
            body_checksum: body.get_checksum(),
            body_size: 1,
        }),
        Payload::ForwardedAnnouncement(
            ForwardedRequest::new(
                0,
                (ClientIdentity([1; 16]), Default::default()),
                Request::new(session, number, number - 1),
                ReplicaSet(3),
            ),
            body.clone(),
        ),
        Payload::CopyDeclined(CopyDeclined::SLOW_TRANSFER),
        Payload::RequestBodyFence(BodyFence { boot_id, requested_at: Instant(1) }),
        Payload::BodyFence(BodyFence { boot_id, requested_at: Instant(1) }),
        Payload::ChunkUnavailable(ChunkRequest { id }),
        Payload::RequestChunkFence(BodyFence { boot_id, requested_at: Instant(1) }),
        Payload::ChunkFence(BodyFence { boot_id, requested_at: Instant(1) }),
        Payload::RequestMembership(NoFields {}),
        Payload::ConfirmEpoch(NoFields {}),
        Payload::ConfirmEpochOk(EpochConfirmation { boots_checksum }),
        Payload::Membership(NoFields {}, Body::new(vec![1])),
        Payload::MembershipNotification(NoFields {}, Body::new(vec![2])),
        Payload::Submissions(NoFields {}, body.clone()),
        Payload::ForwardingFence(ForwardingFence { token: 1, op }),
        Payload::FenceCommitted(ForwardingFence { token: 1, op }),
        Payload::ReplyMark(ReplyMark { op, checksum: 9 }),
        Payload::RequestTimeMark(RequestTimeMark { timestamp: Timestamp(1) }),
        Payload::WaitingSessions(NoFields {}, body.clone()),
        Payload::ForwardedHold(ForwardedHold { token: 1 }),
        Payload::ForwardedRejection(ForwardedRejection { token: 1, reason: RejectionReason::Lost }),
        Payload::ForwardedRegistration(ForwardedRegistration { token: 1, registered }),
        Payload::Commit(Commit { op }),
        Payload::PrefetchQuery(PrefetchQuery {}, body.clone()),
        Payload::PrefetchResult(PrefetchResult { query_checksum: body.get_checksum() }),
        Payload::ValidationQuery(ValidationQuery { version: 2 }, body.clone()),
        Payload::ValidationResult(
            ValidationResult { query_checksum: body.get_checksum(), validator_id: 4 },
            body.clone(),
        ),
        Payload::Register(Register { nonce, previous_session: Default::default() }),
        Payload::Request(Request::new(session, number, number - 1), body.clone()),
        Payload::Probe(Probe { sent_at: Instant(1) }),
        Payload::CreditRequest(CreditRequest { id: 1, min_bytes: 2, max_bytes: 3, timeout_us: 4 }),
        Payload::Credit(Credit { id: 1, granted_bytes: 2, window_bytes: 3, ..Credit::DEFAULT }),
        Payload::CloseSession(CloseSession { session }),
        Payload::Read(Read { read_id: 1 }, body.clone()),
        Payload::StaleRead(StaleRead { read_id: 1, min_op: op }, body.clone()),
        Payload::RequestEntries(RequestEntries { read_id: 1, first_op: op }),
        Payload::Entries(ReadReply::new(1, op, timeline), entries),
        Payload::CheckOp(CheckOp { read_id: 1, op }),
        Payload::LostHistory(LostHistory { read_id: 1, op, restored_op: op - 1, next_op: op + 1 }),
        Payload::LogTrimmed(LogTrimmed { read_id: 1, first_op: op }),
        Payload::RequestStatus(StatusQuery { query_id: 1 }),
        Payload::OperatorRequest(StatusQuery { query_id: 1 }, body.clone()),
        Payload::OperatorResponse(StatusQuery { query_id: 1 }, body.clone()),
        Payload::Registered(registered),
        Payload::Reply(
            Reply { session, number, op, request_checksum: 2, timeline, reserved: [0; _] },
            body.clone(),
        ),
        Payload::ReplyUnavailable(ReplyUnavailable {
            session,
            number,
            last_number: number,
            chain: Default::default(),
        }),
        Payload::ReadReply(ReadReply::new(1, op, timeline), body.clone()),
        Payload::Rejection(Rejection { reason: RejectionReason::LogFull, session, id: 1 }),
        Payload::ViewNotification(ViewNotification {
            echo: Instant(1),
            entry_points: heartbeat.entry_points,
            primary: ReplicaId(2),
            is_backlogged: true,
            has_spare_capacity: false,
            reserved: [0; 1],
            session_timeout_ms: 0,
        }),
        Payload::StatusReply(StatusQuery { query_id: 1 }, body),
        create_varied_prepare(&[3, 4]).payload,
    ];
    payloads.into_iter().map(wrap_payload).collect()
}

/// Decodes `message` after `change` has altered its header and the header checksum is recomputed.
fn decode_resealed(
    message: &Message,
    change: impl FnOnce(&mut [u8]),
) -> Result<Message, DecodeError> {
    let mut bytes = message.encode(CLUSTER).to_vec();
    change(&mut bytes);
    let checksum = Checksum::compute(&bytes[16..HEADER_SIZE]);
    bytes[..16].copy_from_slice(&checksum.0);
    Message::decode(bytes.into(), CLUSTER)
}

#[test]
fn every_message_round_trips_under_its_own_command() {
    let samples = create_samples();
    let commands: BTreeSet<u8> =
        samples.iter().map(|message| message.encode(CLUSTER)[COMMAND_OFFSET]).collect();
    assert_eq!(commands.len(), samples.len());
    for message in &samples {
        assert_eq!(Message::decode(message.encode(CLUSTER), CLUSTER).as_ref(), Ok(message));
    }
    for command in (0..=u8::MAX).filter(|command| !commands.contains(command)) {
        let result = decode_resealed(&samples[2], |bytes| bytes[COMMAND_OFFSET] = command);
        assert_eq!(result, Err(DecodeError::UnknownCommand(command)), "a command has no sample");
    }
}

#[test]
fn every_bit_flip_and_truncation_is_rejected() {
    for message in create_samples() {
        let bytes = message.encode(CLUSTER);
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(
                Message::decode(damaged.into(), CLUSTER).is_err(),
                "{message:?}, bit {bit_index}"
            );
        }
        for size in 0..bytes.len() {
            assert!(
                Message::decode(bytes.slice(..size), CLUSTER).is_err(),
                "{message:?}, {size} bytes"
            );
        }
    }
}

#[test]
fn invalid_header_with_a_valid_checksum_is_rejected() {
    let message =
        wrap_payload(Payload::PrepareOk(PrepareOk { op: OpNumber(1), boots_checksum: 0 }));
    assert_eq!(decode_resealed(&message, |bytes| bytes[65] = 1), Err(DecodeError::ReservedBytes));
    assert_eq!(decode_resealed(&message, |bytes| bytes[127] = 1), Err(DecodeError::ReservedBytes));
    assert_eq!(
        decode_resealed(&message, |bytes| bytes[VERSION_OFFSET] = 9),
        Err(DecodeError::UnsupportedVersion(9))
    );
    assert_eq!(
        decode_resealed(&message, |bytes| bytes[BODY_SIZE_OFFSET + 3] = 1),
        Err(DecodeError::BodyTooLarge(1 << 24))
    );
    let expected = ClusterId::from(1);
    assert_eq!(
        Message::decode(message.encode(CLUSTER), expected),
        Err(DecodeError::WrongCluster { expected, actual: CLUSTER })
    );
}

#[test]
fn spliced_entries_are_rejected() {
    let (left, right) = (create_entries(&[1, 1]), create_entries(&[2, 1]));
    assert_eq!(
        EntryRange::new(vec![left[0].clone(), right[1].clone()]),
        Err(DecodeError::BrokenChain)
    );
    let encode_prepare = |entries| {
        wrap_payload(Payload::Prepare(Prepare::new(OpNumber(0), 0), entries)).encode(CLUSTER)
    };
    let (left, right) =
        (encode_prepare(create_entries(&[1, 2])), encode_prepare(create_entries(&[2, 1])));
    let spliced = Bytes::from([&left[..HEADER_SIZE], &right[HEADER_SIZE..]].concat());
    assert_eq!(Message::decode(spliced, CLUSTER), Err(DecodeError::BodyChecksum));
}

#[test]
fn large_body_is_shared_instead_of_copied() {
    let entries = create_entries(&[10, 100_000, 10]);
    let message = wrap_payload(Payload::Prepare(Prepare::new(OpNumber(0), 0), entries.clone()));
    let mut encoded = EncodedMessages::default();
    encoded.push_message(&message, CLUSTER);
    let chunks = encoded.take_chunks();
    assert_eq!(chunks.len(), 3);
    assert_eq!(chunks[1].as_ptr(), entries[1].get_body().as_ptr());
    assert_eq!(Message::decode(chunks.concat().into(), CLUSTER), Ok(message));
}

/// Returns a `Prepare` of one entry for each of `views`. All but the second have a body of 71 bytes.
fn create_varied_prepare(views: &[u32]) -> Message {
    let mut head = LogHead { op: OpNumber(20_000_000), ..LogHead::default() };
    let entries = views.iter().zip(0..).map(|(&view, index)| {
        let content = EntryContent {
            kind: if index == 1 { EntryKind::Expire } else { EntryKind::Request },
            session: SessionId(5_000 + index),
            request_number: RequestNumber(100_000 - index),
            unacknowledged_count: index as u16,
            body: Body::new(vec![index as u8; if index == 1 { 0 } else { 71 }]),
        };
        let entry = Entry::new(&head, Epoch(2), View(view), Timestamp(1 << 60 | index), content);
        head = entry.get_header().to_head();
        entry
    });
    let entries = EntryRange::new(entries.collect()).unwrap();
    wrap_payload(Payload::Prepare(Prepare::new(OpNumber(7), 8), entries))
}

#[test]
fn packed_entries_round_trip_with_headers_of_nine_bytes() {
    let message = create_varied_prepare(&[3; 100]);
    let bytes = message.encode(CLUSTER);
    assert_eq!(bytes.len(), HEADER_SIZE + size_of::<LogHead>() + 100 * 9 + 99 * 71);
    assert_eq!(Message::decode(bytes, CLUSTER), Ok(message));
}

#[test]
fn entries_of_two_views_or_with_a_large_body_are_not_packed() {
    let prepare = Prepare::new(OpNumber(0), 0);
    let large = wrap_payload(Payload::Prepare(prepare, create_entries(&[10, 4096])));
    for message in [create_varied_prepare(&[3, 4]), large] {
        assert_eq!(message.encode(CLUSTER).len(), message.estimate_size());
    }
}

#[test]
fn packed_entries_that_exceed_the_largest_body_when_unpacked_are_rejected() {
    let entries = create_entries(&vec![0; MAX_BODY_SIZE / ENTRY_HEADER_SIZE + 1]);
    let size = entries.compute_encoded_size();
    let prepare = Prepare::new(OpNumber(0), 0);
    let bytes = wrap_payload(Payload::Prepare(prepare, entries)).encode(CLUSTER);
    assert_eq!(Message::decode(bytes, CLUSTER), Err(DecodeError::BodyTooLarge(size)));
}

#[test]
fn malformed_control_entry_is_rejected_in_both_encodings() {
    use EntryKind::*;
    for kind in [ViewStart, Register, Expire, Checkpoint, Reconfigure, RefusedRequest, SessionTick]
    {
        for size in [3, 5000] {
            let content = EntryContent::new(kind, Body::new(vec![0xff; size]));
            let entry = Entry::new(&LogHead::default(), Epoch(0), View(1), Timestamp(0), content);
            let prepare = Prepare::new(OpNumber(0), 0);
            let message =
                wrap_payload(Payload::Prepare(prepare, EntryRange::new(vec![entry]).unwrap()));
            let expected = DecodeError::InvalidField("body of a control entry");
            assert_eq!(
                Message::decode(message.encode(CLUSTER), CLUSTER),
                Err(expected),
                "{kind:?}"
            );
        }
    }
}
