"""As upgrade_with_lagging_replica_hangs.py, but the lagging replica must become ready, and a backup must succeed.

CONTROL=1 restarts with the unchanged executable. Needs caveats_services.rs.
"""

import os
import signal
import time

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, join_path, run_test


def check_start(case):
    cluster, replica_count = create_service("balance", case), 5
    program = cluster.program
    if case == "previous_release":
        cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    cluster.create_files(replica_count).start_replicas(range(replica_count)).wait_until_ready()
    cluster.run_command("submit", 100)
    cluster.stop_replicas([1], signal.SIGTERM)
    for _ in range(2):
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
    cluster.stop_replicas(cluster.replicas, signal.SIGTERM)
    if not IS_CONTROL:
        cluster.program = program
    for replica in range(replica_count // 2 + 1):
        (cluster.start_replica if IS_CONTROL else cluster.start_other_build)(replica)
    balance = cluster.read_from(0, VSRLOG_TIMEOUT_MS="45000")
    cluster.run_command("submit", 0)
    time.sleep(3)
    backup = cluster.run_command(
        "backup", "create", join_path(f"{case}-backup"), "--replica", 0, check=False
    )
    lagging_balance = cluster.read_from(1)
    cluster.print_status()
    cluster.delete_files()
    if (balance, lagging_balance, backup.returncode) != ("300", "300", 0):
        raise ProductFault(
            f"replicas 0 and 1 answer {balance} and {lagging_balance}; {backup.text}"
        )
    return f"the balance is {balance}"


run_test(lambda: check_cases(check_start, ["five_voters"]), "answers from a majority")
