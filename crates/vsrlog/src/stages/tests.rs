use std::time::{Duration, Instant};

use vsrlog_format::entry::Body;
use vsrlog_format::message::{CLIENT, Message, Payload, Request};
use vsrlog_format::stage_records::CommitCause::{Acknowledgement, Notification};
use vsrlog_format::stage_records::{RequestKey, Stage, StageQuery, StageRecord};
use vsrlog_format::types::{OpNumber, ReplicaId, RequestNumber, SessionId};

use super::clock::{ClockOffsets, ClockSample, convert_instant};
use super::recorder::{LEASE_DURATION, MAX_RECORD_COUNT};
use super::sampler::ReplicaRun;
use super::{ClientTimes, Segment, StageRecorder, StageReport, StageSamples};

/// Each replica's clock is ahead of the sampler's by this many nanoseconds.
const CLOCK_OFFSETS_NS: [i64; 3] = [0, 7_000_000_000, -123_456_789];

/// Requests that replica 1 receives and answers, 0 orders and commits, and 2 completes the quorum of.
struct Fixture {
    origin: Instant,
    samples: StageSamples,
}

impl Fixture {
    fn new() -> Self {
        let (origin, mut samples) = (Instant::now(), StageSamples::default());
        for (replica, offset_ns) in (0..).zip(CLOCK_OFFSETS_NS) {
            let mut run = ReplicaRun::new(ReplicaId(replica), 0);
            let time_ns = convert_instant(origin);
            let (sent_ns, received_ns) = (time_ns - 50_000, time_ns + 50_000);
            run.clock_samples.push(ClockSample {
                sent_ns,
                remote_ns: time_ns + offset_ns,
                received_ns,
            });
            samples.runs.insert(replica.into(), run);
        }
        Self { origin, samples }
    }

    /// The request starts at `op` seconds, and the write of replica 2 takes `write_ms`.
    fn add_request(&mut self, op: u64, body_bytes: u32, write_ms: i64) {
        let events = [
            (1, 2, Stage::Received),
            (0, 4, Stage::Forwarded),
            (0, 7, Stage::Ordered { op: OpNumber(op), body_bytes }),
            (2, 11, Stage::Logged),
            (2, 16, Stage::WriteStarted),
            (2, 16 + write_ms, Stage::Synced),
            // This write ends later, but the commit did not wait for it.
            (1, 12, Stage::Logged),
            (1, 12, Stage::WriteStarted),
            (1, 17 + write_ms, Stage::Synced),
            (0, 20 + write_ms, Stage::Committed(Some(Acknowledgement(ReplicaId(2))))),
            (1, 23 + write_ms, Stage::Committed(Some(Notification(ReplicaId(0))))),
            (1, 31 + write_ms, Stage::ApplyStarted),
            (1, 40 + write_ms, Stage::Replied),
            (1, 41 + write_ms, Stage::Applied),
        ];
        let key = RequestKey::new(SessionId(1), RequestNumber(op));
        let start_ns = convert_instant(self.origin + Duration::from_secs(op));
        for (replica, time_ms, stage) in events {
            let time_ns = start_ns + time_ms * 1_000_000 + CLOCK_OFFSETS_NS[replica as usize];
            self.get_records(replica).push(StageRecord { key, stage, time_ns });
        }
    }

    fn get_records(&mut self, replica: u64) -> &mut Vec<StageRecord> {
        &mut self.samples.runs.get_mut(&replica).unwrap().records
    }
}

fn list_typical_ms(report: &StageReport) -> Vec<f64> {
    report.by_request.segments.iter().map(|row| row.typical_ms).collect()
}

#[test]
fn path_follows_the_acknowledgement_that_completed_the_quorum_across_three_clocks() {
    let mut fixture = Fixture::new();
    (1..=2).for_each(|op| fixture.add_request(op, 100, 6));
    let intended = fixture.origin + Duration::from_secs(2);
    let [sent, completed] = [1, 56].map(|time_ms| intended + Duration::from_millis(time_ms));
    let find_times =
        |op: OpNumber| (op.0 == 2).then_some(ClientTimes { intended, sent, completed });

    let report = fixture.samples.create_report(Some(&find_times));
    assert_eq!(list_typical_ms(&report), [1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10].map(f64::from));
    assert_eq!((report.request_count, report.by_request.p50_ms), (1, 56.0));
    assert_eq!((report.replicas[2].quorum_share, report.replicas[1].reply_share), (1.0, 1.0));
    assert_eq!(report.phases[0].typical_ms, [11.0, 11.0, 12.0]);
    assert_eq!(report.clock_error_ms, 0.05);

    let report = fixture.samples.create_report(None);
    assert_eq!(list_typical_ms(&report), [2, 3, 4, 5, 6, 7, 8, 9].map(f64::from));
    assert_eq!(report.request_count, 2);
}

