"""One transfer commits while the clocks are 30 days ahead, and only it is deleted after `reset-time`. A later import has a row that
fails with `duplicate_reference`. Its second correction fails with `id_history_deleted`, although all attempts have finished and their
history is kept. CONTROL=1 gives that row an unused reference."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

DAY_S = 86_400


def commit_transfer(ledger: Ledger, *options: object) -> int:
    output = ledger.run_checked("transfer", "--from", 1, "--to", 5, "--amount", 1, *options)
    return int(output.split()[-1])


def import_file(ledger: Ledger, account_id: int) -> str:
    text = f"from,to,amount,unique_reference\n1,2,7,{9 + IS_CONTROL}\n1,{account_id},7,\n"
    return ledger.import_text("transfers", text, "--name", "payroll").stderr


def main() -> str:
    ledger = Ledger([1, 2, 3, 5])
    ledger.move_time(30 * DAY_S)
    commit_transfer(ledger)
    ledger.move_time(0)
    first_retained_op = commit_transfer(ledger)
    ledger.move_time(5 * DAY_S)
    commit_transfer(ledger, "--unique-reference", 9)
    for account_id in (33, 34):
        import_file(ledger, account_id)
    ledger.move_time(7 * DAY_S)
    commit_transfer(ledger)
    ledger.run_checked("delete-history", "--before-op", first_retained_op)
    error = import_file(ledger, 3)
    if ledger.get_balances(3) != [7]:
        report_failure(f"expected a payment of the corrected row; got {error}")
    return "the corrected row was paid"


run_reproduction(main)
