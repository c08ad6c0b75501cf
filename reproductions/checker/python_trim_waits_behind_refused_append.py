"""On full disks, a Python client's trim must not wait behind its own refused append.

1. A client appends until the disk is full, and an append has timed out with that cause.
2. It trims the log. CONTROL=1 uses a new client for that.

Expected: the trim succeeds.
"""

import os

from fault_cluster import Cluster, SetupError, run_in_namespaces

import vsrlog


def run_test():
    cluster = Cluster("vsrlog", 1, "[storage]\nsegment_size_mib = 4")
    cluster.start_replicas()
    client = vsrlog.LogClient.connect(cluster.config_path, operator=True)
    position = client.append(b"first")
    for _ in range(1000):
        cluster.resize_disk(0, 0)
        try:
            position = client.with_timeout(3).append(bytes(100_000))
        except vsrlog.CallTimeoutError as error:
            if "disks are full" in str(error):
                break
    else:
        raise SetupError("the disk is not full after 1,000 appends")
    if os.environ.get("CONTROL") == "1":
        client = vsrlog.LogClient.connect(cluster.config_path, operator=True)
    try:
        client.with_timeout(15).trim(position.op)
    except vsrlog.CallTimeoutError as error:
        print(f"the trim failed: {error}")
        return True
    return False


run_in_namespaces(run_test)
