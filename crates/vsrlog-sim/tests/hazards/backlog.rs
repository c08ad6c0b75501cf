//! A view change with a large backlog of uncommitted ops, under the default limits.
//!
//! `cargo test -p vsrlog-sim --test hazards backlog -- --nocapture` prints the message counts.

use std::collections::BTreeSet;
use std::time::Duration;

use vsrlog_core::ProtocolConfig;
use vsrlog_format::entry::ENTRY_HEADER_SIZE;
use vsrlog_format::message::{Payload, Register, Request, Role};
use vsrlog_format::types::{RequestNumber, SessionId, View};
use vsrlog_sim::{A, B, C, D, E, F};
use vsrlog_sim::{CallId, ClientId, Cluster, ClusterOptions, MIN_PAYLOAD_SIZE, Stage};

use crate::script::*;

/// Long against the disk's delays, so that a duration measures round trips.
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// What it cost to bring the backlog to the two replicas that lacked it.
#[derive(Debug)]
struct RepairCost {
    transfer_count: usize,
    /// `RequestRange` messages, which start a transfer or move its window.
    request_count: usize,
    /// `Prepare` messages with requested entries.
    response_count: usize,
    /// From the start of the view change until the new primary has the backlog and starts the view.
    primary_round_trip_count: u32,
    /// From there until the other replica has it too.
    backup_round_trip_count: u32,
}

/// Registers as many sessions as `op_count` requests in flight need.
fn register_sessions(cluster: &mut Cluster, client: ClientId, op_count: usize) -> Vec<SessionId> {
    let window = usize::from(cluster.get_options().protocol.max_requests_in_flight);
    let (first_op, session_count) = (cluster.get_commit() + 1, op_count.div_ceil(window) as u64);
    for nonce in 0..session_count {
        let register =
            Register { nonce: u128::from(nonce).into(), previous_session: Default::default() };
        cluster.inject_client_message(client, A, Payload::Register(register));
    }
    cluster.wait_until(|cluster| cluster.get_commit() + 1 == first_op + session_count);
    cluster.wait_for_convergence();
    (0..session_count).map(|index| SessionId(first_op.0 + index)).collect()
}

/// A prepares `op_count` requests and crashes. B has synced them, E and F sync them only in the next
/// view, and C and D have not received them. C becomes the primary.
fn run_view_change(op_count: usize, request_size: usize, protocol: ProtocolConfig) -> RepairCost {
    // One connection stands for all clients.
    let protocol =
        ProtocolConfig { client_pipeline_bytes: protocol.max_pipeline_bytes, ..protocol };
    let mut options = ClusterOptions { protocol, ..Default::default() };
    options.storage.segment_size = 4 << 20;
    let host_delay = Duration::from_micros(10)..=Duration::from_micros(10);
    (options.delays.batch, options.delays.write) = (host_delay.clone(), host_delay);
    let (mut cluster, client) = start_with_options(options);
    let sessions = register_sessions(&mut cluster, client, op_count);
    let commit = cluster.get_commit();
    let last_op = commit + op_count as u64;

    [E, F].into_iter().for_each(|replica| cluster.stall_stage(replica, Stage::Write));
    cluster.drop_packets(match_packets!(Payload::Prepare(..), |p| {
        p.source == A && is_sent_to(p, &[C, D])
    }));
    cluster.drop_packets(match_packets!(Payload::RequestRange(_), |p| p.message.view == View(1)));
    let inject_request = |index: usize| {
        let session = sessions[index % sessions.len()];
        let number = RequestNumber((index / sessions.len()) as u64 + 1);
        let request = Request::new(session, number, RequestNumber(0));
        let call = cluster.inject_request(client, A, request, request_size);
        // The primary's queue holds less than a large backlog.
        if request_size > MIN_PAYLOAD_SIZE {
            cluster.wait_until(|cluster| cluster.get_status(A).head.op > commit + index as u64);
        }
        call
    };
    let calls: Vec<CallId> = (0..op_count).map(inject_request).collect();
    cluster.wait_until(|cluster| cluster.get_status(B).synced_op == last_op);
    let last_entry = cluster.get_status(A).head;
    cluster.crash_replica(A);
    let network = cluster.get_network_options_mut();
    (network.min_delay, network.max_delay) = (ROUND_TRIP / 2, ROUND_TRIP / 2);

    cluster.wait_until(|cluster| cluster.get_status(C).view == View(2));
    let view_change_start = cluster.get_time();
    for status in ALL.iter().filter_map(|&replica| cluster.find_status(replica)) {
        let head_op = if [C, D].contains(&status.id) { commit } else { last_op };
        assert_eq!((status.commit, status.head.op), (commit, head_op), "{cluster}");
    }
    let requests = cluster.copy_packets(match_packets!(Payload::RequestRange(_)));
    let responses = cluster.copy_packets(match_packets!(Payload::Prepare(_, entries), |_p| {
        entries.get_first_op() <= last_op
    }));
    cluster.wait_until(|cluster| [E, F].iter().all(|&id| cluster.get_status(id).view == View(2)));
    [E, F].into_iter().for_each(|replica| cluster.resume_stage(replica, Stage::Write));
    cluster.wait_for_primary_after(View(1));
    assert_eq!(cluster.get_commit(), commit);
    let view_start = cluster.get_time();
    cluster.wait_until(|cluster| cluster.get_status(D).head.op >= last_op);
    let repair_end = cluster.get_time();
    cluster.wait_for_convergence();

    assert_eq!(cluster.get_role(C), (Role::Primary, View(2)));
    assert!(cluster.is_committed(last_entry));
    let executed_ops = calls.iter().map(|&call| cluster.find_executed_op(call));
    assert!(executed_ops.eq((1..=op_count as u64).map(|count| Some(commit + count))));
    let [requests, responses] = [requests, responses].map(|rule| cluster.get_matched_packets(rule));
    let sent_entries = responses.iter().filter_map(find_entries).flat_map(|entries| entries.iter());
    let sent_count = sent_entries.filter(|entry| entry.get_header().op <= last_op).count();
    assert_eq!(sent_count, 2 * op_count, "each of C and D receives each entry once");
    let transfer_ids = requests.iter().filter_map(|packet| match packet.message.payload {
        Payload::RequestRange(request) if request.first_op <= last_op => Some(request.transfer_id),
        _ => None,
    });
    let count_round_trips = |duration: Duration| duration.div_duration_f64(ROUND_TRIP) as u32;
    RepairCost {
        transfer_count: transfer_ids.collect::<BTreeSet<_>>().len(),
        request_count: requests.len(),
        response_count: responses.len(),
        primary_round_trip_count: count_round_trips(view_start - view_change_start),
        backup_round_trip_count: count_round_trips(repair_end - view_start),
    }
}

