"""Subscribers on a saturated link must not make the replicas' memory grow by gigabytes.

Steps:
1. Start REPLICA_COUNT (3) replicas with default settings, and append 20 MB.
2. Connect CLIENT_COUNT (2,000) clients on a machine whose link carries RATE_KBIT_S (100 Mbit/s).
3. Each client subscribes from op 1, for DURATION_S (30). It has one call for 512 KiB outstanding.

Expected: no replica's resident memory grows by more than MAX_GROWTH_MIB (1,536). One answer for each client is
1,000 MiB in the whole cluster, and the documented send queues of two client threads hold 512 MiB.
The run ends at once if the replicas together reach 5.5 GiB.
CONTROL=1 lets the clients send small appends instead. Requires root.
"""

import os
import time

from cluster import IS_CONTROL, Cluster, report_failure, report_setup_error


def read_parameter(name, default):
    return int(os.environ.get(name, default))


def measure_memory():
    return [cluster.get_resident_mib(process) for process in cluster.replicas.values()]


cluster = Cluster(replica_count=read_parameter("REPLICA_COUNT", 3), uses_bridge=True)
cluster.start_replicas()
if cluster.run_program("append", input=("x" * 999 + "\n") * 20_000).returncode:
    report_setup_error("append failed")
clients = cluster.start_many_clients(
    cluster.client_node,
    CLIENT_COUNT=read_parameter("CLIENT_COUNT", 2000),
    PAUSE_MS=500,
    SUBSCRIBES=int(not IS_CONTROL),
    DURATION_S=read_parameter("DURATION_S", 30),
)
cluster.set_rate(cluster.client_node, read_parameter("RATE_KBIT_S", 100_000))
initial_mib, start_time = measure_memory(), time.monotonic()
peak_mib = initial_mib
clients.stdin.write("\n")
while clients.poll() is None:
    time.sleep(0.05)
    sizes_mib = measure_memory()
    peak_mib = list(map(max, peak_mib, sizes_mib))
    summary = f"after {time.monotonic() - start_time:.1f} s, peak resident memory is {peak_mib} MiB, and was {initial_mib}"
    growth_mib = max(size - initial for size, initial in zip(sizes_mib, initial_mib, strict=False))
    if (
        growth_mib > read_parameter("MAX_GROWTH_MIB", 1536)
        or 0 in sizes_mib
        or sum(sizes_mib) > 5632
    ):
        report_failure(summary)
if time.monotonic() - start_time < read_parameter("DURATION_S", 30):
    report_setup_error(f"the clients ended before DURATION_S, with exit code {clients.returncode}")
print("PASS:", summary)
