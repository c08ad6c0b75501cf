"""A trim through a client library must free the history of an idle cluster.

CONTROL=1 uses the `trim` command instead.
"""

import os
from pathlib import Path

from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

import vsrlog

SETTINGS = "[storage]\nsegment_size_mib = 1\nlog_retention_mib = 0"
SETUP_TIMEOUT_S = 180
# Only whole segments of the history are freed, so the records must fill more than one.
RECORD_COUNT, RECORD_SIZE = 64, 1 << 18


def get_history_size(cluster: Cluster) -> int:
    [status] = wait_until(cluster.list_replica_statuses, SETUP_TIMEOUT_S)
    return status["history"]["local_bytes"] if status["history"] else 0


def check_trim(work_directory: Path) -> None:
    cluster = Cluster(work_directory / "c", "vsrlog", 7400)
    cluster.environment["VSRLOG_TIMEOUT_MS"] = "80000"
    cluster.create_files(1, SETTINGS)
    cluster.start_replicas(0)
    cluster.wait_until_ready(SETUP_TIMEOUT_S)
    with vsrlog.LogClient.connect(
        cluster.config_path, operator=True, timeout=SETUP_TIMEOUT_S, connect_timeout=SETUP_TIMEOUT_S
    ) as log:
        for _ in range(RECORD_COUNT):
            log.append(os.urandom(RECORD_SIZE))
        first_op = log.append(b"kept").op
        # This command removes no record, and requests a checkpoint that saves the history.
        cluster.run_checked("trim", "--before-op", 1)
        total_size = RECORD_COUNT * RECORD_SIZE
        if not wait_until(lambda: get_history_size(cluster) >= total_size, SETUP_TIMEOUT_S):
            raise SetupError(f"local_bytes is {get_history_size(cluster)}, below {total_size}")
        if IS_CONTROL:
            cluster.run_checked("trim", "--before-op", first_op)
        else:
            log.trim(first_op)
    if not wait_until(lambda: get_history_size(cluster) < total_size, 15, 0.5):
        raise ProductFault(f"local_bytes is {get_history_size(cluster)} at 15 s after the trim")


run_script(check_trim)
