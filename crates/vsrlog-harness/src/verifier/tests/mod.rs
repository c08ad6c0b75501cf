//! A correct run is accepted, and each planted fault is rejected by the check that exists for it.

use std::convert::Infallible;

use vsrlog_format::entry::{Body, EntryContent, EntryKind, LogHead};
use vsrlog_format::types::{Checksum, Epoch, SessionId, Timestamp, View};

use super::VerificationError::*;
use super::*;
use crate::records::{
    Account, AccountLookup, AccountState, Acknowledgement, Decision, Read, RequestId, Transfer,
    TransferState,
};

const NOW_MS: u64 = 1_800_000_000_000;
const NOW_NS: u64 = NOW_MS * 1_000_000;

/// The account without a limit, and two that cannot overdraw.
const BANK: u128 = 1;
const ALICE: u128 = 2;
const BOB: u128 = 3;

fn create_transfer(number: u128, debit_id: u128, credit_id: u128, amount: u64) -> Transfer {
    Transfer {
        id: u128::from(NOW_MS) << 80 | number,
        debit_account_id: debit_id,
        credit_account_id: credit_id,
        amount,
        ledger: 840,
        code: 7,
        flags: 0,
        ..Transfer::default()
    }
}

#[derive(Clone)]
enum Answer {
    Unknown,
    NotExecuted,
    Reply(Acknowledgement, Vec<u8>),
}

#[derive(Clone)]
struct TestWrite {
    client: usize,
    batch: Batch,
    sent_at_ns: u64,
    answer: Answer,
}

/// A run in a form that tests can edit. `writes` is in submission order, and `log[0]` is op 1.
struct Run {
    writes: Vec<TestWrite>,
    reads: Vec<Read>,
    /// The session and batch of each request; `None` for another kind of entry.
    log: Vec<Option<(u64, Batch)>>,
    /// The verifier gets only the entries after this op.
    trimmed_op: u64,
    /// The indexes of the writes whose ids the verifier does not store.
    unique_writes: Vec<usize>,
}

impl Run {
    /// Write `i` is sent at `100 * i` ns and answered 50 ns later, so that no two overlap.
    ///
    /// | write | op | client | effect |
    /// |---|---|---|---|
    /// | 0 | 2 | 0 | creates the accounts |
    /// | 1 | 3 | 0 | the bank pays Alice 10 |
    /// | 2 | 5 | 1 | Alice pays Bob 7, and cannot pay 7 again |
    /// | 3 | 6 | 0 | repeats write 2 |
    /// | 4 | 7 | 1 | the bank pays Bob 1; the outcome is unknown |
    /// | 5 | 8 | 1 | the bank pays Bob 2 |
    /// | 6 | | 0 | unknown outcome, not in the log |
    /// | 7 | | 1 | not executed |
    fn create_correct() -> Self {
        let mut run = Self {
            writes: Vec::new(),
            reads: Vec::new(),
            log: vec![None],
            trimmed_op: 0,
            unique_writes: Vec::new(),
        };
        let accounts = [(BANK, 0), (ALICE, 1), (BOB, 1)].map(|(id, flags)| Account {
            id,
            ledger: 840,
            code: 7,
            flags,
            ..Account::default()
        });
        let pay_once = |number, credit_id, amount| {
            Batch::Transfers(vec![create_transfer(number, BANK, credit_id, amount)])
        };
        let pay_twice =
            Batch::Transfers([2, 3].map(|id| create_transfer(id, ALICE, BOB, 7)).into());
        run.append_write(0, Batch::Accounts(accounts.into()), &[0, 0, 0]);
        run.append_write(0, pay_once(1, ALICE, 10), &[0]);
        run.log.push(None);
        run.append_write(1, pay_twice.clone(), &[0, 12]);
        run.append_write(0, pay_twice, &[3, 2]);
        run.append_write(1, pay_once(4, BOB, 1), &[0]);
        run.writes[4].answer = Answer::Unknown;
        run.append_write(1, pay_once(5, BOB, 2), &[0]);
        for (client, number, answer) in [(0, 6, Answer::Unknown), (1, 7, Answer::NotExecuted)] {
            let (batch, sent_at_ns) = (pay_once(number, BOB, 1), 100 * number as u64);
            run.writes.push(TestWrite { client, batch, sent_at_ns, answer });
        }
        run.reads = vec![create_read(260, 5, 7, 10), create_read(160, 4, 0, 10)];
        run
    }

