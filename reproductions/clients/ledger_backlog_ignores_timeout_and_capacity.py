#!/usr/bin/env python3
"""Batches with old ids must obey the client's timeout and `wait_for_capacity`.


The ids of each batch were created 10 to 24 minutes ago, 100 ms apart. CONTROL=1 uses current ids.

1. Pause all replicas, and start 20 batches with a timeout of 1 s. Expected: all fail within 5 s.
2. Resume them, and start 600 batches of 8,000, each after `wait_for_capacity`. Expected: no `QueueFullError`.
"""

import signal
import time

import numpy as np
from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

import vsrlog
from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient

rng = np.random.default_rng()


def create_batch(size):
    transfers = np.zeros(size, TRANSFER_DTYPE)
    ages_ms = np.zeros(size, np.int64) if IS_CONTROL else 600_000 + 100 * np.arange(size)
    transfers["id_high"] = (time.time_ns() // 10**6 - ages_ms) << 16 | rng.integers(
        1 << 16, size=size
    )
    transfers["id_low"], transfers["amount"] = (
        rng.integers(1 << 63, size=size),
        rng.integers(1, 1 << 30, size=size),
    )
    transfers["debit_account_id_low"], transfers["credit_account_id_low"], transfers["ledger"] = (
        1,
        2,
        1,
    )
    return transfers


def count_errors(calls, error_class):
    error_count = 0
    for call in calls:
        try:
            call.wait()
        except error_class:
            error_count += 1
    return error_count


def find_fault():
    faults = []
    with Cluster(BINARY_DIRECTORY / "fernhollow", 24630) as cluster:
        cluster.start_all()
        with LedgerClient.connect(cluster.config_path, timeout=120) as ledger:
            ledger.create_accounts([Account(1, 1), Account(2, 1)])
            cluster.signal_all(signal.SIGSTOP)
            start_time, client = time.monotonic(), ledger.with_timeout(1).nonblocking
            count_errors(
                [client.create_transfers(create_batch(100)) for _ in range(20)],
                vsrlog.CallTimeoutError,
            )
            if (seconds := time.monotonic() - start_time) > 5:
                faults.append(f"a call with a timeout of 1 s ended after {seconds:.1f} s")
            cluster.signal_all(signal.SIGCONT)
            cluster.wait_until_ready()

            calls = []
            for _ in range(600):
                ledger.wait_for_capacity()
                calls.append(ledger.nonblocking.create_transfers(create_batch(8000)))
            if error_count := count_errors(calls, vsrlog.QueueFullError):
                faults.append(
                    f"{error_count} of 600 calls raised QueueFullError after wait_for_capacity"
                )
    return "; ".join(faults)


run_reproduction(find_fault)
