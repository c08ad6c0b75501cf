"""A wrong replica has saved a checkpoint under release 0.2.0, and is upgraded before its peers have saved theirs.

Its peers answer 100. An online backup from the upgraded replica must not restore another balance.
CONTROL=1 runs the current binary throughout. Needs caveats_services.rs.
"""

import os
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


def check_balance():
    cluster = create_service("balance")
    new_program = cluster.program
    if not IS_CONTROL:
        cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    cluster.create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica, FEE="0" if replica else "7")
    cluster.wait_until_ready()
    cluster.move_primary(0)
    cluster.set_disk_fault([1, 2], "slow_chunks")
    cluster.run_command("submit", 100)
    print("replica 1 answers", cluster.read_from(1))
    wait_until(lambda: cluster.get_checkpoint_op(0), 30, "replica 0 saved no checkpoint")
    cluster.stop_replicas([0])
    cluster.program = new_program
    cluster.start_replica(0)
    time.sleep(3)
    cluster.print_status()

    arguments = ["backup", "create", join_path("backup"), "--replica", 0]
    result = cluster.run_command(*arguments, check=False)
    print(result.text)
    if result.returncode != 0:
        return "the backup fails"
    restored = create_service("balance", "restored")
    arguments = ["restore", join_path("backup"), restored.directory, "--replica-count", 1]
    print(cluster.run_command(*arguments, "--base-port", find_base_port(1)).text)
    balance = restored.start_replicas([0]).read_from(0, VSRLOG_TIMEOUT_MS="20000")
    if balance not in ("100", None):
        raise ProductFault(f"the restored cluster answers {balance}")
    return f"the restored cluster answers {balance}"


run_test(check_balance, "the balance 100 or a refusal")
