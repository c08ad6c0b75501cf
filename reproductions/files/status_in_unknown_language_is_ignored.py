"""A column states in Italian that a row is cancelled. The import knows neither its name nor its values, so it prints a note and pays the row.
CONTROL=1 names that column `status`."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main() -> str:
    ledger = Ledger([1, 2, 3])
    name = "status" if IS_CONTROL else "stato"
    text = f"from,to,amount,{name}\n1,2,5,approvato\n1,3,7,annullato\n"
    ledger.import_text("transfers", text, "--name", "payroll")
    if ledger.get_balances(3) != [0]:
        report_failure("the cancelled row was paid")
    return "the file was refused"


run_reproduction(main)
