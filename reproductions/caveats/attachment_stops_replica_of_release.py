"""In a rolling upgrade, a correct replica of release 0.2.0 loads a checkpoint with the replies before an oversized one.

The untyped snapshot writes only chunks. No replica may count as diverged. CONTROL=1 makes the large reply 7 MB.
transfer: replica 2 runs 0.2.0, and gets that checkpoint from its upgraded peers after its disk is replaced.
rollback: replica 2 is upgraded too, saves that checkpoint, and returns to 0.2.0.
reverse: replica 2 is the only upgraded one, and gets the checkpoint of its peers.
backup: replica 2 of a cluster from a backup of an upgraded replica runs 0.2.0.
backup_upgraded: no replica of that cluster does.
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

    def restart_replica(replica, program, is_erased=False):
        cluster.stop_replicas([replica], signal.SIGTERM)
        if is_erased:
            shutil.rmtree(cluster.get_data_directory(replica))
            os.mkdir(cluster.get_data_directory(replica))
        cluster.program = program
        cluster.start_replica(replica)

    for replica in {"transfer": [0, 1], "reverse": [2]}.get(case, range(3)):
        restart_replica(replica, NEW_PROGRAM)
        cluster.wait_until_ready()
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
    if case.startswith("backup"):
        cluster.run_command("backup", "create", join_path(f"{case}-repository"), "--replica", 0)
        cluster.delete_files()
        cluster = Cluster(f"{case}-restored", NEW_PROGRAM)
        arguments = ["restore", join_path(f"{case}-repository"), cluster.directory]
        cluster.run_command(*arguments, "--replica-count", 3, "--base-port", find_base_port(3))
        cluster.start_replicas([0, 1])
        cluster.program = OLD_PROGRAM if case == "backup" else NEW_PROGRAM
        cluster.start_replica(2)
    else:
        restart_replica(2, NEW_PROGRAM if case == "reverse" else OLD_PROGRAM, case != "rollback")
    time.sleep(6)
    counts = [cluster.read_from(replica, VSRLOG_TIMEOUT_MS="10000") for replica in range(3)]
    cluster.program = NEW_PROGRAM
    cluster.print_status()
    log_lines = [line for replica in range(3) for line in cluster.read_log(replica).splitlines()]
    reports = [line for line in log_lines if "diverge" in line or "determinis" in line]
    print(*reports[-4:], sep="\n")
    cluster.delete_files()
    if counts != ["122"] * 3 or reports:
        raise ProductFault(f"the replicas answer {counts}, and log {len(reports)} divergences")
    return f"the replicas answer {counts}"


run_test(
    lambda: check_cases(
        check_replicas, ["transfer", "rollback", "reverse", "backup", "backup_upgraded"]
    ),
    "three equal answers",
)
