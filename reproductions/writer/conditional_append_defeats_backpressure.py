"""A producer calls `wait_for_capacity` before each append, so none may fail with `QueueFullError`.

Its first call is `append_after`, and the replicas are paused for PAUSE_S seconds (default 1, as in a failover).
CONTROL=1 starts with `append` instead.
"""

import asyncio
import collections
import os
import signal
import threading

from log_cluster import IS_CONTROL, Cluster, run_reproduction

import vsrlog

RECORD_COUNT, RECORD_BYTES = 1500, 200_000
PAUSE_S = float(os.environ.get("PAUSE_S", 1))


def send_signal(cluster, number):
    for process in cluster.processes.values():
        process.send_signal(number)


async def append_records(cluster):
    log = await vsrlog.AsyncLogClient.connect(cluster.config_path)
    last = await log.append(b"first")
    if PAUSE_S:
        send_signal(cluster, signal.SIGSTOP)
        threading.Timer(PAUSE_S, send_signal, (cluster, signal.SIGCONT)).start()
    calls = [log.append(b"second") if IS_CONTROL else log.append_after(last, [b"second"])]
    for _ in range(RECORD_COUNT):
        await log.wait_for_capacity()
        calls.append(log.append(bytes(RECORD_BYTES)))
    return await asyncio.gather(*calls, return_exceptions=True)


def check_behavior():
    cluster = Cluster.create_cluster(21500, replica_count=1)
    cluster.start_replicas()
    names = [type(result).__name__ for result in asyncio.run(append_records(cluster))]
    counts = collections.Counter(names)
    return "QueueFullError" not in counts, f"results: {dict(counts)}; the last is {names[-1]}"


run_reproduction(check_behavior)
