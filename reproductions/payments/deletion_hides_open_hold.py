"""After `delete-history`, no read returns the id of an open hold, so it cannot be voided.

With CONTROL=1, the history is not deleted.
"""

import json

from ledger_cluster import IS_CONTROL, run_reproduction


def check_cluster(cluster):
    for account_id in (1, 2):
        cluster.run_command("create-account", account_id).check_returncode()
    transfer = cluster.run_command(
        "transfer", "--from=2", "--to=1", "--amount=60", "--pending", "--json"
    )
    hold = json.loads(transfer.stdout)
    if not IS_CONTROL:
        cluster.run_command("delete-history", "--before-op", hold["op"] + 1).check_returncode()
    is_listed = hold["id"] in cluster.run_command("list-holds", "--json").stdout
    return None if is_listed else f"the hold {hold['id']} is not listed"


run_reproduction(check_cluster, 1)
