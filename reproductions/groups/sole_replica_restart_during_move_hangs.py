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


def start_blocked_move(deployment):
    """Return the members and the paused target of a move in progress, or None if the catalog chose another target."""
    members = deployment.list_groups()["orders"]["nodes"]
    target = min(set(range(5)) - set(members))
    deployment.nodes[target].send_signal(signal.SIGSTOP)

    def get_group():
        return deployment.list_groups().get("orders") or {"state": None, "nodes": members}

    def has_move_started():
        group = get_group()
        return group["state"] == "moving" or group["nodes"] != members

    deployment.start_client("node", "drain", members[0], stdout=subprocess.DEVNULL)
    assert wait_until(has_move_started, 60), deployment.list_groups()
    time.sleep(1)
    group = get_group()
    print(f"members {members}, paused node {target}: {group}")
    if group["state"] == "moving" and group["nodes"] == members:
        return members, target


def check_restart(deployment, members, target):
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
        for node in range(5):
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


# The catalog passes over the paused node if its last report is too old when the drain begins.
for _ in range(5):
    with Deployment(node_count=5, zone_count=1) as deployment:
        for node in range(5):
            deployment.start_node(node)
        assert wait_until(lambda: not any(map(deployment.get_unready_reason, range(5))), 60)
        deployment.run_command(
            "group", "create", "orders", "--replica-count", replica_count, "--timeout-ms", 30000
        ).check_returncode()
        deployment.run_command("append", "-g", "orders", "first").check_returncode()
        if move := start_blocked_move(deployment):
            check_restart(deployment, *move)
            break
else:
    print("SETUP ERROR: in none of 5 deployments did the move wait for the paused node")
    sys.exit(2)
