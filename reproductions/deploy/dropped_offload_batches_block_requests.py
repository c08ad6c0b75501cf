"""A request must commit on a path that silently drops segmentation offload batches and delivers single packets.

Steps: connect a client and a replica through virtual Ethernet, which keeps a batch in one piece. The replica's machine drops
each piece above the MTU, as a faulty driver or tunnel does. Append 100 bytes, and then 5,000.

Expected: both appends succeed. CONTROL=1 keeps that rule, and has the client's kernel split the batches. Requires root and nftables.
"""

import os

import support


def run_scenario():
    support.mount_memory_file_system(1000)
    server, client = support.Machine("192.0.2.10/24"), support.Machine("192.0.2.11/24")
    cluster = support.Cluster("--replica", "192.0.2.10:7400")
    cluster.prefixes[0], cluster.client_prefix = server.prefix, client.prefix
    cluster.start_replicas([0])
    server.run_shell(
        "nft 'add table ip test; add chain ip test input { type filter hook input priority 0; };"
        " add rule ip test input meta length gt 1500 drop'"
    )
    if support.IS_CONTROL:
        client.run_shell("ip link set eth0 gso_max_segs 1")
    for size in [100, 5000]:
        result = cluster.run_command(
            "append", "--raw", stdin=os.urandom(size // 2).hex(), check=False, echo=True
        )
        if result.returncode != 0:
            raise support.ProductFault(f"an append of {size} bytes timed out")


support.run_test(run_scenario)
