"""A rollback to a shutdown marker loses a commit of a later boot with --trust-disk.

The marker requires replica 1, which is down during that boot. CONTROL=1 writes no marker.
"""

import shutil
import signal
import tempfile
import time
from pathlib import Path

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    cleanup_actions,
    get_base_port,
    join_path,
    run_test,
)


def try_append(cluster: Cluster, record: str) -> bool:
    return cluster.run_command("append", record, "--timeout-ms", 8000, check=False).returncode == 0


def test() -> None:
    runtime_directory = tempfile.mkdtemp(dir="/dev/shm")
    cleanup_actions.append(lambda: shutil.rmtree(runtime_directory))
    toml = f'[storage]\nsegment_size_mib = 2\nruntime_directory = "{runtime_directory}"'
    cluster = Cluster("cluster").create(3, get_base_port(21300), toml=toml)
    cluster.start_replicas(range(3)).append_records(["first"])
    cluster.stop_replicas([2])
    time.sleep(2.5)
    cluster.stop_replicas([0], signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    cluster.stop_replicas([1])
    snapshot = shutil.copytree(cluster.get_data_directory(0), join_path("snapshot"))

    for replica in (0, 2):
        cluster.start_replica(replica, "--trust-disk")
    is_acknowledged = try_append(cluster, "trusted")
    status = cluster.run_command("status", check=False).text
    if not is_acknowledged and (IS_CONTROL or "needs replica 1" not in status):
        raise ProductFault(f"the trusted replicas wait, but not for a required peer: {status}")

    cluster.stop_replicas()
    shutil.rmtree(cluster.get_data_directory(0))
    shutil.move(snapshot, cluster.get_data_directory(0))
    # Deleting the restart record emulates a reboot.
    (record_path,) = Path(runtime_directory).glob("vsrlog-restart-*-0-" + "?" * 16)
    record_path.unlink()
    for replica in (0, 1):
        cluster.start_replica(replica)
    if not try_append(cluster, "last"):
        cluster.start_replicas([2])
    records, error = cluster.read_records()
    if "first" not in records or (is_acknowledged and "trusted" not in records):
        raise ProductFault(f"an acknowledged record is missing from {records} {error}")


run_test(test)
