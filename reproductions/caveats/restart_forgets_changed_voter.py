"""break-replay-7 remains if the waiting replicas are restarted, and the changed voter starts last.

As replaced_disk_rewrites_state.py: replica 0 gets the build with FEE=7 while idle and goes down, the others confirm two
deposits, save checkpoints and are killed, and replica 1 loses its disk. All start with the new build, and none answers. The operator
restarts them, and replica 2 starts 3 s after the others. CONTROL=1 starts replica 2 first. Needs caveats_services.rs.
"""

import os
import shutil
import signal
import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test


def check_balance():
    cluster = create_service("balance").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.stop_replicas([0], signal.SIGTERM)
    cluster.start_other_build(0, FEE="7")
    cluster.wait_until_ready().stop_replicas([0])
    confirmed_balance = 200
    for _ in range(2):
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
    cluster.stop_replicas([1, 2])
    shutil.rmtree(cluster.get_data_directory(1))
    os.mkdir(cluster.get_data_directory(1))
    for replica in range(3):
        cluster.start_other_build(replica, FEE="7")
    time.sleep(4)
    cluster.print_status()
    cluster.stop_replicas(range(3), signal.Signals[os.environ.get("STOP_SIGNAL", "SIGKILL")])
    for replicas in ([2], [0, 1]) if IS_CONTROL else ([0, 1], [2]):
        for replica in replicas:
            cluster.start_other_build(replica, FEE="7")
        time.sleep(3)
    balances = [cluster.read_from(replica, VSRLOG_TIMEOUT_MS="2000") for replica in range(3)]
    cluster.print_status()
    result = f"the confirmed balance {confirmed_balance} is now {balances}"
    if any(balance and int(balance) < confirmed_balance for balance in balances):
        raise ProductFault(result)
    return result


run_test(check_balance, "the confirmed balance or a refusal")
