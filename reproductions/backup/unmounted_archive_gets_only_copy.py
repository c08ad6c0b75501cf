"""An unmounted archive must be an outage, during which no replica frees history.

It uses its own mount namespace.

1. A file system is mounted at `archive`, and three replicas run with `--archive archive --local-budget-mib 8`.
2. The cluster gets 30 MB of records.
3. `archive` is unmounted, which leaves the empty mount point (left out with CONTROL=1).
4. The cluster gets 60 MB of records.
5. The file system is mounted again, with all its objects.

Expected: `tail` returns every acknowledged record.
"""

import os
import subprocess
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    cleanup_actions,
    create_records,
    enter_namespace,
    get_base_port,
    join_path,
    list_files,
    run_test,
    wait_until,
)


def test():
    enter_namespace("-m")
    volume, archive = join_path("volume"), join_path("archive")
    os.mkdir(volume), os.mkdir(archive)

    def mount_archive():
        return subprocess.run(["mount", "--bind", volume, archive], check=True)

    mount_archive()
    cleanup_actions.append(lambda: subprocess.run(["umount", "-l", archive]))
    toml = "[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 8\nsegment_size_mib = 4"
    cluster = Cluster("cluster").create(
        3, get_base_port(25010), "--archive", archive, "--local-budget-mib", 8, toml=toml
    )
    cluster.start_replicas(range(3))
    records = create_records("mounted", 30_000)
    cluster.append_records(records)
    time.sleep(3)
    if not IS_CONTROL:
        subprocess.run(["umount", "-l", archive], check=True)
    records += create_records("unmounted", 60_000)
    cluster.append_records(records[30_000:])
    time.sleep(8)
    cluster.run_command("status", check=False, echo=True)
    if not IS_CONTROL:
        print(
            f"{len(list_files(archive))} objects were written below the mount point, to the root file system"
        )
        mount_archive()
    time.sleep(5)
    result = []

    def has_all_records():
        result[:] = cluster.read_records()
        return result[0] == records

    if not wait_until(has_all_records, 30):
        cluster.run_command("status", check=False, echo=True)
        cluster.run_command(
            "backup", "create", join_path("backups"), "--replica", 1, check=False, echo=True
        )
        raise ProductFault(
            f"tail returns {len(result[0])} of {len(records)} acknowledged records: {result[1]}"
        )


run_test(test)
