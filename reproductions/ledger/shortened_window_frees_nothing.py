#!/usr/bin/env python3
"""`delete-history --shorten-id-window` must free the deleted transfers that are older than about 10 s.

1. A million transfers commit, and about ten checkpoints store them.
2. 30 s later, one more transfer commits, and a checkpoint stores it.
3. `delete-history --before-op` with the op of that transfer and `--shorten-id-window` runs.

Expected: the history shrinks to less than half. CONTROL=1 leaves out the transfer of step 2.
Needs the Python packages `vsrlog` and `numpy`.
"""

import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    compose_id,
    report_failure,
    report_setup_error,
    run_main,
)

try:
    import numpy as np

    from vsrlog.ledger import TRANSFER_DTYPE, LedgerClient, assign_transfer_ids
except ImportError as error:
    report_setup_error(error)


def main():
    cluster = Cluster(26080, "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1")
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    batch = np.zeros(8000, TRANSFER_DTYPE)
    (
        batch["debit_account_id_low"],
        batch["credit_account_id_low"],
        batch["amount"],
        batch["ledger"],
    ) = 1, 2, 1, 1
    with LedgerClient.connect(cluster.get_config_path()) as client:
        for _ in range(125):
            assign_transfer_ids(batch)
            client.create_transfers(batch)
            time.sleep(0.03)
    cluster.write_checkpoint()
    time.sleep(30)
    initial_bytes = cluster.get_metric(0, "vsrlog_history_bytes")
    if IS_CONTROL:
        first_kept_op = cluster.get_metric(0, "vsrlog_commit_op")
    else:
        first_kept_op = cluster.commit_transfer(compose_id(cluster.get_time_ms(), 1), 1)
    cluster.write_checkpoint()
    cluster.run_checked("delete-history", "--before-op", first_kept_op, "--shorten-id-window")
    for _ in range(20):
        cluster.write_checkpoint()
        time.sleep(1)
        if (final_bytes := cluster.get_metric(0, "vsrlog_history_bytes")) < initial_bytes / 2:
            return
    report_failure(
        f"the history had {initial_bytes} bytes, and has {final_bytes} bytes 20 checkpoints after the deletion"
    )


run_main(main)
