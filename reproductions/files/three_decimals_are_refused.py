"""A complete file of a currency with three decimals is refused as a split amount, although `--decimal-mark .` excludes that
reading. A column of small numbers follows the amount. CONTROL=1 puts that column before the amount."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    text = "from,to,amount,quantity\n1,2,1.250,3\n1,3,2.500,4\n"
    if IS_CONTROL:
        text = "quantity,from,to,amount\n3,1,2,1.250\n4,1,3,2.500\n"
    options = ["--name", "rent", "--decimals", 3, "--decimal-mark", "."]
    result = ledger.import_text("transfers", text, *options)
    if ledger.get_balances(2, 3) != [1_250, 2_500]:
        report_failure(result.stderr)
    return "the file was paid"


run_reproduction(main)
