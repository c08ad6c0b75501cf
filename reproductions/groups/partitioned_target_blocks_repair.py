"""A repair must choose another target if the first reaches the catalog, but not the group.

Steps: the catalog is on nodes 0 to 4, and a group on nodes 5 to 7. Node 8 is cut off from those three, and is the least
loaded node. Kill node 7, and wait for its replacement.

Expected: the group gets another member within 90 s. CONTROL=1 omits the partition.
"""

import os
import subprocess
import sys

from deployment_fixture import BASE_PORT, IS_CONTROL, Deployment, wait_until

MARKED_GROUP_ID = 4321

with Deployment(node_count=9, zone_count=1, replacement_timeout_s=5) as deployment:
    for node in range(9):
        os.setegid(MARKED_GROUP_ID if node == 8 else 0)
        deployment.start_node(node)
    os.setegid(0)
    assert wait_until(lambda: not any(map(deployment.get_unready_reason, range(9))), 60)
    deployment.run_command("group", "create", "orders").check_returncode()
    deployment.run_command("append", "-g", "orders", "first").check_returncode()
    assert deployment.list_groups()["orders"]["nodes"] == [5, 6, 7]
    if not IS_CONTROL:
        ports = f"{BASE_PORT + 5}-{BASE_PORT + 7}"
        deployment.drop_packets(f"udp dport {BASE_PORT + 8}", f"meta mark 1 udp dport {ports}")
        rule = f"type filter hook output priority 0; meta skgid {MARKED_GROUP_ID} meta mark set 1;"
        script = f"table inet marks {{ chain output {{ {rule} }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def is_replaced():
        group = deployment.list_groups().get("orders")
        return group and group["state"] == "active" and 7 not in group["nodes"]

    deployment.kill_node(7)
    if not wait_until(is_replaced, 90):
        sys.exit(f"node 7 was not replaced: {deployment.run_command('group', 'list').stdout}")
    print(deployment.list_groups()["orders"])
    assert (8 in deployment.list_groups()["orders"]["nodes"]) == IS_CONTROL
    assert deployment.run_command("tail", "-g", "orders").stdout == "first\n"
