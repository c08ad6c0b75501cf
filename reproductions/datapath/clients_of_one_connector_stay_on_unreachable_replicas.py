"""Every client must leave replicas that only its machine cannot reach.

Steps:
1. Start three replicas with default settings. Replicas 0 and 1 are nearest to the clients' machine.
2. Connect CLIENT_COUNT (2,000) clients of one Connector. Each appends 100 bytes every 2 s.
3. Drop every packet from that machine to replicas 0 and 1. Replica 2 stays reachable, and the cluster is healthy.

Expected: in the next 40 s no call fails, and none takes more than 15 s.
CONTROL=1 connects 20 clients. Requires root.
"""

import os

from cluster import IS_CONTROL, Cluster, report_failure

cluster = Cluster()
cluster.set_rule([cluster.client_node], [2], delay_us=30_000)
cluster.start_replicas()
client_count = 20 if IS_CONTROL else int(os.environ.get("CLIENT_COUNT", 2000))
clients = cluster.start_many_clients(
    cluster.client_node, CLIENT_COUNT=client_count, PAUSE_MS=2000, DURATION_S=100
)
clients.stdin.write("\n")


def read_rows(count):
    return [tuple(map(int, clients.stdout.readline().split())) for _ in range(count)]


read_rows(15)
cluster.set_rule([cluster.client_node], [0, 1], loss_permille=1000)
reply_counts, error_counts, latencies_ms = zip(*read_rows(40), strict=False)
print("replies in each 4 s:", [sum(reply_counts[index : index + 4]) for index in range(0, 40, 4)])
summary = f"{sum(error_counts)} calls failed, and the highest latency is {max(latencies_ms)} ms"
if sum(error_counts) or max(latencies_ms) > 15_000:
    report_failure(summary)
print("PASS:", summary)
