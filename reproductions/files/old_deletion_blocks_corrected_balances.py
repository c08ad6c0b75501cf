"""One transfer commits while the clocks are 30 days ahead. An import of balances begins 5 days after `reset-time`, and only that
transfer is deleted later. A correction fails with `id_history_deleted`, although the import's whole history is kept.
CONTROL=1 omits the wrong clocks."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

DAY_S = 86_400
OPTIONS = ("--name", "migration", "--against", 1)


def commit_transfer(ledger: Ledger) -> int:
    return int(ledger.run_checked("transfer", "--from", 1, "--to", 5, "--amount", 1).split()[-1])


def main() -> str:
    ledger = Ledger([1, 2, 3, 5])
    ledger.move_time(0 if IS_CONTROL else 30 * DAY_S)
    commit_transfer(ledger)
    ledger.move_time(0)
    first_retained_op = commit_transfer(ledger)
    ledger.move_time(5 * DAY_S)
    ledger.import_text("balances", "account,balance\n2,7\n33,7\n", *OPTIONS)
    ledger.move_time(7 * DAY_S)
    commit_transfer(ledger)
    ledger.run_checked("delete-history", "--before-op", first_retained_op)
    result = ledger.import_text("balances", "account,balance\n2,7\n3,7\n", *OPTIONS)
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [7, 7]
    return "the correction was booked"


run_reproduction(main)
