"""After `delete-history --before-time T`, a statement from T and a trial balance at T fail, if log time was once ahead.

One transfer executes while the clocks are a year ahead. The operator corrects them, runs `reset-time`, and deletes that transfer
by op. Later, a deletion by time keeps all transfers from T on. With CONTROL=1, the clocks are never wrong.
"""

import time

from holds_support import IS_CONTROL, STORAGE_SETTINGS, Cluster, report_failure, run_reproduction


def main():
    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    for account_id in (1, 2):
        cluster.run_checked("create-account", account_id)

    def commit_transfer(amount):
        return int(
            cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", amount).split()[-1]
        )

    cluster.move_time(0 if IS_CONTROL else 365 * 86_400)
    commit_transfer(1)
    cluster.move_time(0)
    cluster.run_checked("delete-history", "--before-op", commit_transfer(10))
    time.sleep(0.5)
    cutoff_ns = time.time_ns()
    time.sleep(0.5)
    commit_transfer(100)
    commands = [
        ("statement", 2, "--from-time", cutoff_ns, "--csv"),
        ("trial-balance", "--at-time", cutoff_ns, "--csv"),
    ]
    expected_outputs = [cluster.run_checked(*command) for command in commands]
    cluster.run_checked("delete-history", "--before-time", cutoff_ns)
    results = [cluster.run_command(*command) for command in commands]
    message = (
        "expected the same statement from T and trial balance at T after deleting the history before T; got the exit codes "
        f"{[result.returncode for result in results]} and the errors {[result.stderr.strip() for result in results]}"
    )
    if [result.stdout for result in results] != expected_outputs:
        report_failure(message)
    return message


run_reproduction(main)
