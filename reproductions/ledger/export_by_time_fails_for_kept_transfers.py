#!/usr/bin/env python3
"""An export or a deletion by time must work for transfers that `delete-history` has kept.

Part 1, with correct clocks:
1. A transfer commits before the time T, and one after it.
2. `delete-history --before-op` gets the op of the second, which is what `find_op_at_time(T)` returns.
3. `export --from-time T` must print the second transfer, as it did before.

Part 2, after clocks that were a day ahead:
4. A write gets the wrong time, and `reset-time` corrects it. Three transfers commit, an hour apart.
5. `delete-history --before-time` deletes the first of them.
6. `export --from-time` with the timestamp of the third must print it, and `delete-history --before-time` with that
   timestamp must delete the second.

CONTROL=1 deletes by time in step 2, and leaves the clocks correct in step 4.
"""

import json
import time

from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main


def main():
    cluster, failures = Cluster(26030, "[storage]\nsegment_size_mib = 4"), []
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)

    def commit_row():
        transfer_id = compose_id(cluster.get_time_ms(), 1)
        cluster.commit_transfer(transfer_id, 100)
        return json.loads(cluster.run_checked("lookup-transfer", transfer_id))

    def check_export(part, timestamp_ns, expected_row):
        export = cluster.run_command("export", "--from-time", timestamp_ns)
        rows = [json.loads(line) | {"position": None} for line in export.stdout.splitlines()]
        if rows != [expected_row | {"position": None}]:
            failures.append(
                f"part {part}: the export of the kept op {expected_row['op']} fails: {export.stderr.strip()}"
            )

    commit_row()
    time.sleep(1)
    bound_ns = time.time_ns()
    time.sleep(1)
    kept_row = commit_row()
    check_export(1, bound_ns, kept_row)
    cluster.run_checked(
        "delete-history",
        *(["--before-time", bound_ns] if IS_CONTROL else ["--before-op", kept_row["op"]]),
    )
    check_export(1, bound_ns, kept_row)

    cluster.move_time(0 if IS_CONTROL else 86_400)
    cluster.run_checked("create-account", 3)
    rows = []
    for hour in (1, 2, 3):
        cluster.move_time(hour * 3600)
        rows.append(commit_row())
    cluster.run_checked("delete-history", "--before-time", int(rows[0]["timestamp_ns"]) + 1)
    check_export(2, rows[2]["timestamp_ns"], rows[2])
    deletion = cluster.run_command("delete-history", "--before-time", rows[2]["timestamp_ns"])
    if (
        deletion.returncode == 0
        and cluster.run_command("lookup-transfer", rows[1]["id"]).returncode == 0
    ):
        failures.append(
            f"part 2: the deletion succeeds with {deletion.stdout.strip()!r}, but keeps the older op {rows[1]['op']}"
        )
    if failures:
        report_failure("\n      ".join(failures))


run_main(main)