    fn append_write(&mut self, client: usize, batch: Batch, result_codes: &[u8]) {
        self.log.push(Some((client as u64, batch.clone())));
        let (op, sent_at_ns) = (self.log.len() as u64, 100 * self.writes.len() as u64);
        let reply = Acknowledgement { op, timestamp_ns: NOW_NS, replied_at_ns: sent_at_ns + 50 };
        let answer = Answer::Reply(reply, result_codes.to_vec());
        self.writes.push(TestWrite { client, batch, sent_at_ns, answer });
    }

    fn get_reply(&mut self, write_index: usize) -> (&mut Acknowledgement, &mut Vec<u8>) {
        match &mut self.writes[write_index].answer {
            Answer::Reply(acknowledgement, result_codes) => (acknowledgement, result_codes),
            _ => panic!("write {write_index} has no reply"),
        }
    }

    fn get_logged_transfers(&mut self, op: usize) -> &mut Vec<Transfer> {
        match &mut self.log[op - 1] {
            Some((_, Batch::Transfers(transfers))) => transfers,
            _ => panic!("op {op} has no transfers"),
        }
    }

    fn create_entries(&self) -> Vec<Entry> {
        let mut head = LogHead::default();
        let create_next = |request: &Option<(u64, Batch)>| {
            let content = match request {
                None => EntryContent::new(EntryKind::ViewStart, Body::new(Vec::new())),
                Some((session, batch)) => EntryContent {
                    session: SessionId(*session),
                    ..EntryContent::new(EntryKind::Request, Body::new(encode_batch(batch)))
                },
            };
            let entry = create_entry(&head, NOW_NS, content);
            head = entry.get_header().to_head();
            entry
        };
        self.log.iter().map(create_next).collect()
    }

    /// Returns three replicas that have applied the log correctly.
    fn create_replicas(&self) -> Vec<ReplicaState> {
        let mut ledger = ReferenceLedger::default();
        let ids = [1, 3, 99].map(|number| create_transfer(number, BANK, BOB, 1).id);
        let mut transfer_lookups: Vec<_> = ids.map(|id| (id, TransferState::NotFound)).into();
        transfer_lookups.push((1, TransferState::NotFound));
        for (op, request) in (1..).zip(&self.log) {
            let (Some((_, batch)), mut codes) = (request, Vec::new()) else { continue };
            ledger.apply_batch(batch, NOW_NS, &mut codes);
            for (item_index, (item, result_code)) in
                (0..).zip(batch.get_transfers().iter().zip(codes))
            {
                let undecided = (item.id, TransferState::NotFound);
                if let Some(lookup) = transfer_lookups.iter_mut().find(|other| **other == undecided)
                {
                    let (timestamp_ns, transfer) = (NOW_NS, *item);
                    lookup.1 = TransferState::Found(Decision {
                        op,
                        item_index,
                        timestamp_ns,
                        transfer,
                        result_code,
                    });
                }
            }
        }
        let lookups = [BOB, 99].map(|id| AccountLookup { id, state: ledger.lookup_account(id) });
        let state = ReplicaState {
            head_op: self.log.len() as u64,
            head_checksum: self.create_entries().last().unwrap().get_header().checksum,
            summary: ledger.compute_summary(),
            lookups: lookups.into(),
            transfer_lookups,
        };
        vec![state; 3]
    }

