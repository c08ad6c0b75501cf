"""A correct service has `struct Rating { mean: f64, count: u32 }` without any serde attribute, and one mean is a NaN.

It runs on release 0.2.0, and is upgraded. It needs float_services.rs.
CONTROL=1 leaves out the NaN.
"""

import json
import os
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test


def print_state(cluster, label):
    time.sleep(4)
    answers = [cluster.read_from(replica) for replica in range(3)]
    print(f"{label}: {answers=}", flush=True)
    for replica in range(3):
        if not cluster.is_running(replica):
            print(f"  replica {replica}: {cluster.read_log(replica).splitlines()[-1][:600]}")
    return answers


def check_upgrade():
    cluster = Cluster("cluster", "float_services", SERVICE="ratings")
    new_program = cluster.program
    cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "float_services")
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", json.dumps(["a", [4] if IS_CONTROL else []]))
    print_state(cluster, "0.2.0")
    cluster.stop_replicas(range(3), signal.SIGTERM)
    cluster.program = new_program
    cluster.start_replicas(range(3))
    result = cluster.run_command("status", "--wait-s", 15, check=False)
    print(f"status --wait-s exits with {result.returncode}")
    cluster.run_command("submit", json.dumps(["b", [5]]), check=False)
    answers = print_state(cluster, "upgraded")
    if answers == ["2"] * 3:
        return
    raise ProductFault(f"the answers after the upgrade are {answers}")


run_test(check_upgrade)
