"""The ledger's calls, with objects and with buffers."""

import array
import asyncio
import time
import uuid

import numpy as np
import pytest

from vsrlog import Client, Execution, InvalidRequestError, NotPermittedError, TrimmedError, _native
from vsrlog.ledger import (
    ACCOUNT_DTYPE,
    ACCOUNT_STATE_DTYPE,
    FULL_TRANSFER_DTYPE,
    ID_DTYPE,
    LINKED,
    MAX_BATCH_SIZE,
    TRANSFER_DTYPE,
    TRANSFER_STATE_DTYPE,
    Account,
    AccountResult,
    AccountState,
    Amounts,
    AsyncLedgerClient,
    LedgerClient,
    Presence,
    Transfer,
    TransferResult,
    TransferState,
    assign_transfer_ids,
    generate_transfer_id,
)


def create_transfer(amount, debit_account_id=1, credit_account_id=2, flags=0):
    return Transfer(
        generate_transfer_id(), debit_account_id, credit_account_id, amount, 1, 0, flags
    )


def create_array(count):
    transfers = np.zeros(count, TRANSFER_DTYPE)
    assign_transfer_ids(transfers)
    transfers["debit_account_id_low"] = transfers["amount"] = transfers["ledger"] = 1
    transfers["credit_account_id_low"] = 2
    return transfers


def get_balance(ledger, account_id=2, **options):
    return ledger.lookup_accounts([account_id], **options).results[0].balance


def test_result_enums_match_the_ledger():
    for enum, names in zip(
        (AccountResult, TransferResult), _native.list_result_names(), strict=True
    ):
        assert {result.value: result.name.lower() for result in enum} == names


def test_transfer_id_is_a_uuid7_with_the_current_time():
    start_ms = time.time_ns() // 1_000_000
    transfer_id = generate_transfer_id()
    assert start_ms <= transfer_id >> 80 <= time.time_ns() // 1_000_000
    assert uuid.UUID(int=transfer_id).version == 7


def test_objects_give_results_op_numbers_and_states(ledger):
    transfers = [create_transfer(100), create_transfer(101, 2, 1), create_transfer(1, 1, 3)]
    reply = ledger.create_transfers(iter(transfers))
    failures = {1: TransferResult.EXCEEDS_CREDITS, 2: TransferResult.CREDIT_ACCOUNT_NOT_FOUND}
    assert reply.results == [TransferResult.OK, *failures.values()]
    assert reply.failures == failures

    repeated = ledger.create_transfers(transfers[:1])
    assert repeated.results == [TransferResult.EXISTS]
    assert repeated.failures == {}
    assert repeated.op > reply.op and repeated.timestamp_ns >= reply.timestamp_ns > 0

    states = ledger.lookup_accounts([2, 3])
    assert states.results == [AccountState(2, 1, 0, 1, debits=0, credits=100), None]
    assert states.op >= repeated.op
    no_amounts = Amounts(posted=0, held=0, released=0)
    assert ledger.lookup_transfers([transfers[1].id, generate_transfer_id(), 5]).results == [
        TransferState(
            Presence.FOUND, reply.op, 1, failures[1], reply.timestamp_ns, transfers[1], no_amounts
        ),
        TransferState(Presence.NOT_FOUND),
        TransferState(Presence.NOT_FOUND),
    ]
    summary = ledger.get_summary()
    assert summary[1:6] == (100, 100, 2, 4, 1)


def test_linked_transfers_fail_together(ledger):
    chain = [create_transfer(5, flags=LINKED), create_transfer(6, 2, 1)]
    reply = ledger.create_transfers([*chain, create_transfer(7), create_transfer(8, flags=LINKED)])
    assert reply.failures == {
        0: TransferResult.LINKED_TRANSFER_FAILED,
        1: TransferResult.EXCEEDS_CREDITS,
        3: TransferResult.LINKED_CHAIN_OPEN,
    }
    assert get_balance(ledger) == 7