#[test]
fn tail_is_attributed_to_its_segment_and_replica_by_request_and_by_size() {
    let mut fixture = Fixture::new();
    (1..=198).for_each(|op| fixture.add_request(op, 10, 6));
    fixture.add_request(199, 10, 500);
    fixture.add_request(200, 1_000_000, 100);
    let report = fixture.samples.create_report(None);

    let [cause] = &report.by_request.tail_causes[..] else { panic!("{report}") };
    assert_eq!((cause.segment, cause.share, cause.request_counts[&2]), (Segment::Write, 1.0, 2));
    assert_eq!((report.by_request.p50_ms, report.by_request.tail_episode_count), (44.0, 2));
    assert_eq!(report.by_size.as_ref().unwrap().p50_ms, 138.0);
    assert_eq!(report.slowest_requests[0].op, OpNumber(199));
    assert!(report.to_string().contains("100% write (2 at 2)"), "{report}");
}

#[test]
fn request_without_a_timestamp_is_counted_as_incomplete() {
    for lost_replica in 0..3 {
        let mut fixture = Fixture::new();
        fixture.add_request(1, 100, 6);
        fixture.get_records(lost_replica).clear();
        let report = fixture.samples.create_report(None);
        assert_eq!((report.request_count, report.incomplete_request_count), (0, 1));
        assert!(report.to_string().contains("0 complete, 1 incomplete"), "{report}");
    }
}

#[test]
fn sample_is_halved_until_it_fits_and_keeps_whole_requests() {
    let mut fixture = Fixture::new();
    (1..=1000).for_each(|op| fixture.add_request(op, 100, 6));
    fixture.samples.limit_record_count(5000);
    let report = fixture.samples.create_report(None);
    assert_eq!((report.sample_period, report.incomplete_request_count), (4, 0));
    assert!((200..300).contains(&report.request_count), "{report}");
}

#[test]
fn offset_follows_a_drifting_clock_and_ignores_slow_queries() {
    let read_remote_clock = |time_ns: i64| 5_000_000_000 + time_ns + time_ns / 50_000;
    let samples = Vec::from_iter((0..1000).map(|index| {
        let sent_ns = index * 100_000_000;
        let return_ns = if index % 4 == 0 { 1_000_000 } else { 30_000_000 };
        let remote_ns = read_remote_clock(sent_ns + 1_000_000);
        ClockSample { sent_ns, remote_ns, received_ns: sent_ns + 1_000_000 + return_ns }
    }));
    // A machine id can be equal although the wall clock has stepped between the starts of two processes.
    let clock = ClockOffsets::estimate(&samples, true);
    for time_ns in (0..100_000_000_000).step_by(99_999_999) {
        assert!((clock.convert_time(read_remote_clock(time_ns)) - time_ns).abs() < 30_000);
    }
    assert_eq!(clock.max_error_ns, 1_000_000);
}

fn record_requests(recorder: &StageRecorder, request_count: usize) {
    for number in 1..=request_count as u64 {
        let request = Request::new(SessionId(1), RequestNumber(number), RequestNumber(0));
        let ((epoch, view), payload) =
            (Default::default(), Payload::Request(request, Body::new("")));
        recorder.record_message(&Message {
            epoch,
            view,
            sender: CLIENT,
            receiver: ReplicaId(0),
            payload,
        });
    }
}

fn create_query(sample_level: u8, first_index: u64) -> StageQuery {
    StageQuery { sample_level, first_index: Some(first_index), includes_usage: false }
}

#[test]
fn recorder_records_only_during_a_lease() {
    let recorder = StageRecorder::new(ReplicaId(0));
    record_requests(&recorder, 10);
    let Some(past_time) = Instant::now().checked_sub(LEASE_DURATION) else {
        panic!("no past time")
    };
    let recorder_with_old_lease = StageRecorder::new(ReplicaId(0));
    recorder_with_old_lease.answer_query(create_query(0, 0), past_time);
    record_requests(&recorder_with_old_lease, 10);

    let future_time = Instant::now() + Duration::from_secs(3600);
    for recorder in [recorder, recorder_with_old_lease] {
        assert_eq!(recorder.answer_query(create_query(0, 0), future_time).end_index, 0);
        record_requests(&recorder, 10);
        assert_eq!(recorder.answer_query(create_query(0, 3), future_time).records.len(), 7);
    }
}

#[test]
fn recorder_is_bounded_and_keeps_the_lowest_level_of_two_samplers() {
    let (recorder, time) =
        (StageRecorder::new(ReplicaId(0)), Instant::now() + Duration::from_secs(3600));
    for sample_level in [0, u8::MAX] {
        assert!(
            recorder.answer_query(create_query(sample_level, u64::MAX), time).records.is_empty()
        );
    }
    record_requests(&recorder, MAX_RECORD_COUNT + 5);
    let batch = recorder.answer_query(create_query(4, 0), time + LEASE_DURATION);
    assert_eq!((batch.first_index, batch.end_index), (5, MAX_RECORD_COUNT as u64 + 5));

    record_requests(&recorder, 1600);
    let batch = recorder.answer_query(create_query(4, batch.end_index), time + LEASE_DURATION);
    assert!((60..140).contains(&batch.records.len()), "{}", batch.records.len());
}
