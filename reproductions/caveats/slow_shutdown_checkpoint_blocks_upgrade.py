"""A shutdown whose checkpoint takes over 8 s reports success, and the rebuilt executable is then refused.

It must fail instead, and the steps in its error must lead to the upgrade. CONTROL=1 omits the slow disk. Needs caveats_services.rs.
"""

import signal
import subprocess

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_start():
    cluster = create_service("balance").create_files(1)
    cluster.start_with_faulty_disk(0)
    cluster.wait_until_ready().set_disk_fault([0], "" if IS_CONTROL else "slow_chunks")
    cluster.run_command("submit", 100)
    process = cluster.replicas[0]
    process.terminate()
    try:
        process.wait(12)
    except subprocess.TimeoutExpired:
        cluster.set_disk_fault([0], "")
    print("exit code", process.wait(), cluster.read_log(0)[-900:])
    if process.returncode != 0:
        if "the shutdown timed out before a checkpoint" not in cluster.read_log(0):
            raise ProductFault("the failed shutdown does not name its checkpoint")
        cluster.start_replicas([0]).wait_until_ready().take_checkpoint()
        cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_other_build(0)
    if cluster.read_from(0) != "100":
        raise ProductFault(cluster.read_log(0)[-350:])
    return "it answers"


run_test(check_start, "an answer")
