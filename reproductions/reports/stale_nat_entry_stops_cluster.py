#!/usr/bin/env python3
"""Replicas and clients must reconnect to a replica that restarts behind destination NAT.

Requires root, nftables and the Python package. It runs in a new network namespace.

1. Three replicas listen on private addresses (`listen_address`). A DNAT rule publishes each at its `address`, as a
   container runtime or a service proxy does. One client stays connected.
2. Replica 2 gets SIGTERM, and starts again at another private address, as a new container does. Its rule is updated.
   The kernel keeps the old translation for each source port that continues to send. Any other source port gets the new one.
3. The script waits for up to 130 s, which exceeds the kernel's longest timeout for an idle UDP flow (120 s).
4. Replica 1 is restarted in the same way, and the client appends.

Expected: replica 2 becomes ready in step 3, and the append of step 4 succeeds.
CONTROL=1 keeps the private addresses.
"""

import signal
import subprocess

from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    enter_namespace,
    get_base_port,
    run_program,
    run_test,
)

enter_namespace("-n")
import vsrlog

BASE_PORT = get_base_port(26500)
private_addresses = [f"127.0.0.2:{BASE_PORT + it}" for it in range(3)]


def run_nft(commands):
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands), text=True, check=True)


def publish_replicas():
    rules = [
        f"add rule ip publish output udp dport {BASE_PORT + it} dnat to {private_addresses[it]}"
        for it in range(3)
    ]
    run_nft(["flush chain ip publish output", *rules])


def restart_replica(cluster, replica):
    cluster.stop_replicas([replica], signal.SIGTERM)
    if not IS_CONTROL:
        old_address, private_addresses[replica] = (
            private_addresses[replica],
            f"127.0.0.3:{BASE_PORT + replica}",
        )
        with open(cluster.config_path) as file:
            text = file.read()
        with open(cluster.config_path, "w") as file:
            file.write(text.replace(old_address, private_addresses[replica]))
    publish_replicas()
    cluster.start_replica(replica)


def test():
    run_nft(
        [
            "add table ip publish",
            "add chain ip publish output { type nat hook output priority -100; }",
        ]
    )
    publish_replicas()
    cluster = Cluster("cluster")
    layout = [
        f"--replica=127.0.0.1:{BASE_PORT + it},zone={it},listen={private_addresses[it]}"
        for it in range(3)
    ]
    run_program("vsrlog", "init", cluster.directory, *layout)
    cluster.start_replicas(range(3))
    client = vsrlog.LogClient.connect(cluster.config_path, timeout=30)
    client.append(b"first")
    restart_replica(cluster, 2)
    is_ready = (
        cluster.run_command("status", "--wait-s", 130, check=False, echo=True).returncode == 0
    )
    restart_replica(cluster, 1)
    try:
        client.with_timeout(130 if is_ready else 20).append(b"second")
    except vsrlog.Error as error:
        cluster.run_command("status", check=False, echo=True)
        raise ProductFault(
            f"all three replicas run and accept new connections, but an append fails: {error}"
        ) from error
    if not is_ready:
        raise ProductFault(
            "replica 2 accepts new connections, but is not ready 130 s after its restart"
        )


run_test(test)
