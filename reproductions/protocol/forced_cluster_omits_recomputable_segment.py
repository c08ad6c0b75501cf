"""The only surviving directory has lost a segment, but has the whole log from op 1.

`force-new-cluster --allow-history-loss` must keep the records. CONTROL=1 keeps the segment.
"""

import glob
import os
import time

from support import IS_CONTROL, Cluster, ProductFault, find_base_port, run_test


def check_records():
    cluster, forced = (
        Cluster().create_files(1).start_replicas([0]).wait_until_ready(),
        Cluster("forced"),
    )
    cluster.run_command("append", stdin="".join(f"record-{index:0100}\n" for index in range(20000)))
    cluster.run_command("trim", "--before-op", 1)
    time.sleep(3)
    cluster.stop_replicas([0])
    print(cluster.run_command("inspect", "--replica", 0).text)
    (path,) = glob.glob(f"{cluster.get_data_directory(0)}/history/*/*")
    if not IS_CONTROL:
        os.remove(path)
    options = [
        forced.directory,
        "--replica-count=1",
        "--base-port",
        find_base_port(1),
        "--allow-history-loss",
    ]
    print(
        cluster.run_command(
            "force-new-cluster",
            *options,
            "--timeout-ms=100",
            "--data-directory",
            cluster.get_data_directory(0),
        ).text
    )
    forced.start_replicas([0]).run_command("status", "--wait-s", 5, check=False)
    result = forced.run_command("tail", check=False)
    if (record_count := result.stdout.count("record-")) != 20000:
        raise ProductFault(f"{record_count} of 20000 records are readable: {result.stderr[:200]}")


run_test(check_records)
