"""One of three replicas is upgraded to a build with other logic, and all are killed before the next checkpoint.

The majority has answered 200. A cluster from all directories must start with its build. One from the upgraded replica's
directory or backup must not answer otherwise without consent. CONTROL=1 gives the other build the same logic. Needs caveats_services.rs.
"""

import signal
import time

from fixture import (
    IS_CONTROL,
    ProductFault,
    SetupError,
    check_cases,
    create_service,
    find_base_port,
    join_path,
    run_test,
    wait_until,
)

FEE = "0" if IS_CONTROL else "7"


def read_balance(cluster, keeps_state=False):
    if keeps_state and not cluster.read_from(0, VSRLOG_TIMEOUT_MS="10000"):
        cluster.run_command("keep-state", "--replica", 0)
    wait_until(lambda: not cluster.is_running(0) or cluster.get_status().get("is_serving"), 30)
    balance = cluster.read_from(0, VSRLOG_TIMEOUT_MS="20000")
    print(balance or cluster.read_log(0).splitlines()[-1])
    cluster.stop_replicas([0])
    return balance


def check_balance(case):
    cluster = create_service("balance", case).create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica)
    cluster.wait_until_ready()
    cluster.run_command("submit", 100)
    cluster.take_checkpoint()
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_other_build(0, FEE=FEE)
    cluster.wait_until_ready()
    time.sleep(2)
    # Without this stall, the window ends with the next idle checkpoint.
    cluster.set_disk_fault([1, 2], "slow_chunks")
    cluster.run_command("submit", 100)
    answer = cluster.read_from(1)
    cluster.stop_replicas(range(3))
    if answer != "200":
        raise SetupError(f"replica 1 answers {answer}")

    created = create_service("balance", f"new-{case}")
    arguments = ["force-new-cluster", created.directory, "--timeout-ms", 500]
    for replica in range(3 if case == "all_directories" else 1):
        arguments += ["--data-directory", cluster.get_data_directory(replica)]
    if case == "one_directory":
        summary = cluster.run_command("inspect", "--replica", 0).text
        arguments += ["--accept-loss-after-op", summary.split("log ends at:")[1].split()[1]]
    elif case == "backup":
        cluster.run_command(
            "backup", "create", join_path("repository"), "--replica", 0, "--offline"
        )
        arguments = ["restore", join_path("repository"), created.directory]
    arguments += ["--replica-count", 1, "--base-port", find_base_port(1)]
    print(cluster.run_command(*arguments).text)
    created.start_replica(0)
    # Both builds may have answered clients, so one alone needs `keep-state`.
    majority_balance = read_balance(created, keeps_state=case == "all_directories")
    balance = majority_balance
    if balance is None:
        created.start_other_build(0, FEE=FEE)
        balance = read_balance(created)
    message = f"the majority's build answers {majority_balance}, and the accepted build {balance}"
    if balance not in ("200", None) or (case == "all_directories" and majority_balance is None):
        raise ProductFault(message)
    return message


run_test(
    lambda: check_cases(check_balance, ["all_directories", "one_directory", "backup"]),
    "the balance 200 or a refusal",
)
