#!/usr/bin/env python3
"""Commits must continue if a block of the history is lost on every replica.

1. A payment commits, and a checkpoint stores it.
2. The same block of its history segment is damaged on each replica, and the replicas restart.
3. An unrelated transfer commits. The client of the payment then repeats it, which may fail.
4. Further unrelated transfers are sent for 40 s.

Expected: one of them commits. CONTROL=1 leaves out the repetition. HAS_ARCHIVE=1 adds an archive with an intact copy.
"""

import glob
import os
import time

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(
        26055,
        "[storage]\nsegment_size_mib = 4",
        replica_count=int(os.environ.get("REPLICA_COUNT", 3)),
        budget_mib=100 if os.environ.get("HAS_ARCHIVE") == "1" else None,
    )
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    payment_id = compose_id(cluster.get_time_ms(), 7)
    cluster.commit_transfer(payment_id, 1000)
    cluster.write_checkpoint()
    time.sleep(2)
    cluster.kill_replicas()
    for path in glob.glob(f"{cluster.directory}/replica-*/history/*/000000000000"):
        with open(path, "r+b") as file:
            file.seek(-4000, os.SEEK_END)
            file.write(b"\xff" * 64)
    cluster.start_replicas()
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 8), 1)
    if not IS_CONTROL:
        print(cluster.submit_transfer(payment_id, 1000))
    for _ in range(4):
        if "committed at op" in (
            output := cluster.submit_transfer(compose_id(cluster.get_time_ms(), 9), 1)
        ):
            return
    status = cluster.run_command("status")
    report_failure(f"no transfer gets a reply: {output}\n{status.stdout}{status.stderr}")


run_main(main)
