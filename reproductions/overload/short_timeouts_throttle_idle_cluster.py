"""A burst that an idle cluster completes in half of its timeout must not be refused (docs/protocol.md, "Flow control").

Each disk write takes 40 ms, without a limit on throughput. 24 clients submit one batch each at the same time, three times.
The timeout is 0.35 s, and with CONTROL=1 it is 30 s.
"""

import asyncio
import collections
import os
import random
import struct
import time

# This import adds the directory of the next one to the path.
from large_batch_starves_behind_prefetches import add_modeled_disk, connect_client

# isort: split
from cluster_support import IS_CONTROL, Cluster, compose_id, report_failure, run_main

from vsrlog import CallTimeoutError
from vsrlog.ledger import Account, Transfer

TIMEOUT_S = 30 if IS_CONTROL else float(os.environ.get("TIMEOUT_S", 0.35))
WRITE_DELAY_US = int(os.environ.get("WRITE_DELAY_US", 40_000))
BATCH_SIZE = int(os.environ.get("BATCH_SIZE", 1000))


async def submit_bursts(cluster, disk):
    def create_batch(size):
        now_ms = cluster.get_time_ms()
        return [
            Transfer(compose_id(now_ms, random.getrandbits(80)), 1, 2, 1, 1) for _ in range(size)
        ]

    clients = [await connect_client(cluster) for _ in range(24)]
    await clients[0].create_accounts([Account(1, 1), Account(2, 1)])
    for client in clients:
        await client.create_transfers(create_batch(1))
    struct.pack_into("Q", disk, 0, WRITE_DELAY_US)
    errors = collections.Counter()
    for _ in range(3):
        batches = [create_batch(BATCH_SIZE) for _ in clients]
        start_time = time.monotonic()
        calls = [
            client.with_timeout(TIMEOUT_S).create_transfers(batch)
            for client, batch in zip(clients, batches, strict=True)
        ]
        results = await asyncio.gather(*calls, return_exceptions=True)
        errors.update(str(result) for result in results if isinstance(result, CallTimeoutError))
        print(f"the burst ended after {time.monotonic() - start_time:.2f} s")
        await asyncio.sleep(1)
    return errors


def main():
    cluster = Cluster(25060, "[storage]\nsegment_size_mib = 16\nlog_retention_mib = 16")
    disk = add_modeled_disk(cluster)
    cluster.start_replicas()
    errors = asyncio.run(submit_bursts(cluster, disk))
    if errors.total() > 7:
        report_failure(f"{errors.total()} of 72 calls failed: {dict(errors)}")


if __name__ == "__main__":
    run_main(main)
