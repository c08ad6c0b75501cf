"""`backup create --offline`, `verify` and `inspect` must not take a deleted group for the current one of that name.

Steps: stop a member, delete the group "orders", create it again, and append to it. Run the commands for that node while the catalog
serves. Then stop all nodes, back up each in turn as the manual says, and restore. CONTROL=1 stops it after the creation.

Expected: no command succeeds with the deleted group's data while the catalog serves, and the restored log has the new record.
"""

import sys
import time

from node_fixture import IS_CONTROL, Deployment


def run_and_print(*arguments):
    result = deployment.run_command(*arguments)
    print(*arguments, "->", result.returncode, result.stdout[-500:], result.stderr[-500:])
    return result


with Deployment(4, 1) as deployment:
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.run_checked("group", "create", "orders", "--timeout-ms", 60000)
    deployment.run_checked("append", "-g", "orders", "deleted-record")
    deleted_group = deployment.list_groups()["orders"]
    node = deleted_group["nodes"][0]
    time.sleep(2)
    if not IS_CONTROL:
        deployment.stop_nodes([node])
    deployment.run_checked("group", "delete", "orders", "--timeout-ms", 60000)
    deployment.run_checked("group", "create", "orders", "--timeout-ms", 90000)
    deployment.run_checked("append", "-g", "orders", "current-record")
    time.sleep(2)
    if IS_CONTROL:
        deployment.stop_nodes([node])
    failures, selection = [], ["--group", "orders", "--node", node]
    print(
        "deleted id:", deleted_group["id"], "current id:", deployment.list_groups()["orders"]["id"]
    )
    for command in [
        ["verify"],
        ["inspect"],
        ["backup", "create", "--offline", deployment.root / "first"],
    ]:
        result = run_and_print(*command, *selection)
        if result.returncode == 0 and not IS_CONTROL:
            failures.append(
                f"{command[0]} succeeded for the deleted group while the catalog served"
            )
    deployment.stop_nodes()
    backups = deployment.root / "backups"
    for source in [node, *set(range(4)) - {node}]:
        run_and_print(
            "backup", "create", "--offline", backups, "--group", "orders", "--node", source
        )
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.run_checked(
        "group", "restore", "restored", backups, "--node", 1, "--timeout-ms", 60000
    )
    if (records := deployment.run_checked("tail", "-g", "restored")) != "current-record\n":
        failures.append(f"the restored log has {records!r}, expected 'current-record'")
    sys.exit("\n".join(failures) or print("passed"))
