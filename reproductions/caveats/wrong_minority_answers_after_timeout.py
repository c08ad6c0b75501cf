"""One replica of three computes a wrong balance, and saves two checkpoints while its peers' disks delay their first.

All three are killed. Replicas 0 and 1 restart with the correct logic and the unchanged executable. No replica may answer
with the minority's balance. CONTROL=1 restarts replica 2 too. Needs caveats_services.rs.
"""

import os
import time

from fixture import IS_CONTROL, ProductFault, create_service, run_test, wait_until


def check_balances():
    cluster = create_service("balance").create_files(3)
    cluster.start_replica(0, FEE="7")
    for replica in 1, 2:
        cluster.start_with_faulty_disk(replica)
    cluster.wait_until_ready()
    cluster.move_primary(0)
    cluster.set_disk_fault([1, 2], "slow_chunks")
    checkpoint_count = int(os.environ.get("CHECKPOINT_COUNT", 2))
    for _ in range(checkpoint_count):
        previous_op = cluster.get_checkpoint_op(0)
        cluster.run_command("submit", 100)
        wait_until(lambda: cluster.get_checkpoint_op(0) > previous_op, 15)
    cluster.print_status()
    cluster.stop_replicas(range(3))
    cluster.start_replicas(range(3 if IS_CONTROL else 2)).is_serving(15)
    time.sleep(15)
    cluster.print_status()
    balances = [cluster.read_from(replica) for replica in range(3)]
    print("replica 1:", *[line[:300] for line in cluster.read_log(1).splitlines()[-6:]], sep="\n")
    if set(balances) - {str(100 * checkpoint_count), None}:
        raise ProductFault(f"the balances are {balances} instead of {100 * checkpoint_count}")
    return f"the balances are {balances}"


run_test(check_balances, "the majority's balance or a refusal")
