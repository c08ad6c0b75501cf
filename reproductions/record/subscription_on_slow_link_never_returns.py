#!/usr/bin/env python3
"""A subscription on a slow link must return records or fail. Requires root.

Steps: append 10 MB of 1,000-byte records to three replicas. Limit the links from the replicas to one client to
RATE_KBIT (1,000) with a queue of 50 ms, so that a batch of 512 KiB takes 4.5 s. Subscribe from op 1 at REPLICA (1, or
"any"), with a timeout of TIMEOUT_S (30).
Expected: the subscription never waits for 90 s without a batch or an error.
CONTROL=1 does not limit the links.
"""

import asyncio
import os
import time

from cluster import Cluster, run_reproduction

import vsrlog


async def read_batches(config_path):
    client = await vsrlog.AsyncLogClient.connect(
        config_path, timeout=float(os.environ.get("TIMEOUT_S", 30))
    )
    replica = os.environ.get("REPLICA", "1")
    subscription, start_time = (
        client.subscribe(1, replica=None if replica == "any" else int(replica)),
        time.monotonic(),
    )
    for index in range(4):
        try:
            batch = await asyncio.wait_for(subscription.next_batch(), 90)
            print(f"{len(batch)} records after {time.monotonic() - start_time:.1f} s")
        except vsrlog.Error as error:
            return print("the subscription failed:", error)
        except TimeoutError:
            return f"batch {index} got neither records nor an error in 90 s"


def check_subscription(is_control):
    with Cluster("vsrlog", 3, "[storage]\nsegment_size_mib = 4", mtu=1500) as cluster:
        cluster.start_replicas()
        writer = vsrlog.LogClient.connect(cluster.get_config_path())
        for _ in range(100):
            writer.append_batch([bytes(1000)] * 100)
        if not is_control:
            cluster.set_links(
                {
                    (node, 20): dict(
                        rate_kbit=int(os.environ.get("RATE_KBIT", 1000)), delay_us=5000
                    )
                    for node in (1, 2, 3)
                }
            )
        return asyncio.run(read_batches(cluster.get_config_path(20)))


run_reproduction(check_subscription)
