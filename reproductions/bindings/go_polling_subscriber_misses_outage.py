"""A Go subscriber that polls with a context of 1 ms must get a timeout while all replicas are down for 12 s.
The client's timeout is 2 s. CONTROL=1 waits for 5 s in each poll."""

import signal
import subprocess

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError, build_go_program, run_check


def check_outage():
    program = build_go_program("polling_subscriber")
    with Cluster(BINARY_DIRECTORY / "vsrlog", 27400, replica_count=1) as cluster:
        cluster.start_all()
        command = [program, cluster.config_path, "5s" if IS_CONTROL else "1ms"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            if process.stdout.readline() != "connected\n":
                raise SetupError("the subscriber has not connected")
            cluster.stop_all(signal.SIGKILL)
            timeout_count = int(process.stdout.readline())
    return timeout_count > 0, f"{timeout_count} timeouts"


run_check("a timeout during the outage", check_outage)
