"""A watch must get an event whose transfer takes longer than the client's timeout, as a subscription does.

Needs watch_clients.rs in EXAMPLE_DIR. Run it as root in a network namespace of its own, because it limits loopback.
One event has 2 MB. The link has 2.5 Mbit/s, so it takes about 7 s. The client has a timeout of 4 s, and calls the watch again for 60 s.
CONTROL=1 uses a timeout of 20 s on the same link.
"""

import os
import subprocess
from pathlib import Path

from log_cluster import IS_CONTROL, Cluster, run_reproduction


def check_behavior():
    cluster = Cluster.create_cluster(7400, binary=Path(os.environ["EXAMPLE_DIR"], "watch_clients"))
    cluster.start_replicas()
    cluster.run_command("set", 2_000_000)
    # Only packets from a replica's port to a client are limited.
    script = """
        ip link set lo mtu 1500
        tc qdisc add dev lo root handle 1: htb default 1
        tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000
        tc class add dev lo parent 1: classid 1:2 htb rate 2500kbit
        tc qdisc add dev lo parent 1:2 pfifo limit 50
        tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport 7400 0xfffc flowid 1:1
        tc filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport 7400 0xfffc flowid 1:2"""
    subprocess.run(["sh", "-ec", script], check=True)
    lines = cluster.run_command("retry", 20 if IS_CONTROL else 4, 60).stdout.splitlines()
    return lines[-1].startswith("event of"), f"{len(lines)} calls; the last: {lines[-1]}"


run_reproduction(check_behavior)
