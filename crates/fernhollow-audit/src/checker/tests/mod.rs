//! Each test plants violations of one promise in a correct history, one at a time.

mod fixture;
mod ledger;
mod payments;

use std::time::Duration;

use fernhollow::{Summary, Transfer, TransferResult};
use fixture::{
    BARRIER_OP, BATCH_SIZE, History, LAST_OP, LIMITS, UNKNOWN_OP, create_reports, create_seed,
    get_time,
};
use vsrlog::{Execution, Standing};

use super::availability::Availability;
use super::ledger::compute_initial_summary;
use super::{Check, Checker, Report};
use crate::digest::Digest;
use crate::history::{
    Answer, Consistency, Consumer, Decision, Event, Outcome, Position, Read, ReplicaReport,
    StreamItem,
};

/// The indexes for `History::get_read`.
const SUMMARY: usize = 0;
const ACCOUNTS: usize = 1;
const TRANSFERS: usize = 2;
const EXACT_OP: usize = 3;
const MINIMUM_OP: usize = 4;

fn list_violated_checks(change: impl FnOnce(&mut History)) -> Vec<Check> {
    let mut history = History::new();
    change(&mut history);
    history.list_violated_checks()
}

#[track_caller]
fn assert_rejected(check: Check, plant_violation: impl FnOnce(&mut History)) {
    let violated_checks = list_violated_checks(plant_violation);
    assert!(violated_checks.contains(&check), "expected {check:?} among {violated_checks:?}");
}

#[track_caller]
fn assert_accepted(change: impl FnOnce(&mut History)) {
    assert_eq!(list_violated_checks(change), []);
}

fn get_summary(history: &mut History, op: u64) -> &mut Summary {
    match &mut history.get_read(op, SUMMARY).answer {
        Answer::Summary(summary) => summary,
        answer => panic!("expected a summary, not {answer:?}"),
    }
}

#[test]
fn correct_history_is_accepted() {
    assert_accepted(|_| {});
}

#[test]
fn stale_read_during_account_creation_is_compared_with_its_op() {
    let check_read = |consistency, op, summary| {
        let mut checker = Checker::new(1_000_000, 1_000, LIMITS);
        for batch_count in 1..=125 {
            let (op, account_count) = (u64::from(batch_count) + 2, batch_count * 8_000);
            checker.handle_event(Event::AccountCreation { op, account_count });
        }
        let (start, end, answer) = (get_time(0, 0), get_time(0, 1), Answer::Summary(summary));
        let read = Read { replica: Some(3), consistency, start, end, op, answer };
        checker.handle_event(Event::Read(read));
        checker.handle_event(Event::Barrier { op: 127 });
        checker.into_report().list_violated_checks()
    };
    let stale = Consistency::MinimumOp(0);
    let empty_summary = compute_initial_summary(0);
    // The answers of a replica that lagged at the start of a run.
    for (op, account_count, balance_digest) in [
        (99, 776_000, 10_167_875_833_615_555_086),
        (101, 792_000, 8_719_680_533_400_553_028),
        (103, 808_000, 10_348_812_629_210_118_156),
        (117, 920_000, 119_779_886_944_738_500),
        (124, 976_000, 9_468_771_397_325_129_284),
    ] {
        let summary = Summary { account_count, balance_digest, ..empty_summary };
        assert_eq!(check_read(stale, op, summary), []);
    }
    assert_eq!(check_read(stale, 2, empty_summary), []);
    assert_eq!(check_read(stale, 3, empty_summary), [Check::ReadValues]);
    let summary = compute_initial_summary(776_000);
    assert_eq!(check_read(stale, 98, summary), [Check::ReadValues]);
    assert_eq!(check_read(stale, 127, summary), [Check::ReadValues]);
    assert_eq!(check_read(Consistency::Linearizable, 99, summary), [Check::RealTimeOrder]);
}

#[test]
fn contradictory_positions_are_rejected() {
    assert_rejected(Check::OneOrder, |history| history.get_reply(2).0.op = 1);
    assert_rejected(Check::OneOrder, |history| history.get_reply(2).0.item_index = 1);
    assert_rejected(Check::OneOrder, |history| {
        *history.get_reply(2).0 = Position { op: 1, item_index: BATCH_SIZE.into() };
    });
}

#[test]
fn lost_write_is_rejected() {
    assert_rejected(Check::Durability, |history| {
        *get_summary(history, 3) = *get_summary(history, 2)
    });
    assert_rejected(Check::Durability, |history| {
        let mut write = history.get_write(LAST_OP).clone();
        write.outcome = Outcome::Reply {
            position: Position { op: LAST_OP + 1, item_index: 0 },
            timestamp_ns: 0,
            results: Vec::new(),
        };
        history.insert_event(Event::Write(write));
    });
    assert_rejected(Check::Durability, |history| {
        history.get_write(UNKNOWN_OP).outcome =
            Outcome::Error { execution: Execution::Executed, position: None };
    });
}

