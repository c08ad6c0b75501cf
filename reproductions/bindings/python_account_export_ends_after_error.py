"""Repeats `next` on an export of accounts after a timeout, as works for an export of transfers.

All replicas are paused for one timeout. CONTROL=1 leaves the pause out.
"""

import signal

from support import BINARY_DIRECTORY, IS_CONTROL, Cluster, SetupError, run_check

ACCOUNT_COUNT = 40_000


def check_export():
    import vsrlog
    from vsrlog.ledger import Account, LedgerClient

    with Cluster(BINARY_DIRECTORY / "fernhollow", 27120) as cluster:
        cluster.start_all()
        with LedgerClient.connect(cluster.config_path) as ledger:
            for first_id in range(1, ACCOUNT_COUNT, 8000):
                op = ledger.create_accounts(
                    [Account(id=first_id + index, ledger=1) for index in range(8000)]
                ).op
            export = ledger.with_timeout(2).export_accounts(op)
            account_count, error_count = 0, 0
            if not IS_CONTROL:
                cluster.signal_all(signal.SIGSTOP)
            for _ in range(5):
                try:
                    for batch in export:
                        account_count += len(batch.results)
                except Exception as error:
                    if error_count == 0 and not isinstance(error, vsrlog.CallTimeoutError):
                        raise
                    error_count += 1
                    cluster.signal_all(signal.SIGCONT)
                    cluster.wait_until_ready()
                    continue
                if not IS_CONTROL and error_count == 0:
                    raise SetupError("the pause caused no timeout")
                return (
                    account_count == ACCOUNT_COUNT,
                    f"a normal end after {account_count} accounts and {error_count} timeouts",
                )
            return True, "every later call raised an error"


run_check(f"{ACCOUNT_COUNT} accounts before the normal end, or a lasting error", check_export)
