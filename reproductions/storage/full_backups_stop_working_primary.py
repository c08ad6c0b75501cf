"""A working primary must commit with any two other voters, also while other backups have full disks.

Steps, with default settings and six replicas in three zones:
1. Another program keeps filling the disks of FULL_COUNT (2) backups. Appends continue.
2. Kill further backups, so that the primary and two backups with free space remain, one in each zone.
   CONTROL=1 also kills the full backups.
3. Append 1 MiB 40 times, each with a timeout of 6 s.
Expected: every append succeeds.
"""

import contextlib
import os
import threading
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until


def check_commit():
    with Cluster("vsrlog", 6, 24230, disk_mib=200) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        time.sleep(3)
        primary, statuses = cluster.find_primary(), cluster.get_replica_statuses()
        affected = list(
            {status["zone"]: id for id, status in statuses.items() if id != primary}.values()
        )
        full_count = int(os.environ.get("FULL_COUNT", 2))
        full_replicas = affected[:full_count]

        def fill_disks():
            with contextlib.suppress(AssertionError, OSError):
                while not is_done.wait(0.1):
                    for replica in full_replicas:
                        cluster.fill_disk(replica)

        def append_and_check_lag():
            assert cluster.append_records(0.5)[0] == 0
            statuses = cluster.get_replica_statuses()
            return all(
                statuses[id]["head"]["op"] + 30 < statuses[primary]["commit"]
                for id in full_replicas
            )

        is_done = threading.Event()
        threading.Thread(target=fill_disks, daemon=True).start()
        assert wait_until(append_and_check_lag, 45, 0.05), "the disks did not fill"
        assert cluster.find_primary() not in affected, "trigger missed: the primary has changed"
        cluster.kill_replicas(affected if IS_CONTROL else affected[full_count:])
        for _ in range(40):
            exit_code, output = cluster.append_records(1, 6000)
            if exit_code:
                break
        log_message(output)
        is_done.set()
        time.sleep(0.5)
        if exit_code:
            raise ProductFault("the primary and two backups with free space commit nothing")


run_test(check_commit)
