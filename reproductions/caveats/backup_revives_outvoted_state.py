"""A backup copies the checkpoint of a diverged replica before its peers, whose disks are slower, outvote it.

latest: that backup is restored.
to_op: a second backup comes from a correct replica, and the restore ends at an op before its checkpoint.
No restore may give the outvoted balance. CONTROL=1 takes the first backup from a correct replica.
Needs caveats_services.rs.
"""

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


def restore_balance(cluster, name, *arguments):
    restored = create_service("balance", name)
    layout = ("--replica-count", 1, "--base-port", find_base_port(1))
    result = cluster.run_command(
        "restore", join_path("backups"), restored.directory, *layout, *arguments, check=False
    )
    print(result.text)
    if result.returncode != 0:
        return None
    restored.start_replicas([0]).is_serving(10)
    balance = restored.read_from(0)
    restored.delete_files()
    return balance


def check_restores():
    cluster = create_service("balance").create_files(3)
    for replica in range(3):
        cluster.start_with_faulty_disk(replica, FEE="7" if replica == 2 else "0")
    cluster.wait_until_ready()
    cluster.set_disk_fault([0, 1], "slow_chunks")
    cluster.run_command("submit", 100)
    # A checkpoint without a digest is saved after a minute.
    wait_until(lambda: cluster.get_checkpoint_op(2), 240, "replica 2 saved no checkpoint")
    print(
        cluster.run_command(
            "backup", "create", join_path("backups"), "-r", 0 if IS_CONTROL else 2, check=False
        ).text
    )
    cluster.set_disk_fault([0, 1], "")
    wait_until(lambda: not cluster.is_running(2), 20, "replica 2 was not outvoted")
    print("replica 2:", cluster.read_log(2).splitlines()[-1][:300])
    balances = {"latest": restore_balance(cluster, "latest")}

    cluster.run_command("submit", 0)
    restored_op = cluster.get_status()["commit"]
    cluster.run_command("submit", 0)
    cluster.take_checkpoint()
    time.sleep(1)
    print("balance of the running cluster:", cluster.read_from(0))
    for arguments in ("create", "-r", 0), ("verify",), ("list",):
        print(cluster.run_command("backup", *arguments, join_path("backups"), check=False).text)
    balances["to_op"] = restore_balance(cluster, "to_op", "--to-op", restored_op)
    if set(balances.values()) - {"100", None}:
        raise ProductFault(f"the restored balances are {balances}")
    return f"the restored balances are {balances}"


run_test(check_restores, "the balance 100 or a refusal")
