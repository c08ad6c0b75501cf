"""After an upgrade from release 0.2.0, a correct replica loads a checkpoint with the replies before an oversized one.

The untyped snapshot writes only chunks. No replica may count as diverged. CONTROL=1 makes the large reply 7 MB.
transfer: replica 2 gets that checkpoint from its peers after its disk is replaced.
restart: replica 2 loads its own.
backup: all replicas of a cluster from a backup load it.
Needs reply_services.rs, also as built with release 0.2.0.
"""

import os
import shutil
import signal
import subprocess
import time

from fixture import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    check_cases,
    find_base_port,
    join_path,
    processes,
    run_test,
)

NEW_PROGRAM = os.path.join(os.environ["EXAMPLE_DIR"], "reply_services")
OLD_PROGRAM = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "reply_services")


def check_replicas(case):
    os.environ["EXTRA_TOML"] = "log_retention_mib = 0\nsegment_size_mib = 4"
    cluster = Cluster(case, OLD_PROGRAM).create_files(3)
    cluster.start_replicas(range(3)).wait_until_ready()
    cluster.stop_replicas(range(3), signal.SIGTERM)
    cluster.program = NEW_PROGRAM
    cluster.start_replicas(range(3)).wait_until_ready()
    client = subprocess.Popen(
        [NEW_PROGRAM, "pipeline", "10", "7000000" if IS_CONTROL else "9000000"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=cluster.environment,
    )
    processes.append(client)
    print("the client gets", client.stdout.readline().strip())
    # These requests trim the log, so that an erased replica needs a state transfer.
    for _ in range(12):
        cluster.run_command("pipeline", *["x" * 100_000] * 10)
    for _ in range(3):
        cluster.take_checkpoint()
    if case == "backup":
        cluster.run_command("backup", "create", join_path(f"{case}-repository"), "--replica", 0)
        cluster.delete_files()
        cluster = Cluster(f"{case}-restored", NEW_PROGRAM)
        arguments = ["restore", join_path(f"{case}-repository"), cluster.directory]
        cluster.run_command(*arguments, "--replica-count", 3, "--base-port", find_base_port(3))
        cluster.start_replicas(range(3))
    else:
        cluster.stop_replicas([2], signal.SIGTERM)
        if case == "transfer":
            shutil.rmtree(cluster.get_data_directory(2))
            os.mkdir(cluster.get_data_directory(2))
        cluster.start_replica(2)
    time.sleep(6)
    counts = [cluster.read_from(replica, VSRLOG_TIMEOUT_MS="10000") for replica in range(3)]
    cluster.print_status()
    log_lines = [line for replica in range(3) for line in cluster.read_log(replica).splitlines()]
    reports = [line for line in log_lines if "diverge" in line or "determinis" in line]
    print(*reports[-4:], sep="\n")
    cluster.delete_files()
    if counts != ["122"] * 3 or reports:
        raise ProductFault(f"the replicas answer {counts}, and log {len(reports)} divergences")
    return f"the replicas answer {counts}"


run_test(
    lambda: check_cases(check_replicas, ["transfer", "restart", "backup"]),
    "three equal answers",
)
