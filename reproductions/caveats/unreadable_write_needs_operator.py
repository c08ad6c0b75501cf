"""A replica must restart without an operator if a power loss left an interrupted log write unreadable.

Both of its peers run, and have the whole log. CONTROL=1 leaves random bytes in the blocks instead.
"""

import time

from write_fault_cluster import IS_CONTROL, Cluster, ProductFault, run_test, wait_until

import vsrlog

SETUP_TIMEOUT_S = 180


def check_restart() -> str:
    cluster = Cluster().create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica)
    cluster.wait_until_ready()
    with vsrlog.LogClient.connect(
        cluster.config_path, timeout=SETUP_TIMEOUT_S, connect_timeout=SETUP_TIMEOUT_S
    ) as log:
        log.append(b"first")
        time.sleep(1)
        cluster.arm_fault(2, "garbage" if IS_CONTROL else "all_unreadable", "/wal-0000000001", 1)
        log.append(b"second")
    wait_until(lambda: not cluster.is_running(2), SETUP_TIMEOUT_S, "replica 2 has not written")
    print(cluster.read_event(2))
    cluster.start_with_faulty_disk(2)

    def is_cluster_ready() -> bool:
        return cluster.run_command("status", "--wait-s", 1, check=False).returncode == 0

    has_result = wait_until(
        lambda: not cluster.is_running(2) or is_cluster_ready(), SETUP_TIMEOUT_S
    )
    if not has_result or not cluster.is_running(2):
        raise ProductFault(f"replica 2 is not ready: {cluster.read_log(2).splitlines()[-1]}")
    return "all replicas are ready"


run_test(check_restart, "a restart without an operator")
