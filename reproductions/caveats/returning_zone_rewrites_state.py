"""Two replicas that were upgraded first, and then were down, accept a replay with changed logic.

Five voters. Replicas 0 and 1 get the build with FEE=7 while the cluster is idle, and their zone goes down. The others
confirm 100 deposits and are killed. All start with the new build, replicas 3 and 4 five seconds later.
CONTROL=1 does not upgrade replicas 0 and 1 first. Needs caveats_services.rs.
"""

import signal
import subprocess
import time

from fixture import IS_CONTROL, ProductFault, create_service, processes, run_test


def check_balance():
    cluster = create_service("balance").create_files(5)
    cluster.start_replicas(range(5)).wait_until_ready()
    for replica in () if IS_CONTROL else (0, 1):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_other_build(replica, FEE="7")
        cluster.wait_until_ready()
    cluster.stop_replicas([0, 1])
    client = subprocess.Popen(
        [cluster.program, "submit", *["100"] * 5000],
        env=cluster.environment,
        stdout=subprocess.PIPE,
    )
    processes.append(client)
    confirmed_balance = 100 * sum(bool(client.stdout.readline()) for _ in range(100))
    cluster.stop_replicas([2, 3, 4])
    client.kill()
    for replica in range(5):
        time.sleep(5 * (replica == 3))
        cluster.start_other_build(replica, FEE="7")
    time.sleep(3)
    balances = [cluster.read_from(replica) for replica in range(5)]
    cluster.print_status()
    result = f"the confirmed balance {confirmed_balance} is now {balances}"
    if any(balance and int(balance) < confirmed_balance for balance in balances):
        raise ProductFault(result)
    return result


run_test(check_balance, "the confirmed balance or a refusal")
