"""A voter with a replaced disk counts as unchanged, which lets a changed executable rewrite confirmed state.

Three voters. Replica 0 gets the build with FEE=7 while the cluster is idle, and goes down. The others confirm 100
deposits and are killed, and replica 1 loses its disk. All start with the new build. CONTROL=1 keeps that disk.
Needs caveats_services.rs.
"""

import os
import shutil
import signal
import subprocess
import time

from fixture import IS_CONTROL, ProductFault, create_service, processes, run_test


def check_balance():
    cluster = create_service("balance").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    for replica in [0]:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_other_build(replica, FEE="7")
        cluster.wait_until_ready()
    cluster.stop_replicas([0])
    client = subprocess.Popen(
        [cluster.program, "submit", *["100"] * 5000],
        env=cluster.environment,
        stdout=subprocess.PIPE,
    )
    processes.append(client)
    confirmed_balance = 100 * sum(bool(client.stdout.readline()) for _ in range(100))
    cluster.stop_replicas([1, 2])
    client.kill()
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(1))
        os.mkdir(cluster.get_data_directory(1))
    for replica in range(3):
        cluster.start_other_build(replica, FEE="7")
    time.sleep(3)
    balances = [cluster.read_from(replica) for replica in range(3)]
    cluster.print_status()
    result = f"the confirmed balance {confirmed_balance} is now {balances}"
    if any(balance and int(balance) < confirmed_balance for balance in balances):
        raise ProductFault(result)
    return result


run_test(check_balance, "the confirmed balance or a refusal")
