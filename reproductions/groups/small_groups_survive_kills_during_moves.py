"""Groups of one, two and three replicas must keep their records and serve again if nodes are killed during their moves.

Steps: append to each group while nodes are drained and undrained in turn. Whenever the catalog lists a move, kill and
restart some nodes after a random delay. DURATION_S and SEED select the run.

Expected: each group has its confirmed records once and in order, and no move or directory is left over.
"""

import os
import random
import subprocess
import sys
import threading
import time

from deployment_fixture import IS_CONTROL, Deployment, wait_until

NODE_COUNT = 5
REPLICA_COUNTS = {f"group-{index}": count for index, count in enumerate([1, 1, 1, 2, 2, 3])}
random.seed(int(os.environ.get("SEED", 1)))
deadline = time.monotonic() + int(os.environ.get("DURATION_S", 20))
confirmed_records = {name: [] for name in REPLICA_COUNTS}


def append_records(name):
    index = 0
    while time.monotonic() < deadline:
        index += 1
        if deployment.run_command("append", "-g", name, index).returncode == 0:
            confirmed_records[name].append(index)
        time.sleep(0.2)


def is_moving():
    return any(group["state"] == "moving" for group in deployment.list_groups().values())


def is_settled():
    groups = deployment.list_groups().values()
    directories = [f"{deployment.directory}/node-{node}/groups" for node in range(NODE_COUNT)]
    # Each node also has a replica of the catalog.
    expected_count = sum(len(group["nodes"]) for group in groups) + NODE_COUNT
    return (
        not any(map(deployment.get_unready_reason, range(NODE_COUNT)))
        and all(group["state"] == "active" for group in groups)
        and sum(len(os.listdir(path)) for path in directories) == expected_count
    )


with Deployment(node_count=NODE_COUNT, zone_count=1) as deployment:
    for node in range(NODE_COUNT):
        deployment.start_node(node)
    # No other node can take a replica of "unmovable", so a drain removes no node.
    for name, count in {"unmovable": NODE_COUNT, **REPLICA_COUNTS}.items():
        deployment.run_command(
            "group", "create", name, "--replica-count", count, "--timeout-ms", 60000
        ).check_returncode()
    writers = [threading.Thread(target=append_records, args=[name]) for name in REPLICA_COUNTS]
    for writer in writers:
        writer.start()
    kill_count = 0
    while time.monotonic() < deadline:
        drained_node = random.randrange(NODE_COUNT)
        deployment.start_client("node", "drain", drained_node, stderr=subprocess.DEVNULL)
        if wait_until(is_moving, 10, interval_s=0.02) and not IS_CONTROL:
            time.sleep(random.uniform(0, 1.5))
            nodes = random.sample(range(NODE_COUNT), random.choice([1, 2, NODE_COUNT]))
            for node in nodes:
                deployment.kill_node(node)
            for node in nodes:
                deployment.start_node(node)
            kill_count += len(nodes)
        if not wait_until(lambda: deployment.list_groups() and not is_moving(), 90):
            sys.exit(f"a move has not ended: {deployment.run_command('group', 'list').stdout}")
        deployment.clients.pop().wait()
        deployment.run_command(
            "node", "drain", drained_node, "--cancel", "--timeout-ms", 60000
        ).check_returncode()
    for writer in writers:
        writer.join()
    if not wait_until(is_settled, 90):
        reasons = [deployment.get_unready_reason(node) for node in range(NODE_COUNT)]
        sys.exit(f"the deployment has not settled: {reasons}")
    for name, expected in confirmed_records.items():
        result = deployment.run_command("tail", "-g", name, "--timeout-ms", 60000)
        records = list(map(int, result.stdout.split()))
        actual = [record for record in records if record in expected]
        if result.returncode or actual != expected or len(set(records)) != len(records):
            sys.exit(f"{name} has {records}, expected {expected}: {result.stderr}")
    print(f"{kill_count} kills, {sum(map(len, confirmed_records.values()))} confirmed records")
