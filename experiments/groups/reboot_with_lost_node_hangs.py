"""While one of three nodes is down, the other two must resume after an orderly shutdown and a reboot.

Steps: kill node 2, and append to each group. Send SIGTERM to nodes 0 and 1, GAP_S seconds apart. Delete their restart
records, as a reboot does, and start them. CONTROL=1 keeps the restart records.

Expected: the catalog and every group commit again.
"""

import os
import shutil
import signal
import sys
import time

from node_fixture import IS_CONTROL, Deployment, wait_until

NAMES = ["a", "b", "c"]


def can_commit(name):
    return not deployment.run_command("append", "-g", name, "x", "--timeout-ms", 2000).returncode


with Deployment() as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.run_checked("group", "create", *NAMES)
    deployment.stop_nodes([2])
    time.sleep(float(os.environ.get("DELAY_S", 15)))
    assert all(map(can_commit, NAMES))
    deployment.nodes[0].send_signal(signal.SIGTERM)
    time.sleep(float(os.environ.get("GAP_S", 1)))
    deployment.stop_nodes([1], signal.SIGTERM)
    deployment.nodes.pop(0).wait()
    for node in [] if IS_CONTROL else [0, 1]:
        shutil.rmtree(deployment.get_runtime_directory(node))
    deployment.start_nodes([0, 1])
    if not wait_until(lambda: all(map(can_commit, NAMES)), 30):
        sys.exit(deployment.run_command("catalog", "status").stderr or deployment.get_unready_reason(0))