#[test]
fn second_execution_is_rejected() {
    assert_rejected(Check::AtMostOnce, |history| {
        let summary = get_summary(history, 3);
        summary.batch_count += 1;
        summary.transfer_count += u64::from(BATCH_SIZE);
    });
    assert_rejected(Check::WriteResults, |history| {
        let mut results = history.get_reply(6).2.iter_mut();
        *results.find(|result| **result == TransferResult::Exists).unwrap() = TransferResult::Ok;
    });
}

#[test]
fn false_not_executed_is_rejected() {
    assert_rejected(Check::NotExecuted, |history| {
        let position = Some(Position { op: UNKNOWN_OP, item_index: 0 });
        history.get_write(UNKNOWN_OP).outcome =
            Outcome::Error { execution: Execution::NotExecuted, position };
    });
}

#[test]
fn reordering_within_a_session_is_rejected() {
    assert_rejected(Check::SessionOrder, |history| {
        history.get_reply(1).0.op = 3;
        history.get_reply(3).0.op = 1;
    });
}

#[test]
fn write_that_contradicts_real_time_is_rejected() {
    assert_rejected(Check::RealTimeOrder, |history| {
        let write = history.get_write(3);
        (write.start, write.end) = (get_time(1, 0), get_time(1, 500));
    });
    // The reads of op 2 start after this reply, and lack the write.
    assert_rejected(Check::RealTimeOrder, |history| {
        let write = history.get_write(3);
        (write.start, write.end) = (get_time(2, 0), get_time(2, 150));
    });
    assert_rejected(Check::RealTimeOrder, |history| {
        history.get_reply(BARRIER_OP + 1).0.op = BARRIER_OP
    });
}

#[test]
fn failed_write_may_execute_after_its_error() {
    assert_accepted(|history| {
        let write = history.get_write(UNKNOWN_OP);
        (write.start, write.end) = (get_time(5, 500), get_time(5, 600));
    });
}

#[test]
fn stale_or_premature_read_is_rejected() {
    for (start, end) in [(get_time(3, 150), get_time(3, 160)), (get_time(1, 500), get_time(1, 600))]
    {
        assert_rejected(Check::RealTimeOrder, |history| {
            let read = history.get_read(2, SUMMARY);
            (read.start, read.end) = (start, end);
        });
    }
    // No reply bounds the failed write, but a read that has seen it does.
    assert_rejected(Check::RealTimeOrder, |history| {
        let read = history.get_read(UNKNOWN_OP - 1, SUMMARY);
        (read.start, read.end) = (get_time(UNKNOWN_OP, 400), get_time(UNKNOWN_OP, 500));
    });
    assert_rejected(Check::RealTimeOrder, |history| {
        let mut read = history.get_read(2, SUMMARY).clone();
        (read.start, read.end) = (get_time(BARRIER_OP, 500), get_time(BARRIER_OP, 600));
        history.insert_event(Event::Read(read));
    });
}

#[test]
fn read_without_a_quorum_may_be_old_but_not_wrong() {
    let insert_old_read = |history: &mut History, op| {
        let mut read = history.get_read(2, MINIMUM_OP).clone();
        (read.op, read.consistency) = (op, Consistency::MinimumOp(0));
        history.insert_event(Event::Read(read));
    };
    assert_accepted(|history| insert_old_read(history, 2));
    assert_rejected(Check::AtMostOnce, |history| insert_old_read(history, 1));
    assert_rejected(Check::MinimumOp, |history| {
        history.get_read(2, MINIMUM_OP).consistency = Consistency::MinimumOp(3);
    });
}

#[test]
fn wrong_result_is_rejected() {
    assert_rejected(Check::WriteResults, |history| history.get_reply(2).2.truncate(1));
    assert_rejected(Check::WriteResults, |history| {
        let mut results = history.get_reply(4).2.iter_mut();
        let result = results.find(|result| **result == TransferResult::LinkedTransferFailed);
        *result.unwrap() = TransferResult::Ok;
    });
}

#[test]
fn wrong_read_value_is_rejected() {
    assert_rejected(Check::ReadValues, |history| get_summary(history, 2).balance_digest ^= 1);
    for index in [ACCOUNTS, EXACT_OP] {
        assert_rejected(Check::ReadValues, |history| {
            history.get_read(3, index).answer = history.get_read(2, index).answer.clone();
        });
    }
    let changes: [fn(&mut Option<Decision>); 3] = [
        |state| *state = None,
        |state| state.as_mut().unwrap().timestamp_ns += 1,
        |state| state.as_mut().unwrap().transfer_hash ^= 1,
    ];
    for change in changes {
        assert_rejected(Check::ReadValues, |history| {
            if let Answer::Transfers { states, .. } = &mut history.get_read(2, TRANSFERS).answer {
                change(&mut states[0]);
            }
        });
    }
}

