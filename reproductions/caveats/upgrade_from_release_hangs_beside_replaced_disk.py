"""An upgrade from release 0.2.0 never answers, although all three voters run.

Replica 0 goes down. The others confirm two deposits, save checkpoints and are killed, and replica 1 loses its disk.
All start with the current binary. CONTROL=1 starts from another build of the current release, and KEEP_RELEASE=1 ends
with a rebuild of 0.2.0. Needs caveats_services.rs.
"""

import os
import shutil
import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_start():
    cluster = create_service("balance")
    new_program = cluster.program
    if not IS_CONTROL:
        cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    time.sleep(2)
    cluster.stop_replicas([0])
    for _ in range(2):
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
    time.sleep(2)
    cluster.stop_replicas([1, 2])
    shutil.rmtree(cluster.get_data_directory(1))
    os.mkdir(cluster.get_data_directory(1))
    if not os.environ.get("KEEP_RELEASE"):
        cluster.program = new_program
    # An earlier start must keep the knowledge that release 0.2.0 saved the checkpoint.
    cluster.start_other_build(2)
    time.sleep(2)
    cluster.stop_replicas([2])
    for replica in range(3):
        cluster.start_other_build(replica)
    balance = cluster.read_from(2, VSRLOG_TIMEOUT_MS="20000")
    cluster.print_status()
    if balance != "200":
        raise ProductFault(f"replica 2 answers {balance}")
    return f"replica 2 answers {balance}"


run_test(check_start, "the balance 200")
