"""After `far-region attach --max-lag-ops 0` has succeeded, a failover must lose no confirmed request.

The link fails just before the bound is lowered. With CONTROL=1, it fails a second afterwards.
"""

import sys
import time

from two_sites import IS_CONTROL, run_cluster

from vsrlog.ledger import Account, LedgerClient, Transfer, generate_transfer_id

with run_cluster() as cluster:
    cluster.attach_site(1, 1000)
    ledger = LedgerClient.connect(cluster.get_config_path(6))
    ledger.create_accounts([Account(1, ledger=1), Account(2, ledger=1)])
    time.sleep(1)
    if not IS_CONTROL:
        cluster.partition_sites()
    ledger.create_transfers([Transfer(generate_transfer_id(), 1, 2, 100, ledger=1)])
    result = cluster.run_command("far-region", "attach", 3, 4, 5, "--max-lag-ops=0", check=False)
    print(result.output)
    time.sleep(1)
    cluster.kill_replicas([0, 1, 2])
    cluster.repeat_command("failover")
    balance = ledger.lookup_accounts([2]).results[0].balance
    has_failed = result.returncode == 0 and balance != 100
    print(f"FAIL: the balance is {balance}, expected 100" if has_failed else "PASS")
    sys.exit(has_failed)
