"""Appends and subscriptions."""

import asyncio
import ctypes
import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from vsrlog import (
    AsyncLogClient,
    InvalidRequestError,
    LogClient,
    NotPermittedError,
    Position,
    TrimmedError,
)


def take_bodies(subscription, count):
    return [record.body for record in itertools.islice(subscription, count)]


def test_records_of_any_buffer_type_come_back_at_their_positions(log):
    first = log.append(b"")
    batch = log.append_batch(iter([bytearray(b"a"), np.arange(4, dtype="u1")[::2], b"c"]))
    last = log.append(bytes(log.max_record_bytes))
    records = list(itertools.islice(log.subscribe(first), 5))
    expected = [b"", b"a", b"\0\2", b"c", bytes(log.max_record_bytes)]
    assert [record.body for record in records] == expected
    positions = [first, *(Position(batch.op, index) for index in range(3)), last]
    assert [record.position for record in records] == positions
    assert 0 < records[0].timestamp_ns <= records[-1].timestamp_ns
    assert log.get_bounds().last_op == last.op


def test_subscription_resumes_from_its_position_inside_a_batch(log):
    log.append_batch([b"a", b"b", b"c", b"d"])
    subscription = log.subscribe(1)
    assert take_bodies(subscription, 2) == [b"a", b"b"]
    assert take_bodies(log.subscribe(subscription.position, replica=0), 2) == [b"c", b"d"]
    assert [record.body for record in subscription.next_batch()] == [b"c", b"d"]
    log.append(b"e")
    assert next(log.subscribe(subscription.position)).body == next(subscription).body == b"e"


def test_bad_records_append_nothing(log):
    with pytest.raises(InvalidRequestError) as error:
        log.append(bytes(log.max_record_bytes + 1))
    assert not error.value.may_have_executed
    for call in [lambda: log.append("text"), lambda: log.append_batch(b"not a list")]:
        with pytest.raises(TypeError):
            call()
    with pytest.raises(TypeError):
        log.append_batch([b"valid", 1])
    assert log.get_bounds().last_op == 0


def test_client_certificate_removes_nothing(log):
    position = log.append(b"kept")
    with pytest.raises(NotPermittedError, match="operator role") as error:
        log.trim(position.op + 1)
    assert not error.value.may_have_executed
    with pytest.raises(NotPermittedError):
        log.set_retention(max_bytes=1, max_age=None)
    assert log.get_bounds()[3:] == (None, None)
    assert next(log.subscribe(1)).body == b"kept"


def test_reader_certificate_reads_and_does_not_append(log_cluster, log):
    log.append(b"kept")
    arguments = ["certificate", "issue", "--reader=reports", f"--config={log_cluster.config_path}"]
    subprocess.run([log_cluster.executable, *arguments], check=True)
    directory = log_cluster.config_path.with_name("certificates")
    for suffix in ["pem", "key"]:
        (directory / f"client.{suffix}").write_bytes(
            (directory / f"reader-reports.{suffix}").read_bytes()
        )
    with log_cluster.connect_client(LogClient) as reader:
        with pytest.raises(NotPermittedError, match="client role") as error:
            reader.append(b"refused")
        assert not error.value.may_have_executed
        assert next(reader.subscribe(1)).body == b"kept"


def test_trimmed_position_names_the_first_available_op(log_cluster):
    log = log_cluster.connect_client(LogClient, operator=True)
    first, second = log.append(b"first"), log.append(b"second")
    log.trim(second.op)
    with pytest.raises(TrimmedError) as error:
        next(log.subscribe(first))
    assert error.value.first_op == log.get_bounds().first_op == second.op
    assert next(log.subscribe(error.value.first_op)).body == b"second"

    log.set_retention(max_bytes=1 << 30, max_age=3600.5)
    assert log.get_bounds()[3:] == (1 << 30, 3600.5)


def test_retention_of_zero_bytes_is_refused(log):
    with pytest.raises(ValueError, match="max_bytes is 0"):
        log.set_retention(max_bytes=0, max_age=None)


def test_threads_share_a_client(log):
    bodies = [b"%d" % number for number in range(400)]
    with ThreadPoolExecutor(8) as executor:
        positions = list(executor.map(log.append, bodies))
    records = itertools.islice(log.subscribe(1), len(bodies))
    assert {record.position: record.body for record in records} == dict(
        zip(positions, bodies, strict=True)
    )


def test_subscription_has_no_gap_or_duplicate_while_each_replica_is_killed(create_cluster):
    cluster = create_cluster("vsrlog", 3).start_replicas()
    bodies = [b"%d" % number for number in range(3000)]

    async def consume_records(log):
        received = []
        async for record in log.subscribe(1):
            if record.body == b"end":
                return received
            received.append(record.body)

    async def produce_and_consume():
        async with await cluster.connect_client(AsyncLogClient) as log:
            consumer = asyncio.create_task(consume_records(log))
            for replica in range(3):
                calls = [log.append(body) for body in bodies[replica * 1000 :][:1000]]
                await calls[500]
                cluster.kill_replica(replica)
                await asyncio.gather(*calls)
                await asyncio.to_thread(cluster.start_replicas)
            await log.append(b"end")
            return await consumer

    assert asyncio.run(produce_and_consume()) == bodies
    with cluster.connect_client(LogClient) as log:
        assert take_bodies(log.subscribe(1, replica=2), len(bodies)) == bodies


def test_trim_executes_before_a_later_append(log_cluster):
    with log_cluster.connect_client(LogClient, operator=True) as log:
        earlier = log.append(b"earlier")
        trim = log.nonblocking.trim(earlier.op + 1000)
        later = log.append(b"later")
        first_op = log.get_bounds().first_op
        trim.wait()
        assert first_op == log.get_bounds().first_op == earlier.op + 1
        assert next(log.subscribe(first_op)).position == later


def test_buffer_of_pointers_is_refused(log):
    objects = np.array([b"a", b"b"], object)
    structured = np.zeros(1, [("id", "u8"), ("name", "O")])
    pointers = [
        (item_type * 1)()
        for item_type in (ctypes.c_char_p, ctypes.c_wchar_p, ctypes.POINTER(ctypes.c_int))
    ]
    for record in (objects, structured, *pointers):
        with pytest.raises(TypeError, match="pointers"):
            log.append(record)
    record = np.ones(1, [("Order", "u8"), ("Price", "c16")])
    assert next(log.subscribe(log.append(record))).body == record.tobytes()


def test_buffer_of_text_is_refused_like_a_string(log):
    for records in (["abc"], np.array(["abc"]), [np.array(["abc"])], [ctypes.c_wchar("a")]):
        with pytest.raises(TypeError):
            log.append_batch(records)
