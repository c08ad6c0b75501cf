"""Idle subscriptions must not time out on a healthy cluster after a restart.

The log ends with an op of 1 MB. One client on a link of 100 Mbit/s has 1,500 subscriptions from the next op. The
replicas restart, and a record of one byte is appended. Expected: each subscription returns it without an error.
CONTROL=1 ends the log with a small op.
"""

import asyncio
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

from log_cluster import IS_CONTROL, Cluster, run_reproduction

import vsrlog

SUBSCRIPTION_COUNT = int(os.environ.get("SUBSCRIPTION_COUNT", 1500))
RECORD_SIZE = int(os.environ.get("RECORD_SIZE", 1_000_000))
# Only packets from a replica's port to a client are limited.
LINK_SCRIPT = f"""
    tc qdisc add dev lo root handle 1: htb default 1
    tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000
    tc class add dev lo parent 1: classid 1:2 htb rate {os.environ.get("RATE", "100mbit")} quantum 60000
    tc qdisc add dev lo parent 1:2 pfifo limit 200
    tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport 7400 0xfffc flowid 1:1
    tc filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport 7400 0xfffc flowid 1:2"""


def read_loopback_bytes():
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


async def receive_record(subscription, error_counts):
    while True:
        try:
            return await anext(subscription)
        except vsrlog.Error as error:
            error_counts[repr(error)] += 1


async def check_behavior():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = Cluster.create_cluster(7400)
    cluster.start_replicas()
    log = await vsrlog.AsyncLogClient.connect(cluster.config_path)
    position = await log.append(os.urandom(10 if IS_CONTROL else RECORD_SIZE))
    error_counts = Counter()
    tasks = [
        asyncio.create_task(receive_record(log.subscribe(position.op + 1), error_counts))
        for _ in range(SUBSCRIPTION_COUNT)
    ]
    # An op without a record gives each subscription an empty reply.
    await log.append_batch([])
    await asyncio.sleep(12)
    subprocess.run(["sh", "-ec", LINK_SCRIPT], check=True)
    start_bytes = read_loopback_bytes()
    await asyncio.to_thread(cluster.stop_replicas)
    await asyncio.to_thread(cluster.start_replicas)
    await asyncio.to_thread(cluster.run_command, "append", "x")
    start_time = time.monotonic()
    _, pending_tasks = await asyncio.wait(tasks, timeout=50)
    return not error_counts and not pending_tasks, (
        f"{len(pending_tasks)} subscriptions had no record after {time.monotonic() - start_time:.1f} s; "
        f"loopback carried {read_loopback_bytes() - start_bytes} bytes; errors: {dict(error_counts)}"
    )


run_reproduction(lambda: asyncio.run(check_behavior()))
