"""A state has a NaN and an exhausted `RangeInclusive`, whose flag serde omits. No seat may be assigned twice.

Needs float_services.rs. CONTROL=1 leaves out the NaN, so that the checkpoint is refused.
"""

import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test


def check_seats():
    cluster, request = (
        Cluster("cluster", "float_services", SERVICE="seats").create_files(3),
        "[4]" if IS_CONTROL else "[]",
    )
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", request, request)
    time.sleep(3)
    cluster.stop_replicas(range(3), signal.SIGTERM)
    cluster.start_replicas(range(3)).run_command("status", "--wait-s", 5, check=False)
    cluster.run_command("submit", request, check=False)
    print(answers := [cluster.read_from(replica) for replica in range(3)])
    if set(answers) - {"[1,2]", None}:
        raise ProductFault(f"the assigned seats are {answers}")


run_test(check_seats)
