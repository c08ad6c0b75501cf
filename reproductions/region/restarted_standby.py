"""A failover with two of three standbys must finish if the process of one of them has restarted.

CONTROL=1 omits the restart.
"""

import sys
import time

from two_sites import IS_CONTROL, run_cluster

with run_cluster() as cluster:
    cluster.attach_site(1, 0)
    cluster.run_command("create-account", 1)
    cluster.kill_replicas([0, 1, 2, 5])
    if not IS_CONTROL:
        cluster.kill_replicas([4])
        cluster.start_replicas([4])
        time.sleep(2)
    result = cluster.run_command("failover", check=False)
    print(f"FAIL: {result.output}" if result.returncode else "PASS")
    sys.exit(result.returncode != 0)
