"""A client whose entry point is the primary asks the same isolated replicas for every
export page.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, assign_transfer_ids

BATCH_COUNT, BATCH_SIZE = 100, 8000
CLIENT_COUNT = 24
MIN_TRANSFER_RATE = 150_000
SETTINGS = "[storage]\nsegment_size_mib = 4"


def measure_export_rate(ledger, first_op, last_op):
    start_time = time.monotonic()
    next(it for it in ledger.export_buffers(first_op) if it.last_op == last_op)
    return round(BATCH_COUNT * BATCH_SIZE / (time.monotonic() - start_time))


def find_fault():
    with Cluster(BINARY_DIRECTORY / "fernhollow", 24240, 6, SETTINGS) as cluster:
        cluster.start_all()
        writer = LedgerClient.connect(cluster.config_path)
        writer.create_accounts([Account(1, 1), Account(2, 1)])
        cluster.isolate_replicas([2, 3] if IS_CONTROL else [1, 2])
        transfers, ops = np.zeros(BATCH_SIZE, TRANSFER_DTYPE), []
        transfers["debit_account_id_low"], transfers["credit_account_id_low"] = 1, 2
        transfers["amount"], transfers["ledger"] = 1, 1
        for _ in range(BATCH_COUNT):
            assign_transfer_ids(transfers)
            ops.append(writer.create_transfers(transfers).op)
        cluster.select_primary(0)
        ledgers = [LedgerClient.connect(cluster.config_path) for _ in range(CLIENT_COUNT)]
        with ThreadPoolExecutor(3) as pool:
            rates = sorted(pool.map(lambda it: measure_export_rate(it, ops[0], ops[-1]), ledgers))
        print("transfers/s:", rates)
        if rates[0] < min(MIN_TRANSFER_RATE, rates[-1] / 5):
            return f"exports ran at {rates[0]} to {rates[-1]} transfers/s, depending on the client"
    return None


run_reproduction(find_fault)
