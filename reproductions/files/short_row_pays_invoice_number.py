"""One row of a file lacks its amount and that delimiter, and all other rows are complete. The import pays the invoice number
that follows, with exit code 0. CONTROL=1 keeps the delimiter."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    row = "1,3,,7002" if IS_CONTROL else "1,3,7002"
    text = f"from,to,amount,invoice\n1,2,5.25,7001\n{row}\n1,2,6.75,7003\n"
    result = ledger.import_text("transfers", text, "--name", "rent", "--decimals", 2)
    [balance] = ledger.get_balances(3)
    if balance:
        report_failure(f"exit code {result.returncode}, and the short row paid {balance} units")
    return "the file was refused"


run_reproduction(main)
