"""One replica of three is down, and another restarts with its intact disk. The two must commit within 15 s.

TARGET=backup (default) or primary selects the restarted replica, and SIGNAL=TERM (default) or KILL the signal.
LOSE_RECORD=1 deletes the restart records, as a reboot or a new pod does. CONTROL=1 leaves out the restart.
"""

import os
import time

from restart_support import create_cluster, require_commit, restart_replicas
from support import IS_CONTROL, run_test


def check_restart():
    cluster = create_cluster(3)
    primary = cluster.find_primary()
    cluster.stop_replicas([(primary + 1) % 3])
    time.sleep(2)
    cluster.run_command("append", "second")
    if not IS_CONTROL:
        restart_replicas(
            cluster, [primary if os.environ.get("TARGET") == "primary" else (primary + 2) % 3]
        )
    require_commit(cluster, ["first", "second"])


run_test(check_restart)
