"""A standby must not make the voters of its zone count as degraded, on a network without faults.

The three zones are ZONE_RTT_MS apart (default 20), and REPLICA_COUNT voters run in them (default 3). A standby joins
the zone of the primary. With CONTROL=1, it joins a fourth zone at the same distance instead.
The suspicion timeout is 500 ms, so that pauses of a loaded host cause no view change.

Expected: in the next 30 s, the view stays the same, and no voter has `vsrlog_degraded` in most samples.
"""

import os
import re
import subprocess
import time

from cluster import IS_CONTROL, PORT, Cluster, report_failure, report_setup_error

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 3))
ZONE_RTT_MS, SAMPLE_COUNT = int(os.environ.get("ZONE_RTT_MS", 20)), 30
settings = "[protocol]\nsuspicion_timeout_ms = 500\n[storage]\nsegment_size_mib = 8"
cluster = Cluster(replica_count=REPLICA_COUNT, settings=settings)
standby = REPLICA_COUNT
zones = {node: node * 3 // REPLICA_COUNT for node in range(REPLICA_COUNT)}


def set_zone_delays():
    for source in zones:
        for destination in zones:
            is_remote = zones[source] != zones[destination]
            cluster.set_rule([source], [destination], delay_us=ZONE_RTT_MS * 500 * is_remote)


def get_view():
    """Returns the primary and its view."""
    match = re.search(
        r"replica (\d+) is the primary of view (\d+)", cluster.run_program("status").stdout
    )
    return match and (int(match[1]), int(match[2]))


def is_degraded(replica):
    command = ["curl", "--noproxy", "*", "-s", "-m", 5, f"http://127.0.0.1:{PORT}/metrics"]
    metrics = subprocess.run(cluster.wrap_command(replica, command), capture_output=True, text=True)
    return "\nvsrlog_degraded 1" in metrics.stdout


set_zone_delays()
cluster.start_replicas()
time.sleep(8)
initial_view = get_view()
zones[standby] = 3 if IS_CONTROL else zones[initial_view[0]]
set_zone_delays()
arguments = ["member", "add", cluster.get_address(standby), "--standby", "--zone", zones[standby]]
addition = cluster.spawn_process(standby + 1, [cluster.binary, *arguments])
time.sleep(3)
cluster.start_replica(standby)
if addition.wait(60):
    report_setup_error(f"member add failed: {cluster.read_log(standby)[-1000:]}")
degraded_counts = [0] * REPLICA_COUNT
for _ in range(SAMPLE_COUNT):
    time.sleep(1)
    degraded_counts = [count + is_degraded(voter) for voter, count in enumerate(degraded_counts)]
print(cluster.run_program("status").stdout)
final_view = get_view()
description = (
    f"(primary, view) was {initial_view} and is {final_view}; "
    f"of {SAMPLE_COUNT} samples, the voters were degraded in {degraded_counts}"
)
if final_view != initial_view or max(degraded_counts) > SAMPLE_COUNT // 2:
    report_failure(description)
print("PASS:", description)
