//! Each test feeds a checker one violation that the real code cannot be made to commit.

use std::sync::Arc;

use vsrlog_checkpoint::checkpoint::{
    Checkpoint, CheckpointDescriptor, CheckpointWriter, MemoryChunkStore,
};
use vsrlog_client_core::{CallError, Execution as Effect, Reply};
use vsrlog_core::{Action, Now, ProtocolConfig, Replica, ReplicaOptions, ReplicaStatus};
use vsrlog_executor::ExecutorCommand;
use vsrlog_executor::state_machine::{ApplyContext, StateMachine};
use vsrlog_format::entry::{Body, Entry, EntryContent, EntryKind, EntryRange, LogHead};
use vsrlog_format::message::{DoViewChange, Message, Payload, PrepareOk, RecoveryState, StartView};
use vsrlog_format::quorum::Membership;
use vsrlog_format::storage::{StoredState, WriteCommand, WriteOperation};
use vsrlog_format::types::{
    BootId, ClientAddress, ClientIdentity, ConnectionId, Epoch, Instant, OpNumber, ReplicaId,
    RequestNumber, Timestamp, View,
};

use super::bounds::QueueSizes;
use super::checkpoints::CheckpointChecker;
use super::epochs::EpochChecker;
use super::history::{CallKind, HistoryChecker};
use super::log::LogChecker;
use super::promises::PromiseChecker;
use super::protocol::ProtocolChecker;
use super::restart::RestartChecker;
use crate::disk::SimulatedDisk;
use crate::state_machine::{CallId, HashChain, State, encode_call};
use crate::{A, B, C, ClientId};

const ZONES: [u8; 3] = [0, 1, 2];

fn create_entry(parent: &LogHead, view: u32, kind: EntryKind, request_number: u64) -> Entry {
    let content = EntryContent {
        request_number: RequestNumber(request_number),
        ..EntryContent::new(kind, Body::new(Vec::new()))
    };
    Entry::new(parent, Epoch(0), View(view), Timestamp(100), content)
}

fn append_entry(
    log: &mut LogChecker,
    parent: &LogHead,
    view: u32,
    kind: EntryKind,
    number: u64,
) -> LogHead {
    let entry = create_entry(parent, view, kind, number);
    log.observe_entry(&entry);
    entry.get_header().to_head()
}

fn acknowledge_head(log: &mut LogChecker, replicas: &[ReplicaId], head: &LogHead) {
    for &replica in replicas {
        log.record_synced(replica, head);
        log.record_acknowledgement(replica, head, head.view, head.op);
    }
}

fn create_membership(zones: &[u8]) -> Membership {
    Membership::new(Epoch(0), zones.to_vec()).unwrap()
}

/// Returns a log with `ViewStart` and one request in view 1, and the head after each.
fn create_log(zones: &[u8]) -> (LogChecker, [LogHead; 2]) {
    let mut log = LogChecker::new(&create_membership(zones));
    let start = append_entry(&mut log, &LogHead::default(), 1, EntryKind::ViewStart, 0);
    let request = append_entry(&mut log, &start, 1, EntryKind::Request, 1);
    (log, [start, request])
}

#[test]
#[should_panic(expected = "view 1 started twice")]
fn second_start_of_a_view_is_caught() {
    let (mut log, [_, request]) = create_log(&ZONES);
    append_entry(&mut log, &request, 1, EntryKind::ViewStart, 0);
}

#[test]
#[should_panic(expected = "viewstamp 1.2 was assigned twice")]
fn reused_viewstamp_is_caught() {
    let (mut log, [start, _]) = create_log(&ZONES);
    append_entry(&mut log, &start, 1, EntryKind::Request, 7);
}

#[test]
#[should_panic(expected = "the timestamp decreases at entry 1.3")]
fn decreasing_timestamp_is_caught() {
    let (mut log, [_, request]) = create_log(&ZONES);
    let parent = LogHead { timestamp: Timestamp(0), ..request };
    let content = EntryContent::new(EntryKind::Expire, Body::new(Vec::new()));
    log.observe_entry(&Entry::new(&parent, Epoch(0), View(1), Timestamp(99), content));
}

#[test]
#[should_panic(expected = "B acknowledged op 2 in view 1 before syncing it")]
fn acknowledgement_before_sync_is_caught() {
    let (mut log, [start, request]) = create_log(&ZONES);
    log.record_acknowledgement(B, &start, View(1), request.op);
}

