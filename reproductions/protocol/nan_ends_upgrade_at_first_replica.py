"""A state with a NaN and padding runs on release 0.2.0, and is upgraded one replica at a time.

If a step fails, that replica returns to 0.2.0. The cluster must serve afterwards. It needs float_services.rs.
CONTROL=1 leaves out the NaN, so that every step must succeed.
"""

import json
import os
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test


def check_upgrade():
    cluster = Cluster("cluster", "float_services", SERVICE="ratings").create_files(3)
    new_program = cluster.program
    old_program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "float_services")
    cluster.program = old_program
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", json.dumps(["a", [4] if IS_CONTROL else []]))
    time.sleep(4)
    cluster.program = new_program
    for replica in range(3):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replica(replica)
        cluster.run_command("status", "--wait-s", 15, check=False)
        if not cluster.is_running(replica):
            print(message := f"replica {replica}: {cluster.read_log(replica).splitlines()[-1]}")
            if IS_CONTROL or "total_cmp" not in message:
                raise ProductFault(message)
            cluster.program = old_program
            cluster.start_replicas([replica]).wait_until_ready()
            break
    cluster.run_command("submit", json.dumps(["b", [5]]))
    time.sleep(4)
    answers = [cluster.read_from(replica) for replica in range(3)]
    if answers != ["2"] * 3:
        raise ProductFault(f"the answers after the upgrade are {answers}")


run_test(check_upgrade)
