"""New transfer ids that share one id time delay every client's commits after a restart.

A caller whose idempotency key is a UUIDv4 needs a reproducible id time, such as the settlement date.
A restart keeps 24 bits of each id's hash, so with 4 million ids in one millisecond, a fifth of the new
ids cause disk reads on the commit path. CONTROL=1 gives each batch its own millisecond.
"""

import itertools
import os
import statistics
import time

import numpy as np
from ledger_cluster import IS_CONTROL, run_reproduction

from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, Transfer, generate_transfer_id

STORED_ID_COUNT = int(os.environ.get("STORED_ID_COUNT", 4_000_000))
BATCH_SIZE = 8_000
SAMPLE_COUNT = 21
MAX_LATENCY_RATIO = 4
generator = np.random.default_rng(1)


def get_time_ms():
    return time.time_ns() // 1_000_000


def build_batch(id_time_ms):
    batch = np.zeros(BATCH_SIZE, TRANSFER_DTYPE)
    batch["id_low"] = generator.integers(0, 2**64, BATCH_SIZE, np.uint64)
    batch["id_high"] = np.uint64(id_time_ms << 16) | generator.integers(
        0, 2**16, BATCH_SIZE, np.uint64
    )
    batch["debit_account_id_low"], batch["credit_account_id_low"] = 1, 2
    batch["amount"], batch["ledger"] = 1, 1
    return batch


def measure_latencies_ms(client, other_client, id_time_ms):
    """Returns the latency of a batch, and that of another client's transfer which starts 3 ms later."""
    batch = build_batch(id_time_ms)
    start = time.perf_counter()
    call = client.nonblocking.create_transfers(batch)
    time.sleep(0.003)
    other_start = time.perf_counter()
    assert not other_client.create_transfers(
        [Transfer(generate_transfer_id(), 3, 4, 1, 1)]
    ).failures
    other_latency_s = time.perf_counter() - other_start
    assert not call.wait().failures
    return 1000 * (time.perf_counter() - start), 1000 * other_latency_s


def compare_id_times(cluster, id_times_ms, label):
    with (
        LedgerClient.connect(cluster.config_path) as client,
        LedgerClient.connect(cluster.config_path) as other_client,
    ):
        samples = [
            measure_latencies_ms(client, other_client, get_time_ms())
            + measure_latencies_ms(client, other_client, next(id_times_ms))
            for _ in range(SAMPLE_COUNT)
        ]
    current_ms, other_current_ms, dated_ms, other_dated_ms = map(
        statistics.median, zip(*samples, strict=False)
    )
    print(
        f"{label}: median of a batch {current_ms:.1f} ms with current ids and {dated_ms:.1f} ms with dated ids; "
        f"of another client's transfer {other_current_ms:.1f} and {other_dated_ms:.1f} ms"
    )
    return dated_ms / current_ms


def check_cluster(cluster):
    date_ms = get_time_ms() - 3_600_000
    id_times_ms = itertools.count(date_ms) if IS_CONTROL else itertools.repeat(date_ms)
    with LedgerClient.connect(cluster.config_path) as client:
        client.create_accounts([Account(id, 1) for id in (1, 2, 3, 4)])
        for _ in range(STORED_ID_COUNT // BATCH_SIZE):
            assert not client.create_transfers(build_batch(next(id_times_ms))).failures
    compare_id_times(cluster, id_times_ms, "before the restart")
    cluster.stop_replicas()
    cluster.start_replicas()
    ratio = compare_id_times(cluster, id_times_ms, "after the restart")
    if ratio > MAX_LATENCY_RATIO:
        return f"a batch of new dated ids takes {ratio:.0f} times as long as one of current ids"
    return None


run_reproduction(check_cluster)
