#!/usr/bin/env python3
"""A client must leave an entry point that only it cannot reach after about a second. Requires root.

Steps: run a ledger with six replicas and 3 ms of delay between the zones. Three times, connect a client, cut its links
to the replicas of its own zone, and time one batch of 8,000 transfers.
Expected: the median is below 2.5 s.
CONTROL=1 sends one transfer instead.
"""

import random
import time

from cluster import Cluster, run_reproduction

from vsrlog import ledger


def check_failover(is_control):
    with Cluster("fernhollow", 6, "[storage]\nsegment_size_mib = 4", zone_delay_us=3000) as cluster:
        cluster.start_replicas()
        account_ids, durations_s = [random.getrandbits(127) + 1 for _ in range(8000)], []
        for _ in range(3):
            cluster.set_links({})
            with ledger.LedgerClient.connect(cluster.get_config_path(20)) as client:
                client.create_accounts(
                    [ledger.Account(account_id, 1) for account_id in account_ids]
                )
                for _ in range(50):
                    client.get_summary()
                    time.sleep(0.1)
                transfers = [
                    ledger.Transfer(
                        ledger.generate_transfer_id(),
                        *random.sample(account_ids, 2),
                        random.randint(1, 10**6),
                        1,
                    )
                    for _ in range(1 if is_control else 8000)
                ]
                cluster.set_links(
                    {
                        link: dict(loss_permille=1000)
                        for node in (5, 6)
                        for link in ((20, node), (node, 20))
                    }
                )
                start_time = time.monotonic()
                client.create_transfers(transfers)
                durations_s.append(round(time.monotonic() - start_time, 2))
        print("durations:", durations_s)
        if sorted(durations_s)[1] >= 2.5:
            return f"the batches took {durations_s} s, expected about 1 s"


run_reproduction(check_failover)
