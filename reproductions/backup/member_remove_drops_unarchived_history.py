"""`member remove` must not remove the running members that have the only copies of unarchived history.


1. Six replicas run with an archive that is down, and get 30 MB of records, which exceeds `local_budget_mib`.
2. Their disks are replaced one at a time, in the order 0, 2, 4, 1, 3, 5. Each time, all become ready.
3. `member remove 1 3 5 --allow-fewer-copies` shrinks the cluster to three, while all six run.
4. The archive returns. With CONTROL=1 it returns before step 3.

Expected: the removal is refused or waits, or the others have copied the history. `tail` returns every record.
"""

import os
import shutil
import signal
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    get_base_port,
    join_path,
    list_files,
    run_test,
    wait_until,
)


def test():
    archive = join_path("archive")
    toml = "[protocol]\nsuspicion_timeout_ms = 200\n[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nsegment_size_mib = 4"
    cluster = Cluster("cluster").create(
        6, get_base_port(25360), "--archive", archive, "--local-budget-mib", 8, toml=toml
    )
    os.rename(archive, archive + "-down")
    cluster.start_replicas(range(6))
    records = create_records("record", 30_000)
    for index in range(0, len(records), 3000):
        cluster.append_records(records[index : index + 3000])
        time.sleep(0.3)
    for replica in (0, 2, 4, 1, 3, 5):
        cluster.stop_replicas([replica], signal.SIGTERM)
        shutil.rmtree(cluster.get_data_directory(replica))
        cluster.start_replicas([replica])
        time.sleep(3)
    if IS_CONTROL:
        os.rename(archive + "-down", archive)
        time.sleep(15)
    cluster.run_command("status", check=False, echo=True)
    print(
        "files of history by replica:",
        [
            len(list_files(os.path.join(cluster.get_data_directory(it), "history")))
            for it in range(6)
        ],
    )
    if (
        cluster.run_command(
            "member",
            "remove",
            1,
            3,
            5,
            "--allow-fewer-copies",
            "--timeout-ms",
            20_000,
            check=False,
            echo=True,
        ).returncode
        == 0
    ):
        wait_until(lambda: all(cluster.replicas[it].poll() is not None for it in (1, 3, 5)), 30)
    if not IS_CONTROL:
        os.rename(archive + "-down", archive)
    result = []

    def has_all_records():
        result[:] = cluster.read_records()
        return result[0] == records

    if not wait_until(has_all_records, 25):
        cluster.run_command("status", check=False, echo=True)
        raise ProductFault(
            f"tail returns {len(result[0])} of {len(records)} acknowledged records: {result[1]}"
        )


run_test(test)
