"""With replicas of 0.2.0 whose clocks are 30 days ahead, an import of balances and its first correction both finish. After `reset-time`,
the next correction is refused for 30 days as "an unfinished import". CONTROL=1 omits the wrong clocks."""

from files_support import IS_CONTROL, report_failure, run_reproduction
from upgrade_support import INTERMEDIATE_BINARY, OldLedger

OPTIONS = ("--name", "migration", "--against", 1)


def main() -> str:
    ledger = OldLedger([1, 2, 3])
    ledger.binary = INTERMEDIATE_BINARY
    ledger.move_time(0 if IS_CONTROL else 30 * 86400)
    for account_id in (33, 34):
        ledger.import_text("balances", f"account,balance\n2,5\n{account_id},7\n", *OPTIONS)
    ledger.move_time(0)
    ledger.upgrade_replicas()
    result = ledger.import_text(
        "balances", "account,balance\n2,5\n3,7\n", *OPTIONS, "--control-sum", 12
    )
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [5, 7]
    return "the correction was booked"


run_reproduction(main)
