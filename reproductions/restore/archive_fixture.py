"""A cluster of three replicas that have freed most of their history to an archive in a directory."""

import os

from support import SetupError, create_cluster, wait_until

SETTINGS = """
[protocol]
checkpoint_interval_bytes = 600000
scrub_bytes_per_s = 1024
[storage]
segment_size_mib = 1
log_retention_mib = 0
"""


def append_records(cluster, batch_count):
    for _ in range(batch_count):
        lines = "".join(os.urandom(500).hex() + "\n" for _ in range(500))
        cluster.run_checked("append", input_text=lines)


def list_histories(cluster):
    return [status["history"] for status in cluster.list_replica_statuses() if status["history"]]


def has_freed_history(cluster):
    histories = list_histories(cluster)
    return len(histories) == 3 and all(
        history["archived_bytes"] == history["total_bytes"] and history["local_bytes"] <= 2 << 20
        for history in histories
    )


def start_archived_cluster(work_directory, batch_count):
    cluster, archive = create_cluster(work_directory / "c", "vsrlog"), work_directory / "archive"
    cluster.create_files(3, SETTINGS, "--archive", archive, "--local-budget-mib", 2)
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    append_records(cluster, batch_count)
    if not wait_until(lambda: has_freed_history(cluster), 30, 0.3):
        raise SetupError(cluster.run_checked("status"))
    return cluster, archive
