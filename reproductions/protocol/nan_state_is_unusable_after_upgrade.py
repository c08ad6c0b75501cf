"""A state with a NaN and padding runs on release 0.2.0, and is upgraded.

If the replicas refuse that state, their error must name `total_cmp`, and a build that uses it must serve the whole state.
It needs float_services.rs. CONTROL=1 leaves out the NaN, so that no replica may refuse.
"""

import json
import os
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test, wait_until


def check_upgrade():
    cluster = Cluster("cluster", "float_services", SERVICE="ratings")
    new_program = cluster.program
    cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "float_services")
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", json.dumps(["a", [4] if IS_CONTROL else []]))
    time.sleep(4)
    cluster.stop_replicas(range(3), signal.SIGTERM)
    cluster.program = new_program
    cluster.start_replicas(range(3))

    def list_stopped_replicas():
        return [replica for replica in range(3) if not cluster.is_running(replica)]

    wait_until(lambda: list_stopped_replicas() or cluster.read_from(0), 60)
    if stopped_replicas := list_stopped_replicas():
        print(message := cluster.read_log(stopped_replicas[0]).splitlines()[-1])
        if IS_CONTROL or "total_cmp" not in message:
            raise ProductFault(message)
        cluster.stop_replicas(range(3), signal.SIGTERM)
        cluster.environment["SERVICE"] = "ordered_ratings"
        cluster.start_replicas(range(3))
    cluster.wait_until_ready()
    cluster.run_command("submit", json.dumps(["b", [5]]))
    time.sleep(4)
    answers = [cluster.read_from(replica) for replica in range(3)]
    if answers != ["2"] * 3:
        raise ProductFault(f"the answers after the upgrade are {answers}")


run_test(check_upgrade)
