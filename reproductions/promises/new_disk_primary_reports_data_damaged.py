"""A primary that is still copying the history to a new disk refuses a valid retry with `data_damaged`.

No block is damaged, and two of three replicas have the whole history. Each refusal also delays all other writes by 4 s.
The settings only shrink the experiment: they cause a state transfer, and a copy of about 15 s, with 300 MB of history.
CONTROL=1 waits for the end of the copy before the handover.
"""

import os
import shutil
import threading
import time

import numpy as np
from local_cluster import LocalCluster, SetupError, read_metric, run_reproduction

import vsrlog
from vsrlog import ledger

SETTINGS = os.environ.get(
    "SETTINGS",
    "[storage]\ncheckpoint_interval_mib = 32\nlog_retention_mib = 0\nsegment_size_mib = 16\ntransfer_rate_mib_s = 16",
)
BATCH_COUNT, RETRIED_COUNT = (
    int(os.environ.get("BATCH_COUNT", 2000)),
    int(os.environ.get("RETRIED_COUNT", 8000)),
)
# Above 60 s, the client prefetches the ids in steps.
ID_AGE_S = int(os.environ.get("ID_AGE_S", 0))
NEW_DISK_REPLICA = 2


def store_transfers(client):
    """Returns RETRIED_COUNT of the stored transfers, evenly spaced."""
    rng, samples, calls = np.random.default_rng(1), [], []
    client.create_accounts([ledger.Account(account_id, 1) for account_id in range(1, 2001)])
    transfers = np.zeros(8000, ledger.TRANSFER_DTYPE)
    transfers["ledger"], transfers["amount"] = 1, rng.integers(1, 1 << 40, 8000)
    transfers["debit_account_id_low"], transfers["credit_account_id_low"] = (
        rng.integers(1, 1001, 8000),
        rng.integers(1001, 2001, 8000),
    )
    for _ in range(BATCH_COUNT):
        ledger.assign_transfer_ids(transfers)
        transfers["id_high"] -= np.uint64(ID_AGE_S * 1000 << 16)
        samples.append(transfers[::1000].copy())
        calls.append(client.nonblocking.create_transfers(transfers))
        if len(calls) > 4 and calls.pop(0).wait().failures:
            raise SetupError("a transfer failed")
    for call in calls:
        call.wait()
    samples = np.concatenate(samples)
    return samples[:: len(samples) // RETRIED_COUNT][:RETRIED_COUNT].copy()


def measure_write_latencies(client, latencies_s, stop_event):
    while not stop_event.wait(0.005):
        start_time = time.monotonic()
        client.create_transfers([ledger.Transfer(ledger.generate_transfer_id(), 1, 2, 1, 1)])
        latencies_s.append(time.monotonic() - start_time)


def check_retry(directory, is_control):
    cluster = LocalCluster(
        os.path.abspath(f"{os.environ['BIN_DIR']}/fernhollow"), f"{directory}/cluster"
    )
    cluster.create_cluster("--replica-count", 3, settings=SETTINGS)
    cluster.start_replicas(range(3))
    client, other_client = (ledger.LedgerClient.connect(cluster.config_path) for _ in range(2))
    retried_transfers = store_transfers(client)
    time.sleep(3)
    latencies_s, stop_event = [], threading.Event()
    writer = threading.Thread(
        target=measure_write_latencies, args=(other_client, latencies_s, stop_event), daemon=True
    )
    writer.start()

    def get_missing_mib():
        return read_metric(NEW_DISK_REPLICA, "vsrlog_history_missing_bytes") / 2**20

    cluster.stop_replicas([NEW_DISK_REPLICA])
    shutil.rmtree(f"{cluster.directory}/replica-{NEW_DISK_REPLICA}")
    cluster.start_replicas([NEW_DISK_REPLICA])
    # The metric is 0 until the first step of the history worker.
    time.sleep(1)
    print(
        f"all replicas are ready, and replica {NEW_DISK_REPLICA} lacks {get_missing_mib():.0f} MiB of the history"
    )
    while is_control and get_missing_mib():
        time.sleep(0.2)
    cluster.move_primary(NEW_DISK_REPLICA)
    time.sleep(0.3)
    if not is_control and not get_missing_mib():
        raise SetupError("trigger missed: the copy ended before the retry")
    latencies_s.clear()
    start_time, failure = time.monotonic(), None
    try:
        results = set(client.create_transfers(retried_transfers).results)
        failure = (
            None
            if results == {ledger.TransferResult.EXISTS}
            else f"the results are {results}, expected EXISTS"
        )
    except vsrlog.Error as error:
        failure = f"the retry of {len(retried_transfers)} stored transfers raised {type(error).__name__}: {error}"
    duration_s = time.monotonic() - start_time
    stop_event.set()
    writer.join()
    print(
        f"the retry took {duration_s:.2f} s, and the slowest write of another client {max(latencies_s, default=0):.2f} s"
    )
    print(cluster.run_command("status", is_required=False).stdout)
    return failure


run_reproduction(check_retry)
