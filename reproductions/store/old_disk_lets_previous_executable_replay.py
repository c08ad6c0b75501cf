"""After a crash of all replicas, an old disk must not let the previous executable replay requests that it never executed.

Replicas 0 and 1 are upgraded and commit a request. The disk of replica 1 then returns to a copy from before the upgrade,
and the upgrade is undone. The control keeps that disk.
"""

import shutil
import signal
import time

from store_cluster import Cluster, create_put, run_reproduction, wait_until


def reproduce(is_control):
    with Cluster() as cluster:
        cluster.start_all()
        cluster.wait_until_ready()
        # A state of 8 MB gets no further checkpoint within two minutes.
        cluster.submit_requests(create_put(0, 0, 8000, 1000))
        cluster.stop_all()
        data_directory, copy = cluster.directory / "replica-1", cluster.root / "copy"
        shutil.copytree(data_directory, copy)
        cluster.install_build(EXPIRY_FEE="1000")
        for replica_id in (0, 1):
            cluster.start_replica(replica_id)
        cluster.submit_requests({"Schedule": {"delay_ms": 0}})
        assert wait_until(lambda: cluster.read_query("Fees") == [0, 1000], 10), "no timer fired"
        cluster.stop_all(signal.SIGKILL)
        if not is_control:
            shutil.rmtree(data_directory)
            copy.rename(data_directory)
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
