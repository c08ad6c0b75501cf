"""`mark-archive` by root must not replace the marker with one that the replicas cannot read.

The archive and the cluster's subdirectory belong to the replicas' user. Root runs
`mark-archive` again with the umask 077, or with 022 if CONTROL=1. Expected: the replica still
archives, and frees its history. It requires root.
"""

import os
import subprocess

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, spawn_process, wait_until

SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"
USER_ID = 61_000


def run_scenario(directory):
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive = directory / "archive"
    archive.mkdir(0o755)
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(1, SETTINGS, "--archive", archive, "--local-budget-mib", 1)
    owner = f"{USER_ID}:{USER_ID}"
    subprocess.run(["chown", "--recursive", owner, cluster.directory, archive], check=True)
    os.umask(0o022 if IS_CONTROL else 0o077)
    cluster.run_checked("mark-archive")
    with (cluster.directory / "replica-0.log").open("a") as log_file:
        spawn_process(
            [cluster.binary, "start", "--replica", 0],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
            user=USER_ID,
            group=USER_ID,
            extra_groups=[],
        )
    cluster.wait_until_ready()
    records = "".join(f"{os.urandom(500).hex()}\n" for _ in range(12_000))
    cluster.run_checked("append", input_text=records)
    if not wait_until(lambda: not list(cluster.directory.glob("*/history/*/000000000000")), 40):
        raise ProductFault(f"the replica archives nothing: {cluster.read_log(0)[-600:]}")


run_script(run_scenario)
