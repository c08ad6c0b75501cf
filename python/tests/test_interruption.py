"""The GIL, signals, cancellation, fork and interpreter exit."""

import asyncio
import gc
import itertools
import os
import signal
import sys
import threading

import pytest
from clusters import wait_until

from vsrlog import CallCancelledError, CallTimeoutError, Client, LogClient


@pytest.fixture(autouse=True)
def install_interrupt_handler():
    """A shell starts a background job with SIGINT ignored."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


def run_while_blocked(action):
    """Start a thread that calls `action` once this thread is inside `Call.wait`."""
    thread_id = threading.get_ident()

    def is_blocked():
        frame = sys._current_frames()[thread_id]
        return frame.f_code.co_qualname == "Call.wait" and frame.f_locals["self"]._lock.is_locked()

    thread = threading.Thread(target=lambda: wait_until("the call blocks", is_blocked) and action())
    thread.start()
    return thread


def test_blocked_call_releases_the_gil(log_cluster, log):
    log_cluster.pause_replicas()
    thread = run_while_blocked(log_cluster.resume_replicas)
    assert log.append(b"record").op > 0
    thread.join()


def test_ctrl_c_interrupts_a_call_and_leaves_the_client_usable(log_cluster, log):
    log_cluster.pause_replicas()
    call = log.nonblocking.append(b"interrupted")
    thread = run_while_blocked(lambda: os.kill(os.getpid(), signal.SIGINT))
    with pytest.raises(KeyboardInterrupt):
        call.wait()
    thread.join()
    log_cluster.resume_replicas()
    with pytest.raises(CallCancelledError) as error:
        call.wait()
    assert error.value.may_have_executed
    assert next(log.subscribe(log.append(b"next"))).body == b"next"


def test_ctrl_c_interrupts_an_idle_subscription_and_loses_nothing(log):
    subscription = log.subscribe(log.append(b"first"))
    assert next(subscription).body == b"first"
    thread = run_while_blocked(lambda: os.kill(os.getpid(), signal.SIGINT))
    with pytest.raises(KeyboardInterrupt):
        next(subscription)
    thread.join()
    log.append(b"second")
    assert next(subscription).body == b"second"


def test_exception_after_a_fetch_loses_nothing(log, monkeypatch):
    subscription = log.subscribe(log.append(b"first"))

    def raise_interrupt(_rows):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(subscription._inner, "_store_rows", raise_interrupt)
        next(subscription)
    log.append(b"second")
    assert next(subscription).body == b"first"


def test_cancelled_tasks_leave_the_client_usable(log_cluster, log):
    async def cancel_calls(log):
        log_cluster.pause_replicas()
        started = asyncio.create_task(log.append(b"started"))
        await asyncio.sleep(0)
        unstarted = asyncio.create_task(log.append(b"unstarted"))
        for task in (unstarted, started):
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(log.append(b"late"), 0.01)
        log_cluster.resume_replicas()
        return await log.append(b"next")

    position = asyncio.run(cancel_calls(log.nonblocking))
    assert next(log.subscribe(position)).body == b"next"


def test_subscription_that_is_cancelled_at_every_step_loses_nothing(log):
    async def receive_records(log):
        subscription, bodies = log.subscribe(1), []
        for number in range(100):
            call, task = log.append(b"%d" % number), asyncio.ensure_future(anext(subscription))
            await asyncio.wait([task], timeout=number % 4 / 1000)
            task.cancel()
            await asyncio.wait([task])
            bodies += [] if task.cancelled() else [task.result().body]
            await call
        while len(bodies) < 100:
            bodies += [record.body for record in await subscription.next_batch()]
        return bodies

    assert asyncio.run(receive_records(log.nonblocking)) == [b"%d" % n for n in range(100)]


def test_second_concurrent_waiter_is_refused(log_cluster, log):
    async def wait_twice(log):
        log_cluster.pause_replicas()
        call, subscription = log.append(b"record"), log.subscribe(1)
        tasks = [asyncio.ensure_future(call), asyncio.ensure_future(anext(subscription))]
        await asyncio.sleep(0)
        for awaitable in (call, anext(subscription)):
            with pytest.raises(RuntimeError, match="another thread or task"):
                await awaitable
        log_cluster.resume_replicas()
        position, record = await asyncio.gather(*tasks)
        assert position == record.position == await call

    asyncio.run(wait_twice(log.nonblocking))


def test_later_task_gets_the_same_result_or_error(log_cluster, log):
    async def run_in_two_tasks(call):
        return [(await asyncio.gather(call, return_exceptions=True))[0] for _ in range(2)]

    first, second = asyncio.run(run_in_two_tasks(log.nonblocking.append(b"record")))
    assert first.op > 0 and second == first
    log_cluster.pause_replicas()
    call = log.with_timeout(0.1).nonblocking.append(b"late")
    first, second = asyncio.run(run_in_two_tasks(call))
    log_cluster.resume_replicas()
    assert isinstance(first, CallTimeoutError) and second is first


def test_second_concurrent_task_does_not_affect_the_first(log_cluster, log):
    async def start_three_tasks(log):
        log_cluster.pause_replicas()
        call = log.append(b"record")
        first, refused, cancelled = (asyncio.create_task(call) for _ in range(3))
        cancelled.cancel()
        await asyncio.sleep(0)
        log_cluster.resume_replicas()
        with pytest.raises(RuntimeError, match="another thread or task"):
            await refused
        with pytest.raises(asyncio.CancelledError):
            await cancelled
        return await first

    position = asyncio.run(start_three_tasks(log.nonblocking))
    assert next(log.subscribe(position)).body == b"record"


def test_event_loops_and_clients_release_their_descriptors_and_threads(log_cluster):
    def count_resources():
        gc.collect()
        return len(os.listdir("/proc/self/fd")), len(os.listdir("/proc/self/task"))

    async def append_record(log):
        await log.append(b"record")

    asyncio.run(append_record(log_cluster.connect_client(LogClient).nonblocking))
    descriptor_count, thread_count = count_resources()
    for _ in range(10):
        asyncio.run(append_record(log_cluster.connect_client(LogClient).nonblocking))

    def are_released():
        counts = count_resources()
        return counts[0] <= descriptor_count and counts[1] <= thread_count

    wait_until("the resources are released", are_released)


def test_forked_children_get_their_own_sessions_and_leave_the_parent_alone(log_cluster, log):
    log_cluster.run_script("""
        import os, sys

        def expect_fork_error(function):
            try:
                function()
            except vsrlog.ForkError:
                return
            raise AssertionError(function)

        with connect(vsrlog.LogClient) as log:
            call, subscription = log.nonblocking.append(b"parent"), log.subscribe(1)
            children = []
            for index in range(4):
                children.append(os.fork())
                if children[-1] == 0:
                    expect_fork_error(lambda: log.append(b"wrong"))
                    expect_fork_error(call.wait)
                    expect_fork_error(subscription.next_batch)
                    own_log = connect(vsrlog.LogClient)
                    for _ in range(20):
                        own_log.append(b"child %d" % index)
                    sys.exit()
            assert [os.waitpid(child, 0)[1] for child in children] == [0] * 4
            call.wait()
            log.append(b"end")
    """)
    records = log.subscribe(1)
    bodies = list(iter(lambda: next(records).body, b"end"))
    assert sorted(bodies) == [*(b"child %d" % (index // 20) for index in range(80)), b"parent"]


def test_forked_children_draw_other_transfer_ids(create_cluster):
    output = create_cluster("fernhollow").run_script("""
        import os
        from vsrlog.ledger import assign_transfer_ids, generate_transfer_id

        def print_random_bits():
            transfers = bytearray(64)
            assign_transfer_ids(transfers)
            batch_id = int.from_bytes(transfers[:16], "little")
            os.write(1, b"%d %d\\n" % (generate_transfer_id() % 2**80, batch_id % 2**80))

        print_random_bits()
        for _ in range(2):
            child = os.fork()
            if child == 0:
                print_random_bits()
                os._exit(0)
            os.waitpid(child, 0)
        print_random_bits()
    """)
    assert len(set(output.split())) == 8


def test_exit_ends_the_session_while_threads_and_calls_are_active(log_cluster):
    output = log_cluster.run_script("""
        import contextlib, threading

        def wait_for_record(subscription):
            while True:
                with contextlib.suppress(vsrlog.ClosedError):
                    next(subscription)

        log = connect(vsrlog.LogClient)
        op = log.append(b"record").op
        for _ in range(4):
            arguments = [log.subscribe(op + 1)]
            threading.Thread(target=wait_for_record, args=arguments, daemon=True).start()
        print(op)
    """)
    with log_cluster.connect_client(Client) as client:
        wait_until("the session ends", lambda: client.get_status(0)["commit"] > int(output))


def call_with_interrupt(function, event_index):
    """Raise at one of the points where CPython runs signal handlers: at the start of a function,
    and after a call of a builtin. Return None if that point was reached."""
    counter = itertools.count()

    def raise_at_event(frame, event, _argument):
        is_finalizer = frame.f_code.co_name == "__del__"
        if event in ("call", "c_return") and not is_finalizer and next(counter) == event_index:
            raise KeyboardInterrupt

    try:
        sys.setprofile(raise_at_event)
        return function()
    except KeyboardInterrupt:
        return None
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("method", ["__next__", "next_batch"])
def test_subscription_that_is_interrupted_at_any_point_loses_nothing(log, method):
    for event_index in itertools.count():
        first = log.append(b"first")
        subscription = log.subscribe(first)
        if call_with_interrupt(getattr(subscription, method), event_index):
            break
        assert subscription.position == first
        log.append(b"second")
        assert next(subscription).body == b"first"
    assert event_index > 5


def test_cancelled_subscription_continues_after_its_consumed_records_are_trimmed(log_cluster):
    async def consume_records(log):
        subscription = log.subscribe(await log.append(b"first"))
        await log.trim((await anext(subscription)).op + 1)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(anext(subscription), 0.01)
        await log.append(b"second")
        assert (await anext(log.subscribe(subscription.position))).body == b"second"
        assert (await anext(subscription)).body == b"second"

    with log_cluster.connect_client(LogClient, operator=True) as log:
        asyncio.run(consume_records(log.nonblocking))


def test_child_connects_on_the_inherited_event_loop(log_cluster):
    log_cluster.run_script("""
        import asyncio, os

        async def append_record():
            async with await connect(vsrlog.AsyncLogClient) as log:
                await log.append(b"record")

        loop = asyncio.new_event_loop()
        loop.run_until_complete(append_record())
        if (child := os.fork()) == 0:
            loop.run_until_complete(append_record())
            os._exit(0)
        assert os.waitpid(child, 0)[1] == 0
        loop.run_until_complete(append_record())
    """)


def test_exit_raises_no_error_in_daemon_threads(log_cluster):
    log_cluster.run_script("""
        import atexit, sys, threading, time

        # This runs after the session has been closed.
        atexit.register(lambda: thread.join())
        subscription = connect(vsrlog.LogClient).subscribe(1)
        thread = threading.Thread(target=subscription.next_batch, daemon=True)
        thread.start()
        while sys._current_frames()[thread.ident].f_code.co_qualname != "Call.wait":
            time.sleep(0.001)
    """)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the exit closes the session first")
def test_exit_handler_from_before_connect_can_append(log_cluster):
    log_cluster.run_script("""
        import atexit

        atexit.register(lambda: log.append(b"last"))
        log = connect(vsrlog.LogClient)
    """)


def test_subscription_that_is_polled_with_cancellations_reports_its_timeout(log_cluster, log):
    async def poll_subscription(subscription):
        for _ in range(1000):
            task = asyncio.ensure_future(anext(subscription))
            await asyncio.wait([task], timeout=0.01)
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                return task.exception()

    log_cluster.pause_replicas()
    error = asyncio.run(poll_subscription(log.nonblocking.with_timeout(1).subscribe(1)))
    log_cluster.resume_replicas()
    assert isinstance(error, CallTimeoutError)


def test_other_tasks_run_between_the_batches_of_a_backlog(log):
    async def consume_backlog(subscription, last):
        while subscription.position <= last:
            other_task = asyncio.create_task(asyncio.Event().wait())
            other_task.cancel()
            await subscription.next_batch()
            assert other_task.done()
            # The next batch arrives meanwhile.
            log.append(b"delay")

    positions = [log.append(bytes(600_000)) for _ in range(20)]
    asyncio.run(consume_backlog(log.nonblocking.subscribe(1), positions[-1]))
