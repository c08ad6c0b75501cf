"""`backup create --repair` must repair a damaged catalog while the cluster has all the data.

All settings are the defaults.

1. A backup is taken, and one bit of its file `catalog` is flipped (left out with CONTROL=1).
2. The operator runs `backup create --repair` on the healthy cluster.

Expected: `restore` then gives all records.
"""

import os

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    create_records,
    flip_bit,
    get_base_port,
    join_path,
    run_program,
    run_test,
)


def test():
    backups, records = join_path("backups"), create_records("record", 100)
    cluster = Cluster("cluster").create(3, get_base_port(27050)).start_replicas(range(3))
    cluster.append_records(records)
    cluster.run_command("backup", "create", backups, "--replica", 1)
    if not IS_CONTROL:
        flip_bit(os.path.join(backups, "catalog"), 40)
    cluster.run_command(
        "backup", "create", backups, "--replica", 1, "--repair", check=False, echo=True
    )
    cluster.stop_replicas()
    restored = Cluster("restored")
    if run_program(
        "vsrlog", "restore", backups, restored.directory, check=False, echo=True
    ).returncode:
        raise ProductFault("every data file is intact, and nothing can be restored or repaired")
    if restored.start_replicas(range(3)).read_records()[0] != records:
        raise ProductFault("the restored records differ")


run_test(test)
