"""Adding an archive must end the full disks of a ledger, as docs/operations.md ("Full disks") says.

It needs the `vsrlog` wheel and
numpy, and uses its own mount namespace.

1. Three `fernhollow` replicas on file systems of 48 MiB get transfers until the disks are full.
   CONTROL=1 runs the plain log with records instead.
2. After 15 s, so that every id is older than the shortest id window, `[archive]` with
   `local_budget_mib = 8` is added and marked, and the replicas restart one by one.

Expected: the replicas free archived history, and a new client's request commits within 45 s.
"""

import os
import shutil
import signal
import subprocess
import time

import numpy as np
from support import (
    IS_CONTROL,
    Cluster,
    ProductFault,
    SetupError,
    cleanup_actions,
    enter_namespace,
    get_base_port,
    join_path,
    run_test,
    wait_until,
)

import vsrlog
from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, assign_transfer_ids


def submit_batch(client):
    if IS_CONTROL:
        return client.append_batch([os.urandom(1000)] * 50)
    batch = np.zeros(2000, TRANSFER_DTYPE)
    assign_transfer_ids(batch)
    batch["debit_account_id_low"], batch["credit_account_id_low"], batch["ledger"] = 1, 2, 1
    batch["amount"] = np.random.randint(1, 1 << 40, len(batch))
    return client.create_transfers(batch)


def test():
    enter_namespace("-m")
    toml = "[protocol]\nsuspicion_timeout_ms = 200\n[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nsegment_size_mib = 2"
    cluster = Cluster("cluster", "vsrlog" if IS_CONTROL else "fernhollow").create(
        3, get_base_port(25060), toml=toml
    )
    for path in map(cluster.get_data_directory, range(3)):
        os.rename(path, path + "-initial")
        os.mkdir(path)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", path], check=True)
        cleanup_actions.append(lambda path=path: subprocess.run(["umount", "-l", path]))
        shutil.copytree(path + "-initial", path, dirs_exist_ok=True)
    cluster.start_replicas(range(3))

    def connect():
        return (vsrlog.LogClient if IS_CONTROL else LedgerClient).connect(
            cluster.config_path, timeout=6
        )

    def commit_batches(count):
        try:
            with connect() as client:
                for _ in range(count):
                    submit_batch(client)
                    time.sleep(0.02)
            return True
        except vsrlog.CallTimeoutError as error:
            print(error)
            return False

    if not IS_CONTROL:
        with connect() as client:
            client.create_accounts([Account(id=1, ledger=1), Account(id=2, ledger=1)])
    if commit_batches(3000) or commit_batches(100):
        raise SetupError("the disks are not full")
    time.sleep(3)
    os.mkdir(join_path("archive"))
    with open(cluster.config_path, "a") as file:
        file.write(f'[archive]\nurl = "{join_path("archive")}"\nlocal_budget_mib = 8\n')
    cluster.run_command("mark-archive")
    for replica in range(3):
        cluster.stop_replicas([replica], signal.SIGTERM)
        cluster.start_replica(replica)
        time.sleep(3)
    has_resumed = wait_until(lambda: commit_batches(50), 45)
    cluster.run_command("status", check=False, echo=True)
    if not has_resumed:
        raise ProductFault("the archive has the history, and the cluster still commits nothing")


run_test(test)
