"""Damage to the last synced write of two replicas must not silently remove an acknowledged record.

Steps:
1. Start REPLICA_COUNT (6) replicas with default settings. Kill backups until only a replication quorum runs.
2. Append a record, and kill the other replicas right after the reply.
3. Flip one bit in the record's body on two of them. The headers of the write and of the entry stay intact.
4. Start all replicas but the third holder, if there is one. Start that one 5 s later.

Expected: the log has the record, or the cluster waits if no intact copy exists (REPLICA_COUNT=3).
CONTROL=1 flips the bit on only one replica. Requires root.
"""

import mmap
import os
import time

from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test

import vsrlog

RECORD = b"acknowledged-record"


def flip_record_bit(cluster, replica):
    for path in filter(
        lambda path: "/wal-" in path and os.path.getsize(path), cluster.list_files(replica)
    ):
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            if (offset := content.find(RECORD)) >= 0:
                content[offset] ^= 1
                return
    raise RuntimeError(f"replica {replica} does not hold the record")


def test_damaged_last_write():
    replica_count = int(os.environ.get("REPLICA_COUNT", 6))
    with Cluster("vsrlog", replica_count, 27530, disk_mib=768) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        client = vsrlog.LogClient.connect(cluster.config_path)
        primary = cluster.find_primary()
        holders = [(primary + index) % replica_count for index in range((replica_count + 1) // 2)]
        cluster.kill_replicas([replica for replica in cluster.replicas if replica not in holders])
        client.append(b"first")
        position = client.append(RECORD)
        cluster.kill_replicas(holders)
        log_message(f"replicas {holders} acknowledged the record at {position}")
        for replica in holders[: 1 if IS_CONTROL else 2]:
            flip_record_bit(cluster, replica)
        cluster.start_replicas(
            [replica for replica in cluster.replicas if replica not in holders[2:]]
        )
        time.sleep(5)
        cluster.start_replicas(holders[2:])
        if IS_CONTROL or holders[2:]:
            cluster.wait_until_ready(30, ProductFault)
        exit_code, output = cluster.run_command("tail")
        if exit_code != 0 and (IS_CONTROL or holders[2:]):
            raise ProductFault(f"`tail` exits with {exit_code}, although an intact copy exists")
        if exit_code == 0 and RECORD.decode() not in output:
            raise ProductFault(
                f"the cluster serves the log {output.split()}, without the record acknowledged at {position}"
            )


run_test(test_damaged_last_write)
