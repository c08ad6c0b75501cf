"""A restored cluster must refuse to replay requests with an executable that has never executed them.

Two replicas get a second build of the application with release 0.2.0, whose heartbeats name no executable. The third
returns with the current release, and is backed up while it waits for their checkpoint, whose writes are delayed.
CONTROL=1 waits until it is ready. Needs caveats_services.rs.
"""

import os
import shutil
import signal

from fixture import (
    IS_CONTROL,
    ProductFault,
    create_service,
    find_base_port,
    join_path,
    run_test,
    wait_until,
)

EXPECTED_BALANCE = "193"


def check_restored_balance() -> str:
    cluster = create_service("balance")
    new_program = cluster.program
    old_program = os.path.join(os.environ["RELEASES_DIR"], "e037aad9", "caveats_services")
    cluster.program = old_program
    cluster.create_files(3).start_replicas(range(3)).wait_until_ready()
    cluster.run_command("submit", 100, VSRLOG_TIMEOUT_MS="60000")
    cluster.run_command("checkpoint", VSRLOG_TIMEOUT_MS="60000")
    cluster.stop_replicas(range(3), signal.SIGTERM)

    cluster.program = shutil.copy(old_program, join_path("other_build"))
    with open(cluster.program, "ab") as file:
        file.write(b"\0")
    for replica in 0, 1:
        cluster.start_with_faulty_disk(replica, FEE="7")
    if not wait_until(lambda: cluster.read_from(0) == cluster.read_from(1) == "100", 60):
        return "the trigger was missed: the two upgraded replicas wait for the third"
    if not IS_CONTROL:
        cluster.set_disk_fault([0, 1], "slow_chunks")
    if cluster.run_command("submit", 100, check=False, VSRLOG_TIMEOUT_MS="40000").returncode != 0:
        return "the trigger was missed: the request was not acknowledged"
    cluster.program = new_program
    cluster.start_replica(2, FEE="7")
    if IS_CONTROL:
        cluster.wait_until_ready()

    def has_fetched_request() -> bool:
        commit_ops = [status["commit"] for status in cluster.list_statuses()]
        return len(commit_ops) == 3 and len(set(commit_ops)) == 1

    if not wait_until(has_fetched_request, 40):
        return "the trigger was missed: replica 2 has not fetched the request"
    cluster.print_status()
    result = cluster.run_command("backup", "create", join_path("backup"), "-r", 2, check=False)
    print(result.text)
    if result.returncode != 0:
        return "the backup fails"
    cluster.stop_replicas(range(3))

    restored = create_service("balance", "restored")
    arguments = ["restore", join_path("backup"), restored.directory, "--replica-count", 1]
    print(restored.run_command(*arguments, "--base-port", find_base_port(1)).text)
    restored.program = old_program
    restored.start_replica(0)
    balance = restored.read_from(0, VSRLOG_TIMEOUT_MS="20000")
    print(restored.read_log(0))
    if balance not in (EXPECTED_BALANCE, None):
        raise ProductFault(f"the first build answers {balance}")
    return f"the first build answers {balance or 'no read'}"


run_test(check_restored_balance, f"the acknowledged balance {EXPECTED_BALANCE} or a refusal")
