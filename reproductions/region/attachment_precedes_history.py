"""A failover with `max_lag_ops` 0 must keep the transfers from before the attachment.

The standbys start empty, and are attached once they are ready. The voters are then destroyed.
With CONTROL=1, that happens only after `status` shows that all replicas have the history.
"""

import sys
import time

from ledger_load import BATCH_SIZE, SMALL_LOG_SETTINGS, count_exported_transfers, send_batches
from two_sites import IS_CONTROL, print_event, run_cluster

import vsrlog
from vsrlog.ledger import Account, LedgerClient

BATCH_COUNT = 400

with run_cluster(settings=SMALL_LOG_SETTINGS) as cluster:
    cluster.repeat_command("member", "demote", 3, 4, 5, "--allow-fewer-copies")
    cluster.erase_replicas([3, 4, 5])
    ledger = LedgerClient.connect(cluster.get_config_path(6))
    ledger.create_accounts([Account(1, ledger=1), Account(2, ledger=1)])
    send_batches(ledger, BATCH_COUNT)
    time.sleep(3)
    cluster.start_replicas([3, 4, 5])
    cluster.wait_until_ready()
    cluster.repeat_command("far-region", "attach", 3, 4, 5, "--max-lag-ops=0")
    send_batches(ledger, 1)
    print_event(cluster.run_command("status").output)
    while IS_CONTROL and "6 of 6 replicas have all" not in cluster.run_command("status").output:
        time.sleep(0.5)
    print_event("erasing the voters")
    cluster.erase_replicas([0, 1, 2])
    cluster.repeat_command("failover")
    cluster.start_replicas([0, 1, 2])
    time.sleep(5)
    try:
        outcome = count_exported_transfers(ledger.with_timeout(10))
    except vsrlog.Error as error:
        outcome = repr(error)
    has_failed = outcome != (BATCH_COUNT + 1) * BATCH_SIZE
    print(f"FAIL: the export gives {outcome}" if has_failed else "PASS")
    sys.exit(has_failed)
