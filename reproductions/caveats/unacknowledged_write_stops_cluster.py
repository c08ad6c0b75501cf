"""The power of all replicas fails during a log write, which nobody has acknowledged.

garbage-1, garbage-3: on one of one or three replicas, one sector of that write has random bytes.
read_error-1: one sector keeps its old bytes, and is unreadable during one start only.
The cluster must serve the earlier record again. Release da86d9a9 passes. CONTROL=1 has an ordinary torn write.
"""

import contextlib
import os
import time

from fixture import IS_CONTROL, Cluster, ProductFault, check_cases, run_test, wait_until


def append_marked_record(log):
    with contextlib.suppress(Exception):
        log.append(b"marked-record" * 200)


def check_restart(case):
    fault, replicas = case.split("-")[0], range(int(case.split("-")[1]))
    cluster = Cluster(case).create_files(len(replicas))
    for replica in replicas:
        cluster.start_with_faulty_disk(replica)
    primary = cluster.wait_until_ready().find_primary()
    log = cluster.connect_log()
    log.append(b"first")
    cluster.set_disk_fault(replicas, "unstarted")
    cluster.set_disk_fault(
        [primary], "garbage" if fault == "garbage" and not IS_CONTROL else "torn"
    )
    append_marked_record(log)
    log.close()
    wait_until(
        lambda: os.path.exists(cluster.get_fault_path(primary) + ".offset"),
        5,
        "the write did not start",
    )
    cluster.cut_power()
    if fault == "read_error" and not IS_CONTROL:
        cluster.set_disk_fault([primary], "read_error")
        cluster.start_with_faulty_disk(primary)
        time.sleep(4)
        cluster.stop_replicas([primary])
    is_serving = cluster.start_replicas(replicas).is_serving(15)
    explanation = cluster.get_status().get("explanation")
    if not is_serving:
        cluster.stop_replicas(replicas)
        for replica in replicas:
            cluster.start_replica(replica, "--trust-disk")
        explanation += f" (serves with --trust-disk: {cluster.is_serving(6)})"
    elif "first" not in cluster.run_command("tail").stdout:
        raise ProductFault("the acknowledged record is lost")
    cluster.delete_files()
    if not is_serving:
        raise ProductFault(explanation)
    return "the cluster serves"


run_test(
    lambda: check_cases(check_restart, ["garbage-1", "garbage-3", "read_error-1"]),
    "a cluster that serves within 15 s",
)
