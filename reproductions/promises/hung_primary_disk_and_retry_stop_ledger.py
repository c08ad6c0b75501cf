"""One hung disk stops all writes of a six-replica ledger, if the primary's next request repeats a stored transfer id.

All settings have their defaults. FAULT=reads blocks only reads, while another client sends 20 transfers per second.
CONTROL=1 sends a new id instead of the stored one.
"""

import os
import signal
import subprocess
import threading
import time

from local_cluster import LocalCluster, SetupError, read_metric, run_reproduction

import vsrlog
from vsrlog import ledger

REPLICA_COUNT, WAIT_S = int(os.environ.get("REPLICA_COUNT", 6)), int(os.environ.get("WAIT_S", 40))
BLOCKED_OPERATIONS = os.environ.get("FAULT", "reads,writes").split(",")


def find_primary():
    return next(
        replica for replica in range(REPLICA_COUNT) if read_metric(replica, "vsrlog_primary")
    )


def submit_transfer(client, transfer_id=None):
    """Returns whether a reply arrived within the client's timeout."""
    try:
        return bool(
            client.create_transfers(
                [ledger.Transfer(transfer_id or ledger.generate_transfer_id(), 1, 2, 1, 1)]
            ).results
        )
    except vsrlog.CallTimeoutError:
        return False


def submit_periodically(client):
    while True:
        submit_transfer(client)
        time.sleep(0.05)


def check_failover(directory, is_control):
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "hung_disk.c")
    subprocess.run(
        ["cc", "-O2", "-shared", "-fPIC", "-o", f"{directory}/hung_disk.so", source_path],
        check=True,
    )
    cluster = LocalCluster(
        os.path.abspath(f"{os.environ['BIN_DIR']}/fernhollow"), f"{directory}/cluster"
    )
    cluster.create_cluster("--replica-count", REPLICA_COUNT)
    cluster.start_replicas(range(REPLICA_COUNT))
    for account_id in (1, 2):
        cluster.run_command("create-account", account_id)
    stored_id = ledger.generate_transfer_id()
    cluster.run_command("transfer", "--from", 1, "--to", 2, "--amount", 1, "--id", stored_id)

    # A checkpoint and a restart leave the id only on disk, as 6 million later transfers would.
    cluster.run_command("delete-history", "--before-op", 2)
    deadline = time.monotonic() + 30
    while not all(read_metric(replica, "vsrlog_checkpoint_op") for replica in range(REPLICA_COUNT)):
        if time.monotonic() > deadline:
            raise SetupError("no checkpoint after 30 s")
        time.sleep(0.2)
    for replica in range(REPLICA_COUNT):
        cluster.stop_replicas([replica], signal.SIGTERM)
        gates = dict(
            READ_GATE=f"{directory}/reads-{replica}", WRITE_GATE=f"{directory}/writes-{replica}"
        )
        cluster.start_replica(
            replica, environment=dict(LD_PRELOAD=f"{directory}/hung_disk.so", **gates)
        )
        cluster.wait_until_ready()
    client, other_client = (
        ledger.LedgerClient.connect(cluster.config_path, timeout=5) for _ in range(2)
    )
    if not (submit_transfer(client) and submit_transfer(other_client)):
        raise SetupError("a transfer timed out before the fault")
    if "writes" not in BLOCKED_OPERATIONS:
        threading.Thread(target=submit_periodically, args=(other_client,), daemon=True).start()
    time.sleep(2)

    primary = find_primary()
    for operation in BLOCKED_OPERATIONS:
        open(f"{directory}/{operation}-{primary}", "w").close()
    start_time = time.monotonic()
    submit_transfer(client, None if is_control else stored_id)
    while time.monotonic() - start_time < WAIT_S:
        if submit_transfer(other_client):
            print(
                f"a new transfer committed after {time.monotonic() - start_time:.1f} s; the primary was {primary}, and is {find_primary()}"
            )
            return None
    print("status:", cluster.run_command("status", is_required=False).stderr.strip())
    print("handover:", cluster.run_command("handover", is_required=False).stdout.strip())
    print("a transfer after the operator's handover gets a reply:", submit_transfer(other_client))
    return (
        f"no transfer committed for {WAIT_S} s, although only the disk of replica {primary} hangs"
    )


run_reproduction(check_failover)
