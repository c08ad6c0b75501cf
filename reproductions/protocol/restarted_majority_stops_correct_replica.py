"""A state has a skipped cache that `PartialEq` ignores. Two of three replicas restart in turn.

A repeated payment must not execute again, and the replica with the correct state must not be the one that stops.
CONTROL=1 leaves out the restarts. Needs divergence_services.rs.
"""

import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test


def check_repetition():
    cluster = Cluster(program="divergence_services", SERVICE="payments").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", 42)
    cluster.take_checkpoint()
    for replica in () if IS_CONTROL else (0, 1):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replicas([replica]).wait_until_ready()
    reply = cluster.run_command("submit", 42, check=False)
    time.sleep(3)
    cluster.print_status()
    paid_ids = [cluster.read_from(replica) for replica in range(3)]
    print(f"reply to the repetition: {reply.text}; paid ids by replica: {paid_ids}")
    if not cluster.is_running(2) and "[42,42]" in paid_ids:
        print("replica 2:", cluster.read_log(2).splitlines()[-1])
        raise ProductFault(
            "the only correct replica stopped, and the others serve the paid ids [42,42]"
        )
    if "[42,42]" in paid_ids or reply.stdout.strip() == "true":
        raise ProductFault(f"the repetition returned {reply.text}, and reads give {paid_ids}")


run_test(check_repetition)
