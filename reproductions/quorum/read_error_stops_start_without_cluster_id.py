"""A replica whose file has no `cluster_id` restarts while reads of its superblock fail for 0.3 s.

CONTROL=1 has the same read errors, but gives the replica the file with `cluster_id`.
"""

import os
import subprocess
import time

from local_cluster import Cluster, run_reproduction, wait_until


def reproduce_bug(is_control):
    with Cluster(3) as cluster:
        library_path, error_path = f"{cluster.root}/io_faults.so", f"{cluster.root}/read-errors"
        source_path = f"{os.path.dirname(os.path.abspath(__file__))}/../limits/io_faults.c"
        subprocess.run(
            ["cc", "-w", "-shared", "-fPIC", "-o", library_path, source_path], check=True
        )
        cluster.run_command("init", "--in-place", cluster.directory, *cluster.locations)
        cluster.append_settings()
        replica_config = cluster.copy_config("replicas.toml")
        for replica in cluster.replicas:
            cluster.start_replica(replica, config_path=replica_config)
        cluster.run_command("bootstrap")
        cluster.stop_replicas([2])
        with open(error_path, "w") as file:
            file.write("superblock")
        environment = {**os.environ, "LD_PRELOAD": library_path, "READ_ERROR_FILE": error_path}
        cluster.start_replica(
            2, config_path=None if is_control else replica_config, env=environment
        )
        wait_until(
            lambda: cluster.fetch_page(2, "health")[0] or cluster.processes[2].poll() is not None,
            20,
        )
        time.sleep(0.3)
        os.remove(error_path)
        is_ready = cluster.wait_until_ready(20)
        outcome = (
            "it is ready"
            if is_ready
            else f"its exit code is {cluster.processes[2].poll()}: {cluster.read_log(2).splitlines()[-1]!r}"
        )
        return not is_ready, f"expected replica 2 to repeat the read and start; {outcome}"


run_reproduction(reproduce_bug)
