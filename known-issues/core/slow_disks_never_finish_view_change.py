"""A view change must finish on disks that are slow and still count as working.

Three replicas with default protocol settings. Every write takes WRITE_DELAY_MS (700), and requests
commit. The primary is paused for 2 s. Expected: an append succeeds within 60 s.
CONTROL=1 pauses no replica.
"""

import os
import signal
import time

from routed_cluster import Cluster, run_reproduction, start_with_write_delay

import vsrlog


def check_failover(is_control):
    with Cluster([0, 1, 2], "[storage]\nsegment_size_mib = 4") as cluster:
        delay_path = start_with_write_delay(cluster)
        client = vsrlog.LogClient.connect(cluster.config_path, timeout=60)
        client.append(b"first")
        time.sleep(2)
        delay_path.write_text(os.environ.get("WRITE_DELAY_MS", "700"))
        client.with_timeout(20).append(b"slow")
        if not is_control:
            process = cluster.processes[cluster.find_primary()]
            process.send_signal(signal.SIGSTOP)
            time.sleep(2)
            process.send_signal(signal.SIGCONT)
        start_time = time.monotonic()
        try:
            client.append(b"last")
        except vsrlog.CallTimeoutError:
            print(cluster.read_log(1)[-1000:])
            return "all three replicas run, and no append has committed for 60 s"
        finally:
            views = [cluster.get_metrics(replica).get("view") for replica in cluster.processes]
            print(f"after {time.monotonic() - start_time:.1f} s, the views are {views}")


run_reproduction(check_failover)
