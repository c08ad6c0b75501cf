"""A `backup create` that begins while a replica with an embedded store restarts keeps that replica from starting, and then fails.

EXAMPLE_DIR must hold `job_queue`. `CONTROL=1` begins the backup after the replica has started.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import Cluster, run_in_namespaces


def run_test():
    os.environ["BIN_DIR"] = os.environ.get("EXAMPLE_DIR") or os.environ["BIN_DIR"] + "/examples"
    cluster = Cluster("job_queue", 3)
    cluster.start_replicas()
    for _index in range(20):
        if cluster.run_command("add", "x" * 100000).returncode:
            raise RuntimeError("cannot add a job")
    for replica in cluster.replicas:
        cluster.processes[replica].send_signal(signal.SIGTERM)
    for replica in cluster.replicas:
        cluster.stop_replica(replica, 0)
    cluster.start_replicas()
    cluster.stop_replica(2, signal.SIGTERM)
    cluster.run_command("add", "second")
    if os.environ.get("CONTROL") == "1":
        cluster.start_replica(2)
        cluster.wait_until_ready(30)
    backup = ThreadPoolExecutor().submit(
        cluster.run_command,
        "backup",
        "create",
        f"{cluster.directory}/backups",
        "--data-directory",
        cluster.get_data_directory(2),
    )
    # The command first waits for the status of the stopped replica.
    time.sleep(4)
    start_time, failed_start_count = time.monotonic(), 0
    while cluster.get_readiness(2) and time.monotonic() < start_time + 60:
        if 2 not in cluster.processes or cluster.processes[2].poll() is not None:
            failed_start_count += 2 in cluster.processes
            cluster.start_replica(2)
        time.sleep(1)
    print(
        backup.result().stdout,
        [it for it in open(f"{cluster.log_directory}/replica-2.log") if it.startswith("error")][:1],
    )
    print(
        f"expected 0 failed starts, found {failed_start_count} in {time.monotonic() - start_time:.0f} s; the backup exited with {backup.result().returncode}"
    )
    return failed_start_count > 2 and backup.result().returncode != 0


run_in_namespaces(run_test)
