"""After a crash of all replicas, an executable must not replay requests that only another one has executed.

Replica 0 is upgraded, and commits with replica 2, which runs the previous executable and has not applied that far.
All then crash, and the upgrade is undone. The control upgrades replica 2 too, and waits until it is ready.
"""

import signal
import time

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.stop_replica(2)
        # These requests take seconds to apply. A state of 4 MB gets no checkpoint within a minute.
        slow_requests = [create_put(0, 0, 300_000, 15, step=0)] * 10
        cluster.submit_requests(*slow_requests, create_put(1, 0, 4000, 1000))
        cluster.stop_replica(0)
        cluster.install_build(EXPIRY_FEE="1000")
        cluster.start_replica(0)
        assert wait_until(lambda: cluster.read_query("Fees", 0) == [0, 0], 30), "not ready"
        cluster.stop_replica(1, signal.SIGKILL)
        if not is_control:
            cluster.install_build()
        cluster.start_replica(2)
        if is_control:
            assert wait_until(lambda: cluster.read_query("Fees", 2) == [0, 0], 60), "not ready"
        cluster.submit_requests({"Schedule": {"delay_ms": 0}})
        assert wait_until(lambda: cluster.read_query("Fees", 0) == [0, 1000], 10), "no timer fired"
        cluster.stop_all(signal.SIGKILL)
        cluster.install_build()
        cluster.start_all()
        end_time = time.monotonic() + 40
        while time.monotonic() < end_time:
            if cluster.list_exited_replicas():
                return print(cluster.read_log(cluster.list_exited_replicas()[0], 1))
            if fees := cluster.read_query("Fees"):
                if fees == [0, 1000]:
                    return None
                return f"expected a refusal or the acknowledged fees [0, 1000], and read {fees}"
        print(cluster.get_status_text())


run_reproduction(reproduce)