    fn verify_against<E: Display>(
        &self,
        log: impl IntoIterator<Item = Result<Entry, E>>,
        replicas: &[ReplicaState],
    ) -> Result<VerificationReport, VerificationError> {
        let mut clients = vec![ClientHistory::default(); 3];
        clients[2].reads = self.reads.clone();
        for (description, write) in self.writes.iter().enumerate() {
            let client = &mut clients[write.client];
            let index = client.record_submission(description, write.sent_at_ns);
            match write.answer.clone() {
                Answer::Unknown => {}
                Answer::NotExecuted => client.record_not_executed(index),
                Answer::Reply(reply, codes) => client.record_acknowledgement(index, reply, codes),
            }
        }
        let log = log.into_iter().skip(self.trimmed_op as usize);
        let generate_batch = |&index: &usize| self.writes[index].batch.clone();
        let may_repeat = |index: &usize| !self.unique_writes.contains(index);
        verify_run(
            &clients,
            generate_batch,
            may_repeat,
            |seed| vec![seed.into()],
            self.trimmed_op,
            log,
            replicas,
            None,
        )
    }

    fn verify_edited(
        &self,
        edit: impl FnOnce(&mut Vec<Entry>, &mut Vec<ReplicaState>),
    ) -> Result<VerificationReport, VerificationError> {
        let (mut entries, mut replicas) = (self.create_entries(), self.create_replicas());
        edit(&mut entries, &mut replicas);
        self.verify_against(entries.into_iter().map(Ok::<_, Infallible>), &replicas)
    }
}

fn create_entry(parent: &LogHead, timestamp_ns: u64, content: EntryContent) -> Entry {
    Entry::new(parent, Epoch(0), View(1), Timestamp(timestamp_ns), content)
}

/// Returns a read of Alice's account that takes 10 ns.
fn create_read(sent_at_ns: u64, op: u64, debits: u128, credits: u128) -> Read {
    let account = Account { id: ALICE, ledger: 840, code: 7, flags: 1, ..Account::default() };
    let state = Some(AccountState { account, debits, credits, ..AccountState::default() });
    let lookups = vec![AccountLookup { id: ALICE, state }];
    Read { sent_at_ns, replied_at_ns: sent_at_ns + 10, op, lookups, hashed_answer: None }
}

fn verify_with_run(edit: impl FnOnce(&mut Run)) -> Result<VerificationReport, VerificationError> {
    let mut run = Run::create_correct();
    edit(&mut run);
    run.verify_edited(|_, _| {})
}

fn verify_with_cluster(
    edit: impl FnOnce(&mut Vec<Entry>, &mut Vec<ReplicaState>),
) -> Result<VerificationReport, VerificationError> {
    Run::create_correct().verify_edited(edit)
}

macro_rules! assert_rejected {
    ($result:expr, $pattern:pat) => {
        let result = $result;
        assert!(matches!(result, Err($pattern)), "{result:?}");
    };
}

mod payments;
mod running_time;
mod trimmed;

#[test]
fn accepts_a_correct_run() {
    let report = verify_with_run(|_| {}).unwrap();
    assert_eq!((report.head_op, report.read_count), (8, 2));
    assert_eq!((report.acknowledged_request_count, report.unacknowledged_request_count), (5, 1));
    assert_eq!((report.summary.total_debits, report.summary.ok_transfer_count), (20, 4));
}

#[test]
fn ids_that_occur_once_need_not_be_stored_and_a_wrong_claim_of_that_rejects_the_run() {
    assert_eq!(verify_with_run(|run| run.unique_writes = vec![1, 4, 5]), verify_with_run(|_| {}));
    assert_rejected!(
        verify_with_run(|run| run.unique_writes = vec![2]),
        ResultMismatch { op: 6, .. }
    );
}

#[test]
fn rejects_a_wrong_past_balance() {
    let create_past_read =
        |debits| Read { replied_at_ns: u64::MAX, ..create_read(0, 4, debits, 10) };
    assert_eq!(verify_with_run(|run| run.reads.push(create_past_read(0))).unwrap().read_count, 3);
    assert_rejected!(
        verify_with_run(|run| run.reads.push(create_past_read(7))),
        AccountMismatch { op: 4, .. }
    );
}

