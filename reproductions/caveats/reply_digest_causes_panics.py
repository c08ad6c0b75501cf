"""The constructor of a reply asserts that its list is sorted, which it always is.

No replica may panic. CONTROL=1 replies with another list. Needs reply_services.rs.
"""

import os
import time

from fixture import IS_CONTROL, Cluster, ProductFault, run_test

PROGRAM = os.path.join(os.environ["EXAMPLE_DIR"], "reply_services")


def check_replicas():
    cluster = Cluster("cluster", PROGRAM, SERVICE="shapes").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    request = '["rows", 5]' if IS_CONTROL else '["sorted", 5]'
    cluster.run_command("submit", *[request] * 10, check=False)
    time.sleep(2)
    panic_count = sum(cluster.read_log(replica).count("panicked") for replica in range(3))
    exit_codes = [process.poll() for process in cluster.replicas.values()]
    cluster.stop_replicas(range(3))
    cluster.start_replicas(range(3))
    counts = [cluster.read_from(replica, VSRLOG_TIMEOUT_MS="10000") for replica in range(3)]
    message = f"{panic_count} panics, exit codes {exit_codes}, answers after a restart {counts}"
    if panic_count or counts != ["10"] * 3:
        raise ProductFault(message)
    return message


run_test(check_replicas, "no panic")
