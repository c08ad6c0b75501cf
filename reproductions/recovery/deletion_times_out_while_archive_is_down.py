"""`delete-history` must commit while the archive is down.

It needs the `vsrlog` wheel and numpy.

1. A ledger with a local budget of 4 MiB takes transfers for 25 s, and frees the first ones.
2. The archive's directory becomes unavailable (left out with CONTROL=1).
3. The operator runs `delete-history --before-op` with an op among the freed ones.

Expected: it succeeds, as `trim` does.
"""

import os
import time

import numpy as np
from support import IS_CONTROL, Cluster, ProductFault, get_base_port, join_path, run_test

from vsrlog.ledger import TRANSFER_DTYPE, Account, LedgerClient, assign_transfer_ids


def test():
    archive, ops = join_path("archive"), []
    toml = "[storage]\ncheckpoint_interval_mib = 4\nlog_retention_mib = 4\nsegment_size_mib = 2"
    cluster = Cluster("cluster", "fernhollow").create(
        3, get_base_port(27180), "--archive", archive, "--local-budget-mib", 4, toml=toml
    )
    with LedgerClient.connect(cluster.start_replicas(range(3)).config_path) as client:
        client.create_accounts([Account(id=1, ledger=1), Account(id=2, ledger=1)])
        batch, deadline = np.zeros(2000, TRANSFER_DTYPE), time.monotonic() + 25
        batch["debit_account_id_low"], batch["credit_account_id_low"], batch["ledger"] = 1, 2, 1
        batch["amount"] = np.random.randint(1, 1 << 40, len(batch))
        while time.monotonic() < deadline:
            assign_transfer_ids(batch)
            ops.append(client.create_transfers(batch).op)
            time.sleep(0.02)
    time.sleep(2)
    if not IS_CONTROL:
        os.rename(archive, join_path("unavailable"))
    if cluster.run_command(
        "delete-history", "--before-op", ops[20], check=False, echo=True
    ).returncode:
        raise ProductFault("delete-history fails while the archive is down")


run_test(test)
