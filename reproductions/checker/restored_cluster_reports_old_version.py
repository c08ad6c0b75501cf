"""After a restore with a member down, `status` reports version 1 as active, although requests execute in version 2.

EXAMPLE_DIR must hold `versioned_replies`. `CONTROL=1` starts all six restored replicas.
"""

import json
import os
import subprocess
import time

from fault_cluster import Cluster, SetupError, run_in_namespaces


def run_test():
    os.environ.update(SERVICE_VERSION="2", BIN_DIR=os.environ["EXAMPLE_DIR"])
    cluster = Cluster("versioned_replies", 3)
    cluster.start_replicas()
    time.sleep(2)

    def submit_requests(path):
        return subprocess.run(
            [cluster.binary, "replies", path, "0"],
            input="\n",
            text=True,
            capture_output=True,
            check=True,
        )

    submit_requests(cluster.config_path)
    backups, directory = f"{cluster.directory}/backups", f"{cluster.directory}/restored"
    for arguments in (
        ["backup", "create", backups, "--replica", 0],
        ["restore", backups, directory, "--replica-count", 6, "--base-port", 24000],
    ):
        if (result := cluster.run_command(*arguments)).returncode:
            raise SetupError(result.stdout)
    for replica in range(6 if os.environ.get("CONTROL") == "1" else 5):
        subprocess.Popen(
            [cluster.binary, "start", "-c", directory, "-r", str(replica)],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(5)
    submit_requests(f"{directory}/cluster.toml")
    versions = json.loads(cluster.run_command("history", f"{directory}/cluster.toml", 0).stdout)
    lines = [
        it
        for it in cluster.run_command("status", "-c", directory).stdout.splitlines()
        if "version" in it and "wire" not in it
    ]
    print(f"versions of the requests: {versions}; status: {lines}")
    return versions[-1] == 2 and any("1 is active" in it for it in lines)


run_in_namespaces(run_test)
