"""`mark-archive` by root must not take an existing archive from the group of the replicas.

The mount point belongs to root. Root has run `init`, and has given the cluster's subdirectory to
the replicas' group, as the
manual requires. Root then runs `mark-archive` again, which CONTROL=1 omits. Expected: the
replica still reads its history.
It requires root.
"""

import os
import subprocess

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    run_script,
    spawn_process,
    wait_until,
)

SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"
USER_ID = 61_000


def run_scenario(directory):
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive = directory / "archive"
    archive.mkdir(0o755)
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(1, SETTINGS, "--archive", archive, "--local-budget-mib", 1)
    prefix = next(archive.iterdir())
    subprocess.run(["chown", "--recursive", f"{USER_ID}:{USER_ID}", cluster.directory], check=True)
    os.chown(prefix, 0, USER_ID)
    prefix.chmod(0o2770)
    with (cluster.directory / "replica-0.log").open("a") as log_file:
        spawn_process(
            [cluster.binary, "start", "--replica", 0],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
            umask=0o007,
        )
    cluster.wait_until_ready()
    expected = "".join(f"{os.urandom(500).hex()}\n" for _ in range(12_000))
    cluster.run_checked("append", input_text=expected)
    if not wait_until(lambda: not list(cluster.directory.glob("*/history/*/000000000000")), 30):
        raise SetupError("the replica has not freed segment 0")
    if not IS_CONTROL:
        cluster.run_checked("mark-archive")
    result = cluster.run_command("tail", "--timeout-ms", 10_000)
    if result.stdout != expected:
        raise ProductFault(
            f"the subdirectory has the group {prefix.stat().st_gid} instead of {USER_ID}, "
            "and `tail` read "
            f"{len(result.stdout)} of {len(expected)} bytes: {result.stderr}"
        )


run_script(run_scenario)
