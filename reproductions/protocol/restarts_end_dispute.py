"""A restore omits a cache of paid ids, so all replicas but one pay an id twice, and the cluster refuses clients.

The correct replica is then paused, and the others restart in turn. No replica may serve the second payment before `keep-state`.
CONTROL=1 leaves out those last restarts. REPLICA_COUNT selects the cluster's size. Needs divergence_services.rs.
"""

import os
import signal
import time

from support import IS_CONTROL, Cluster, ProductFault, run_test, wait_until

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 3))


def check_dispute() -> None:
    cluster = Cluster(program="divergence_services", SERVICE="payments").create_files(REPLICA_COUNT)
    cluster.start_replicas(range(REPLICA_COUNT)).wait_until_ready()
    cluster.run_command("submit", 42)
    cluster.take_checkpoint()
    *others, senior = range(REPLICA_COUNT)
    for replica in others:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replicas([replica]).wait_until_ready()
    cluster.run_command("submit", 42, check=False)

    def is_disputed() -> bool:
        reasons = [status["wait_reason"] for status in cluster.list_statuses()]
        return reasons == [{"kind": "diverged"}] * REPLICA_COUNT

    wait_until(is_disputed, 60, "trigger missed: not every replica reports the dispute")
    cluster.replicas[senior].send_signal(signal.SIGSTOP)
    for replica in () if IS_CONTROL else others:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replicas([replica])
        time.sleep(2)
    time.sleep(2)
    paid_ids = cluster.read_from(0)
    cluster.replicas[senior].send_signal(signal.SIGCONT)
    time.sleep(3)
    print(f"paid ids: {paid_ids}; the correct replica is running: {cluster.is_running(senior)}")
    if paid_ids == "[42,42]" or not cluster.is_running(senior):
        print(cluster.read_log(senior).splitlines()[-1][:300])
        raise ProductFault(f"the dispute ended without keep-state, and the paid ids are {paid_ids}")


run_test(check_dispute)