#[test]
#[should_panic(expected = "which no quorum has synced and acknowledged")]
fn commit_within_one_zone_is_caught() {
    let (mut log, [start, _]) = create_log(&[0, 0, 1]);
    acknowledge_head(&mut log, &[A, B], &start);
    log.check_applied_entry(A, &create_entry(&LogHead::default(), 1, EntryKind::ViewStart, 0));
}

#[test]
#[should_panic(expected = "C applies ViewStart@2.2#bb9e12a210f710f9, but")]
fn different_entry_at_one_op_is_caught() {
    let (mut log, [start, request]) = create_log(&ZONES);
    acknowledge_head(&mut log, &[A, B], &request);
    log.check_applied_entry(C, &create_entry(&start, 2, EntryKind::ViewStart, 0));
}

#[test]
#[should_panic(expected = "op 2 committed in view 1 but is missing from the log of view 2")]
fn commit_after_a_later_view_has_started_is_caught() {
    let (mut log, [start, request]) = create_log(&ZONES);
    append_entry(&mut log, &start, 2, EntryKind::ViewStart, 0);
    acknowledge_head(&mut log, &[A, B], &request);
}

#[test]
#[should_panic(expected = "B truncates the committed op 2")]
fn truncation_of_a_committed_entry_is_caught() {
    let (mut log, [start, request]) = create_log(&ZONES);
    acknowledge_head(&mut log, &[A, B], &request);
    log.check_truncation(B, View(1), &request, &start);
}

#[test]
#[should_panic(expected = "B is verified without op 2")]
fn verification_before_catching_up_is_caught() {
    let (mut log, [start, request]) = create_log(&ZONES);
    acknowledge_head(&mut log, &[B], &request);
    log.check_caught_up(B, &start, View(1));
}

#[test]
#[should_panic(expected = "op 3 is request 1 of session 0, but follows request 1")]
fn repeated_request_in_the_log_is_caught() {
    let (mut log, [_, request]) = create_log(&ZONES);
    let head = append_entry(&mut log, &request, 1, EntryKind::Request, 1);
    acknowledge_head(&mut log, &[A, B], &head);
}

#[test]
#[should_panic(expected = "storage did not write ViewStart@1.1#48bcc2ac1fc3e5aa to disk")]
fn completion_without_a_disk_write_is_caught() {
    let entry = create_entry(&LogHead::default(), 1, EntryKind::ViewStart, 0);
    SimulatedDisk::new(1).check_written_entries([&entry].into_iter());
}

#[test]
#[should_panic(expected = "the apply queue has a size of")]
fn unbounded_queue_is_caught() {
    let config = ProtocolConfig {
        max_queue_bytes: 1,
        max_range_bytes: 1,
        max_request_bytes: 1,
        ..Default::default()
    };
    let entries = vec![create_entry(&LogHead::default(), 1, EntryKind::ViewStart, 0)];
    let action = Action::Execute(ExecutorCommand::Apply(EntryRange::new(entries).unwrap()));
    let mut queues = QueueSizes::default();
    (0..2).for_each(|_| queues.add_action(&action, &config));
}

/// Issues a `RouteReplies` for each of `routed_ops`, and then the `Apply` of op 1.
fn issue_routes(routed_ops: &[&[u64]]) {
    let client = ClientAddress { connection: ConnectionId(1), identity: ClientIdentity::default() };
    let routes = routed_ops.iter().map(|ops| {
        ExecutorCommand::RouteReplies(ops.iter().map(|&op| (OpNumber(op), client)).collect())
    });
    let entries = vec![create_entry(&LogHead::default(), 1, EntryKind::Request, 1)];
    let mut queues = QueueSizes::default();
    for command in routes.chain([ExecutorCommand::Apply(EntryRange::new(entries).unwrap())]) {
        queues.add_action(&Action::Execute(command), &ProtocolConfig::default());
    }
}

#[test]
#[should_panic(expected = "is not their Apply")]
fn second_list_of_routes_for_one_apply_is_detected() {
    issue_routes(&[&[1], &[1]]);
}

#[test]
#[should_panic(expected = "is not their Apply")]
fn route_outside_the_next_apply_is_detected() {
    issue_routes(&[&[1, 2]]);
}

#[test]
#[should_panic(expected = "routes are repeated")]
fn repeated_route_is_detected() {
    issue_routes(&[&[1, 1]]);
}

/// Returns the status of replica A after its first boot, whose id is 1.
fn create_status() -> ReplicaStatus {
    let membership = create_membership(&ZONES);
    let config = ProtocolConfig::default();
    let options = ReplicaOptions {
        id: A,
        membership,
        address: None,
        configured_replicas: Default::default(),
        state_machine_version: 1,
        request_validator: None,
        memory_estimator: Default::default(),
        frees_space: |_| true,
        config,
        boot_id: BootId(1),
        trust_disk: false,
        restart_record: None,
    };
    let now = Now { monotonic: Instant(0), wall: Timestamp(0) };
    Replica::new(options, StoredState::default(), now).get_status()
}

