#!/usr/bin/env python3
"""After `reset-time`, the ledger must accept current ids if it never decided an id from the future.

1. A transfer commits with correct clocks. All replicas then restart with clocks that are a year ahead.
2. A client with a correct clock sends a transfer, whose id is outside the window. Nothing is decided.
3. The operator deletes what has been exported: `delete-history --before-op` with the op after the last transfer.
4. An hour after the first transfer, the clocks are correct again, and the operator runs `reset-time`.
5. A transfer with a current id is sent: at once, after a restart and a second `reset-time`, and a month later.

Expected: each commits, because the only deleted id is an hour old.
DELETE_AFTER_RESET=1 swaps steps 3 and 4. CONTROL=1 runs the same deletion before the clocks are wrong.
"""

import os
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    compose_id,
    report_failure,
    report_setup_error,
    run_main,
)


def main():
    deletes_after_reset = os.environ.get("DELETE_AFTER_RESET") == "1"
    cluster = Cluster(26010, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    last_op = cluster.commit_transfer(compose_id(cluster.get_time_ms(), 1), 100)
    deletion = ["delete-history", "--before-op", last_op + 1]
    if IS_CONTROL:
        cluster.run_checked(*deletion)

    cluster.kill_replicas()
    cluster.set_clock_offset(365 * 86_400, range(3))
    for replica in range(3):
        cluster.start_replica(replica)
    time.sleep(2)
    output = cluster.submit_transfer(compose_id(cluster.get_time_ms(), 2), 1)
    if "failed: id_" not in output:
        report_setup_error(f"log time is not a year ahead: {output}")
    if not IS_CONTROL and not deletes_after_reset:
        cluster.run_checked(*deletion)
    cluster.move_time(3600)
    if not IS_CONTROL and deletes_after_reset:
        cluster.run_checked(*deletion)

    outputs = {"after reset-time": cluster.submit_transfer(compose_id(cluster.get_time_ms(), 3), 1)}
    cluster.kill_replicas()
    cluster.start_replicas()
    cluster.move_time(3590)
    outputs["after a restart and a second reset-time"] = cluster.submit_transfer(
        compose_id(cluster.get_time_ms(), 4), 1
    )
    cluster.move_time(30 * 86_400)
    outputs["a month later"] = cluster.submit_transfer(compose_id(cluster.get_time_ms(), 5), 1)
    failures = [
        f"{step}: {output}" for step, output in outputs.items() if "committed at op" not in output
    ]
    if failures:
        report_failure("a current id is refused\n      " + "\n      ".join(failures))


run_main(main)
