"""An upgrade to a build with the same logic must start beside a replaced disk if a checkpoint covers every request.

Replica 2 goes down. Replica 0 saves a checkpoint after the last request, and replica 1 loses its disk before it has
saved that one. The log no longer begins at op 1, so replica 1 needs a state transfer. The control keeps the build.
"""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from store_cluster import Cluster, run_reproduction, wait_until

LARGE_REQUEST = {"Save": {"id": 0, "body": "x" * 100_000}}
SMALL_REQUEST = {"Save": {"id": 0, "body": "x"}}


def reproduce(is_control):
    with Cluster(segment_size_mib=1, log_retention_mib=2) as cluster:
        library_path, fault_path = cluster.root / "disk_faults.so", cluster.root / "fault"
        source_path = Path(__file__).parent.parent / "caveats" / "disk_faults.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)

        def wait_for_checkpoints(replica_count):
            previous_op = max(cluster.list_checkpoint_ops())
            cluster.submit_requests(SMALL_REQUEST)

            def count_saved():
                return sum(op > previous_op for op in cluster.list_checkpoint_ops())

            # A checkpoint without a digest is saved after a minute.
            assert wait_until(lambda: count_saved() >= replica_count, 240), "no checkpoint"
            time.sleep(2)

        for replica_id in (0, 2):
            cluster.start_replica(replica_id)
        cluster.environment = {"LD_PRELOAD": str(library_path), "DISK_FAULT_FILE": str(fault_path)}
        cluster.start_replica(1)
        cluster.environment = {}
        cluster.wait_until_ready()
        for _ in range(8):
            cluster.submit_requests(*[LARGE_REQUEST] * 10)
        for _ in range(2):
            wait_for_checkpoints(3)
        cluster.stop_replica(2, signal.SIGKILL)
        wait_for_checkpoints(2)
        fault_path.write_text("slow_chunks")
        wait_for_checkpoints(1)
        cluster.stop_all(signal.SIGKILL)
        shutil.rmtree(cluster.directory / "replica-1")
        (cluster.directory / "replica-1").mkdir()
        if not is_control:
            cluster.install_build(EXPIRY_FEE="1")
        cluster.start_all()
        if not cluster.wait_until_ready(25, check=False):
            print(cluster.get_status_text())
            return "expected three ready replicas, and the cluster is not ready after 25 s"


run_reproduction(reproduce)
