"""`backup verify` must find damage in every file that `restore` uses.


1. A backup is taken of three replicas in zones 0, 1 and 2.
2. One bit of the backup's `cluster.toml` is flipped: `zone = 1` becomes `zone = 0`.
3. In a copy of the intact backup, the file `state-machine` is deleted. CONTROL=1 leaves out both steps.

Expected: `backup verify` fails, or else `restore` gives the three zones, and `fernhollow restore` still
refuses the plain log's backup.
"""

import os
import re
import shutil

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    flip_bit,
    get_base_port,
    join_path,
    run_program,
    run_test,
)


def test():
    backups, copy, faults = join_path("backups"), join_path("copy"), []
    cluster = (
        Cluster("cluster")
        .create(3, get_base_port(25080), toml="[storage]\nsegment_size_mib = 4")
        .start_replicas(range(3))
    )
    cluster.append_records(["record"])
    cluster.run_command("backup", "create", backups, "--replica", 1)
    cluster.stop_replicas()
    shutil.copytree(backups, copy)
    if not IS_CONTROL:
        path = os.path.join(backups, "cluster.toml")
        flip_bit(path, open(path).read().index("zone = 1") + len("zone = "))
        os.remove(os.path.join(copy, "state-machine"))
    if run_program("vsrlog", "backup", "verify", backups, check=False, echo=True).returncode == 0:
        zones = re.findall(
            r"zone (\d)",
            run_program(
                "vsrlog", "restore", backups, join_path("restored"), check=False, echo=True
            ).stdout,
        )
        faults += (
            []
            if zones == ["0", "1", "2"]
            else [f"verify passes, and the restored zones are {zones}"]
        )
    if run_program("vsrlog", "backup", "verify", copy, check=False, echo=True).returncode == 0 and (
        run_program(
            "fernhollow", "restore", copy, join_path("ledger"), check=False, echo=True
        ).returncode
        == 0
    ):
        faults.append(
            "verify passes without `state-machine`, and fernhollow restores the plain log"
        )
    if faults:
        raise ProductFault("; ".join(faults))


run_test(test)
