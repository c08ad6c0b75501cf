"""A correct typed service replies with a hashed collection that is serialized as a list.

Every replica must keep answering. A case is SHAPE:SIZE. CONTROL=1 uses the shape `rows`.
Needs reply_services.rs.
"""

import json
import os
import signal
import time

from fixture import IS_CONTROL, Cluster, ProductFault, check_cases, run_test

NEW_PROGRAM = os.path.join(os.environ["EXAMPLE_DIR"], "reply_services")


def check_replies(case, programs=(NEW_PROGRAM,)):
    """Run the cluster with each of programs in turn, and submit 100 requests to each."""
    shape, size = case.split(":")
    cluster = Cluster(f"{shape}-{size}", programs[0], SERVICE="shapes").create_files(3)
    request = json.dumps(["rows" if IS_CONTROL else shape, int(size)])
    for cluster.program in programs:
        cluster.stop_replicas(cluster.replicas, signal.SIGTERM)
        cluster.start_replicas(range(3)).wait_until_ready()
        cluster.run_command("submit", *[request] * 100, check=False)
    time.sleep(2)
    counts = [cluster.read_from(replica, VSRLOG_TIMEOUT_MS="3000") for replica in range(3)]
    log_lines = [line for replica in range(3) for line in cluster.read_log(replica).splitlines()]
    reports = [line for line in log_lines if "diverge" in line or "determinis" in line]
    print(case, counts, len(log_lines), "log lines", *reports[-1:])
    cluster.delete_files()
    if counts != [str(100 * len(programs))] * 3:
        raise ProductFault(f"the replicas answer {counts}")
    return f"the replicas answer {counts}"


if __name__ == "__main__":
    cases = ["ranking:40", "multiset:40", "set_and_nan:5"]
    run_test(lambda: check_cases(check_replies, cases), "three equal answers")
