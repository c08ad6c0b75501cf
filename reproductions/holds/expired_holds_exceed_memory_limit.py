"""After many holds have expired, plain transfers make a replica exceed its memory limit by a third.

One replica with `memory_limit_mib = 2048` accepts up to 4 million holds, which expire. Plain transfers follow. The script reads the
peak resident size, at which a control group with that limit would have killed the replica. With CONTROL=1, the holds have no timeout.
"""

import time

from holds_support import (
    IS_CONTROL,
    STORAGE_SETTINGS,
    Cluster,
    connect_client,
    report_failure,
    run_reproduction,
)

LIMIT_MIB, TOLERANCE_MIB, TIMEOUT_S = 2048, 100, 25


def main():
    import numpy as np

    import vsrlog
    from vsrlog import ledger

    cluster = Cluster(7400, f"{STORAGE_SETTINGS}memory_limit_mib = {LIMIT_MIB}\n", replica_count=1)
    cluster.start_replicas()
    client = connect_client(cluster, timeout=60)
    client.create_accounts([ledger.Account(account_id, 1) for account_id in range(1, 8001)])

    def submit_batches(batch_count, flags, timeout_s):
        """Returns the number of transfers that the ledger accepted."""
        batch = np.zeros(8000, ledger.FULL_TRANSFER_DTYPE)
        batch["amount"], batch["ledger"], batch["flags"], batch["timeout_s"] = (
            1,
            1,
            flags,
            timeout_s,
        )
        for index in range(batch_count):
            ledger.assign_transfer_ids(batch)
            batch["debit_account_id_low"] = np.random.randint(1, 4000, len(batch))
            batch["credit_account_id_low"] = np.random.randint(4000, 8000, len(batch))
            try:
                assert not client.create_transfers(batch).failures
            except vsrlog.Error as error:
                if not flags or "memory_limit_reached" not in str(error):
                    raise
                return index * len(batch)
        return batch_count * len(batch)

    def read_peak_mib():
        with open(f"/proc/{cluster.processes[0].pid}/status") as file:
            return next(int(line.split()[1]) >> 10 for line in file if line.startswith("VmHWM"))

    hold_count = submit_batches(500, ledger.PENDING, 0 if IS_CONTROL else TIMEOUT_S)
    peaks_mib, deadline = [read_peak_mib()], time.monotonic() + 2 * TIMEOUT_S
    while not IS_CONTROL and client.get_table_usage().hold_count and time.monotonic() < deadline:
        time.sleep(0.2)
    peaks_mib.append(read_peak_mib())
    submit_batches(1500, 0, 0)
    peaks_mib.append(read_peak_mib())
    message = (
        f"expected a peak resident size of at most memory_limit_mib={LIMIT_MIB}; it was {peaks_mib[0]} MiB after {hold_count} holds, "
        f"{peaks_mib[1]} after {client.get_table_usage().expired_hold_count} expiries, and {peaks_mib[2]} after 12 million plain transfers"
    )
    if peaks_mib[2] > LIMIT_MIB + TOLERANCE_MIB:
        report_failure(message)
    return message


run_reproduction(main)
