"""An open export must continue if a log entry before its start is damaged, and no reader needs that entry.

An export of a single replica starts after an op that creates an account. A checkpoint covers that op. The replica stops, that entry
is damaged in its write-ahead log, and it restarts. Expected: the export returns the next transfer, as a new export does.
CONTROL=1 omits the damage.
"""

import os
import threading
import time

from log_cluster import FERNHOLLOW, IS_CONTROL, Cluster, SetupError, run_reproduction, wait_until

import vsrlog
from vsrlog.ledger import Account, LedgerClient

SETTINGS = "[storage]\ncheckpoint_interval_mib = 1\n"


def consume_transfers(export, transfers, errors):
    while True:
        try:
            transfers.append(next(export))
        except vsrlog.Error as error:
            errors.append(error)


def damage_entry(cluster, marker):
    for path in (cluster.directory / "replica-0").glob("wal-*"):
        if path.is_file():
            with path.open("r+b") as file:
                if (offset := file.read(1 << 25).find(marker)) >= 0:
                    file.seek(offset)
                    file.write(bytes(len(marker)))
                    return
    raise SetupError("no log file has the entry")


def check_behavior():
    cluster = Cluster.create_cluster(7400, SETTINGS, binary=FERNHOLLOW, replica_count=1)
    cluster.start_replicas()
    ledger = LedgerClient.connect(cluster.config_path, timeout=4)
    marker, transfers, errors = os.urandom(16), [], []
    with LedgerClient.connect(cluster.config_path) as writer:
        start_op = writer.create_accounts([Account(int.from_bytes(marker, "little"), 1)]).op + 1
        arguments = (ledger.export_transfers(start_op), transfers, errors)
        threading.Thread(target=consume_transfers, args=arguments, daemon=True).start()
        time.sleep(2)
        for first_id in range(1, 200_000, 4000):
            writer.create_accounts([Account(first_id + index, 1) for index in range(4000)])
    time.sleep(2)
    cluster.stop_replicas()
    if not IS_CONTROL:
        damage_entry(cluster, marker)
    cluster.start_replicas()
    cluster.run_command("transfer", "--from=1", "--to=2", "--amount=1")
    if not cluster.run_command("export", "--from-op", start_op).stdout:
        raise SetupError("a new export has returned no transfer")
    errors.clear()
    wait_until(lambda: transfers, 25)
    return bool(transfers), f"{len(transfers)} transfers, and {len(errors)} errors {errors[-1:]}"


run_reproduction(check_behavior)
