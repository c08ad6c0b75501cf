"""`delete-history --before-op N+1` must keep `balance --at-op N`, also if N is the op of a restore.

It needs the `vsrlog` wheel. No fault.

1. A ledger with one replica executes a transfer at op N.
2. It is backed up and restored to op N (left out with CONTROL=1).
3. It executes another transfer, and `delete-history --before-op N+1` runs.

Expected: `balance --at-op N` gives the totals after the first transfer, which are the opening balances of the kept history.
"""

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    join_path,
    run_program,
    run_test,
)

from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id


def submit_transfer(cluster):
    with LedgerClient.connect(cluster.config_path) as client:
        client.create_accounts([Account(id=1, ledger=1), Account(id=2, ledger=1)])
        return client.create_transfers([Transfer(generate_transfer_id(), 1, 2, amount=5, ledger=1)])


def test():
    cluster = Cluster("cluster", "fernhollow").create(1, get_base_port(25430)).start_replicas([0])
    op = submit_transfer(cluster).op
    if not IS_CONTROL:
        cluster.run_command("backup", "create", join_path("backups"), "--replica", 0)
        cluster.stop_replicas()
        cluster = Cluster("restored", "fernhollow")
        run_program("fernhollow", "restore", join_path("backups"), cluster.directory, "--to-op", op)
        cluster.start_replicas([0])
    timestamp_ns = submit_transfer(cluster).timestamp_ns
    cluster.run_command("delete-history", "--before-op", op + 1, echo=True)
    cluster.run_command("export", "--from-time", timestamp_ns, check=False, echo=True)
    if cluster.run_command("balance", 2, "--at-op", op, check=False, echo=True).returncode:
        raise ProductFault(f"the balance at op {op} is gone")


run_test(test)
