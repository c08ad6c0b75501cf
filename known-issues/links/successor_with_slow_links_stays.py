#!/usr/bin/env python3
"""The successor of a primary with slow links must hand over if its own are slow. Requires root.

Steps: run six replicas. Limit the links of the primary to 200 kbit/s, and append 1 MB,
which causes a handover. Restore those links, and limit those of the new primary instead.
Expected: a second append of 1 MB succeeds within 30 s, like the first.
CONTROL=1 replaces the first fault by an operator's handover.
"""

import time
from pathlib import Path

from cluster import Cluster, SetupError, run_reproduction

import vsrlog


def limit_links(cluster, replica):
    links = [link for node in range(1, 7) for link in ((replica + 1, node), (node, replica + 1))]
    cluster.set_links({link: {"rate_kbit": 200} for link in links})


def check_appends(is_control):
    settings = "[storage]\nsegment_size_mib = 4"
    with Cluster("vsrlog", 6, settings, mtu=1500, zone_delay_us=1500) as cluster:
        cluster.start_replicas()
        time.sleep(3)
        cluster.run_command("handover", "--to", 0)
        client = vsrlog.LogClient.connect(cluster.get_config_path(20), timeout=30)
        client.append(b"record")
        first_primary = cluster.find_primary()
        if is_control:
            cluster.run_command("handover")
        else:
            limit_links(cluster, first_primary)
        client.append(bytes(1_000_000))
        cluster.set_links({})
        time.sleep(5)
        if not cluster.wait_until_ready(20) or cluster.find_primary() == first_primary:
            raise SetupError("the cluster is not ready with a new primary")
        primary = cluster.find_primary()
        log_text = Path(cluster.directory, f"replica-{primary}.log").read_text()
        reason = log_text.rpartition("changed, because ")[2].splitlines()[0]
        if not is_control and "nothing committed" not in reason:
            raise SetupError(f"the view has another reason than stalled replication: {reason}")
        limit_links(cluster, primary)
        start_time = time.monotonic()
        try:
            client.append(bytes(1_000_000))
        except vsrlog.Error as error:
            print(cluster.describe_status())
            return f"no reply for 30 s: {error}"
        print(f"the second append took {time.monotonic() - start_time:.1f} s")
        return None


run_reproduction(check_appends)
