"""On XFS, a ledger whose disks fill must keep answering reads, and must accept `delete-history`.

Steps, with default settings and REPLICA_COUNT (3) replicas, each on 400 MiB of XFS (ext4 with CONTROL=1):
1. Create 8,000 accounts and 2.4 million transfers.
2. Create accounts with random ids until a request has no reply for 8 s.
3. Run `balance`, and `delete-history --shorten-id-window` for all transfers.
Expected: both commands succeed, and within 40 s every replica is ready and a transfer commits.
Requires root, loop devices, mkfs.xfs, and about 1.5 GiB of memory per replica.
"""

import os

from ledger_load import BATCH_SIZE, connect_client, create_accounts, create_transfers
from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test

import vsrlog


def check_full_disks():
    replica_count, file_system = (
        int(os.environ.get("REPLICA_COUNT", 3)),
        "ext4" if IS_CONTROL else "xfs",
    )
    with Cluster("fernhollow", replica_count, 24100, file_system, 400) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        with connect_client(cluster, 8) as client:
            create_accounts(client)
            for _ in range(300):
                create_transfers(client)
            try:
                for batch_count in range(3000):  # noqa: B007
                    last_op = create_accounts(client, has_random_ids=True)
                raise RuntimeError("the disks did not fill")
            except vsrlog.Error as error:
                log_message(f"after {batch_count * BATCH_SIZE} accounts: {error}")
        failures = []
        for command in (
            ["balance", 1],
            ["delete-history", "--before-op", last_op, "--shorten-id-window"],
        ):
            exit_code, output = cluster.run_command(*command, "--timeout-ms", 20000)
            log_message(command[0], "exited with", exit_code, output.replace("\n", " | "))
            failures += [command[0]] * bool(exit_code)
        if failures:
            raise ProductFault(f"these commands failed: {failures}")
        cluster.wait_until_ready(40, ProductFault)
        create_transfers(connect_client(cluster))


run_test(check_full_disks)
