"""A finite burst of requests above the capacity of the links must drain at about that capacity.

Steps:
1. Start three replicas with default settings, and connect RECORD_COUNT (1,500) clients.
2. Limit each replica's link to 100 Mbit/s with `tbf`, with a queue of 50 ms. There is no other fault.
3. Each client appends ONE record of 250,000 bytes, and sends nothing else.
4. A client on another machine appends 100 bytes twice per second.

Expected: all 1,500 appends complete within 150 s. One entry point alone can distribute them in about 63 s.
CONTROL=1 sends the same 1,500 records from 20 clients, one at a time each. Requires root.
"""

import os

from cluster import IS_CONTROL, Cluster, report_failure

RECORD_COUNT, DURATION_S = (
    int(os.environ.get("RECORD_COUNT", 1500)),
    int(os.environ.get("DURATION_S", 150)),
)
cluster = Cluster(
    replica_count=int(os.environ.get("REPLICA_COUNT", 3)), size_mib=8192, uses_bridge=True
)
cluster.start_replicas()
replicas, client_count = range(cluster.replica_count), 20 if IS_CONTROL else RECORD_COUNT
parameters = dict(DURATION_S=DURATION_S, TIMEOUT_S=3600)
burst = cluster.start_many_clients(
    cluster.client_node,
    CLIENT_COUNT=client_count,
    REQUEST_COUNT=RECORD_COUNT // client_count,
    SIZE=250_000,
    **parameters,
)
observer = cluster.start_many_clients(cluster.client_node + 1, PAUSE_MS=500, **parameters)
for replica in replicas:
    cluster.set_rate(replica, 100_000)
burst.stdin.write("\n")
observer.stdin.write("\n")

burst_counts, small_counts = [], []
while len(burst_counts) < DURATION_S and sum(burst_counts) < RECORD_COUNT:
    burst_counts.append(int(burst.stdout.readline().split()[0]))
    small_counts.append(int(observer.stdout.readline().split()[0]))


def sum_intervals(counts):
    return [sum(counts[index : index + 10]) for index in range(0, len(counts), 10)]


print("large appends in each 10 s:", sum_intervals(burst_counts))
print("small appends in each 10 s:", sum_intervals(small_counts))
print(
    "MB received by each replica:",
    [cluster.get_delivered_bytes(replica) // 10**6 for replica in replicas],
)
print(
    "messages rejected as stalled:",
    [cluster.read_log(replica).count("made no progress") for replica in replicas],
)
summary = f"{sum(burst_counts)} of {RECORD_COUNT} appends completed in {len(burst_counts)} s"
if sum(burst_counts) < RECORD_COUNT:
    report_failure(summary)
print("PASS:", summary)
