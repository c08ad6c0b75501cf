"""Release 0.2.0 pays a file while the clocks are 5 minutes ahead. After `reset-time` and the upgrade, a repetition of
the unchanged file pays every row again. CONTROL=1 omits the wrong clocks."""

import os

from files_support import IS_CONTROL, check_success, report_failure, run_reproduction
from upgrade_support import OldLedger

OFFSET_S = int(os.environ.get("OFFSET_S", 300))
TEXT = "from,to,amount\n1,2,100\n1,3,200\n"


def main():
    ledger = OldLedger([1, 2, 3], replica_count=3)
    if not IS_CONTROL:
        ledger.move_time(OFFSET_S)
    check_success(ledger.import_text("transfers", TEXT, "--name", "payroll"))
    ledger.move_time(0)
    ledger.run_checked("transfer", "--from", 2, "--to", 1, "--amount", 1)
    if os.environ.get("IS_LATER") == "1":
        ledger.move_time(OFFSET_S + 3 * 86400)
    check_success(ledger.import_text("transfers", TEXT, "--name", "payroll"))
    assert ledger.get_balances(2, 3) == [99, 200]
    ledger.upgrade_replicas()
    result = ledger.import_text("transfers", TEXT, "--name", "payroll")
    balances = ledger.get_balances(2, 3)
    if balances != [99, 200]:
        report_failure(
            f"the balances are {balances} instead of [99, 200]; exit code {result.returncode}"
        )
    return "the repetition paid nothing"


run_reproduction(main)
