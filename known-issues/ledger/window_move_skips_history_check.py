#!/usr/bin/env python3
"""A repetition that needs a lost block must be refused, also if it moves the id window over its id.

1. A payment commits, and a checkpoint stores it.
2. The clocks are two days ahead for one transfer, and the replicas restart.
3. The block of the payment is damaged on each replica, and `reset-time` corrects log time.
4. The first batch after that repeats the payment. Unrelated transfers follow.

Expected: one of them commits. CONTROL=1 commits one transfer before the repetition.
"""

import glob
import os

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(26075, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    payment_id = compose_id(cluster.get_time_ms(), 7)
    cluster.commit_transfer(payment_id, 1000)
    cluster.write_checkpoint()
    cluster.move_time(2 * 86_400)
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 8), 1)
    cluster.kill_replicas()
    cluster.start_replicas()
    for path in glob.glob(f"{cluster.directory}/replica-*/history/*/000000000000"):
        with open(path, "r+b") as file:
            file.seek(-4000, os.SEEK_END)
            file.write(b"\xff" * 64)
    cluster.move_time(0)
    if IS_CONTROL:
        cluster.commit_transfer(compose_id(cluster.get_time_ms(), 9), 1)
    print(cluster.submit_transfer(payment_id, 1000))
    for _ in range(2):
        output = cluster.submit_transfer(compose_id(cluster.get_time_ms(), 10), 1)
        if "committed at op" in output:
            return
    report_failure(f"no transfer gets a reply: {output}")


run_main(main)
