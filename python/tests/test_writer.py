"""Writers, conditional appends, bounded reads and offsets."""

import asyncio

import pytest

from vsrlog import FencedError, InvalidRequestError, PositionMismatchError, WriterStoppedError


def read_bodies(log, start=1, max_count=1000):
    return [record.body for record in log.read_records(start, max_count)]


def test_writer_fences_others_and_stops_at_its_first_failure(log):
    first = log.acquire_writer()
    position = first.append(b"a")
    second = log.acquire_writer()
    assert (first.previous_position, second.previous_position) == (None, position)
    for appender in (first, log):
        with pytest.raises(FencedError) as raised:
            appender.append(b"lost")
        assert not raised.value.may_have_executed
    records = [b"b", bytes(second.max_record_bytes + 1), b"lost"]
    calls = [second.nonblocking.append(record) for record in records]
    calls[0].wait()
    for call, error in zip(calls[1:], [InvalidRequestError, WriterStoppedError], strict=True):
        with pytest.raises(error):
            call.wait()
    second.release_log()
    log.append(b"c")
    assert read_bodies(log) == [b"a", b"b", b"c"]


def test_writer_stops_at_an_exception_of_its_caller(log, log_cluster):
    async def cancel_append(writer, delay):
        task = asyncio.create_task(writer.nonblocking.append(b"cancelled"))
        if delay:
            await asyncio.sleep(delay)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    for delay in (None, 0, 0.01):
        writer = log.acquire_writer()
        writer.nonblocking.append(b"not awaited").close()
        writer.append(b"awaited")
        log_cluster.pause_replicas()
        if delay is None:
            with pytest.raises(TypeError):
                writer.append("text")
        else:
            asyncio.run(cancel_append(writer, delay))
        log_cluster.resume_replicas()
        with pytest.raises(WriterStoppedError):
            writer.append(b"after a hole")


def test_append_after_requires_the_last_position(log):
    assert log.find_last_position() is None
    first = log.append_after(None, [b"a", b"b"])
    for outdated in (None, first):
        with pytest.raises(PositionMismatchError, match=rf"{first.op}\.1"):
            log.append_after(outdated, [b"lost"])
    log.append_after(log.find_last_position(), [b"c"])
    assert read_bodies(log) == [b"a", b"b", b"c"]


def test_read_continues_at_a_stored_offset(log):
    log.append_batch([b"a", b"b", b"c"])
    subscription = log.subscribe(log.find_offset("Zürich") or 1)
    next(subscription)
    log.store_offset("Zürich", subscription.position)
    assert log.list_offsets() == {"Zürich": subscription.position}
    assert read_bodies(log, log.find_offset("Zürich"), 1) == [b"b"]
    with pytest.raises(InvalidRequestError, match="256 bytes"):
        log.store_offset("x" * 256, subscription.position)
    log.delete_offset("Zürich")
    assert log.list_offsets() == {}
