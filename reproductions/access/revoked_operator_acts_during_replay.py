"""A revoked operator's key must run no command, also while the replicas replay their logs after a crash.

With CONTROL=1, the commands start once the replay has ended.
"""

import os
import signal
import threading
import time

import numpy
from access_fixture import IS_CONTROL, run_reproduction

from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, generate_transfer_id

BATCH_COUNT = int(os.environ.get("BATCH_COUNT", 600))
COMMAND = os.environ.get("COMMAND", "handover").split()


def load_transfers(client):
    client.create_accounts([Account(1, 1), Account(2, 1)])
    batch = numpy.zeros(8000, numpy.dtype(TRANSFER_DTYPE))
    batch["debit_account_id_low"], batch["credit_account_id_low"] = 1, 2
    batch["amount"] = batch["ledger"] = 1
    for batch_index in range(BATCH_COUNT):
        batch["id_high"] = generate_transfer_id() >> 64
        batch["id_low"] = numpy.arange(8000) + batch_index * 8000
        client.create_transfers(batch)


def check_cluster(cluster):
    cluster.create_cluster("\n[storage]\nsegment_size_mib = 8\n")
    certificate = cluster.issue_certificate("operator", "former")
    with LedgerClient.connect(cluster.config_path) as client:
        load_transfers(client)
    revocation_op = cluster.revoke_certificate(certificate).stdout.split()[-1]
    assert cluster.run_command(*COMMAND, certificate=certificate).returncode != 0
    for _ in range(int(os.environ.get("ROUND_COUNT", 3))):
        cluster.stop_processes(signal.SIGKILL)
        if IS_CONTROL:
            cluster.start_processes()
        results, is_done = [], threading.Event()

        def repeat_command():
            while not is_done.is_set():
                results.append(cluster.run_command(*COMMAND, certificate=certificate))
                time.sleep(0.02)

        thread = threading.Thread(target=repeat_command)
        thread.start()
        try:
            if not IS_CONTROL:
                cluster.start_processes()
            time.sleep(1)
        finally:
            is_done.set()
            thread.join()
        print({result.stdout + result.stderr for result in results})
        lines = cluster.run_command(
            "audit",
            "--transfers",
            "--after",
            revocation_op,
            "--caller",
            "operator:former",
            check=True,
        ).stdout
        if lines or any(result.returncode == 0 for result in results):
            return f"the revoked key ran {COMMAND}, and the audit log has {lines!r}"


run_reproduction(check_cluster)
