"""Deleted history must leave the backups with the last checkpoint that has it (docs/operations.md, "Backups").

All settings are the defaults, and there is no fault.

1. A backup is taken (left out with CONTROL=1).
2. The cluster gets the record `SECRET`, `trim` removes it, and the cluster gets another record.
3. Another backup is taken, which has the trim's checkpoint, and `backup prune --keep 1` runs.

Expected: no file of the backups contains `SECRET`.
"""

import os

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    join_path,
    list_files,
    run_program,
    run_test,
    wait_until,
    work_directory,
)


def test():
    backups = join_path("backups")
    cluster = Cluster("cluster").create(3, get_base_port(25280)).start_replicas(range(3))
    if not IS_CONTROL:
        cluster.run_command("backup", "create", backups, "--replica", 1)
    cluster.run_command(
        "trim", "--before-op", int(cluster.append_records(["SECRET"]).split(".")[0]) + 1
    )
    cluster.append_records(["public"])
    wait_until(
        lambda: cluster.get_status()["replicas"][1]["status"]["checkpoint"]["head"]["op"],
        20,
        "no checkpoint",
    )
    cluster.run_command("backup", "create", backups, "--replica", 1)
    run_program("vsrlog", "backup", "prune", backups, "--keep", 1, echo=True)
    if paths := [
        os.path.relpath(it, work_directory)
        for it in list_files(backups)
        if b"SECRET" in open(it, "rb").read()
    ]:
        raise ProductFault(f"{paths} still hold the trimmed record")


run_test(test)
