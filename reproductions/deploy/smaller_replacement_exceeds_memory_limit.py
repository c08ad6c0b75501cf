"""A replacement with the documented memory must catch up, although its peers have more memory.

1. Three ledger replicas without a memory limit commit TRANSFER_COUNT transfers, less than one checkpoint interval.
2. The machine of replica 2 is lost. Its replacement has a control group with the memory that docs/ledger.md requires.
3. The script restarts the replacement after each exit, as a supervisor does.

Expected: it becomes ready, and does not exit. With CONTROL=1, all replicas have that limit from the start.
Requires root, the version 1 memory controller, and 3 GB of disk under $TMPDIR, which must not be tmpfs.
"""

import os
import shutil
import time

import numpy
import support

from vsrlog import ledger

ACCOUNT_COUNT = BATCH_SIZE = 8000
TRANSFER_COUNT = int(os.environ.get("TRANSFER_COUNT", 14_000_000))
LIMIT_BYTES = (768 << 20) + 128 * ACCOUNT_COUNT
START_COUNT = 3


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

    def has_exited_or_is_ready():
        text = cluster.run_command("status", check=False).text
        return cluster.replicas[2].poll() or "3 of 3 replicas are ready" in text

    exit_codes = []
    while len(exit_codes) < START_COUNT:
        cluster.start_replica(2)
        start_time = time.monotonic()
        support.wait_until(has_exited_or_is_ready, 90, "replica 2 is not ready")
        exit_code = support.wait_until(cluster.replicas[2].poll, 10)
        print(f"exit code {exit_code} after {time.monotonic() - start_time:.0f} s")
        if not exit_code:
            break
        exit_codes.append(exit_code)
    cluster.run_command("status", check=False, echo=True)
    if exit_codes:
        raise support.ProductFault(f"the replacement has exited with {exit_codes}")


support.run_test(run_scenario)
