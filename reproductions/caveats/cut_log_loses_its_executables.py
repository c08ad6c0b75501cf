"""After `restore --to-op`, another executable must not replay a request whose `Digest` entry was cut off.

Only the restored superblocks name the executable of that request. Each case creates a directory without that record:
erase and add give the refusing cluster an empty directory, backup restores a backup of it, and force runs
`force-new-cluster`. CONTROL=1 restores one op more, which is the `Digest` entry. Needs caveats_services.rs.
"""

import json
import os
import shutil
import subprocess

from fixture import (
    IS_CONTROL,
    ProductFault,
    check_cases,
    create_service,
    find_base_port,
    join_path,
    processes,
    run_test,
    wait_until,
)


def submit_and_back_up(cluster, location):
    commit = cluster.get_status()["commit"]
    cluster.run_command("submit", 100)
    wait_until(lambda: cluster.get_checkpoint_op(0) > commit, 30, "no checkpoint")
    cluster.run_command("backup", "create", location, "--replica", 0)


def restore_cluster(name, location, *arguments):
    cluster = create_service("balance", name)
    layout = ("--replica-count", 3, "--base-port", find_base_port(3))
    cluster.run_command("restore", location, cluster.directory, *layout, *arguments)
    return cluster


def start_changed_build(cluster, replicas=range(3)):
    for replica in replicas:
        cluster.start_other_build(replica, FEE="7")


def check_balance(case):
    source, location = create_service("balance", f"{case}-source"), join_path(f"{case}-backups")
    source.create_files(1).start_replicas([0]).wait_until_ready()
    for _ in range(2):
        submit_and_back_up(source, location)
    source.stop_replicas([0])
    lines = source.run_command("inspect", "--replica", 0, "--entries").stdout.splitlines()
    op = max(entry["op"] for entry in map(json.loads, lines) if entry["kind"] == "Request")

    cluster = restore_cluster(f"{case}-restored", location, "--to-op", op + IS_CONTROL)
    start_changed_build(cluster)
    if balance := cluster.read_from(0, VSRLOG_TIMEOUT_MS="3000"):
        raise ProductFault(f"the restored cluster answers {balance}")
    if case == "erase":
        replica = (cluster.find_primary() + 1) % 3
        cluster.stop_replicas([replica])
        shutil.rmtree(cluster.get_data_directory(replica))
        os.mkdir(cluster.get_data_directory(replica))
        start_changed_build(cluster, [replica])
    elif case == "add":
        address = f"127.0.0.1:{find_base_port(1)}"
        command = [cluster.program, "member", "add", address, "--zone", "0", "--standby"]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, env=cluster.environment)
        processes.append(process)
        start_changed_build(cluster, [int(process.stdout.readline().split()[1])])
    elif case == "backup":
        cluster.run_command("backup", "create", join_path("second-backups"), "--replica", 0)
        cluster.stop_replicas(range(3))
        cluster = restore_cluster("restored-again", join_path("second-backups"))
        start_changed_build(cluster)
    else:
        cluster.stop_replicas(range(3))
        options = [f"--data-directory={cluster.get_data_directory(index)}" for index in range(3)]
        forced = create_service("balance", "forced")
        cluster.run_command("force-new-cluster", forced.directory, *options, "--timeout-ms", 500)
        cluster = forced
        start_changed_build(cluster)
    balance = cluster.read_from(0, VSRLOG_TIMEOUT_MS="6000")
    for process in processes:
        process.kill()
    cluster.delete_files()
    if balance not in (None, "200"):
        raise ProductFault(f"the balance is {balance}")
    return "the changed build is refused"


run_test(
    lambda: check_cases(check_balance, ["erase", "add", "backup", "force"]),
    "a refusal or the balance 200",
)
