//! Faults in the part of the log that the verifier does not get. `Run::log` is what the replicas
//! executed, so only their final states and the clients' history show these faults.

use super::*;

/// Returns the correct run with every outcome known, two more ops, and a log from op 10.
fn create_trimmed_run() -> Run {
    let mut run = Run::create_correct();
    let reply = Acknowledgement { op: 7, timestamp_ns: NOW_NS, replied_at_ns: 450 };
    run.writes[4].answer = Answer::Reply(reply, vec![0]);
    run.writes[6].answer = Answer::NotExecuted;
    run.log.extend([None, None]);
    Run { trimmed_op: 9, ..run }
}

fn verify_trimmed(edit: impl FnOnce(&mut Run)) -> Result<VerificationReport, VerificationError> {
    let mut run = create_trimmed_run();
    edit(&mut run);
    run.verify_edited(|_, _| {})
}

#[test]
fn accepts_a_correct_run_wherever_it_is_trimmed() {
    let expected = verify_trimmed(|run| run.trimmed_op = 0).unwrap();
    assert_eq!((expected.acknowledged_request_count, expected.read_count), (6, 2));
    for trimmed_op in 1..=11 {
        assert_eq!(verify_trimmed(|run| run.trimmed_op = trimmed_op), Ok(expected));
    }
}

#[test]
fn rejects_a_lost_request_that_changed_no_balance() {
    let result = verify_trimmed(|run| run.log[5] = None);
    assert_rejected!(result, ExecutionCountMismatch { expected_batches: 5, actual_batches: 4, .. });
}

#[test]
fn rejects_a_request_that_executed_twice() {
    let result = verify_trimmed(|run| run.log[8] = run.log[2].clone());
    assert_rejected!(result, ExecutionCountMismatch { expected_batches: 5, actual_batches: 6, .. });
}

#[test]
fn rejects_a_request_that_was_reported_as_not_executed() {
    let result = verify_trimmed(|run| run.log[8] = Some((1, run.writes[7].batch.clone())));
    assert_rejected!(result, ExecutionCountMismatch { actual_batches: 6, .. });
}

#[test]
fn rejects_a_lost_transfer_that_changed_no_balance() {
    let result = verify_trimmed(|run| run.get_logged_transfers(6).truncate(1));
    assert_rejected!(result, ExecutionCountMismatch { actual_batches: 5, actual_transfers: 6, .. });
}

#[test]
fn rejects_a_loss_and_a_repetition_whose_counts_cancel() {
    let result = verify_trimmed(|run| run.log[7] = run.log[6].clone());
    assert_rejected!(result, AccountMismatch { id: BOB, .. });
}

#[test]
fn rejects_changed_content_by_the_digest() {
    let result = verify_trimmed(|run| run.get_logged_transfers(8)[0].debit_account_id = ALICE);
    assert_rejected!(result, SummaryMismatch { .. });
}

#[test]
fn rejects_lost_accounts() {
    let result = verify_trimmed(|run| {
        run.log.truncate(8);
        run.append_write(0, Batch::Accounts(vec![Account { id: 4, ..Account::default() }]), &[0]);
        run.log[8] = None;
    });
    assert_rejected!(result, SummaryMismatch { .. });
}

#[test]
fn rejects_a_request_that_executed_at_another_op_or_with_another_id() {
    let find_lookup = |result| match result {
        Err(TransferMismatch { actual, .. }) => Some(*actual),
        _ => None,
    };
    let lookup = find_lookup(verify_trimmed(|run| run.log.swap(2, 3)));
    assert!(matches!(lookup, Some(TransferState::Found(Decision { op: 4, .. }))), "{lookup:?}");
    let lookup = find_lookup(verify_trimmed(|run| run.get_logged_transfers(3)[0].id += 50));
    assert_eq!(lookup, Some(TransferState::NotFound));
}

#[test]
fn rejects_one_replica_with_a_wrong_id_history() {
    let changes: [fn(Decision) -> TransferState; 4] = [
        |_| TransferState::Deleted,
        |found| TransferState::Found(Decision { timestamp_ns: 0, ..found }),
        |found| TransferState::Found(Decision { result_code: 0, ..found }),
        |found| {
            TransferState::Found(Decision {
                transfer: Transfer { code: 0, ..found.transfer },
                ..found
            })
        },
    ];
    for change in changes {
        let result = create_trimmed_run().verify_edited(|_, replicas| {
            let state = &mut replicas[2].transfer_lookups[1].1;
            let TransferState::Found(found) = *state else { panic!("the id has {state:?}") };
            *state = change(found);
        });
        assert_rejected!(result, TransferMismatch { replica: 2, .. });
    }
}

#[test]
fn rejects_two_acknowledgements_of_one_op() {
    let result = verify_trimmed(|run| run.get_reply(3).0.op = 5);
    assert_rejected!(result, OpAcknowledgedTwice { op: 5, .. });
}

#[test]
fn rejects_a_timestamp_that_decreases_before_or_at_the_first_entry() {
    let result = verify_trimmed(|run| run.get_reply(2).0.timestamp_ns -= 1);
    assert_rejected!(result, TimestampDecreased { op: 5, .. });
    let result = verify_trimmed(|run| run.get_reply(5).0.timestamp_ns += 1);
    assert_rejected!(result, TimestampDecreased { op: 10, .. });
}

#[test]
fn rejects_wrong_results_reads_and_orders() {
    let result = verify_trimmed(|run| run.get_reply(3).1[0] = 0);
    assert_rejected!(result, ResultMismatch { op: 6, .. });
    let result = verify_trimmed(|run| run.reads.push(create_read(210, 4, 7, 10)));
    assert_rejected!(result, AccountMismatch { op: 4, .. });
    assert_rejected!(verify_trimmed(|run| run.writes[4].sent_at_ns = 551), RealTimeOrder { .. });
    assert_rejected!(verify_trimmed(|run| run.writes.swap(4, 5)), SubmissionOrder { op: 8, .. });
}

#[test]
fn rejects_a_retained_log_that_starts_late_or_is_not_a_chain() {
    let run = Run { trimmed_op: 4, ..create_trimmed_run() };
    let result = run.verify_edited(|log, _| drop(log.remove(4)));
    assert_rejected!(result, LogGap { expected_op: 5, actual_op: 6 });
    let result = run.verify_edited(|log, _| {
        let content = EntryContent::new(EntryKind::Expire, Body::new(Vec::new()));
        log[8] = create_entry(&log[7].get_header().to_head(), NOW_NS, content);
    });
    assert_rejected!(result, ChecksumMismatch { op: 9, .. });
}

#[test]
fn unknown_outcome_is_verified_unless_it_executed_at_a_trimmed_op() {
    let report = verify_with_run(|run| run.trimmed_op = 6).unwrap();
    assert_eq!(report.unacknowledged_request_count, 1);
    assert_rejected!(verify_with_run(|run| run.trimmed_op = 7), UnknownOutcome { .. });
}

#[test]
fn accepts_op_numbers_that_jump_at_a_restore() {
    const RESTORED_OP: u64 = 1 << 50;
    let mut run = create_trimmed_run();
    let mut replicas = run.create_replicas();
    replicas.iter_mut().for_each(|replica| replica.head_op = RESTORED_OP);
    (run.get_reply(5).0.op, run.trimmed_op) = (RESTORED_OP, RESTORED_OP);
    let report = run.verify_against(Vec::<Result<Entry, Infallible>>::new(), &replicas).unwrap();
    assert_eq!((report.head_op, report.acknowledged_request_count), (RESTORED_OP, 6));
}
