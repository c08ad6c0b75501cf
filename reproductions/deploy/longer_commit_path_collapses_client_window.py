"""A longer commit latency must not reduce the throughput of clients to a fraction of their load.

Steps:
1. Start three ledger replicas. Zones 0 and 1 are 2 ms apart, and zone 2 is FAR_ROUND_TRIP_MS (100) from both.
2. Four clients in zone 0 offer 150,000 transfers/s in batches of 1,000.
3. Kill the backup in zone 1. The primary stays in zone 0, and each commit now needs zone 2.

Expected: from 1 s to 5 s after the kill, at least 90% of the offered batches complete.
CONTROL=1 kills that backup before the clients connect, so the measured interval has the same commit path. Requires root.
"""

import os
import time

import support


def run_scenario():
    support.mount_memory_file_system(3000)
    far_round_trip_ms = int(os.environ.get("FAR_ROUND_TRIP_MS", 100))
    machines = support.create_distant_machines(
        [0, 1, 2, 0], lambda *zones: far_round_trip_ms if 2 in zones else 2
    )
    cluster = support.Cluster(
        *[f"--replica=192.0.2.{10 + zone}:7400,zone={zone}" for zone in range(3)],
        program="fernhollow",
    )
    cluster.prefixes, cluster.client_prefix = (
        {index: machines[index].prefix for index in range(3)},
        machines[3].prefix,
    )
    cluster.start_replicas(range(3))
    time.sleep(3)
    cluster.run_command("handover", "--to", 0)
    if support.IS_CONTROL:
        cluster.stop_replicas([1])
    load = support.LedgerLoad(cluster, 50_000, 150_000, 1000)
    time.sleep(3)
    if load.measure_interval("before", 4)["batches_per_s"] < 135:
        raise support.SetupError("the machine cannot sustain 150 batches/s")
    _, view = cluster.find_primary_and_view()
    if not support.IS_CONTROL:
        cluster.stop_replicas([1])
    time.sleep(1)
    figures = load.measure_interval("1 s to 5 s", 4)
    load.measure_interval("5 s to 10 s", 5)
    load.measure_interval("10 s to 14 s", 4)
    print(f"view changes: {cluster.find_primary_and_view()[1] - view}")
    if figures["batches_per_s"] < 135:
        raise support.ProductFault(
            f"{figures['batches_per_s']:.0f} batches/s completed, expected at least 135 of 150"
        )


support.run_test(run_scenario)
