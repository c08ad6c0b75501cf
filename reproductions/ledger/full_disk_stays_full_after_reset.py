#!/usr/bin/env python3
"""`delete-history --shorten-id-window` must end a full disk, also after clocks that were less than two days ahead.

1. Three replicas have file systems of 96 MiB. All clocks are 8 hours ahead, and one transfer commits.
2. The clocks are corrected, and the operator runs `reset-time`.
3. Transfers with current ids fill the disks.
4. 20 s later, the operator deletes the whole history with `--shorten-id-window`, three times if necessary.

Expected: a transfer commits again. CONTROL=1 leaves the clocks correct in step 1.
Needs root, for a mount namespace, and the Python packages `vsrlog` and `numpy`.
"""

import os
import subprocess
import sys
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

    import vsrlog
    from vsrlog.ledger import TRANSFER_DTYPE, LedgerClient, assign_transfer_ids
except ImportError as error:
    report_setup_error(error)


def main():
    cluster = Cluster(26060, "[storage]\nsegment_size_mib = 2")
    cluster.mount_data_directories(96)
    cluster.set_clock_offset(0 if IS_CONTROL else 8 * 3600)
    cluster.start_replicas()
    cluster.run_checked("create-account", 1)
    cluster.run_checked("create-account", 2)
    last_op = cluster.commit_transfer(compose_id(cluster.get_time_ms(), 1), 1)
    cluster.move_time(0)

    batch = np.zeros(8000, TRANSFER_DTYPE)
    (
        batch["debit_account_id_low"],
        batch["credit_account_id_low"],
        batch["amount"],
        batch["ledger"],
    ) = 1, 2, 1, 1
    with LedgerClient.connect(cluster.get_config_path(), timeout=20) as client:
        try:
            for _ in range(5000):
                assign_transfer_ids(batch)
                last_op = client.create_transfers(batch).op
            report_setup_error("the disks did not fill")
        except vsrlog.Error as error:
            if "disks are full" not in str(error):
                raise
    history_bytes = cluster.get_metric(0, "vsrlog_history_bytes")
    for suffix in range(3):
        cluster.run_checked("delete-history", "--before-op", last_op + 1, "--shorten-id-window")
        time.sleep(3)
        output = cluster.submit_transfer(compose_id(cluster.get_time_ms(), suffix), 1)
        if "committed at op" in output:
            return
    report_failure(
        f"the history had {history_bytes} bytes, and has {cluster.get_metric(0, 'vsrlog_history_bytes')} "
        f"after all of it was deleted: {output}"
    )


if os.environ.get("HAS_MOUNT_NAMESPACE") != "1":
    if subprocess.call(["unshare", "-m", "true"]) != 0:
        report_setup_error("cannot create a mount namespace")
    sys.exit(
        subprocess.call(
            ["unshare", "-m", sys.executable, *sys.argv],
            env=dict(os.environ, HAS_MOUNT_NAMESPACE="1"),
        )
    )
run_main(main)
