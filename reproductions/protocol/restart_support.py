"""Steps that the restart reproductions share. USE_RECORD=1 sets `storage.uses_restart_record`."""

import atexit
import os
import shutil
import signal
import tempfile
import time

from support import Cluster, ProductFault

COMMIT_TIMEOUT_S = 15
runtime_directory = tempfile.mkdtemp(dir="/dev/shm")
atexit.register(shutil.rmtree, runtime_directory, ignore_errors=True)


def create_cluster(replica_count):
    toml = f'[storage]\nsegment_size_mib = 8\nruntime_directory = "{runtime_directory}"\n'
    if os.environ.get("USE_RECORD") == "1":
        toml += "uses_restart_record = true\n"
    cluster = Cluster().create_files(replica_count, toml=toml).start_replicas(range(replica_count))
    cluster.wait_until_ready().run_command("append", "first")
    time.sleep(0.5)
    return cluster


def restart_replicas(cluster, stopped_replicas, started_replicas=None):
    cluster.stop_replicas(
        stopped_replicas, signal.Signals["SIG" + os.environ.get("SIGNAL", "TERM")]
    )
    if os.environ.get("LOSE_RECORD") == "1":
        for root, _, names in os.walk(runtime_directory):
            for name in names:
                os.remove(os.path.join(root, name))
    cluster.start_replicas(started_replicas or stopped_replicas)


def require_commit(cluster, expected_records):
    start_time = time.monotonic()
    if not cluster.try_append("last", COMMIT_TIMEOUT_S):
        cluster.print_status()
        raise ProductFault(
            f"a majority with intact disks committed nothing in {COMMIT_TIMEOUT_S} s"
        )
    print(f"committed after {time.monotonic() - start_time:.1f} s")
    records = cluster.run_command("tail").stdout.split()
    if records != [*expected_records, "last"]:
        raise ProductFault(f"the log is {records}, expected {[*expected_records, 'last']}")
