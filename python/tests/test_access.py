"""Grants, the audit log, and exports that end."""

import asyncio

import pytest

from vsrlog import NotPermittedError
from vsrlog.ledger import (
    Grant,
    LedgerClient,
    Permission,
    Transfer,
    TransferResult,
    generate_transfer_id,
)


def build_transfer(amount=1, ledger=1):
    return Transfer(generate_transfer_id(), 1, 2, amount, ledger)


def test_grant_limits_a_client_and_appears_in_the_audit_log(ledger_cluster, ledger):
    op = ledger.create_transfers([build_transfer()]).op
    (caller,) = ledger.lookup_callers([op])
    (event,) = ledger.list_events(account_id=2, caller=caller).events
    assert (event.action, event.details["account_id"]) == ("create_account", "2")
    grant = Grant(Permission.TRANSFERS | Permission.CONTROLS, (1, 3))
    with pytest.raises(NotPermittedError):
        ledger.set_grant(caller, grant)
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        with pytest.raises(ValueError, match="operators have no grants"):
            operator.set_grant("operator:x", grant)
        operator.set_grant(caller, grant)
        assert operator.list_grants() == {caller: grant}
        with pytest.raises(NotPermittedError):
            ledger.lookup_accounts([1])
        results = ledger.create_transfers([build_transfer(), build_transfer(ledger=2)]).results
        assert results == [TransferResult.OK, TransferResult.NOT_GRANTED]
        operator.remove_grant(caller)

    page = ledger.list_events(op)
    assert [event.action for event in page.events] == ["set_grant", "remove_grant"]
    assert page.events[0].details["permissions"] == "transfers,controls"
    assert ledger.list_events(page.next_op) == ([], page.next_op)
    assert ledger.list_events(to_time_ns=event.timestamp_ns).events == []


def test_export_ends_with_its_last_op(ledger):
    ops = [ledger.create_transfers([build_transfer(amount)]).op for amount in (5, 6, 7)]
    export = ledger.export_transfers(1, last_op=ops[1])
    assert [exported.transfer.amount for exported in export] == [5, 6]
    assert (export.next_batch(), export.position.op) == ([], ops[1] + 1)
    assert [buffer.last_op for buffer in ledger.export_buffers(1, last_op=ops[0])] == ops[:1]

    async def list_amounts():
        export = ledger.nonblocking.export_transfers(ops[1], last_op=ops[2])
        return [exported.transfer.amount async for exported in export]

    assert asyncio.run(list_amounts()) == [6, 7]
