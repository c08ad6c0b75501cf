"""One transfer commits while the clocks are 30 days ahead. An import begins 5 days after `reset-time`, and only that
transfer is deleted later. The second correction of the import fails with `id_history_deleted`, although its whole history is kept.
CONTROL=1 omits the wrong clocks."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

DAY_S = 86_400


def commit_transfer(ledger):
    return int(ledger.run_checked("transfer", "--from", 1, "--to", 5, "--amount", 1).split()[-1])


def import_rows(ledger, *payees):
    text = "from,to,amount\n" + "".join(f"1,{payee},7\n" for payee in payees)
    return ledger.import_text("transfers", text, "--name", "rent")


def main():
    ledger = Ledger([1, 2, 3, 4, 5])
    ledger.move_time(0 if IS_CONTROL else 30 * DAY_S)
    commit_transfer(ledger)
    ledger.move_time(0)
    first_retained_op = commit_transfer(ledger)
    ledger.move_time(5 * DAY_S)
    import_rows(ledger, 2, 33, 44)
    import_rows(ledger, 2, 3, 44)
    ledger.move_time(7 * DAY_S)
    commit_transfer(ledger)
    ledger.run_checked("delete-history", "--before-op", first_retained_op)
    result = import_rows(ledger, 2, 3, 4)
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3, 4) == [7, 7, 7]
    return "the correction was paid"


run_reproduction(main)
