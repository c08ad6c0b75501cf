"""A build with unchanged logic never answers beside a replaced disk and a lagging voter, although all three voters run.

Replica 0 gets a rebuild and goes down. The others confirm two deposits, save checkpoints and are killed, and replica 1
loses its disk. All start with the rebuild. CONTROL=1 uses no rebuild. Needs caveats_services.rs.
"""

import os
import shutil
import signal
import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_start():
    cluster = create_service("balance").create_files(3)
    start_replica = cluster.start_replica if IS_CONTROL else cluster.start_other_build
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.stop_replicas([0], signal.SIGTERM)
    start_replica(0)
    cluster.wait_until_ready().stop_replicas([0])
    for _ in range(2):
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
    # No status shows when the confirmation of that checkpoint is stored.
    time.sleep(2)
    cluster.stop_replicas([1, 2])
    shutil.rmtree(cluster.get_data_directory(1))
    os.mkdir(cluster.get_data_directory(1))
    for replica in range(3):
        start_replica(replica)
    balance = cluster.read_from(2, VSRLOG_TIMEOUT_MS="20000")
    cluster.print_status()
    if balance != "200":
        raise ProductFault(f"replica 2 answers {balance}")
    return f"replica 2 answers {balance}"


run_test(check_start, "the balance 200")
