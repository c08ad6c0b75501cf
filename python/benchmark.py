"""Time each interface of the Python client on small and large inputs.

Usage: python benchmark.py LEDGER_CONFIG LOG_CONFIG

Both clusters must be running and disposable. Every result is checked.
"""

import asyncio
import itertools
import statistics
import sys
import time
from collections import deque
from collections.abc import Callable
from typing import Any

import numpy as np

from vsrlog import Call, LogClient
from vsrlog.ledger import (
    ACCOUNT_DTYPE,
    ID_DTYPE,
    MAX_BATCH_SIZE,
    TRANSFER_DTYPE,
    TRANSFER_STATE_DTYPE,
    LedgerClient,
    Transfer,
    WriteReply,
    assign_transfer_ids,
    generate_transfer_id,
)

ACCOUNT_COUNT = 200_000
CASE_DURATION_S = 1.0
random = np.random.default_rng()


def time_case(
    name: str,
    item_count: int,
    start_call: Callable[[], Call[Any]],
    check_result: Callable[[Any], object] = bool,
    depth: int = 1,
) -> None:
    """Keep `depth` calls of `item_count` items incomplete, blocking and then with asyncio."""
    latencies: list[float] = []

    def run_blocking(deadline: float) -> None:
        calls: deque[tuple[float, Call[Any]]] = deque()
        while (is_running := time.perf_counter() < deadline) or calls:
            while is_running and len(calls) < depth:
                calls.append((time.perf_counter(), start_call()))
            start, call = calls.popleft()
            assert check_result(call.wait())
            latencies.append(time.perf_counter() - start)

    async def run_task(deadline: float) -> None:
        while (start := time.perf_counter()) < deadline:
            assert check_result(await start_call())
            latencies.append(time.perf_counter() - start)

    async def run_tasks(deadline: float) -> None:
        await asyncio.gather(*(run_task(deadline) for _ in range(depth)))

    cells = []
    for run_calls in (run_blocking, lambda deadline: asyncio.run(run_tasks(deadline))):
        latencies.clear()
        start = time.perf_counter()
        run_calls(start + CASE_DURATION_S)
        rate = len(latencies) * item_count / (time.perf_counter() - start)
        cells.append(f"{rate:>11,.0f}/s {statistics.median(latencies) * 1e3:7.2f} ms")
    print(f"{name:<34}{item_count:>6}{depth:>6}", *cells)


def draw_account_ids(count: int) -> Any:
    """Draw from a log-uniform distribution, so that a few accounts are far busier than the rest."""
    return (ACCOUNT_COUNT ** random.random(count)).astype(np.uint64)


def is_successful(reply: WriteReply[Any]) -> bool:
    return not any(reply.data)


def time_ledger(blocking: LedgerClient) -> None:
    ledger = blocking.nonblocking
    accounts = np.zeros(ACCOUNT_COUNT, ACCOUNT_DTYPE)
    accounts["id_low"], accounts["ledger"] = np.arange(1, ACCOUNT_COUNT + 1), 1
    for batch in np.split(accounts, ACCOUNT_COUNT // MAX_BATCH_SIZE):
        blocking.create_accounts(batch)

    def time_size(count: int, depth: int) -> None:
        arrays = np.zeros((32, count), TRANSFER_DTYPE)
        debit_ids = draw_account_ids(arrays.size).reshape(arrays.shape)
        credit_ids = draw_account_ids(arrays.size).reshape(arrays.shape)
        arrays["debit_account_id_low"] = debit_ids
        arrays["credit_account_id_low"] = credit_ids + (credit_ids == debit_ids)
        arrays["amount"], arrays["ledger"] = random.integers(1, 100_000, arrays.shape), 1
        batches = itertools.cycle(arrays)
        columns = ["debit_account_id_low", "credit_account_id_low", "amount", "ledger"]
        rows = itertools.cycle(arrays[columns].tolist())

        def submit_buffer() -> Call[Any]:
            assign_transfer_ids(batch := next(batches))
            return ledger.create_transfers(batch)

        def submit_objects() -> Call[Any]:
            return ledger.create_transfers(
                [Transfer(generate_transfer_id(), *row) for row in next(rows)]
            )

        for calls_in_flight in (1, depth):
            time_case("transfers, buffer", count, submit_buffer, is_successful, calls_in_flight)
        time_case("transfers, objects", count, submit_objects, is_successful, depth)
        id_array = np.zeros(count, ID_DTYPE)
        id_array["id_low"], ids = debit_ids[0], debit_ids[0].tolist()
        time_case("lookup_accounts, buffer", count, lambda: ledger.lookup_accounts(id_array))
        time_case(
            "lookup_accounts, objects",
            count,
            lambda: ledger.lookup_accounts(ids),
            lambda reply: all(reply.results),
        )

    time_size(1, depth=256)
    time_size(MAX_BATCH_SIZE, depth=8)

    transfers = [Transfer(0, 1, 2, amount=1, ledger=1)] * MAX_BATCH_SIZE
    first_op = blocking.get_summary().op + 1
    export = blocking.export_transfers(first_op)
    for _ in range(32):
        blocking.create_transfers([item._replace(id=generate_transfer_id()) for item in transfers])
    count, start = 32 * MAX_BATCH_SIZE, time.perf_counter()
    assert sum(item.transfer.amount for item in itertools.islice(export, count)) == count
    print(f"{'export_transfers':<46} {count / (time.perf_counter() - start):>11,.0f}/s")

    buffers, total, start = blocking.export_buffers(first_op), 0, time.perf_counter()
    while total < count:
        total += int(np.frombuffer(next(buffers).data, TRANSFER_STATE_DTYPE)["amount"].sum())
    assert total == count
    print(f"{'export_buffers':<46} {count / (time.perf_counter() - start):>11,.0f}/s")


def time_log(blocking: LogClient) -> None:
    log = blocking.nonblocking

    def time_size(size: int, count: int, depth: int) -> None:
        records = [random.bytes(size) for _ in range(count)]
        first_op = blocking.get_bounds().last_op + 1
        name = f"append, {size} B"
        if count > 1:
            time_case(name, count, lambda: log.append_batch(records), depth=depth)
        else:
            time_case(name, 1, lambda: log.append(records[0]))
            time_case(name, 1, lambda: log.append(records[0]), depth=depth)
        last_op = blocking.append(b"").op
        record_count, start = 0, time.perf_counter()
        for record in blocking.subscribe(first_op):
            if record.op == last_op:
                break
            assert record.body == records[record_count % count]
            record_count += 1
        rate = record_count / (time.perf_counter() - start)
        print(f"{f'subscribe, {size} B':<46} {rate:>11,.0f}/s")
        blocking.trim(last_op)

    time_size(64, 1, depth=256)
    time_size(64, 8000, depth=2)
    time_size(500_000, 1, depth=2)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    print(f"{'call':<34}{'items':>6}{'depth':>6}{'blocking, p50':>25}{'asyncio, p50':>25}")
    with LedgerClient.connect(sys.argv[1]) as ledger_client:
        time_ledger(ledger_client)
    with LogClient.connect(sys.argv[2], operator=True) as log_client:
        time_log(log_client)
