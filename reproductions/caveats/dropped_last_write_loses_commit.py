"""A device reports the last log write as synced but drops it, and the power fails right after the reply.

1: a single replica. 3: the only two holders of three. 6: two of the three holders of six; the third starts 5 s late.
The log must have the record, or the cluster must wait. Release da86d9a9 passes. CONTROL=1 drops no write.
"""

import time

from fixture import IS_CONTROL, Cluster, ProductFault, check_cases, run_test

RECORD = "marked-record"


def check_record(case):
    replica_count = int(case)
    cluster = Cluster(f"cluster-{case}").create_files(replica_count)
    for replica in range(replica_count):
        cluster.start_with_faulty_disk(replica)
    primary = cluster.wait_until_ready().find_primary()
    holders = [(primary + index) % replica_count for index in range((replica_count + 1) // 2)]
    cluster.stop_replicas(set(range(replica_count)) - set(holders))
    with cluster.connect_log() as log:
        log.append(b"first")
        cluster.set_disk_fault(holders[:2], "" if IS_CONTROL else "drop")
        position = log.append(RECORD.encode())
        cluster.cut_power()
        cluster.start_replicas(set(range(replica_count)) - set(holders[2:]))
        time.sleep(5)
        cluster.start_replicas(holders[2:]).is_serving(8)
        result = cluster.run_command("tail", "--timeout-ms", 3000, check=False)
    explanation = cluster.get_status().get("explanation")
    cluster.delete_files()
    if result.returncode == 0 and RECORD not in result.stdout:
        raise ProductFault(
            f"the log is {result.stdout.split()}, without the record of op {position.op}"
        )
    return f"the log is {result.stdout.split()}" if result.returncode == 0 else explanation


run_test(
    lambda: check_cases(check_record, ["1", "3", "6"]),
    "the acknowledged record, or a cluster that waits",
)
