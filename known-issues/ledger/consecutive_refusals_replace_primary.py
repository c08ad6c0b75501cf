#!/usr/bin/env python3
"""Consecutive `data_damaged` refusals must not replace the primary.

1. Five payments commit, and a checkpoint stores them.
2. The same block of their history segment is damaged on each replica, and the replicas restart.
3. Five clients each repeat one of the payments, at the same time.

Expected: fewer than two view changes. CONTROL=1 leaves out the damage.
"""

import glob
import os
from concurrent.futures import ThreadPoolExecutor

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(26065, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    payment_ids = [compose_id(cluster.get_time_ms(), index) for index in range(5)]
    for payment_id in payment_ids:
        cluster.commit_transfer(payment_id, 1)
    cluster.write_checkpoint()
    cluster.kill_replicas()
    if not IS_CONTROL:
        for path in glob.glob(f"{cluster.directory}/replica-*/history/*/000000000000"):
            with open(path, "r+b") as file:
                file.seek(-4000, os.SEEK_END)
                file.write(b"\xff" * 64)
    cluster.start_replicas()
    first_view = cluster.get_metric(0, "vsrlog_view")
    with ThreadPoolExecutor(len(payment_ids)) as pool:
        for output in pool.map(lambda it: cluster.submit_transfer(it, 1), payment_ids):
            print(output)
    last_view = cluster.get_metric(0, "vsrlog_view")
    view_change_count = cluster.read_log(0).count("disk or state machine fell behind")
    if view_change_count >= 2:
        report_failure(f"{view_change_count} view changes, from view {first_view} to {last_view}")


run_main(main)