#[test]
fn created_money_is_rejected() {
    assert_rejected(Check::Conservation, |history| get_summary(history, 2).total_credits += 1);
}

#[test]
fn decreasing_or_distant_timestamp_is_rejected() {
    assert_rejected(Check::Timestamps, |history| {
        *history.get_reply(3).1 = *history.get_reply(2).1 - 1
    });
    assert_rejected(Check::Timestamps, |history| {
        *history.get_reply(LAST_OP).1 += 3_600_000_000_000
    });
}

#[test]
fn wrong_stream_is_rejected() {
    for (consumer, check) in
        Consumer::ALL.into_iter().zip([Check::Export, Check::Export, Check::Subscription])
    {
        let history = History::new();
        let [index, next_index, last_index] =
            [2, 3, LAST_OP].map(|op| history.find_stream_event(consumer, op));
        assert_rejected(check, |history| drop(history.events.remove(index)));
        assert_rejected(check, |history| drop(history.events.remove(last_index)));
        assert_rejected(check, |history| {
            history.events.insert(index, history.events[index].clone())
        });
        assert_rejected(check, |history| history.events.swap(index, next_index));
        assert_rejected(check, |history| *history.get_stream_item(consumer, 2).0 += 1);
        assert_rejected(check, |history| {
            history
                .get_stream_item(consumer, 2)
                .1
                .add_submitted(create_seed(2).get_transfer_id(0), 1);
        });
        let create_trimmed =
            |first_op| Event::Stream { consumer, item: StreamItem::Trimmed { first_op } };
        let skip_op = |history: &mut History| history.events[index] = create_trimmed(3);
        match consumer {
            Consumer::Subscription => assert_accepted(skip_op),
            Consumer::Export | Consumer::ResumedExport => assert_rejected(check, skip_op),
        }
        assert_rejected(check, |history| history.events.insert(index, create_trimmed(2)));
    }
}

#[test]
fn final_export_that_is_absent_or_lacks_an_op_is_rejected() {
    let index = History::new().events.len() - 2;
    assert_eq!(
        list_violated_checks(|history| drop(history.events.remove(index))),
        [Check::History]
    );
    for missing_op in 1..=LAST_OP {
        let violated_checks = list_violated_checks(|history| {
            let digest = history.digest_export(|op| op != missing_op);
            history.events[index] = Event::FinalExport { replica: 0, digest };
        });
        assert_eq!(violated_checks, [Check::History]);
    }
}

#[test]
fn export_digest_depends_on_every_field_and_on_a_missing_result() {
    let compute_digest = |transfer, item_index, result| {
        let mut digest = Digest::default();
        digest.add_exported(&fernhollow::ExportedTransfer::new(
            vsrlog::OpNumber(0),
            item_index,
            0,
            transfer,
            result,
        ));
        digest
    };
    let (transfer, ok) = (Transfer::default(), Some(TransferResult::Ok));
    for digest in [
        compute_digest(Transfer { id: 1 << 127, ..transfer }, 0, ok),
        compute_digest(Transfer { debit_account_id: 1, ..transfer }, 0, ok),
        compute_digest(Transfer { credit_account_id: 1, ..transfer }, 0, ok),
        compute_digest(Transfer { amount: 1, ..transfer }, 0, ok),
        compute_digest(Transfer { ledger: 1, ..transfer }, 0, ok),
        compute_digest(Transfer { code: 1, ..transfer }, 0, ok),
        compute_digest(Transfer { flags: 1, ..transfer }, 0, ok),
        compute_digest(transfer, 1, ok),
        compute_digest(transfer, 0, None),
    ] {
        assert_ne!(digest, compute_digest(transfer, 0, ok));
    }
}

#[test]
fn changed_past_balance_or_deleted_history_is_rejected() {
    let repeat_read = |history: &mut History, answered_op| {
        let [expected, states] =
            [2, answered_op].map(|op| match &history.get_read(op, ACCOUNTS).answer {
                Answer::Accounts { states, .. } => states.clone(),
                answer => panic!("expected accounts, not {answer:?}"),
            });
        history.insert_event(Event::RepeatedRead { replica: None, op: 2, expected, states });
    };
    assert_accepted(|history| repeat_read(history, 2));
    assert_rejected(Check::History, |history| repeat_read(history, 3));
    assert_rejected(Check::History, |history| {
        history.insert_event(Event::Deletion { call: String::new() })
    });
}

