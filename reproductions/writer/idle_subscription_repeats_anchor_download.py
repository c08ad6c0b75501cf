"""An idle subscription on a slow link must not download the entry before its start without end.

The log ends with one op of 1 MB. A client with a timeout of 2 s subscribes from the next op on a link of 3 Mbit/s, and
nothing is appended for 30 s. Expected: the link carries at most two copies of that entry. CONTROL=1 ends the log with a small op.
"""

import os
import subprocess
import threading
import time
from pathlib import Path

from log_cluster import IS_CONTROL, Cluster, run_reproduction

import vsrlog

RECORD_SIZE = int(os.environ.get("RECORD_SIZE", 1_000_000))
TIMEOUT_S = float(os.environ.get("TIMEOUT_S", 2))
IDLE_DURATION_S = 30
# Only packets from the replica to a client are limited.
LINK_SCRIPT = """
    tc qdisc add dev lo root handle 1: htb default 1
    tc class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 60000
    tc class add dev lo parent 1: classid 1:2 htb rate 3mbit
    tc qdisc add dev lo parent 1:2 pfifo limit 50
    tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport 7400 0xffff flowid 1:2"""


def read_loopback_bytes():
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def consume_records(subscription, records, errors):
    while True:
        try:
            records.append(next(subscription))
        except vsrlog.Error as error:
            errors.append(error)


def check_behavior():
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = Cluster.create_cluster(7400, replica_count=1)
    cluster.start_replicas()
    log = vsrlog.LogClient.connect(cluster.config_path, timeout=TIMEOUT_S)
    with vsrlog.LogClient.connect(cluster.config_path) as writer:
        writer.append(os.urandom(10 if IS_CONTROL else RECORD_SIZE))
        start_op = writer.get_bounds().last_op + 1
    subprocess.run(["sh", "-ec", LINK_SCRIPT], check=True)
    records, errors, start_bytes = [], [], read_loopback_bytes()
    arguments = (log.subscribe(start_op), records, errors)
    threading.Thread(target=consume_records, args=arguments, daemon=True).start()
    time.sleep(IDLE_DURATION_S)
    byte_count = read_loopback_bytes() - start_bytes
    return (
        byte_count < 2.5 * RECORD_SIZE and not errors,
        f"the link carried {byte_count} bytes in {IDLE_DURATION_S} s without a record; "
        f"the subscription raised {len(errors)} errors {errors[:1]}",
    )


run_reproduction(check_behavior)
