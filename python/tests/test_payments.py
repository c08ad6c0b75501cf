"""Holds, references and account controls."""

import numpy as np
import pytest

from vsrlog import NotPermittedError
from vsrlog.ledger import (
    ACCOUNT_STATE_DTYPE,
    BALANCING_DEBIT,
    DEBITS_FROZEN,
    EXPIRED,
    FULL_TRANSFER_DTYPE,
    KEEP_OPEN,
    PENDING,
    POST_PENDING,
    TRANSFER_STATE_DTYPE,
    UNIQUE_REFERENCE,
    VOID_PENDING,
    WHOLE_AMOUNT,
    Account,
    AccountResult,
    AccountUpdate,
    Amounts,
    Hold,
    LedgerClient,
    TableLimits,
    Transfer,
    TransferResult,
    assign_transfer_ids,
    generate_transfer_id,
)


def create_transfer(amount, **fields):
    return Transfer(generate_transfer_id(), 1, 2, amount, 1, **fields)


def create_post(hold, amount, flags=0):
    return Transfer(
        generate_transfer_id(), 0, 0, amount, 0, flags=POST_PENDING | flags, pending_id=hold.id
    )


def test_hold_is_posted_in_parts(ledger):
    hold = create_transfer(100, flags=PENDING, code=7)
    first = ledger.create_transfers([hold, create_post(hold, 30, KEEP_OPEN)])
    assert (first.failures, first.get_amount(0), first.get_amount(1)) == ({}, 0, 30)
    assert ledger.lookup_holds([hold.id, 5]).results == [Hold(hold.id, 1, 2, 70, 1, 7), None]
    assert ledger.list_holds(2) == ledger.list_holds() == [Hold(hold.id, 1, 2, 70, 1, 7)]
    assert ledger.list_holds(2, after_id=hold.id) == []
    post = create_post(hold, WHOLE_AMOUNT)
    assert ledger.create_transfers([post]).get_amount(0) == 70
    state = ledger.lookup_transfers([post.id]).results[0]
    assert state.transfer == post._replace(
        debit_account_id=1, credit_account_id=2, ledger=1, code=7
    )
    assert state.amounts == Amounts(posted=70, held=0, released=70)
    past = ledger.lookup_accounts([2], at_op=first.op)
    assert (past.results[0].credits, past.results[0].credits_pending) == (30, 70)
    assert np.frombuffer(past.data, ACCOUNT_STATE_DTYPE)["credits_pending_low"] == 70


def test_export_has_the_expiry_of_a_hold(ledger):
    hold = create_transfer(9, flags=PENDING, timeout_s=1)
    export = ledger.export_transfers(ledger.create_transfers([hold]).op)
    opened, expiry = next(export), next(export)
    assert (opened.transfer, opened.amounts) == (hold, Amounts(0, 9, 0))
    assert (expiry.transfer.flags, expiry.transfer.pending_id) == (VOID_PENDING | EXPIRED, hold.id)
    assert expiry.amounts == Amounts(0, 0, 9)
    assert ledger.get_table_usage()[:4] == (0, 0, 0, 1)


def test_buffer_has_references(ledger):
    transfers = np.zeros(3, FULL_TRANSFER_DTYPE)
    assign_transfer_ids(transfers)
    transfers["debit_account_id_low"] = transfers["amount"] = transfers["ledger"] = 1
    transfers["credit_account_id_low"], transfers["flags"] = 2, UNIQUE_REFERENCE
    transfers["reference_high"], transfers["value_date"] = [1, 2, 1], 20270131
    assert ledger.create_transfers(transfers).failures == {2: TransferResult.DUPLICATE_REFERENCE}
    found, missing = ledger.lookup_references(1, [2 << 64, 2]).results
    assert missing is None
    state = np.frombuffer(ledger.lookup_transfers([found]).data, TRANSFER_STATE_DTYPE)[0]
    assert all(state[name] == transfers[1][name] for name, _ in FULL_TRANSFER_DTYPE)


def test_controls_and_user_data(ledger_cluster, ledger):
    assert not ledger.create_accounts([Account(3, 1, user_data=2**64 - 1)]).failures
    sweep = Transfer(generate_transfer_id(), 2, 3, 50, 1, flags=BALANCING_DEBIT)
    assert ledger.create_transfers([create_transfer(20), sweep]).get_amount(1) == 20
    updates = [AccountUpdate(2, 0, overdraft_limit=5), AccountUpdate(1, 0, DEBITS_FROZEN)]
    assert ledger.update_accounts(updates[:1]).results == [AccountResult.OVERDRAFT_NOT_PERMITTED]
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        reply = operator.update_accounts([*updates, AccountUpdate(1, 0)])
    assert reply.failures == {2: AccountResult.VERSION_MISMATCH}
    first, second, third = ledger.lookup_accounts([1, 2, 3]).results
    assert (first.control_flags, first.version, second.overdraft_limit) == (DEBITS_FROZEN, 1, 5)
    assert third.user_data == 2**64 - 1
    assert ledger.create_transfers([create_transfer(1)]).results == [TransferResult.DEBITS_FROZEN]


def test_only_an_operator_sets_limits(ledger_cluster, ledger):
    limits = TableLimits(max_hold_count=1, max_reference_count=2, reference_age_s=3)
    with pytest.raises(NotPermittedError):
        ledger.set_table_limits(limits)
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        operator.set_table_limits(limits)
    assert ledger.get_table_usage().limits == limits


def test_hold_has_a_deadline_and_then_a_release(ledger):
    hold = create_transfer(100, flags=PENDING, timeout_s=3600)
    reply = ledger.create_transfers([hold, create_post(hold, 30, KEEP_OPEN)])
    assert ledger.list_holds()[0].expiry_time_ns == reply.timestamp_ns + 3600 * 10**9
    assert ledger.find_hold_release(hold.id).transfer is None
    post = create_post(hold, 20)
    ledger.create_transfers([create_transfer(1), post])
    assert ledger.find_hold_release(hold.id).transfer.id == post.id