def test_balance_is_read_at_a_past_op(ledger):
    ops = [ledger.create_transfers([create_transfer(amount)]).op for amount in (1, 10, 100)]
    assert [get_balance(ledger, at_op=op, replica=0) for op in ops] == [1, 11, 111]
    assert ledger.lookup_accounts([2], at_op=ops[0]).op == ops[0]


def test_past_balance_has_the_timestamp_of_its_op(ledger):
    write = ledger.create_transfers([create_transfer(1)])
    assert ledger.lookup_accounts([2], at_op=write.op).timestamp_ns == write.timestamp_ns
    ledger.create_transfers([create_transfer(2)])
    assert ledger.lookup_accounts([2], at_op=write.op).timestamp_ns == write.timestamp_ns


def test_export_has_each_transfer_with_its_result_and_resumes_inside_an_op(ledger):
    transfers = [create_transfer(5), create_transfer(6, 2, 1), create_transfer(7)]
    reply = ledger.create_transfers(transfers[:2])
    export = ledger.export_transfers(1)
    decision = (TransferResult.OK, Amounts(posted=5, held=0, released=0))
    assert next(export)[:-1] == (reply.op, 0, reply.timestamp_ns, transfers[0], *decision)
    item = next(ledger.export_transfers(export.position))
    assert item == next(export)
    assert (item.transfer.amount, item.result) == (6, TransferResult.EXCEEDS_CREDITS)
    ledger.create_transfers(transfers[2:])
    assert ledger.export_transfers(export.position).next_batch()[0].transfer == transfers[2]


def test_buffers_of_an_export_continue_from_its_position(ledger):
    export = ledger.export_buffers(1)
    for amounts in ([1, 2, 3], [4]):
        ledger.create_transfers([create_transfer(amount) for amount in amounts])
        resumed = ledger.export_buffers(export.position)
        for item in (next(export), next(resumed)):
            assert np.frombuffer(item.data, TRANSFER_STATE_DTYPE)["amount"].tolist() == amounts


def test_export_continues_after_a_deletion_of_the_consumed_ops(ledger_cluster, ledger):
    ops = [ledger.create_transfers([create_transfer(amount)]).op for amount in (1, 2, 3)]
    ledger.lookup_accounts([1], at_op=ops[-1])
    export = ledger.export_transfers(1)
    assert next(export).op == ops[0]
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        assert operator.delete_history(ops[0] + 1)
    assert next(ledger.export_transfers(export.position)).op == ops[1]


def test_history_is_found_by_time_and_deleted_only_by_an_operator(ledger_cluster, ledger):
    transfers = [create_transfer(1), create_transfer(2)]
    first, second = (ledger.create_transfers([transfer]) for transfer in transfers)
    assert ledger.find_op_at_time(first.timestamp_ns + 1) == second.op
    assert ledger.find_op_before_time(first.timestamp_ns + 1) == second.op - 1
    with pytest.raises(NotPermittedError):
        ledger.delete_history(second.op)
    with ledger_cluster.connect_client(LedgerClient, operator=True) as operator:
        assert [operator.delete_history(second.op) for _ in range(2)] == [True, False]
    states = ledger.lookup_transfers([transfer.id for transfer in transfers]).results
    assert [state.presence for state in states] == [Presence.DELETED, Presence.FOUND]
    with pytest.raises(TrimmedError) as error:
        next(ledger.export_transfers(1, replica=0))
    assert error.value.first_op == second.op


def test_every_field_keeps_its_full_width(ledger):
    accounts = [Account(2**128 - 2, 2**32 - 1, 2**16 - 1), Account(2**64, 2**32 - 1, 7)]
    assert not ledger.create_accounts(accounts).failures
    ids, amount = [account.id for account in accounts], 2**64 - 1
    transfers = [Transfer(generate_transfer_id(), *ids, amount, 2**32 - 1) for _ in range(3)]
    assert not ledger.create_transfers(transfers).failures
    assert ledger.lookup_accounts(ids).results == [
        AccountState(*accounts[0][:4], debits=3 * amount, credits=0),
        AccountState(*accounts[1][:4], debits=0, credits=3 * amount),
    ]


