"""A `trim` that has succeeded must free space on an idle cluster, also if the primary then changes.

Steps, with default settings and three replicas:
1. Append 200 MiB, and run `trim --before-op 2`, which starts a checkpoint of several seconds.
2. Run `trim` for all records while that checkpoint is being written.
3. Run `handover`. CONTROL=1 omits this step.
Expected: within 60 s, the history files of every replica take less than 20 MiB.
"""

import os
import re
import time

from storage_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    ProductFault,
    log_message,
    run_test,
    wait_until,
)


def check_trim():
    with Cluster("vsrlog", 3, 24170, disk_mib=4096) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        exit_code, output = cluster.append_records(200, 30000)
        assert exit_code == 0, output
        last_op = int(re.search(r"last at (\d+)", output)[1])
        for command in [["trim", "--before-op", 2], ["trim", "--before-op", last_op + 1]] + [
            ["handover"]
        ] * (not IS_CONTROL):
            exit_code, output = cluster.run_command(*command)
            log_message(*command, "->", output.replace("\n", " | "))
            assert exit_code == 0, output
        time.sleep(15)

        def get_history_bytes(replica):
            return sum(
                os.path.getsize(it)
                for it in cluster.list_files(replica)
                if "/history/" in it and os.path.exists(it)
            )

        if not wait_until(lambda: max(map(get_history_bytes, cluster.replicas)) < 20 * MIB, 45, 1):
            raise ProductFault(
                f"60 s after the trim, replica 0 has {get_history_bytes(0) // MIB} MiB of history for an empty log"
            )


run_test(check_trim)
