"""A state transfer must end if a chunk is damaged on its sources, which hold the state in memory.

Steps:
1. Start three ledger replicas, create 4 million accounts, and submit 40,000 transfers/s. The checkpoint interval
   of 2 MiB and the log retention of 0 only shorten the run.
2. Kill a backup for 5 s, and start it behind 80 Mbit/s without its chunk files, so that it needs a long transfer.
3. Once it has reset its log, flip one bit per MiB of the chunk file of both running peers.

Expected: it is ready within 70 s.
CONTROL=1 damages only one peer. Requires root, the `vsrlog` package and numpy.
"""

import json
import mmap
import os
import subprocess
import sys
import time

import numpy
from cluster import IS_CONTROL, Cluster, report_failure, report_setup_error

from vsrlog import ledger

BATCH_SIZE, ACCOUNT_COUNT = 8000, 4_000_000


def submit_load(config_path):
    client, random_source = (
        ledger.LedgerClient.connect(config_path, timeout=60),
        numpy.random.default_rng(1),
    )
    account_ids = random_source.integers(1, 1 << 64, (2, ACCOUNT_COUNT), numpy.uint64)
    for start in range(0, ACCOUNT_COUNT, BATCH_SIZE):
        accounts = numpy.zeros(BATCH_SIZE, ledger.ACCOUNT_DTYPE)
        (accounts["id_low"], accounts["id_high"]), accounts["ledger"] = (
            account_ids[:, start : start + BATCH_SIZE],
            1,
        )
        client.create_accounts(accounts)
    print("ready", flush=True)
    deadline = time.monotonic() + 100
    while time.monotonic() < deadline:
        transfers = numpy.zeros(BATCH_SIZE, ledger.TRANSFER_DTYPE)
        ledger.assign_transfer_ids(transfers)
        for side in ("debit", "credit"):
            ids = account_ids[:, random_source.integers(0, ACCOUNT_COUNT, BATCH_SIZE)]
            transfers[f"{side}_account_id_low"], transfers[f"{side}_account_id_high"] = ids
        transfers["amount"], transfers["ledger"] = 1, 1
        client.create_transfers(transfers)
        time.sleep(0.2)


if sys.argv[1:2] == ["load"]:
    sys.exit(submit_load(sys.argv[2]))
cluster = Cluster(
    "fernhollow",
    uses_bridge=True,
    mtu=9000,
    settings="[storage]\nlog_retention_mib = 0\n"
    "checkpoint_interval_mib = 2\ntransfer_rate_mib_s = 16\ncheckpoint_rate_mib_s = 256",
)
cluster.start_replicas()
load = cluster.spawn_process(
    cluster.client_node,
    [sys.executable, __file__, "load", cluster.config],
    stdout=subprocess.PIPE,
    text=True,
)
if load.stdout.readline() != "ready\n":
    report_setup_error("the accounts were not created")
time.sleep(4)
primary = cluster.find_primary()
lagging, other = (replica for replica in range(3) if replica != primary)
cluster.stop_replica(lagging)
for name in ("chunks", "chunk-index-a", "chunk-index-b"):
    os.remove(f"{cluster.directory}/cluster/replica-{lagging}/{name}")
time.sleep(5)
undamaged_peers = [other] if IS_CONTROL else [other, primary]
initial_bytes, start_time = cluster.get_delivered_bytes(lagging), time.monotonic()
cluster.set_rate(lagging, 80_000, sides=[1])
cluster.start_replica(lagging)
while time.monotonic() - start_time < 70:
    time.sleep(1)
    rows = json.JSONDecoder().raw_decode(cluster.run_program("status", "--json").stdout)[0][
        "replicas"
    ]
    summary = f"after {time.monotonic() - start_time:.0f} s and {(cluster.get_delivered_bytes(lagging) - initial_bytes) >> 20} MiB"
    status = rows[lagging]["status"]
    while (
        undamaged_peers
        and status
        and status["transfer"]
        and status["trimmed_op"] >= status["transfer"]["op"]
    ):
        print("the log is reset:", status["transfer"])
        with (
            open(
                f"{cluster.directory}/cluster/replica-{undamaged_peers.pop()}/chunks", "r+b"
            ) as file,
            mmap.mmap(file.fileno(), 0) as content,
        ):
            # The first byte of a block's checksum selects the same blocks on each replica.
            for offset in range(0, len(content), 4096):
                if content[offset] == 1:
                    content[offset + 100] ^= 1
    if rows[lagging]["is_ready"]:
        if undamaged_peers:
            report_setup_error("trigger missed: the transfer ended before the damage")
        print(f"PASS: replica {lagging} is ready {summary}")
        sys.exit(0)
print(cluster.read_log(lagging)[-1500:], cluster.run_program("status").stdout)
report_failure(f"replica {lagging} is not ready {summary}")
