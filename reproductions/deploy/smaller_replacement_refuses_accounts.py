"""A replacement with more than the documented memory must not make the ledger refuse new accounts.

1. Three ledger replicas without a memory limit commit TRANSFER_COUNT transfers between 8,000 accounts.
2. The machine of replica 2 is lost. Its replacement has a control group with MEMORY_LIMIT_MIB.
3. Once it is ready, a client creates one account, and repeats that for up to 30 s.

Expected: the account is created. With CONTROL=1, all replicas have that limit from the start.
Requires root, the version 1 memory controller, and 3 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import os
import shutil
import signal

import numpy
import support

from vsrlog import ledger

ACCOUNT_COUNT = BATCH_SIZE = 8000
TRANSFER_COUNT = int(os.environ.get("TRANSFER_COUNT", 7_000_000))
LIMIT_BYTES = int(os.environ.get("MEMORY_LIMIT_MIB", 800)) << 20


def limit_memory(cluster, replica):
    settings = {"memory.limit_in_bytes": LIMIT_BYTES}
    _, cluster.prefixes[replica] = support.create_cgroup("memory", f"replica-{replica}", settings)


def commit_transfers(cluster):
    accounts = numpy.zeros(ACCOUNT_COUNT, ledger.ACCOUNT_DTYPE)
    accounts["id_low"], accounts["ledger"] = numpy.arange(1, ACCOUNT_COUNT + 1), 1
    transfers = numpy.zeros(BATCH_SIZE, ledger.TRANSFER_DTYPE)
    transfers["debit_account_id_low"] = numpy.random.randint(1, 4000, BATCH_SIZE)
    transfers["credit_account_id_low"] = numpy.random.randint(4000, 8000, BATCH_SIZE)
    transfers["amount"], transfers["ledger"] = numpy.random.randint(1, 10_000, BATCH_SIZE), 1
    with ledger.LedgerClient.connect(cluster.config_path) as client:
        client.create_accounts(accounts)
        for _ in range(TRANSFER_COUNT // BATCH_SIZE):
            ledger.assign_transfer_ids(transfers)
            if any(client.create_transfers(transfers).data):
                raise support.SetupError("a transfer was declined")


def run_scenario():
    cluster = support.Cluster("--replica-count", 3, program="fernhollow")
    for replica in range(3) if support.IS_CONTROL else []:
        limit_memory(cluster, replica)
    cluster.start_replicas(range(3))
    commit_transfers(cluster)
    cluster.stop_replicas([2])
    shutil.rmtree(os.path.join(cluster.directory, "replica-2"))
    if not support.IS_CONTROL:
        limit_memory(cluster, 2)
    cluster.start_replicas([2], timeout_s=90)

    def create_account():
        return cluster.run_command("create-account", ACCOUNT_COUNT + 1, check=False)

    support.wait_until(lambda: create_account().returncode == 0, 30, interval_s=1)
    result = create_account()
    if cluster.replicas[2].poll():
        raise support.SetupError(f"replica 2 has exited with {cluster.replicas[2].poll()}")
    if result.returncode:
        cluster.run_command("status", check=False, echo=True)
        cluster.stop_replicas([2], signal.SIGTERM)
        cluster.start_replicas([2])
        print("after a restart of replica 2:", create_account().text)
        raise support.ProductFault(result.text)


support.run_test(run_scenario)
