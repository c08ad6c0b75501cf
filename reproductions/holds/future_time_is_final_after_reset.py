"""After `reset-time`, a ledger without a later write prints totals for a time that log time has not reached, and they change later.

CONTROL=1 commits one write after the reset.
"""

import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    compose_id,
    report_failure,
    run_reproduction,
)


def main():
    cluster = Cluster(7400, STORAGE_SETTINGS)
    cluster.start_replicas()
    from holds_support import connect_client

    from vsrlog.ledger import Account

    client = connect_client(cluster)
    client.create_accounts([Account(account_id, 1) for account_id in (1, 2)])
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 1), 100)
    cluster.move_time(3600)
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 2), 20)
    cluster.move_time(0)
    if IS_CONTROL:
        client.create_accounts([Account(3, 1)])
    # The caller's clock is 5 s ahead, and the cutoff has passed on it.
    cluster.set_clock_offset(5, ["commands"])
    cutoff_ns = time.time_ns() + 4 * 10**9
    first = cluster.run_command("trial-balance", "--json", "--at-time", cutoff_ns)
    first_rows = cluster.run_command("statement", 2, "--json", "--to-time", cutoff_ns)
    cluster.commit_transfer(compose_id(cluster.get_time_ms(), 3), 7)
    time.sleep(5)
    second = cluster.run_checked("trial-balance", "--json", "--at-time", cutoff_ns)
    later_rows = cluster.run_checked("statement", 2, "--json", "--from-time", cutoff_ns)
    message = (
        f"trial-balance --at-time T first gave {(first.stdout + first.stderr).strip()!r} and then {second.strip()!r}; the statement to T had "
        f"{len(first_rows.stdout.splitlines())} rows (exit code {first_rows.returncode}) and the one from T {len(later_rows.splitlines())}, of 3 transfers"
    )
    if first.returncode == 0 and first.stdout != second:
        report_failure(message)
    return message


run_reproduction(main)