def test_buffers_and_objects_have_the_same_layout(ledger):
    accounts = np.array([(5, 6, 7, 8, 0, 0), (9, 10, 7, 11, 1, 0)], ACCOUNT_DTYPE)
    assert ledger.create_accounts(accounts).results == [AccountResult.OK] * 2
    objects = [Account(6 << 64 | 5, 7, 8), Account(10 << 64 | 9, 7, 11, 1)]
    assert ledger.create_accounts(objects).results == [AccountResult.EXISTS] * 2

    transfers = np.array([(0, 0, 5, 6, 9, 10, 12, 7, 13, 0)], TRANSFER_DTYPE)
    assign_transfer_ids(transfers)
    reply = ledger.create_transfers(transfers)
    assert reply.data == b"\0"
    transfer_id = int(transfers["id_high"][0]) << 64 | int(transfers["id_low"][0])
    transfer = Transfer(transfer_id, objects[0].id, objects[1].id, 12, 7, 13)
    assert ledger.create_transfers([transfer]).results == [TransferResult.EXISTS]

    data = ledger.lookup_accounts(np.array([(9, 10)], ID_DTYPE)).data
    expected = (9, 10, 7, 11, 1, 0, 0, 0, 12, 0, *[0] * 7)
    assert np.frombuffer(data, ACCOUNT_STATE_DTYPE).tolist() == [expected]
    data = ledger.lookup_transfers(transfers[["id_low", "id_high"]].astype(ID_DTYPE)).data
    expected = (*transfers[0].tolist(), reply.op, reply.timestamp_ns, 0, 1, 0, 0, bytes(9))
    optional_fields, amounts = [0] * 7, (12, 0, 0)
    states = np.frombuffer(data, TRANSFER_STATE_DTYPE).tolist()
    assert states == [(*expected, *optional_fields, *amounts)]
    assert next(ledger.export_buffers(reply.op))[:-1] == (reply.op, 0, data)


def test_strided_unaligned_and_plain_buffers_work(ledger):
    unaligned = np.frombuffer(b"\0" + create_array(5).tobytes(), TRANSFER_DTYPE, offset=1)
    plain = [create_array(1).tobytes(), bytearray(create_array(2).tobytes())]
    for batch in [create_array(20)[::2], unaligned, *plain]:
        assert not ledger.create_transfers(batch).failures
    assert get_balance(ledger) == 18


def test_plain_bytes_that_fit_both_layouts_need_a_layout(ledger):
    full = np.zeros(4, FULL_TRANSFER_DTYPE)
    for name, _ in TRANSFER_DTYPE:
        full[name] = create_array(4)[name]
    full["value_date"] = 20270109
    for transfers, layout in [(full, FULL_TRANSFER_DTYPE), (create_array(7), TRANSFER_DTYPE)]:
        buffer = bytearray(transfers.tobytes())
        for function in (assign_transfer_ids, ledger.create_transfers):
            with pytest.raises(ValueError, match="448 plain bytes"):
                function(buffer)
        assign_transfer_ids(buffer, layout=layout)
        reply = ledger.create_transfers(buffer, layout=layout)
        assert len(reply.results) == len(transfers) and not reply.failures
    assert next(ledger.export_transfers(1)).transfer.value_date == 20270109
    with pytest.raises(TypeError, match="112 bytes per item"):
        ledger.create_transfers(full, layout=TRANSFER_DTYPE)
    assert get_balance(ledger) == 11


def test_buffer_can_be_reused_before_the_reply(ledger):
    transfers, calls = create_array(MAX_BATCH_SIZE), []
    for _ in range(10):
        calls.append(ledger.nonblocking.create_transfers(transfers))
        assign_transfer_ids(transfers)
    replies = [call.wait() for call in calls]
    assert all(reply.data == bytes(MAX_BATCH_SIZE) for reply in replies)
    assert [reply.op for reply in replies] == sorted({reply.op for reply in replies})
    assert get_balance(ledger) == 10 * MAX_BATCH_SIZE


