"""With the removed key accepted_executable_op in the configuration, a second start after an upgrade never answers.

As new_field_with_lagging_replica_hangs.py, where replica 0 answers after 10 s and replica 1 stays unready. The operator
then sets the consent and restarts both. CONTROL=1 restarts them without the consent. Needs added_fields.rs.
"""

import signal

from fixture import IS_CONTROL, Cluster, ProductFault, SetupError, run_test


def check_start():
    cluster = Cluster("cluster", "added_fields", RELEASE="old").create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready().run_command("submit", 1, 1)
    cluster.stop_replicas([1], signal.SIGTERM)
    cluster.run_command("submit", 2, 1)
    cluster.stop_replicas([0, 2], signal.SIGTERM)
    for replica in range(2):
        cluster.start_other_build(replica, RELEASE="state_value")
    if cluster.read_from(0, VSRLOG_TIMEOUT_MS="25000") != "[1, 2]":
        cluster.print_status()
        raise SetupError("replica 0 does not answer after the upgrade")
    cluster.print_status()
    cluster.stop_replicas([0, 1], signal.SIGTERM)
    if not IS_CONTROL:
        with open(cluster.config_path, "a") as file:
            file.write("[protocol]\naccepted_executable_op = 100\n")
    for replica in range(2):
        cluster.start_other_build(replica, RELEASE="state_value")
    answer = cluster.read_from(0, VSRLOG_TIMEOUT_MS="25000")
    cluster.print_status()
    if answer != "[1, 2]":
        print(*[cluster.read_log(replica)[-500:] for replica in (0, 1)], sep="\n")
        raise ProductFault(f"replica 0 answers {answer}")
    return f"replica 0 answers {answer}"


run_test(check_start, "an answer from replica 0")