/// A transfer is one request, whatever its length, and the whole backlog fits into its window.
fn check_backlog(op_count: usize) {
    let total_bytes = op_count * (ENTRY_HEADER_SIZE + MIN_PAYLOAD_SIZE);
    let cost = run_view_change(op_count, MIN_PAYLOAD_SIZE, ProtocolConfig::default());
    println!("{total_bytes} bytes in {op_count} ops: {cost:?}");

    let range_count = total_bytes.div_ceil(ProtocolConfig::default().max_range_bytes);
    assert_eq!(cost.transfer_count, 2);
    assert!(
        cost.request_count <= 2 * (range_count + 1) && cost.response_count <= 2 * (range_count + 1)
    );
    // The votes, their confirmation and the transfer take one round trip each.
    assert!(cost.primary_round_trip_count <= 3);
    assert!(cost.backup_round_trip_count <= 1);
}

#[test]
fn backlog_of_5_000_ops_survives_a_view_change() {
    check_backlog(5_000);
}

#[test]
fn backlog_of_50_000_ops_survives_a_view_change() {
    check_backlog(50_000);
}

#[test]
fn backlog_at_the_pipeline_limit_survives_a_view_change() {
    check_backlog(ProtocolConfig::default().max_pipeline_ops);
}

/// The backlog has four times `max_queue_bytes`, and sixteen times the window of committed entries.
#[test]
fn backlog_beyond_the_uncommitted_window_takes_one_round_trip_per_window() {
    const WINDOW_BYTES: usize = 256 << 10;
    let protocol = ProtocolConfig {
        max_queue_bytes: WINDOW_BYTES,
        repair_window_bytes: WINDOW_BYTES / 4,
        max_range_bytes: WINDOW_BYTES / 8,
        ..Default::default()
    };

    let cost = run_view_change(1_024, 1_024 - ENTRY_HEADER_SIZE, protocol);

    assert_eq!((cost.transfer_count, cost.primary_round_trip_count), (2, 2 + 4), "{cost:?}");
}

#[test]
fn backlog_is_answered_while_the_new_primary_applies_it() {
    let mut options =
        ClusterOptions { protocol: configure_single_entry_ranges(), ..Default::default() };
    options.client.initial_request_count = 100;
    let (mut cluster, client) = start_with_options(options);
    let (calls, last_entry) = cluster.prepare_on(&[A, C], client, 100);
    cluster.crash_replica(A);
    cluster.drop_packets(match_packets!(Payload::RequestRange(_), |p| p.message.view == View(1)));
    cluster.slow_stage(C, Stage::Apply, 100);

    cluster.elect_primary(C, &[D, E, F]);
    cluster.wait_for_reply(calls[0]);

    assert!(cluster.get_status(C).applied_op < last_entry.op - 50, "{cluster}");
    assert!(calls.into_iter().map(|call| cluster.wait_for_reply(call).state.version).eq(2..=101));
}
