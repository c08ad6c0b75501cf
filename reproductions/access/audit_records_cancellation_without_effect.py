"""The audit log must not report `cancel_import` for a job that has ended, or that does not exist.

With CONTROL=1, no cancellation is sent.
"""

from access_fixture import IS_CONTROL, run_reproduction


def check_cluster(cluster):
    cluster.create_cluster()
    for account_id in (1, 2):
        cluster.run_command("create-account", account_id, check=True)
    with open(path := f"{cluster.root}/payroll.csv", "w") as file:
        file.write("from,to,amount\n1,2,10\n")
    cluster.run_command(
        "import", "transfers", path, "--name", "payroll", "--control-sum", 10, check=True
    )
    if not IS_CONTROL:
        cluster.run_command("import", "cancel", "payroll", check=True)
        assert cluster.run_command("import", "cancel", "unknown").returncode != 0
    event_count = cluster.run_command("audit", check=True).stdout.count("cancel_import")
    if event_count:
        return f"the audit log has {event_count} cancel_import events, expected 0"


run_reproduction(check_cluster)
