"""With `uses_restart_record`, restarts of processes must need no extra vote. Requires root.

Six replicas with a `rollback_tolerance` of 2. Stop replica 5, and restart the others together.
Expected: they become ready.
CONTROL=1 uses a `rollback_tolerance` of 1.
"""

import time

from routed_cluster import Cluster, run_reproduction, run_shell


def check_restarts(is_control):
    run_shell("mount -t tmpfs tmpfs /dev/shm")
    settings = f"[protocol]\nrollback_tolerance = {1 if is_control else 2}\n"
    settings += "[storage]\nsegment_size_mib = 4\nuses_restart_record = true"
    with Cluster([0, 0, 1, 1, 2, 2], settings) as cluster:
        cluster.start_replicas()
        cluster.check_command("append", "first")
        time.sleep(3)
        for process in cluster.processes.values():
            process.kill()
        for replica in range(6):
            cluster.stop_replica(replica)
        for replica in range(5):
            cluster.start_replica(replica)
        if not cluster.wait_until_ready(20):
            return f"20 s after the restarts, replica 0 is {cluster.get_readiness(0)}"


run_reproduction(check_restarts)
