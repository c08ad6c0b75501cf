"""After an orderly shutdown, a release with another state encoding answers nothing while one of three voters is down.

Replica 1 stops, one request follows, and the others stop, all by SIGTERM. Replicas 0 and 1 start with a release whose
state has a new field. Replica 0 has the final checkpoint and nothing to replay. CONTROL=1 starts all three replicas.
Needs added_fields.rs.
"""

import signal

from fixture import IS_CONTROL, Cluster, ProductFault, run_test


def check_start():
    cluster = Cluster("cluster", "added_fields", RELEASE="old").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", 1, 1)
    cluster.stop_replicas([1], signal.SIGTERM)
    cluster.run_command("submit", 2, 1)
    cluster.stop_replicas([0, 2], signal.SIGTERM)
    for replica in range(3 if IS_CONTROL else 2):
        cluster.start_other_build(replica, RELEASE="state_value")
    answer = cluster.read_from(0, VSRLOG_TIMEOUT_MS="45000")
    cluster.print_status()
    if answer != "[1, 2]":
        print(*[cluster.read_log(replica)[-700:] for replica in (0, 1)], sep="\n")
        raise ProductFault(f"replica 0 answers {answer}")
    return f"replica 0 answers {answer}"


run_test(check_start, "an answer from replica 0")
