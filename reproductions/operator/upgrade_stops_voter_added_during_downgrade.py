"""A rolling upgrade from release 0.2.0 must not stop a ready voter.

1. The current release removes replica 2. With CONTROL=1, release 0.2.0 does so.
2. Release 0.2.0 adds it again with its id. It keeps its key, because `authority.key` is absent.
3. The replicas are upgraded one at a time.
Expected: all replicas are ready after each restart.
"""

import os
import shutil
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    if IS_CONTROL:
        cluster.binary = OLD_BINARY
    cluster.create_files(3)
    (cluster.directory / "certificates" / "authority.key").unlink()
    first_config = cluster.config_path.read_text()
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    time.sleep(2)
    cluster.run_checked("member", "remove", 2, "--allow-single-point-of-failure")
    cluster.stop_replicas()
    shutil.rmtree(cluster.directory / "replica-2")

    cluster.binary = OLD_BINARY
    cluster.start_replicas(0, 1)
    cluster.wait_until_ready()
    cluster.config_path.write_text(first_config)
    cluster.complete_member_command("add", cluster.get_address(2), "--zone", 2)
    cluster.wait_until_ready()

    cluster.use_current_release()
    for replica_id in range(3):
        cluster.stop_replicas(replica_id)
        cluster.start_replicas(replica_id)
        result = cluster.run_command("status", "--wait-s", 20)
        if result.returncode != 0:
            raise ProductFault(f"after the upgrade of replica {replica_id}: {result.stderr}")


run_script(run_scenario)
