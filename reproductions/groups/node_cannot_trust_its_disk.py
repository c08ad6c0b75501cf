"""After a power loss that one of three nodes does not survive, an operator must be able to resume the other two.

Steps: kill node 2 permanently. Cut the power of the nodes in RESTARTED_NODES, by a kill and the deletion of their restart
records. Follow the advice of `/ready`, and restart them with `--trust-disk`. CONTROL=1 keeps the restart records.

Expected: the group commits again, and has its record.
"""

import os
import shutil
import sys
import time

from node_fixture import IS_CONTROL, Deployment, wait_until

RESTARTED_NODES = list(map(int, os.environ.get("RESTARTED_NODES", "0,1").split(",")))


def can_commit():
    return deployment.run_command("append", "--group", "orders", "second").returncode == 0


with Deployment() as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.run_checked("group", "create", "orders")
    deployment.run_checked("append", "--group", "orders", "first")
    deployment.stop_nodes([2])
    time.sleep(float(os.environ.get("DELAY_S", 0)))
    deployment.stop_nodes(RESTARTED_NODES)
    for node in [] if IS_CONTROL else RESTARTED_NODES:
        shutil.rmtree(deployment.get_runtime_directory(node))
    deployment.start_nodes(RESTARTED_NODES)
    if not wait_until(can_commit, 40):
        advice = deployment.run_command("catalog", "status").stderr
        if "--trust-disk" not in deployment.run_checked("node", "start", "--help"):
            sys.exit(f"`node start` has no --trust-disk, but `catalog status` prints: {advice}")
        deployment.stop_nodes(RESTARTED_NODES)
        deployment.start_nodes(RESTARTED_NODES, "--trust-disk")
        if not wait_until(can_commit, 40):
            sys.exit("the group does not commit after a restart with --trust-disk")
    assert deployment.run_checked("tail", "--group", "orders").startswith("first\nsecond\n")
