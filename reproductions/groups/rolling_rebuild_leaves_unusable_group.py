"""A rolling `catalog rebuild` must not leave a group that never serves, or nodes that never become ready.

Steps: rebuild the catalog and restart node 0. A client that still has the previous cluster.toml then calls the previous
catalog, which runs on nodes 1 and 2. CASE=create creates a group, and CASE=delete deletes one. Restart nodes 1 and 2.
CONTROL=1 makes the call before the rebuild.

Expected: every node becomes ready, a deleted group stays deleted, and a repeated creation gives a group that commits.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from node_fixture import IS_CONTROL, Deployment, wait_until

CASE = os.environ.get("CASE", "delete")


def count_directories(node):
    return len(os.listdir(deployment.directory / f"node-{node}/groups"))


def call_previous_catalog():
    previous_count = count_directories(1)
    command = [deployment.program, "group", CASE, "orders", "--config", previous_config_path]
    process = subprocess.Popen(command)
    if CASE == "delete" or IS_CONTROL:
        assert process.wait() == 0
        time.sleep(3)
        # Any further change makes the nodes save their records.
        deployment.run_checked("group", "delete", "other", config_path=previous_config_path)
        time.sleep(3)
    else:
        assert wait_until(lambda: count_directories(1) > previous_count, 10, 0.005)
    return process


with Deployment() as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    previous_config_path = shutil.copy(deployment.config_path, deployment.directory / "old.toml")
    deployment.run_checked("group", "create", "other")
    if CASE == "delete":
        deployment.run_checked("group", "create", "orders")
        deployment.run_checked("append", "--group", "orders", "deleted-record")
    if IS_CONTROL:
        process = call_previous_catalog()
    deployment.run_checked("catalog", "rebuild", "--node", 0)
    for node in range(3):
        deployment.stop_nodes([node], signal.SIGTERM)
        deployment.start_nodes([node])
        if node == 0 and not IS_CONTROL:
            process = call_previous_catalog()
    process.kill()
    failures = []
    if not wait_until(lambda: not any(map(deployment.get_unready_reason, range(3))), 90):
        failures.append(f"after 90 s, node 1 is {deployment.get_unready_reason(1)}")
    if CASE == "delete" and "orders" in deployment.list_groups():
        failures.append("the deleted group is listed")
    deployment.run_checked("group", "create", "orders")
    deployment.run_command("append", "--group", "orders", "new-record")
    result = deployment.run_command("tail", "--group", "orders")
    if result.stdout != "new-record\n":
        failures.append(f"after `group create`, `tail` prints {result.stdout!r} {result.stderr!r}")
    sys.exit("\n".join(failures) or 0)
