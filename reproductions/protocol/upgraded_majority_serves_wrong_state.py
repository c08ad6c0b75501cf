"""A restore omits a cache of paid ids. Two of three replicas restart in turn with another executable.

No replica may serve a state that has a payment twice.
CONTROL=1 keeps the executable. Needs divergence_services.rs.
"""

import shutil
import signal

from support import IS_CONTROL, Cluster, ProductFault, join_path, run_test, wait_until


def check_repetition() -> None:
    cluster = Cluster(program="divergence_services", SERVICE="payments").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", 42)
    cluster.take_checkpoint()
    if not IS_CONTROL:
        cluster.program = shutil.copy(cluster.program, join_path("new_program"))
        with open(cluster.program, "ab") as file:
            file.write(b"\0")
    for replica in 0, 1:
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replicas([replica]).wait_until_ready()
    cluster.run_command("submit", 42, check=False)
    wait_until(lambda: all(status["divergence"] for status in cluster.list_statuses()), 10)
    paid_ids = [cluster.read_from(replica) for replica in range(3)]
    if "[42,42]" in paid_ids or not cluster.is_running(2):
        raise ProductFault(f"the paid ids by replica are {paid_ids}")


run_test(check_repetition)
