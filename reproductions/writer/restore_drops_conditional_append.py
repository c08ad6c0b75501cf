"""`force-new-cluster` and `restore` drop an acknowledged `append_after` whose entry they keep.

Relays delay the packets between three replicas by 50 ms. One client appends an event. Another sees it through a
subscription at a backup, and appends the next event after it, before the primary knows of the first one's commit. Both
appends are acknowledged, and all replicas are killed. A cluster is then created from the primary's directory, which has
both entries. They get new ops, so the second no longer finds the position that it expects.

MODE=backup uses `backup create --offline` and `restore`. CONTROL=1 uses `append` instead of `append_after`.
"""

import collections
import os
import re
import select
import signal
import socket
import threading
import time
from pathlib import Path

from log_cluster import IS_CONTROL, Cluster, SetupError, create_work_directory, run_reproduction

import vsrlog

PUBLIC_PORT, LISTEN_PORT = 21440, 21445
PEER_DELAY_S = 0.05
MAX_ATTEMPT_COUNT = 60
RELAY_DURATION_S = 800


def is_own_port(port):
    rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
    inodes = {f"socket:[{row[9]}]" for row in rows if int(row[1].split(":")[1], 16) == port}
    return any(
        os.path.basename(os.path.realpath(path)) in inodes
        for path in Path("/proc/self/fd").iterdir()
    )


def bind_socket(port):
    result = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    result.bind(("127.0.0.1", port))
    return result


def relay_packets():
    """Forward the packets of each public port, and delay those that are not of this process's clients."""
    public_sockets = [bind_socket(PUBLIC_PORT + replica) for replica in range(3)]
    upstream_sockets, flows, delayed = {}, {}, collections.deque()
    deadline = time.monotonic() + RELAY_DURATION_S
    while time.monotonic() < deadline:
        for ready in select.select([*public_sockets, *flows], [], [], 0.001)[0]:
            packet, source = ready.recvfrom(65536)
            if ready in flows:
                sender, destination, is_client = flows[ready]
            else:
                if (ready, source) not in upstream_sockets:
                    upstream_sockets[ready, source] = bind_socket(0)
                    flows[upstream_sockets[ready, source]] = (ready, source, is_own_port(source[1]))
                sender = upstream_sockets[ready, source]
                destination, is_client = (
                    ("127.0.0.1", LISTEN_PORT + public_sockets.index(ready)),
                    flows[sender][2],
                )
            if is_client:
                sender.sendto(packet, destination)
            else:
                delayed.append((time.monotonic() + PEER_DELAY_S, sender, packet, destination))
        while delayed and delayed[0][0] <= time.monotonic():
            _, sender, packet, destination = delayed.popleft()
            sender.sendto(packet, destination)


def append_and_crash(cluster, events, attempt):
    """Return the primary and its head, if it has two acknowledged appends after its recorded commit."""
    cluster.start_replicas()
    producer, consumer = (vsrlog.LogClient.connect(cluster.config_path) for _ in range(2))
    for log in (producer, consumer):
        body = b"event-%d" % len(events)
        events.append((log.append(body), body))
    primary = cluster.find_primary() or 0
    subscription = consumer.subscribe(events[-1][0], replica=(primary + 1) % 3)
    next(subscription)
    # Otherwise `append_after` would start with a linearizable read, which waits for the primary's commit.
    consumer.find_last_position()

    first_body, second_body = b"order-%d" % attempt, b"payment-%d" % attempt
    first_call = producer.nonblocking.append(first_body)
    last = next(subscription).position
    second = (
        consumer.append(second_body) if IS_CONTROL else consumer.append_after(last, [second_body])
    )
    events += [(first_call.wait(), first_body), (second, second_body)]
    cluster.stop_replicas(signal.SIGKILL)

    summary = cluster.run_command("inspect", "--replica", primary).stdout
    head_op, commit = (
        int(re.search(rf"{label}: +op (\d+)", summary)[1])
        for label in ("log ends at", "recorded commit")
    )
    print(
        f"acknowledged ops {last.op} and {second.op}; replica {primary} has head {head_op} and recorded commit {commit}"
    )
    return (primary, head_op) if commit < last.op and second.op <= head_op else None


def check_behavior():
    threading.Thread(target=relay_packets, daemon=True).start()
    cluster, events = Cluster(create_work_directory() / "cluster"), []
    locations = [
        f"--replica=127.0.0.1:{PUBLIC_PORT + replica},zone={replica},listen=127.0.0.1:{LISTEN_PORT + replica}"
        for replica in range(3)
    ]
    cluster.run_command("init", cluster.directory, *locations)
    cluster.add_settings("")
    results = (append_and_crash(cluster, events, attempt) for attempt in range(MAX_ATTEMPT_COUNT))
    if (result := next(filter(None, results), None)) is None:
        raise SetupError("trigger missed: no crash left two appends after the recorded commit")
    primary, head_op = result
    restored = Cluster(cluster.directory.parent / "restored")
    if os.environ.get("MODE") == "backup":
        backup_directory = cluster.directory.parent / "backups"
        cluster.run_command("backup", "create", backup_directory, "--replica", primary, "--offline")
        result = cluster.run_command("restore", backup_directory, restored.directory)
    else:
        options = [
            "--data-directory",
            cluster.directory / f"replica-{primary}",
            "--accept-loss-after-op",
            head_op,
        ]
        result = cluster.run_command("force-new-cluster", restored.directory, *options)
    print(result.stdout + result.stderr)
    restored.start_replicas()
    bodies = {
        record.body
        for record in vsrlog.LogClient.connect(restored.config_path).read_records(1, 1000)
    }
    lost = [
        f"{body.decode()} at op {position.op}" for position, body in events if body not in bodies
    ]
    return (
        not lost,
        f"expected all {len(events)} acknowledged events up to the kept op {head_op}; lost: {lost or 'none'}",
    )


run_reproduction(check_behavior)
