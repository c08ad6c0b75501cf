#!/usr/bin/env python3
"""A running process must still create clients after every replica was replaced.

It needs connect_on_demand.rs.

1. Three replicas start. A program creates one `Connector`, and one client that stays connected.
2. `member replace` moves each replica to a new address. After each move, the program appends with its first client, and with
   a new client of the same connector.

Expected: every append succeeds.
CONTROL=1 replaces only two of the replicas.
"""

import os
import re
import subprocess

from support import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Cluster,
    ProductFault,
    get_base_port,
    processes,
    run_test,
)

BASE_PORT = get_base_port(26920)
PROGRAM = os.path.join(
    os.environ.get("EXAMPLE_DIR", os.path.join(BINARY_DIRECTORY, "examples")), "connect_on_demand"
)


def replace_replica(cluster, replica, port):
    command = [
        os.path.join(BINARY_DIRECTORY, "vsrlog"),
        "member",
        "replace",
        str(replica),
        f"127.0.0.1:{port}",
        "--config",
        cluster.directory,
    ]
    processes.append(
        process := subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
    )
    cluster.start_replica(
        next(
            int(match[1])
            for line in process.stdout
            if (match := re.search(r"start --replica (\d+)", line))
        )
    )
    print(process.communicate(timeout=60)[0].splitlines()[-1])
    # A removed replica stops by itself.
    cluster.replicas.pop(replica).wait(30)
    cluster.wait_until_ready()


def test():
    cluster = Cluster("cluster").create(3, BASE_PORT).start_replicas(range(3))
    processes.append(
        program := subprocess.Popen(
            [PROGRAM, cluster.config_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
    )
    for replica in [None, 0, 1] if IS_CONTROL else [None, 0, 1, 2]:
        if replica is not None:
            replace_replica(cluster, replica, BASE_PORT + 3 + replica)
        print(file=program.stdin, flush=True)
        results = [program.stdout.readline().strip() for _ in range(2)]
        print(*results, sep="\n")
        if not all(": Ok(" in it for it in results):
            raise ProductFault("the cluster is ready, but an append failed")


run_test(test)
