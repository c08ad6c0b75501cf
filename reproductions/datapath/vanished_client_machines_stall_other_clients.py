"""Client machines that lose power must not stall the clients on other machines.

Steps:
1. Start three replicas and seven client machines on one Ethernet bridge. `network.socket_buffer_bytes` is
   212,992, which is what the default gets on a kernel whose net.core.wmem_max has that common value.
2. Six machines run 400 clients each, which append 100 bytes every 2 s. One client on the seventh machine
   appends 100 bytes every 20 ms.
3. Disconnect the six machines, so that they answer neither packets nor ARP requests, and run `handover`,
   after which each replica sends a notice to all of its clients.

Expected: from 5 s to 65 s after that, the remaining client gets replies in all but at most two seconds.
CONTROL=1 kills the processes instead, so that their machines still answer ARP requests. Requires root.
"""

import os
import subprocess

from cluster import IS_CONTROL, Cluster, report_failure

settings = f"[network]\nsocket_buffer_bytes = {os.environ.get('SOCKET_BUFFER_BYTES', 212_992)}"
cluster = Cluster(extra_node_count=7, settings=settings, uses_bridge=True)
cluster.start_replicas()
groups = {
    node: cluster.start_many_clients(node, CLIENT_COUNT=400, PAUSE_MS=2000, DURATION_S=200)
    for node in range(4, 10)
}
observer = cluster.start_many_clients(cluster.client_node, PAUSE_MS=20, DURATION_S=200)
for process in [*groups.values(), observer]:
    process.stdin.write("\n")


def read_rows(count):
    return [tuple(map(int, observer.stdout.readline().split())) for _ in range(count)]


read_rows(5)
for node, process in groups.items():
    if not IS_CONTROL:
        subprocess.run(f"ip link set port{node} down".split(), check=True)
    process.kill()
cluster.run_program("handover")
read_rows(5)
reply_counts, _, latencies_ms = zip(*read_rows(60), strict=False)
print("replies in each second:", *reply_counts)
summary = f"{reply_counts.count(0)} seconds had no reply, and the highest latency is {max(latencies_ms)} ms"
if reply_counts.count(0) > 2:
    report_failure(summary)
print("PASS:", summary)
