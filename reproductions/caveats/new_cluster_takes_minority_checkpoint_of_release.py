"""The directories are those of release 0.2.0, and the only checkpoint with a request is that of a wrong replica.

Its peers answer 100, and are killed before they save theirs. The current `force-new-cluster` gets all three directories,
which show that only one replica has that checkpoint. CONTROL=1 runs the current binary throughout. Needs caveats_services.rs.
"""

import os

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
    cluster.stop_replicas(range(3))

    cluster.program = new_program
    arguments = ["backup", "create", join_path("backup"), "--replica", 0, "--offline"]
    if "--allow-unconfirmed-checkpoint" not in cluster.run_command(*arguments, check=False).text:
        raise ProductFault("an offline backup does not refuse that checkpoint")
    created = create_service("balance", "new")
    arguments = ["force-new-cluster", created.directory, "--timeout-ms", 500]
    arguments += ["--replica-count", 1, "--base-port", find_base_port(1)]
    for replica in range(3):
        arguments += ["--data-directory", cluster.get_data_directory(replica)]
    result = cluster.run_command(*arguments, check=False)
    print(result.text)
    if "--allow-unconfirmed-checkpoint" in result.text:
        return "the command refuses"
    created.start_replicas([0])
    wait_until(lambda: not created.is_running(0) or created.get_status().get("is_serving"), 30)
    balance = created.read_from(0, VSRLOG_TIMEOUT_MS="30000")
    if balance != "100":
        raise ProductFault(f"the new cluster answers {balance}")
    return f"the balance is {balance}"


run_test(check_balance, "the balance 100 or a refusal")
