"""`backup create --repair` must replace a damaged piece of log that the cluster still has.

All settings are the defaults.

1. Three replicas get 100 records, and `backup create` copies them.
2. One bit of the backup's file with those entries is flipped (left out with CONTROL=1).
3. The cluster gets 100 more records, and `backup create --repair` runs, as `backup verify` advises.

Expected: every replica's log still starts at op 1, so afterwards `backup verify` passes, and
`restore` gives a cluster with all 200 records.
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
    list_files,
    run_program,
    run_test,
)


def test():
    port, backups = get_base_port(25000), join_path("backups")
    cluster = Cluster("cluster").create(3, port).start_replicas(range(3))
    records = create_records("first", 100)
    cluster.append_records(records)
    cluster.run_command("backup", "create", backups, "--replica", 1, echo=True)
    if not IS_CONTROL:
        path = max(list_files(backups), key=os.path.getsize)
        flip_bit(path, os.path.getsize(path) // 2)
    run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
    records += create_records("second", 100)
    cluster.append_records(records[100:])
    repair = cluster.run_command(
        "backup", "create", backups, "--replica", 1, "--repair", check=False, echo=True
    )
    run_program("vsrlog", "backup", "prune", backups, "--keep", 1, check=False, echo=True)
    verification = run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
    cluster.stop_replicas()
    restored = Cluster("restored")
    restore = run_program("vsrlog", "restore", backups, restored.directory, check=False, echo=True)
    if verification.returncode or restore.returncode:
        raise ProductFault(
            f"--repair exited with {repair.returncode}, then verify with {verification.returncode} and restore with {restore.returncode}"
        )
    if restored.start_replicas(range(3)).read_records()[0] != records:
        raise ProductFault("the restored records differ")


run_test(test)
