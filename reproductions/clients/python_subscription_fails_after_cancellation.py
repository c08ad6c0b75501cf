#!/usr/bin/env python3
"""A Python subscription that has returned every record must survive a cancelled wait.


1. Append three records, and consume all of them with one subscription.
2. Trim the log up to the op after the last consumed record.
3. Wait for the next record with `asyncio.wait_for`, which cancels the wait after 0.3 s. CONTROL=1 omits this.
4. Append a record.

Expected: the subscription returns the record of step 4, because no record that it lacks was trimmed.
"""

import asyncio
import contextlib

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


async def consume_records(config_path):
    async with await vsrlog.AsyncLogClient.connect(config_path, operator=True) as log:
        positions = [await log.append(b"old %d" % index) for index in range(3)]
        subscription = log.subscribe(positions[0])
        consumed = [await anext(subscription) for _ in positions]
        await log.trim(consumed[-1].op + 1)
        await asyncio.sleep(1)
        if not IS_CONTROL:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(subscription), 0.3)
        await log.append(b"new")
        errors = []
        for _ in range(3):
            try:
                record = await asyncio.wait_for(anext(subscription), 40)
                return None if record.body == b"new" else f"received {record}, expected b'new'"
            except vsrlog.TrimmedError as error:
                errors.append(error)
        return f"the subscription missed no record, but raised {len(errors)} times: {errors[0]!r}"


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24500) as cluster:
        cluster.start_all()
        return asyncio.run(consume_records(cluster.config_path))


run_reproduction(find_fault)
