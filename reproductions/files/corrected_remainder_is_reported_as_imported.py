"""Two invoices of one supplier have the same amount, and the second has a mistyped account. A file with only the corrected
row pays nothing and exits with 0. CONTROL=1 corrects the row in the whole file."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

HEADER, PAID_ROW = "invoice,from,to,amount\n", "7001,1,4711,100\n"


def main():
    ledger = Ledger([1, 4711])
    ledger.import_text("transfers", HEADER + PAID_ROW + "7002,1,4771,100\n", "--name", "rent")
    result = ledger.import_text(
        "transfers", HEADER + PAID_ROW * IS_CONTROL + "7002,1,4711,100\n", "--name", "rent"
    )
    if result.returncode == 0 and ledger.get_balances(4711) != [200]:
        report_failure("invoice 7002 is unpaid, and the exit code is 0")
    return "the file was refused or paid"


run_reproduction(main)
