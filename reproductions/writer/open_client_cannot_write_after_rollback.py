"""A client that stays open across a rollback of all disks must write again, or get an error that names the cause.

1. A client appends one record. All disks are copied. It appends three more. All disks are rolled back.
2. It appends once a second for DURATION_S (default 40), with a timeout of 1 s. SESSION_TIMEOUT_MS defaults to 300000.

KIND=view registers the session only after the copy and after six handovers, so the cluster answers SessionExpired from a lower view.

Expected: an append succeeds. CONTROL=1 restarts the replicas without the rollback.
"""

import os
import signal
import time

from log_cluster import IS_CONTROL, Cluster, copy_disks, roll_back_disks, run_reproduction

import vsrlog


def check_behavior():
    settings = f"[protocol]\nsession_timeout_ms = {os.environ.get('SESSION_TIMEOUT_MS', 300000)}"
    cluster = Cluster.create_cluster(7400, settings)
    cluster.start_replicas()
    client, has_later_session = (
        vsrlog.LogClient.connect(cluster.config_path),
        os.environ.get("KIND") == "view",
    )
    if not has_later_session:
        client.append(b"kept")
    copy_disks(cluster)
    for _ in range(6 * has_later_session):
        cluster.run_command("handover")
        cluster.wait_until_serving()
    for _ in range(3):
        client.append(b"lost")
    if IS_CONTROL:
        cluster.stop_replicas(signal.SIGKILL)
        cluster.start_replicas()
    else:
        roll_back_disks(cluster)
    cluster.run_command("append", "a new client works")
    start_time, errors = time.monotonic(), []
    while time.monotonic() - start_time < float(os.environ.get("DURATION_S", 40)):
        try:
            client.with_timeout(1).append(b"new")
            return (
                True,
                f"an append succeeded after {time.monotonic() - start_time:.0f} s and {len(errors)} errors",
            )
        except vsrlog.Error as error:
            errors.append(str(error))
    return False, f"all {len(errors)} appends failed on a serving cluster: {set(errors)}"


run_reproduction(check_behavior)
