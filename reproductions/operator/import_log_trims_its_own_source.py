"""`import-log` must recover every transfer of a log that is retained from op 1.

1. A ledger of 0.1.0 executes 1.7 checkpoint intervals of transfers, with a wall clock of two days ago.
2. Today it executes more, up to 2.8 intervals. Its second checkpoint discards the old ids, and its log,
   whose retention is two intervals as by default, plus their padding, is still whole. CONTROL=1 retains 16.
3. It starts with the new binary, without any load, and the operator runs `import-log` at once.
Expected: `export` prints as many transfers as were submitted, each with its timestamp and its result.

The interval is 8 MiB instead of 256, to save time.
"""

import random
import subprocess
import time

from cluster_support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    create_clock_environment,
    run_script,
)

INTERVAL_MIB, BATCH_SIZE = 8, 8000


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25760, is_old=True)
    cluster.environment = create_clock_environment(work_directory, -2 * 86_400)
    retention_mib = 128 if IS_CONTROL else 19
    cluster.create_files(
        3,
        f"[storage]\nsegment_size_mib = 2\ncheckpoint_interval_mib = {INTERVAL_MIB}\nlog_retention_mib = {retention_mib}",
    )
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    account_ids = [random.getrandbits(127) for _ in range(8)]
    for account_id in account_ids:
        cluster.run_checked("create-account", account_id)
    links = [
        "--link=from={},to={},amount={}".format(
            *random.sample(account_ids, 2), random.getrandbits(63) + 1
        )
        for _ in range(BATCH_SIZE - 1)
    ]
    batch_count = 0

    def submit_batches(is_done):
        nonlocal batch_count
        while not is_done():
            cluster.run_checked(
                "transfer", "--from", account_ids[0], "--to", account_ids[1], "--amount", 1, *links
            )
            batch_count += 1
        time.sleep(2)

    def get_checkpoint_op():
        return cluster.list_replica_statuses()[0]["checkpoint"]["head"]["op"]

    first_op = cluster.get_status()["commit"]
    submit_batches(get_checkpoint_op)
    interval_batch_count = (
        batch_count * (get_checkpoint_op() - first_op) / (cluster.get_status()["commit"] - first_op)
    )
    submit_batches(lambda: batch_count >= 1.7 * interval_batch_count)
    cluster.stop_replicas()
    cluster.environment = {}
    cluster.start_replicas(0, 1, 2)
    cluster.wait_until_ready()
    submit_batches(lambda: batch_count >= 2.8 * interval_batch_count)
    if any(status["trimmed_op"] for status in cluster.list_replica_statuses()):
        raise SetupError("0.1.0 has trimmed its log")
    cluster.stop_replicas()

    cluster.use_current_release()
    replica_config_path = cluster.directory / "replica.toml"
    replica_config_path.write_text(
        cluster.config_path.read_text().replace("operator.key", "absent.key")
    )
    cluster.start_replicas(0, 1, 2, config_path=replica_config_path)
    cluster.wait_until_ready()
    print(
        "trimmed ops before the import:",
        [status["trimmed_op"] for status in cluster.list_replica_statuses()],
    )
    print(cluster.run_checked("import-log", timeout_s=150), end="")
    print(
        "trimmed ops after the import:",
        [status["trimmed_op"] for status in cluster.list_replica_statuses()],
    )
    export = cluster.spawn_command("export", "--allow-incomplete", stderr=subprocess.DEVNULL)
    row_count = incomplete_count = 0
    for line in export.stdout:
        row_count += 1
        incomplete_count += "null" in line
    missing_count = batch_count * BATCH_SIZE - row_count
    if missing_count or incomplete_count:
        error = cluster.run_command("export", "--to-op", 30).stderr
        raise ProductFault(
            f"of {batch_count * BATCH_SIZE} transfers, {missing_count} are missing and {incomplete_count} have a null field\n{error}"
        )


run_script(run_scenario)
