"""A row lacks its `from` cell in a file whose amount precedes the accounts. The sum of the amounts is still correct, but
`--control-sum` turns off the check of short rows, so the payee pays the account that has the invoice's number.
CONTROL=1 omits `--control-sum`."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

TEXT = "amount,from,to,invoice\n100,1,10,7001\n250,11,7002\n300,1,12,7003\n"


def main():
    ledger = Ledger([1, 10, 11, 12, 7002])
    options = [] if IS_CONTROL else ["--control-sum", 650]
    result = ledger.import_text("transfers", TEXT, "--name", "payroll", *options)
    balances = ledger.get_balances(11, 7002)
    if balances != [0, 0]:
        report_failure(
            f"the accounts 11 and 7002 have the balances {balances}; exit code {result.returncode}"
        )
    return "the file was refused"


run_reproduction(main)
