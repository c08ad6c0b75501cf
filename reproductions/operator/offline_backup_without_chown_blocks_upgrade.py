"""An offline backup by root without CAP_CHOWN must not block the replica of another user.

A replica of release 0.2.0 with an embedded store stops for its upgrade, and root backs it up.
Expected: the replica starts with the current release. CONTROL=1 keeps the capability.
It requires root.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, spawn_process

OLD_BINARY = Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "store_wrapper"
LAUNCHER = [] if IS_CONTROL else ["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"]
USER_ID = 61_000
USER_OPTIONS = {"user": USER_ID, "group": USER_ID, "extra_groups": []}


def run_scenario(directory):
    for path in [directory, directory.parent]:
        path.chmod(0o755)
    cluster = Cluster(directory / "cluster", "examples/store_wrapper", 7400)
    current_binary = shutil.copy(cluster.binary, directory / "program")
    cluster.binary = OLD_BINARY
    cluster.create_files(1, "[storage]\nsegment_size_mib = 2")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    # The last checkpoint has no change of the table, so only the store has its entry.
    for arguments in (["add"], ["set-limit", 1], ["set-limit", 2]):
        cluster.run_checked(*arguments)
        time.sleep(3)
    cluster.stop_replicas()
    subprocess.run(["chown", "--recursive", f"{USER_ID}:{USER_ID}", directory], check=True)

    cluster.binary = current_binary
    arguments = ["backup", "create", directory / "backups", "--offline", "--replica", 0]
    command = [*LAUNCHER, current_binary, *map(str, arguments)]
    exit_code = subprocess.run(command, env=cluster.get_environment(), timeout=60).returncode
    print(f"the backup exited with {exit_code}")
    with (cluster.directory / "replica-0.log").open("w") as log_file:
        spawn_process(
            [current_binary, "start", "--replica", 0],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
            **USER_OPTIONS,
        )
    if cluster.run_command("status", "--wait-s", 15).returncode != 0:
        names = [path.name for path in cluster.directory.rglob("*") if path.stat().st_uid == 0]
        raise ProductFault(f"root owns {names}, and the log ends: {cluster.read_log(0)[-400:]}")


run_script(run_scenario)
