"""`tail --replica N`, without `--follow`, neither ends nor fails while that replica is isolated."""

import subprocess

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction


def find_fault():
    with Cluster(BINARY_DIRECTORY / "vsrlog", 24270) as cluster:
        cluster.start_all()
        cluster.run_command("append", "first")
        if IS_CONTROL:
            cluster.stop_replica(1)
        else:
            cluster.isolate_replicas([1])
        cluster.run_command("append", "second")
        command = [cluster.binary, "tail", "--replica", "1", "--timeout-ms", "2000"]
        try:
            subprocess.run(command, env=cluster.environment, timeout=30)
        except subprocess.TimeoutExpired:
            return "tail with --timeout-ms 2000 was still running after 30 s"
    return None


run_reproduction(find_fault)
