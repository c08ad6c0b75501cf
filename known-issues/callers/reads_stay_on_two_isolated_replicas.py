"""A reader whose entry point and spare both fail needs seconds to find the serving replicas."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_fixture import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    add_packet_filter,
    remove_packet_filter,
    run_reproduction,
)

import vsrlog

CLIENT_COUNT = 20
MAX_LATENCY_S = 2


def measure_max_latency(call, stop_event):
    max_latency_s = 0
    while not stop_event.wait(0.1):
        start_time = time.monotonic()
        call()
        max_latency_s = max(max_latency_s, time.monotonic() - start_time)
    return round(max_latency_s, 1)


def find_fault():
    with Cluster(
        BINARY_DIRECTORY / "vsrlog",
        24230,
        replica_count=6,
        settings="[storage]\nsegment_size_mib = 4",
    ) as cluster:
        cluster.start_all()
        # The clients first measure only replicas 1 and 2, and so take those for the nearest.
        add_packet_filter([f"meta skgid {os.getgid()} udp dport != 24231-24232 drop"])
        logs = [vsrlog.LogClient.connect(cluster.config_path) for _ in range(CLIENT_COUNT)]
        stop_event = threading.Event()
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            futures = [pool.submit(measure_max_latency, it.get_bounds, stop_event) for it in logs]
            time.sleep(5)
            remove_packet_filter()
            cluster.isolate_replicas([1] if IS_CONTROL else [1, 2])
            time.sleep(10)
            stop_event.set()
        latencies_s = sorted(future.result() for future in futures)
        print("highest latencies in seconds:", latencies_s[-15:])
        if latencies_s[-1] > MAX_LATENCY_S:
            return f"a read took {latencies_s[-1]} s while the primary and a quorum were serving"
    return None


run_reproduction(find_fault)
