"""A start that never finishes its replay check must not make a backup forget the executable of the earlier requests.

Replica 2 executes every request with the previous build, and then starts with a new build beside an upgraded voter.
It is killed during its check, and backed up offline. CONTROL=1 omits that start. Needs caveats_services.rs.
"""

import shutil
import signal
import time

from fixture import (
    IS_CONTROL,
    ProductFault,
    create_service,
    find_base_port,
    join_path,
    run_test,
    wait_until,
)


def check_restore():
    cluster = create_service("balance").create_files(3)
    previous_build, new_build = cluster.program, join_path("new_build")
    with open(shutil.copy(previous_build, new_build), "ab") as file:
        file.write(b"\0")
    cluster.start_replicas([0, 1]).start_with_faulty_disk(2)
    cluster.wait_until_ready().run_command("submit", 100)
    cluster.take_checkpoint()
    time.sleep(2)
    # Delayed checkpoints stand for a large state: none of replica 2 covers the last request.
    cluster.set_disk_fault([2], "slow_chunks")
    cluster.run_command("submit", 100)
    time.sleep(2)
    cluster.stop_replicas([2])
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.program = new_build
    cluster.start_replica(0)
    wait_until(lambda: cluster.read_from(0), 30, "replica 0 does not answer")
    if not IS_CONTROL:
        cluster.start_with_faulty_disk(2)
        time.sleep(3)
    cluster.stop_replicas(cluster.replicas)
    cluster.program = previous_build
    cluster.run_command("backup", "create", join_path("backup"), "--offline", "--replica", 2)
    restored = create_service("balance", "restored")
    arguments = ["--replica-count", 1, "--base-port", find_base_port(1)]
    cluster.run_command("restore", join_path("backup"), restored.directory, *arguments)
    restored.start_replica(0)
    if (balance := restored.read_from(0, VSRLOG_TIMEOUT_MS="10000")) != "200":
        raise ProductFault(f"it answers {balance}: {restored.read_log(0).splitlines()[-1]}")
    return "it answers 200"


run_test(check_restore, "the balance 200 from a restored replica with the previous build")
