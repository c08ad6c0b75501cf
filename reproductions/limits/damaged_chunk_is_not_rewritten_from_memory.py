"""Replicas that hold the state in memory must not let a damaged checkpoint chunk become a permanent loss.

Steps:
1. Start REPLICA_COUNT (3) ledger replicas. The checkpoint interval of 1 MiB, the log retention of 0 and the
   scrub interval of 500 ms only shorten the run. Create 80,000 accounts, and wait for a checkpoint.
2. Flip one bit in the same chunk on each running replica. Wait 10 s, so that the scrubbers find it.
3. With CHECKPOINT_COUNT (0) above 0, submit transfers for that many further checkpoints.
4. Restart the replicas one at a time with SIGTERM, waiting up to 8 s for each to be ready.

Expected: the cluster serves all accounts.
CONTROL=1 leaves one replica undamaged. Requires root.
"""

import os
import signal
import time

import numpy
from ledger_load import connect_client, create_accounts, create_transfers
from storage_cluster import IS_CONTROL, Cluster, ProductFault, log_message, run_test, wait_until

SETTINGS = "[protocol]\nscrub_interval_ms = 500\n[storage]\nlog_retention_mib = 0\ncheckpoint_interval_mib = 1"
BLOCK_SIZE = 4096


def read_blocks(cluster, replica):
    content = open(f"{cluster.get_data_directory(replica)}/chunks", "rb").read()
    return [content[offset : offset + BLOCK_SIZE] for offset in range(0, len(content), BLOCK_SIZE)]


def flip_bit(cluster, replica, block_index):
    with open(f"{cluster.get_data_directory(replica)}/chunks", "r+b") as file:
        offset = block_index * BLOCK_SIZE + 100
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def find_referenced_block(cluster):
    """Returns the content of a block of accounts that the checkpoint of the stopped replica 0 needs."""
    blocks = read_blocks(cluster, 0)
    for block_index in numpy.random.default_rng(1).permutation(
        [index for index, block in enumerate(blocks) if any(block[-64:])]
    ):
        flip_bit(cluster, 0, block_index)
        is_referenced = cluster.run_command("verify", "--replica", 0)[0] != 0
        flip_bit(cluster, 0, block_index)
        if is_referenced:
            return blocks[block_index]


def test_damaged_chunk():
    with Cluster(
        "fernhollow",
        int(os.environ.get("REPLICA_COUNT", 3)),
        27560,
        disk_mib=1024,
        settings=SETTINGS,
    ) as cluster:
        cluster.start_replicas()
        cluster.wait_until_ready()
        client = connect_client(cluster)
        for batch_index in range(10):
            create_accounts(client, has_random_ids=batch_index > 0)
        for _ in range(4):
            create_transfers(client)
        time.sleep(3)
        cluster.kill_replicas([0], signal.SIGTERM)
        block = find_referenced_block(cluster)
        cluster.start_replicas([0])
        cluster.wait_until_ready()
        for replica in cluster.replicas[IS_CONTROL:]:
            for block_index in [
                index for index, other in enumerate(read_blocks(cluster, replica)) if other == block
            ]:
                flip_bit(cluster, replica, block_index)
        time.sleep(10)
        for _ in range(3 * int(os.environ.get("CHECKPOINT_COUNT", 0))):
            create_transfers(client)
            time.sleep(0.4)
        log_message("status before the restarts:", *cluster.run_command("status"))
        log_message(open(cluster.get_log_path(0)).read()[-600:])
        for replica in cluster.replicas:
            cluster.kill_replicas([replica], signal.SIGTERM)
            cluster.start_replicas([replica])
            log_message(
                f"replica {replica} is ready after its restart:", wait_until(cluster.is_ready, 8)
            )
        cluster.wait_until_ready(15, ProductFault)
        create_transfers(connect_client(cluster))


run_test(test_damaged_chunk)
