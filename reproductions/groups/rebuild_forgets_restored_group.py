"""A rolling `catalog rebuild` must keep a group whose `group restore` has succeeded.

Steps: rebuild the catalog and restart node 0. On node 1, which still has the previous cluster.toml, restore a group of
REPLICA_COUNT replicas. Directly afterwards, restart the other nodes. Node 1 polls the catalog every 100 ms, so this is a race.
CONTROL=1 waits 5 s before the restarts.

Expected: the rebuilt catalog lists the group, and it has its record.
"""

import os
import shutil
import signal
import sys
import time

from node_fixture import IS_CONTROL, Deployment

NODE_COUNT = 3

with Deployment(NODE_COUNT, 1) as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    backups = deployment.root / "backups"
    deployment.run_checked(
        "group", "create", "orders", "--replica-count", NODE_COUNT, "--timeout-ms", 60000
    )
    deployment.run_checked("append", "--group", "orders", "first")
    deployment.run_checked("backup", "create", backups, "--group", "orders", "--node", 1)
    previous_config_path = shutil.copy(deployment.config_path, deployment.directory / "old.toml")
    deployment.run_checked("catalog", "rebuild", "--node", 0)
    deployment.stop_nodes([0], signal.SIGTERM)
    deployment.start_nodes([0])
    # The nodes poll an unchanged catalog at the longest interval.
    time.sleep(12)
    options = ["--node", 1, "--replica-count", os.environ.get("REPLICA_COUNT", 1)]
    print(
        deployment.run_checked(
            "group", "restore", "copy", backups, *options, config_path=previous_config_path
        )
    )
    time.sleep(5 if IS_CONTROL else 0)
    for node in range(1, NODE_COUNT):
        deployment.stop_nodes({node} & set(deployment.nodes), signal.SIGTERM)
        deployment.start_nodes([node])
    deployment.wait_until_ready(90)
    result = deployment.run_command("tail", "--group", "copy")
    if result.stdout != "first\n":
        sys.exit(
            f"the catalog lists {list(deployment.list_groups())}, and `tail` prints {result.stdout!r} {result.stderr!r}"
        )
