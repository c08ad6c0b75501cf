#!/usr/bin/env python3
"""Clients and replicas must start although DNS has no usable answer for one replica that is down.

Requires root. It runs in new network and mount namespaces, with a DNS server of its own on loopback.

1. Three replicas have host names. Replica 2 stops, and its name then resolves to 0.0.0.0.
   With TRIGGER=silence, queries for that name get no answer instead.
2. `append --timeout-ms 2000` runs.
3. Replica 1 restarts.

Expected: the append succeeds within 6 s, and replica 1 keeps running.
CONTROL=1 answers that the name does not exist.
"""

import os
import signal
import socket
import struct
import subprocess
import threading
import time

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    enter_namespace,
    get_base_port,
    join_path,
    run_program,
    run_test,
)

enter_namespace("-nm")
BASE_PORT = get_base_port(26960)
addresses = {f"replica-{it}": "127.0.0.1" for it in range(3)}


def answer_queries(server):
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        address = addresses.get(question[1 : 1 + question[0]].decode())
        if address != "silence":
            answer = (
                b"\xc0\x0c" + struct.pack(">HHIH", 1, 1, 0, 4) + socket.inet_aton(address)
                if address and question[-3] == 1
                else b""
            )
            server.sendto(
                query[:2]
                + struct.pack(">5H", 0x8180 if address else 0x8183, 1, bool(answer), 0, 0)
                + question
                + answer,
                source,
            )


def test():
    with open(join_path("resolv.conf"), "w") as file:
        file.write("nameserver 127.0.0.1\n")
    subprocess.run(["mount", "--bind", join_path("resolv.conf"), "/etc/resolv.conf"], check=True)
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    threading.Thread(target=answer_queries, args=(server,), daemon=True).start()
    cluster = Cluster("cluster")
    run_program(
        "vsrlog",
        "init",
        cluster.directory,
        *(f"--replica=replica-{it}.test:{BASE_PORT + it},zone={it}" for it in range(3)),
    )
    cluster.start_replicas(range(3)).stop_replicas([2], signal.SIGTERM)
    addresses["replica-2"] = (
        None if IS_CONTROL else "silence" if os.environ.get("TRIGGER") == "silence" else "0.0.0.0"
    )
    start_time, faults = time.monotonic(), []
    result = cluster.run_command("append", "record", "--timeout-ms", 2000, check=False)
    if result.returncode != 0 or time.monotonic() > start_time + 6:
        faults.append(
            f"append exited with {result.returncode} after {time.monotonic() - start_time:.1f} s: {result.text}"
        )
    cluster.stop_replicas([1], signal.SIGTERM)
    cluster.start_replica(1)
    time.sleep(3)
    if cluster.replicas[1].poll() is not None:
        with open(cluster.get_log_path(1)) as log:
            faults.append(f"replica 1 does not start: {log.read().splitlines()[-1]}")
    if faults:
        raise ProductFault("\n".join(faults))


run_test(test)
