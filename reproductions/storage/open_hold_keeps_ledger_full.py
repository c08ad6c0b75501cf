"""`delete-history` must free a full ledger, also while a hold with a timeout is open.

Steps, with default settings. The argument is the number of replicas, by default 1.
1. Create one hold with a timeout of a day. CONTROL=1 omits the timeout.
2. Another program takes all but 40 MiB of each disk. Submit transfers until every disk is full.
3. After 18 s without a commit, delete the history before a time 5 s ago, and then all of it with `--shorten-id-window`.
Expected: both commands succeed, and the history is freed, at the latest after a few repetitions.
"""

import os
import sys
import time

from ledger_load import connect_client, create_accounts, create_transfers
from storage_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    ProductFault,
    log_message,
    run_test,
    wait_until,
)

import vsrlog
from vsrlog import ledger

REPLICA_COUNT = int((sys.argv[1:] or [1])[0])
IDLE_S, ATTEMPT_COUNT, ATTEMPT_TIMEOUT_S = 18, 3, 6


def fill_disks(cluster):
    for replica in cluster.replicas:
        cluster.fill_disk(replica)


def count_history_mib(cluster):
    paths = [path for path in cluster.list_files(0) if "/history/" in path]
    return sum(map(os.path.getsize, filter(os.path.exists, paths))) / MIB


def check_deletion():
    with Cluster("fernhollow", REPLICA_COUNT, 24110, disk_mib=100) as cluster:
        for replica in cluster.replicas:
            cluster.fill_disk(replica, 40)
        cluster.start_replicas()
        cluster.wait_until_ready()
        with connect_client(cluster, 1) as client:
            create_accounts(client)
            options = {"flags": ledger.PENDING, "timeout_s": 0 if IS_CONTROL else 86_400}
            hold = ledger.Transfer(ledger.generate_transfer_id(), 1, 2, 50, 1, **options)
            assert not client.create_transfers([hold]).failures
            # A checkpoint can free some space again, so the load ends only after IDLE_S without a commit.
            commit_time = time.monotonic()
            while time.monotonic() < commit_time + IDLE_S:
                try:
                    last_op, commit_time = create_transfers(client)[0], time.monotonic()
                except vsrlog.CallTimeoutError:
                    fill_disks(cluster)
        assert not cluster.get_status()["is_serving"], "expected full disks"
        log_message(cluster.run_command("status")[1])
        log_message("full:", cluster.describe_usage(0))
        faults, time_ns = [], time.time_ns() - 5 * 10**9
        exit_code, output = cluster.run_command("delete-history", "--before-time", time_ns)
        log_message("--before-time:", output)
        if exit_code:
            faults.append(f"a time 5 s ago is refused: {output}")
        for _ in range(ATTEMPT_COUNT):
            arguments = ["--before-op", last_op + 1, "--shorten-id-window"]
            log_message("--before-op:", cluster.run_command("delete-history", *arguments)[1])
            if wait_until(lambda: count_history_mib(cluster) < 1, ATTEMPT_TIMEOUT_S):
                break
        else:
            faults.append(f"the history stays; {cluster.describe_usage(0)}")
        if not wait_until(cluster.is_ready, ATTEMPT_TIMEOUT_S):
            faults.append("the disks are still full")
        if faults:
            cluster.kill_replicas(cluster.replicas)
            cluster.start_replicas()
            time.sleep(3)
            cluster.run_command("delete-history", *arguments)
            log_message("ready after a restart:", wait_until(cluster.is_ready, ATTEMPT_TIMEOUT_S))
            raise ProductFault("; ".join(faults))


run_test(check_deletion)
