"""A statement from T fails after a `delete-history --before-time T` that finds nothing more to delete, if log time was once ahead.

An earlier deletion by op has removed exactly the transfers before T. With CONTROL=1, the clocks are never wrong.
"""

import time

from holds_support import IS_CONTROL, STORAGE_SETTINGS, Cluster, report_failure, run_reproduction


def main():
    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    for account_id in (1, 2):
        cluster.run_checked("create-account", account_id)

    def commit_transfer(amount):
        output = cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", amount)
        return int(output.split()[-1])

    cluster.move_time(0 if IS_CONTROL else 365 * 86_400)
    commit_transfer(1)
    cluster.move_time(0)
    commit_transfer(10)
    time.sleep(0.5)
    cutoff_ns = time.time_ns()
    time.sleep(0.5)
    cluster.run_checked("delete-history", "--before-op", commit_transfer(100))
    cluster.run_checked("delete-history", "--before-time", cutoff_ns)
    result = cluster.run_command("statement", 2, "--from-time", cutoff_ns, "--csv")
    message = (
        f"expected a statement from the time of the deletion; got {result.stdout + result.stderr!r}"
    )
    if result.returncode:
        report_failure(message)
    return message


run_reproduction(main)
