"""With default settings, a retry does not get its small reply, because a later request of the session had a reply above 8 MiB.

EXAMPLE_DIR must hold `versioned_replies`. `CONTROL=1` makes the later reply 7 MB.
"""

import os
import signal
import subprocess
import time

from fault_cluster import CLIENT_NODES, Cluster, run_in_namespaces


def run_test():
    os.environ["BIN_DIR"] = os.environ["EXAMPLE_DIR"]
    cluster = Cluster("versioned_replies", 3)
    cluster.start_replicas()
    size = 7_000_000 if os.environ.get("CONTROL") == "1" else 9_000_000
    client = subprocess.Popen(
        [cluster.binary, "replies", cluster.config_path, str(size)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    client.stdout.readline()
    cluster.set_links(
        {
            (replica + 1, node): dict(loss_permille=1000)
            for replica in cluster.replicas
            for node in CLIENT_NODES
        }
    )
    print(file=client.stdin, flush=True)
    time.sleep(1.5)
    # An orderly shutdown ends with a checkpoint.
    stop_signal = signal.SIGTERM if os.environ.get("UNTYPED") else signal.SIGKILL
    for replica in cluster.replicas:
        cluster.stop_replica(replica, stop_signal)
    cluster.set_links({})
    cluster.start_replicas()
    print(result := client.stdout.read())
    if not result:
        raise RuntimeError("the client has printed no result")
    return "small reply: Ok(" not in result


run_in_namespaces(run_test)
