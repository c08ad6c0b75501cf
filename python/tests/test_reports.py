"""Statements, the export of accounts and the trial balance."""

import asyncio
import contextlib
import gc
import pickle

import numpy as np
import pytest
from clusters import wait_until

from vsrlog import CallTimeoutError, InvalidRequestError, TrimmedError
from vsrlog.ledger import (
    ACCOUNT_DTYPE,
    ACCOUNT_STATE_DTYPE,
    PENDING,
    Account,
    AccountState,
    Amounts,
    ExportedTransfer,
    LedgerClient,
    LedgerTotals,
    StatementRow,
    Totals,
    Transfer,
    TransferResult,
    generate_transfer_id,
)


def pay(ledger, *amounts, accounts=(1, 2), currency=1, flags=0):
    transfers = [
        Transfer(generate_transfer_id(), *accounts, amount, currency, 0, flags)
        for amount in amounts
    ]
    return ledger.create_transfers(transfers)


def list_balances(ledger, limit, **options):
    pages = [ledger.get_statement(2, limit=limit, **options)]
    while pages[-1].cursor:
        assert len(pages[-1].rows) == limit
        pages.append(ledger.continue_statement(pages[-1].cursor, limit=limit))
    return [row.totals.balance for page in pages for row in page.rows]


@pytest.mark.parametrize("limit", [1, 2, 100])
def test_statement_has_running_balances_in_both_orders(ledger, limit):
    pay(ledger, 1, 2, 3)
    second = pay(ledger, 4, 100, 1, accounts=(2, 1))
    third = pay(ledger, 10, 20, 30)
    assert list_balances(ledger, limit) == [1, 3, 6, 2, 1, 11, 31, 61]
    assert list_balances(ledger, limit, newest_first=True) == [61, 31, 11, 1, 2, 6, 3, 1]
    bounds = {"from_time_ns": second.timestamp_ns, "to_time_ns": third.timestamp_ns}
    assert list_balances(ledger, limit, **bounds) == [2, 1]
    assert list_balances(ledger, limit, newest_first=True, **bounds) == [1, 2]
    assert ledger.get_statement(2, limit=limit, **bounds).opening_totals == Totals(0, 6, 0, 0)


def test_statement_without_rows_has_the_balance_and_bad_arguments_are_refused(ledger):
    reply = pay(ledger, 5)
    for from_time_ns in (reply.timestamp_ns + 1, 2**64 - 1):
        page = ledger.get_statement(2, from_time_ns=from_time_ns)
        assert (page.rows, page.cursor, page.opening_totals.balance) == ([], None, 5)
    assert ledger.get_statement(2, to_time_ns=1).opening_totals.balance == 0
    with pytest.raises(InvalidRequestError, match="account 9 does not exist"):
        ledger.get_statement(9)
    with pytest.raises(InvalidRequestError):
        ledger.get_statement(2, limit=0)
    with pytest.raises(ValueError, match="cursor"):
        ledger.continue_statement(b"short")


def test_native_records_behave_like_those_that_python_builds(ledger):
    wide_id, amount = 2**128 - 1, 2**64 - 2
    assert not ledger.create_accounts([Account(wide_id, 1, 2, user_data=3)]).failures
    transfers = [
        Transfer(generate_transfer_id(), 1, wide_id, amount, 1, 4, 0, 0, 2**64, 5, 0, 20270101)
        for _ in range(2)
    ]
    reply = ledger.create_transfers(transfers)
    amounts, totals = Amounts(amount, 0, 0), Totals(0, 2 * amount, 0, 0)
    exported = ExportedTransfer(
        reply.op, 1, reply.timestamp_ns, transfers[1], TransferResult.OK, amounts
    )
    item = ledger.export_transfers(reply.op).next_batch()[1]
    assert item.timeline != 0
    pairs = [
        (item, exported._replace(timeline=item.timeline)),
        (ledger.get_statement(wide_id).rows[1], StatementRow(exported, totals)),
        (ledger.lookup_accounts([wide_id]).results[0], AccountState(wide_id, 1, 2, 0, *totals, 3)),
    ]
    gc.collect()
    for actual, expected in pairs:
        assert (repr(actual), hash(actual)) == (repr(expected), hash(expected))
        assert pickle.loads(pickle.dumps(actual)) == expected
        assert not gc.is_tracked(actual)


def test_deleted_history_is_reported(ledger_cluster, ledger):
    first, second = pay(ledger, 5), pay(ledger, 7)
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        operator.delete_history(second.op)
    page = ledger.get_statement(2)
    assert (page.first_available_op, page.opening_totals.balance) == (second.op, 5)
    assert [row.totals.balance for row in page.rows] == [12]
    with pytest.raises(TrimmedError):
        ledger.get_statement(2, from_time_ns=first.timestamp_ns)
    with pytest.raises(TrimmedError):
        ledger.get_trial_balance(first.op - 1)


def test_accounts_and_trial_balance_are_exact_at_a_past_op(ledger):
    accounts = np.zeros(40_000, ACCOUNT_DTYPE)
    accounts["id_low"], accounts["ledger"] = np.arange(10, 40_010), 392
    for batch in np.split(accounts, 5):
        ledger.create_accounts(batch)
    pay(ledger, 5)
    pay(ledger, 3, flags=PENDING)
    op = pay(ledger, 700, accounts=(10, 40_009), currency=392).op
    pay(ledger, 1, accounts=(40_009, 11), currency=392)
    pay(ledger, 1, flags=PENDING)
    ledger.create_accounts([Account(3, 1)])
    assert ledger.get_trial_balance(op) == [
        LedgerTotals(1, 3, Totals(5, 5, 3, 3), 5, 5),
        LedgerTotals(392, 40_000, Totals(700, 700, 0, 0), 700, 700),
    ]
    batches = list(ledger.export_accounts(op))
    states = np.concatenate([np.frombuffer(batch.data, ACCOUNT_STATE_DTYPE) for batch in batches])
    assert states["id_low"].tolist() == [1, 2, *range(10, 40_010), 3]
    assert batches[-1].results[-2].balance == 700

    async def count_accounts():
        return sum([len(batch.results) async for batch in ledger.nonblocking.export_accounts(op)])

    assert asyncio.run(count_accounts()) == len(states)


def test_export_of_accounts_ends_when_it_is_closed(ledger):
    op = ledger.get_summary().op
    with contextlib.closing(ledger.export_accounts(op)) as export:
        pass
    assert list(export) == []

    async def list_after_close():
        async with contextlib.aclosing(ledger.nonblocking.export_accounts(op)) as export:
            pass
        return [batch async for batch in export]

    assert asyncio.run(list_after_close()) == []


def test_export_of_accounts_continues_after_an_error_and_a_cancellation(ledger, ledger_cluster):
    op = ledger.get_summary().op
    blocking_export = ledger.with_timeout(0.2).export_accounts(op)
    async_export = ledger.nonblocking.export_accounts(op)
    ledger_cluster.pause_replicas()
    with pytest.raises(CallTimeoutError):
        next(blocking_export)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(anext(async_export), 0.05))
    ledger_cluster.resume_replicas()

    def read_first_batch():
        with contextlib.suppress(CallTimeoutError):
            return next(blocking_export)

    async def list_batches():
        return [batch async for batch in async_export]

    batches = [wait_until("the export continues", read_first_batch), *asyncio.run(list_batches())]
    assert [len(batch.results) for batch in batches] == [2, 2]
    assert list(blocking_export) == []
