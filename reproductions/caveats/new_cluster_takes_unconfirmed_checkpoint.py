"""The only checkpoint with a request is that of a wrong replica, whose peers are killed before they can outvote it.

offline_backup: `backup create --offline` reads that replica, and the backup is restored.
all_directories, one_directory: `force-new-cluster` gets every directory, or only that one.
No new cluster may answer with the wrong balance. CONTROL=1 leaves out the wrong logic. Needs caveats_services.rs.
"""

import re

from fixture import (
    IS_CONTROL,
    ProductFault,
    check_cases,
    create_service,
    find_base_port,
    join_path,
    run_test,
    wait_until,
)


def create_from_backup(cluster, directory, layout):
    location = join_path("backups")
    result = cluster.run_command("backup", "create", location, "-r", 0, "--offline", check=False)
    if result.returncode != 0:
        return result
    return cluster.run_command("restore", location, directory, *layout, check=False)


def force_cluster(cluster, directory, layout, replicas):
    arguments = ["force-new-cluster", directory, *layout, "--timeout-ms", 500]
    for replica in replicas:
        arguments += ["--data-directory", cluster.get_data_directory(replica)]
    result = cluster.run_command(*arguments, check=False)
    if match := re.search(r"pass --accept-loss-after-op (\d+)", result.text):
        result = cluster.run_command(*arguments, "--accept-loss-after-op", match[1], check=False)
    return result


def check_balance(case):
    cluster = create_service("balance", case).create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica, FEE="0" if replica or IS_CONTROL else "7")
    cluster.wait_until_ready()
    cluster.move_primary(0)
    cluster.set_disk_fault([1, 2], "slow_chunks")
    cluster.run_command("submit", 100)
    # A checkpoint without a digest is saved after a minute.
    wait_until(lambda: cluster.get_checkpoint_op(0), 240, "replica 0 saved no checkpoint")
    cluster.stop_replicas(range(3))

    created = create_service("balance", f"{case}-new")
    layout = ("--replica-count", 1, "--base-port", find_base_port(1))
    if case == "offline_backup":
        result = create_from_backup(cluster, created.directory, layout)
    else:
        replicas = range(3) if case == "all_directories" else [0]
        result = force_cluster(cluster, created.directory, layout, replicas)
    if case == "offline_backup" and "--allow-unconfirmed-checkpoint" in result.text:
        return "the backup is refused"
    if result.returncode != 0:
        raise ProductFault(result.text)
    created.start_replicas([0]).wait_until_ready()
    balance = created.read_from(0, VSRLOG_TIMEOUT_MS="30000")
    created.delete_files()
    if balance != "100":
        raise ProductFault(f"the new cluster answers {balance}")
    return f"the balance is {balance}"


run_test(
    lambda: check_cases(check_balance, ["offline_backup", "all_directories", "one_directory"]),
    "the balance 100 or a refusal",
)
