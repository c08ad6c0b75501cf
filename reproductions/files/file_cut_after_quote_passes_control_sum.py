"""A file that is cut off directly after a quote inside its last reference passes a correct --control-sum, and the row is paid with
another reference. The whole file is then refused. CONTROL=1 cuts one byte earlier."""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction

CASES = [('="000123"', 2), ('"=""000124"""', 3), ('"=""000125"""', 11)]


def main():
    ledger, failures = Ledger([1, 2]), []
    for index, (cell, length) in enumerate(CASES):
        text = f"from,to,amount,unique_reference\n1,2,5,{cell[: length - IS_CONTROL]}"
        [balance] = ledger.get_balances(2)
        ledger.import_text("transfers", text, "--name", index, "--control-sum", 5)
        if ledger.get_balances(2) != [balance]:
            failures.append(text)
    if failures:
        report_failure(f"these files were paid: {failures}")
    return "each file was refused"


run_reproduction(main)