#[test]
fn rejects_a_transfer_reordered_within_its_batch() {
    let result = verify_with_run(|run| run.get_logged_transfers(5).swap(0, 1));
    assert_rejected!(result, ContentMismatch { op: 5, item_index: 0, .. });
}

#[test]
fn rejects_results_that_come_from_another_order() {
    // Writes 1 and 2 overlap, so either order is allowed, but Alice pays before she has money.
    let result = verify_with_run(|run| {
        run.reads.clear();
        run.writes[2].sent_at_ns = 110;
        run.log.swap(2, 4);
        (run.get_reply(1).0.op, run.get_reply(2).0.op) = (5, 3);
    });
    let transfer = create_transfer(2, ALICE, BOB, 7);
    assert_eq!(
        result.unwrap_err().to_string(),
        format!(
            "request 0 of client 1 at op 3, item 0 ({transfer:?}): expected ExceedsCredits, got Ok"
        )
    );
}

#[test]
fn rejects_a_lost_transfer() {
    let result = verify_with_run(|run| run.get_logged_transfers(5).truncate(1));
    assert_rejected!(result, ContentMismatch { op: 5, item_index: 1, .. });
}

#[test]
fn rejects_a_lost_request() {
    const REQUEST: RequestId = RequestId { client: 0, index: 1 };
    let result = verify_with_run(|run| run.log[2] = None);
    assert_rejected!(result, LostRequest { op: 3, request: REQUEST, .. });
    assert_rejected!(verify_with_run(|run| run.log.truncate(7)), LostRequest { op: 8, .. });
    assert_rejected!(verify_with_run(|run| run.get_reply(5).0.op = 0), LostRequest { op: 0, .. });
}

#[test]
fn rejects_a_duplicated_transfer() {
    let result = verify_with_run(|run| run.get_logged_transfers(3).extend_from_within(..));
    assert_rejected!(result, ContentMismatch { op: 3, item_index: 1, .. });
}

#[test]
fn rejects_a_repeated_id_that_took_effect_again() {
    let result = verify_with_run(|run| run.get_reply(3).1[0] = 0);
    assert_rejected!(result, ResultMismatch { op: 6, item_index: 0, .. });
}

#[test]
fn rejects_a_request_that_is_in_the_log_twice() {
    for op in [3, 7] {
        let result = verify_with_run(|run| run.log.push(run.log[op - 1].clone()));
        assert_rejected!(result, UnexpectedRequest { op: 9, .. });
    }
}

#[test]
fn rejects_a_request_that_nobody_sent() {
    let result = verify_with_run(|run| run.get_logged_transfers(7)[0].amount += 1);
    assert_rejected!(result, UnexpectedRequest { op: 7, .. });
    let result = verify_with_run(|run| run.log.push(Some((0, Batch::Transfers(Vec::new())))));
    assert_rejected!(result, UnexpectedRequest { op: 9, .. });
}

#[test]
fn rejects_a_request_that_was_reported_as_not_executed() {
    let result = verify_with_run(|run| run.writes[4].answer = Answer::NotExecuted);
    assert_rejected!(result, UnexpectedRequest { op: 7, .. });
}

#[test]
fn accepts_equal_requests_with_unknown_outcomes_as_often_as_they_were_sent() {
    let verify_copies = |copy_count| {
        verify_with_run(|run| {
            run.writes.push(TestWrite { client: 0, sent_at_ns: 900, ..run.writes[4].clone() });
            run.log.extend(vec![run.log[6].clone(); copy_count]);
        })
    };
    assert_eq!(verify_copies(0).unwrap().unacknowledged_request_count, 1);
    assert_eq!(verify_copies(1).unwrap().unacknowledged_request_count, 2);
    assert_rejected!(verify_copies(2), UnexpectedRequest { op: 10, .. });
}

#[test]
fn rejects_two_acknowledgements_of_one_op() {
    let result = verify_with_run(|run| run.get_reply(3).0.op = 5);
    assert_rejected!(result, OpAcknowledgedTwice { op: 5, .. });
}

