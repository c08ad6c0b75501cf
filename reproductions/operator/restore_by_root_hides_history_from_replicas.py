"""Replicas that run as a service user must read the history that root has restored to their directory archive.

The script follows the manual: it runs `restore`, and gives the cluster's files to the service user with `chown -R`.
With CONTROL=1, it also changes the owner of the new directory in the archive, which the manual does not mention.
"""

import os
import subprocess

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, spawn_process

SETTINGS = "[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = 1\nlog_retention_mib = 1"
SERVICE_USER_ID = 61_000


def change_owner(path):
    subprocess.run(
        ["chown", "--recursive", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", path], check=True
    )


def start_cluster(cluster):
    change_owner(cluster.directory)
    for replica_id in range(3):
        with (cluster.directory / f"replica-{replica_id}.log").open("a") as log_file:
            cluster.replicas[replica_id] = spawn_process(
                [cluster.binary, "start", "--replica", replica_id],
                env=cluster.get_environment(),
                stdout=log_file,
                stderr=subprocess.STDOUT,
                user=SERVICE_USER_ID,
                group=SERVICE_USER_ID,
                extra_groups=[],
            )
    cluster.wait_until_ready()


def run_scenario(directory):
    os.umask(0o022)
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    archive, backups = directory / "archive", directory / "backups"
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 1)
    change_owner(archive)
    start_cluster(cluster)
    expected = "".join(f"{os.urandom(500).hex()}\n" for _ in range(6_000))
    cluster.run_checked("append", input_text=expected)
    # This takes a checkpoint, and removes no record.
    cluster.run_checked("trim", "--before-op", 1)
    cluster.run_checked("backup", "create", backups, "--replica", 1)
    cluster.kill_replicas()

    restored = Cluster(directory / "restored", "vsrlog", 7400)
    cluster.run_checked("restore", backups, restored.directory)
    if IS_CONTROL:
        change_owner(archive)
    start_cluster(restored)
    result = restored.run_command("tail", "--timeout-ms", 20_000)
    if result.stdout != expected:
        print(restored.run_command("status").stdout)
        raise ProductFault(
            f"`tail` read {len(result.stdout)} of {len(expected)} bytes: {result.stderr}"
        )


run_script(run_scenario)
