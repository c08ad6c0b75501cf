"""Standbys that were upgraded first, as documented, let a changed executable rewrite what the voter has confirmed.

One voter and two standbys. The standbys get the build with FEE=7 while the cluster is idle. The voter confirms 100
deposits, all are killed, and all start with the new build. CONTROL=1 does not upgrade the standbys first.
Needs caveats_services.rs.
"""

import signal
import subprocess
import time

from fixture import IS_CONTROL, ProductFault, create_service, processes, run_test


def check_balance():
    cluster = create_service("balance").create_files(1)
    cluster.start_replicas([0]).wait_until_ready()
    standbys = [cluster.add_member(zone, "--standby") for zone in (1, 2)]
    for replica in () if IS_CONTROL else standbys:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_other_build(replica, FEE="7")
        cluster.wait_until_ready()
    client = subprocess.Popen(
        [cluster.program, "submit", *["100"] * 5000],
        env=cluster.environment,
        stdout=subprocess.PIPE,
    )
    processes.append(client)
    confirmed_balance = 100 * sum(bool(client.stdout.readline()) for _ in range(100))
    cluster.stop_replicas(range(3))
    client.kill()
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
