"""A node must keep a current replica if the catalog is restored from old disk copies.

Steps: the catalog is on nodes 0 to 4, and a group of one replica on node 5. Copy the directories of nodes 0 to 4. Move the
group to node 6 and back, append a record, stop all nodes, restore the copies, and start all nodes. Then rebuild the catalog.

Expected: node 5, whose disk is current, keeps the group's directory, and the group serves after the rebuild. docs/groups.md:
"an outdated catalog cannot cause a loss". CONTROL=1 omits the restore.
"""

import os
import shutil
import subprocess
import sys
import time

from deployment_fixture import IS_CONTROL, Deployment, wait_until


def stop_nodes():
    for process in deployment.nodes.values():
        process.terminate()
    for process in deployment.nodes.values():
        process.wait()


def start_nodes(node_count):
    for node in range(node_count):
        deployment.start_node(node)
    return wait_until(lambda: not any(map(deployment.get_unready_reason, range(node_count))), 20)


with Deployment(node_count=7, zone_count=1) as deployment:
    assert start_nodes(7)
    # No other node can take a replica of this group, so a drain removes no node.
    deployment.run_command("group", "create", "unmovable", "--replica-count", 7).check_returncode()
    deployment.run_command("group", "create", "orders", "--replica-count", 1).check_returncode()
    group = deployment.list_groups()["orders"]
    assert group["nodes"] == [5], group
    stop_nodes()
    for node in range(5):
        shutil.copytree(f"{deployment.directory}/node-{node}", f"/dev/shm/copy-{node}")
    assert start_nodes(7)
    for source, target in ((5, 6), (6, 5)):
        deployment.run_command("node", "drain", source)
        assert wait_until(lambda: deployment.list_groups()["orders"]["nodes"] == [target], 30)
        deployment.run_command("node", "drain", source, "--cancel").check_returncode()
        time.sleep(2)
    deployment.run_command("append", "-g", "orders", "confirmed").check_returncode()
    stop_nodes()
    for node in range(0 if IS_CONTROL else 5):
        deployment.erase_node(node)
        os.rename(f"/dev/shm/copy-{node}", f"{deployment.directory}/node-{node}")

    def has_record():
        return (
            subprocess.run(
                ["grep", "-rq", "confirmed", f"{deployment.directory}/node-5/groups/{group['id']}"]
            ).returncode
            == 0
        )

    assert has_record()
    start_nodes(7)
    result = deployment.run_command("tail", "-g", "orders", "--timeout-ms", 3000)
    print(result.stdout, result.stderr)
    if not has_record():
        sys.exit("node 5 has deleted the only copy of the group")
    deployment.run_command("catalog", "rebuild", "--node", 0).check_returncode()
    stop_nodes()
    assert start_nodes(7)
    result = deployment.run_command("tail", "-g", "orders")
    if result.stdout != "confirmed\n":
        sys.exit(f"the group does not serve after the rebuild: {result}")
