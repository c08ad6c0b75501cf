"""`trim` must work on a full disk, also after the data directory was moved with a sparse copy.

Steps, with default settings and one replica on 4 GiB of ext4:
1. Append 200 MiB, and stop the replica.
2. Replace its directory with a copy by `cp --sparse=always`, like `rsync -S` or `tar -S`.
   CONTROL=1 uses `--sparse=never`.
3. Start the replica. Another program takes the free space, once. Append until that is refused.
4. Run `trim` for all records.
Expected: within 40 s, a checkpoint has freed the history, and the replica is ready.
"""

import os
import re
import shutil
import signal
import time

from storage_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    ProductFault,
    log_message,
    run_checked,
    run_test,
    wait_until,
)


def check_trim():
    with Cluster("vsrlog", 1, 24340, "ext4", 4096) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        assert cluster.append_records(200, 30000)[0] == 0
        cluster.kill_replicas([0], signal.SIGTERM)
        directory = cluster.get_data_directory(0)
        os.rename(directory, f"{directory}.old")
        run_checked(
            "cp",
            "-a",
            f"--sparse={'never' if IS_CONTROL else 'always'}",
            f"{directory}.old",
            directory,
        )
        shutil.rmtree(f"{directory}.old")
        run_checked("sync", "-f", directory)
        cluster.start_replicas()
        cluster.wait_until_ready()
        time.sleep(3)
        log_message(
            "reported reserve in MiB:",
            cluster.get_replica_statuses()[0]["disk"]["reserve_bytes"] // MIB,
        )
        cluster.fill_disk(0)
        log_message(cluster.describe_usage(0))
        assert wait_until(lambda: cluster.append_records(10, 8000)[0] != 0, 90, 0), (
            "the disk did not fill"
        )
        exit_code, output = cluster.run_command("retention")
        if exit_code == 0:
            exit_code, output = cluster.run_command(
                "trim", "--before-op", int(re.search(r"last op: (\d+)", output)[1]) + 1
            )
        if exit_code:
            raise ProductFault(output)
        cluster.wait_until_ready(40, ProductFault)


run_test(check_trim)
