"""A replica that runs as root without CAP_CHOWN must start on a store whose files belong to another user.

That is a container with dropped capabilities on a volume of the host's user. It starts with release 0.2.0, and is then
upgraded. CONTROL=1 keeps the capability. It requires root.
"""

import os
import subprocess
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script, spawn_process

OLD_BINARY = Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "store_wrapper"
LAUNCHER = [] if IS_CONTROL else ["setpriv", "--bounding-set=-chown", "--inh-caps=-chown"]


def start_replica(cluster):
    with (cluster.directory / "replica-0.log").open("w") as log_file:
        cluster.replicas[0] = spawn_process(
            [*LAUNCHER, cluster.binary, "start", "--replica", 0],
            env=cluster.get_environment(),
            stdout=log_file,
            stderr=subprocess.STDOUT,
        )


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "examples/store_wrapper", 7400)
    cluster.binary = OLD_BINARY
    cluster.create_files(1, "[storage]\nsegment_size_mib = 2")
    cluster.start_replicas(0)
    cluster.wait_until_ready()
    cluster.run_checked("add")
    cluster.stop_replicas()
    subprocess.run(["chown", "--recursive", "61000:61000", directory], check=True)
    start_replica(cluster)
    cluster.wait_until_ready()
    cluster.run_checked("add")
    cluster.stop_replicas()

    cluster.use_current_release()
    start_replica(cluster)
    if cluster.run_command("status", "--wait-s", 15).returncode != 0:
        raise ProductFault(f"the upgraded replica's log ends: {cluster.read_log(0)[-400:]}")


run_script(run_scenario)
