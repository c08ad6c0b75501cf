"""A statement that continues after a rollback of all disks must fail, or have true rows and totals.

1. Account 1 pays 1 and 2. All disks are copied. It pays 100 and 200. The first row of a newest-first statement is read.
2. All disks are rolled back, and it pays 3 to 7. The statement continues with its cursor.

Expected: an error, or totals that equal those of a new statement. CONTROL=1 restarts the replicas without the rollback.
"""

import signal

from log_cluster import (
    FERNHOLLOW,
    IS_CONTROL,
    Cluster,
    copy_disks,
    roll_back_disks,
    run_reproduction,
)

import vsrlog
from vsrlog.ledger import LedgerClient


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()

    def create_transfers(*amounts):
        for amount in amounts:
            cluster.run_command("transfer", "--from=1", "--to=2", f"--amount={amount}")

    def list_rows(page):
        return [(row.exported.transfer.amount, row.totals.debits) for row in page.rows]

    cluster.run_command("create-account", 1)
    cluster.run_command("create-account", 2)
    create_transfers(1, 2)
    copy_disks(cluster)
    create_transfers(100, 200)
    client = LedgerClient.connect(cluster.config_path)
    cursor = client.get_statement(1, newest_first=True, limit=1).cursor
    if IS_CONTROL:
        cluster.stop_replicas(signal.SIGKILL)
        cluster.start_replicas()
    else:
        roll_back_disks(cluster)
    create_transfers(*range(3, 8))
    expected = list_rows(client.get_statement(1, newest_first=True))
    try:
        actual = list_rows(client.continue_statement(cursor))
    except (vsrlog.RolledBackError, vsrlog.LostHistoryError) as error:
        return True, str(error)
    return set(actual) <= set(
        expected
    ), f"(amount, debits) after the cursor: {actual}; in the ledger: {expected}"


run_reproduction(check_behavior)
