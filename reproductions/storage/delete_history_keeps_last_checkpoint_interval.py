"""`delete-history --shorten-id-window` must free deleted transfers that are outside the id window.

Steps, with default settings and three replicas:
1. Submit 3.2 million transfers, and wait 20 s. With CONTROL=1, `checkpoint_interval_mib` is 2, so that
   nearly all of them are in checkpoints whose last write is a transfer.
2. Run `delete-history --shorten-id-window` for all of them. Repeat that twice, at intervals of 10 s.
Expected: the history files of every replica take less than 16 MiB.
"""

import os
import time

from ledger_load import connect_client, create_accounts, create_transfers
from storage_cluster import IS_CONTROL, MIB, Cluster, ProductFault, log_message, run_test


def check_deletion():
    settings = "[storage]\ncheckpoint_interval_mib = 2" if IS_CONTROL else ""
    with Cluster("fernhollow", 3, 24210, disk_mib=4096, settings=settings) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        with connect_client(cluster) as client:
            create_accounts(client)
            last_op = [create_transfers(client)[0] for _ in range(400)][-1]
        time.sleep(20)
        for _ in range(3):
            exit_code, output = cluster.run_command(
                "delete-history", "--before-op", last_op + 1, "--shorten-id-window"
            )
            assert exit_code == 0, output
            log_message(output)
            time.sleep(10)
        for replica in cluster.replicas:
            history_bytes = sum(
                os.path.getsize(path) for path in cluster.list_files(replica) if "/history/" in path
            )
            if history_bytes >= 16 * MIB:
                raise ProductFault(
                    f"replica {replica} keeps {history_bytes // MIB} MiB of deleted transfers"
                )


run_test(check_deletion)
