"""No replica may start on the directories that `force-new-cluster` has retired, whichever release wrote them.

A cluster of release 0.2.0 loses a disk, and the operator runs the current `force-new-cluster` on the other two.
Their replicas then start again with the installed binary, as under a service manager.
With CONTROL=1, that binary is the current one.
"""

import os
import shutil
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = OLD_BINARY
    cluster.create_files(3)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    cluster.run_checked("append", "first")
    cluster.kill_replicas()
    shutil.rmtree(cluster.directory / "replica-2")

    forced = Cluster(directory / "forced", "vsrlog", cluster.base_port)
    cluster.use_current_release()
    cluster.run_checked(
        "force-new-cluster",
        forced.directory,
        *[f"--data-directory={cluster.directory}/replica-{replica_id}" for replica_id in (0, 1)],
        f"--replica={cluster.get_address(10)}",
    )
    forced.start_replicas(0)
    forced.wait_until_ready()
    forced.run_checked("append", "in-new-cluster")

    if not IS_CONTROL:
        cluster.binary = OLD_BINARY
    cluster.start_replicas(0, 1)
    if cluster.run_command("append", "in-old-cluster", "--timeout-ms", 15_000).returncode == 0:
        logs = [source.run_checked("tail").split() for source in (cluster, forced)]
        raise ProductFault(f"both clusters acknowledge appends, and have the logs {logs}")


run_script(run_scenario)
