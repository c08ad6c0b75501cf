#!/usr/bin/env python3
"""`delete-history --before-time T` must keep transfers that were committed, with correct timestamps, after T.

1. Three transfers commit with correct clocks.
2. The time source steps all clocks back by a year. `status` reports that log time is ahead, and the operator runs
   `reset-time`. One write follows.
3. The clocks are corrected, the operator runs `reset-time` again, and a fourth transfer commits.
4. `export --from-time` and then `delete-history --before-time` get the time of 90 days ago.

Expected: the export has all four transfers, and the deletion removes none; or a command refuses the time.
CONTROL=1 leaves the clocks correct in step 2.
"""

import json

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(26020, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    ids = [compose_id(cluster.get_time_ms(), suffix) for suffix in range(3)]
    for transfer_id in ids:
        cluster.commit_transfer(transfer_id, 100)

    cluster.move_time(0 if IS_CONTROL else -365 * 86_400)
    cluster.run_checked("create-account", 3)
    cluster.move_time(0)
    ids.append(compose_id(cluster.get_time_ms(), 3))
    cluster.commit_transfer(ids[-1], 100)

    bound_ns, failures = (cluster.get_time_ms() - 90 * 86_400_000) * 1_000_000, []
    rows = [json.loads(line) for line in cluster.run_checked("export").splitlines()]
    assert len(rows) == 4 and all(int(row["timestamp_ns"]) > bound_ns for row in rows), rows
    export = cluster.run_command("export", "--from-time", bound_ns)
    if export.returncode == 0 and len(export.stdout.splitlines()) != 4:
        failures.append(
            f"the export of the last 90 days has {len(export.stdout.splitlines())} of today's 4 transfers"
        )
    cluster.run_command("delete-history", "--before-time", bound_ns)
    deleted_count = sum(
        "is deleted" in cluster.run_command("lookup-transfer", it).stderr for it in ids
    )
    if deleted_count:
        failures.append(
            f"the deletion of transfers older than 90 days removed {deleted_count} of today's 4 transfers"
        )
    if failures:
        report_failure("\n      ".join(failures))


run_main(main)
