"""With replicas of 0.2.0 whose clocks are 30 days ahead: an import and its first correction both finish. After `reset-time`, the
next correction is refused for 30 days as "an unfinished import". CONTROL=1 omits the wrong clocks."""

from files_support import IS_CONTROL, report_failure, run_reproduction
from upgrade_support import INTERMEDIATE_BINARY, OldLedger


def main():
    ledger = OldLedger([1, 2, 3])
    ledger.binary = INTERMEDIATE_BINARY
    ledger.move_time(0 if IS_CONTROL else 30 * 86400)
    for payee in (33, 34):
        ledger.import_text("transfers", f"from,to,amount\n1,2,5\n1,{payee},7\n", "--name", "rent")
    ledger.move_time(0)
    ledger.upgrade_replicas()
    text = "from,to,amount\n1,2,5\n1,3,7\n"
    result = ledger.import_text("transfers", text, "--name", "rent", "--control-sum", 12)
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [5, 7]
    return "the correction was paid"


run_reproduction(main)
