"""The automatic import must save the timestamps of every transfer that the log of 0.1.0 retains.

It needs OLD_BIN_DIR, the `vsrlog` wheel and numpy.

1. A ledger replica of 0.1.0 has one checkpoint, and gets SIGTERM while it writes the second. CONTROL=1 waits
   until that is saved.
2. It starts with the new binary and operator.key, and logs "the log of release 0.1.0 is imported".
3. After 10 s more, the load resumes until the old log is trimmed.

Expected: `export` prints a timestamp for each transfer.
"""

import json
import time

import numpy
from cluster_support import IS_CONTROL, Cluster, ProductFault, SetupError, run_script, wait_until

from vsrlog.ledger import TRANSFER_DTYPE, LedgerClient, assign_transfer_ids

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
    cluster = Cluster(work_directory / "cluster", "fernhollow", 27250, is_old=True)
    replica_ids = [0]
    settings = (
        "[storage]\nsegment_size_mib = 4\ncheckpoint_interval_mib = 128\nlog_retention_mib = 320"
    )
    cluster.create_files(len(replica_ids), settings)
    cluster.start_replicas(*replica_ids)
    cluster.wait_until_ready()
    chunk_path = cluster.directory / "replica-0" / "chunks"

    def get_chunk_file_size():
        return chunk_path.stat().st_size if chunk_path.exists() else 0

    (work_directory / "load.toml").write_text(SCENARIO)
    load = cluster.spawn_command(
        "bench", work_directory / "load.toml", "--config", cluster.config_path
    )
    if not wait_until(lambda: cluster.list_replica_statuses()[0]["checkpoint_count"], 60):
        raise SetupError("no first checkpoint")
    time.sleep(0.5)
    initial_size = get_chunk_file_size()
    if not wait_until(
        lambda: get_chunk_file_size() > initial_size or load.poll() is not None, 120, 0.005
    ):
        raise SetupError("no checkpoint began within 120 s")
    if load.poll() is not None:
        raise SetupError(f"the load ended: {load.stdout.read()}")
    load.kill()
    if IS_CONTROL:
        wait_until(
            lambda: all(
                status["checkpoint_count"] >= 2 for status in cluster.list_replica_statuses()
            ),
            30,
        )
    print("exit codes of 0.1.0 after SIGTERM:", cluster.stop_replicas())

    cluster.use_current_release()
    cluster.start_replicas(*replica_ids)
    last_old_op = json.loads(cluster.run_checked("status", "--wait-s", 60, "--json"))["commit"]
    if cluster.list_replica_statuses()[0]["trimmed_op"]:
        raise SetupError("the log is not retained from op 1")
    if not wait_until(lambda: "is imported" in cluster.read_log(0), 300):
        raise SetupError("the replica did not import its log")
    time.sleep(10)
    print(*[line for line in cluster.read_log(0).splitlines() if "import" in line], sep="\n")
    run_load_until_trimmed(cluster, last_old_op)
    print("import-log after the trim:", cluster.run_checked("import-log").strip())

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
            f"{lost_count} of {transfer_count} transfers have no timestamp after the automatic import reported success"
        )


run_script(run_scenario)
