#!/usr/bin/env python3
"""Without --decimals, amounts such as 2500.00 are accepted as 2500 minor units, also with a correct --control-sum.

The same file with one amount of 1800.50 is refused. CONTROL=1 passes --decimals 2.
"""

from files_support import IS_CONTROL, Ledger, report_failure, run_reproduction


def main():
    ledger = Ledger([1, 2, 3])
    text = 'from,to,amount\n1,2,"2,500.00"\n1,3,"1,800.00"\n'
    options = ["--name", "payroll", "--control-sum", "4,300.00"]
    result = ledger.import_text(
        "transfers", text, *options, *(["--decimals", 2] if IS_CONTROL else [])
    )
    balances = ledger.get_balances(2, 3)
    message = f"expected a refusal or [250000, 180000] minor units; exit code {result.returncode}, and the import paid {balances}"
    if balances != [250000, 180000] and not (result.returncode != 0 and balances == [0, 0]):
        report_failure(message)
    return message


run_reproduction(main)
