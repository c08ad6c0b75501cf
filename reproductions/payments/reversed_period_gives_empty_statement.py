"""If --from-time is after --to-time, `statement` prints no row and exits with 0.

With CONTROL=1, the times are in order.
"""

import time

from ledger_cluster import IS_CONTROL, run_reproduction


def check_cluster(cluster):
    for account_id in (1, 2):
        cluster.run_command("create-account", account_id).check_returncode()
    start_ns = time.time_ns()
    cluster.run_command("transfer", "--from=1", "--to=2", "--amount=5").check_returncode()
    from_ns, to_ns = sorted([start_ns, time.time_ns()], reverse=not IS_CONTROL)
    statement = cluster.run_command(
        "statement", 2, "--json", "--from-time", from_ns, "--to-time", to_ns
    )
    is_silent = statement.returncode == 0 and not statement.stdout + statement.stderr
    return "the statement is empty, and no error is reported" if is_silent else None


run_reproduction(check_cluster, 1)
