"""After a crash in a rolling upgrade, the cluster must answer again without an operator's consent.

Both builds have the same logic. Replica 0 is upgraded, replica 1 restarts with the previous build and is ready, and
replica 2 is still checking its replay with the new build when all crash. CONTROL=1 starts replica 2 with the previous
build instead. Needs caveats_services.rs.
"""

import shutil
import signal
import time

from fixture import IS_CONTROL, ProductFault, create_service, join_path, run_test, wait_until


def check_undone_upgrade():
    cluster = create_service("balance").create_files(3)
    previous_build, new_build = cluster.program, join_path("new_build")
    with open(shutil.copy(previous_build, new_build), "ab") as file:
        file.write(b"\0")

    def start_build(replicas, build):
        cluster.program = build
        for replica in replicas:
            cluster.start_with_faulty_disk(replica)
        cluster.program = previous_build

    start_build(range(3), previous_build)
    cluster.wait_until_ready().stop_replicas([0], signal.SIGTERM)
    start_build([0], new_build)
    cluster.wait_until_ready().stop_replicas([2], signal.SIGTERM)
    cluster.run_command("submit", 100)
    cluster.take_checkpoint()
    cluster.stop_replicas([1])
    start_build([1], previous_build)
    wait_until(lambda: cluster.read_from(1), 30, "replica 1 does not answer")
    # Delayed checkpoints stand for a large state: replica 2 stays in its check, and none covers the last request.
    cluster.set_disk_fault([2], "slow_chunks")
    start_build([2], previous_build if IS_CONTROL else new_build)
    time.sleep(3)
    cluster.set_disk_fault([0, 1], "slow_chunks")
    cluster.run_command("submit", 100, VSRLOG_TIMEOUT_MS="20000")
    wait_until(lambda: cluster.read_from(1) == "200", 30, "replica 1 lacks the request")
    cluster.stop_replicas(range(3))
    cluster.set_disk_fault(range(3), "")
    refusals = []
    # Both builds have served the last request, so each must confirm the state.
    for name, first_build in [("previous", previous_build), ("mixed", new_build)]:
        start_build([0], first_build)
        start_build([1, 2], previous_build)
        if cluster.read_from(1, VSRLOG_TIMEOUT_MS="10000") == "200":
            return f"the {name} build answers 200"
        stopped = [replica for replica in range(3) if not cluster.is_running(replica)]
        refusals.append(f"the {name} build stops on replicas {stopped}")
        for replica in stopped:
            print(f"replica {replica}: {cluster.read_log(replica).splitlines()[-1]}")
        cluster.stop_replicas(range(3))
    raise ProductFault(", and ".join(refusals))


run_test(check_undone_upgrade, "the balance 200 without keep-state")
