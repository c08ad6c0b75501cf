"""Two backups have lost one segment each. Only the second segment can be recomputed from their log.

`restore --allow-history-loss` must keep the records of the second segment. CONTROL=1 leaves the first one intact.
"""

import glob
import os

from fixture import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    find_base_port,
    join_path,
    run_test,
)

BACKUPS = join_path("backups")


def delete_segments(marker):
    paths = [
        path for path in glob.glob(f"{BACKUPS}/history/*/*/*") if marker in open(path, "rb").read()
    ]
    if not paths:
        raise SetupError(f"no segment contains {marker}")
    for path in paths:
        os.remove(path)


def check_restore():
    cluster, restored = Cluster().create_files(1), Cluster("restored")
    cluster.start_replicas([0]).wait_until_ready()
    for name in "early", "late":
        first_op = cluster.get_status()["commit"] + 1
        cluster.run_command(
            "append", stdin="".join(f"{name}-{index:0100}\n" for index in range(20000))
        )
        cluster.take_log_checkpoint()
        cluster.run_command("backup", "create", BACKUPS, "-r", 0)
    print(cluster.run_command("backup", "prune", BACKUPS, "--keep", 2).text)
    print(cluster.run_command("backup", "list", BACKUPS).text)
    delete_segments(b"late-0")
    if not IS_CONTROL:
        delete_segments(f"early-{0:0100}".encode())
    layout = ("--replica-count", 1, "--base-port", find_base_port(1))
    print(
        cluster.run_command(
            "restore", BACKUPS, restored.directory, *layout, "--allow-history-loss"
        ).text
    )
    restored.start_replicas([0]).is_serving(15)
    result = restored.run_command("tail", "--from", first_op, check=False)
    if (record_count := result.stdout.count("late-")) < 20000:
        raise ProductFault(f"{record_count} are readable: {result.stderr.strip()[:200]}")
    return "all are readable"


run_test(check_restore, "the 20,000 records that the backups' log contains")
