"""A replica with an empty directory must catch up, also if commits need it.

Three replicas in two zones (R = 3, V = 2), default protocol settings. One backup is erased and
started on a disk whose writes take WRITE_DELAY_MS (30). Expected: an append succeeds within 60 s.
CONTROL=1 restarts the backup with its directory.
"""

import os
import shutil
import time

from routed_cluster import Cluster, run_reproduction, start_with_write_delay

import vsrlog


def check_recovery(is_control):
    with Cluster([0, 0, 1], "[storage]\nsegment_size_mib = 4") as cluster:
        delay_path = start_with_write_delay(cluster)
        client = vsrlog.LogClient.connect(cluster.config_path, timeout=60)
        for _ in range(20):
            client.append(bytes(500_000))
        victim = (cluster.find_primary() + 2) % 3
        wrapper = cluster.processes[victim].args[4:7]
        cluster.stop_replica(victim)
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(victim))
        if os.environ.get("SLOW_REPLICAS") != "all":
            delay_path = delay_path.with_name("victim-delay")
            wrapper.append(f"WRITE_DELAY_FILE={delay_path}")
        delay_path.write_text(os.environ.get("WRITE_DELAY_MS", "30"))
        cluster.start_replica(victim, wrapper)
        start_time = time.monotonic()
        try:
            client.append(b"last")
        except vsrlog.CallTimeoutError:
            print(cluster.run_command("status").stdout)
            return "all three replicas run, and no append has committed for 60 s"
        finally:
            views = [cluster.get_metrics(replica).get("view") for replica in cluster.processes]
            print(f"after {time.monotonic() - start_time:.1f} s, the views are {views}")


run_reproduction(check_recovery)
