#!/usr/bin/env python3
"""`delete-history` must refuse a time in the future, also if the clock of the operator's machine is wrong.

1. All replicas have correct clocks. Three transfers commit.
2. The clock of the machine that runs the daily retention job is a year ahead.
3. The job runs `delete-history --before-time` with its own time of 90 days ago, which is 275 days after log time.

Expected: the three transfers are kept. CONTROL=1 passes the same bound from a machine with a correct clock.
"""

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster = Cluster(26040, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    ids = [compose_id(cluster.get_time_ms(), suffix) for suffix in range(3)]
    for transfer_id in ids:
        cluster.commit_transfer(transfer_id, 100)

    cluster.set_clock_offset(0 if IS_CONTROL else 365 * 86_400, ["commands"])
    bound_ns = (cluster.get_time_ms() + 275 * 86_400_000) * 1_000_000
    deletion = cluster.run_command("delete-history", "--before-time", bound_ns)
    cluster.set_clock_offset(0)
    deleted_count = sum(cluster.run_command("lookup-transfer", it).returncode != 0 for it in ids)
    if deleted_count:
        report_failure(
            f"a bound 275 days after log time deleted {deleted_count} of today's 3 transfers: {deletion.stdout.strip()}"
        )


run_main(main)