#[test]
fn disagreement_is_rejected() {
    assert_rejected(Check::Agreement, |history| {
        history.get_read(LAST_OP, ACCOUNTS).replica = Some(1);
    });
    assert_rejected(Check::Agreement, |history| {
        let mut reports = create_reports(&[0], Standing::Verified);
        reports[0].has_divergence = true;
        history.insert_event(Event::Sample { time: get_time(BARRIER_OP, 500), reports });
    });
}

/// Adds a sample of `reports` at a time when no write has been acknowledged for over the limit.
fn add_late_sample(history: &mut History, reports: Vec<ReplicaReport>) {
    history
        .events
        .push(Event::Sample { time: get_time(LAST_OP, 101 + LIMITS.max_gap_ms), reports });
}

#[test]
fn gap_despite_a_quorum_is_rejected() {
    let quorums =
        [(&[0, 1, 2, 3][..], Standing::Verified), (&[0, 1, 2, 3, 4], Standing::Unverified)];
    for (replicas, standing) in quorums {
        assert_rejected(Check::Availability, |history| {
            add_late_sample(history, create_reports(replicas, standing));
        });
    }
}

#[test]
fn gap_despite_a_quorum_with_demoted_voters_is_rejected() {
    for replicas in [&[2, 3, 4, 5][..], &[1, 2, 3]] {
        let mut reports = create_reports(replicas, Standing::Verified);
        reports.iter_mut().for_each(|report| report.demoted = report.voters.split_off(4));
        assert_rejected(Check::Availability, |history| add_late_sample(history, reports));
    }
}

#[test]
fn gap_with_three_full_disks_is_accepted_and_with_two_it_is_rejected() {
    let add_gap = |history: &mut History, replicas| {
        history.events.push(Event::FullDisks { replicas });
        add_late_sample(history, create_reports(&[0, 1, 2, 3, 4, 5], Standing::Verified));
    };
    assert_accepted(|history| add_gap(history, vec![0, 2, 4]));
    assert_rejected(Check::Availability, |history| add_gap(history, vec![0, 2]));
}

#[test]
fn each_gap_over_a_second_is_kept_for_as_long_as_it_had_a_quorum() {
    // One letter per 200 ms: a reply, a sample with or without a quorum, or nothing.
    let list_gaps = |events: &str| {
        let (mut availability, mut report) = (Availability::default(), Report::default());
        for (index, event) in (0..).zip(events.chars()) {
            let time = index * Duration::from_millis(200);
            let replicas = &[0, 1, 2, 3][..if event == 'q' { 4 } else { 3 }];
            let reports = create_reports(replicas, Standing::Verified);
            match event {
                'R' => availability.record_reply(time, &mut report),
                'q' | 'n' => availability.check_sample(time, &reports, Duration::MAX, &mut report),
                _ => {}
            }
        }
        availability.record_end(&mut report);
        let to_index = |time: Duration| time.as_millis() / 200;
        report.gaps.iter().map(|gap| to_index(gap.start)..to_index(gap.end)).collect::<Vec<_>>()
    };
    assert_eq!(list_gaps("RqqqqRqqqqqRqqqqqqnqqqqqRqqqqqq"), [5..11, 11..17, 18..24, 24..30]);
    assert_eq!(list_gaps("RqqqnqqqRnnnnnnnRq.........R"), []);
}

#[test]
fn gap_without_a_quorum_is_accepted() {
    let changes: [fn(&mut ReplicaReport); 5] = [
        |report| report.standing = Standing::Unverified,
        |report| report.standing = Standing::Empty,
        |report| report.is_fetching_checkpoint = true,
        |report| report.linked_replicas.truncate(2),
        |report| report.voters.retain(|voter| *voter != 0),
    ];
    for change in changes {
        let mut reports = create_reports(&[0, 1, 2, 3], Standing::Verified);
        change(&mut reports[0]);
        assert_accepted(|history| add_late_sample(history, reports));
    }
    assert_accepted(|history| {
        add_late_sample(history, create_reports(&[0, 1, 2], Standing::Verified))
    });
}

#[test]
fn failure_of_a_replica_is_rejected() {
    assert_rejected(Check::NoCrash, |history| {
        history.insert_event(Event::Exit { replica: 0, status: "exit status: 1".into() });
    });
    assert_rejected(Check::Recovery, |history| {
        history.insert_event(Event::RecoveryTimeout { condition: "replica 0 is verified".into() });
    });
}

#[test]
fn excessive_usage_is_rejected() {
    let create_usage = |extra_memory_mib, extra_disk_mib| Event::Usage {
        replica: 0,
        memory_mib: LIMITS.max_memory_mib + extra_memory_mib,
        disk_mib: LIMITS.max_disk_mib + extra_disk_mib,
    };
    assert_accepted(|history| history.insert_event(create_usage(0, 0)));
    assert_rejected(Check::Bounds, |history| history.insert_event(create_usage(1, 0)));
    assert_rejected(Check::Bounds, |history| history.insert_event(create_usage(0, 1)));
}
