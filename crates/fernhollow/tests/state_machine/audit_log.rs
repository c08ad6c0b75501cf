//! The audit log and the grants across checkpoints, restores and deletions, and the size of the audit log.

use fernhollow::wire::access::{CallerPage, EventPage, decode_value_reply, encode_value_request};
use fernhollow::wire::history::DeletionRequest;
use fernhollow::wire::{Operation, ReplyError, decode_results, encode_request, encode_transfers};
use fernhollow::{
    AccountControls, AccountUpdate, AuditAction, AuditQuery, Grant, GrantChange, GrantSubject,
    Refusal,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vsrlog::certificates::Identity;
use vsrlog::{OpNumber, StateMachine};

use crate::fixture::{TestLedger, build_account, build_transfer};

type Event = (u64, u64, String, AuditAction);

impl TestLedger {
    /// Returns a ledger whose accounts 1 and 2 precede the audit log.
    fn with_audit_log() -> Self {
        Self { format: 7, ..Self::new() }
    }

    fn submit_as(&mut self, identity: Identity, request: &[u8]) -> Vec<u8> {
        self.caller = Some(identity);
        self.apply_request(request)
    }

    fn list_events(&mut self, mut query: AuditQuery) -> Vec<Event> {
        let mut events = Vec::new();
        loop {
            let reply = self.read_query(&encode_value_request(Operation::ListEvents, &query));
            let (_, page): (_, EventPage) = decode_value_reply(&reply).unwrap();
            events.extend(page.events);
            if page.next_op > page.last_op {
                return events;
            }
            assert!(query.first_op.replace(OpNumber(page.next_op)) < Some(OpNumber(page.next_op)));
        }
    }

    fn lookup_callers(&mut self, ops: &[u64]) -> Vec<Option<String>> {
        let mut callers = Vec::new();
        while callers.len() < ops.len() {
            let ops = &ops[callers.len()..ops.len().min(callers.len() + 8_000)];
            let reply = self.read_query(&encode_request(Operation::LookupCallers, ops));
            let (_, page): (_, CallerPage) = decode_value_reply(&reply).unwrap();
            assert!(!page.callers.is_empty());
            callers.extend(page.callers);
        }
        callers
    }
}

#[test]
fn audit_log_equals_a_model_in_memory_in_the_history_and_after_deletions() {
    let (mut ledger, mut rng) = (TestLedger::new(), StdRng::seed_from_u64(1));
    ledger.create_transfer(build_transfer(ledger.now_ms, 0));
    ledger.format = 7;
    let (mut events, mut callers) = (Vec::<Event>::new(), vec![(ledger.op.0, None)]);
    let (mut account_count, mut version, mut snapshot) = (2, 0, None);
    for round in 0..24 {
        // Some rounds have no transfer, and some have more rows than a chunk.
        let (op_count, transfer_weight) = ([3, 40, 9_000][round % 3], [0, 6, 1, 0][round % 4]);
        for _ in 0..op_count {
            ledger.now_ms += rng.random_range(0..3);
            let name = format!("service-{}", rng.random_range(0..3));
            let (op, time_ns, caller) =
                (ledger.op.0 + 1, ledger.now_ms * 1_000_000, format!("client:{name}"));
            let request = match rng.random_range(0..2 + transfer_weight) {
                0 => {
                    // The first account exists.
                    let first_id = account_count;
                    account_count += rng.random_range(0..3);
                    let accounts = Vec::from_iter((first_id..=account_count).map(build_account));
                    events.extend(accounts[1..].iter().map(|&account| {
                        (op, time_ns, caller.clone(), AuditAction::CreateAccount(account))
                    }));
                    encode_request(Operation::CreateAccounts, &accounts)
                }
                1 => {
                    version += 1;
                    let controls = AccountControls { version, ..AccountControls::default() };
                    events.push((
                        op,
                        time_ns,
                        caller,
                        AuditAction::UpdateAccount(build_account(2), controls),
                    ));
                    let update = AccountUpdate {
                        id: 2,
                        expected_version: version - 1,
                        ..AccountUpdate::default()
                    };
                    encode_request(Operation::UpdateAccounts, &[update, update])
                }
                _ => {
                    callers.push((op, Some(caller)));
                    encode_transfers(&[build_transfer(ledger.now_ms, op.into())])
                }
            };
            ledger.submit_as(Identity::Client(name), &request);
        }
        match snapshot.take() {
            Some(snapshot) => _ = ledger.finish_snapshot(snapshot),
            None if round % 5 == 0 => {
                ledger.take_checkpoint();
                ledger.restore_checkpoint();
            }
            None => snapshot = Some(ledger.ledger.capture()),
        }
        if round % 9 == 8 {
            let before_op = ledger.op.0 - 10_000.min(ledger.op.0 / 2);
            let request = encode_request(
                Operation::DeleteHistory,
                &[DeletionRequest::without_plan(before_op)],
            );
            ledger.submit_as(Identity::Operator("admin".into()), &request);
            events.retain(|event| event.0 >= before_op);
            callers.retain(|(op, _)| *op >= before_op);
            events.push((
                ledger.op.0,
                ledger.now_ms * 1_000_000,
                "operator:admin".into(),
                AuditAction::DeleteHistory { before_op },
            ));
        }

        assert!(ledger.list_events(AuditQuery::default()) == events, "round {round}");
        let (ops, names): (Vec<_>, Vec<_>) = callers.iter().cloned().unzip();
        assert!(ledger.lookup_callers(&ops) == names, "round {round}");
        let Some((_, time_ns, caller, action)) = events.get(events.len() / 2).cloned() else {
            continue;
        };
        let account = action.find_account();
        let query = AuditQuery {
            account_id: account.map(|it| it.id),
            caller: Some(caller.clone()),
            start_timestamp_ns: Some(time_ns),
            ..AuditQuery::default()
        };
        let expected = events.iter().filter(|event| {
            event.1 >= time_ns
                && event.2 == caller
                && (account.is_none() || event.3.find_account() == account)
        });
        assert!(ledger.list_events(query).iter().eq(expected), "round {round}");
    }
}

#[test]
fn grant_needs_an_operator_a_valid_value_and_the_seventh_format() {
    let mut ledger = TestLedger::with_audit_log();
    let (client, operator) = (Identity::Client("cards".into()), Identity::Operator("admin".into()));
    let find_refusal =
        |ledger: &mut TestLedger, caller: &Identity, request: &[u8]| match decode_results(
            &ledger.submit_as(caller.clone(), request),
            1,
            Some,
        ) {
            Err(ReplyError::Refused(refusal)) => Some(refusal),
            _ => None,
        };
    let encode_change = |name: &str, grant| {
        let change = GrantChange { subject: GrantSubject::Client(name.into()), grant: Some(grant) };
        encode_value_request(Operation::ChangeGrant, &change)
    };
    let valid_change = encode_change("cards", Grant::new(Grant::READS, []));
    for (format, caller, request, expected) in [
        (6, &operator, valid_change.clone(), Some(Refusal::UnsupportedOperation)),
        (7, &client, valid_change.clone(), Some(Refusal::OperatorRequired)),
        (7, &operator, [&valid_change[..], &[0]].concat(), Some(Refusal::MalformedItems)),
        (7, &operator, encode_change("Cards", Grant::new(0, [])), Some(Refusal::InvalidGrant)),
        (
            7,
            &operator,
            encode_change("cards", Grant::new(Grant::ALL + 1, [])),
            Some(Refusal::InvalidGrant),
        ),
        (7, &operator, encode_change("cards", Grant::new(0, 0..65)), Some(Refusal::InvalidGrant)),
        (7, &operator, valid_change, None),
    ] {
        ledger.format = format;
        assert_eq!(find_refusal(&mut ledger, caller, &request), expected);
    }
    ledger.take_checkpoint();
    ledger.restore_checkpoint();
    let request = encode_transfers(&[build_transfer(ledger.now_ms, 1)]);
    assert_eq!(find_refusal(&mut ledger, &client, &request), Some(Refusal::NotGranted));
    assert_eq!(find_refusal(&mut ledger, &Identity::Client("other".into()), &request), None);
}

/// Returns the bytes of the history after `op_count` ops with `batch_size` transfers and `caller_count` callers in turn.
fn measure_history(format: u32, op_count: u64, batch_size: u64, caller_count: u64) -> u64 {
    let mut ledger = TestLedger { format, ..TestLedger::new() };
    for index in 0..op_count {
        let transfers = Vec::from_iter(
            (0..batch_size)
                .map(|item| build_transfer(ledger.now_ms, (index * batch_size + item).into())),
        );
        ledger.submit_as(
            Identity::Client(format!("service-{}", index % caller_count)),
            &encode_transfers(&transfers),
        );
    }
    ledger.take_checkpoint();
    let chunks =
        ledger.checkpoint.get_history().iter_chunks(0..=u128::MAX).collect::<Result<Vec<_>, _>>();
    chunks.unwrap().iter().map(|chunk| chunk.get_size() as u64).sum()
}

#[test]
fn callers_take_at_most_two_bytes_for_each_op() {
    for (op_count, batch_size, caller_count) in
        [(100, 1_000, 1), (100, 1_000, 8), (20_000, 1, 1_000)]
    {
        let [earlier_bytes, bytes] =
            [6, 7].map(|format| measure_history(format, op_count, batch_size, caller_count));
        println!(
            "{op_count} ops of {batch_size} transfers from {caller_count} callers: {earlier_bytes} to {bytes} bytes"
        );
        assert!((earlier_bytes + 1..=earlier_bytes + 2 * op_count).contains(&bytes));
    }
}