fn create_vote(boot_id: u64, recovery_state: RecoveryState) -> DoViewChange {
    let (head, commit, has_discarded_tail, reserved, conditions) = Default::default();
    DoViewChange {
        boot_id: BootId(boot_id),
        head,
        commit,
        recovery_state,
        has_discarded_tail,
        reserved,
        conditions,
    }
}

fn check_sent_payload(payload: Payload) {
    let message = Message { epoch: Epoch(0), view: View(1), sender: A, receiver: B, payload };
    let mut checker = ProtocolChecker::new(&create_membership(&ZONES), ProtocolConfig::default());
    checker.check_step(Instant(0), &create_status(), &[Action::SendToReplica(B, message)]);
}

#[test]
#[should_panic(expected = "A answers a Prepare while it is Unverified")]
fn acknowledgement_of_an_unverified_replica_is_caught() {
    check_sent_payload(Payload::PrepareOk(PrepareOk { op: OpNumber(1), boots_checksum: 0 }));
}

#[test]
#[should_panic(expected = "A votes before it syncs view 1")]
fn vote_before_sync_is_caught() {
    let vote = Box::new(create_vote(1, RecoveryState::Unverified));
    check_sent_payload(Payload::DoViewChange(vote, Default::default()));
}

#[test]
#[should_panic(expected = "the view of A decreased from 2 to 0")]
fn decreasing_view_is_caught() {
    let mut checker = ProtocolChecker::new(&create_membership(&ZONES), ProtocolConfig::default());
    let mut status = create_status();
    status.view = View(2);
    checker.check_step(Instant(0), &status, &[]);
    checker.check_step(Instant(0), &create_status(), &[]);
}

#[test]
#[should_panic(expected = "the commit of A decreased to 0")]
fn decreasing_commit_is_caught() {
    let mut checker = ProtocolChecker::new(&create_membership(&ZONES), ProtocolConfig::default());
    checker.record_boot(A, &StoredState { commit: OpNumber(1), ..Default::default() }, false);
    checker.check_step(Instant(0), &create_status(), &[]);
}

/// Starts view 0 with the votes of A, which is unverified, and of B.
fn start_view_with_two_votes(is_confirmed: bool) {
    let mut checker = RestartChecker::new(1);
    checker.record_vote(B, View(0), create_vote(2, RecoveryState::Verified));
    if is_confirmed {
        checker.record_confirmation(View(0), BootId(2), BootId(1));
    }
    let mut start = StartView { view_start_op: OpNumber(1), voter_boot_ids: Default::default() };
    start.voter_boot_ids[..2].copy_from_slice(&[BootId(1), BootId(2)]);
    checker.check_view_start(
        &create_status(),
        &start,
        LogHead::default(),
        &EpochChecker::new(&create_membership(&ZONES)),
        &mut PromiseChecker::default(),
    );
}

#[test]
#[should_panic(expected = "counts a vote that was not confirmed")]
fn unconfirmed_vote_is_caught() {
    start_view_with_two_votes(false);
}

#[test]
#[should_panic(expected = "started with 2 votes, 1 of them unverified")]
fn view_that_should_have_waited_is_caught() {
    start_view_with_two_votes(true);
}

/// Returns a history with two pending requests of one client.
fn create_history() -> (HistoryChecker, [CallId; 2]) {
    let mut history = HistoryChecker::default();
    let calls = [(); 2].map(|()| history.record_invocation(ClientId(0), CallKind::Request));
    (history, calls)
}

/// Executes `calls` on a new replica, and returns the last reply.
fn execute_calls(history: &mut HistoryChecker, calls: &[CallId]) -> Option<Reply> {
    let (mut state_machine, mut reply) = (HashChain::new(Default::default(), None, 1), None);
    for (op, &call) in (1..).map(OpNumber).zip(calls) {
        let body = state_machine
            .apply(&ApplyContext::new(op, Timestamp(0)), &encode_call(call, Default::default()));
        reply = Some(Reply::new(op, body));
    }
    state_machine
        .executions
        .take()
        .into_iter()
        .for_each(|execution| history.record_execution(execution));
    reply
}

#[test]
#[should_panic(expected = "executed a second time")]
fn second_execution_is_caught() {
    let (mut history, [first, _]) = create_history();
    execute_calls(&mut history, &[first, first]);
}

