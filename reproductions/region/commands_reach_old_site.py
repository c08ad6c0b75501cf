"""After a failover, an operator's commands must not act on the partitioned old site.

The operator is near the old site, and reaches both sites. A change of the membership is refused
with the advice to detach the far region. That command then lets the old site pay a balance again,
although `max_lag_ops` is 0. With CONTROL=1, the operator is near the new site instead.
"""

import sys

from two_sites import IS_CONTROL, print_event, run_cluster

OPERATOR_NODE = 7 if IS_CONTROL else 6
OLD_CLIENT_NODE = 8

with run_cluster() as cluster:

    def run_and_print(command, node=OPERATOR_NODE):
        result = cluster.run_command(*command.split(), node=node, check=False)
        print_event(f"$ {command}\n{result.output}")
        return result

    cluster.attach_site(1, 0)
    for account in ["1", "2 --debits-must-not-exceed-credits", "3", "4"]:
        cluster.run_command("create-account", *account.split(), "--ledger=1")
    cluster.run_command("transfer", "--from=1", "--to=2", "--amount=100")
    # The client of the old site shares that site's partition.
    old_site = {0, 1, 2, OLD_CLIENT_NODE}
    cluster.cut_links(lambda a, b: not {a, b} & {6, 7} and (a in old_site) != (b in old_site))
    cluster.repeat_command("failover", node=OPERATOR_NODE)
    run_and_print("transfer --from=2 --to=3 --amount=100").check_returncode()
    if "detach it first" in run_and_print("member set-rollback-tolerance 1").output:
        run_and_print("far-region detach")
    result = run_and_print(
        "transfer --from=2 --to=4 --amount=100 --timeout-ms=3000", OLD_CLIENT_NODE
    )
    print("FAIL: both sites have paid one balance" if result.returncode == 0 else "PASS")
    sys.exit(result.returncode == 0)
