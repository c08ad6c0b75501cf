"""Clients that stall inside a message may delay the large requests of others by up to 5 s.

Steps:
1. Start one replica with default settings. Connect 4,000 clients in one process, and one in another.
2. Each of the 4,000 starts an append of 1,000,000 bytes. Kill their process 3 s later.
3. The other client then appends 40,000 bytes at a time, for 40 s.

Expected: none of its appends fails, and from 10 s after the kill on it gets replies in all but at most two seconds.
CONTROL=1 kills 100 clients. Requires root.
"""

import time

from cluster import IS_CONTROL, Cluster, report_failure

cluster = Cluster(replica_count=1, uses_bridge=True)
cluster.start_replicas()
killed_clients = cluster.start_many_clients(
    cluster.client_node, CLIENT_COUNT=100 if IS_CONTROL else 4000, SIZE=1_000_000, REQUEST_COUNT=1
)
observer = cluster.start_many_clients(
    cluster.client_node + 1, SIZE=40_000, PAUSE_MS=100, DURATION_S=40
)
cluster.set_rate(cluster.client_node, 200_000 if IS_CONTROL else 1_000_000)
killed_clients.stdin.write("\n")
time.sleep(3)
killed_clients.kill()
observer.stdin.write("\n")
reply_counts, error_counts, latencies_ms = zip(
    *[map(int, line.split()) for line in observer.stdout], strict=False
)
print("replies in each second:", *reply_counts)
summary = f"{sum(error_counts)} appends failed, {reply_counts.count(0)} seconds had no reply, and the highest latency is {max(latencies_ms)} ms"
if sum(error_counts) or reply_counts[10:].count(0) > 2:
    report_failure(summary)
print("PASS:", summary)
