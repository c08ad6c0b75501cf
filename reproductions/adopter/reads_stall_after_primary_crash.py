#!/usr/bin/env python3
"""After SIGKILL of the primary, some linearizable reads wait far longer than the failover.

Expected: no read takes MARGIN_S longer than the slowest append of the same round.
CONTROL=1 stops the primary with SIGTERM instead.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import LocalCluster, run_reproduction

ROUND_COUNT = 15
READER_COUNT = 12
MARGIN_S = 0.4


def measure_max_latency(call, deadline):
    max_latency = 0
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        call()
        max_latency = max(max_latency, time.monotonic() - start_time)
        time.sleep(0.005)
    return round(max_latency, 2)


def check_for_bug(is_control):
    from vsrlog import LogClient

    stall_count = 0
    with LocalCluster() as cluster, ThreadPoolExecutor(READER_COUNT + 1) as pool:
        for replica_id in range(3):
            cluster.start_replica(replica_id)
        for _ in range(ROUND_COUNT):
            primary = cluster.wait_until_ready()
            writer, *readers = [LogClient.connect(cluster.config) for _ in range(READER_COUNT + 1)]
            calls = [lambda: writer.append(b"record")] + [reader.get_bounds for reader in readers]
            futures = [
                pool.submit(measure_max_latency, call, time.monotonic() + 3.5) for call in calls
            ]
            time.sleep(2)
            cluster.stop_replica(primary, signal.SIGTERM if is_control else signal.SIGKILL)
            append_latency, *read_latencies = [future.result() for future in futures]
            stall_count += sum(latency > append_latency + MARGIN_S for latency in read_latencies)
            print(
                f"slowest append {append_latency} s, slowest read per client {sorted(read_latencies)}"
            )
            for client in [writer, *readers]:
                client.close()
            cluster.start_replica(primary)
    print(f"{stall_count} of {ROUND_COUNT * READER_COUNT} readers stalled")
    return stall_count >= 2


run_reproduction(check_for_bug)
