"""A node must keep a current replica if the catalog is restored from old disk copies.

Steps: the catalog is on nodes 0 to 2, and a group of one replica on node 3. Copy the directories of nodes 0 to 2. Move the
group to node 4 and back, append a record, stop all nodes, restore the copies, and start all nodes.

Expected: node 3, whose disk is current, keeps the group's directory. docs/groups.md: "A node deletes a replica's directory
only if the catalog or the group has removed that replica". CONTROL=1 omits the restore.
"""

import os
import shutil
import subprocess
import sys
import time

from deployment_fixture import BASE_PORT, IS_CONTROL, Deployment, wait_until


def stop_nodes():
    for process in deployment.nodes.values():
        process.terminate()
    for process in deployment.nodes.values():
        process.wait()


def start_nodes(node_count):
    for node in range(node_count):
        deployment.start_node(node)
    return wait_until(lambda: not any(map(deployment.get_unready_reason, range(node_count))), 20)


with Deployment(node_count=3, zone_count=1) as deployment:
    assert start_nodes(3)
    for node in (3, 4):
        deployment.run_command(
            "node", "add", f"127.0.0.1:{BASE_PORT + node},zone=0"
        ).check_returncode()
        deployment.start_node(node)
        assert wait_until(lambda: not deployment.get_unready_reason(node), 20)
    # No other node can take a replica of this group, so a drain removes no node.
    deployment.run_command("group", "create", "unmovable", "--replica-count", 5).check_returncode()
    deployment.run_command("group", "create", "orders", "--replica-count", 1).check_returncode()
    group = deployment.list_groups()["orders"]
    assert group["nodes"] == [3], group
    stop_nodes()
    for node in range(3):
        shutil.copytree(f"{deployment.directory}/node-{node}", f"/dev/shm/copy-{node}")
    assert start_nodes(5)
    for source, target in ((3, 4), (4, 3)):
        deployment.run_command("node", "drain", source)
        assert wait_until(lambda: deployment.list_groups()["orders"]["nodes"] == [target], 30)
        deployment.run_command("node", "drain", source, "--cancel").check_returncode()
        time.sleep(2)
    deployment.run_command("append", "-g", "orders", "confirmed").check_returncode()
    stop_nodes()
    for node in range(0 if IS_CONTROL else 3):
        deployment.erase_node(node)
        os.rename(f"/dev/shm/copy-{node}", f"{deployment.directory}/node-{node}")

    def has_record():
        return (
            subprocess.run(
                ["grep", "-rq", "confirmed", f"{deployment.directory}/node-3/groups/{group['id']}"]
            ).returncode
            == 0
        )

    assert has_record()
    start_nodes(5)
    result = deployment.run_command("tail", "-g", "orders", "--timeout-ms", 3000)
    print(result.stdout, result.stderr)
    if not has_record():
        sys.exit("node 3 has deleted the only copy of the group")
