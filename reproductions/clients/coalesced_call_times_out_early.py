#!/usr/bin/env python3
"""A call must not time out before its own timeout (guide: `timeout` is "the limit of each call").


1. Connect with a timeout of 10 s, and pause all replicas for 11 s.
2. Append one record every 0.1 s during the pause. CONTROL=1 starts with that only after 6 s.

Expected: no append that is called after 6 s times out, because the replicas resume 5 s later.
"""

import asyncio
import signal
import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog


async def measure_timeout(log):
    """Return the time until the append times out, or None if it succeeds."""
    start_time = time.monotonic()
    try:
        await log.append(b"record")
    except vsrlog.CallTimeoutError:
        return time.monotonic() - start_time


async def append_during_pause(cluster):
    async with await vsrlog.AsyncLogClient.connect(cluster.config_path, timeout=10) as log:
        await log.append(b"first")
        cluster.signal_all(signal.SIGSTOP)
        tasks, end_time = [], time.monotonic() + 11
        await asyncio.sleep(6 if IS_CONTROL else 0)
        while time.monotonic() < end_time:
            tasks.append(asyncio.create_task(measure_timeout(log)))
            await asyncio.sleep(0.1)
        cluster.signal_all(signal.SIGCONT)
        early = [
            seconds
            for seconds in await asyncio.gather(*tasks)
            if seconds is not None and seconds < 9
        ]
        if early:
            return f"{len(early)} of {len(tasks)} appends timed out early, one after {min(early):.2f} s of 10 s"


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24620) as cluster:
        cluster.start_all()
        return asyncio.run(append_during_pause(cluster))


run_reproduction(find_fault)