def test_bad_batches_are_refused_and_change_nothing(ledger):
    swapped = [*TRANSFER_DTYPE[:2], *TRANSFER_DTYPE[4:6], *TRANSFER_DTYPE[2:4], *TRANSFER_DTYPE[6:]]
    big_endian = np.dtype(TRANSFER_DTYPE).newbyteorder(">")
    for batch, error_class, message in [
        ([], InvalidRequestError, "has 0"),
        (create_array(MAX_BATCH_SIZE + 1), InvalidRequestError, "has 8001"),
        (create_array(2).tobytes()[:-1], ValueError, "127 bytes"),
        (np.zeros(2, ACCOUNT_DTYPE), TypeError, "32 bytes per item"),
        (np.zeros(1, swapped), TypeError, "expected bytes or the numpy dtype"),
        (create_array(1).astype(big_endian), TypeError, "expected bytes or the numpy dtype"),
        (array.array("Q", range(8)), TypeError, "format 'Q'"),
        ([create_transfer(1), create_transfer(-1)], OverflowError, "in item 1 of the batch"),
        ([create_transfer(2**64)], OverflowError, "in item 0"),
        ([create_transfer(1, 2**128)], OverflowError, "in item 0"),
        ([create_transfer(1.5)], TypeError, "in item 0"),
        ([Account(1, 1)], ValueError, "in item 0"),
        (create_transfer(1), TypeError, "in item 0"),
        (None, TypeError, "not iterable"),
    ]:
        with pytest.raises(error_class, match=message) as error:
            ledger.create_transfers(batch)
        assert getattr(error.value, "execution", Execution.NOT_EXECUTED) is Execution.NOT_EXECUTED
    with pytest.raises(InvalidRequestError, match="replica 3 "):
        ledger.lookup_accounts([1], replica=3)
    assert ledger.get_summary().transfer_count == 0


def test_ids_are_assigned_only_to_writable_transfers():
    transfers = create_array(1000)
    assert len(np.unique(transfers["id_low"])) == 1000 and set(transfers["amount"]) == {1}
    assign_transfer_ids(transfers[:0])
    for buffer in [transfers.tobytes(), transfers[::2], np.zeros(2, ACCOUNT_DTYPE), bytearray(65)]:
        with pytest.raises((TypeError, ValueError)):
            assign_transfer_ids(buffer)


def test_concurrent_transfers_execute_once_and_in_order_across_a_failover(create_cluster):
    cluster = create_cluster("fernhollow", 3).start_replicas()
    transfers = [create_transfer(1) for _ in range(2000)]

    async def submit_transfers():
        async with await cluster.connect_client(AsyncLedgerClient) as ledger:
            await ledger.create_accounts([Account(1, 1), Account(2, 1)])
            primary = cluster.find_primary()
            calls = [ledger.create_transfers([transfer]) for transfer in transfers[:1000]]
            cluster.kill_replica(primary)
            calls += [ledger.create_transfers([transfer]) for transfer in transfers[1000:]]
            return await asyncio.gather(*calls)

    replies = asyncio.run(submit_transfers())
    assert all(reply.results == [TransferResult.OK] for reply in replies)
    positions = [(reply.op, reply.first_item_index) for reply in replies]
    assert positions == sorted(set(positions))
    with cluster.start_replicas().connect_client(LedgerClient) as ledger:
        for replica in range(3):
            assert get_balance(ledger, replica=replica) == 2000
            states = ledger.lookup_transfers([t.id for t in transfers], replica=replica).results
            assert [(state.op, state.item_index) for state in states] == positions


def test_generic_client_submits_reads_and_subscribes(ledger_cluster):
    with ledger_cluster.connect_client(Client) as client:
        reply = client.submit(bytearray(b"not a ledger request"))
        for options in [{}, {"replica": 0}, {"min_op": reply.op}]:
            read = client.read(b"not a ledger query", **options)
            assert read.op >= reply.op and read.body == reply.body
        request = next(client.subscribe(1))
        assert (request.op, request.body) == (reply.op, b"not a ledger request")
        assert client.get_status(0)["commit"] >= reply.op
