"""A version must not activate while a running standby has the old binary.

All settings are the defaults. It needs versioned_server.rs.

1. Three voters and a standby run version 1. The voters restart with version 2, one at a time. The standby
   holds the version back.
2. The standby is paused for 0.5 s (left out with CONTROL=1).
3. The operator returns voter 0 to the old binary.

Expected: the standby and voter 0 keep running.
"""

import os
import signal
import time

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    complete_member_command,
    get_base_port,
    run_test,
)


def test():
    port = get_base_port(27170)
    program = os.path.realpath(
        os.environ.get(
            "VERSIONED_SERVER", os.path.join(BINARY_DIRECTORY, "examples/versioned_server")
        )
    )
    cluster = Cluster("cluster", program).create(3, port).start_replicas(range(3))
    complete_member_command(cluster, "add", f"127.0.0.1:{port + 3}", "--standby", "--zone", 0)
    for replica in range(3):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replica(replica, prefix=["env", "STATE_MACHINE_VERSION=2"])
        cluster.wait_until_ready()
    if not IS_CONTROL:
        cluster.replicas[3].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        cluster.replicas[3].send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_replica(0)
    time.sleep(3)
    if exited := [
        replica for replica, process in cluster.replicas.items() if process.poll() is not None
    ]:
        raise ProductFault(
            f"replicas {exited} have exited: {open(cluster.get_log_path(exited[0])).read().splitlines()[-1]}"
        )


run_test(test)
