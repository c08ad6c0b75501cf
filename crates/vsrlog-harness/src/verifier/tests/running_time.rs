//! The deadline of a hold is in running time, which omits the jumps of log time.

use super::*;
use crate::records::{Expiry, TransferResult};

const SECOND_NS: u64 = 1_000_000_000;

/// Op 2 opens a hold of 30 s. Op 3 is 15 s later, and has `kind`; if that is `Request`, it is a plain transfer.
/// Op 4 is a post `post_s` after op 2, which gets `result`. After a refusal, op 5 is the expiry.
fn verify_post(
    kind: EntryKind,
    trimmed_op: u64,
    post_s: u64,
    result: TransferResult,
) -> Result<(), VerificationError> {
    let accounts = [BANK, ALICE].map(|id| Account { id, ledger: 840, ..Account::default() });
    let [hold, plain, post] = [1, 2, 3].map(|number| create_transfer(number, BANK, ALICE, 9));
    let hold = Transfer { flags: Transfer::PENDING, timeout_s: 30, ..hold };
    let post = Transfer { flags: Transfer::POST_PENDING, pending_id: hold.id, ..post };
    let batches = [hold, plain, post].map(|transfer| Batch::Transfers(vec![transfer]));
    let batches = [&[Batch::Accounts(accounts.into())], &batches[..]].concat();
    let is_posted = result == TransferResult::Ok;
    let (mut history, mut ledger) = (ClientHistory::default(), ReferenceLedger::default());
    let (mut head, mut log) = (LogHead::default(), Vec::new());
    let mut append_entry = |timestamp_ns, kind, body| {
        let entry = create_entry(&head, timestamp_ns, EntryContent::new(kind, Body::new(body)));
        head = entry.get_header().to_head();
        log.push(entry);
    };
    for (index, time_s) in [0, 0, 15, post_s].into_iter().enumerate() {
        let (op, timestamp_ns) = (index as u64 + 1, NOW_NS + time_s * SECOND_NS);
        if op == 3 && kind != EntryKind::Request {
            append_entry(timestamp_ns, kind, Vec::new());
            continue;
        }
        append_entry(timestamp_ns, EntryKind::Request, encode_batch(&batches[index]));
        if op == 4 && !is_posted {
            ledger.set_running_time(30 * SECOND_NS);
        }
        let mut codes = Vec::new();
        ledger.apply_batch(&batches[index], timestamp_ns, &mut codes);
        let write_index = history.record_submission(index, 0);
        let acknowledgement = Acknowledgement { op, timestamp_ns, replied_at_ns: 1 };
        history.record_acknowledgement(write_index, acknowledgement, codes);
    }
    if !is_posted {
        let timestamp_ns = NOW_NS + post_s * SECOND_NS;
        append_entry(timestamp_ns, EntryKind::Timer, Vec::new());
        ledger.apply_timer(timestamp_ns);
        history.expiries.push(Expiry { op: 5, timestamp_ns, id: 77, hold_id: hold.id, amount: 9 });
    }
    let replica = ReplicaState {
        head_op: head.op.0,
        head_checksum: head.checksum,
        summary: ledger.compute_summary(),
        lookups: Vec::new(),
        transfer_lookups: Vec::new(),
    };
    verify_run(
        &[history],
        |&index| batches[index].clone(),
        |_| true,
        |_| Vec::new(),
        trimmed_op,
        log.into_iter().skip(trimmed_op as usize).map(Ok::<_, Infallible>),
        &[replica],
        None,
    )
    .map(drop)
}

#[test]
fn post_has_one_correct_result_unless_a_trimmed_op_may_be_a_jump() {
    use EntryKind::{Request, TimeMark, TimeStep, ViewStart};
    // The refusal is accepted from `first_refusal_s` on, and the post up to `last_success_s`.
    for (kind, trimmed_op, first_refusal_s, last_success_s) in [
        (ViewStart, 0, 45, 44),
        (TimeStep, 1, 45, 44),
        (TimeMark, 0, 30, 29),
        (Request, 4, 30, 29),
        // Op 3 is trimmed, so all of the time from op 2 to op 4 may be a jump.
        (ViewStart, 4, 30, u64::MAX),
    ] {
        for post_s in [29, 30, 44, 45] {
            for (result, is_correct) in [
                (TransferResult::Ok, post_s <= last_success_s),
                (TransferResult::PendingNotOpen, post_s >= first_refusal_s),
            ] {
                match verify_post(kind, trimmed_op, post_s, result) {
                    Ok(()) if is_correct => {}
                    Err(ResultMismatch { op: 4, .. }) if !is_correct => {}
                    actual => panic!("{kind:?}, {trimmed_op}, {post_s} s, {result:?}: {actual:?}"),
                }
            }
        }
    }
}
