"""A subscription must keep returning records when its link is the bottleneck.

Steps:
1. Start six replicas with default settings, and append 100 MB of records of 1,000 bytes.
2. Limit the link of the consumers' machine to RATE_MBIT_S (3), with a queue of 50 ms and no other fault.
3. Run CONSUMER_COUNT (10) processes of `vsrlog tail` there for 40 s.

Expected: at most MAX_FAILURE_COUNT (0) consumers fail, and together they print records at a third of the link's rate or more.
CONTROL=1 runs one consumer on the link of 100 Mbit/s. Requires root.
"""

import os
import time

from cluster import IS_CONTROL, Cluster, report_failure, report_setup_error

DURATION_S, RECORD_COUNT = 40, 100_000
rate_mbit_s = 100 if IS_CONTROL else int(os.environ.get("RATE_MBIT_S", 3))
consumer_count = 1 if IS_CONTROL else int(os.environ.get("CONSUMER_COUNT", 10))
cluster = Cluster(replica_count=6, uses_bridge=True)
cluster.start_replicas()
if cluster.run_program(
    "append", "--timeout-ms", 60_000, input=("x" * 999 + "\n") * RECORD_COUNT
).returncode:
    report_setup_error("append failed")

node = cluster.client_node
cluster.set_rate(node, rate_mbit_s * 1000)
paths = [f"{cluster.directory}/output-{index}" for index in range(consumer_count)]
start_time, initial_bytes = time.time(), cluster.get_delivered_bytes(node)
consumers = [
    cluster.spawn_process(node, [cluster.binary, "tail"], stdout=open(path, "w")) for path in paths
]
while time.time() < start_time + DURATION_S and any(
    consumer.poll() is None for consumer in consumers
):
    time.sleep(0.2)
elapsed_s, printed_bytes = time.time() - start_time, sum(map(os.path.getsize, paths))
failure_count = sum(bool(consumer.poll()) for consumer in consumers)
ratio = printed_bytes * 8 / (rate_mbit_s * 1e6 * elapsed_s)
summary = (
    f"in {elapsed_s:.0f} s the link delivered {(cluster.get_delivered_bytes(node) - initial_bytes) / 1e6:.1f} MB, the consumers printed "
    f"{printed_bytes / 1e6:.1f} MB ({ratio:.1%} of its rate), and {failure_count} of {consumer_count} failed"
)
if failure_count > int(os.environ.get("MAX_FAILURE_COUNT", 0)) or ratio < 1 / 3:
    report_failure(summary)
print("PASS:", summary)
