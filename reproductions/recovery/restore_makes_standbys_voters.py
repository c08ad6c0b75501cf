"""A restored cluster must tolerate the loss of a zone, as its original does, unless a flag waives that.

All settings are the defaults.

1. Three voters in three zones get two standbys in zone 0 (none with CONTROL=1).
2. A backup is restored without a layout option. COMMAND=force runs `force-new-cluster` instead.
3. All replicas of the new cluster start, and those of zone 0 are killed.

Expected: an append succeeds, or the command has refused the layout.
"""

import os
import re

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    complete_member_command,
    get_base_port,
    join_path,
    run_program,
    run_test,
)


def test():
    port, backups = get_base_port(27060), join_path("backups")
    cluster = Cluster("cluster").create(3, port).start_replicas(range(3))
    for offset in [] if IS_CONTROL else [3, 4]:
        if (
            complete_member_command(
                cluster, "add", f"127.0.0.1:{port + offset}", "--standby", "--zone", 0
            )
            is None
        ):
            raise SetupError("the standby was refused")
    cluster.append_records(["first"])
    cluster.run_command("backup", "create", backups, "--replica", 1)
    cluster.stop_replicas()
    restored = Cluster("restored")
    if os.environ.get("COMMAND") == "force":
        directories = [f"--data-directory={cluster.get_data_directory(it)}" for it in range(3)]
        result = cluster.run_command(
            "force-new-cluster", restored.directory, *directories, check=False, echo=True
        )
    else:
        result = run_program(
            "vsrlog", "restore", backups, restored.directory, check=False, echo=True
        )
    if result.returncode:
        return
    zones = {
        int(replica): int(zone)
        for replica, zone in re.findall(r"replica (\d+): \S+ zone (\d+)", result.stdout)
    }
    restored.start_replicas(zones)
    restored.stop_replicas([replica for replica, zone in zones.items() if zone == 0])
    if restored.run_command(
        "append", "second", "--timeout-ms", 20_000, check=False, echo=True
    ).returncode:
        restored.run_command("status", check=False, echo=True)
        raise ProductFault("the restored cluster stops with the loss of zone 0")


run_test(test)
