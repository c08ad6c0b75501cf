"""Creates a ledger of release 0.1.0 whose checkpoint has discarded transfers that its log has."""

import time

from cluster_support import Cluster, SetupError, create_clock_environment

BATCH_SIZE = 4000
BATCH_COUNT = 10
LINKS = [f"--link=from=1,to=2,amount={(it + 1) << 40 | it}" for it in range(BATCH_SIZE - 1)]


def submit_batch(cluster):
    cluster.run_checked("transfer", "--from", 1, "--to", 2, "--amount", 5, *LINKS)


def create_old_ledger(work_directory):
    """Returns the running cluster, and the last op of its transfers of two days ago."""
    cluster = Cluster(work_directory / "cluster", "fernhollow", 21000, is_old=True)
    cluster.environment = create_clock_environment(work_directory, -2 * 86_400)
    cluster.create_files(3, "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 1")
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    for account_id in [1, 2]:
        cluster.run_checked("create-account", account_id)
    for _ in range(BATCH_COUNT):
        submit_batch(cluster)
    last_expired_op = cluster.get_status()["commit"]
    cluster.stop_replicas()

    cluster.environment = {}
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    for _ in range(200):
        submit_batch(cluster)
        statuses = cluster.list_replica_statuses()
        if all(it["checkpoint"]["head"]["op"] > last_expired_op + 8 for it in statuses):
            time.sleep(1)
            return cluster, last_expired_op
    raise SetupError("no checkpoint after 200 batches")


def find_export_fault(cluster, last_op):
    """Returns a description unless the export up to `last_op` has every transfer."""
    export = cluster.run_command("export", "--to-op", last_op)
    row_count, expected_count = len(export.stdout.splitlines()), BATCH_SIZE * BATCH_COUNT
    if row_count != expected_count:
        return f"export has {row_count} of {expected_count} transfers: {export.stderr.strip()}"
    return None
