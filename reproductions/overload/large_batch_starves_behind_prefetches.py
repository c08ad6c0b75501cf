"""A large batch must complete while other clients repeat old transfers (docs/network.md, "Fairness").

CLIENT_COUNT clients each repeat 50 stored transfers at a time, on disks with READ_DELAY_US per read. Another client submits
8,000 new transfers with optional fields (over 512 KiB), one of which has an id from before the last checkpoint.
With CONTROL=1 that batch has 2,000 transfers.
"""

import asyncio
import mmap
import os
import random
import struct
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "ledger"))
from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main

from vsrlog import CallTimeoutError
from vsrlog.ledger import Account, AsyncLedgerClient, Transfer, TransferResult

CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 8))
READ_DELAY_US = int(os.environ.get("READ_DELAY_US", 500))
BATCH_SIZE = 2000 if IS_CONTROL else 8000
TIMEOUT_S = 15
ACCOUNT_IDS = [random.getrandbits(128) for _ in range(16_000)]


def add_modeled_disk(cluster):
    """Returns the control block that the disks of all replicas share."""
    library, control_path = (f"{cluster.work_directory}/{name}" for name in ["disk.so", "disk"])
    source_path = Path(__file__).resolve().with_name("modeled_disk.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source_path], check=True)
    cluster.environment["LD_PRELOAD"] += f" {library}"
    cluster.environment["DISK_CONTROL_FILE"] = control_path
    with open(control_path, "w+b") as file:
        file.truncate(4096)
        return mmap.mmap(file.fileno(), 4096)


async def connect_client(cluster):
    return await AsyncLedgerClient.connect(cluster.get_config_path(), timeout=TIMEOUT_S)


async def store_transfers(cluster):
    client, now_ms = await connect_client(cluster), cluster.get_time_ms()
    await client.create_accounts([Account(1, 1), Account(2, 1)])
    ids = [compose_id(now_ms - 3_600_000 + 40 * index, index) for index in range(80_000)]
    transfers = [Transfer(transfer_id, 1, 2, 1, 1) for transfer_id in ids]
    for start in range(0, len(transfers), 8000):
        await client.create_transfers(transfers[start : start + 8000])
    return transfers


def create_large_batch(now_ms):
    ids = [compose_id(now_ms - 600_000, random.getrandbits(80))]
    ids += [compose_id(now_ms, random.getrandbits(80)) for _ in range(BATCH_SIZE - 1)]
    return [
        Transfer(transfer_id, *ACCOUNT_IDS[2 * index : 2 * index + 2], 1 + index, 1)._replace(
            reference=random.getrandbits(128), user_data=random.getrandbits(64)
        )
        for index, transfer_id in enumerate(ids)
    ]


async def measure_large_batch(cluster, transfers):
    latencies_s = []

    async def repeat_transfers(client):
        while True:
            start_time = time.monotonic()
            reply = await client.create_transfers(sorted(random.sample(transfers, 50)))
            assert set(reply.results) == {TransferResult.EXISTS}
            latencies_s.append(time.monotonic() - start_time)

    client = await connect_client(cluster)
    for account_ids in [ACCOUNT_IDS[:8000], ACCOUNT_IDS[8000:]]:
        await client.create_accounts([Account(account_id, 1) for account_id in account_ids])
    batch = create_large_batch(cluster.get_time_ms())
    clients = [await connect_client(cluster) for _ in range(CLIENT_COUNT)]
    tasks = [asyncio.create_task(repeat_transfers(other_client)) for other_client in clients]
    await asyncio.sleep(2)
    start_time, error = time.monotonic(), None
    try:
        reply = await client.create_transfers(batch)
        assert set(reply.results) == {TransferResult.OK}, set(reply.results)
    except CallTimeoutError as timeout_error:
        error = timeout_error
    print(
        f"{BATCH_SIZE} transfers: {error or 'ok'} after {time.monotonic() - start_time:.2f} s; "
        f"{len(latencies_s)} repeated batches, median {sorted(latencies_s)[len(latencies_s) // 2]:.3f} s"
    )
    for task in tasks:
        assert task.cancel(), task.exception()
    start_time = time.monotonic()
    await client.create_transfers([Transfer(compose_id(cluster.get_time_ms(), 1), 1, 2, 1, 1)])
    print(f"without the other clients, its next write took {time.monotonic() - start_time:.2f} s")
    return error


def main():
    cluster = Cluster(25000, "[storage]\nsegment_size_mib = 8\nlog_retention_mib = 8")
    disk = add_modeled_disk(cluster)
    cluster.start_replicas()
    transfers = asyncio.run(store_transfers(cluster))
    cluster.write_checkpoint()
    cluster.kill_replicas()
    cluster.start_replicas()
    struct.pack_into("Q", disk, 8, READ_DELAY_US)
    if asyncio.run(measure_large_batch(cluster, transfers)):
        report_failure(f"the batch of {BATCH_SIZE} transfers got no reply within {TIMEOUT_S} s")


if __name__ == "__main__":
    run_main(main)
