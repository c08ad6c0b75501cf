"""After an orderly shutdown, a majority that includes a lagging replica never answers with a changed executable.

Replica 1 stops, two checkpoints follow, and the others stop, all by SIGTERM. A majority with replica 1 then starts with
an executable that has the same logic and encoding.
five_voters: replicas 0 to 2 of 5 start with a rebuild.
previous_release: the same three start after an upgrade from release 0.2.0.
CONTROL=1 restarts with the unchanged executable. Needs caveats_services.rs.
"""

import os
import signal

from fixture import IS_CONTROL, ProductFault, check_cases, create_service, run_test


def check_start(case):
    cluster, replica_count = create_service("balance", case), 5
    program = cluster.program
    if case == "previous_release":
        cluster.program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    cluster.create_files(replica_count).start_replicas(range(replica_count)).wait_until_ready()
    cluster.run_command("submit", 100)
    cluster.stop_replicas([1], signal.SIGTERM)
    for _ in range(2):
        cluster.run_command("submit", 100)
        cluster.take_checkpoint()
    cluster.stop_replicas(cluster.replicas, signal.SIGTERM)
    if not IS_CONTROL:
        cluster.program = program
    for replica in range(replica_count // 2 + 1):
        (cluster.start_replica if IS_CONTROL else cluster.start_other_build)(replica)
    balance = cluster.read_from(0, VSRLOG_TIMEOUT_MS="45000")
    cluster.print_status()
    cluster.delete_files()
    if balance != "300":
        raise ProductFault(f"replica 0 answers {balance}")
    return f"the balance is {balance}"


run_test(
    lambda: check_cases(check_start, ["five_voters", "previous_release"]), "answers from a majority"
)
