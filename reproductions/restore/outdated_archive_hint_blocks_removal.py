"""After a new marker, the outdated report of a replica that cannot reach the archive hides the primary's report from the other backup.

The cluster is idle, so both reports have the same `archived_end`. The other backup then lacks history, and the unmounted replica cannot
be removed. It needs permission to mount. With CONTROL=1 the marker is not replaced.
"""

import subprocess
import time

from archive_fixture import start_archived_cluster
from support import IS_CONTROL, ProductFault, run_script, spawn_process

# Twice the interval at which an idle replica reads the marker.
MARKER_DETECTION_S = 10


def run_scenario(work_directory):
    cluster, archive = start_archived_cluster(work_directory, 20)
    cluster.stop_replicas(2)
    script = 'mount -t tmpfs tmpfs "$0" && exec "$1" start --replica 2'
    cluster.replicas[2] = spawn_process(
        ["unshare", "--mount", "sh", "-c", script, archive, cluster.binary],
        env=cluster.get_environment(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    cluster.wait_until_ready()
    if not IS_CONTROL:
        next(archive.glob("*/marker")).unlink()
    cluster.run_checked("mark-archive")
    time.sleep(MARKER_DETECTION_S)
    result = cluster.run_command(
        "member", "remove", 2, "--allow-single-point-of-failure", timeout_s=40
    )
    if result.returncode != 0:
        print(cluster.run_command("status").stdout)
        raise ProductFault(f"member remove fails with {result.returncode}: {result.stderr}")


run_script(run_scenario)
