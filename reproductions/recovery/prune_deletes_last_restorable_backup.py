"""`backup prune` must not delete the only backups that can be restored.

All settings are the defaults.

1. Three backups have three checkpoints (each `trim --before-op 1` starts one, and removes nothing), and
   the whole log. Later backups reuse the history segment of the first 100 records.
2. One bit of that segment is flipped in the backup (left out with CONTROL=1). `restore` still gives all
   records, from the first checkpoint and the log.
3. The scheduled `backup create` and `backup prune --keep 2` run. Then the cluster is lost.

Expected: `prune` fails, or `restore` still gives all records.
"""

import os

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_records,
    flip_bit,
    get_base_port,
    join_path,
    list_files,
    run_program,
    run_test,
    wait_until,
)


def restore_records(backups, name):
    restored = Cluster(name)
    if run_program(
        "vsrlog", "restore", backups, restored.directory, check=False, echo=True
    ).returncode:
        return []
    records = restored.start_replicas(range(3)).read_records()[0]
    restored.stop_replicas()
    return records


def test():
    backups, records = join_path("backups"), []
    cluster = Cluster("cluster").create(3, get_base_port(27000)).start_replicas(range(3))

    def get_checkpoint_op():
        return cluster.get_status()["replicas"][1]["status"]["checkpoint"]["head"]["op"]

    cluster.run_command("backup", "create", backups, "--replica", 1)
    for prefix in ("first", "second"):
        records += create_records(prefix, 100, 100_000)
        previous_op = get_checkpoint_op()
        cluster.append_records(records[-100:])
        cluster.run_command("trim", "--before-op", 1)
        wait_until(lambda: get_checkpoint_op() > previous_op, 30, "no checkpoint")
        cluster.run_command("backup", "create", backups, "--replica", 1)
    if not IS_CONTROL:
        flip_bit(list_files(os.path.join(backups, "history"))[0], 100_000)
    cluster.run_command("backup", "create", backups, "--replica", 1, echo=True)
    cluster.stop_replicas()
    if restore_records(backups, "before") != records:
        raise SetupError("the backups cannot be restored before the prune")
    run_program("vsrlog", "backup", "prune", backups, "--keep", 2, check=False, echo=True)
    if (restored_records := restore_records(backups, "after")) != records:
        run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
        raise ProductFault(
            f"{len(records)} records could be restored before the prune, and {len(restored_records)} after it"
        )


run_test(test)
