"""Deploys a restored cluster one directory at a time, as for Kubernetes, after it has run once to check the restore.

CONTROL=1 omits that run.
"""

import re
import subprocess
import time

from log_cluster import IS_CONTROL, Cluster, run_reproduction


def check_behavior():
    source = Cluster.create_cluster(21500, replica_count=1)
    source.start_replicas()
    source.run_command("append", "first")
    root = source.directory.parent
    source.run_command("backup", "create", root / "backups", "--replica", 0)
    source.stop_replicas()
    staged, deployed = Cluster(root / "staged"), Cluster(root / "deployed")
    source.run_command(
        "restore", root / "backups", staged.directory, "--replica-count", 3, "--base-port", 21600
    )
    if not IS_CONTROL:
        staged.start_replicas()
        staged.stop_replicas()
    deployed.directory.mkdir()
    subprocess.run(["cp", "-a", staged.directory / "certificates", deployed.directory], check=True)
    deployed.config_path.write_text(
        re.sub(r"(?m)^cluster_id.*\n", "", staged.config_path.read_text())
    )
    deployed.start_replicas(is_waiting=False)
    exit_codes = []
    for replica in range(3):
        path = deployed.directory / f"replica-{replica}"
        subprocess.run(["cp", "-a", staged.directory / path.name, f"{path}.copy"], check=True)
        time.sleep(2)
        exit_codes.append(subprocess.run(["mv", "-T", f"{path}.copy", path]).returncode)
    result = staged.run_command("status", "--wait-s", 20, check=False)
    print(result.stdout)
    return (
        result.returncode == 0,
        f"`mv -T` exited with {exit_codes}, and `status` with {result.returncode}",
    )


run_reproduction(check_behavior)
