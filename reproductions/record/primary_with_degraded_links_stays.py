#!/usr/bin/env python3
"""A primary whose links carry little more than heartbeats must not stop the cluster. Requires root.

Steps: run six replicas. Limit each link between the primary and a backup to RATE_KBIT (200), with a queue of 50 ms.
All other links work. Append 1 MB, which the primary cannot replicate in time.
Expected: the other five replicas continue, and the append succeeds within 30 s.
CONTROL=1 cuts those links completely.
"""

import os
import time

from cluster import Cluster, run_reproduction

import vsrlog


def check_commits(is_control):
    with Cluster(
        "vsrlog", 6, "[storage]\nsegment_size_mib = 4", mtu=1500, zone_delay_us=1500
    ) as cluster:
        cluster.start_replicas()
        time.sleep(3)
        client = vsrlog.LogClient.connect(cluster.get_config_path(20), timeout=30)
        client.append(b"first")
        cluster.move_primary(0)
        fields = (
            dict(loss_permille=1000)
            if is_control
            else dict(rate_kbit=int(os.environ.get("RATE_KBIT", 200)))
        )
        cluster.set_links({link: fields for node in range(2, 7) for link in ((1, node), (node, 1))})
        try:
            client.append(bytes(1_000_000))
        except vsrlog.Error as error:
            print(cluster.describe_status())
            return f"no reply for 30 s: {error}"


run_reproduction(check_commits)
