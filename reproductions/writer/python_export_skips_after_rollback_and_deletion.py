"""An open Python export must report deleted transfers, also after Ctrl-C and a rollback of all disks.

1. The export consumes one transfer. All disks are copied. It passes 20 ops without transfers in interrupted waits.
2. A batch of 8,000 transfers is written, and `KeyboardInterrupt` arrives while the export converts it.
3. All disks are rolled back, 50 transfers are written in one op each, and the first 5 are deleted.

Expected: the export raises an error, or returns all 50. CONTROL=1 omits the deletion, and SKIP_BATCH=1 the second step.
"""

import contextlib
import os
import signal
import time

from log_cluster import (
    FERNHOLLOW,
    IS_CONTROL,
    Cluster,
    SetupError,
    copy_disks,
    roll_back_disks,
    run_reproduction,
)

import vsrlog
from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id

NEW_TRANSFER_COUNT = 50


def read_with_interrupt(export, delay_s):
    """Return the next batch, or None if the timer has interrupted the call after `delay_s`."""
    with contextlib.suppress(KeyboardInterrupt):
        try:
            signal.setitimer(signal.ITIMER_REAL, delay_s)
            return export.next_batch()
        finally:
            signal.setitimer(signal.ITIMER_REAL, 0)


def create_transfers(client, count):
    return client.create_transfers(
        [Transfer(generate_transfer_id(), 1, 2, 1, 1) for _ in range(count)]
    )


def check_behavior():
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    cluster = Cluster.create_cluster(7400, binary=FERNHOLLOW)
    cluster.start_replicas()
    cluster.run_command("create-account", 1)
    cluster.run_command("create-account", 2)
    with LedgerClient.connect(cluster.config_path) as writer:
        first_op = create_transfers(writer, 1).op
    copy_disks(cluster)
    reader = LedgerClient.connect(cluster.config_path)
    with LedgerClient.connect(cluster.config_path) as writer:
        export = reader.export_transfers(first_op)
        export.next_batch()
        for account_id in range(10, 30):
            writer.create_accounts([Account(account_id, 1)])
        for _ in range(2):
            read_with_interrupt(export, 0.5)
        if not os.environ.get("SKIP_BATCH"):
            create_transfers(writer, 8000)
            time.sleep(1)
            if read_with_interrupt(export, 0.003):
                raise SetupError(
                    "trigger missed: the export has converted 8,000 transfers within 3 ms"
                )
    roll_back_disks(cluster)
    with LedgerClient.connect(cluster.config_path) as writer:
        ops = [create_transfers(writer, 1).op for _ in range(NEW_TRANSFER_COUNT)]
    if not IS_CONTROL:
        cluster.run_command("delete-history", "--before-op", ops[5])
    transfer_count = 0
    try:
        while batch := read_with_interrupt(export, 10):
            transfer_count += len(batch)
    except vsrlog.Error as error:
        return True, f"the export raised {error!r}"
    return (
        transfer_count == NEW_TRANSFER_COUNT,
        f"no error, and {transfer_count} of {NEW_TRANSFER_COUNT} new transfers",
    )


run_reproduction(check_behavior)
