"""`backup create --offline`, `verify` and `inspect` must work on a group of a stopped deployment. CONTROL=1 stops only node 0."""

import sys

from node_fixture import IS_CONTROL, Deployment

with Deployment() as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.run_checked("group", "create", "orders")
    deployment.run_checked("append", "--group", "orders", "first")
    path = deployment.directory / "node-0/groups" / deployment.list_groups()["orders"]["id"]
    deployment.stop_nodes([0] if IS_CONTROL else None)
    backup_command = ["backup", "create", "--offline", deployment.root / "backups"]
    results = [
        deployment.run_command(*command, "--group", "orders")
        for command in [
            [*backup_command, "--node", 0],
            [*backup_command, "--data-directory", path],
            ["verify", "--node", 0],
            ["inspect", "--node", 0],
        ]
    ]
    failures = [f"{result.args[1:]}: {result.stderr}" for result in results if result.returncode]
    sys.exit("".join(failures) or 0)
