"""With `at_op`, the reply's `timestamp_ns` is that of the latest write, not of the reply's `op`."""

import time

from cluster_fixture import BINARY_DIRECTORY, IS_CONTROL, Cluster, run_reproduction

from vsrlog.ledger import Account, LedgerClient


def find_fault():
    with Cluster(BINARY_DIRECTORY / "fernhollow", 24310) as cluster:
        cluster.start_all()
        ledger = LedgerClient.connect(cluster.config_path)
        write = ledger.create_accounts([Account(1, 1)])
        time.sleep(1)
        if not IS_CONTROL:
            ledger.create_accounts([Account(2, 1)])
        reply = ledger.lookup_accounts([1], at_op=write.op)
        if reply.timestamp_ns != write.timestamp_ns:
            return f"op {reply.op} has time {reply.timestamp_ns}, expected {write.timestamp_ns}"
    return None


run_reproduction(find_fault)
