"""A group of one replica must serve again after its node restarts during a move.

Steps: pause the node that will be the move's target, drain the group's node, and restart that node with SIGTERM once
the move has started. Then resume the target. No disk is lost, and all nodes run.

Expected: the group answers within 60 s. CONTROL=1 omits the restart. REPLICA_COUNT=2 restarts both nodes of a group of two.
"""

import os
import signal
import subprocess
import sys
import time

from deployment_fixture import IS_CONTROL, Deployment, wait_until

replica_count = int(os.environ.get("REPLICA_COUNT", 1))
# Nodes 0 to 4 have the catalog. The group gets the next ones, so the last node alone has no replica.
node_count = 5 + replica_count + 1
target = node_count - 1
with Deployment(node_count=node_count, zone_count=1) as deployment:
    for node in range(node_count):
        deployment.start_node(node)
    assert wait_until(lambda: not any(map(deployment.get_unready_reason, range(node_count))), 60)
    deployment.run_command(
        "group", "create", "orders", "--replica-count", replica_count, "--timeout-ms", 30000
    ).check_returncode()
    deployment.run_command("append", "-g", "orders", "first").check_returncode()
    members = deployment.list_groups()["orders"]["nodes"]
    deployment.nodes[target].send_signal(signal.SIGSTOP)

    def get_state_and_nodes():
        group = deployment.list_groups()["orders"]
        return group["state"], group["nodes"]

    deployment.start_client("node", "drain", members[0], stdout=subprocess.DEVNULL)
    assert wait_until(lambda: get_state_and_nodes() != ("active", members), 60), "no move started"
    time.sleep(1)
    # The catalog chooses another target if the last report of the paused node is too old.
    if (state_and_nodes := get_state_and_nodes()) != ("moving", members):
        print(f"trigger missed: no move waits for node {target}; the group is {state_and_nodes}")
        sys.exit(2)
    if not IS_CONTROL:
        for node in members:
            deployment.nodes[node].terminate()
        for node in members:
            deployment.nodes[node].wait()
            deployment.start_node(node)
    time.sleep(1)
    deployment.nodes[target].send_signal(signal.SIGCONT)
    result = deployment.run_command("append", "-g", "orders", "second", "--timeout-ms", 60000)
    print(result.stdout, result.stderr)
    if result.returncode:
        print(
            deployment.run_command("status", "-g", "orders").stdout,
            deployment.get_unready_reason(members[0]),
        )
        deployment.run_command("node", "drain", members[0], "--cancel")
        for node in range(node_count):
            deployment.nodes[node].terminate()
            deployment.nodes[node].wait()
            deployment.start_node(node)
        result = deployment.run_command("append", "-g", "orders", "third", "--timeout-ms", 15000)
        print(
            "after `node drain --cancel` and a restart of all nodes:",
            result.stdout,
            result.stderr,
            deployment.list_groups()["orders"],
        )
        sys.exit("the group did not answer within 60 s, although all nodes run with their disks")
