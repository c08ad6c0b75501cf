"""Two of three rows with unique references are declined. The user corrects one, removes the other, and keeps the paid row. The import
refuses the file as ambiguous, although the references distinguish all rows. CONTROL=1 corrects both rows."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

FIRST_LINES = "from,to,amount,unique_reference\n1,2,5,INV-1\n"


def main() -> str:
    ledger = Ledger([1, 2, 3, 4])
    ledger.import_text("transfers", FIRST_LINES + "1,33,6,INV-2\n1,44,7,INV-3\n", "--name", "bills")
    text = FIRST_LINES + "1,3,6,INV-2\n" + "1,4,7,INV-3\n" * IS_CONTROL
    result = ledger.import_text("transfers", text, "--name", "bills")
    if result.returncode != 0:
        report_failure(result.stderr)
    assert ledger.get_balances(2, 3) == [5, 6]
    return "the corrected row was paid"


run_reproduction(main)
