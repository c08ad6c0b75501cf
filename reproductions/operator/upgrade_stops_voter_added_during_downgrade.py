"""An upgrade from release 0.2.0 must not stop a ready voter.

1. Release 0230f188 removes replica 2. With CONTROL=1, release 0.2.0 does so.
2. Release 0.2.0 adds it again with its id. It keeps its key, because `authority.key` is absent.
3. The replicas are upgraded.
Expected: all replicas are ready.
"""

import os
import shutil
import time
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, run_script

OLD_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "e037aad9" / "vsrlog")
REVOKING_BINARY = str(Path(os.environ["RELEASES_DIR"]) / "0230f188" / "vsrlog")


def run_scenario(directory):
    cluster = Cluster(directory / "cluster", "vsrlog", 7400)
    cluster.binary = OLD_BINARY if IS_CONTROL else REVOKING_BINARY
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

    cluster.stop_replicas()
    cluster.use_current_release()
    cluster.start_replicas(0, 1, 2)
    result = cluster.run_command("status", "--wait-s", 20)
    if result.returncode != 0:
        raise ProductFault(f"after the upgrade: {result.stderr}")


run_script(run_scenario)