#[test]
#[should_panic(expected = "executed after the later")]
fn execution_out_of_submission_order_is_caught() {
    let (mut history, [first, second]) = create_history();
    execute_calls(&mut history, &[second, first]);
}

#[test]
#[should_panic(expected = "replicas diverge")]
fn diverging_state_machines_are_caught() {
    let (mut history, [first, second]) = create_history();
    execute_calls(&mut history, &[first]);
    execute_calls(&mut history, &[second]);
}

#[test]
#[should_panic(expected = "executed despite")]
fn false_claim_of_no_effect_is_caught() {
    let (mut history, [first, _]) = create_history();
    history.record_result(first, Err(CallError::Cancelled { execution: Effect::NotExecuted }));
    execute_calls(&mut history, &[first]);
}

#[test]
#[should_panic(expected = "which is not the state at op 2")]
fn reply_with_a_wrong_op_is_caught() {
    let (mut history, [first, _]) = create_history();
    let reply = execute_calls(&mut history, &[first]).unwrap();
    history.record_result(first, Ok(Reply { op: OpNumber(2), ..reply }));
}

#[test]
#[should_panic(expected = "is not the state at op 1")]
fn wrong_restored_state_is_caught() {
    let (mut history, [first, _]) = create_history();
    execute_calls(&mut history, &[first]);
    history.check_restored_state(OpNumber(1), State::default());
}

/// Commits a `Checkpoint` entry, and checks one checkpoint of it for each of `values`.
fn check_checkpoints(values: &[u8]) -> (CheckpointChecker, CheckpointDescriptor) {
    let (mut log, [start, request]) = create_log(&ZONES);
    let head = append_entry(&mut log, &request, 1, EntryKind::Checkpoint, 0);
    acknowledge_head(&mut log, &[A, B], &head);
    let mut checker = CheckpointChecker::default();
    let previous = Checkpoint::new(checker.observe_store(Arc::new(MemoryChunkStore::default())));
    let mut descriptor =
        CheckpointDescriptor { head, view_start_op: start.op, ..Default::default() };
    for value in values {
        let mut writer = CheckpointWriter::new(&previous);
        writer.write_value(value).unwrap();
        descriptor.manifest = writer.finish_checkpoint().unwrap().1;
        checker.check_descriptor(&log, A, &descriptor);
    }
    (checker, descriptor)
}

#[test]
#[should_panic(expected = "the checkpoint of A at op 3 differs")]
fn different_manifests_at_one_op_are_caught() {
    check_checkpoints(&[1, 2]);
}

#[test]
#[should_panic(expected = "of its checkpoint at op 3, without a disk fault")]
fn missing_chunk_is_caught() {
    let (checker, descriptor) = check_checkpoints(&[1, 1]);
    checker.check_stored_chunks(A, &descriptor, &MemoryChunkStore::default());
}

#[test]
#[should_panic(expected = "A trims op 1, which no checkpoint covers")]
fn trimming_without_a_checkpoint_is_caught() {
    ProtocolChecker::new(&create_membership(&ZONES), ProtocolConfig::default())
        .check_trimmed_op(A, OpNumber(1));
}

/// A promises op 3 of `promised_view`, resets its log to op 2 of view 1 in view 3, and boots with that log.
fn is_outdated_after_log_reset(promised_view: u32) -> bool {
    let (mut log, [start, head]) = create_log(&ZONES);
    let parent = match promised_view {
        1 => head,
        view => append_entry(&mut log, &start, view, EntryKind::ViewStart, 0),
    };
    let promised = append_entry(&mut log, &parent, promised_view, EntryKind::Request, 2);
    let (mut checker, mut status) = (PromiseChecker::default(), create_status());
    (status.role, status.standing) =
        (vsrlog_format::message::Role::Primary, RecoveryState::Verified);
    (status.view, status.synced_op) = (promised.view, promised.op);
    checker.check_step(&status, &[], &log);

    status.view = View(3);
    let operation = WriteOperation::ResetLog(CheckpointDescriptor { head, ..Default::default() });
    checker.check_step(&status, &[Action::Write(WriteCommand { id: 1, operation })], &log);
    checker.record_boot(A, BootId(2), &StoredState { head, ..Default::default() }, Epoch(0));
    checker.is_outdated(BootId(2))
}

#[test]
fn log_reset_to_another_branch_ends_a_promise() {
    assert!(!is_outdated_after_log_reset(2));
}

#[test]
fn log_reset_to_a_prefix_of_a_promise_is_caught() {
    assert!(is_outdated_after_log_reset(1));
}
