"""`import-log` must save the timestamps of every transfer that the log of 0.1.0 retains.

1. Three ledger replicas of 0.1.0 take a load. The load ends, and they get SIGTERM while they write a
   checkpoint. CONTROL=1 waits until that checkpoint is saved.
2. They start with the new binary. As documented, they cannot read operator.key.
3. The operator runs `status --wait-s` and `import-log`, and resumes the load until the old log is trimmed.
Expected: `export` prints a timestamp for each transfer of 0.1.0, whose log was retained from op 1.

The checkpoint interval and the log retention are reduced to save time and disk; DEFAULTS=1 keeps the
defaults, with one replica. Requires the `vsrlog` package and numpy.
"""

import json
import os
import time

import numpy
from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

from vsrlog.ledger import TRANSFER_DTYPE, LedgerClient, assign_transfer_ids

USES_DEFAULTS = os.environ.get("DEFAULTS") == "1"
SCENARIO = """duration_s = 150
[load]
accounts = 100_000
transfers_per_s = 300_000
batch_sizes = [[8000, 8000, 1]]
clients = 2
zipf_exponent = 0.0
"""


def run_load_until_trimmed(cluster, last_op):
    transfers = numpy.zeros(8000, TRANSFER_DTYPE)
    for field in [
        "debit_account_id_low",
        "debit_account_id_high",
        "credit_account_id_low",
        "credit_account_id_high",
    ]:
        transfers[field] = numpy.random.randint(1, 1 << 63, len(transfers))
    deadline = time.monotonic() + 120
    with LedgerClient.connect(str(cluster.config_path)) as ledger:
        while min(status["trimmed_op"] for status in cluster.list_replica_statuses()) < last_op:
            if time.monotonic() > deadline:
                return print(f"the log is not trimmed to op {last_op} after 120 s")
            for _ in range(50):
                assign_transfer_ids(transfers)
                ledger.create_transfers(transfers)


def run_scenario(work_directory):
    cluster = Cluster(work_directory / "cluster", "fernhollow", 25560, is_old=True)
    replica_ids = [0] if USES_DEFAULTS else [0, 1, 2]
    settings = (
        "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 64\nlog_retention_mib = 96"
    )
    cluster.create_files(len(replica_ids), "" if USES_DEFAULTS else settings)
    cluster.start_replicas(*replica_ids)
    cluster.wait_until_ready()
    chunk_path = cluster.directory / "replica-0" / "chunks"

    def get_chunk_file_size():
        return chunk_path.stat().st_size if chunk_path.exists() else 0

    initial_size = get_chunk_file_size()
    (work_directory / "load.toml").write_text(SCENARIO)
    load = cluster.spawn_command(
        "bench", work_directory / "load.toml", "--config", cluster.config_path
    )
    if not wait_until(
        lambda: get_chunk_file_size() > initial_size or load.poll() is not None, 120, 0.005
    ):
        raise SetupError("no checkpoint began within 120 s")
    if load.poll() is not None:
        raise SetupError(f"the load ended: {load.stdout.read()}")
    load.kill()
    if IS_CONTROL:
        wait_until(
            lambda: all(status["checkpoint_count"] for status in cluster.list_replica_statuses()),
            30,
        )
    print("exit codes of 0.1.0 after SIGTERM:", cluster.stop_replicas())

    cluster.use_current_release()
    replica_config_path = cluster.directory / "replica.toml"
    replica_config_path.write_text(
        cluster.config_path.read_text().replace("operator.key", "absent.key")
    )
    cluster.start_replicas(*replica_ids, config_path=replica_config_path)
    last_old_op = json.loads(cluster.run_checked("status", "--wait-s", 60, "--json"))["commit"]
    print("import-log:", cluster.run_checked("import-log", timeout_s=300).strip())
    run_load_until_trimmed(cluster, last_old_op)
    print("import-log after the trim:", cluster.run_checked("import-log", timeout_s=300).strip())

    export = cluster.spawn_command("export", "--to-op", last_old_op)
    transfer_count = lost_count = 0
    for line in export.stdout:
        transfer_count += 1
        lost_count += "null" in line
    if export.wait() != 0 or transfer_count == 0:
        raise SetupError("the export failed")
    print(f"{transfer_count} transfers of 0.1.0 are exported")
    if lost_count:
        raise ProductFault(
            f"{lost_count} of {transfer_count} transfers have no timestamp after import-log succeeded"
        )


run_script(run_scenario)