#[test]
fn rejects_a_reply_with_a_wrong_timestamp_result_count_or_code() {
    let result = verify_with_run(|run| run.get_reply(1).0.timestamp_ns += 1);
    assert_rejected!(result, TimestampMismatch { op: 3, .. });
    let result = verify_with_run(|run| run.get_reply(2).1.truncate(1));
    assert_rejected!(result, ResultCountMismatch { op: 5, expected: 2, actual: 1, .. });
    let error = verify_with_run(|run| run.get_reply(0).1[2] = 200).unwrap_err();
    assert!(error.to_string().ends_with("expected Ok, got the undefined result 200"), "{error}");
}

#[test]
fn rejects_an_op_order_against_real_time() {
    let result = verify_with_run(|run| run.writes[2].sent_at_ns = 351);
    assert_rejected!(result, RealTimeOrder { sent_at_ns: 351, later: Operation::Read(2, 5), .. });
    let verify_send_time =
        |sent_at_ns| verify_with_run(|run| run.writes[4].sent_at_ns = sent_at_ns);
    assert!(verify_send_time(550).is_ok());
    assert_rejected!(verify_send_time(551), RealTimeOrder { later: Operation::Write(_, 8), .. });
}

#[test]
fn rejects_an_op_order_against_submission_order() {
    // The client submits the write at op 8 before the one at op 5, in two different sessions.
    let result = verify_with_run(|run| {
        run.writes.swap(2, 5);
        run.log[4].as_mut().unwrap().0 = 8;
        run.log[7].as_mut().unwrap().0 = 9;
    });
    assert_rejected!(result, SubmissionOrder { op: 8, previous_op: 5, .. });
}

#[test]
fn request_with_an_unknown_outcome_is_ordered_only_within_its_session() {
    let verify_in_session = |session| {
        verify_with_run(|run| {
            run.writes.swap(4, 5);
            run.log[6].as_mut().unwrap().0 = session;
        })
    };
    assert_rejected!(verify_in_session(1), SubmissionOrder { op: 8, previous_op: 7, .. });
    assert!(verify_in_session(9).is_ok());
}

#[test]
fn rejects_a_read_with_a_wrong_balance() {
    let result = verify_with_run(|run| run.reads.push(create_read(210, 4, 7, 10)));
    assert_rejected!(result, AccountMismatch { op: 4, id: ALICE, .. });
    let result = verify_with_run(|run| run.reads[0].lookups[0].state = None);
    assert_rejected!(result, AccountMismatch { op: 5, actual: None, .. });
}

#[test]
fn rejects_a_stale_read() {
    let result = verify_with_run(|run| run.reads.push(create_read(251, 4, 0, 10)));
    assert_rejected!(result, RealTimeOrder { earlier: Operation::Read(2, 4), .. });
}

#[test]
fn rejects_a_read_that_goes_back_behind_an_earlier_read() {
    let verify_reads = |first_read, second_read| {
        verify_with_run(|run| run.reads.extend([first_read, second_read]))
    };
    let result = verify_reads(create_read(210, 5, 7, 10), create_read(230, 4, 0, 10));
    assert_rejected!(result, RealTimeOrder { later: Operation::Read(2, 5), .. });
    // Op 4 is not a write, so these two reads see the same state.
    assert!(verify_reads(create_read(210, 4, 0, 10), create_read(230, 3, 0, 10)).is_ok());
}

#[test]
fn rejects_a_read_beyond_the_log() {
    let result = verify_with_run(|run| run.reads.push(create_read(900, 9, 7, 10)));
    assert_rejected!(result, ReadBeyondLog { op: 9, client: 2, head_op: 8 });
}

#[test]
fn rejects_replicas_with_different_logs() {
    let result = verify_with_cluster(|_, replicas| replicas[2].head_checksum = Checksum::from(1));
    assert_rejected!(result, HeadMismatch { replica: 2, .. });
    let result = verify_with_cluster(|_, replicas| replicas[1].head_op -= 1);
    assert_rejected!(result, HeadMismatch { replica: 1, .. });
    assert_rejected!(verify_with_cluster(|_, replicas| replicas.clear()), NoReplicas);
}

