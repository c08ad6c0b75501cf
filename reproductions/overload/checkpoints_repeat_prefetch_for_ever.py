"""A batch of new transfers with old ids must complete beside a steady load (docs/network.md, "Fairness").

The replicas have a small `memory_limit_mib`, so the id filter does not cover the history and checkpoints are frequent.
One client writes RATE batches of 1,000 transfers per second. Another submits 8,000 new transfers whose id times are scattered
over the history. With CONTROL=1 the first client writes 1,000 transfers per second, which causes no checkpoint.
Each disk allows OPERATIONS_PER_S.
"""

import asyncio
import os
import random
import struct
import subprocess
import time

# This import adds the directory of the next one to the path.
from large_batch_starves_behind_prefetches import add_modeled_disk

# isort: split
from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main

from vsrlog import CallTimeoutError
from vsrlog.ledger import AsyncLedgerClient, Transfer

RATE = 1 if IS_CONTROL else int(os.environ.get("RATE", 400))
OPERATIONS_PER_S = int(os.environ.get("OPERATIONS_PER_S", 3000))
MEMORY_LIMIT_MIB = int(os.environ.get("MEMORY_LIMIT_MIB", 128))
TIMEOUT_S = 20


def start_load(cluster, *options):
    command = [
        f"{os.environ['EXAMPLE_DIR']}/ledger_load",
        cluster.get_config_path(),
        "accounts=100",
    ]
    return subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL)


async def measure_batch(cluster, disk, time_range_ms):
    client = await AsyncLedgerClient.connect(cluster.get_config_path(), timeout=TIMEOUT_S)
    ids = [
        compose_id(random.randrange(*time_range_ms), random.getrandbits(80)) for _ in range(8000)
    ]
    batch = [Transfer(transfer_id, 1, 2, 1, 1) for transfer_id in ids]
    start_time, first_read_count = time.monotonic(), struct.unpack_from("Q", disk, 56)[0]
    error = None
    try:
        print(set((await client.create_transfers(batch)).results))
    except CallTimeoutError as timeout_error:
        error = timeout_error
    read_count = struct.unpack_from("Q", disk, 56)[0] - first_read_count
    print(f"{error or 'ok'} after {time.monotonic() - start_time:.2f} s and {read_count} reads")
    return error


def main():
    settings = f"segment_size_mib = 8\nlog_retention_mib = 8\nmemory_limit_mib = {MEMORY_LIMIT_MIB}"
    cluster = Cluster(25200, f"[storage]\n{settings}")
    disk = add_modeled_disk(cluster)
    cluster.start_replicas()
    start_load(cluster, "mode=accounts", "duration_s=60").wait()
    start_ms = cluster.get_time_ms()
    start_load(cluster, "batch=8000", "clients=1", "in_flight=3", "duration_s=12").wait()
    time_range_ms = (start_ms, start_ms + 10_000)
    struct.pack_into("QQQ", disk, 8, 500, 0, 3 * OPERATIONS_PER_S)
    load = start_load(cluster, "batch=1000", f"rate={RATE}", "duration_s=60")
    try:
        time.sleep(2)
        ops = [cluster.get_metric(0, f"vsrlog_{name}_op") for name in ["commit", "checkpoint"]]
        error = asyncio.run(measure_batch(cluster, disk, time_range_ms))
        print(
            ops, [cluster.get_metric(0, f"vsrlog_{name}_op") for name in ["commit", "checkpoint"]]
        )
    finally:
        load.kill()
    if error:
        report_failure(f"the batch got no reply within {TIMEOUT_S} s")


if __name__ == "__main__":
    run_main(main)
