"""One CSV column has decimal ids and UUIDs, and no option selects one notation.

With CONTROL=1, the account number has 15 digits instead of 16.
"""

from ledger_cluster import IS_CONTROL, run_reproduction


def check_cluster(cluster):
    expected_ids = ["1", "492912345678901" if IS_CONTROL else "4929123456789012"]
    for account_id in expected_ids:
        cluster.run_command("create-account", account_id).check_returncode()
    options = [] if IS_CONTROL else ["--ids=decimal"]
    rows = cluster.run_command("export-accounts", "--csv", *options).stdout.splitlines()[1:]
    ids = sorted(row.split(",")[0] for row in rows)
    return None if ids == expected_ids else f"the exported ids are {ids}"


run_reproduction(check_cluster, 1)