#[test]
fn rejects_a_replica_with_wrong_balances() {
    let result = verify_with_cluster(|_, replicas| replicas[1].summary.balance_digest ^= 1);
    assert_rejected!(result, SummaryMismatch { op: 8, replica: 1, .. });
    let result = verify_with_cluster(|_, replicas| {
        replicas[2].lookups[0].state.as_mut().unwrap().credits += 1;
    });
    assert_rejected!(result, AccountMismatch { op: 8, id: BOB, .. });
}

#[test]
fn rejects_a_replica_that_does_not_conserve_money() {
    let result = verify_with_cluster(|_, replicas| replicas[1].summary.total_credits += 1);
    assert_rejected!(result, MoneyNotConserved { replica: 1, total_debits: 20, total_credits: 21 });
}

#[test]
fn rejects_a_log_that_is_not_the_chain_of_the_replicas() {
    assert_rejected!(verify_with_cluster(|log, _| log.truncate(7)), LogTooShort { last_op: 7, .. });
    let result = verify_with_cluster(|log, _| drop(log.remove(0)));
    assert_rejected!(result, LogGap { expected_op: 1, actual_op: 2 });
    let replace_entry = |index: usize, log: &mut Vec<Entry>| {
        let content = EntryContent::new(EntryKind::Expire, Body::new(Vec::new()));
        log[index] = create_entry(&log[index - 1].get_header().to_head(), NOW_NS, content);
    };
    let result = verify_with_cluster(|log, _| replace_entry(3, log));
    assert_rejected!(result, ChecksumMismatch { op: 4, .. });
    let result = verify_with_cluster(|log, _| replace_entry(7, log));
    assert_rejected!(result, ChecksumMismatch { op: 8, .. });
}

#[test]
fn rejects_a_timestamp_that_decreases() {
    let result = verify_with_cluster(|log, _| {
        let parent = LogHead { timestamp: Timestamp(0), ..log[2].get_header().to_head() };
        let content = EntryContent::new(EntryKind::ViewStart, Body::new(Vec::new()));
        log[3] = create_entry(&parent, NOW_NS - 1, content);
    });
    assert_rejected!(result, TimestampDecreased { op: 4, .. });
}

#[test]
fn rejects_an_unreadable_log() {
    let run = Run::create_correct();
    let log = run.create_entries().into_iter().take(2).map(Ok).chain([Err("damaged block")]);
    let error = run.verify_against(log, &run.create_replicas()).unwrap_err();
    assert_eq!(error.to_string(), "op 3 could not be read from the log: damaged block");
}

#[test]
fn ignores_entries_after_the_replicas_reported_their_state() {
    let result = verify_with_cluster(|log, _| log.push(log[2].clone()));
    assert_eq!(result.unwrap().head_op, 8);
}

#[test]
fn reports_the_earliest_violation_of_a_run_that_spans_many_chunks() {
    let verify_faults = |wrong_result_op: usize, wrong_content_op: usize| {
        verify_with_run(|run| {
            for first in (100..60_100).step_by(200) {
                let transfers = (first..first + 200).map(|id| create_transfer(id, BANK, BOB, 1));
                run.append_write(0, Batch::Transfers(transfers.collect()), &[0; 200]);
            }
            run.get_reply(wrong_result_op - 1).1[199] = 12;
            run.get_logged_transfers(wrong_content_op)[5].code += 1;
            run.log[299] = None;
        })
    };
    assert_rejected!(verify_faults(100, 200), ResultMismatch { op: 100, item_index: 199, .. });
    assert_rejected!(verify_faults(200, 100), ContentMismatch { op: 100, item_index: 5, .. });
    assert_rejected!(verify_faults(299, 299), ContentMismatch { op: 299, .. });
    assert_rejected!(verify_faults(302, 301), LostRequest { op: 300, .. });
}
