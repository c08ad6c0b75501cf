#!/usr/bin/env python3
"""Rolling restarts must not move log time away from correct clocks. Requires root.

Steps: run three replicas with one correct clock and 30 ms of one-way delay between the zones. Restart them one at a
time, 25 times each, and wait until all are ready after each restart. Then append a record.
Expected: its timestamp is within max_clock_offset_ms (500) of the call, and `status` reports no wrong clock.
CONTROL=1 leaves the restarts out.
"""

import signal
import time

from cluster import Cluster, SetupError, run_reproduction

import vsrlog


def check_log_time(is_control):
    with Cluster("vsrlog", 3, "[storage]\nsegment_size_mib = 4", zone_delay_us=30000) as cluster:
        cluster.start_replicas()
        for replica in cluster.replicas * 25:
            if not is_control:
                cluster.stop_replica(replica, signal.SIGTERM)
                cluster.start_replica(replica)
            time.sleep(0.3)
            if not cluster.wait_until_ready(30):
                raise SetupError(
                    f"the cluster is not ready 30 s after the restart of replica {replica}"
                )
        time.sleep(8)
        client = vsrlog.LogClient.connect(cluster.get_config_path())
        client.append(b"registers the session")
        start_ns = time.time_ns()
        lag_ms = (start_ns - next(client.subscribe(client.append(b"record"))).timestamp_ns) // 10**6
        status = cluster.describe_status()
        print(status, f"the timestamp precedes the call by {lag_ms} ms")
        if lag_ms > 500 or "wall clock" in status:
            return f"log time lags by {lag_ms} ms although all clocks are correct"


run_reproduction(check_log_time)
