"""After a crash of all replicas, an executable must not replay requests that only another one has executed.

Replicas 0 and 2 are upgraded, and commit while replica 2 still checks its replay. All then crash, and the upgrade is undone.
The control commits only once replica 2 is ready.
"""

import signal
import time

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        cluster.stop_replica(2)
        # The first request takes seconds to apply. A state of 4 MB gets no checkpoint within a minute.
        cluster.submit_requests(
            *[create_put(0, 0, 300_000, 15, step=0)] * 10, create_put(1, 0, 4000, 1000)
        )
        cluster.stop_replica(0)
        cluster.install_build(EXPIRY_FEE="1000")
        cluster.start_replica(0)
        assert wait_until(lambda: cluster.read_query("Fees", 0) == [0, 0], 30), "not ready"
        cluster.stop_replica(1, signal.SIGKILL)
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
                cluster.wait_until_ready(15, check=False)
                print(cluster.get_status_text())
                return f"expected a refusal or the acknowledged fees [0, 1000], and read {fees}"
        print(cluster.get_status_text())


run_reproduction(reproduce)
