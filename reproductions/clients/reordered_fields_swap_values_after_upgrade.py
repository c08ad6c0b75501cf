#!/usr/bin/env python3
"""Reordered fields must keep their values in a release after the one that upgraded vsrlog.

It uses $OLD_BIN_DIR/totals_service.

1. Run totals_service.rs on vsrlog 0.1.0 with the default settings. Store debits=100 and credits=7, and submit
   280 MB, so that it takes a checkpoint.
2. Upgrade vsrlog and change no type, as the changelog requires. Submit a request. CONTROL=1 submits another 280 MB.
3. Start a later release, in which the two fields of the state are declared in the opposite order.

Expected: the totals are unchanged, or the replicas stop.
"""

import os
import time
from pathlib import Path

from cluster_fixture import (
    IS_CONTROL,
    Cluster,
    SetupError,
    find_example,
    run_reproduction,
    wait_until,
)
from typed_fixture import list_checkpoint_ops


def submit_until_checkpoint(cluster, debit, credit):
    previous_op = max(list_checkpoint_ops(cluster))
    cluster.run_command("submit", debit, credit, 280)
    if not wait_until(lambda: min(list_checkpoint_ops(cluster)) > previous_op, 60):
        raise SetupError("no checkpoint was written within 60 s")


def check_releases(old_binary, new_binary):
    with Cluster(old_binary, 24900) as cluster:
        cluster.start_all()
        submit_until_checkpoint(cluster, 100, 7)
        cluster.stop_all()

        cluster.binary = new_binary
        cluster.start_all()
        if IS_CONTROL:
            submit_until_checkpoint(cluster, 0, 0)
        expected = cluster.run_command("submit", 1, 0, 0).stdout.strip()
        time.sleep(10)
        cluster.stop_all()

        cluster.environment["SERVICE"] = "reordered"
        cluster.start_all(is_waiting=False)
        if wait_until(lambda: len(cluster.list_stopped_replicas()) == 3, 5):
            return None
        cluster.wait_until_ready()
        if (actual := cluster.run_command("read").stdout.strip()) != expected:
            return f"all replicas are ready with {actual}, expected {expected}"


def find_fault():
    return check_releases(
        Path(os.environ["OLD_BIN_DIR"], "totals_service"), find_example("totals_service")
    )


run_reproduction(find_fault)
