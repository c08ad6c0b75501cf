"""A ledger replica with a full disk must free what `delete-history` has deleted.

Steps, with default settings and three replicas:
1. Submit 2.4 million transfers.
2. Another program fills the disks of replicas 1 and 2, so that requests are refused.
3. Delete that program's file on replica 1 only. The cluster serves again. CONTROL=1 omits this step.
4. Run `delete-history --shorten-id-window` for all transfers, and then submit a request every second.
Expected: within 100 s, replica 2 has freed its history and is ready.
"""

import contextlib
import time

from ledger_load import connect_client, create_accounts, create_transfers
from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

import vsrlog
from vsrlog import ledger


def check_deletion():
    with Cluster("fernhollow", 3, 24110, disk_mib=300) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        with connect_client(cluster) as client:
            create_accounts(client)
            last_op = [create_transfers(client)[0] for _ in range(300)][-1]
        with connect_client(cluster, 12) as client, contextlib.suppress(vsrlog.CallTimeoutError):
            # A replica first shrinks its log, so the program takes the free space before each batch.
            for _ in range(300):
                cluster.fill_disk(1)
                cluster.fill_disk(2)
                last_op = create_transfers(client)[0]
                time.sleep(0.1)
        assert not cluster.get_status()["is_serving"], "expected two full disks"
        if not IS_CONTROL:
            cluster.delete_filler(1)
            assert wait_until(lambda: cluster.get_status()["is_serving"], 30)
        log_message("before the deletion:", cluster.describe_usage(2))
        exit_code, output = cluster.run_command(
            "delete-history", "--before-op", last_op, "--shorten-id-window"
        )
        log_message("delete-history:", output)
        if exit_code:
            raise ProductFault("delete-history failed")
        deadline = time.monotonic() + 100
        while not cluster.is_ready():
            if time.monotonic() > deadline:
                raise ProductFault(
                    f"replica 2 is still full 100 s after the deletion; {cluster.describe_usage(2)}"
                )
            with connect_client(cluster) as client:
                client.create_accounts([ledger.Account(id=1, ledger=1)])
            time.sleep(1)
        log_message("ready:", cluster.describe_usage(2))


run_test(check_deletion)
