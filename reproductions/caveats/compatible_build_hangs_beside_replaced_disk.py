"""A build with unchanged logic never answers beside a replaced disk and a lagging voter, although all three voters run.

Replica 0 gets a rebuild and goes down. The others confirm two deposits, save checkpoints and are killed, and replica 1
loses its disk. All start with the rebuild. CONTROL=1 uses no rebuild. Needs caveats_services.rs.
"""

import os
import shutil
import signal

from fixture import IS_CONTROL, ProductFault, create_service, join_path, run_test, wait_until


def check_start(is_confirmed):
    cluster = create_service("balance").create_files(3)
    start_replica = cluster.start_replica if IS_CONTROL else cluster.start_other_build
    cluster.start_replicas([0, 2]).start_with_faulty_disk(1)
    cluster.wait_until_ready()
    cluster.stop_replicas([0], signal.SIGTERM)
    start_replica(0)
    cluster.wait_until_ready().stop_replicas([0])
    cluster.run_command("submit", 100)
    cluster.take_checkpoint()
    cluster.set_disk_fault([1], "" if is_confirmed else "slow_chunks")
    cluster.run_command("submit", 100)
    if is_confirmed:
        cluster.take_checkpoint()
        # A backup waits until the confirmation of that checkpoint is stored.
        cluster.run_command("backup", "create", join_path("backup"), "--replica", 2)
    else:
        commit = cluster.get_status()["commit"]
        cluster.run_command("checkpoint", check=False)
        # A checkpoint without a digest is saved after a minute.
        wait_until(lambda: cluster.get_checkpoint_op(2) >= commit, 240, "no checkpoint")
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


if __name__ == "__main__":
    run_test(lambda: check_start(is_confirmed=True), "the balance 200")
