"""`restore` must reach every op that `backup verify` does not name as a gap.

All settings are the defaults.

1. Backups are taken before and after a checkpoint, which `trim --before-op 1` starts, and are pruned to one.
2. One bit is flipped in the piece of log that spans the checkpoint (left out with CONTROL=1).
3. `backup verify` names the ops before and after the checkpoint as gaps, and not the checkpoint's op.

Expected: `restore --to-op` with the checkpoint's op gives all 100 records, or `verify` names that op as a gap.
"""

import re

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
    wait_until,
)


def test():
    backups = join_path("backups")
    cluster = Cluster("cluster").create(3, get_base_port(25270)).start_replicas(range(3))
    cluster.run_command("backup", "create", backups, "--replica", 1)
    records = create_records("before", 100)
    cluster.append_records(records)
    cluster.run_command("trim", "--before-op", 1)
    cluster.append_records(["after-the-checkpoint"])
    checkpoint_op = wait_until(
        lambda: cluster.get_status()["replicas"][1]["status"]["checkpoint"]["head"]["op"],
        20,
        "no checkpoint",
    )
    cluster.run_command("backup", "create", backups, "--replica", 1)
    cluster.stop_replicas()
    run_program("vsrlog", "backup", "prune", backups, "--keep", 1, echo=True)
    for path in [] if IS_CONTROL else list_files(backups):
        if (offset := open(path, "rb").read().find(b"after-the-checkpoint")) >= 0:
            flip_bit(path, offset)
    verification = run_program("vsrlog", "backup", "verify", backups, check=False, echo=True)
    if any(
        int(first) <= checkpoint_op <= int(last)
        for first, last in re.findall(r"(\d+) to (\d+)", verification.stdout)
    ):
        return
    restored = Cluster("restored")
    if run_program(
        "vsrlog",
        "restore",
        backups,
        restored.directory,
        "--to-op",
        checkpoint_op,
        check=False,
        echo=True,
    ).returncode:
        raise ProductFault(
            f"the checkpoint at op {checkpoint_op} is intact, and nothing can be restored"
        )
    if restored.start_replicas(range(3)).read_records()[0] != records:
        raise ProductFault("the restored records differ")


run_test(test)
